"""Bounding the time for which one kind of work holds a worker's event loop.

A head confirmation needs about five iterations of the loop, and a candidate pull with its TLS handshake
about ten. Each waits for all other work in every iteration (journal/reconnection-storm.md).
"""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

Item = TypeVar("Item")

SLICE_SECONDS = 0.002


class TimeSlice:
    def __init__(self, seconds: float = SLICE_SECONDS) -> None:
        self._end_time = time.monotonic() + seconds

    @property
    def is_expired(self) -> bool:
        return time.monotonic() >= self._end_time


async def iterate_in_slices(items: Iterable[Item]) -> AsyncIterator[Item]:
    """Yield `items`, and let the event loop run whenever the caller has used up a time slice."""
    time_slice = TimeSlice()
    for item in items:
        if time_slice.is_expired:
            await asyncio.sleep(0)
            time_slice = TimeSlice()
        yield item
