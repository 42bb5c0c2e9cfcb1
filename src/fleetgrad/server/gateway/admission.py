"""Admitting first contacts behind the requests of agents that already have a session.

A first contact costs a lookup and an X25519 exchange before it can be authenticated. Here a reconnection
storm waits in memory, so the socket's buffer does not overflow and online agents do not wait behind it.
"""

import asyncio
from collections import deque
from collections.abc import Callable

from fleetgrad.coordinator.gateway import Arrival, Gateway, Send
from fleetgrad.coordinator.sessions import Session
from fleetgrad.protocol.envelope import EnvelopeError, read_agent_id
from fleetgrad.server.gateway.time_slice import SLICE_SECONDS, TimeSlice, iterate_in_slices
from fleetgrad.storage.agent_store import AgentStore

MAX_FIRST_CONTACTS = 20_000
"""A few seconds of work. After a longer wait the agent has already tried another replica."""
_LOOKUP_BATCH_SIZE = 64
"""In batches, IDs that are not enrolled are dropped faster than a socket can deliver them."""
MAX_UNKNOWN_CONTACTS = 20_000
"""Requests whose enrolment or new key may not be in this archive yet. Further ones are dropped at once.

With a confirmation every 0.1 s, that takes 200,000 datagrams per second.
"""
_CONFIRMATION_TRIGGER_COUNT = 256
"""This many such requests cause a confirmation. Fewer wait for that of an idle gateway."""

Receive = Callable[[bytes, str, Send, bool], None]
"""Takes (datagram, host, send, has_connection)."""
_UnknownContact = tuple[int, bytes | None, Arrival]
"""With the claimed agent ID, and the public key that failed to authenticate it, if the ID is enrolled."""


class AdmissionQueue:
    def __init__(
        self, gateway: Gateway, agents: AgentStore, admit: Receive, request_confirmation: Callable[[], None]
    ) -> None:
        self._gateway = gateway
        self._agents = agents
        self._admit = admit
        self._request_confirmation = request_confirmation
        self._unchecked: deque[tuple[int, Arrival]] = deque()
        """With the agent ID that each one claims."""
        self._enrolled: deque[Arrival] = deque()
        self._unknown: list[_UnknownContact] = []
        self._has_first_contacts = asyncio.Event()
        gateway.defer_unauthenticated = self._defer_unauthenticated

    def __len__(self) -> int:
        return len(self._unchecked) + len(self._enrolled)

    def receive_datagram(self, datagram: bytes, host: str, send: Send, has_connection: bool) -> None:
        try:
            agent_id = read_agent_id(datagram)
        except EnvelopeError:
            self._drop_datagram(datagram, send, "dropped_unauthenticated")
            return
        if self._gateway.has_session(agent_id):
            self._admit(datagram, host, send, has_connection)
        elif len(self) < MAX_FIRST_CONTACTS:
            self._unchecked.append((agent_id, (datagram, host, send, has_connection)))
            self._has_first_contacts.set()
        else:  # a refusal would need the session's keys
            self._drop_datagram(datagram, send, "dropped_first_contact")

    async def admit_first_contacts(self) -> None:
        while True:
            await self._has_first_contacts.wait()
            # Half a slice, so that answers keep up with admissions and their follow-up requests.
            time_slice = TimeSlice(SLICE_SECONDS / 2)
            while len(self) and not time_slice.is_expired:
                if self._enrolled:
                    self._admit(*self._enrolled.popleft())
                else:
                    self._check_next_batch()
            if not len(self):
                self._has_first_contacts.clear()
            await asyncio.sleep(0)

    def _check_next_batch(self) -> None:
        """Only filters: the gateway reads the record again, since a revocation may come before admission."""
        batch = [self._unchecked.popleft() for _ in range(min(len(self._unchecked), _LOOKUP_BATCH_SIZE))]
        records = self._agents.find_agents("agent_id", [agent_id for agent_id, _ in batch])
        for agent_id, arrival in batch:
            if agent_id in records:
                self._enrolled.append(arrival)
            elif not self._defer_unknown((agent_id, None, arrival)):
                self._drop_datagram(arrival[0], arrival[2], "dropped_unauthenticated")

    def _defer_unauthenticated(self, session: Session, arrival: Arrival) -> bool:
        return self._defer_unknown((session.agent_id, session.public_key, arrival))

    def _defer_unknown(self, contact: _UnknownContact) -> bool:
        if has_capacity := len(self._unknown) < MAX_UNKNOWN_CONTACTS:
            self._unknown.append(contact)
        if len(self._unknown) >= _CONFIRMATION_TRIGGER_COUNT:
            self._request_confirmation()
        return has_capacity

    def take_unknown(self) -> list[_UnknownContact]:
        """Return the requests with unknown IDs or keys. Confirm the head, then call `recheck_unknown`."""
        batch, self._unknown = self._unknown, []
        return batch

    async def recheck_unknown(self, batch: list[_UnknownContact], has_archive_changed: bool) -> None:
        async for index in iterate_in_slices(range(0, len(batch), _LOOKUP_BATCH_SIZE)):
            self._recheck_batch(batch[index : index + _LOOKUP_BATCH_SIZE], has_archive_changed)

    def _recheck_batch(self, batch: list[_UnknownContact], has_archive_changed: bool) -> None:
        agent_ids = [agent_id for agent_id, _, _ in batch]
        records = self._agents.find_agents("agent_id", agent_ids) if has_archive_changed else {}
        for agent_id, failed_public_key, arrival in batch:
            if agent_id in records and records[agent_id].public_key != failed_public_key:
                self._enrolled.append(arrival)
                self._has_first_contacts.set()
            else:
                self._drop_datagram(arrival[0], arrival[2], "dropped_unauthenticated")

    def _drop_datagram(self, datagram: bytes, send: Send, counter_name: str) -> None:
        self._gateway.counters["bytes_received"] += len(datagram)
        self._gateway.counters[counter_name] += 1
        send([])
