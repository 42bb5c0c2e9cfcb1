"""Columns in memory, indexed by agent index. One thread writes them, and any other may read them.

Invariant: `Columns.file_names` shows every write, because all other access to a column is read-only.
"""

import os
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from fleetgrad.arrays import IntArray

Column = NDArray[Any]
Rows = slice | IntArray
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 4
_GROWTH_ROW_COUNT = 1 << 12
CHUNK_ROW_COUNT = 1 << 17
"""The temporaries of a chunk stay in the cache. With smaller ones, the threads wait for the GIL."""
SEGMENT_ROW_COUNT = 1 << 20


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


class Segment(NamedTuple):
    """The part of a column that one file of a checkpoint holds."""

    column_name: str
    number: int

    @property
    def rows(self) -> slice:
        return slice(self.number * SEGMENT_ROW_COUNT, (self.number + 1) * SEGMENT_ROW_COUNT)


class Columns:
    """New rows are zero, and row 0 is unused. A page that is never written takes no memory."""

    def __init__(self, dtypes: Mapping[str, str]) -> None:
        self.row_count = self._capacity = _GROWTH_ROW_COUNT
        self._arrays: dict[str, Column] = {}
        self.file_names: dict[Segment, Future[str] | None] = {}
        """Of each segment that was ever written. None if it was written after its last copy to a file."""
        for name, dtype in dtypes.items():
            self.add_column(name, dtype)

    def __getitem__(self, name: str) -> Column:
        row_count = self.row_count
        column = self._arrays[name][:row_count]
        column.setflags(write=False)
        return column

    @property
    def names(self) -> list[str]:
        return list(self._arrays)

    def add_column(self, name: str, dtype: DTypeLike) -> None:
        self._arrays[name] = np.zeros(self._capacity, dtype)

    def _mark_rows(self, name: str, rows: Rows) -> Column:
        """Return the column, in which the caller may write `rows`."""
        if isinstance(rows, slice):
            first_row, end_row = rows.start, rows.stop
        else:
            first_row, end_row = (int(rows.min()), int(rows.max()) + 1) if len(rows) else (0, 0)
        for number in range(first_row // SEGMENT_ROW_COUNT, (end_row - 1) // SEGMENT_ROW_COUNT + 1):
            self.file_names[Segment(name, number)] = None
        return self._arrays[name][: self.row_count]

    def set_values(self, name: str, rows: Rows, values: ArrayLike) -> None:
        self._mark_rows(name, rows)[rows] = values

    def raise_values(self, name: str, rows: Rows, values: ArrayLike) -> None:
        """Set each row to the maximum of its value and its `values`. A row may repeat."""
        column = self._mark_rows(name, rows)
        if isinstance(rows, slice):
            np.maximum(column[rows], values, out=column[rows])
        else:
            np.maximum.at(column, rows, values)

    def reserve_rows(self, row_count: int) -> None:
        row_count += -row_count % _GROWTH_ROW_COUNT
        if row_count > self._capacity:
            self._capacity = 2 * row_count
            for name, old_array in list(self._arrays.items()):
                array = np.zeros(self._capacity, old_array.dtype)
                for rows in (segment.rows for segment in self.file_names if segment.column_name == name):
                    values = self[name][rows]
                    array[rows][: len(values)] = values
                self._arrays[name] = array
        self.row_count = max(self.row_count, row_count)
