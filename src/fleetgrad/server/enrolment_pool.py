"""Child processes that read large enrolments. Work for each device holds the GIL, which a stop needs."""

import contextlib
import gc
import logging
import os
import sqlite3
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TypeVar

from fleetgrad.arrays import count_threads
from fleetgrad.coordinator.entries import Enrolment, Entry, decode_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.process_pool import ProcessPool
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.archive import Archive, open_replica_archive
from fleetgrad.storage.archive_schema import IN_MEMORY

Result = TypeVar("Result")

_MIN_ENTRY_BYTES = 1 << 16
"""A smaller entry is not worth a message to a child."""
_MIN_BACKLOG_BYTES = 1 << 24
"""Converting less is faster than starting the children."""
_IDLE_SECONDS, _TIMEOUT_SECONDS = 10.0, 20.0

logger = logging.getLogger(__name__)


def _start_child(niceness: int) -> None:
    os.nice(niceness)
    gc.set_threshold(100_000)


def _convert_record(convert: Callable[[Archive, Entry], Result], path: Path, record: AdminRecord) -> Result:
    with contextlib.closing(open_replica_archive(path)) as archive:
        return convert(archive, decode_entry(archive.entries.read_admin_entry(record)))


class EnrolmentPool:
    """The children exist while large enrolments keep arriving. They also end with the calling thread."""

    def __init__(self, niceness: int = 15) -> None:
        """With a positive `niceness`, a stop and the gateways get the CPU first."""
        self._niceness = niceness
        self._process_count = max(count_threads() // 2, 1)
        self._executor: ProcessPool | None = None
        self._byte_count, self._use_time = 0, time.monotonic()

    def close(self) -> None:
        if self._executor:
            self._executor.close()
        self._executor, self._byte_count = None, 0

    def _select_records(self, archive: Archive, records: list[AdminRecord]) -> list[AdminRecord]:
        if self._byte_count and time.monotonic() > self._use_time + _IDLE_SECONDS:
            self.close()
        sizes = {r: archive.entries.read_entry_size(r) for r in records if r.has_body_type((Enrolment,))}
        if not (records := [record for record, size in sizes.items() if size >= _MIN_ENTRY_BYTES]):
            return []
        self._byte_count, self._use_time = self._byte_count + sum(sizes.values()), time.monotonic()
        return records if self._byte_count >= _MIN_BACKLOG_BYTES and archive.path != IN_MEMORY else []

    def _iterate_results(
        self, convert: Callable[[Archive, Entry], Result], path: Path, records: list[AdminRecord]
    ) -> Iterator[Result]:
        executor = self._executor = self._executor or ProcessPool(
            self._process_count, _TIMEOUT_SECONDS, partial(_start_child, self._niceness)
        )
        new_futures = (executor.submit_call(_convert_record, convert, path, record) for record in records)
        futures = deque(islice(new_futures, 8 * self._process_count))
        while futures:
            result, self._use_time = futures.popleft().result(), time.monotonic()
            futures.extend(islice(new_futures, 1))
            yield result

    def map_records(
        self, convert: Callable[[Archive, Entry], Result], archive: Archive, records: list[AdminRecord]
    ) -> Iterator[tuple[AdminRecord, Result | None]]:
        """Yield each record with the result of the picklable `convert`, or with None for the caller to read.

        That is the case for all other entries, for few or small enrolments, and after a child has failed.
        Call it regularly, also without records, so that idle children end.
        """
        selected_records = self._select_records(archive, records)
        results = self._iterate_results(convert, archive.path, selected_records)
        pending_records = set(selected_records)
        for record in records:
            result = None
            if record in pending_records:
                try:
                    result = next(results)
                except (OSError, sqlite3.Error, FleetgradError) as error:
                    logger.warning("reading enrolments without child processes: %r", error)
                    pending_records.clear()
                    self.close()
            yield record, result
