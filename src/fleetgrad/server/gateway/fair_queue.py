"""Sharing a worker's CPU time between devices whose requests read old parts of the archive.

A device chooses the versions of its fetches and the sequence numbers of its queries, so one request can cost
a thousand times as much as another. Each device has a virtual clock, which every answer advances in
proportion to its CPU time, and the device with the earliest clock is served first.
"""

import heapq
from collections import OrderedDict
from itertools import count

from fleetgrad.coordinator.gateway import Exchange
from fleetgrad.coordinator.sessions import Session

_DEVICE_SHARE = 1e-4
"""The share of the worker's time that one device can use without being queued."""
_MAX_CLOCK_LEAD_SECONDS = 0.01 / _DEVICE_SHARE
_NOMINAL_CPU_SECONDS = 0.002
"""Charged for entering the queue, so that a burst loses priority before any of it is answered.

It also caps the charge for an immediate answer, which may have filled a cache for the whole fleet.
"""


def charge_device(session: Session, cpu_seconds: float, now: float) -> None:
    session.virtual_time = max(session.virtual_time, now) + cpu_seconds / _DEVICE_SHARE


def charge_immediate_answer(session: Session, cpu_seconds: float, now: float) -> None:
    charge_device(session, min(cpu_seconds, _NOMINAL_CPU_SECONDS), now)


def has_exceeded_share(session: Session, now: float) -> bool:
    return session.virtual_time > now + _MAX_CLOCK_LEAD_SECONDS


class FairQueue:
    def __init__(self) -> None:
        self._numbers = count()
        self._exchanges: OrderedDict[int, tuple[float, Exchange]] = OrderedDict()
        """By number: the arrival time and the exchange."""
        self._heap: list[tuple[float, int]] = []
        """(virtual time, number). It may still have numbers that have expired."""

    def __len__(self) -> int:
        return len(self._exchanges)

    def add_exchange(self, exchange: Exchange, now: float) -> None:
        charge_device(exchange.session, _NOMINAL_CPU_SECONDS, now)
        number = next(self._numbers)
        self._exchanges[number] = (now, exchange)
        heapq.heappush(self._heap, (exchange.session.virtual_time, number))

    def take_next(self) -> Exchange:
        """Return the exchange whose device had the earliest clock on arrival. Requires a nonempty queue."""
        while (item := self._exchanges.pop(heapq.heappop(self._heap)[1], None)) is None:
            pass
        return item[1]

    def take_expired(self, max_arrival_time: float) -> list[Exchange]:
        expired = []
        while self._exchanges and next(iter(self._exchanges.values()))[0] <= max_arrival_time:
            expired.append(self._exchanges.popitem(last=False)[1][1])
        if len(self._heap) > 2 * len(self._exchanges):
            self._heap = sorted(item for item in self._heap if item[1] in self._exchanges)
        return expired
