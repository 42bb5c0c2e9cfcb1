"""Serving the admin API from confirmed state, and committing administrators' entries."""

import asyncio
import contextlib
import logging
import math
import time

import msgspec
from aiohttp import web

from fleetgrad.coordinator.entries import Rollback
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.changes.conflicts import is_stop
from fleetgrad.server.admin.changes.key_history import KeyHistory
from fleetgrad.server.admin.changes.release_record import ReleaseRecord
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.admin.monitoring.monitor import Monitor, derive_metrics_token
from fleetgrad.server.admin.queries.device_queries import count_devices, list_outcomes, query_devices
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.follower import POLL_SECONDS, ArchiveFollower
from fleetgrad.storage.archive import DamagedArchiveError
from fleetgrad.storage.commit_log import CommitLog, EtcdError, TrimmedError

QUORUM_TIMEOUT_SECONDS = 1.0
ARCHIVE_TIMEOUT_SECONDS = 3.0
WRITE_TIMEOUT_SECONDS = 8.0
ROUND_PRIORITY_SECONDS = 3.0
"""For this long after a round is due, writes wait for its entry instead of competing for the index."""

_DECODER = msgspec.msgpack.Decoder(api.Request)

logger = logging.getLogger(__name__)


class AdminService:
    def __init__(
        self,
        follower: ArchiveFollower,
        reader: ArchiveReader,
        log: CommitLog,
        monitor: Monitor,
        server_private_key: bytes,
        reports: DeviceReports,
        releases: ReleaseRecord,
    ) -> None:
        self._follower = follower
        self._reader = reader
        self._log = log
        self._monitor = monitor
        self._server_private_key = server_private_key
        self._reports = reports
        self._write_lock = asyncio.Lock()
        self._key_history = KeyHistory()
        self._releases = releases

    async def serve_request(self, http_request: web.Request) -> web.Response:
        try:
            request = _DECODER.decode(await http_request.read())
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            return web.Response(status=400, text=f"invalid request: {error}")
        try:
            return create_document_response(await self._answer_request(request))
        except InputError as error:
            return web.Response(status=400, text=str(error))
        except (api.UnavailableError, DamagedArchiveError, EtcdError, TrimmedError) as error:
            return web.Response(status=503, text=str(error))

    async def _wait_for_index(self, index: int) -> None:
        if not await self._follower.wait_for_index(index, ARCHIVE_TIMEOUT_SECONDS):
            raise api.UnavailableError(
                f"catching up: the archive is at index={self._follower.state.head_index} of {index}"
            )

    async def _synchronize_archive(self) -> None:
        await self._wait_for_index(await self._log.confirm_head(QUORUM_TIMEOUT_SECONDS))

    async def _answer_request(self, request: api.Request) -> object:
        if isinstance(request, api.UpdateJob) and request.is_migration:
            raise InputError("is_migration=True is reserved for a replica's own migration of the job")
        if isinstance(request, api.WriteRequest):
            return await self.commit_write(request)
        if not isinstance(request, api.GetStatus | api.GetDashboard) or request.requires_quorum:
            await self._synchronize_archive()
        if isinstance(request, api.LogQuery):
            return await self._reader.run_query(answer_log_query, request)
        if isinstance(request, api.DeviceQuery):
            if isinstance(request, api.FindDevices) or not request.after_agent_index:
                await self._reports.collect_reports()
            devices = await self._reader.run_query(query_devices, request)
            bounds = await self._monitor.update_lease_bounds()
            return self._reports.add_reports(devices, self._follower.state.config.time_scale, bounds)
        if isinstance(request, api.ListOutcomes):
            return await self._reader.run_query(list_outcomes, request.name, request.max_count)
        if isinstance(request, api.ListSuspects):
            return await self._list_suspects(request)
        if isinstance(request, api.ReadReplicaEntries):
            return await self._monitor.fetch_entries(request.replica_name, request.first_index)
        if isinstance(request, api.ReportBackup):
            self._monitor.record_backup()
            return True
        if isinstance(request, api.GetServerKey):
            return self._get_server_key(request.includes_private_key)
        if isinstance(request, api.GetStatus):
            return await self._monitor.collect_status(request.requires_quorum)
        return await self._monitor.collect_dashboard(request.requires_quorum)

    async def _list_suspects(self, request: api.ListSuspects) -> documents.Suspects:
        await self._reports.collect_reports()
        enrolled_count = (await self._reader.run_query(count_devices))[0]
        time_scale = self._follower.state.config.time_scale
        return await self._reader.run_query(
            list_suspects,
            request,
            self._reports.list_faults(request.hours * 3600 / time_scale),
            self._reports.list_expired(enrolled_count),
            self._reports.list_online(enrolled_count, time_scale),
        )

    def _get_server_key(self, includes_private_key: bool) -> documents.ServerKey:
        key = self._server_private_key
        if includes_private_key:
            logger.warning("exported the server key to an administrator")
        return documents.ServerKey(
            derive_public_key(key), key if includes_private_key else b"", derive_metrics_token(key)
        )

    async def _wait_for_due_round(self, request: api.WriteRequest) -> None:
        """The priority recurs, so that a stream of writes cannot starve a late round.

        A pause or a share of 0 waits only once. Quarantines and revocations can come one for each device.
        """
        round_index = self._follower.state.round_index
        waits_once = is_stop(request) and isinstance(request, api.SetPause | api.SetRollout)
        period_seconds = math.inf if waits_once else 2 * ROUND_PRIORITY_SECONDS
        while self._follower.state.round_index == round_index:
            overdue_seconds = time.monotonic() - self._follower.clock.close_time
            if overdue_seconds < 0 or overdue_seconds % period_seconds >= ROUND_PRIORITY_SECONDS:
                return
            await asyncio.sleep(POLL_SECONDS)

    async def commit_write(self, request: api.WriteRequest) -> documents.WriteResult:
        await self._releases.check_request(request)
        await self._synchronize_archive()
        plan = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WRITE_TIMEOUT_SECONDS), self._write_lock:
                while True:
                    await self._wait_for_due_round(request)
                    plan = await self._reader.run_query(plan_write, request, plan, self._key_history)
                    if plan.entry is None:
                        return plan.result
                    if isinstance(plan.body, Rollback):
                        await self._releases.check_rollback(plan.body)
                    if await self._log.append(plan.result.head_index, plan.entry):
                        fields = {"request": type(request).__name__, **msgspec.structs.asdict(plan.result)}
                        del fields["rollout"]  # has the secret key of the groups
                        logger.info("committed an administrator's entry", extra={"fields": fields})
                        return plan.result
                    await self._wait_for_index(plan.result.head_index)
        raise api.UnavailableError(f"the write exceeded timeout_seconds={WRITE_TIMEOUT_SECONDS}")
