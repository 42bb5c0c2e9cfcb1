"""The only code that starts etcd: it observes the disk and the peers, and acts on `recovery`'s decision."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import aiohttp
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.errors import FleetgradError
from fleetgrad.server.archiver.client import ArchiverClient
from fleetgrad.server.connections import create_etcd_client
from fleetgrad.server.cpu_wait import CpuWaitMeter
from fleetgrad.server.supervisor.data_directory import create_foreign_data_error
from fleetgrad.server.supervisor.duplicate_messages import DuplicateDetector
from fleetgrad.server.supervisor.etcd_command import build_etcd_command, build_etcd_environment
from fleetgrad.server.supervisor.etcd_probes import (
    fetch_cluster_version,
    find_installation_fault,
    find_missing_resource,
    find_version_conflict,
)
from fleetgrad.server.supervisor.markers import Marker, MarkerStore
from fleetgrad.server.supervisor.member_hosts import replace_unresolvable_urls, restore_peer_urls
from fleetgrad.server.supervisor.membership import (
    Rejoiner,
    adopt_identity,
    find_owner_names,
    format_peer_url,
    remove_replaced_voter,
)
from fleetgrad.server.supervisor.non_voter import NonVoterDetector
from fleetgrad.server.supervisor.processes import ChildProcess
from fleetgrad.server.supervisor.recovery import (
    STALE_REPORT_SECONDS,
    START_DEFECT,
    Action,
    StartDecision,
    decide_start,
    find_archive_gap,
    find_defect,
    is_foreign_peer,
    is_log_redundant,
    list_stalled_names,
    may_exclude_disk,
    merge_progress,
)
from fleetgrad.server.supervisor.reports import (
    DatabaseState,
    EtcdRole,
    ReplicaReport,
    ReplicaState,
    estimate_write_seconds,
    fetch_replica_reports,
    fetch_timed_reports,
)
from fleetgrad.server.supervisor.server_key_check import ServerKeyCheck
from fleetgrad.server.supervisor.tcp_reset import (
    count_received_bytes,
    list_outbound_inodes,
    reset_connections,
    reset_connections_at_exit,
    set_connection_timeouts,
)
from fleetgrad.server.supervisor.verification import DatabaseVerifier, find_log_loss
from fleetgrad.server.supervisor.watchdog import (
    ArchiveWatchdog,
    ConnectionWatchdog,
    HangWatchdog,
    LogWatchdog,
    TransferMeter,
    Watchdog,
    get_commit_index,
    get_last_index,
    get_leader_index,
)
from fleetgrad.storage.commit_log import CommitLog, CorruptLogError
from fleetgrad.storage.etcd_client import (
    EMPTY_REVISION,
    REQUEST_TIMEOUT_SECONDS,
    EtcdClient,
    EtcdError,
    MemberStatus,
)
from fleetgrad.storage.etcd_wal import LogPosition, WalListingError, WalReader

_STEADY_POLL_SECONDS = 0.5
_RECOVERY_POLL_SECONDS = 0.1
_MARKER_INTERVAL_SECONDS = 1.0
_PROBE_INTERVAL_SECONDS = 2.0
_ELECTION_TIMEOUTS_BEFORE_RECONNECTION = 6
_SLOW_WRITE_TIMEOUT_SECONDS = 3.0
"""A follower's write takes two round trips, and each is under 1 s while the peers' reports arrive."""
_MIN_PEER_TIMEOUT_MS = 5000
"""etcd's own timeout for peer connections, which 3.5 does not apply."""
_REQUEST_FAILURE_DETAIL = "etcd has not accepted a request yet; the replica's log has the cause"
_REPLACED_WAL_DEFECT = "etcd's write-ahead log was replaced while etcd ran"

logger = logging.getLogger(__name__)


def _get_role(status: MemberStatus | None) -> EtcdRole:
    if status is None or not status.leader:
        return EtcdRole.DISCONNECTED
    if status.is_learner:
        return EtcdRole.NON_VOTER
    return EtcdRole.LEADER if status.leader == status.header.member_id else EtcdRole.FOLLOWER


class EtcdMember:
    def __init__(
        self,
        config: ReplicaConfig,
        session: aiohttp.ClientSession,
        binary: Path,
        process: ChildProcess,
        cluster_id: str,
        key_check: ServerKeyCheck,
    ) -> None:
        self._config = config
        self._session = session
        self._binary = binary
        self._process = process
        self._key_check = key_check
        self._etcd = EtcdClient(session, config.format_local_url(config.address.etcd_client_port))
        self._archiver = ArchiverClient(session, config.format_local_url(config.address.archiver_port))
        self._markers = MarkerStore(config, cluster_id)
        self._wal = WalReader(config.etcd_path)
        self._marker_save_time = -float("inf")
        self._verifier = DatabaseVerifier(config, session, self._etcd)
        self._peer_url = config.format_local_url(config.address.etcd_peer_port)
        self._peer_ports = {replica.etcd_peer_port for replica in config.replicas}
        self._non_voter_detector = NonVoterDetector(session, self._peer_url)
        self._rejoiner = Rejoiner(config)
        self._watchdog = Watchdog()
        self._hang_watchdog = HangWatchdog()
        self._log_watchdog = LogWatchdog()
        self._transfer_meter = TransferMeter()
        self._reconnection_meter = TransferMeter(_SLOW_WRITE_TIMEOUT_SECONDS)
        self._duplicate_detector = DuplicateDetector()
        self._wait_meter = CpuWaitMeter()
        self._archive_watchdog = ArchiveWatchdog()
        self._connection_watchdog = ConnectionWatchdog(
            config.majority_count, _ELECTION_TIMEOUTS_BEFORE_RECONNECTION * config.election_timeout_ms / 1000
        )
        self._external_fault = ""
        self._probe_time = -float("inf")
        self._catch_up_index = 0
        self._prefers_rejoin = False
        self._is_identity_adopted = False
        self._observation_time = time.monotonic()
        position = None
        with contextlib.suppress(WalListingError):
            position = self._wal.read_position()
        self.report = ReplicaReport(
            config.name,
            self._markers.load_marker(),
            position,
            cluster_id=cluster_id,
            server_key_digest=key_check.digest,
        )
        self._disk_owner_name = owner.replica_name if (owner := self._markers.read_owner()) else ""
        """The replica whose member is in the etcd directory. Empty while that is unknown."""
        if self._has_peer_disk:
            self._ignore_disk(self._disk_owner_name)

    @property
    def is_report_stale(self) -> bool:
        return time.monotonic() - self._observation_time > STALE_REPORT_SECONDS

    @property
    def _has_peer_disk(self) -> bool:
        return self._disk_owner_name not in ("", self._config.name)

    def _ignore_disk(self, owner_name: str) -> None:
        """Treat a peer's etcd directory as empty. It is unchanged until a rejoin, so it can be returned."""
        self._disk_owner_name = owner_name
        marker = Marker(
            defect=f"the data directory belongs to {owner_name}", progress=self.report.marker.progress
        )
        self.report = replace(self.report, marker=marker, position=None)

    async def compare_disk_with_peers(self) -> None:
        """Files of a release before 0.7.0 name no owner. Raises InputError for another cluster's."""
        peers = await fetch_replica_reports(self._session, self._config.peers)
        names = [peer.name for peer in peers if is_foreign_peer(self.report, peer)]
        if len(names) >= self._config.majority_count:
            raise create_foreign_data_error(self._config, f"it is not the cluster of replicas={names}")
        for peer in peers:
            if not self._disk_owner_name and peer.marker.disk_id == self.report.marker.disk_id:
                self._ignore_disk(peer.name)

    async def run(self) -> None:
        logged_message = ""
        while True:
            try:
                state, detail = await self._run_step()
                message = f"state={state} {detail}"
            except (FleetgradError, OSError) as error:
                if isinstance(error, CorruptLogError):
                    self._verifier.set_state(DatabaseState.DAMAGED)
                state = ReplicaState.CATCHING_UP if self._process.is_running else ReplicaState.WAITING
                detail = _REQUEST_FAILURE_DETAIL if isinstance(error, EtcdError) else str(error)
                message = f"state={state} {error}"
            if message != logged_message:
                logger.info("%s", logged_message := message)
            self.report = replace(
                self.report, state=state, detail=detail, database_state=self._verifier.state
            )
            await asyncio.sleep(
                _STEADY_POLL_SECONDS if state is ReplicaState.READY else _RECOVERY_POLL_SECONDS
            )

    async def _run_step(self) -> tuple[ReplicaState, str]:
        exit_code = self._process.reap()
        if exit_code is not None:
            self._mark_stopped()
            if exit_code >= 0 and not find_missing_resource(self._config):
                self._watchdog.record_failure()
        responses, status, archive = await asyncio.gather(
            fetch_timed_reports(self._session, self._config.peers),
            self._fetch_status(),
            self._archiver.fetch_status(),
        )
        if pid := self._process.get_report().pid:
            wait_seconds = self._wait_meter.measure_wait_seconds(pid)
            for watchdog in (self._watchdog, self._hang_watchdog, self._connection_watchdog):
                watchdog.record_cpu_wait(wait_seconds)
        foreign_names = [peer.name for peer, _ in responses if is_foreign_peer(self.report, peer)]
        peers = [peer for peer, _ in responses if peer.name not in foreign_names]
        report = replace(
            self.report,
            position=None if self._has_peer_disk else await self._read_position(peers),
            last_required_entry=self._wal.last_required_entry,
            archive=archive,
            peer_disk_ids={peer.name: peer.marker.disk_id for peer in peers},
            peer_response_seconds={peer.name: seconds for peer, seconds in responses},
            etcd_role=_get_role(status) if self._process.is_running else EtcdRole.STOPPED,
            etcd_database_bytes=status.db_size if status else 0,
        )
        self.report, *peers = self._log_watchdog.correct_roles([report, *peers])
        self._observation_time = time.monotonic()
        is_non_voter = await self._non_voter_detector.detect_non_voter(
            self._wal.member_id, self.report, peers
        )
        self.report = replace(self.report, is_disconnected_non_voter=is_non_voter)
        if archive and archive.corrupt_read_time > self._process.start_time and self._process.is_running:
            self._verifier.set_state(DatabaseState.DAMAGED)
        was_running = self._process.is_running
        await self._update_marker(peers)
        await self._kill_if_hung(status, peers)
        await self._stop_if_stalled(status, peers)
        self._set_peer_timeouts()
        self._discard_duplicate_messages(peers)
        is_blocked = await self._is_blocked(status)
        is_stalled = not self._detect_backlog_transfer(peers) and is_blocked
        if (
            self._process.is_running
            and await self._needs_new_connections(is_stalled, peers)
            and not self._detect_backlog_transfer(peers)  # It may have begun during that check's write.
        ):
            logger.warning("stopping etcd: its connections have not recovered from a partition")
            if pid := self._process.get_report().pid:
                reset_connections_at_exit(pid)
            await self._process.stop(timeout_seconds=0)  # A graceful exit waits for requests that cannot end.
            self._mark_stopped()
        if not self._process.is_running:
            # A decision needs a position that was read after the exit.
            detail = "etcd was stopped" if was_running else await self._start_if_safe(peers)
            if foreign_names:
                detail += f"; replicas={foreign_names} have data of another cluster (docs/recovery.md)"
            return ReplicaState.WAITING, detail
        if self.report.etcd_role is not _get_role(status):
            return ReplicaState.NO_QUORUM, "etcd has a leader, but stores no entry; check its disk and links"
        if status is None or is_blocked:
            return ReplicaState.NO_QUORUM, self._hang_watchdog.describe_silence()
        voter_count_problem = "" if status.is_learner else await self._verifier.check_voter_count()
        detail = (
            await self._identify_disk(status)
            or await self._complete_catch_up(status, peers)
            or await self._verifier.verify_database(self.report, peers)
            or voter_count_problem
            or await self._find_stall(status)
        )
        if self._verifier.state is DatabaseState.VERIFIED:
            self._watchdog.record_recovery()
        if self.report.is_verified_voter:
            await restore_peer_urls(self._etcd, self._config, peers)
            if self.report.etcd_role is EtcdRole.LEADER:
                with contextlib.suppress(EtcdError):  # the rejoining replica may remove it first
                    await remove_replaced_voter(self._etcd, self._config)
        return ReplicaState.CATCHING_UP if detail else ReplicaState.READY, detail

    async def _read_position(self, peers: Sequence[ReplicaReport]) -> LogPosition | None:
        """An unlistable directory counts as empty only if that permits a recovery, or is already reported."""
        try:
            return await asyncio.to_thread(self._wal.read_position)
        except OSError as error:
            if self._process.is_running:
                if not await asyncio.to_thread(self._wal.verify_segments):
                    await self._stop_until_wal_is_verified(error)
                raise
            self._wal = WalReader(self._config.etcd_path)  # The files of a stopped member may be replaced.
            if isinstance(error, WalListingError) and (
                self.report.position is None or self._can_recover_from_defect(peers)
            ):
                return None
            raise

    async def _stop_until_wal_is_verified(self, error: OSError) -> None:
        """Return when etcd's own segments are at their paths again, or when a defect is reported.

        The defect is saved at once, since a later supervisor cannot identify those files. `_update_marker`
        clears it unless it is reported. A reported one is final: a peer may be reinstated because of it.
        """
        wal = self._wal
        logger.warning("stopping etcd: its write-ahead log may have been replaced: %s", error)
        with contextlib.suppress(OSError):
            if not (saved := self._markers.load_marker()).defect:
                saved = replace(saved, defect=_REPLACED_WAL_DEFECT, progress=self.report.marker.progress)
                await asyncio.to_thread(self._markers.save_marker, saved, bool(self._disk_owner_name))
        await self._stop_process()
        detail = f"{error}; repair that, or the other replicas must form a quorum, or all must answer"
        self.report = replace(self.report, detail=detail)
        while not await asyncio.to_thread(wal.verify_segments):
            peers = await fetch_replica_reports(self._session, self._config.peers)
            if wal.has_replaced_segment or self._can_recover_from_defect(peers):
                # The peers order suspect disks by position, so it must not rise after the defect is reported.
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(wal.complete_copied_segments)
                with contextlib.suppress(OSError):
                    position = await asyncio.to_thread(self._wal.read_position)
                    self.report = replace(
                        self.report, position=position, last_required_entry=self._wal.last_required_entry
                    )
                marker = replace(self.report.marker, defect=_REPLACED_WAL_DEFECT)
                self.report = replace(self.report, marker=marker)
                return
            await asyncio.sleep(_RECOVERY_POLL_SECONDS)

    def _can_recover_from_defect(self, peers: Sequence[ReplicaReport]) -> bool:
        """A rejoin needs a quorum of the peers, and a reinstatement needs the reports of all."""
        return self._can_be_replaced(peers) or len(peers) == len(self._config.peers)

    def _set_peer_timeouts(self) -> None:
        """etcd then dials throughout a partition, and is connected as soon as it ends."""
        if pid := self._process.get_report().pid:
            set_connection_timeouts(
                pid, self._peer_ports, max(_MIN_PEER_TIMEOUT_MS, 2 * self._config.election_timeout_ms)
            )

    def _count_peer_bytes(self) -> dict[int, int]:
        pid = self._process.get_report().pid
        return count_received_bytes(pid, self._peer_ports) if pid else {}

    def _detect_backlog_transfer(self, peers: Sequence[ReplicaReport]) -> bool:
        is_receiving = self._reconnection_meter.detect_transfer(self._count_peer_bytes())
        return is_receiving and get_last_index(self.report) < get_leader_index(self.report, peers)

    def _discard_duplicate_messages(self, peers: Sequence[ReplicaReport]) -> None:
        if not (pid := self._process.get_report().pid):
            return
        last_index, leader_index = get_last_index(self.report), get_leader_index(self.report, peers)
        if inodes := self._duplicate_detector.select_connections(
            self._count_peer_bytes(), list_outbound_inodes(pid, self._peer_ports), last_index, leader_index
        ):
            logger.info("resetting etcd's connections: they repeat entries up to last_index=%d", last_index)
            reset_connections(pid, inodes)

    async def _is_blocked(self, status: MemberStatus | None) -> bool:
        """Return whether the member cannot commit. After a partition, only a write shows that."""
        was_blocked = self.report.state is ReplicaState.NO_QUORUM  # its leader may answer before its peers do
        needs_write = was_blocked or self._connection_watchdog.is_partition_recent
        if status and status.leader and not status.is_learner and needs_write:
            write_seconds = estimate_write_seconds(self.report, self._config)
            try:
                await self._etcd.confirm_revision(write_seconds + 2 * self._config.election_timeout_ms / 1000)
            except EtcdError:
                return True
        return status is not None and not status.leader

    async def _needs_new_connections(self, is_blocked: bool, peers: Sequence[ReplicaReport]) -> bool:
        """Return whether the member is stalled after a partition. One that commits slowly is not."""
        if not self._connection_watchdog.detect_stall(is_blocked, peers):
            return False
        if self.report.etcd_role is EtcdRole.DISCONNECTED:
            return True
        try:
            await self._etcd.confirm_revision(_SLOW_WRITE_TIMEOUT_SECONDS)
        except EtcdError:
            return True
        self._connection_watchdog.record_commit()
        return False

    async def _find_stall(self, status: MemberStatus) -> str:
        """Return why a verified voter cannot append or apply entries, or an empty string."""
        if status.errors:
            return (
                f"etcd refuses writes until a majority of archivers run: {'; '.join(sorted(status.errors))}"
            )
        assert self.report.archive is not None
        return self._archive_watchdog.find_delay(self.report.archive, await CommitLog(self._etcd).read_head())

    def _mark_stopped(self) -> None:
        self._connection_watchdog.reset_connections()
        self._duplicate_detector = DuplicateDetector()
        self._wal = WalReader(self._config.etcd_path)
        self._is_identity_adopted = False
        self.report = replace(
            self.report,
            etcd_role=EtcdRole.STOPPED,
            state=ReplicaState.WAITING,
            database_state=DatabaseState.UNVERIFIED,
        )

    async def _fetch_status(self) -> MemberStatus | None:
        try:
            return await self._etcd.get_status() if self._process.is_running else None
        except EtcdError:
            return None

    async def _update_marker(self, peers: Sequence[ReplicaReport]) -> None:
        """Record everyone's progress and any defect of the local disk, and stop a defective member."""
        saved = self._markers.load_marker()
        known = self.report.marker
        is_disk_replaced = saved.disk_id != known.disk_id and self._marker_save_time > -float("inf")
        marker = saved if is_disk_replaced else known
        marker = replace(marker, progress=merge_progress([self.report, *peers]))
        defect = marker.defect or self._find_runtime_defect(peers)
        if not self._process.is_running:
            defect = defect or find_defect(replace(self.report, marker=marker), peers)
        marker = replace(marker, defect=defect)
        self.report = replace(self.report, marker=marker)
        if self._has_peer_disk:
            return
        if marker.defect and self._process.is_running:
            await self._stop_process()
        is_due = time.monotonic() - self._marker_save_time >= _MARKER_INTERVAL_SECONDS
        if marker != saved and (is_due or is_disk_replaced or marker.defect != saved.defect):
            # Without a newer marker the old one stays valid. etcd starts only after a successful save.
            with contextlib.suppress(OSError):
                await self._save_marker(marker)

    def _find_runtime_defect(self, peers: Sequence[ReplicaReport]) -> str:
        """Return evidence of corruption, but only while the others can replace this member.

        A cause that all replicas share, such as a broken etcd release, must not discredit all disks.
        """
        is_damaged = self._verifier.state is DatabaseState.DAMAGED
        return "etcd's database is damaged" if is_damaged and self._can_be_replaced(peers) else ""

    async def _decide_start(self, peers: Sequence[ReplicaReport]) -> StartDecision:
        """Prefer a rejoin for a member that fails repeatedly, but only while the others can replace it.

        That is no evidence of a lost entry, so it is neither saved nor reported, and the disk may resume.
        """
        if not (self._watchdog.fails_repeatedly and self._can_be_replaced(peers)):
            self._prefers_rejoin = False
        elif not self._prefers_rejoin and not await self._find_external_fault(peers):
            with contextlib.suppress(EtcdError):  # A peer whose disk has just hung still reports its role.
                await self._connect_to_quorum(peers).confirm_revision(_SLOW_WRITE_TIMEOUT_SECONDS)
                self._prefers_rejoin = True
        report = self.report
        if self._prefers_rejoin and not report.marker.defect:
            report = replace(report, marker=replace(report.marker, defect="etcd exits or hangs repeatedly"))
        return decide_start(report, peers, len(self._config.replicas))

    async def _find_external_fault(self, peers: Sequence[ReplicaReport]) -> str:
        """Return why etcd would fail whatever its directory holds, or an empty string."""
        if time.monotonic() < self._probe_time:
            return self._external_fault
        fault = find_missing_resource(self._config) or await find_version_conflict(
            self._binary, self._config, self._session, peers
        )
        if not fault and (self._watchdog.fails_repeatedly or self._external_fault):
            fault = await find_installation_fault(self._binary, self._config, self._session)
        if fault:
            self._watchdog.clear_failures()
            self._probe_time = time.monotonic() + _PROBE_INTERVAL_SECONDS
        self._external_fault = fault
        return fault

    def _can_be_replaced(self, peers: Sequence[ReplicaReport]) -> bool:
        has_quorum = sum(peer.has_quorum for peer in peers) >= self._config.majority_count
        return has_quorum and any(peer.is_verified_voter for peer in peers)

    async def _probe_peer_port(self) -> bool:
        return await fetch_cluster_version(self._session, self._peer_url) is not None

    async def _kill_if_hung(self, status: MemberStatus | None, peers: Sequence[ReplicaReport]) -> None:
        """A restart under the same identity is safe whatever the state of the peers."""
        if self._process.is_running and self._hang_watchdog.detect_hang(
            status is not None or await self._probe_peer_port()
        ):
            logger.warning("killing etcd: it answers on neither port")
            if self._can_be_replaced(peers):
                self._watchdog.record_failure()
            await self._process.stop(timeout_seconds=0)
            self._mark_stopped()

    async def _stop_if_stalled(self, status: MemberStatus | None, peers: Sequence[ReplicaReport]) -> None:
        backlog_index = self._watchdog.update_backlog_index(
            get_last_index(self.report), get_leader_index(self.report, peers)
        )
        catch_up_index = max(self._catch_up_index, backlog_index)
        has_backlog = self.report.etcd_role is not _get_role(status) or (  # `LogWatchdog` changed the role
            get_commit_index(self.report) < catch_up_index
        )
        is_receiving = self._transfer_meter.detect_transfer(self._count_peer_bytes()) and has_backlog
        if self._watchdog.detect_stall(
            self.report, self._can_be_replaced(peers), catch_up_index, is_receiving
        ):
            logger.warning("stopping etcd: it has not joined the others' service in time")
            self._watchdog.record_stall(self.report, await self._probe_peer_port())
            await self._stop_process()

    async def _stop_process(self) -> None:
        await self._process.stop()
        self._mark_stopped()

    async def _save_marker(self, marker: Marker) -> None:
        await asyncio.to_thread(self._markers.save_marker, marker, bool(self._disk_owner_name))
        self._marker_save_time = time.monotonic()
        self.report = replace(self.report, marker=marker)

    async def _start_if_safe(self, peers: Sequence[ReplicaReport]) -> str:
        """Start etcd if that cannot lose a committed entry. Return the reason for the decision."""
        if fault := await self._key_check.find_fault(peers):
            return fault
        action, reason = await self._decide_start(peers)
        if action is Action.WAIT and self._has_peer_disk:
            return (
                f"{self.report.marker.defect}; if two volumes were swapped, swap them back and restart; "
                "otherwise this replica rejoins once the others have a quorum"
            )
        if action is Action.WAIT:
            return find_missing_resource(self._config) or reason
        if fault := await self._find_external_fault(peers):
            return fault
        if self._watchdog.fails_repeatedly and action is Action.RESUME:
            report = replace(self.report, processes={"etcd": self._process.get_report()})
            if may_exclude_disk(report, peers, len(self._config.replicas)):
                # The member must stay stopped: with a reinstated old disk, it could outvote the highest log.
                await self._save_marker(replace(report.marker, defect=START_DEFECT))
                return START_DEFECT
            reason = self._describe_repeated_exits(peers)
        if not self._process.may_start:
            return reason
        marker = replace(self.report.marker, defect="")
        cluster_state: Literal["new", "existing"] = "existing"
        peer_urls = {replica.name: format_peer_url(replica) for replica in self._config.replicas}
        if action is Action.CREATE:
            cluster_state = "new"
            reports = [self.report, *peers]
            known_ids = [disk_id for report in reports for disk_id in report.marker.initial_member_disk_ids]
            disk_ids = known_ids if marker.disk_id in known_ids else [r.marker.disk_id for r in reports]
            marker = replace(marker, initial_member_disk_ids=sorted(set(disk_ids)))
        elif action is Action.REJOIN:
            etcd = self._connect_to_quorum(peers)
            await replace_unresolvable_urls(etcd, self._config, peers)
            # Until it is verified, a peer may run this replica's member from a swapped disk.
            voter_count = sum(p.is_verified_voter if self._has_peer_disk else p.has_quorum for p in peers)
            if voter_count < self._config.majority_count:
                # Their quorum may depend on a machine that still runs the identity which a rejoin retires.
                return f"{reason}; the other replicas must form a quorum without {self._config.name}"
            if await etcd.confirm_revision(REQUEST_TIMEOUT_SECONDS) == EMPTY_REVISION:
                # A rejoin writes keys, and `find_log_loss` initializes the log only in an empty database.
                return f"{reason}; the other replicas must initialize the log"
            stalled_names = list_stalled_names(peers)
            peer_urls = await self._rejoiner.add_new_identity(etcd, [p.name for p in peers], stalled_names)
            self._watchdog.clear_failures()
            marker = replace(marker, initial_member_disk_ids=[])
        if action is not Action.RESUME:
            self.report = replace(self.report, position=None)
            await asyncio.to_thread(self._delete_member_directory)
            self._disk_owner_name = self._config.name
        await self._save_marker(marker)
        self._catch_up_index = max(
            (progress.commit_index for progress in marker.progress.values()), default=0
        )
        self._wal = WalReader(self._config.etcd_path)
        command = build_etcd_command(self._binary, self._config, cluster_state, peer_urls)
        self._verifier.set_state(DatabaseState.UNVERIFIED)
        self._process.start(command, build_etcd_environment())
        self._hang_watchdog.record_start()
        return f"starting etcd with action={action.value}: {reason}"

    def _describe_repeated_exits(self, peers: Sequence[ReplicaReport]) -> str:
        detail = (
            f"{self._binary} exits repeatedly, as it does with a damaged database or after a downgrade; "
            "see the replica's log"
        )
        if len(peers) == len(self._config.peers) and not is_log_redundant(self.report, peers):
            detail += (
                "; no other disk has its last entries, so if it is damaged and the others form no quorum, "
                "restore the cluster from an archive (docs/recovery.md)"
            )
        return detail

    def _delete_member_directory(self) -> None:
        """The rename is atomic, so a crash cannot leave a partial directory that passes for a whole one."""
        member_path = self._config.etcd_path / "member"
        discarded_path = member_path.with_name("discarded")
        shutil.rmtree(discarded_path, ignore_errors=True)
        if member_path.exists():
            shutil.rmtree(member_path.rename(discarded_path))

    def _connect_to_quorum(self, peers: Sequence[ReplicaReport]) -> EtcdClient:
        """Return a client for the leader if it is reachable, otherwise for another voter."""
        voters = [report for report in (self.report, *peers) if report.has_quorum]
        if not voters:
            raise EtcdError("no reachable etcd member has a quorum")
        name = max(voters, key=lambda report: report.etcd_role is EtcdRole.LEADER).name
        if name == self._config.name:
            return self._etcd
        return create_etcd_client(next(p for p in self._config.peers if p.name == name), self._session)

    async def _identify_disk(self, status: MemberStatus) -> str:
        """Stop a member that the membership shows to be a peer's. Return why, or an empty string."""
        if not self._disk_owner_name:
            names = find_owner_names(await self._etcd.list_members(), self._config)
            self._disk_owner_name = names.get(status.header.member_id, "")
            if self._has_peer_disk:
                await self._stop_process()
                self._ignore_disk(self._disk_owner_name)
                return self.report.marker.defect
        return ""

    async def _complete_catch_up(self, status: MemberStatus, peers: Sequence[ReplicaReport]) -> str:
        """Promote a non-voter that has caught up. Return what is still missing, or an empty string."""
        if gap := find_archive_gap(self.report, peers):
            return gap
        if self.report.position is None or self.report.position.commit_index < self._catch_up_index:
            _, last_index = self.report.position.last_entry if self.report.position else (0, 0)
            if last_index >= self._catch_up_index and not status.is_learner:
                # etcd writes its commit index to disk only with the next entry, and nobody else may add one.
                await self._etcd.confirm_revision(REQUEST_TIMEOUT_SECONDS)
            # If the majority lost entries, its log may never reach that index.
            loss = status.is_learner and await find_log_loss(
                self._connect_to_quorum(peers), self.report, peers
            )
            return loss or f"replicating the log up to commit_index={self._catch_up_index}"
        while not self._is_identity_adopted:
            etcd = self._connect_to_quorum(peers)
            self._is_identity_adopted = await adopt_identity(etcd, self._config, status.header.member_id)
        return "becoming a voter" if status.is_learner else ""
