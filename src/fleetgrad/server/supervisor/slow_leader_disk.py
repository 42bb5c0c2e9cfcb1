"""Moving etcd's leadership away from a replica whose disk is slow.

A leader sends nothing while it syncs its write-ahead log, so each request of every replica waits for up to
two of its syncs. If those are shorter than the election timeout, no election starts.
The durations are etcd's own: the `DiskProbe` writes another file, and its median lags by 15 s or more.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NoReturn

import aiohttp

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.connections import create_etcd_client
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport, fetch_replica_reports
from fleetgrad.server.supervisor.slow_leader import list_fast_candidates
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, SyncTotals

_POLL_SECONDS = 2.0
_TIMEOUT_SECONDS = 5.0
_MAX_LEADER_SYNC_SECONDS = 0.1
"""Gateways refused no request at 0.09 s (journal/decisions/silent-failover.md)."""
_MIN_SPEEDUP = 2.0
_MIN_WINDOW_SECONDS = 3.0
_TRANSFER_HISTORY_SECONDS = 600.0

logger = logging.getLogger(__name__)


def choose_successor(
    sync_seconds: Mapping[str, float], peers: Sequence[ReplicaReport], config: ReplicaConfig
) -> str | None:
    """Return a peer that can commit much faster than this leader, given the members' mean `sync_seconds`.

    It needs a majority with fast disks and links, so the leadership stays if all disks are equally slow.
    It need not be verified, because a slow leader can make every verification time out.
    """
    own_seconds = sync_seconds.get(config.name, 0.0)
    if own_seconds <= _MAX_LEADER_SYNC_SECONDS:
        return None
    fast_peers = [
        peer
        for peer in peers
        if peer.database_state is not DatabaseState.DAMAGED
        and _MIN_SPEEDUP * sync_seconds.get(peer.name, math.inf) <= own_seconds
    ]
    verified_names = {peer.name for peer in peers if peer.is_verified_voter}
    return min(
        list_fast_candidates(fast_peers, config),
        key=lambda name: (name not in verified_names, sync_seconds[name]),
        default=None,
    )


async def _fetch_totals(members: Mapping[str, EtcdClient]) -> dict[str, SyncTotals]:
    totals = {}

    async def fetch_member_totals(name: str) -> None:
        with contextlib.suppress(EtcdError):
            totals[name] = await members[name].fetch_sync_totals(_TIMEOUT_SECONDS)

    await asyncio.gather(*map(fetch_member_totals, members))
    return totals


def compute_mean_seconds(start: Mapping[str, SyncTotals], end: Mapping[str, SyncTotals]) -> dict[str, float]:
    """Return the mean duration of the syncs between two samples, for the members that completed any."""
    return {
        name: (end[name].seconds - start[name].seconds) / sync_count
        for name in start.keys() & end.keys()
        if (sync_count := end[name].sync_count - start[name].sync_count) > 0
        and end[name].seconds >= start[name].seconds  # a restart resets the totals
    }


class LeaderDiskMonitor:
    def __init__(
        self, config: ReplicaConfig, session: aiohttp.ClientSession, get_report: Callable[[], ReplicaReport]
    ) -> None:
        self._config = config
        self._session = session
        self._get_report = get_report
        self._etcd = EtcdClient(session, config.format_local_url(config.address.etcd_client_port))
        self._transfer_times: list[float] = []

    async def run(self) -> NoReturn:
        name = self._config.name
        totals: dict[str, SyncTotals] = {}
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            is_leader = self._get_report().etcd_role is EtcdRole.LEADER
            previous_totals, totals = totals, await _fetch_totals({name: self._etcd} if is_leader else {})
            own_seconds = compute_mean_seconds(previous_totals, totals).get(name, 0.0)
            if own_seconds > _MAX_LEADER_SYNC_SECONDS:
                try:
                    await self._transfer_to_faster_disk(own_seconds)
                except EtcdError as error:
                    logger.warning("the transfer of etcd's leadership is not confirmed: %s", error)

    async def _transfer_to_faster_disk(self, own_seconds: float) -> None:
        """Each recent transfer doubles the measurement's window, so that noise cannot cause frequent ones."""
        now, config = time.monotonic(), self._config.apply_membership(self._get_report().membership)
        members = {peer.name: create_etcd_client(peer, self._session) for peer in config.peers}
        members[config.name] = self._etcd
        self._transfer_times = [t for t in self._transfer_times if now - t < _TRANSFER_HISTORY_SECONDS]
        start_totals = await _fetch_totals(members)
        await asyncio.sleep(max(_MIN_WINDOW_SECONDS, 2 * own_seconds) * 2 ** len(self._transfer_times))
        sync_seconds = compute_mean_seconds(start_totals, await _fetch_totals(members))
        peers = await fetch_replica_reports(self._session, config.peers)
        peers = [peer for peer in peers if not config.has_left(peer.name)]
        if (successor_name := choose_successor(sync_seconds, peers, config)) is None:
            return
        status = await members[successor_name].get_status()
        logger.warning(
            "transferring etcd's leadership to %s: sync_seconds=%.3f here, and %.3f there",
            successor_name,
            sync_seconds[self._config.name],
            sync_seconds[successor_name],
        )
        self._transfer_times.append(time.monotonic())
        await self._etcd.transfer_leadership(status.header.member_id, _TIMEOUT_SECONDS + 3 * own_seconds)
