"""The age of the latest version. No wall clock, this replica's or the writer's, can make it too low."""

import bisect
import time

from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.storage.archive import Archive


def _count_paused_rounds(archive: Archive, version_index: int) -> int:
    """Return how many rounds have closed after the entry at `version_index`."""
    end_round = archive.state.round_index
    rounds = range(max(end_round - (archive.head_index - version_index), 0), end_round)
    return len(rounds) - bisect.bisect(
        rounds, version_index, key=lambda round_index: archive.entries.read_round_entry(round_index).index
    )


def compute_commit_age_seconds(archive: Archive, observation_time: float | None) -> float:
    """`observation_time` is the monotonic time at which this process received the version.

    If the version precedes the process, only its timestamp can show the length of an outage.
    """
    entry = archive.entries.find_latest_version_entry(archive.state.version)
    paused_seconds = _count_paused_rounds(archive, entry.index) * get_round_wall_seconds(archive.state)
    if observation_time is None:
        return max(paused_seconds, time.time() - entry.unix_time)
    return max(paused_seconds, time.monotonic() - observation_time)
