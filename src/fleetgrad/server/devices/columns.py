"""Columns in memory, indexed by agent index. One thread writes them, and any other may read them."""

import os
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fleetgrad.arrays import IntArray

Column = NDArray[Any]
Rows = slice | IntArray
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 4
_GROWTH_ROW_COUNT = 1 << 12
CHUNK_ROW_COUNT = 1 << 16
"""The temporaries of a chunk stay in the cache."""


def iterate_chunks(first_row: int, end_row: int) -> Iterator[slice]:
    for row in range(first_row, end_row, CHUNK_ROW_COUNT):
        yield slice(row, min(row + CHUNK_ROW_COUNT, end_row))


def create_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT), "chunks")


def map_chunks(function: Callable[[slice], Result], first_row: int, end_row: int) -> Iterator[Result]:
    """Yield the result of each chunk, in order. NumPy releases the GIL, so the chunks run in parallel."""
    if end_row - first_row <= CHUNK_ROW_COUNT:
        yield from map(function, iterate_chunks(first_row, end_row))
        return
    with create_executor() as executor:
        yield from executor.map(function, iterate_chunks(first_row, end_row))


class Columns:
    """New rows are zero, and row 0 is unused."""

    def __init__(self, dtypes: Mapping[str, str]) -> None:
        self.row_count = self._capacity = _GROWTH_ROW_COUNT
        self._arrays: dict[str, Column] = {}
        for name, dtype in dtypes.items():
            self.add_column(name, dtype)

    def __getitem__(self, name: str) -> Column:
        row_count = self.row_count
        return self._arrays[name][:row_count]

    @property
    def names(self) -> list[str]:
        return list(self._arrays)

    def add_column(self, name: str, dtype: DTypeLike) -> None:
        self._arrays[name] = np.zeros(self._capacity, dtype)

    def reserve_rows(self, row_count: int) -> None:
        """The spare capacity is never written, so it takes no memory."""
        row_count += -row_count % _GROWTH_ROW_COUNT
        if row_count > self._capacity:
            self._capacity = row_count + row_count // 2
            for name in self.names:
                array = np.zeros(self._capacity, self._arrays[name].dtype)
                array[: self.row_count] = self[name]
                self._arrays[name] = array
        self.row_count = max(self.row_count, row_count)
