"""Memory-mapped columns, indexed by agent index. One process writes them, and any other may map them."""

import os
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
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


def map_file(path: Path, dtype: DTypeLike, min_item_count: int) -> "np.memmap[Any, Any]":
    """Map `path`, extended with zeros. Blocks are allocated, so a full disk raises OSError, not SIGBUS."""
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
        item_size = np.dtype(dtype).itemsize
        item_count = max(min_item_count, os.fstat(file.fileno()).st_size // item_size)
        os.posix_fallocate(file.fileno(), 0, item_count * item_size)
        return np.memmap(file, dtype, "r+", shape=item_count)


def iterate_chunks(first_row: int, end_row: int) -> Iterator[slice]:
    for row in range(first_row, end_row, CHUNK_ROW_COUNT):
        yield slice(row, min(row + CHUNK_ROW_COUNT, end_row))


def map_chunks(function: Callable[[slice], Result], first_row: int, end_row: int) -> Iterator[Result]:
    """Yield the result of each chunk, in order. NumPy releases the GIL, so the chunks run in parallel."""
    if end_row - first_row <= CHUNK_ROW_COUNT:
        yield from map(function, iterate_chunks(first_row, end_row))
        return
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT), "chunks") as executor:
        yield from executor.map(function, iterate_chunks(first_row, end_row))


class Columns:
    """Each column is one file in `directory`. New rows are zero, and row 0 is unused."""

    def __init__(self, directory: Path, dtypes: Mapping[str, str]) -> None:
        directory.mkdir(0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._maps: dict[str, np.memmap[Any, Any]] = {}
        self.row_count = _GROWTH_ROW_COUNT
        for name, dtype in dtypes.items():
            self.add_column(name, dtype)
        self.reserve_rows(max(map(len, self._maps.values())))

    def __getitem__(self, name: str) -> Column:
        return np.asarray(self._maps[name])

    def add_column(self, name: str, dtype: DTypeLike) -> None:
        self._maps = self._maps | {name: map_file(self._directory / name, dtype, self.row_count)}

    def reserve_rows(self, row_count: int) -> None:
        if row_count > self.row_count:
            row_count += -row_count % _GROWTH_ROW_COUNT
            self._maps = {
                name: map_file(self._directory / name, column.dtype, row_count)
                for name, column in self._maps.items()
            }
            self.row_count = row_count

    def flush_columns(self) -> None:
        for column in self._maps.values():
            column.flush()
