"""Array type aliases, and row-wise work on large matrices."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from itertools import chain
from typing import Any, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

FloatArray: TypeAlias = NDArray[np.floating[Any]]
IntArray: TypeAlias = NDArray[np.integer[Any]]
BoolArray: TypeAlias = NDArray[np.bool_]
Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_SERIAL_ROW_COUNT = 1024
_CHUNK_ROW_COUNT = 384
"""The temporaries of a chunk stay in the cache, and the allocator reuses them without page faults."""
_MAX_THREAD_COUNT = 8
_MAX_TASK_COUNT = 32
"""Wide rows have many chunks, and each task costs a handover of the GIL."""
_TYPICAL_WIDTH = 1024


def process_row_chunks(
    process_chunk: Callable[[slice], Result], row_count: int, width: int = _TYPICAL_WIDTH
) -> list[Result]:
    """Call `process_chunk` on slices that partition the rows, in threads above MAX_SERIAL_ROW_COUNT.

    A `width` above the default lowers that threshold and the rows per slice in proportion.
    """
    width_ratio = max(width // _TYPICAL_WIDTH, 1)
    if row_count * width_ratio <= MAX_SERIAL_ROW_COUNT:
        return [process_chunk(slice(0, row_count))]
    chunk_row_count = max(_CHUNK_ROW_COUNT // width_ratio, 1)
    chunks = [slice(start, start + chunk_row_count) for start in range(0, row_count, chunk_row_count)]
    group_size = -(-len(chunks) // _MAX_TASK_COUNT)
    groups = [chunks[start : start + group_size] for start in range(0, len(chunks), group_size)]
    return list(chain(*map_in_threads(lambda group: list(map(process_chunk, group)), groups)))


def count_threads() -> int:
    return min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT)


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    """Apply a `function` that spends its time in NumPy, which releases the GIL. Calls must not be nested."""
    items, thread_count = list(items), count_threads()
    if min(thread_count, len(items)) <= 1:
        return list(map(function, items))
    return list(_get_executor(thread_count).map(function, items))


@cache
def _get_executor(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "rows")


def compute_rows(compute_chunk: Callable[[slice], FloatArray], row_count: int, width: int) -> FloatArray:
    """Return the float32 matrix whose rows `compute_chunk` gives for each slice."""
    rows = np.empty((row_count, width), np.float32)
    process_row_chunks(lambda chunk: np.copyto(rows[chunk], compute_chunk(chunk)), row_count)
    return rows


def compute_row_norms(rows: FloatArray) -> FloatArray:
    norms: FloatArray = np.sqrt(np.vecdot(rows, rows))
    return norms
