"""Moving etcd's leadership away from a replica whose links are slow.

Its heartbeats still arrive at regular intervals, so no election starts, but every request of the other
replicas exceeds its timeout. etcd abandons a transfer of the leadership after one election timeout, which is
less than such a round trip. So the supervisor pauses its member until the others have elected a leader.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from typing import NoReturn

import aiohttp
import psutil

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.pacing import MAX_OBSERVATION_DELAY_SECONDS, wait_for_next_poll
from fleetgrad.server.supervisor.processes import ChildProcess
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport, fetch_replica_reports

_POLL_SECONDS = 0.5
_MIN_SLOW_POLL_COUNT = 8
_REPORT_TIMEOUT_SECONDS = 20.0
_PAUSE_ELECTION_TIMEOUTS = 3
_FAST_RESPONSE_SHARE = 0.25
"""Of the election timeout. An election needs two round trips within half of it."""
_MAX_LEADER_RESPONSE_SECONDS = 0.65
"""Whatever the election timeout, a follower's gateway needs two round trips and a synced write in 1.5 s."""
_MAX_FAST_RESPONSE_SECONDS = 0.5
"""Below `_MAX_LEADER_RESPONSE_SECONDS`, so that the next leader is not demoted too."""

logger = logging.getLogger(__name__)


def is_slow_leader(own: ReplicaReport, config: ReplicaConfig) -> bool:
    """Return whether `own` leads although no majority responds to it fast enough."""
    max_seconds = min(config.election_timeout_ms / 1000, _MAX_LEADER_RESPONSE_SECONDS)
    response_count = 1 + sum(seconds < max_seconds for seconds in own.peer_response_seconds.values())
    return own.etcd_role is EtcdRole.LEADER and response_count < config.majority_count


def list_fast_candidates(peers: Sequence[ReplicaReport], config: ReplicaConfig) -> list[str]:
    """Return the names of those `peers` that have fast links to a majority within `peers`."""
    max_seconds = min(_FAST_RESPONSE_SHARE * config.election_timeout_ms / 1000, _MAX_FAST_RESPONSE_SECONDS)
    voters = {peer.name: peer.peer_response_seconds for peer in peers if peer.has_quorum}
    return [
        candidate_name
        for candidate_name, response_seconds in voters.items()
        if 1 + sum(name in voters and seconds < max_seconds for name, seconds in response_seconds.items())
        >= config.majority_count
    ]


def has_fast_majority(peers: Sequence[ReplicaReport], config: ReplicaConfig) -> bool:
    """Return whether `peers` alone can elect a leader. Otherwise a slow leader is better than none."""
    return bool(list_fast_candidates(peers, config))


async def _pause_process(pid: int, seconds: float) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        process.suspend()
        try:
            await asyncio.sleep(seconds)
        finally:
            process.resume()


async def demote_slow_leader(
    file_config: ReplicaConfig,
    session: aiohttp.ClientSession,
    etcd_process: ChildProcess,
    get_report: Callable[[], ReplicaReport],
) -> NoReturn:
    slow_poll_count = 0
    while True:
        await wait_for_next_poll(_POLL_SECONDS, MAX_OBSERVATION_DELAY_SECONDS)
        config = file_config.apply_membership(get_report().membership)
        slow_poll_count = slow_poll_count + 1 if is_slow_leader(get_report(), config) else 0
        if slow_poll_count < _MIN_SLOW_POLL_COUNT:
            continue
        slow_poll_count = 0
        peers = await fetch_replica_reports(session, config.peers, _REPORT_TIMEOUT_SECONDS)
        pid = etcd_process.get_report().pid
        if pid and is_slow_leader(get_report(), config) and has_fast_majority(peers, config):
            logger.warning("pausing etcd to end its leadership: the other replicas reach each other faster")
            await _pause_process(pid, _PAUSE_ELECTION_TIMEOUTS * config.election_timeout_ms / 1000)
