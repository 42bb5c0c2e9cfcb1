"""One replica's device table: its updates, its pages for peers, and its checkpoints.

Invariant: `coverage` never claims a grant that `records` lacks. So rows are merged before the spans that
cover them, and a checkpoint has both or neither. The table itself is in memory, so no lost or damaged file
can change it. What a checkpoint lacks is rebuilt from the log, the contact rings and the peers.
"""

import contextlib
import logging
import os
import statistics
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import Future
from itertools import takewhile
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fleetgrad.config.replica import Membership
from fleetgrad.coordinator.entries import Enrolment, Entry, Revocation, Rollback, RolloutEntry
from fleetgrad.server.devices import checkpoints, saved_table
from fleetgrad.server.devices.columns import Column, Result, iterate_chunks, map_chunks
from fleetgrad.server.devices.contact_ring import ContactReader, RunCursor, get_ring_path
from fleetgrad.server.devices.coverage import (
    Coverage,
    Gap,
    Span,
    find_lost_history,
    format_worker_name,
    get_replica_name,
    list_worker_gaps,
    merge_coverage,
    merge_gaps,
)
from fleetgrad.server.devices.leases import MIN_LEASE_RELEASE, TableView, find_released_indexes
from fleetgrad.server.devices.permissions import ExpiredLeases, LogSummary, Permissions
from fleetgrad.server.devices.records import RECORD, Records, convert_contacts
from fleetgrad.server.devices.stop_progress import find_last_grant_index
from fleetgrad.server.enrolment_pool import EnrolmentPool
from fleetgrad.storage.archive import Archive

PAGE_RECORD_COUNT = 60_000
_MAX_EARLIER_ID_COUNT = 8
_MAX_RECORDED_STOP_COUNT = 256
_DEVICE_BODY_TYPES = Enrolment, Revocation
"""No other entry changes the device count, a label or `revocation_index`."""
_CHECKPOINT_INTERVAL_SECONDS = 60.0
_MAX_REPLAY_SECONDS = 2.0
"""Once the entries after the checkpoint have taken longer to apply, the next one is due sooner."""
_CONTACT_INTERVAL_SECONDS = 1.0
"""While the table catches up with the log, so that the rings do not overflow."""
_ONLINE_SECONDS = 5400
"""An online device fetches at least hourly, over a link that may be slow."""
_POLLING_SECONDS, _MIN_POLLING_SECONDS = 600, 60
"""Three polls, and the limit to which a scaled clock shortens them."""

logger = logging.getLogger(__name__)


class PageCursor(msgspec.Struct, frozen=True):
    table_id: str = ""
    """Each opening of a table has its own, because it repeats the change numbers after its checkpoint."""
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
    expired_leases: ExpiredLeases = ExpiredLeases()
    """Release 0.8.0 neither sends nor reads it, nor the next."""
    replaced_cursor: PageCursor | None = None
    """That of the request, if it was for an earlier opening of the table."""


class _Checkpoint(msgspec.Struct):
    creation_time: float
    log: LogSummary
    coverage: Coverage
    ring_cursors: dict[int, dict[int, RunCursor]]
    expired_leases: ExpiredLeases
    change_numbers: dict[str, int]
    peer_cursors: dict[str, PageCursor]
    last_grant_indexes: dict[int, int] = {}


def _log_checkpoint_failure(future: Future[None]) -> None:
    if error := future.exception():
        logger.warning("cannot save the device table: %s", error)


class DeviceTable:
    """One thread changes it. Any thread may call `open_view` and `search_devices`."""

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
        self._rings = [
            ContactReader(get_ring_path(directory, i), replica_name)
            for i in range(worker_counts[replica_name])
        ]
        self._table_id = os.urandom(8).hex()
        self.permissions, self.records = Permissions(LogSummary()), Records()
        self._permissions_lock = threading.Lock()
        self._devices_lock = threading.Lock()
        """Also held for the entries of `_DEVICE_BODY_TYPES`."""
        self._is_applying_entry = self._has_partial_devices = False
        self._creation_time = time.time()
        self._coverage: Coverage = {}
        self._ring_cursors: dict[int, dict[int, RunCursor]] = {}
        self._expired_leases = ExpiredLeases()
        self._passes: dict[str, tuple[Page | None, PageCursor]] = {}
        """By peer: the first page of the current pass, and the cursor of the next page."""
        self._earlier_numbers: dict[str, int] = {}
        """By the ID of an earlier opening: the last of its changes that this table has."""
        self._last_grant_indexes: dict[int, int] = {}
        """See `TableView`. It is replaced, and never changed."""
        self._idle_indexes: dict[str, int] = {}
        self._checkpoint_path = directory / "table"
        self._checkpoint_writer = checkpoints.CheckpointWriter(self._checkpoint_path)
        self._checkpoint_time, self._replay_seconds = time.monotonic(), 0.0
        self._pool = EnrolmentPool()
        self._load_checkpoint()
        if saved_table.has_saved_table(directory):
            self._import_saved_table()

    def _load_checkpoint(self) -> None:
        if (manifest := checkpoints.read_manifest(self._checkpoint_path)) is None:
            return
        checkpoint = msgspec.msgpack.decode(manifest.document, type=_Checkpoint)
        permissions, records = Permissions(checkpoint.log), Records(max(checkpoint.change_numbers.values()))
        self._expired_leases = checkpoint.expired_leases.merge_with(checkpoint.log.get_expired_leases())
        if checkpoints.load_columns(
            self._checkpoint_path, manifest.groups["permissions"], permissions.columns
        ):
            self.permissions = permissions
        else:
            logger.warning("the device table's saved permissions are damaged; rebuilding them from the log")
        if checkpoints.load_columns(self._checkpoint_path, manifest.groups["records"], records.columns):
            self.records, self._creation_time = records, checkpoint.creation_time
            self._coverage, self._ring_cursors = checkpoint.coverage, checkpoint.ring_cursors
            self._last_grant_indexes = checkpoint.last_grant_indexes
            self._earlier_numbers = dict(list(checkpoint.change_numbers.items())[-_MAX_EARLIER_ID_COUNT:])
            self._passes = {name: (None, cursor) for name, cursor in checkpoint.peer_cursors.items()}
        else:
            logger.warning("the device table's saved records are damaged; copying them from the peers")
        self.records.columns.reserve_rows(self.permissions.columns.row_count)

    def _import_saved_table(self) -> None:
        for records in saved_table.iterate_saved_records(self._directory):
            self.records.merge_records(records)
        if checkpoint := saved_table.read_saved_checkpoint(self._directory):
            self._creation_time = checkpoint.creation_time
            self._coverage = merge_coverage(self._coverage, checkpoint.coverage)
            self._ring_cursors |= checkpoint.ring_cursors
            if checkpoint.log:
                self._expired_leases = self._expired_leases.merge_with(checkpoint.log.get_expired_leases())
        self.save_checkpoint()
        saved_table.delete_saved_table(self._directory)

    def _start_checkpoint(self) -> Future[None]:
        checkpoint = _Checkpoint(
            self._creation_time,
            self.permissions.log,
            self._coverage,
            self._ring_cursors,
            self._expired_leases,
            self._earlier_numbers | {self._table_id: self.records.change_number},
            {name: replace(cursor, first_row=0) for name, (_, cursor) in self._passes.items()},
            self._last_grant_indexes,
        )
        groups = {"permissions": self.permissions.columns, "records": self.records.columns}
        self._checkpoint_time, self._replay_seconds = time.monotonic(), 0.0
        return self._checkpoint_writer.start_checkpoint(msgspec.msgpack.encode(checkpoint), groups)

    def save_checkpoint(self) -> None:
        """After an entry that failed halfway, the previous checkpoint stays."""
        if not self._is_applying_entry:
            self._start_checkpoint().result()

    def save_due_checkpoint(self) -> None:
        """Save it in the background. A failure only makes the next start replay more."""
        has_long_replay = self._replay_seconds > _MAX_REPLAY_SECONDS
        interval_seconds = _CHECKPOINT_INTERVAL_SECONDS / (4 if has_long_replay else 1)
        if time.monotonic() >= self._checkpoint_time + interval_seconds and not (
            self._is_applying_entry or self._checkpoint_writer.is_writing
        ):
            self._start_checkpoint().add_done_callback(_log_checkpoint_failure)

    def close(self) -> None:
        """Call it before another table opens the directory."""
        self._pool.close()
        self._checkpoint_writer.wait_for_checkpoint()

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
        contact_time = entry_time = time.monotonic()
        for entry in self.permissions.iterate_new_entries(archive, self._pool):
            if is_cancelled and is_cancelled.is_set():
                return
            self._apply_entry(archive, entry)
            self._replay_seconds += time.monotonic() - entry_time
            if time.monotonic() >= contact_time + _CONTACT_INTERVAL_SECONDS:
                self.merge_contacts()
                self.save_due_checkpoint()
                contact_time = time.monotonic()
            entry_time = time.monotonic()
        self.permissions.log.apply_expired_leases(self._expired_leases)

    def _apply_entry(self, archive: Archive, entry: Entry) -> None:
        is_command = isinstance(entry.body, RolloutEntry) and not entry.body.is_ramp_step
        if is_command:
            self._record_released_stops()
        changes_devices = isinstance(entry.body, _DEVICE_BODY_TYPES)
        with self._permissions_lock, self._devices_lock if changes_devices else contextlib.nullcontext():
            self._is_applying_entry, self._has_partial_devices = True, changes_devices
            self.permissions.apply_entry(archive, entry)
            self.records.columns.reserve_rows(self.permissions.columns.row_count)
            self._is_applying_entry = self._has_partial_devices = False
        if is_command:
            self._record_released_stops()
        if is_command or isinstance(entry.body, Rollback):
            self._record_last_grant(entry.index)

    def _record_last_grant(self, entry_index: int) -> None:
        """After a rollback and during a ramp, later leases overwrite those from before the stop."""
        stop = self.permissions.log.stop
        if entry_index == max(stop.entry_index, stop.last_entry_index):
            grant_index = find_last_grant_index(self.permissions, self.records.columns, stop.entry_index)
            indexes = dict(list(self._last_grant_indexes.items())[-_MAX_RECORDED_STOP_COUNT:])
            indexes[stop.entry_index] = max(grant_index, indexes.get(stop.entry_index, 0))
            self._last_grant_indexes = indexes

    def _record_released_stops(self) -> None:
        """Keep each acknowledged stop: a device without a later grant need not acknowledge the next.

        A stop is omitted while it lasts, so that `released_index` shows whether that stop ended a lease.
        """
        columns, records = self.permissions.columns, self.records.columns

        def find_new_stops(rows: slice) -> tuple[Column, Column]:
            indexes = find_released_indexes(self.permissions, records, rows)
            is_past = (indexes < columns["start_index"][rows]) | (columns["step_key"][rows] > 0)
            offsets = np.flatnonzero(is_past & (indexes > records["released_index"][rows]))
            return rows.start + offsets, indexes[offsets]

        for rows, indexes in map_chunks(find_new_stops, 1, self.permissions.log.device_count + 1):
            self.records.raise_values("released_index", rows, indexes)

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

    def _find_end_indexes(self, coverage: Coverage) -> dict[str, int]:
        """Return the head that the records of each current replica reach, by its name."""
        end_indexes: dict[str, int] = {}
        for worker_name in self._worker_names:
            if not self._grant_ranges.get(name := get_replica_name(worker_name), (0, None))[1]:
                end_index = max((span.end_index for span in coverage.get(worker_name, ())), default=0)
                end_indexes[name] = min(end_index, end_indexes.get(name, end_index))
        return end_indexes

    def get_cursor(self, peer_name: str) -> PageCursor:
        """Return the cursor for the peer's next page."""
        return self._passes.get(peer_name, (None, PageCursor()))[1]

    def read_page(self, cursor: PageCursor) -> Page:
        """A peer that has the changes of an earlier opening up to its checkpoint does not get them again."""
        replaced_cursor = None
        if cursor.table_id != self._table_id:
            after_number = min(cursor.after_number, self._earlier_numbers.get(cursor.table_id, 0))
            replaced_cursor, cursor = cursor, PageCursor(self._table_id, after_number)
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
            self._expired_leases.merge_with(self.permissions.log.get_expired_leases()),
            replaced_cursor,
        )

    def merge_page(self, peer_name: str, page: Page, receipt_time: float | None = None) -> PageCursor:
        """Return the cursor for the peer's next page. A complete pass has all rows as of its first page."""
        if page.cluster_id != self._cluster_id:  # a replica that a restore has not replaced yet
            return PageCursor()
        records: Column = np.frombuffer(page.records, RECORD).copy()
        records["report_time"] += (receipt_time or time.time()) - page.unix_time  # the clocks may differ
        self.records.merge_records(records)
        self._expired_leases = self._expired_leases.merge_with(page.expired_leases)
        self.permissions.log.apply_expired_leases(self._expired_leases)
        first_page, cursor = self._passes.get(peer_name, (None, PageCursor()))
        if page.cursor not in (cursor, PageCursor(page.cursor.table_id)) and page.replaced_cursor != cursor:
            return cursor  # it follows pages that this table has not merged
        if first_page is None or page.cursor.first_row == 0:
            first_page = replace(page, records=b"")
        if page.next_row:
            cursor = replace(page.cursor, first_row=page.next_row)
        else:
            self._coverage = merge_coverage(self._coverage, first_page.coverage)
            cursor = PageCursor(page.cursor.table_id, first_page.change_number)
        self._passes[peer_name] = first_page, cursor
        return cursor

    def search_devices(
        self, search: Callable[[Permissions], Result], archive: Archive, reads_revocations: bool = True
    ) -> list[Result]:
        """Return the result as of at least the archive's head, or nothing if that needs further entries.

        `search` may read only labels and revocations, so it waits for no count, command or checkpoint.
        """
        body_types = _DEVICE_BODY_TYPES if reads_revocations else (Enrolment,)
        applied_index = self.permissions.log.head_index
        records = archive.entries.admin_index.iterate_records(archive.state)
        new_records = takewhile(lambda record: record.entry_index > applied_index, records)
        if any(record.has_body_type(body_types) for record in new_records):
            return []  # without the lock, which a rebuild holds most of the time
        with self._devices_lock:
            return [] if self._has_partial_devices else [search(self.permissions)]

    def _has_leaseless_firmware(self) -> bool:
        columns = self.records.columns
        return any(
            ((columns["report_index"][rows] > 0) & (columns["release"][rows] < MIN_LEASE_RELEASE)).any()
            for rows in iterate_chunks(0, columns.row_count)
        )

    @contextlib.contextmanager
    def open_view(self, time_scale: float, unread_names: Collection[str] = ()) -> Iterator[TableView]:
        """The table applies no entry during the context. See `unread_end_index` for `unread_names`."""
        with self._permissions_lock:
            coverage, end_index = self._coverage, self.permissions.log.change_index
            names, end_indexes = {*self._worker_names, *coverage}, self._find_end_indexes(coverage)
            yield TableView(
                self.permissions,
                self.records.columns,
                merge_gaps(
                    gap for name in names for gap in self._list_gaps(name, coverage.get(name, []), end_index)
                ),
                sorted(set(map(get_replica_name, self.list_incomplete_workers(end_index)))),
                self._has_leaseless_firmware(),
                time.time() - _ONLINE_SECONDS / time_scale,
                self._creation_time,
                time.time() - max(_POLLING_SECONDS / time_scale, _MIN_POLLING_SECONDS),
                time.time(),
                self._last_grant_indexes,
                find_lost_history(coverage),
                statistics.median_low(end_indexes.values() or [0]),
                min((end_indexes[name] for name in unread_names if name in end_indexes), default=2**32 - 1),
            )
