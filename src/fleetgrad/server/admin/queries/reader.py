"""Running archive queries off the event loop."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

from fleetgrad.storage.archive import Archive, open_replica_archive
from fleetgrad.storage.history import HistorySource

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_THREAD_COUNT = 4


class ArchiveReader:
    """Gives each query a thread, a connection and one snapshot of the archive."""

    def __init__(self, path: Path, history: HistorySource | None = None) -> None:
        self._history = history
        self._path = path
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "reader")
        self._thread_state = threading.local()

    async def run_query(
        self,
        query: Callable[Concatenate[Archive, Parameters], Result],
        *arguments: Parameters.args,
        **keyword_arguments: Parameters.kwargs,
    ) -> Result:
        def run_in_snapshot() -> Result:
            if not hasattr(self._thread_state, "archive"):
                self._thread_state.archive = open_replica_archive(self._path, 1, self._history)
            archive: Archive = self._thread_state.archive
            with archive.connection:
                archive.connection.execute("BEGIN")
                archive.refresh_state()
                try:
                    return query(archive, *arguments, **keyword_arguments)
                finally:
                    archive.policies.clear_caches()  # rarely hit, and they would grow to 16 MB per thread

        return await asyncio.wrap_future(self._executor.submit(run_in_snapshot))
