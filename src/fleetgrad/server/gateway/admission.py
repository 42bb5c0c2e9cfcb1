"""Admitting first contacts behind the requests of agents that already have a session.

A first contact costs a lookup and an X25519 exchange before it can be authenticated. Here a reconnection
storm waits in memory, so the socket's buffer does not overflow and online agents do not wait behind it.
"""

import asyncio
from collections import deque

from fleetgrad.coordinator.gateway import Gateway, Send
from fleetgrad.server.gateway.sockets import Receive
from fleetgrad.server.gateway.time_slice import SLICE_SECONDS, TimeSlice

MAX_FIRST_CONTACTS = 20_000
"""A few seconds of work. After a longer wait the agent has already tried another replica."""


class AdmissionQueue:
    def __init__(self, gateway: Gateway, admit: Receive) -> None:
        self._gateway = gateway
        self._admit = admit
        self._first_contacts: deque[tuple[bytes, str, Send, bool]] = deque()
        self._has_first_contacts = asyncio.Event()

    def receive_datagram(self, datagram: bytes, host: str, send: Send, has_connection: bool) -> None:
        if not self._gateway.is_first_contact(datagram):
            self._admit(datagram, host, send, has_connection)
        elif len(self._first_contacts) < MAX_FIRST_CONTACTS:
            self._first_contacts.append((datagram, host, send, has_connection))
            self._has_first_contacts.set()
        else:  # a refusal would need the session's keys
            self._gateway.counters.update(bytes_received=len(datagram), dropped_first_contact=1)
            send([])

    async def admit_first_contacts(self) -> None:
        while True:
            await self._has_first_contacts.wait()
            # Half a slice, so that answers keep up with admissions and their follow-up requests.
            time_slice = TimeSlice(SLICE_SECONDS / 2)
            while self._first_contacts and not time_slice.is_expired:
                self._admit(*self._first_contacts.popleft())
            if not self._first_contacts:
                self._has_first_contacts.clear()
            await asyncio.sleep(0)
