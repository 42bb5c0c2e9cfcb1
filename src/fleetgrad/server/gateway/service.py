"""Driving the gateway: batched head confirmations, refusals without a majority, and the peer API."""

import asyncio
import contextlib
import logging
import math
import sqlite3
import time
from collections.abc import Callable

import msgspec
import numpy as np
from aiohttp import web

from fleetgrad.arrays import BoolArray
from fleetgrad.coordinator.batches import Arrivals, Exchanges, join_batches
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.state import State
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.devices.contact_ring import ContactWriter
from fleetgrad.server.follower import POLL_SECONDS, ArchiveFollower
from fleetgrad.server.gateway.admission import AdmissionQueue
from fleetgrad.server.gateway.confirmer import HeadConfirmer
from fleetgrad.server.gateway.fair_queue import FairQueue
from fleetgrad.server.gateway.peer_api import (
    CANDIDATES_PATH,
    CURSOR_HEADER,
    STATUS_PATH,
    CandidateQuery,
    GatewayStatus,
)
from fleetgrad.server.gateway.time_slice import RowTimer, count_slice_rows
from fleetgrad.server.pacing import (
    MAX_REQUEST_DELAY_SECONDS,
    detect_starvation,
    extend_if_starved,
    wait_for_next_poll,
)
from fleetgrad.server.timeline import log_phase
from fleetgrad.server.worker_channels import Channels
from fleetgrad.storage.commit_log import CommitLog

CONFIRMATION_INTERVAL_SECONDS = 0.06
"""Each confirmation is a synced write on a majority of replicas, so requests share them. A request waits for
up to this long and one confirmation (journal/decisions/confirmation-interval.md)."""
MIN_CONFIRMATION_INTERVAL_SECONDS = 0.025
"""The limit to which a scaled clock shortens the interval."""
_INTERVAL_DIVISORS = {0.04: 1, 0.07: 2, 0.15: 3}
"""By the longest round trip, in seconds. Far from etcd's leader, a shorter interval keeps the wait near
0.1 s, at a fixed cost for each batch. Longer round trips indicate an overload, which more batches would feed
(journal/decisions/shared-confirmations.md)."""
_MAX_OVERLAPPING_BATCH_COUNT = 8
_LATE_ROUND_TRIP_COUNT = 2
_TIMER_ERROR_SECONDS = 0.002
"""The event loop rounds to milliseconds, so a sleep can end early."""
IDLE_CONFIRMATION_INTERVAL_SECONDS = 0.5
"""Without requests, confirmations continue, so that waiting exchanges learn of a lost majority."""
QUORUM_TIMEOUT_SECONDS = 1.5
"""Longer than an etcd election, so that a failover delays requests instead of refusing them."""
ARCHIVE_TIMEOUT_SECONDS = 1.0
MAX_QUEUE_SECONDS = 5.0
"""An expensive request that has waited this long is refused as `OVERLOADED`."""
_QUEUE_SHARE = 0.5
"""Of the worker's time, for the expensive requests of all devices together."""
_IDLE_POLL_SECONDS = 0.05
"""Of the archive, unless an exchange waits for a round that is due. Each confirmation reads it too."""
_CLOSE_ERROR_SECONDS = 0.25
"""A worker learns the time of the next close from the last entry, so its estimate can be late."""
_QUEUE_BATCH_SIZE = 64
_DRAIN_SECONDS = 1.0
"""Twice the mirrors' polling interval at the default `round_seconds`, and half the supervisor's timeout."""

logger = logging.getLogger(__name__)


class GatewayService:
    def __init__(
        self,
        follower: ArchiveFollower,
        log: CommitLog,
        server_private_key: bytes,
        contacts: ContactWriter,
        cluster_id: str,
        channels: Channels | None = None,
    ) -> None:
        self._follower = follower
        self._confirmer = HeadConfirmer(log, channels or {}, QUORUM_TIMEOUT_SECONDS)
        self.may_grant_leases: Callable[[State], bool] = lambda state: not state.fence_reason
        self.is_lease_undecided: Callable[[State], bool] = lambda state: False
        self._gateway = Gateway(follower.archive, server_private_key, cluster_id)
        self.sessions = self._gateway.sessions
        self.responder = self._gateway.responder
        self._has_requests = asyncio.Event()
        self.admission = AdmissionQueue(
            self._gateway,
            follower.archive.agents,
            self._admit_arrivals,
            self._has_requests.set,
            self._get_fleet_time,
        )
        """The transports deliver datagrams here."""
        self._time_scale = follower.state.config.time_scale
        self._contacts = contacts
        self._gateway.record_contacts = contacts.record_contacts
        self._queue = FairQueue(self.sessions)
        """Expensive requests whose head is confirmed. A later head is as good for them."""
        self._has_queued_exchanges = asyncio.Event()
        self._due_batches: asyncio.Queue[Exchanges] = asyncio.Queue()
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
        self._contacts.record_head(self._follower.state.head_index)
        with log_phase("apply_entries", self._follower.state.round_index - 1):
            self._due_batches.put_nowait(self._gateway.apply_entries())

    def _admit_arrivals(self, arrivals: Arrivals) -> None:
        self._gateway.admit_arrivals(arrivals, sends_cookies=self._refusal_reason is None)
        if self._refusal_reason is not None:
            self._gateway.refuse_exchanges(self._gateway.take_unconfirmed(), self._refusal_reason)
        elif self._gateway.unconfirmed_count:
            self._has_requests.set()

    async def serve_batches(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.admission.admit_arrivals())
            tasks.create_task(self._follow_archive())
            tasks.create_task(self._confirmer.serve_confirmations())
            tasks.create_task(self._confirm_batches(tasks))
            tasks.create_task(self._serve_queue())
            tasks.create_task(self._answer_due_exchanges())

    async def _follow_archive(self) -> None:
        idle_seconds = max(_IDLE_POLL_SECONDS / max(self._time_scale, 1), POLL_SECONDS)
        while True:
            self._follower.refresh_state()
            close_time = self._follower.clock.get_earliest_close_time(self._follower.state)
            is_due = (
                self._gateway.has_waiting_exchanges and time.monotonic() > close_time - _CLOSE_ERROR_SECONDS
            )
            await wait_for_next_poll(POLL_SECONDS if is_due else idle_seconds, MAX_REQUEST_DELAY_SECONDS)

    async def _answer_due_exchanges(self) -> None:
        """A large round's acknowledgements take long enough to make the learner's next pull time out."""
        while True:
            batch = await self._due_batches.get()
            with log_phase("acknowledge", self._follower.state.round_index - 1, row_count=len(batch)):
                await self._answer_in_slices(batch, may_queue=False)

    async def _answer_in_slices(self, batch: Exchanges, may_queue: bool) -> None:
        skipped = batch[:0]
        while skipped or batch:
            count, now, timer = count_slice_rows(skipped, batch), self._get_fleet_time(), RowTimer()
            exchanges, batch = batch[:count], batch[count:]
            if may_queue:
                exchanges = self._queue_exchanges(
                    exchanges, ~self._gateway.has_cached_answers(exchanges), now
                )
            exchanges = skipped + exchanges if skipped else exchanges
            if may_queue:  # a poll's cost is constant, so the rate limit bounds the device's share
                is_over_share = self._queue.has_exceeded_share(exchanges.rows["session_index"], now)
                exchanges = self._queue_exchanges(
                    exchanges, is_over_share & ~exchanges.rows["body"]["is_poll"], now
                )
            skipped = exchanges.take_rows(np.array(self._answer_exchanges(exchanges, timer), np.int64))
            session_indexes = exchanges.rows["session_index"][timer.indexes]
            self._queue.charge_immediate_answers(session_indexes, np.array(timer.seconds), now)
            await asyncio.sleep(0)

    def _queue_exchanges(self, batch: Exchanges, is_queued: BoolArray, now: float) -> Exchanges:
        """Return the other exchanges."""
        if (others := batch.select_rows(~is_queued)) is not batch:
            self._queue.add_exchanges(batch.select_rows(is_queued), now)
        return others

    def _choose_interval_seconds(self) -> float:
        round_trip_seconds = self._confirmer.round_trip_seconds
        divisor = next((d for limit, d in _INTERVAL_DIVISORS.items() if round_trip_seconds <= limit), 1)
        scaled_seconds = max(
            CONFIRMATION_INTERVAL_SECONDS / max(self._time_scale, 1), MIN_CONFIRMATION_INTERVAL_SECONDS
        )
        seconds = min(scaled_seconds, CONFIRMATION_INTERVAL_SECONDS / divisor)
        return extend_if_starved(seconds, MAX_REQUEST_DELAY_SECONDS)

    async def _wait_for_late_batches(self, start_times: dict[asyncio.Task[None], float]) -> None:
        """Batches overlap only to cover a round trip. In a stall or an overload, more would only add work."""
        may_overlap = self._refusal_reason is None and not detect_starvation()
        max_seconds = _LATE_ROUND_TRIP_COUNT * self._confirmer.round_trip_seconds * may_overlap
        for task, start_time in list(start_times.items()):
            is_late = time.monotonic() - start_time >= max_seconds
            if not task.done() and (is_late or len(start_times) >= _MAX_OVERLAPPING_BATCH_COUNT):
                await asyncio.wait([task])
            if task.done():
                del start_times[task]

    async def _confirm_batches(self, tasks: asyncio.TaskGroup) -> None:
        start_times: dict[asyncio.Task[None], float] = {}
        while True:
            now, interval_seconds = time.monotonic(), self._choose_interval_seconds()
            # All workers of a replica start at multiples of the interval, so that they share a confirmation.
            next_start_time = ((now + _TIMER_ERROR_SECONDS) // interval_seconds + 1) * interval_seconds
            self.admission.next_confirmation_time = next_start_time
            self._has_requests.clear()
            start_times[tasks.create_task(self._serve_batch())] = now
            await asyncio.sleep(next_start_time - now)
            self.admission.next_confirmation_time = 0.0
            await self._wait_for_late_batches(start_times)
            self.admission.admit_next_batch()
            if self._refusal_reason is None and not self._has_requests.is_set():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(extend_if_starved(IDLE_CONFIRMATION_INTERVAL_SECONDS)):
                        await self._has_requests.wait()

    async def _serve_batch(self) -> None:
        # The batch is fixed first: a confirmation that started before a request says nothing about it.
        batch, unknown_batch = self._gateway.take_unconfirmed(), self.admission.take_unknown()
        previous_head_index, self._batch_head_index = self._batch_head_index, self._follower.state.head_index
        reason = await self._synchronize_archive()
        await self._answer_batch(batch, reason)
        has_archive_changed = self._follower.state.head_index > previous_head_index
        await self.admission.recheck_unknown(unknown_batch, has_archive_changed)

    async def _answer_batch(self, batch: Exchanges, reason: RefusalReason | None) -> None:
        if reason != self._refusal_reason:
            if reason is None:
                logger.info("serving requests again")
            else:
                logger.warning("refusing every request", extra={"fields": {"reason": reason.name.lower()}})
        self._refusal_reason, self._is_confirmed = reason, reason is None
        if reason is not None:
            others = (
                self._gateway.take_unconfirmed(),
                self._gateway.take_waiting(),
                self._queue.take_expired(math.inf),
            )
            self._gateway.refuse_exchanges(join_batches([batch, *others]), reason)
            return
        self._contacts.start_run(self._follower.state.head_index)
        self.admission.answering_batch_count += 1
        try:
            await self._answer_in_slices(batch, may_queue=True)
        finally:
            self.admission.answering_batch_count -= 1
        if self._queue:
            self._has_queued_exchanges.set()

    async def _serve_queue(self) -> None:
        while True:
            await self._has_queued_exchanges.wait()
            now, timer = self._get_fleet_time(), RowTimer()
            expired = self._queue.take_expired(now - MAX_QUEUE_SECONDS * self._time_scale)
            self._gateway.refuse_exchanges(expired, RefusalReason.OVERLOADED)
            batch = self._queue.get_first(_QUEUE_BATCH_SIZE)
            self._queue.remove_first(set(self._answer_exchanges(batch, timer)))
            self._queue.charge_devices(
                batch.rows["session_index"][timer.indexes], np.array(timer.seconds), now
            )
            if not self._queue:
                self._has_queued_exchanges.clear()
            await asyncio.sleep(sum(timer.seconds) * (1 / _QUEUE_SHARE - 1))

    async def _synchronize_archive(self) -> RefusalReason | None:
        """Bring the archive to a head that a majority confirms, or return why that failed."""
        if (head_index := await self._confirmer.confirm_head()) is None:
            return RefusalReason.NO_QUORUM
        is_current = await self._follower.wait_for_index(head_index, ARCHIVE_TIMEOUT_SECONDS)
        can_answer = is_current and not self.is_lease_undecided(self._follower.state)
        return None if can_answer else RefusalReason.CATCHING_UP

    def _answer_exchanges(self, batch: Exchanges, timer: RowTimer | None) -> list[int]:
        """Return the indexes of the rows for which `timer` left no time."""
        # A batch's replies leave together, so one check of the repository's contact covers them.
        self._gateway.grants_leases = self.may_grant_leases(self._follower.state)
        try:
            return self._gateway.answer_exchanges(
                batch, self._get_fleet_time(), timer.limit_rows if timer else iter
            )
        except (sqlite3.DatabaseError, MemoryError):  # an allocation can fail in the middle of any update
            raise
        except Exception:  # a defect must not end the worker and discard all pending submissions
            if middle := len(batch) // 2:
                return self._answer_exchanges(batch[:middle], None) + self._answer_exchanges(
                    batch[middle:], None
                )
            logger.exception("cannot answer agent_index=%d", batch.rows["agent_index"][0])
            self.responder.drop_requests(batch, "dropped_internal_error")
            return []

    async def wait_for_mirrors(self) -> None:
        """Before an exit, let the other replicas' learners copy the last pending submissions."""
        end_time = time.monotonic() + _DRAIN_SECONDS
        while self._gateway.pending.agent_count and (seconds := end_time - time.monotonic()) > 0:
            with contextlib.suppress(asyncio.CancelledError):  # both the supervisor and its parent may signal
                await asyncio.sleep(seconds)

    def list_peer_routes(self) -> list[web.RouteDef]:
        return [
            web.post(CANDIDATES_PATH, self._serve_candidates),
            web.get(STATUS_PATH, self._serve_status),
        ]

    async def _serve_candidates(self, request: web.Request) -> web.Response:
        query = msgspec.msgpack.decode(await request.read(), type=CandidateQuery)
        if query.key_index not in (None, self._follower.state.key_index):
            raise web.HTTPConflict(
                reason=f"The worker's server key is not that of key_index={query.key_index}"
            )
        if query.span is None:
            candidates, cursor = self._gateway.pending.list_new_candidates(
                query.block_index,
                self._gateway.scheduler.expects_submissions,
                query.cursor,
                query.next_block_index,
            )
            response = create_document_response(candidates)
            response.headers[CURSOR_HEADER] = cursor
            return response
        first_arrival = self._arrival_counts.get(query.omits_pull_id, 0)
        if query.pull_id:
            self._arrival_counts = {query.pull_id: self._gateway.pending.arrival_count}
        phase = "serve_early_pull" if query.pull_id else "serve_pull"
        with log_phase(phase, query.span.last_round, host=request.host) as fields:
            candidates = self._gateway.list_candidates(query.span, query.block_index, first_arrival)
            fields["row_count"] = len(candidates)
            return create_document_response(candidates)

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
