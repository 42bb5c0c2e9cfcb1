"""Collecting datagrams into batches, and admitting first contacts behind the agents that have a session.

A first contact costs a lookup, and perhaps an X25519 exchange, before it can be authenticated. Here a
reconnection storm waits in memory, so the socket's buffer does not overflow and online agents do not
wait behind it. The newest first contacts are admitted first, because an agent whose request has waited
has left for another replica, which would repeat the work (journal/decisions/overload.md).

Invariant: the worker reads no more datagrams with a session than it can admit. So under overload the kernel
drops the excess, which costs the worker nothing.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

import numpy as np

from fleetgrad.coordinator.batches import (
    Arrival,
    Arrivals,
    Rows,
    Send,
    create_arrivals,
    create_routed_arrivals,
    has_valid_envelope,
    join_batches,
)
from fleetgrad.coordinator.gateway import MAX_UNCONFIRMED_REQUESTS, Gateway
from fleetgrad.server.gateway.time_slice import SLICE_SECONDS, TimeSlice, iterate_in_slices
from fleetgrad.server.pacing import MAX_REQUEST_DELAY_SECONDS, wait_for_next_poll
from fleetgrad.storage.agent_store import AgentStore

MAX_FIRST_CONTACTS = 20_000
"""Up to a few seconds of work. After a longer wait the agent has already tried another replica."""
_MAX_FIRST_CONTACT_SECONDS = 10.0
"""An older one is dropped when newer ones arrive: its reply would inflate the agent's timeouts."""
_MAX_LOOKUP_PAUSE_SECONDS = 0.1
"""First contacts wait for the answers to confirmed requests, but a batch of them is admitted this often."""
BATCH_SIZE = 2048
_COLLECTION_SECONDS = 0.02
"""The pause after the last waiting request is admitted, so that the next ones share a batch."""
_MIN_EARLY_BATCH_SIZE = 128
"""Fewer requests wait for the next confirmation, since a batch's fixed cost is that of about this many."""
_LOOKUP_BATCH_SIZE = 64
"""In batches, IDs that are not enrolled are dropped faster than a socket can deliver them."""
MAX_UNKNOWN_CONTACTS = 20_000
"""Requests whose enrolment or new key may not be in this archive yet. Further ones are dropped at once.

With a confirmation every 0.06 s, that takes 330,000 datagrams per second.
"""
_CONFIRMATION_TRIGGER_COUNT = 256
"""This many such requests cause a confirmation. Fewer wait for that of an idle gateway."""
_MAX_READ_BACKLOG = MAX_UNCONFIRMED_REQUESTS - BATCH_SIZE

Receive = Callable[[bytes, str, Send, bool], None]
"""Takes (datagram, host, send, has_connection)."""
_UnknownContacts = tuple[Arrivals, list[bytes]]
"""With the public key that failed to authenticate each one, or b"" if its agent ID is not enrolled."""


class _ArrivalQueue:
    def __init__(self) -> None:
        self._batches: deque[Arrivals] = deque()
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def add_batch(self, batch: Arrivals) -> None:
        if batch:
            self._batches.append(batch)
            self._count += len(batch)

    def take_batch(self, max_count: int) -> Arrivals:
        batches, count = list[Arrivals](), 0
        while self._batches and count < max_count:
            if len(batch := self._batches.popleft()) > max_count - count:
                self._batches.appendleft(batch[max_count - count :])
                batch = batch[: max_count - count]
            batches.append(batch)
            count += len(batch)
        self._count -= count
        return join_batches(batches)


class _FirstContactQueue(_ArrivalQueue):
    def __init__(self) -> None:
        super().__init__()
        self._add_times: deque[float] = deque()
        """On the monotonic clock. Like the batches, newest first."""

    def add_batch(self, batch: Arrivals) -> None:
        if batch:
            self._batches.appendleft(batch)
            self._add_times.appendleft(time.monotonic())
            self._count += len(batch)

    def take_batch(self, max_count: int) -> Arrivals:
        batch = super().take_batch(max_count)
        while len(self._add_times) > len(self._batches):
            self._add_times.popleft()
        return batch

    def take_excess(self) -> Arrivals:
        """Remove the oldest requests beyond `MAX_FIRST_CONTACTS` or `_MAX_FIRST_CONTACT_SECONDS`."""
        batches, min_time = list[Arrivals](), time.monotonic() - _MAX_FIRST_CONTACT_SECONDS
        while self._batches and (self._count > MAX_FIRST_CONTACTS or self._add_times[-1] < min_time):
            batch, add_time = self._batches.pop(), self._add_times.pop()
            kept_count = max(MAX_FIRST_CONTACTS - self._count + len(batch), 0) * (add_time >= min_time)
            if kept_count:
                self._batches.append(batch[:kept_count])
                self._add_times.append(add_time)
            batches.append(batch[kept_count:])
            self._count -= len(batch) - kept_count
        return join_batches(batches)


class AdmissionQueue:
    def __init__(
        self,
        gateway: Gateway,
        agents: AgentStore,
        admit: Callable[[Arrivals], None],
        request_confirmation: Callable[[], None],
        get_time: Callable[[], float],
    ) -> None:
        self._gateway = gateway
        self._agents = agents
        self._admit = admit
        self._request_confirmation = request_confirmation
        self._get_time = get_time
        self._single_arrivals: list[Arrival] = []
        self._arrivals = _ArrivalQueue()
        self._first_contacts = _FirstContactQueue()
        self._unknown: list[_UnknownContacts] = []
        self._unknown_count = 0
        self._has_arrivals = asyncio.Event()
        self.read_datagrams: Callable[[], tuple[list[bytes], Rows, Rows]] | None = None
        """Returns the socket's datagrams. Each admission calls it, so the listener's pause delays nothing."""
        self.answering_batch_count = 0
        """The caller keeps it current. A late answer makes its agent a first contact of the next replica."""
        self._forced_lookup_time = 0.0
        self.next_confirmation_time = 0.0
        """On the monotonic clock. The caller of `admit_next_batch` keeps it current."""
        gateway.intake.defer_unauthenticated = lambda batch, keys: self._defer_unknown(batch, keys.tolist())

    def __len__(self) -> int:
        return len(self._single_arrivals) + len(self._arrivals) + len(self._first_contacts)

    def receive_datagram(self, datagram: bytes, host: str, send: Send, has_connection: bool) -> None:
        self._gateway.counters["bytes_received"] += len(datagram)
        self._single_arrivals.append(Arrival(datagram, host, send, self._get_time(), has_connection))
        self._request_admission()

    @property
    def has_scheduled_admission(self) -> bool:
        return time.monotonic() < self.next_confirmation_time

    @property
    def _is_due(self) -> bool:
        is_large = len(self) >= _MIN_EARLY_BATCH_SIZE
        return is_large or bool(self._first_contacts) or not self.has_scheduled_admission

    def _request_admission(self) -> None:
        if len(self) and self._is_due:
            self._has_arrivals.set()

    @property
    def _is_full(self) -> bool:
        return len(self._arrivals) + self._gateway.unconfirmed_count >= _MAX_READ_BACKLOG

    def _add_datagrams(self, datagrams: list[bytes], routes: Rows, hosts: Rows) -> None:
        if datagrams:
            self._gateway.counters["bytes_received"] += sum(map(len, datagrams))
            self._arrivals.add_batch(create_routed_arrivals(datagrams, routes, hosts, self._get_time()))

    async def receive_batch(self, datagrams: list[bytes], routes: Rows, hosts: Rows) -> None:
        self._add_datagrams(datagrams, routes, hosts)
        self._request_admission()
        while self._is_full:
            await asyncio.sleep(SLICE_SECONDS)

    async def admit_arrivals(self) -> None:
        while True:
            await self._has_arrivals.wait()
            if is_due := self._is_due:
                self._admit_batches(self._take_known_arrivals() + self._load_first_contacts())
            if not len(self):
                self._has_arrivals.clear()
            pause_seconds = 0 if is_due and len(self) else _COLLECTION_SECONDS
            await wait_for_next_poll(pause_seconds, MAX_REQUEST_DELAY_SECONDS)

    def admit_next_batch(self) -> None:
        """Call it before each confirmation. A backlog of first contacts is left to `admit_arrivals`."""
        has_backlog = bool(self._first_contacts)
        self._admit_batches(
            self._take_known_arrivals() + ([] if has_backlog else self._load_first_contacts())
        )
        self._request_admission()

    def _admit_batches(self, batches: list[Arrivals]) -> None:
        if batches := list(filter(None, batches)):
            self._admit(join_batches(batches))

    def _load_first_contacts(self) -> list[Arrivals]:
        """Use half a slice, so that answers keep up with first contacts and their follow-up requests."""
        if self.answering_batch_count and time.monotonic() < self._forced_lookup_time:
            return []
        time_slice, batches = TimeSlice(SLICE_SECONDS / 2), list[Arrivals]()
        while self._first_contacts and not (batches and time_slice.is_expired):
            batches.append(self._load_sessions(self._first_contacts.take_batch(_LOOKUP_BATCH_SIZE)))
            self._forced_lookup_time = time.monotonic() + _MAX_LOOKUP_PAUSE_SECONDS
        return batches

    def _take_known_arrivals(self) -> list[Arrivals]:
        """Return the next requests that need no lookup, and queue the first contacts among them."""
        if self.read_datagrams and len(self._arrivals) < BATCH_SIZE and not self._is_full:
            self._add_datagrams(*self.read_datagrams())
        if self._single_arrivals:
            self._arrivals.add_batch(create_arrivals(self._single_arrivals))
            self._single_arrivals = []
        if not self._arrivals:
            return []
        batch = self._arrivals.take_batch(BATCH_SIZE)
        rows = batch.rows
        rows["session_index"] = self._gateway.sessions.find_indexes(rows["envelope"]["agent_id"])
        is_first_contact = has_valid_envelope(rows) & (rows["session_index"] == 0)
        if first_contacts := batch.select_rows(is_first_contact):
            self._first_contacts.add_batch(first_contacts)
            if excess := self._first_contacts.take_excess():  # a refusal would need the session's keys
                self._gateway.responder.drop_requests(excess, "dropped_first_contact")
        return [batch.select_rows(~is_first_contact)]

    def _load_sessions(self, batch: Arrivals) -> Arrivals:
        """Return the requests whose agents are enrolled, which now have a session."""
        sessions, agent_ids = self._gateway.sessions, batch.rows["envelope"]["agent_id"]
        sessions.add_sessions(self._agents.find_agents("agent_id", agent_ids.tolist()))
        batch.rows["session_index"] = sessions.find_indexes(agent_ids)
        has_session = batch.rows["session_index"] != 0
        if unknown := batch.select_rows(~has_session):
            self._defer_unknown(unknown, [b""] * len(unknown))
        return batch.select_rows(has_session)

    def _defer_unknown(self, batch: Arrivals, failed_keys: list[bytes]) -> None:
        count = min(MAX_UNKNOWN_CONTACTS - self._unknown_count, len(batch))
        for start in range(0, count, _LOOKUP_BATCH_SIZE):
            rows = slice(start, min(start + _LOOKUP_BATCH_SIZE, count))
            self._unknown.append((batch[rows], failed_keys[rows]))
        self._unknown_count += count
        self._gateway.intake.drop_arrivals(batch[count:])
        if self._unknown_count >= _CONFIRMATION_TRIGGER_COUNT:
            self._request_confirmation()

    def take_unknown(self) -> list[_UnknownContacts]:
        """Return the requests with unknown IDs or keys. Confirm the head, then call `recheck_unknown`."""
        batches, self._unknown, self._unknown_count = self._unknown, [], 0
        return batches

    async def recheck_unknown(self, batches: list[_UnknownContacts], has_archive_changed: bool) -> None:
        async for batch, failed_keys in iterate_in_slices(batches):
            agent_ids = batch.rows["envelope"]["agent_id"].tolist()
            records = self._agents.find_agents("agent_id", agent_ids) if has_archive_changed else {}
            pairs = zip(agent_ids, failed_keys, strict=True)
            has_new_key = np.array([i in records and records[i].public_key != key for i, key in pairs])
            self._gateway.intake.drop_arrivals(batch.select_rows(~has_new_key))
            if has_new_key.any():
                self._first_contacts.add_batch(batch.select_rows(has_new_key))
                self._has_arrivals.set()
