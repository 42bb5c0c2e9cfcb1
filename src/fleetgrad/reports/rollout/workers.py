"""The report's threads, and its child process: Polars aborts its process when an allocation fails."""

import multiprocessing
import os
import resource
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 32
_MAX_LIMITED_THREAD_COUNT = 4
"""Each thread reserves address space, which the limits RLIMIT_AS and RLIMIT_DATA count."""


def _has_memory_limit() -> bool:
    limits = (resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA))
    return any(limit != resource.RLIM_INFINITY for limit in limits)


def _get_thread_count() -> int:
    limit = _MAX_LIMITED_THREAD_COUNT if _has_memory_limit() else _MAX_THREAD_COUNT
    return int(os.environ.get("POLARS_MAX_THREADS") or min(len(os.sched_getaffinity(0)), limit))


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    """For NumPy operations, which release the global interpreter lock."""
    with ThreadPoolExecutor(_get_thread_count()) as executor:
        try:
            results = executor.map(function, items)
        except RuntimeError as error:  # a thread's stack could not be allocated
            raise MemoryError from error
        return list(results)


def _run_with_polars(function: Callable[[], Result]) -> Result:
    os.environ["POLARS_MAX_THREADS"] = str(_get_thread_count())
    import polars as pl

    if not pl.__version__ and _has_memory_limit():  # Polars only warns if it cannot map its library
        raise MemoryError
    try:
        return function()
    except (
        pl.exceptions.PanicException
    ) as error:  # it could not start a thread or map the file, and has printed that
        raise MemoryError from error


def run_in_child_process(function: Callable[[], Result]) -> Result:
    """Return the result of the picklable `function`, or raise `MemoryError` if its process dies."""
    if _has_memory_limit():
        os.environ.setdefault("MALLOC_ARENA_MAX", "1")  # only a spawned process reads it
    # A forked process need not repeat the imports, but lacks the threads that Polars has started.
    method = "spawn" if _has_memory_limit() or "polars" in sys.modules else "fork"
    try:
        with ProcessPoolExecutor(1, multiprocessing.get_context(method)) as executor:
            return executor.submit(_run_with_polars, function).result()
    except BrokenExecutor as error:
        raise MemoryError from error
