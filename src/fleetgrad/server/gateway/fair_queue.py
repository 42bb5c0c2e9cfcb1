"""Sharing a worker's CPU time between devices whose requests read old parts of the archive.

A device chooses the versions of its fetches and the sequence numbers of its queries, so one request can cost
a thousand times as much as another. Each device has a virtual clock, which every answer advances in
proportion to its CPU time, and the device with the earliest clock is served first.
"""

import heapq
from collections import OrderedDict
from itertools import count

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.coordinator.batches import Exchanges, Item, join_items
from fleetgrad.coordinator.sessions import SessionTable

_DEVICE_SHARE = 1e-4
"""The share of the worker's time that one device can use without being queued."""
_MAX_CLOCK_LEAD_SECONDS = 0.01 / _DEVICE_SHARE
_NOMINAL_CPU_SECONDS = 0.002
"""Charged for entering the queue, so that a burst loses priority before any of it is answered.

It also caps the charge for an immediate answer, which may have filled a cache for the whole fleet.
"""


class FairQueue:
    def __init__(self, sessions: SessionTable) -> None:
        self._sessions = sessions
        self._numbers = count()
        self._items: OrderedDict[int, tuple[float, Item]] = OrderedDict()
        """By number: the time at which the exchange was added, and the exchange."""
        self._heap: list[tuple[float, int]] = []
        """(virtual time, number). It may still have numbers that have expired."""
        self._first_keys: list[tuple[float, int]] = []

    @property
    def _virtual_times(self) -> FloatArray:
        return self._sessions.rows["virtual_time"]

    def __len__(self) -> int:
        return len(self._items)

    def charge_devices(self, session_indexes: IntArray, cpu_seconds: FloatArray, now: float) -> None:
        self._virtual_times[session_indexes] = np.maximum(self._virtual_times[session_indexes], now)
        np.add.at(self._virtual_times, session_indexes, cpu_seconds / _DEVICE_SHARE)

    def charge_immediate_answers(
        self, session_indexes: IntArray, cpu_seconds: FloatArray, now: float
    ) -> None:
        self.charge_devices(session_indexes, np.minimum(cpu_seconds, _NOMINAL_CPU_SECONDS), now)

    def has_exceeded_share(self, session_indexes: IntArray, now: float) -> BoolArray:
        return np.asarray(self._virtual_times[session_indexes] > now + _MAX_CLOCK_LEAD_SECONDS)

    def add_exchanges(self, batch: Exchanges, now: float) -> None:
        for index, session_index in enumerate(batch.rows["session_index"].tolist()):
            virtual_time = max(self._virtual_times.item(session_index), now)
            self._virtual_times[session_index] = virtual_time = (
                virtual_time + _NOMINAL_CPU_SECONDS / _DEVICE_SHARE
            )
            self._items[number := next(self._numbers)] = (now, batch.get_item(index))
            heapq.heappush(self._heap, (virtual_time, number))

    def get_first(self, max_count: int) -> Exchanges:
        """Return the exchanges whose devices had the earliest clocks. Call `remove_first` next."""
        self._first_keys = []
        while self._heap and len(self._first_keys) < max_count:
            if (key := heapq.heappop(self._heap))[1] in self._items:
                self._first_keys.append(key)
        return join_items([self._items[number][1] for _, number in self._first_keys])

    def remove_first(self, kept_indexes: set[int]) -> None:
        """Remove the result of `get_first`, except for its rows at `kept_indexes`."""
        for index, key in enumerate(self._first_keys):
            if index in kept_indexes:
                heapq.heappush(self._heap, key)
            else:
                del self._items[key[1]]

    def take_expired(self, max_arrival_time: float) -> Exchanges:
        expired = []
        while self._items and next(iter(self._items.values()))[0] <= max_arrival_time:
            expired.append(self._items.popitem(last=False)[1][1])
        if len(self._heap) > 2 * len(self._items):
            self._heap = sorted(key for key in self._heap if key[1] in self._items)
        return join_items(expired)
