"""The only code that starts etcd: it observes the replica, and performs what `controller` decides."""

import asyncio
import contextlib
import dataclasses
import logging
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
from fleetgrad.server.pacing import MAX_OBSERVATION_DELAY_SECONDS, wait_for_next_poll
from fleetgrad.server.supervisor import controller
from fleetgrad.server.supervisor.controller import Fault, Health, Observation, Probe, Task
from fleetgrad.server.supervisor.data_directory import create_foreign_data_error
from fleetgrad.server.supervisor.etcd_command import build_etcd_command, build_etcd_environment
from fleetgrad.server.supervisor.etcd_probes import (
    find_installation_fault,
    find_missing_resource,
    find_version_conflict,
)
from fleetgrad.server.supervisor.liveness import SLOW_WRITE_TIMEOUT_SECONDS, LivenessMonitor
from fleetgrad.server.supervisor.member_disk import MemberDisk
from fleetgrad.server.supervisor.membership import MemberReconciler
from fleetgrad.server.supervisor.non_voter import NonVoterDetector
from fleetgrad.server.supervisor.processes import ChildProcess
from fleetgrad.server.supervisor.reconciler import find_owner_names, format_peer_url
from fleetgrad.server.supervisor.recovery import STALE_REPORT_SECONDS, Action, is_foreign_peer
from fleetgrad.server.supervisor.reports import (
    DatabaseState,
    EtcdRole,
    ReplicaReport,
    ReplicaState,
    fetch_replica_reports,
    fetch_timed_reports,
    find_latest_membership,
    get_role,
)
from fleetgrad.server.supervisor.server_key_check import ServerKeyCheck
from fleetgrad.server.supervisor.tcp_reset import reset_connections_at_exit
from fleetgrad.server.supervisor.verification import DatabaseVerifier, find_log_loss
from fleetgrad.server.supervisor.watchdog import ArchiveWatchdog, LogWatchdog
from fleetgrad.storage.commit_log import CommitLog, CorruptLogError
from fleetgrad.storage.etcd_client import REQUEST_TIMEOUT_SECONDS, EtcdClient, EtcdError, MemberStatus
from fleetgrad.storage.etcd_wal import WalListingError

_STEADY_POLL_SECONDS = 0.5
_RECOVERY_POLL_SECONDS = 0.1
_PROBE_INTERVAL_SECONDS = 2.0

Outcome = tuple[ReplicaState, str]

logger = logging.getLogger(__name__)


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
        self._file_config = self.config = config
        self._session, self._binary, self._process, self._key_check = session, binary, process, key_check
        self._etcd = EtcdClient(session, config.format_local_url(config.address.etcd_client_port))
        self._archiver = ArchiverClient(session, config.format_local_url(config.address.archiver_port))
        self._disk = MemberDisk(config, cluster_id)
        self._liveness = LivenessMonitor(config, session, self._etcd)
        self._verifier = DatabaseVerifier(config, session, self._etcd)
        self._non_voter_detector = NonVoterDetector(
            session, config.format_local_url(config.address.etcd_peer_port)
        )
        self._reconciler = MemberReconciler()
        self._log_watchdog, self._archive_watchdog = LogWatchdog(), ArchiveWatchdog()
        self._external_fault, self._probe_time = "", -float("inf")
        self._catch_up_index, self._is_adopted = 0, False
        self._foreign_names: list[str] = []
        self._observation_time = time.monotonic()
        self._report = ReplicaReport(
            config.name, self._disk.marker, cluster_id=cluster_id, server_key_digest=key_check.digest
        )

    @property
    def report(self) -> ReplicaReport:
        return replace(
            self._report,
            marker=self._disk.marker,
            position=self._disk.position,
            last_required_entry=self._disk.last_required_entry,
            is_provisional=self._disk.is_provisional,
            database_state=self._verifier.state if self._process.is_running else DatabaseState.UNVERIFIED,
            processes={"etcd": self._process.get_report()},
            is_stale=time.monotonic() - self._observation_time > STALE_REPORT_SECONDS,
        )

    async def compare_disk_with_peers(self) -> None:
        """Files of a release before 0.7.0 name no owner. Raises InputError for another cluster's."""
        peers = await fetch_replica_reports(self._session, self.config.peers)
        names = [peer.name for peer in peers if is_foreign_peer(self.report, peer)]
        if len(names) >= self.config.majority_count:
            raise create_foreign_data_error(self.config, f"it is not the cluster of replicas={names}")
        for peer in peers:
            if not self._disk.owner_name and peer.marker.disk_id == self._disk.marker.disk_id:
                self._disk.set_owner(peer.name)

    async def run(self) -> None:
        logged_message = ""
        while True:
            try:
                state, detail = await self.run_step()
                message = f"state={state} {detail}"
            except (FleetgradError, OSError) as error:
                if isinstance(error, CorruptLogError):
                    self._verifier.set_state(DatabaseState.DAMAGED)
                state = ReplicaState.CATCHING_UP if self._process.is_running else ReplicaState.WAITING
                detail = controller.REQUEST_FAILURE_DETAIL if isinstance(error, EtcdError) else str(error)
                message = f"state={state} {error}"
            if message != logged_message:
                logger.info("%s", logged_message := message)
            self._report = replace(self._report, state=state, detail=detail)
            await wait_for_next_poll(
                _STEADY_POLL_SECONDS if state is ReplicaState.READY else _RECOVERY_POLL_SECONDS,
                MAX_OBSERVATION_DELAY_SECONDS,
            )

    async def run_step(self) -> Outcome:
        """Observe once, and perform decisions until one has an outcome."""
        result: Observation | Outcome
        result, status = await self._observe_replica()
        while isinstance(result, Observation):
            result = await self._perform_decision(controller.decide_action(result), result, status)
        state, detail = result
        if state is ReplicaState.WAITING and self._foreign_names:
            detail += f"; replicas={self._foreign_names} have data of another cluster (docs/recovery.md)"
        return state, detail

    async def _observe_replica(self) -> tuple[Observation, MemberStatus | None]:
        if (exit_code := self._process.reap()) is not None:
            self._record_exit()
            if exit_code >= 0 and not find_missing_resource(self.config):
                self._liveness.watchdog.record_failure()
        if self._disk.is_provisional and not self._process.is_running:
            await self._disk.restore_previous_directory()
        peers, status = await self._update_report()
        disk, is_running = self._disk, self._process.is_running
        disk.compare_files(is_running)
        own = replace(self.report, database_state=self._verifier.state)  # Damage outlasts etcd's exit.
        disk.marker = controller.decide_marker(self.config, own, peers)
        health = Health()
        if not (is_running and disk.marker.defect):  # It must stop first, even if the disk hangs.
            await disk.save_changes(is_running)
            health = await self._liveness.observe_health(
                self.config, self.report, peers, status, self._catch_up_index
            )
        observation = Observation(
            self.config,
            self.report,
            peers,
            health,
            self._process.may_start,
            self._key_check.find_fault(peers),
            disk.owner_name,
            self._catch_up_index,
            self._is_adopted,
            str(self._binary),
        )
        return observation, status

    async def _update_report(self) -> tuple[list[ReplicaReport], MemberStatus | None]:
        """Return the peers' reports and etcd's status."""
        responses, status, archive = await asyncio.gather(
            fetch_timed_reports(self._session, self.config.peers),
            self._fetch_status(),
            self._archiver.fetch_status(),
        )
        self._foreign_names = [peer.name for peer, _ in responses if is_foreign_peer(self.report, peer)]
        peers = [peer for peer, _ in responses if peer.name not in self._foreign_names]
        membership = find_latest_membership([replace(self._report, archive=archive), *peers])
        if membership != self.config.membership:
            self.config = self._verifier.config = self._file_config.apply_membership(membership)
        peers = [peer for peer in peers if any(peer.name == address.name for address in self.config.peers)]
        await self._read_position(peers)
        report = replace(
            self.report,
            archive=archive,
            membership=membership,
            peer_disk_ids={peer.name: peer.marker.disk_id for peer in peers},
            peer_response_seconds={peer.name: seconds for peer, seconds in responses},
            etcd_role=get_role(status) if self._process.is_running else EtcdRole.STOPPED,
            etcd_database_bytes=status.db_size if status else 0,
        )
        self._report, *peers = self._log_watchdog.correct_roles([report, *peers])
        self._observation_time = time.monotonic()
        is_non_voter = await self._non_voter_detector.detect_non_voter(
            self._disk.wal.member_id, self.report, peers
        )
        self._report = replace(self._report, is_disconnected_non_voter=is_non_voter)
        if archive and archive.corrupt_read_time > self._process.start_time and self._process.is_running:
            self._verifier.set_state(DatabaseState.DAMAGED)
        return peers, status

    async def _fetch_status(self) -> MemberStatus | None:
        try:
            return await self._etcd.get_status() if self._process.is_running else None
        except EtcdError:
            return None

    async def _read_position(self, peers: Sequence[ReplicaReport]) -> None:
        """An unlistable directory counts as empty only if that permits a recovery, or is already reported."""
        try:
            await self._disk.read_position()
        except OSError as error:
            if self._process.is_running:
                if not await asyncio.to_thread(self._disk.wal.verify_segments):
                    await self._stop_until_wal_is_verified(error)
                raise
            self._disk.reopen_wal()
            is_empty = self._disk.position is None or controller.can_recover_from_defect(self.config, peers)
            if not (isinstance(error, WalListingError) and is_empty):
                raise
            self._disk.position = None

    async def _stop_until_wal_is_verified(self, error: OSError) -> None:
        """Return when etcd's own segments are at their paths again, or when a defect is reported.

        A reported defect is final: a peer may be reinstated because of it.
        """
        wal = self._disk.wal
        logger.warning("stopping etcd: its write-ahead log may have been replaced: %s", error)
        await self._disk.save_provisional_defect()
        await self._stop_process()
        detail = f"{error}; repair that, or the other replicas must form a quorum, or all must answer"
        self._report = replace(self._report, detail=detail)
        while not await asyncio.to_thread(wal.verify_segments):
            peers = await fetch_replica_reports(self._session, self.config.peers)
            if wal.has_replaced_segment or controller.can_recover_from_defect(self.config, peers):
                await self._disk.report_replaced_wal(wal)
                return
            await asyncio.sleep(_RECOVERY_POLL_SECONDS)

    async def _perform_decision(
        self, decision: controller.Decision, observation: Observation, status: MemberStatus | None
    ) -> Observation | Outcome:
        peers = observation.peers
        match decision:
            case controller.Wait(state, detail):
                is_stopped = not (self._process.is_running or self._disk.belongs_to_peer)
                return state, (is_stopped and find_missing_resource(self.config)) or detail
            case controller.Stop(fault):
                await self._stop_process(fault)
                await self._disk.save_changes(is_running=False)
                return ReplicaState.WAITING, "etcd was stopped"
            case controller.SaveMarker(marker):
                await self._disk.save_marker(marker)
                return ReplicaState.WAITING, marker.defect
            case controller.Start(action, reason):
                await self._start_process(decision, peers)
                return ReplicaState.WAITING, f"starting etcd with action={action.value}: {reason}"
            case Probe.EXTERNAL_FAULT:
                return dataclasses.replace(observation, external_fault=await self._find_external_fault(peers))
            case Probe.PEER_WRITE:
                revision = 0
                with contextlib.suppress(EtcdError):
                    revision = await self._connect_to_quorum(peers).confirm_revision(
                        SLOW_WRITE_TIMEOUT_SECONDS
                    )
                return dataclasses.replace(observation, peer_revision=revision)
            case Task():
                assert status is not None
                return await self._perform_task(decision, observation, status)

    async def _perform_task(
        self, task: Task, observation: Observation, status: MemberStatus
    ) -> Observation | Outcome:
        own, peers, own_id = observation.own, observation.peers, status.header.member_id
        replication = controller.describe_replication(self._catch_up_index)
        match task:
            case Task.IDENTIFY_DISK:
                names = find_owner_names(await self._etcd.list_members(), self.config)
                self._disk.set_owner(names.get(own_id) or self.config.name)
                return dataclasses.replace(
                    observation, own=self.report, disk_owner_name=self._disk.owner_name
                )
            case Task.FLUSH_COMMIT_INDEX:
                await self._etcd.confirm_revision(REQUEST_TIMEOUT_SECONDS)
                return ReplicaState.CATCHING_UP, replication
            case Task.CHECK_LOG_LOSS:
                loss = await find_log_loss(self._connect_to_quorum(peers), own, peers)
                return ReplicaState.CATCHING_UP, loss or replication
            case Task.ADOPT_IDENTITY:
                if own.is_provisional:  # The next requests remove the previous voter.
                    await self._connect_to_quorum(peers).confirm_revision(SLOW_WRITE_TIMEOUT_SECONDS)
                await self._disk.discard_previous_directory()
                await self._reconciler.reconcile_members(
                    self._connect_to_quorum(peers), self.config, peers, own_id
                )
                self._is_adopted = True
                return dataclasses.replace(observation, is_adopted=True)
            case Task.VERIFY_DATABASE:
                problem = await self._verifier.verify_database(own, peers) or await self._find_delay(status)
                notice = ""
                if self._verifier.state is DatabaseState.VERIFIED:
                    self._liveness.watchdog.record_recovery()
                    notice = await self._reconcile_as_leader(peers, own_id)
                return ReplicaState.CATCHING_UP if problem else ReplicaState.READY, problem or notice

    async def _reconcile_as_leader(self, peers: Sequence[ReplicaReport], own_id: int) -> str:
        """Return what a change of membership waits for. The replica serves meanwhile."""
        try:
            if self._report.etcd_role is EtcdRole.LEADER:
                await self._reconciler.reconcile_members(
                    self._etcd, self.config, [self.report, *peers], own_id, True
                )
        except FleetgradError as error:
            return "" if isinstance(error, EtcdError) else str(error)
        return ""

    async def _find_delay(self, status: MemberStatus) -> str:
        """Return why a verified voter cannot append or apply entries, or an empty string."""
        if status.errors:
            return (
                f"etcd refuses writes until a majority of archivers run: {'; '.join(sorted(status.errors))}"
            )
        assert self._report.archive is not None
        return self._archive_watchdog.find_delay(
            self._report.archive, await CommitLog(self._etcd).read_head()
        )

    async def _find_external_fault(self, peers: Sequence[ReplicaReport]) -> str:
        if time.monotonic() < self._probe_time:
            return self._external_fault
        fault = find_missing_resource(self.config) or await find_version_conflict(
            self._binary, self.config, self._session, peers
        )
        if not fault and (self._liveness.watchdog.fails_repeatedly or self._external_fault):
            fault = await find_installation_fault(self._binary, self.config, self._session)
        if fault:
            self._liveness.watchdog.clear_failures()
            self._probe_time = time.monotonic() + _PROBE_INTERVAL_SECONDS
        self._external_fault = fault
        return fault

    def _connect_to_quorum(self, peers: Sequence[ReplicaReport]) -> EtcdClient:
        """Return a client for the leader if it is reachable, otherwise for another voter."""
        voters = [report for report in (self._report, *peers) if report.has_quorum]
        if not voters:
            raise EtcdError("no reachable etcd member has a quorum")
        name = max(voters, key=lambda report: report.etcd_role is EtcdRole.LEADER).name
        if name == self.config.name:
            return self._etcd
        return create_etcd_client(next(p for p in self.config.peers if p.name == name), self._session)

    async def _start_process(self, start: controller.Start, peers: Sequence[ReplicaReport]) -> None:
        identity = None
        if start.action is Action.REJOIN:
            identity = await self._reconciler.reconcile_members(
                self._connect_to_quorum(peers), self.config, peers
            )
            self._liveness.watchdog.clear_failures()
        if start.action is not Action.RESUME:
            await self._disk.reset_directory(identity)
        await self._disk.save_marker(start.marker, self._disk.wal.segment_inodes)
        self._catch_up_index = max((p.commit_index for p in start.marker.progress.values()), default=0)
        self._disk.reopen_wal()
        self._verifier.set_state(DatabaseState.UNVERIFIED)
        peer_urls = {replica.name: format_peer_url(replica) for replica in self.config.replicas}
        cluster_state: Literal["new", "existing"] = "new" if start.action is Action.CREATE else "existing"
        command = build_etcd_command(self._binary, self.config, cluster_state, peer_urls)
        self._process.start(command, build_etcd_environment())
        self._liveness.hang_watchdog.record_start()

    async def _stop_process(self, fault: Fault | None = None) -> None:
        if fault:
            logger.warning("%s etcd: %s", "killing" if fault is Fault.HANG else "stopping", fault.value)
        if fault is Fault.SILENT_CONNECTIONS and (pid := self._process.get_report().pid):
            reset_connections_at_exit(pid)
        if fault in (
            Fault.HANG,
            Fault.SILENT_CONNECTIONS,
        ):  # A graceful exit waits for requests that cannot end.
            await self._process.stop(timeout_seconds=0)
        else:
            await self._process.stop()
        self._record_exit()

    def _record_exit(self) -> None:
        self._liveness.record_exit()
        self._disk.reopen_wal()
        self._is_adopted = False
        self._report = replace(self._report, etcd_role=EtcdRole.STOPPED, state=ReplicaState.WAITING)
