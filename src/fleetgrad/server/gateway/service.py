"""Driving the gateway: batched head confirmations, refusals without a majority, and the peer API."""

import asyncio
import contextlib
import logging
import math
import sqlite3
import time
from pathlib import Path

import msgspec
from aiohttp import web

from fleetgrad.coordinator.gateway import Exchange, Gateway, Send
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.admission import AdmissionQueue
from fleetgrad.server.gateway.fair_queue import (
    FairQueue,
    charge_device,
    charge_immediate_answer,
    has_exceeded_share,
)
from fleetgrad.server.gateway.peer_api import (
    CANDIDATES_PATH,
    REPORT_RECORD,
    REPORTS_PATH,
    STATUS_PATH,
    CandidateQuery,
    GatewayStatus,
    Records,
    convert_records,
    list_reports,
)
from fleetgrad.server.gateway.time_slice import SLICE_SECONDS, iterate_in_slices
from fleetgrad.server.gateway.worker_reports import WorkerReports
from fleetgrad.storage.commit_log import CommitLog, EtcdError

CONFIRMATION_INTERVAL_SECONDS = 0.1
"""Each confirmation is a synced write on a majority of replicas, so requests share them."""
MIN_CONFIRMATION_INTERVAL_SECONDS = 0.025
"""The limit to which a scaled clock shortens the interval."""
IDLE_CONFIRMATION_INTERVAL_SECONDS = 0.5
"""Without requests, confirmations continue, so that waiting exchanges learn of a lost majority."""
QUORUM_TIMEOUT_SECONDS = 1.5
"""Longer than an etcd election, so that a failover delays requests instead of refusing them."""
ARCHIVE_TIMEOUT_SECONDS = 1.0
MAX_QUEUE_SECONDS = 5.0
"""An expensive request that has waited this long is refused as `OVERLOADED`."""
_QUEUE_SHARE = 0.5
"""Of the worker's time, for the expensive requests of all devices together."""

logger = logging.getLogger(__name__)


class GatewayService:
    def __init__(
        self,
        follower: ArchiveFollower,
        log: CommitLog,
        server_private_key: bytes,
        reports_path: Path,
        cluster_id: str,
    ) -> None:
        self._follower = follower
        self._log = log
        self._gateway = Gateway(follower.archive, server_private_key)
        self._has_requests = asyncio.Event()
        self.admission = AdmissionQueue(
            self._gateway, follower.archive.agents, self.receive_datagram, self._has_requests.set
        )
        """The transports deliver datagrams here."""
        self._time_scale = follower.state.config.time_scale
        self.reports = WorkerReports(reports_path, cluster_id, self._list_reports)
        self._queue = FairQueue()
        """Expensive requests whose head is confirmed. A later head is as good for them."""
        self._has_queued_exchanges = asyncio.Event()
        self._due_batches: asyncio.Queue[list[Exchange]] = asyncio.Queue()
        """The exchanges that waited for a round which is now committed."""
        self._arrival_counts: dict[bytes, int] = {}
        """At the time of the last early pull, by its `pull_id`."""
        self._batch_head_index = follower.state.head_index
        """The archive's head when the last batch was fixed."""
        self._is_confirmed = False
        self._refusal_reason: RefusalReason | None = None
        """Set after a failed confirmation. Requests are refused at once until one succeeds."""
        follower.on_change = self._advance_gateway
        self._advance_gateway()

    def _get_fleet_time(self) -> float:
        return time.monotonic() * self._time_scale

    def _advance_gateway(self) -> None:
        self._gateway.round_close_time = self._follower.clock.close_time * self._time_scale
        self._due_batches.put_nowait(self._gateway.apply_entries())

    def receive_datagram(self, datagram: bytes, host: str, send: Send, has_connection: bool) -> None:
        self._gateway.receive_datagram(datagram, host, send, self._get_fleet_time(), has_connection)
        if self._refusal_reason is not None:
            self._gateway.refuse_exchanges(self._gateway.take_unconfirmed(), self._refusal_reason)
        else:
            self._has_requests.set()

    async def serve_batches(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.admission.admit_first_contacts())
            tasks.create_task(self._confirm_batches())
            tasks.create_task(self._serve_queue())
            tasks.create_task(self._answer_due_exchanges())

    async def _answer_due_exchanges(self) -> None:
        """A large round's acknowledgements take long enough to make the learner's next pull time out."""
        while True:
            async for exchange in iterate_in_slices(await self._due_batches.get()):
                self._answer_exchange(exchange)

    async def _confirm_batches(self) -> None:
        interval_seconds = max(
            CONFIRMATION_INTERVAL_SECONDS / max(self._time_scale, 1), MIN_CONFIRMATION_INTERVAL_SECONDS
        )
        while True:
            start_time = time.monotonic()
            self._has_requests.clear()
            await self._serve_batch()
            await asyncio.sleep(start_time + interval_seconds - time.monotonic())
            if self._refusal_reason is None:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(IDLE_CONFIRMATION_INTERVAL_SECONDS):
                        await self._has_requests.wait()

    async def _serve_batch(self) -> None:
        # The batch is fixed first: a confirmation that started before a request says nothing about it.
        batch, unknown_batch = self._gateway.take_unconfirmed(), self.admission.take_unknown()
        previous_head_index, self._batch_head_index = self._batch_head_index, self._follower.state.head_index
        reason = await self._synchronize_archive()
        await self._answer_batch(batch, reason)
        has_archive_changed = self._follower.state.head_index > previous_head_index
        await self.admission.recheck_unknown(unknown_batch, has_archive_changed)

    async def _answer_batch(self, batch: list[Exchange], reason: RefusalReason | None) -> None:
        if reason != self._refusal_reason:
            if reason is None:
                logger.info("serving requests again")
            else:
                logger.warning("refusing every request", extra={"fields": {"reason": reason.name.lower()}})
        self._refusal_reason, self._is_confirmed = reason, reason is None
        if reason is not None:
            batch += self._gateway.take_unconfirmed() + self._gateway.take_waiting()
            self._gateway.refuse_exchanges(batch + self._queue.take_expired(math.inf), reason)
            return
        self.reports.record_confirmation(self._follower.state.head_index)
        async for exchange in iterate_in_slices(batch):
            now = self._get_fleet_time()
            if self._gateway.has_cached_answer(exchange) and not has_exceeded_share(exchange.session, now):
                charge_immediate_answer(exchange.session, self._answer_exchange(exchange), now)
            else:
                self._queue.add_exchange(exchange, now)
                self._has_queued_exchanges.set()

    async def _serve_queue(self) -> None:
        while True:
            await self._has_queued_exchanges.wait()
            now, slice_seconds = self._get_fleet_time(), 0.0
            expired = self._queue.take_expired(now - MAX_QUEUE_SECONDS * self._time_scale)
            self._gateway.refuse_exchanges(expired, RefusalReason.OVERLOADED)
            while self._queue and slice_seconds < SLICE_SECONDS:
                exchange = self._queue.take_next()
                cpu_seconds = self._answer_exchange(exchange)
                charge_device(exchange.session, cpu_seconds, now)
                slice_seconds += cpu_seconds
            if not self._queue:
                self._has_queued_exchanges.clear()
            await asyncio.sleep(slice_seconds * (1 / _QUEUE_SHARE - 1))

    async def _synchronize_archive(self) -> RefusalReason | None:
        """Bring the archive to a head that a majority confirms, or return why that failed."""
        try:
            head_index = await self._log.confirm_head(QUORUM_TIMEOUT_SECONDS)
        except EtcdError:
            return RefusalReason.NO_QUORUM
        is_current = await self._follower.wait_for_index(head_index, ARCHIVE_TIMEOUT_SECONDS)
        return None if is_current else RefusalReason.CATCHING_UP

    def _answer_exchange(self, exchange: Exchange) -> float:
        """Return the seconds that the answer took."""
        start_time = time.monotonic()
        try:
            self._gateway.answer_exchanges([exchange], start_time * self._time_scale)
        except sqlite3.DatabaseError:
            raise
        except Exception:  # a defect must not end the worker and discard all pending submissions
            logger.exception("cannot answer agent_index=%d", exchange.session.agent_index)
            self._gateway.counters["dropped_internal_error"] += 1
            exchange.send([])
        return time.monotonic() - start_time

    def list_peer_routes(self) -> list[web.RouteDef]:
        return [
            web.post(CANDIDATES_PATH, self._serve_candidates),
            web.get(REPORTS_PATH, self._serve_reports),
            web.get(STATUS_PATH, self._serve_status),
        ]

    async def _serve_candidates(self, request: web.Request) -> web.Response:
        query = msgspec.msgpack.decode(await request.read(), type=CandidateQuery)
        if query.span is None:
            return create_document_response(
                self._gateway.pending.list_candidates(lambda _: True, query.block_index)
            )
        first_arrival = self._arrival_counts.get(query.omits_pull_id, 0)
        if query.pull_id:
            self._arrival_counts = {query.pull_id: self._gateway.pending.arrival_count}
        return create_document_response(
            self._gateway.list_candidates(query.span, query.block_index, first_arrival)
        )

    def _list_reports(self, max_age_seconds: float) -> Records:
        sessions = self._gateway.list_sessions()
        return list_reports(sessions, self._get_fleet_time(), self._time_scale, max_age_seconds)

    async def _serve_reports(self, request: web.Request) -> web.Response:
        max_age_seconds = float(request.query["max_age_seconds"])
        if (instance_id := request.query.get("instance_id")) is None:
            records = self.reports.list_records(max_age_seconds)
            return create_document_response(convert_records(records, REPORT_RECORD).tobytes())
        self.reports.record_clock(float(request.query["unix_time"]))
        head_index = self._follower.state.head_index
        return create_document_response(self.reports.create_batch(head_index, max_age_seconds, instance_id))

    async def _serve_status(self, request: web.Request) -> web.Response:
        reason = self._refusal_reason or RefusalReason.CATCHING_UP
        counters = dict(self._gateway.counters)
        return create_document_response(
            GatewayStatus(
                "" if self._is_confirmed else reason.name.lower(),
                self._gateway.pending.agent_count,
                counters.pop("bytes_received", 0),
                counters.pop("bytes_sent", 0),
                counters,
            )
        )
