"""Feeding `watchdog`'s timers with each poll of the etcd process, and tuning its TCP connections.

These are heuristics. A wrong verdict restarts etcd under the same identity, which is always safe.
"""

import logging
from collections.abc import Sequence

import aiohttp

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.cpu_wait import CpuWaitMeter
from fleetgrad.server.supervisor import tcp_reset, watchdog
from fleetgrad.server.supervisor.controller import Fault, Health, can_be_replaced
from fleetgrad.server.supervisor.duplicate_messages import DuplicateDetector
from fleetgrad.server.supervisor.etcd_probes import fetch_cluster_version
from fleetgrad.server.supervisor.reports import (
    EtcdRole,
    ReplicaReport,
    ReplicaState,
    estimate_write_seconds,
    get_role,
)
from fleetgrad.server.supervisor.watchdog import get_commit_index, get_last_index, get_leader_index
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, MemberStatus

SLOW_WRITE_TIMEOUT_SECONDS = 3.0
"""A follower's write takes two round trips, and each is under 1 s while the peers' reports arrive."""
_ELECTION_TIMEOUTS_BEFORE_RECONNECTION = 6
_MIN_PEER_TIMEOUT_MS = 5000
"""etcd's own timeout for peer connections, which 3.5 does not apply."""

logger = logging.getLogger(__name__)


class LivenessMonitor:
    def __init__(self, config: ReplicaConfig, session: aiohttp.ClientSession, etcd: EtcdClient) -> None:
        self._config, self._session, self._etcd = config, session, etcd
        self._pid: int | None = None
        self.watchdog = watchdog.Watchdog()
        self.hang_watchdog = watchdog.HangWatchdog()
        self._connection_watchdog = watchdog.ConnectionWatchdog(
            config.majority_count, _ELECTION_TIMEOUTS_BEFORE_RECONNECTION * config.election_timeout_ms / 1000
        )
        self._transfer_meter = watchdog.TransferMeter()
        self._reconnection_meter = watchdog.TransferMeter(SLOW_WRITE_TIMEOUT_SECONDS)
        self._duplicate_detector = DuplicateDetector()
        self._wait_meter = CpuWaitMeter()

    def record_exit(self) -> None:
        self._connection_watchdog.reset_connections()
        self._duplicate_detector = DuplicateDetector()

    async def observe_health(
        self,
        config: ReplicaConfig,
        own: ReplicaReport,
        peers: Sequence[ReplicaReport],
        status: MemberStatus | None,
        catch_up_index: int,
    ) -> Health:
        self._config, self._pid = config, own.processes["etcd"].pid
        self._connection_watchdog.majority_count = config.majority_count
        if self._pid:
            wait_seconds = self._wait_meter.measure_wait_seconds(self._pid)
            for timer in (self.watchdog, self.hang_watchdog, self._connection_watchdog):
                timer.record_cpu_wait(wait_seconds)
            if self.hang_watchdog.detect_hang(status is not None or await self._probe_peer_port()):
                if can_be_replaced(config, peers):
                    self.watchdog.record_failure()
                return Health(Fault.HANG)
        if await self._detect_stall(own, peers, status, catch_up_index):
            return Health(Fault.STALL)
        if not self._pid:
            return Health(fails_repeatedly=self.watchdog.fails_repeatedly)
        self._tune_connections(self._pid, own, peers)
        is_blocked = await self._is_blocked(own, status)
        is_stalled = not self._detect_backlog_transfer(own, peers) and is_blocked
        # The transfer may begin during that check's write.
        if await self._needs_new_connections(own, peers, is_stalled) and not self._detect_backlog_transfer(
            own, peers
        ):
            return Health(Fault.SILENT_CONNECTIONS)
        if own.etcd_role is not get_role(status):
            return Health(blockage="etcd has a leader, but stores no entry; check its disk and links")
        if status is None or is_blocked:
            return Health(blockage=self.hang_watchdog.describe_silence())
        return Health()

    async def _probe_peer_port(self) -> bool:
        url = self._config.format_local_url(self._config.address.etcd_peer_port)
        return await fetch_cluster_version(self._session, url) is not None

    def _list_peer_ports(self) -> set[int]:
        return {replica.etcd_peer_port for replica in self._config.replicas}

    def _count_peer_bytes(self) -> dict[int, int]:
        return tcp_reset.count_received_bytes(self._pid, self._list_peer_ports()) if self._pid else {}

    async def _detect_stall(
        self, own: ReplicaReport, peers: Sequence[ReplicaReport], status: MemberStatus | None, min_index: int
    ) -> bool:
        backlog_index = self.watchdog.update_backlog_index(get_last_index(own), get_leader_index(own, peers))
        catch_up_index = max(min_index, backlog_index)
        is_role_corrected = own.etcd_role is not get_role(status)  # by `LogWatchdog`
        has_backlog = is_role_corrected or get_commit_index(own) < catch_up_index
        is_receiving = self._transfer_meter.detect_transfer(self._count_peer_bytes()) and has_backlog
        is_stalled = self.watchdog.detect_stall(
            own, can_be_replaced(self._config, peers), catch_up_index, is_receiving
        )
        if is_stalled:
            self.watchdog.record_stall(own, await self._probe_peer_port())
        return is_stalled

    def _tune_connections(self, pid: int, own: ReplicaReport, peers: Sequence[ReplicaReport]) -> None:
        """With these timeouts, etcd dials throughout a partition, and is connected as soon as it ends."""
        ports, last_index = self._list_peer_ports(), get_last_index(own)
        tcp_reset.set_connection_timeouts(
            pid, ports, max(_MIN_PEER_TIMEOUT_MS, 2 * self._config.election_timeout_ms)
        )
        if inodes := self._duplicate_detector.select_connections(
            self._count_peer_bytes(),
            tcp_reset.list_outbound_inodes(pid, ports),
            last_index,
            get_leader_index(own, peers),
        ):
            logger.info("resetting etcd's connections: they repeat entries up to last_index=%d", last_index)
            tcp_reset.reset_connections(pid, inodes)

    def _detect_backlog_transfer(self, own: ReplicaReport, peers: Sequence[ReplicaReport]) -> bool:
        is_receiving = self._reconnection_meter.detect_transfer(self._count_peer_bytes())
        return is_receiving and get_last_index(own) < get_leader_index(own, peers)

    async def _try_write(self, timeout_seconds: float) -> bool:
        try:
            await self._etcd.confirm_revision(timeout_seconds)
        except EtcdError:
            return False
        return True

    async def _is_blocked(self, own: ReplicaReport, status: MemberStatus | None) -> bool:
        """Return whether the member cannot commit. After a partition, only a write shows that."""
        was_blocked = own.state is ReplicaState.NO_QUORUM  # its leader may answer before its peers do
        needs_write = was_blocked or self._connection_watchdog.is_partition_recent
        if status and status.leader and not status.is_learner and needs_write:
            write_seconds = estimate_write_seconds(own, self._config)
            return not await self._try_write(write_seconds + 2 * self._config.election_timeout_ms / 1000)
        return status is not None and not status.leader

    async def _needs_new_connections(
        self, own: ReplicaReport, peers: Sequence[ReplicaReport], is_blocked: bool
    ) -> bool:
        """Return whether the member is stalled after a partition. One that commits slowly is not."""
        if not self._connection_watchdog.detect_stall(is_blocked, peers):
            return False
        if own.etcd_role is EtcdRole.DISCONNECTED or not await self._try_write(SLOW_WRITE_TIMEOUT_SECONDS):
            return True
        self._connection_watchdog.record_commit()
        return False
