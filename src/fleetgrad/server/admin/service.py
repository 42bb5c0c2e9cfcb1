"""Serving the admin API from confirmed state, and committing administrators' entries.

Invariant: a stop needs only the committed head and a quorum. Its plan and its preliminary reads have their
own threads, and its only lock is held by appends to the log, which it could not overtake anyway.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.entries import COMMIT_ID_SIZE
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.keys import seal_secret
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.access import (
    CALLER,
    Access,
    AdminRoute,
    Authenticator,
    Caller,
    find_required_access,
)
from fleetgrad.server.admin.changes.bulk_pacing import MAX_LAG_SECONDS, BulkWritePacer
from fleetgrad.server.admin.changes.chained_appends import ChainAppender
from fleetgrad.server.admin.changes.conflicts import is_stop
from fleetgrad.server.admin.changes.key_history import KeyHistory
from fleetgrad.server.admin.changes.membership import MembershipService
from fleetgrad.server.admin.changes.release_record import ReleaseRecord
from fleetgrad.server.admin.changes.repository import create_repository_change
from fleetgrad.server.admin.changes.server_keys import KeyService
from fleetgrad.server.admin.changes.writes import WritePlan, plan_write
from fleetgrad.server.admin.monitoring.monitor import Monitor
from fleetgrad.server.admin.queries.device_queries import list_outcomes
from fleetgrad.server.admin.queries.device_requests import DeviceRequest, answer_device_request
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.admin.queries.reader import AdminReaders, ArchiveReader
from fleetgrad.server.admin.repository import RepositoryMonitor
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.follower import POLL_SECONDS, ArchiveFollower
from fleetgrad.server.server_keys import MissingKeyError
from fleetgrad.storage.archive import DamagedArchiveError
from fleetgrad.storage.commit_log import CommitLog, EtcdError, TrimmedError
from fleetgrad.storage.snapshot import PrunedHistoryError

QUORUM_TIMEOUT_SECONDS = 1.0
ARCHIVE_TIMEOUT_SECONDS = 3.0
WRITE_TIMEOUT_SECONDS = 8.0
READ_TIMEOUT_SECONDS = 14.0
"""A client waits for 15 s."""
ROUND_PRIORITY_SECONDS = 3.0
"""For this long after a round is due, writes wait for its entry instead of competing for the index."""
BRIEF_PRIORITY_SECONDS = 0.5
"""The same for a stop or a change of the rollout, which must commit within 2 s, and for an enrolment, after
which the learner reuses its step."""

_MAX_PREEMPTING_STOP_COUNT = 3
"""This many revocations or quarantines may each discard the step of one overdue round, however close they
follow an earlier one. Further ones yield, so that a stream of them cannot starve it."""
_KEY_HISTORY_INTERVAL_SECONDS = 2.0
_DISCONNECTION_POLL_SECONDS = 0.1
_DECODER = msgspec.msgpack.Decoder(api.Request)

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except api.AccessDeniedError as error:
        logger.warning("refused a request: %s", error)
        raise web.HTTPForbidden(text=str(error)) from error
    except InputError as error:
        raise web.HTTPBadRequest(text=str(error)) from error
    except (
        api.UnavailableError,
        DamagedArchiveError,
        EtcdError,
        MissingKeyError,
        PrunedHistoryError,
        TrimmedError,
    ) as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error


async def _limit_read(read: Awaitable[object], is_connected: Callable[[], bool]) -> object:
    """Cancel `read` at its deadline, or once its client has left."""
    task, deadline = asyncio.ensure_future(read), time.monotonic() + READ_TIMEOUT_SECONDS
    try:
        while is_connected() and time.monotonic() < deadline:
            if (await asyncio.wait([task], timeout=_DISCONNECTION_POLL_SECONDS))[0]:
                return task.result()
    finally:
        task.cancel()
    raise api.UnavailableError(f"{api.READ_TIMEOUT_MESSAGE}={READ_TIMEOUT_SECONDS}")


def _log_commit(request: api.WriteRequest, result: documents.WriteResult) -> None:
    fields = {"request": type(request).__name__, **msgspec.structs.asdict(result)}
    del fields["rollout"]  # has the secret key of the groups
    logger.info("committed an administrator's entry", extra={"fields": fields})


class AdminService:
    def __init__(
        self,
        config: ReplicaConfig,
        follower: ArchiveFollower,
        readers: AdminReaders,
        log: CommitLog,
        monitor: Monitor,
        keys: KeyService,
        devices: DeviceService,
        releases: ReleaseRecord,
        repository: RepositoryMonitor,
    ) -> None:
        self.membership = MembershipService(config, follower, log, monitor.collector.fetch_reports)
        self.authenticator = Authenticator(config)
        self._config = config
        self._repository = repository
        self._follower = follower
        self._readers = readers
        self._log = log
        self._monitor = monitor
        self._keys = keys
        self._devices = devices
        self._write_lock = asyncio.Lock()
        """Of the writes other than stops, from the plan to the append."""
        self._append_lock = asyncio.Lock()
        self._enrolment_plan_lock = asyncio.Lock()
        """A second thread would compete with a stop for the GIL, and gain little."""
        self._appender = ChainAppender(log)
        self._pacer = BulkWritePacer(log, self._read_archived_index, repository.list_peer_archivers)
        self._device_stop_time = -math.inf
        """When this replica last committed a revocation or a quarantine."""
        self._preempted_rounds = deque[int](maxlen=_MAX_PREEMPTING_STOP_COUNT)
        """The overdue round at each of the last such commits that had one, other than a further page."""
        self._key_history = KeyHistory(config.devices_path / "key-history")
        self._releases = releases

    async def maintain_key_history(self) -> None:
        """Follow the log between requests, so that none has to read old enrolments."""
        while True:
            with contextlib.suppress(api.UnavailableError, DamagedArchiveError):
                await self._readers.key_history.run_query(self._key_history.read_new_entries)
            await asyncio.sleep(_KEY_HISTORY_INTERVAL_SECONDS)

    def follow_operators(self) -> None:
        """Call it at each change of the log, so that a new operator can connect."""
        with contextlib.suppress(DamagedArchiveError):  # each request then reports it
            self.authenticator.follow_log(self._follower.archive)

    def _check_access(self, caller: Caller, access: Access, action: str) -> None:
        caller.check_access(self.authenticator.follow_log(self._follower.archive), access, action)

    async def authorize_route(self, caller: Caller, route: AdminRoute) -> None:
        """`serve_request` confirms the head itself, and a replica's access does not depend on the log."""
        with _convert_errors():
            if route.path != api.ADMIN_PATH and route.access < Access.REPLICA:
                await self._synchronize_archive()
            self._check_access(caller, route.access, route.path)

    async def serve_request(self, http_request: web.Request) -> web.Response:
        try:
            request = _DECODER.decode(await http_request.read())
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            return web.Response(status=400, text=f"invalid request: {error}")
        with _convert_errors():
            if not isinstance(request, api.GetStatus | api.GetDashboard) or request.requires_quorum:
                await self._synchronize_archive()
            caller = CALLER.get()
            assert caller is not None
            self._check_access(caller, *find_required_access(request, self._follower.state))
            if isinstance(request, api.LogQuery | DeviceRequest | api.ListOutcomes):
                read = self._answer_read(self._choose_reader(caller, request), request)
                return create_document_response(await _limit_read(read, lambda: bool(http_request.transport)))
            return create_document_response(await self._answer_request(request))

    def _choose_reader(self, caller: Caller, request: api.Request) -> ArchiveReader:
        """A viewer cannot write, so none of its reads is preliminary."""
        match request:
            case api.ListAdminEntries(max_count=max_count):
                is_lookup = max_count <= api.MAX_LOOKUP_ENTRY_COUNT
            case api.SummarizeRollout(max_device_count=device_count):  # `rollout set` ends with it
                is_lookup = device_count is not None
            case _:
                is_lookup = isinstance(request, api.DeviceLookup)
        access = caller.find_access(self.authenticator.follow_log(self._follower.archive))
        return self._readers.lookups if is_lookup and access > Access.VIEWER else self._readers.reads

    async def _answer_read(
        self, reader: ArchiveReader, request: api.LogQuery | DeviceRequest | api.ListOutcomes
    ) -> object:
        if isinstance(request, api.GetHeadIndex | api.GetLogFormat | api.GetRollout | api.GetRepository):
            return answer_log_query(self._follower.archive, request)
        if isinstance(request, api.LogQuery):
            return await reader.run_query(answer_log_query, request)
        if isinstance(request, api.ListOutcomes):
            return await reader.run_query(list_outcomes, request.name, request.max_count)
        return await answer_device_request(reader, self._devices, request)

    async def _wait_for_index(self, index: int) -> None:
        if not await self._follower.wait_for_index(index, ARCHIVE_TIMEOUT_SECONDS):
            raise api.UnavailableError(
                f"catching up: the archive is at index={self._follower.state.head_index} of {index}"
            )

    async def _synchronize_archive(self) -> None:
        await self._wait_for_index(await self._log.confirm_head(QUORUM_TIMEOUT_SECONDS))

    async def _answer_request(self, request: api.Request) -> object:
        if isinstance(request, api.CreateRepository):
            return await self.create_repository(request)
        if isinstance(request, api.PromotePolicy):
            return await self._promote_policy(request)
        if isinstance(request, api.StopRequest | api.EnrolDevices):
            return await self._commit_synchronized_write(request)
        if isinstance(request, api.WriteRequest):
            return await self.commit_write(request)
        if isinstance(request, api.ListOperators):
            return self.authenticator.describe_operators(self._follower.archive)
        if isinstance(request, api.ConfirmLog):
            return await self._repository.confirm_log(request.closes_previous)
        if isinstance(request, api.GetMembership):
            return self.membership.get_membership()
        if isinstance(request, api.ChangeMembership):
            return await self.membership.change_membership(request, self.commit_write)
        if isinstance(request, api.GetKeyStatus):
            return await self._keys.get_status()
        if isinstance(request, api.KeyRequest):
            return await self._keys.change_keys(request, self.commit_write)
        if isinstance(request, api.ReadReplicaEntries):
            return await self._monitor.fetch_entries(request.replica_name, request.first_index)
        if isinstance(request, api.ReportBackup):
            self._monitor.record_backup()
            return True
        if isinstance(request, api.GetServerKey):
            return self._get_server_key(request.includes_private_key)
        if isinstance(request, api.GetSealedServerKey):
            link = self._follower.state.repository
            return seal_secret(self._keys.load_current_key(), link.recovery_public_key) if link else b""
        if isinstance(request, api.GetStatus):
            return await self._monitor.collect_status(request.requires_quorum)
        assert isinstance(request, api.GetDashboard)
        return await self._monitor.collect_dashboard(request.requires_quorum)

    def _get_server_key(self, includes_private_key: bool) -> documents.ServerKey:
        key, keys = self._keys.load_current_key(), self._follower.state.keys
        if includes_private_key:
            logger.warning("exported the server key to the holder of a replica's certificate")
        return documents.ServerKey(
            derive_public_key(key),
            key if includes_private_key else b"",
            self._keys.get_metrics_token(),
            keys.root if keys else None,
            keys.current.generation if keys else 0,
        )

    async def _wait_for_due_round(
        self, request: api.WriteRequest, is_isolated: bool = False, has_contender: bool = False
    ) -> None:
        """The priority recurs, so that a stream of writes cannot starve a late round.

        A pause or a share of 0 waits only once. So does a quarantine or a revocation that `is_isolated`,
        but those can also come one for each device. An enrolment that `has_contender` waits for longer,
        because another enrolment would take each index that it yields.
        """
        round_index = self._follower.state.round_index
        waits_once = is_stop(request) and (is_isolated or isinstance(request, api.SetPause | api.SetRollout))
        period_seconds = math.inf if waits_once else 2 * ROUND_PRIORITY_SECONDS
        is_brief = waits_once or isinstance(request, api.SetRollout | api.EnrolDevices)
        priority_seconds = (
            BRIEF_PRIORITY_SECONDS if is_brief and not has_contender else ROUND_PRIORITY_SECONDS
        )
        while self._follower.state.round_index == round_index:
            overdue_seconds = time.monotonic() - self._follower.clock.close_time
            if overdue_seconds < 0 or overdue_seconds % period_seconds >= priority_seconds:
                return
            await asyncio.sleep(POLL_SECONDS)

    async def create_repository(self, request: api.CreateRepository) -> documents.WriteResult:
        await self._synchronize_archive()
        state = self._follower.state
        if state.fence_reason:
            raise api.create_fenced_error(state.fence_reason)
        if caller := CALLER.get():  # the recovery key may have changed since the request's authorization
            self._check_access(caller, *find_required_access(request, state))
        if state.log_format < 2:  # it rises a few seconds after the last replica's upgrade
            raise api.UnavailableError("a repository needs log_format=2; upgrade every replica first")
        change = await asyncio.to_thread(create_repository_change, self._config, request, state)
        await self._repository.check_is_shared(change.repository.url)
        return await self.commit_write(
            api.ChangeRepository(request.write_id, request.parent_repository_id, change, state.key_index)
        )

    async def _promote_policy(self, request: api.PromotePolicy) -> documents.WriteResult:
        """Until the resumption, devices would download the stable weights as the newest ones."""
        result = await self.commit_write(request)
        with contextlib.suppress(api.UnavailableError, api.AccessDeniedError, EtcdError):
            await self.commit_write(
                api.ResumeCandidate(api.WriteId(os.urandom(COMMIT_ID_SIZE), result.head_index))
            )
        return result

    async def commit_write(self, request: api.WriteRequest) -> documents.WriteResult:
        await self._releases.check_request(request)
        await self._synchronize_archive()
        return await self._commit_synchronized_write(request)

    async def _commit_synchronized_write(self, request: api.WriteRequest) -> documents.WriteResult:
        """The archive has reached a head that was confirmed after `request` arrived."""
        if isinstance(request, api.CheckEnrolment):
            return (await self._plan_enrolment(request)).result
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
                if isinstance(request, api.StopRequest):
                    return await self._commit_stop(request)
                if isinstance(request, api.EnrolDevices) and self._follower.state.log_format >= 3:
                    return await self._commit_enrolment(request)  # release 0.8.0 cannot make it yield
                return await self._commit_ordinary_write(request)
        raise api.UnavailableError(f"the write exceeded timeout_seconds={WRITE_TIMEOUT_SECONDS}")

    async def _update_plan(
        self, reader: ArchiveReader, request: api.WriteRequest, plan: WritePlan | None
    ) -> WritePlan:
        """Return `plan` unless the archive has an entry at its index."""
        self._follower.refresh_state()
        if plan and (plan.entry is None or plan.result.head_index > self._follower.state.head_index):
            return plan
        return await reader.run_query(plan_write, request, plan, self._key_history, CALLER.get())

    async def _append_plan(self, request: api.WriteRequest, plan: WritePlan) -> bool:
        """Return False if `request` needs another plan, since this one lost its index or is preliminary."""
        if plan.entry is None:
            return True
        if not await self._log.append(plan.result.head_index, plan.entry) or plan.is_preliminary:
            return False
        _log_commit(request, plan.result)
        return True

    async def _commit_stop(self, request: api.StopRequest) -> documents.WriteResult:
        """Only the first plan looks devices up. A later one is fast enough to win against other replicas."""
        is_isolated = time.monotonic() > self._device_stop_time + 2 * ROUND_PRIORITY_SECONDS
        follows_page = isinstance(request, api.RevokeIndexes) and request.follows_page
        preemption_count = self._preempted_rounds.count(self._follower.state.round_index)
        is_isolated |= not follows_page and preemption_count < _MAX_PREEMPTING_STOP_COUNT
        await self._wait_for_due_round(request, is_isolated)
        plan = await self._update_plan(self._readers.stops, request, None)
        if follows_page:
            await self._pacer.wait_for_archives(index := self._follower.state.head_index)
            if await self._pacer.has_contender(index):
                await self._pacer.yield_index(index + 1)
        async with self._append_lock:
            while True:
                plan = await self._update_plan(self._readers.stops, request, plan)
                if await self._append_plan(request, plan):
                    break
                await self._wait_for_index(plan.result.head_index)
        if isinstance(request, api.RevokeIndexes) and plan.entry:
            self._pacer.record_append(plan.result.head_index)
        if isinstance(request, api.RevokeDevices | api.RevokeIndexes | api.SetQuarantine):
            self._device_stop_time = time.monotonic()
            if not follows_page and self._device_stop_time >= self._follower.clock.close_time:
                self._preempted_rounds.append(self._follower.state.round_index)
        return plan.result

    async def _plan_enrolment(self, request: api.EnrolDevices) -> WritePlan:
        async with self._enrolment_plan_lock:
            return await self._update_plan(self._readers.writes, request, None)

    def _read_archived_index(self) -> int:
        self._follower.refresh_state()
        return self._follower.state.head_index

    def _get_chain_index(self) -> int:
        return self._appender.get_head_state(self._follower.state).head_index

    async def _wait_for_enrolment_turn(self, request: api.EnrolDevices) -> None:
        """Keep the archives near the head, and leave the next index to a round or to a writer that lost."""
        index, remaining_seconds = self._get_chain_index(), self._follower.clock.close_time - time.monotonic()
        max_lag_seconds = remaining_seconds if 0 < remaining_seconds < MAX_LAG_SECONDS else MAX_LAG_SECONDS
        await self._pacer.wait_for_archives(index, max_lag_seconds, lambda: self._appender.has_failed)
        await self._wait_for_due_round(request)
        if await self._pacer.has_contender(index):
            if await self._appender.wait_for_appends():  # otherwise the lost index may be this writer's
                await self._pacer.yield_index(index + 1)
            self._pacer.end_run()
            await self._wait_for_due_round(request, has_contender=True)
            await self._wait_for_index(await self._log.read_head())

    async def _start_enrolment(
        self, request: api.EnrolDevices, plan: WritePlan
    ) -> tuple[WritePlan, asyncio.Future[bool] | None]:
        """Return the plan at its final index, and its append if it needs one."""
        is_replanned = False
        while plan.enrolment:
            await self._wait_for_enrolment_turn(request)
            async with self._append_lock:
                if not self._appender.has_failed:
                    self._follower.refresh_state()
                    parent, now = self._appender.get_head_state(self._follower.state), time.time()
                    chain, archive = self._key_history.chain, self._follower.archive
                    if entry := chain.create_entry(archive, parent, plan.enrolment, now):
                        self._pacer.record_append(index := entry.state.head_index)
                        result = replace(plan.result, head_index=index, version=parent.version, unix_time=now)
                        return replace(plan, result=result), self._appender.start_append(parent, entry)
            if is_replanned or self._appender.has_failed:  # otherwise an archived entry may be the only cause
                if not await self._appender.wait_for_appends():
                    self._pacer.end_run()
                await self._synchronize_archive()
            is_replanned = True
            plan = await self._readers.writes.run_query(
                plan_write, request, plan, self._key_history, CALLER.get()
            )
        return plan, None

    async def _commit_enrolment(self, request: api.EnrolDevices) -> documents.WriteResult:
        """Plan while earlier requests append, and append while the archive applies their entries."""
        plan = await self._plan_enrolment(request)
        while True:
            async with self._write_lock:
                plan, append = await self._start_enrolment(request, plan)
            if append is None:
                return plan.result
            if await append:
                _log_commit(request, plan.result)
                return plan.result

    async def _commit_ordinary_write(self, request: api.WriteRequest) -> documents.WriteResult:
        plan = None
        if isinstance(request, api.RollBackPolicy | api.PromotePolicy):  # downloads precede the lock
            plan = await self._update_plan(self._readers.writes, request, None)
        async with self._write_lock:
            while True:
                await self._wait_for_due_round(request)
                plan = await self._update_plan(self._readers.writes, request, plan)
                async with self._append_lock:
                    if await self._append_plan(request, plan):
                        return plan.result
                await self._wait_for_index(plan.result.head_index)
