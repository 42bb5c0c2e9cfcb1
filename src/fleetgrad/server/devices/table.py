"""One replica's device table: its updates, its pages for peers, and its checkpoints.

Invariant: `coverage` never claims a grant that `records` lacks. So rows are merged before the spans that
cover them, and flushed before the checkpoint that names those spans.
"""

import contextlib
import os
import shutil
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fleetgrad.config.replica import Membership
from fleetgrad.coordinator.entries import Enrolment, Entry, Revocation, RolloutEntry
from fleetgrad.server.devices.columns import Column, iterate_chunks
from fleetgrad.server.devices.contact_ring import ContactReader, RunCursor, get_ring_path
from fleetgrad.server.devices.coverage import (
    Coverage,
    Gap,
    Span,
    format_worker_name,
    get_replica_name,
    list_worker_gaps,
    merge_coverage,
    merge_gaps,
)
from fleetgrad.server.devices.leases import MIN_LEASE_RELEASE, TableView
from fleetgrad.server.devices.permissions import LogSummary, Permissions
from fleetgrad.server.devices.records import RECORD, Records, convert_contacts
from fleetgrad.server.files import write_file_durably
from fleetgrad.storage.archive import Archive

PAGE_RECORD_COUNT = 30_000
_ONLINE_SECONDS = 5400
"""An online device fetches at least hourly, over a link that may be slow."""
_POLLING_SECONDS, _MIN_POLLING_SECONDS = 600, 60
"""Three polls, and the limit to which a scaled clock shortens them."""


class PageCursor(msgspec.Struct, frozen=True):
    table_id: str = ""
    """Change numbers are valid only while one process has the table open."""
    after_number: int = 0
    first_row: int = 0


class Page(msgspec.Struct, frozen=True):
    """A pass over the changed rows consists of the pages from `first_row` 0 until `next_row` is 0."""

    cluster_id: str
    cursor: PageCursor
    next_row: int
    records: bytes
    unix_time: float
    change_number: int
    coverage: Coverage


class _Checkpoint(msgspec.Struct):
    creation_time: float
    log: LogSummary | None = None
    """None while the permission columns may be ahead of it. They are then rebuilt from the log."""
    coverage: Coverage = {}
    ring_cursors: dict[int, dict[int, RunCursor]] = {}
    file_sizes: dict[str, int] = {}


class DeviceTable:
    """One thread changes it. Any thread may call `open_view`."""

    def __init__(
        self, directory: Path, cluster_id: str, replica_name: str, worker_counts: Mapping[str, int]
    ) -> None:
        self._directory = directory
        self._cluster_id = cluster_id
        self._replica_name = replica_name
        self._worker_names = [
            format_worker_name(n, i) for n, count in worker_counts.items() for i in range(count)
        ]
        self._grant_ranges: dict[str, tuple[int, int | None]] = {}
        self._rings = [ContactReader(get_ring_path(directory, i)) for i in range(worker_counts[replica_name])]
        self._table_id = os.urandom(8).hex()
        self._checkpoint = self._read_checkpoint()
        if self._checkpoint.log is None:
            shutil.rmtree(directory / "permissions", ignore_errors=True)
        self.permissions = Permissions(directory / "permissions", self._checkpoint.log or LogSummary())
        self._permissions_lock = threading.Lock()
        self._is_applying_entry = False
        self.records = Records(directory / "records")
        self.records.columns.reserve_rows(self.permissions.columns.row_count)
        self._coverage, self._ring_cursors = self._checkpoint.coverage, dict(self._checkpoint.ring_cursors)
        self._first_pages: dict[str, Page] = {}
        self._idle_indexes: dict[str, int] = {}

    def _read_checkpoint(self) -> _Checkpoint:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            checkpoint = msgspec.msgpack.decode(
                (self._directory / "checkpoint").read_bytes(), type=_Checkpoint
            )
            if all(
                (self._directory / name).stat().st_size >= size
                for name, size in checkpoint.file_sizes.items()
            ):
                return checkpoint
        (self._directory / "checkpoint").unlink(missing_ok=True)
        return _Checkpoint(time.time())

    def _write_checkpoint(self, checkpoint: _Checkpoint) -> None:
        write_file_durably(self._directory / "checkpoint", msgspec.msgpack.encode(checkpoint))
        self._checkpoint = checkpoint

    def save_checkpoint(self) -> None:
        self.permissions.columns.flush_columns()
        self.records.columns.flush_columns()
        sizes = {str(p.relative_to(self._directory)): p.stat().st_size for p in self._directory.glob("*/*")}
        log = None if self._is_applying_entry else self.permissions.log
        self._write_checkpoint(
            _Checkpoint(self._checkpoint.creation_time, log, self._coverage, dict(self._ring_cursors), sizes)
        )

    def set_membership(self, membership: Membership) -> None:
        """Call it before the table follows the log beyond that record."""
        with self._permissions_lock:
            self._grant_ranges = {r.address.name: (r.first_index, r.end_index) for r in membership.records}
            self._worker_names = [
                format_worker_name(record.address.name, index)
                for record in membership.records
                for index in range(len(record.address.gateway_ports))
            ]

    def _list_gaps(self, worker_name: str, spans: list[Span], end_index: int) -> list[Gap]:
        """A replica has granted nothing before it was added, or after it was removed."""
        first_index, removal_index = self._grant_ranges.get(get_replica_name(worker_name), (0, None))
        gaps = list_worker_gaps(spans, min(end_index, removal_index or end_index))
        return [Gap(max(first, first_index), end) for first, end in gaps if end > first_index]

    def follow_log(self, archive: Archive, is_cancelled: threading.Event | None = None) -> None:
        for entry in self.permissions.iterate_new_entries(archive):
            if is_cancelled and is_cancelled.is_set():
                return
            self._apply_entry(archive, entry)

    def _apply_entry(self, archive: Archive, entry: Entry) -> None:
        if isinstance(entry.body, Enrolment | Revocation | RolloutEntry) and self._checkpoint.log is not None:
            self._write_checkpoint(replace(self._checkpoint, log=None))
        if isinstance(entry.body, RolloutEntry):
            self._record_released_stops()
        with self._permissions_lock:
            self._is_applying_entry = True
            self.permissions.apply_entry(archive, entry)
            self.records.columns.reserve_rows(self.permissions.columns.row_count)
            self._is_applying_entry = False

    def _record_released_stops(self) -> None:
        """Keep each acknowledged stop: a device without a later grant need not acknowledge the next."""
        for rows in iterate_chunks(1, self.permissions.log.device_count + 1):
            stop_indexes, columns = self.permissions.columns["stop_index"][rows], self.records.columns
            offsets = np.flatnonzero(
                (columns["acknowledged_index"][rows] >= stop_indexes)
                & (columns["released_index"][rows] < stop_indexes)
            )
            self.records.raise_values("released_index", rows.start + offsets, stop_indexes[offsets])

    def merge_contacts(self) -> None:
        for worker_index, ring in enumerate(self._rings):
            contacts, cursors = ring.read_contacts(self._ring_cursors.get(worker_index, {}))
            if len(contacts):
                indexes = self.permissions.log.find_acknowledged_indexes(contacts["highest_version_seen"])
                self.records.merge_records(convert_contacts(contacts, indexes, time.time()))
            self._ring_cursors[worker_index] = cursors
            spans = {format_worker_name(self._replica_name, worker_index): [c.span for c in cursors.values()]}
            self._coverage = merge_coverage(self._coverage, spans)

    def record_idle_workers(self, replica_name: str, worker_count: int, head_index: int) -> None:
        """Cover the replica's workers from `worker_count` on, which have not run since the previous call.

        `head_index` must have been confirmed while they were not running.
        """
        running_names = [format_worker_name(replica_name, index) for index in range(worker_count)]
        for name in {*self._worker_names, *self._coverage}:
            if name in running_names:
                self._idle_indexes.pop(name, None)
            elif get_replica_name(name) == replica_name:
                has_run = any(span.run_id for span in self._coverage.get(name, ()))
                first_index = self._idle_indexes.setdefault(name, (head_index + 1) * has_run)
                span = Span(first_index, max(first_index, head_index), 0)
                self._coverage = merge_coverage(self._coverage, {name: [span]})

    def list_incomplete_workers(self, end_index: int) -> list[str]:
        """Return the workers that may still report a grant from a head before `end_index`."""
        coverage = {name: list[Span]() for name in self._worker_names} | self._coverage
        ranges = {name: self._grant_ranges.get(get_replica_name(name), (0, None)) for name in coverage}
        return [
            name
            for name, (first_index, removal_index) in ranges.items()
            if first_index < end_index
            and not removal_index
            and all(s.end_index < end_index for s in coverage[name])
        ]

    def read_page(self, cursor: PageCursor) -> Page:
        if cursor.table_id != self._table_id:
            cursor = PageCursor(self._table_id)
        records, next_row = self.records.read_changed_records(
            cursor.after_number, cursor.first_row, PAGE_RECORD_COUNT
        )
        return Page(
            self._cluster_id,
            cursor,
            next_row,
            records.tobytes(),
            time.time(),
            self.records.change_number,
            self._coverage,
        )

    def merge_page(self, peer_name: str, page: Page) -> PageCursor:
        """Return the cursor for the peer's next page. A complete pass has all rows as of its first page."""
        if page.cluster_id != self._cluster_id:  # a replica that a restore has not replaced yet
            return PageCursor()
        records: Column = np.frombuffer(page.records, RECORD).copy()
        records["report_time"] += time.time() - page.unix_time  # the peer's clock may differ
        self.records.merge_records(records)
        if page.cursor.first_row == 0:
            self._first_pages[peer_name] = replace(page, records=b"")
        if page.next_row:
            return replace(page.cursor, first_row=page.next_row)
        first_page = self._first_pages[peer_name]
        self._coverage = merge_coverage(self._coverage, first_page.coverage)
        return PageCursor(page.cursor.table_id, first_page.change_number)

    def _has_leaseless_firmware(self) -> bool:
        columns = self.records.columns
        return any(
            ((columns["report_index"][rows] > 0) & (columns["release"][rows] < MIN_LEASE_RELEASE)).any()
            for rows in iterate_chunks(0, columns.row_count)
        )

    @contextlib.contextmanager
    def open_view(self, time_scale: float) -> Iterator[TableView]:
        """The table applies no entry during the context."""
        with self._permissions_lock:
            coverage, end_index = self._coverage, self.permissions.log.change_index
            names = {*self._worker_names, *coverage}
            yield TableView(
                self.permissions,
                self.records.columns,
                merge_gaps(
                    gap for name in names for gap in self._list_gaps(name, coverage.get(name, []), end_index)
                ),
                sorted(set(map(get_replica_name, self.list_incomplete_workers(end_index)))),
                self._has_leaseless_firmware(),
                time.time() - _ONLINE_SECONDS / time_scale,
                self._checkpoint.creation_time,
                time.time() - max(_POLLING_SECONDS / time_scale, _MIN_POLLING_SECONDS),
            )
