"""Running the independent stages of a large round's step at the same time.

Invariant: a stage only reads what it shares with another, and has its own random generator. So its result
depends neither on the order of the threads nor on their count (journal/decisions/concurrent-step.md).
"""

import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import copy_context
from functools import cache
from typing import TypeVar

import scipy.linalg  # noqa: F401  # `_THREAD_POOLS` finds only the libraries that are loaded
from threadpoolctl import ThreadpoolController

from fleetgrad.arrays import MAX_SERIAL_ROW_COUNT, count_threads

Result = TypeVar("Result")

_THREAD_POOLS = ThreadpoolController().select(user_api="blas")
_MAX_THREAD_COUNT = 2
"""Besides the caller's. More threads mostly wait for the GIL."""


@cache
def _get_executor(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "stage")


def _has_blas_threads() -> bool:
    return any(library.num_threads != 1 for library in _THREAD_POOLS.lib_controllers)


def limit_blas_threads() -> contextlib.AbstractContextManager[object]:
    """SciPy has its own BLAS, whose idle threads would spin beside NumPy's. So it gets only one."""
    return _THREAD_POOLS.limit(limits=1) if _has_blas_threads() else contextlib.nullcontext()


def start_stage(compute: Callable[[], Result], row_count: int) -> Callable[[], Result]:
    """Return a function that gives the result of `compute`, which may wait only for earlier stages.

    `compute` runs in the first call of that function unless a thread has started it. None does if
    `row_count` is small, or if BLAS has threads: `limit_blas_threads` would change other stages' rounding.
    """
    if row_count <= MAX_SERIAL_ROW_COUNT or count_threads() == 1 or _has_blas_threads():
        return cache(compute)
    lock, future = threading.Lock(), Future[Result]()

    def run_once() -> None:
        if lock.acquire(blocking=False):
            try:
                future.set_result(compute())
            except BaseException as error:
                future.set_exception(error)

    def get_result() -> Result:
        run_once()  # the caller does not wait for a thread that is busy with another stage
        return future.result()

    context = copy_context()  # it holds `np.errstate`
    _get_executor(min(count_threads() - 1, _MAX_THREAD_COUNT)).submit(lambda: context.run(run_once))
    return get_result
