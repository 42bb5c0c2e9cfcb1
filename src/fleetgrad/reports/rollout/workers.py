"""The report's threads, and its child process: Polars aborts its process when an allocation fails."""

import multiprocessing
import os
import sys
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from multiprocessing.context import ForkProcess, SpawnProcess
from typing import TypeVar

from fleetgrad.memory_limit import has_memory_limit, preload_blas

Item = TypeVar("Item")
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 32
_MAX_LIMITED_THREAD_COUNT = 4
"""Each thread reserves address space, which the limits RLIMIT_AS and RLIMIT_DATA count."""


def _get_thread_count() -> int:
    limit = _MAX_LIMITED_THREAD_COUNT if has_memory_limit() else _MAX_THREAD_COUNT
    return int(os.environ.get("POLARS_MAX_THREADS") or min(len(os.sched_getaffinity(0)), limit))


def iterate_in_threads(function: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[Result]:
    """Like `map`, for functions that release the global interpreter lock. Few items are taken ahead."""
    pending: deque[Future[Result]] = deque()
    with ThreadPoolExecutor(thread_count := _get_thread_count()) as executor:
        for item in items:
            try:
                pending.append(executor.submit(function, item))
            except RuntimeError as error:  # a thread's stack could not be allocated
                raise MemoryError from error
            while pending and (len(pending) > 2 * thread_count or pending[0].done()):
                yield pending.popleft().result()
        yield from (future.result() for future in pending)


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    return list(iterate_in_threads(function, items))


def _run_with_polars(function: Callable[[], Result]) -> Result:
    os.environ["POLARS_MAX_THREADS"] = str(_get_thread_count())
    if not has_memory_limit():  # Polars' allocator otherwise faults in each batch's pages again
        os.environ.setdefault("_RJEM_MALLOC_CONF", "dirty_decay_ms:10000")
    preload_blas()
    import polars as pl

    if not pl.__version__ and has_memory_limit():  # Polars only warns if it cannot map its library
        raise MemoryError
    try:
        return function()
    except (
        pl.exceptions.PanicException
    ) as error:  # it could not start a thread or map the file, and has printed that
        raise MemoryError from error


def _send_result(function: Callable[[], object], connection: Connection) -> None:
    try:
        connection.send(_run_with_polars(function))
    except Exception as error:
        error.add_note(traceback.format_exc())
        connection.send(error)


def run_in_child_process(function: Callable[[], Result]) -> Result:
    """Return the result of the picklable `function`, or raise `MemoryError` if its process dies."""
    if has_memory_limit():
        os.environ.setdefault("MALLOC_ARENA_MAX", "1")  # only a spawned process reads it
    # A forked process need not repeat the imports, but lacks the threads that Polars has started.
    process_type = SpawnProcess if has_memory_limit() or "polars" in sys.modules else ForkProcess
    receiver, sender = multiprocessing.Pipe(duplex=False)
    # A process pool would hang if it could not start its own threads.
    process = process_type(target=_send_result, args=(function, sender), daemon=True)
    with sender:
        process.start()
    try:
        with receiver:
            result: Result | Exception = receiver.recv()
    except EOFError as error:
        raise MemoryError from error
    process.kill()  # after an error, Polars may still be reading
    process.join()
    if isinstance(result, Exception):
        raise result
    return result
