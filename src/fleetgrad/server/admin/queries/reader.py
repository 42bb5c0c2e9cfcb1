"""Running archive queries off the event loop."""

import asyncio
import contextlib
import sqlite3
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Concatenate, NamedTuple, ParamSpec, TypeVar

from fleetgrad.storage.archive import Archive, open_replica_archive
from fleetgrad.storage.cancellation import CANCELLATION
from fleetgrad.storage.history import HistorySource
from fleetgrad.storage.snapshot import PrunedHistoryError

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_INTERRUPT_INTERVAL_SECONDS = 0.05


class _ConnectionPool:
    """Threads that each have a connection to the archive."""

    def __init__(self, path: Path, history: HistorySource | None, thread_count: int) -> None:
        self._history = history
        self._path = path
        self._executor = ThreadPoolExecutor(thread_count, "reader")
        self._thread_state = threading.local()

    def _get_archive(self) -> Archive:
        if not hasattr(self._thread_state, "archive"):
            self._thread_state.archive = open_replica_archive(self._path, 1, self._history)
        archive: Archive = self._thread_state.archive
        return archive

    async def run_query(self, query: Callable[[Archive], Result]) -> Result:
        is_cancelled, lock = threading.Event(), threading.Lock()
        running_connections: list[sqlite3.Connection] = []

        def run_in_snapshot() -> Result:
            CANCELLATION.set(is_cancelled)
            archive = self._get_archive()
            running_connections.append(archive.connection)
            try:
                with archive.connection:
                    archive.connection.execute("BEGIN")
                    archive.refresh_state()
                    result = query(archive)
                    archive.policies.clear_caches()  # rarely hit, and they would grow to 16 MB per thread
                    return result
            finally:
                with lock:
                    running_connections.clear()
                if is_cancelled.is_set():  # the interruption can also have failed the transaction's end
                    del self._thread_state.archive
                    archive.close()

        def interrupt_statements() -> None:
            """An interruption between two statements has no effect."""
            with lock:
                for connection in running_connections:
                    connection.interrupt()
                    asyncio.get_running_loop().call_later(_INTERRUPT_INTERVAL_SECONDS, interrupt_statements)

        try:
            return await asyncio.wrap_future(self._executor.submit(run_in_snapshot))
        except asyncio.CancelledError:
            is_cancelled.set()
            interrupt_statements()
            raise


class ArchiveReader:
    """Gives each query a thread, a connection and one snapshot of the archive.

    A query that needs pruned history starts again on a separate thread, so it delays no query that needs
    none. Cancelling `run_query` ends the query at its current or next read.
    """

    def __init__(self, path: Path, history: HistorySource | None = None, thread_count: int = 4) -> None:
        self._local_pool = _ConnectionPool(path, None, thread_count)
        self._history_pool = _ConnectionPool(path, history, thread_count) if history else None

    async def run_query(
        self,
        query: Callable[Concatenate[Archive, Parameters], Result],
        *arguments: Parameters.args,
        **keyword_arguments: Parameters.kwargs,
    ) -> Result:
        def run_on_archive(archive: Archive) -> Result:
            return query(archive, *arguments, **keyword_arguments)

        if self._history_pool is None:
            return await self._local_pool.run_query(run_on_archive)
        with contextlib.suppress(PrunedHistoryError):
            return await self._local_pool.run_query(run_on_archive)
        return await self._history_pool.run_query(run_on_archive)


class AdminReaders(NamedTuple):
    """The admin process's readers. They share no thread, so no kind of query waits for another."""

    stops: ArchiveReader
    """The plans of the writes that can stop devices. It cannot reach the repository."""
    lookups: ArchiveReader
    """The bounded reads that precede an operator's write."""
    writes: ArchiveReader
    status: ArchiveReader
    """Also the metrics and the dashboard."""
    device_table: ArchiveReader
    key_history: ArchiveReader
    reads: ArchiveReader
    """All other requests. Each further thread would compete with a stop for the GIL."""


def create_admin_readers(path: Path, history: HistorySource | None) -> AdminReaders:
    return AdminReaders(
        stops=ArchiveReader(path),
        lookups=ArchiveReader(path),
        writes=ArchiveReader(path, history),
        status=ArchiveReader(path, history),
        device_table=ArchiveReader(path, thread_count=1),
        key_history=ArchiveReader(path, thread_count=1),
        reads=ArchiveReader(path, history, thread_count=2),
    )
