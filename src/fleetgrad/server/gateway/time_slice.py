"""Bounding the time for which one kind of work holds a worker's event loop.

A head confirmation needs about five iterations of the loop, and a candidate pull with its TLS handshake
about ten. Each waits for all other work in every iteration (journal/decisions/reconnection-storm.md).
"""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import TypeVar

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.batches import Exchanges

Item = TypeVar("Item")

SLICE_SECONDS = 0.002
_SLICE_WEIGHT = 1536
"""A poll weighs 1. The lookups of this weight usually fit a slice, so few rows are prepared twice."""
_FETCH_WEIGHT, _OUTCOME_WEIGHT = 4, 12


class TimeSlice:
    def __init__(self, seconds: float = SLICE_SECONDS) -> None:
        self._end_time = time.monotonic() + seconds

    @property
    def is_expired(self) -> bool:
        return time.monotonic() >= self._end_time


def _weigh_rows(batch: Exchanges) -> IntArray:
    bodies = batch.rows["body"]
    return np.where(
        bodies["is_poll"], 1, np.where(bodies["asks_for_outcomes"], _OUTCOME_WEIGHT, _FETCH_WEIGHT)
    )


def count_slice_rows(skipped: Exchanges, batch: Exchanges) -> int:
    """Return how many rows of `batch` to answer together with those that the last slice has `skipped`."""
    weights = _weigh_rows(batch[:_SLICE_WEIGHT]).cumsum()
    return int(weights.searchsorted(_SLICE_WEIGHT - _weigh_rows(skipped).sum(), "right"))


class RowTimer:
    """Measures the lookups of a batch's rows, and ends them after a time slice."""

    def __init__(self) -> None:
        self.indexes: list[int] = []
        self.seconds: list[float] = []

    def limit_rows(self, indexes: list[int]) -> Iterator[int]:
        """Yield at least one of `indexes`."""
        start_time = time.monotonic()
        deadline = start_time + SLICE_SECONDS
        for index in indexes:
            yield index
            self.indexes.append(index)
            self.seconds.append((end_time := time.monotonic()) - start_time)
            if (start_time := end_time) >= deadline:
                return


async def iterate_in_slices(items: Iterable[Item]) -> AsyncIterator[Item]:
    """Yield `items`, and let the event loop run whenever the caller has used up a time slice."""
    time_slice = TimeSlice()
    for item in items:
        if time_slice.is_expired:
            await asyncio.sleep(0)
            time_slice = TimeSlice()
        yield item
