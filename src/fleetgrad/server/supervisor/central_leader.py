"""Moving etcd's leadership to the replica from which a write reaches all others soonest.

A write needs a round trip from the leader to a majority, and the farthest replica needs one to the leader.
Their sum is the leader's **latency**. A transfer only ever lowers it, so the leadership comes to rest
(journal/decisions/leader-placement.md).
"""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from typing import NoReturn

import aiohttp

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.connections import create_etcd_client
from fleetgrad.server.supervisor.disk_probe import describe_slow_disk
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport, ReplicaState, fetch_replica_reports
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError

_POLL_SECONDS = 3.0
_SAMPLE_COUNT = 10
_MIN_GAIN_SECONDS, _MIN_GAIN_SHARE = 0.015, 0.1
_FIRST_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 60.0, 6 * 3600.0
"""After each transfer. It doubles, because the successor can lose the leadership again for another cause."""

logger = logging.getLogger(__name__)


def _estimate_latency(reports: Sequence[ReplicaReport], names: set[str], majority_count: int) -> float:
    """Return that of the replica with these consecutive `reports`, if the replicas of `names` are running."""
    round_trips = sorted(
        min(report.peer_response_seconds.get(name, math.inf) for report in reports)
        for name in names - {reports[0].name}
    )
    sync_seconds = max(report.disk_sync_seconds or 0.0 for report in reports)
    return round_trips[majority_count - 2] + round_trips[-1] + sync_seconds


def _may_lead(report: ReplicaReport) -> bool:
    return (
        report.is_verified_voter
        and report.state is ReplicaState.READY
        and not (report.is_stale or describe_slow_disk(report.disk_sync_seconds))
    )


def choose_central_replica(samples: Sequence[Sequence[ReplicaReport]], config: ReplicaConfig) -> str | None:
    """Return a peer with a clearly lower latency than this leader. Each sample has one report per replica.

    Only replicas that voted throughout count, and a link has its shortest time, which load does not raise.
    """
    histories: dict[str, list[ReplicaReport]] = {}
    for report in (report for sample in samples for report in sample if report.has_quorum):
        histories.setdefault(report.name, []).append(report)
    names = {name for name, reports in histories.items() if len(reports) == len(samples)}
    if config.name not in names or len(names) < config.majority_count:
        return None
    latencies = {name: _estimate_latency(histories[name], names, config.majority_count) for name in names}
    own_seconds = latencies.pop(config.name)
    if math.isinf(own_seconds):  # `demote_slow_leader` judges broken links
        return None
    max_seconds = own_seconds - max(_MIN_GAIN_SECONDS, _MIN_GAIN_SHARE * own_seconds)
    candidates = [n for n, s in latencies.items() if s <= max_seconds and all(map(_may_lead, histories[n]))]
    return min(candidates, key=latencies.__getitem__, default=None)


def _has_distant_peer(report: ReplicaReport) -> bool:
    return max(report.peer_response_seconds.values(), default=0.0) > _MIN_GAIN_SECONDS


async def _transfer_leadership(config: ReplicaConfig, session: aiohttp.ClientSession, name: str) -> None:
    logger.info("transferring etcd's leadership to %s, which is closer to the other replicas", name)
    successor = create_etcd_client(next(peer for peer in config.peers if peer.name == name), session)
    member = EtcdClient(session, config.format_local_url(config.address.etcd_client_port))
    try:
        await member.transfer_leadership((await successor.get_status()).header.member_id)
    except EtcdError as error:
        logger.warning("the transfer of etcd's leadership is not confirmed: %s", error)


async def centralize_leader(
    file_config: ReplicaConfig, session: aiohttp.ClientSession, get_report: Callable[[], ReplicaReport]
) -> NoReturn:
    samples: list[list[ReplicaReport]] = []
    backoff_seconds = _FIRST_BACKOFF_SECONDS
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        own = get_report()
        if own.etcd_role is not EtcdRole.LEADER or not _has_distant_peer(own):
            samples = []
            continue
        config = file_config.apply_membership(own.membership)
        peers = await fetch_replica_reports(session, config.peers)
        samples.append([own, *(peer for peer in peers if not config.has_left(peer.name))])
        del samples[:-_SAMPLE_COUNT]
        if len(samples) == _SAMPLE_COUNT and (name := choose_central_replica(samples, config)):
            await _transfer_leadership(config, session, name)
            await asyncio.sleep(backoff_seconds)
            samples, backoff_seconds = [], min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
