"""The records that describe the part of the log that an archive no longer holds.

A partition is a run of entries with at most 1,024 rounds. Its boundaries are a function of the log. An
archive prunes whole partitions, and of those only the rounds: it keeps every other entry.
"""

import msgspec

from fleetgrad.coordinator.state import State
from fleetgrad.errors import FleetgradError


class PrunedHistoryError(FleetgradError):
    """The archive has pruned the entry, and cannot read it from a repository. The archive is intact."""


class Partition(msgspec.Struct, frozen=True, array_like=True):
    """The log after a partition's last entry. It is never pruned, so it verifies entries that were."""

    head_index: int
    head_hash: bytes
    version: int
    round_index: int
    page_shift: int = 0
    """An agent's decisions are in page `agent_index >> page_shift` of the partition."""
    page_count: int = 0


class Snapshot(msgspec.Struct, frozen=True):
    """Replaces the first `partition_count` partitions."""

    state: State
    partition_count: int
    pinned_versions: tuple[int, ...]
    """The pruned versions whose coefficients the archive keeps. They include `state.version`."""
    checkpoint_digest: bytes
    """Of the last checkpoint that does not follow `state.version`, on which later ones build."""
    pinned_rounds: tuple[int, int] = (0, 0)
    """The half-open range of the pruned rounds that the archive keeps: `Forecast.reference_rounds`."""
