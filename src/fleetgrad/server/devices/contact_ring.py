"""The memory-mapped ring through which one gateway worker passes its contacts to the table's writer.

The worker never waits for the reader. Invariant: the reader claims a span only if it has read each of its
contacts. A checksum over the record and its position reveals one that was overwritten or lost with the power.

Invariant: a replica claims only its own runs, and a run names a predecessor only if no other ran between
them. So each run has its owner's ID, and the supervisor calls `clear_closed_flags` for a disk that may be
old. It does so before etcd starts, and no run starts without a head that the replica's etcd has confirmed.
"""

import os
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fleetgrad.server.devices.columns import Column
from fleetgrad.server.devices.coverage import Span

RECORD_COUNT = 1 << 18
IS_GRANTED, HAS_REPORT, HAS_DEFAULT_LEASE = 1 << 24, 1 << 25, 1 << 26
"""Flags above the three bytes of the release."""
POLICY_GROUP_SHIFT, POLICY_GROUP_MASK = 27, 7
TRUSTS_ROOT, LACKS_ROOT = 1 << 30, 1 << 31
_RELEASE_FLAGS = {
    "is_granted": IS_GRANTED,
    "has_report": HAS_REPORT,
    "has_default_lease": HAS_DEFAULT_LEASE,
    "policy_group": 1 << POLICY_GROUP_SHIFT,
    "trusts_root": TRUSTS_ROOT,
    "lacks_root": LACKS_ROOT,
}
_RECORD = np.dtype(
    [
        ("highest_version_seen", "<u8"),
        *(
            (name, "<u4")
            for name in ("agent_index", "head_index", "acknowledged_index", "counter", "release")
        ),
        ("activity", "u1"),
        ("fault", "u1"),
        ("checksum", "<u2"),
    ]
)
_CHECKSUM_MODULUS = 65521
_RUN_FIELDS = ("run_id", "predecessor_id", "first_index", "end_index", "first_position", "end_position")
_RUN = np.dtype([(name, "<i8") for name in (*_RUN_FIELDS, "is_closed", "owner_id")])
"""Release 0.8.0 writes `owner_id` 0, and does not read it."""
_RUN_COUNT = 8
"""The header fits one disk sector, so a power loss cannot tear it."""
_HEADER_SIZE = _RUN_COUNT * _RUN.itemsize


class RunCursor(NamedTuple):
    position: int
    span: Span


def get_ring_path(directory: Path, worker_index: int) -> Path:
    return directory / f"gateway-{worker_index}-contacts"


def _compute_owner_id(replica_name: str) -> int:
    return zlib.crc32(replica_name.encode()) + 1


def _iterate_headers(directory: Path) -> Iterator[Column]:
    """Yield the runs of each ring in `directory`, and sync the caller's changes."""
    for path in directory.glob("gateway-*-contacts"):
        if path.stat().st_size >= _HEADER_SIZE:
            yield (runs := np.memmap(path, _RUN, "r+", shape=_RUN_COUNT))
            runs.flush()


def set_missing_owners(directory: Path, replica_name: str) -> None:
    """Attribute the runs of release 0.8.0 to `replica_name`. Call it before any process opens the rings."""
    for runs in _iterate_headers(directory):
        runs["owner_id"][(runs["run_id"] != 0) & (runs["owner_id"] == 0)] = _compute_owner_id(replica_name)


def clear_closed_flags(directory: Path) -> None:
    """Leave a gap before each worker's next run, since `directory` may lack later runs."""
    for runs in _iterate_headers(directory):
        runs["is_closed"][runs["is_closed"] != 0] = False


def _compute_checksums(records: Column, run_id: int, positions: Column) -> Column:
    totals = positions + run_id % _CHECKSUM_MODULUS
    for name in (_RECORD.names or ())[:-1]:
        totals += records[name].astype(np.int64)
    return np.asarray(totals % _CHECKSUM_MODULUS + 1)


def _map_file(path: Path, min_size: int) -> "np.memmap[Any, Any]":
    """Map `path`, extended with zeros. Blocks are allocated, so a full disk raises OSError, not SIGBUS."""
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
        size = max(min_size, os.fstat(file.fileno()).st_size)
        os.posix_fallocate(file.fileno(), 0, size)
        return np.memmap(file, np.uint8, "r+", shape=size)


class ContactRing:
    def __init__(self, path: Path, replica_name: str) -> None:
        self._owner_id = _compute_owner_id(replica_name)
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        self._map = _map_file(path, _HEADER_SIZE + RECORD_COUNT * _RECORD.itemsize)
        self._runs: Column = np.asarray(self._map[:_HEADER_SIZE]).view(_RUN)
        self._records: Column = np.asarray(self._map[_HEADER_SIZE:]).view(_RECORD)


class ContactWriter(ContactRing):
    def __init__(self, path: Path, replica_name: str) -> None:
        super().__init__(path, replica_name)
        self._run = self._runs[self._runs["run_id"].argmax()]
        self._run_id = self._position = 0

    def start_run(self, head_index: int) -> None:
        """Call it with each head that a majority confirmed, before any request is served from it."""
        if self._run_id:
            return
        previous_id, self._position = int(self._run["run_id"]), int(self._run["end_position"])
        is_continuation = self._run["is_closed"] and self._run["owner_id"] == self._owner_id
        predecessor_id, run_number = previous_id if is_continuation else 0, (previous_id >> 32) + 1
        self._run_id = run_number << 32 | int.from_bytes(os.urandom(4))
        self._run = self._runs[run_number % _RUN_COUNT]
        fields = 0, predecessor_id, head_index, head_index, self._position, self._position, False
        self._runs[run_number % _RUN_COUNT] = *fields, self._owner_id
        self._run["run_id"] = self._run_id
        self._map.flush()  # a run that a power loss erased would leave no gap

    def record_contacts(self, contacts: Column) -> None:
        """`contacts` has the type `stops.CONTACT`."""
        records = np.zeros(len(contacts), _RECORD)
        for name in (_RECORD.names or ())[:-1]:
            records[name] = contacts[name]
        for name, factor in _RELEASE_FLAGS.items():
            records["release"] |= contacts[name] * np.uint32(factor)
        positions = np.arange(self._position, self._position + len(records))
        records["checksum"] = _compute_checksums(records, self._run_id, positions)
        self._records.put(positions % RECORD_COUNT, records)
        self._run["end_position"] = self._position = self._position + len(records)

    def record_head(self, head_index: int) -> None:
        """Promise that no later contact is answered from an earlier head."""
        if self._run_id:
            self._run["end_index"] = head_index

    def close_run(self) -> None:
        """Call it after the last answer. The next run then continues this one without a gap."""
        if self._run_id:
            self._run["is_closed"] = True
            self._map.flush()


class ContactReader(ContactRing):
    def _read_records(self, run_id: int, first_position: int, end_position: int) -> Column:
        positions = np.arange(max(first_position, end_position - RECORD_COUNT), end_position)
        records = self._records[positions % RECORD_COUNT]
        return np.asarray(records[_compute_checksums(records, run_id, positions) == records["checksum"]])

    def read_contacts(self, cursors: dict[int, RunCursor]) -> tuple[Column, dict[int, RunCursor]]:
        """Return the contacts after `cursors`, which are by run ID, and the cursors after them."""
        # Positions are read after heads, so they include every contact from an earlier head.
        runs, later_runs = self._runs.copy(), self._runs.copy()
        batches, next_cursors = [self._records[:0]], dict[int, RunCursor]()
        for index in np.argsort(runs["run_id"]):
            run_id, predecessor_id, first_index, end_index, first_position, *_ = runs[index].tolist()
            if (
                not run_id
                or run_id != later_runs["run_id"][index]
                or runs["owner_id"][index] != self._owner_id
            ):
                continue
            span = Span(first_index, first_index, run_id, predecessor_id * (predecessor_id in next_cursors))
            position, span = cursors.get(run_id, (first_position, span))
            end_position = int(later_runs["end_position"][index])
            batches.append(records := self._read_records(run_id, position, end_position))
            if len(records) < end_position - position:
                last_head_index = int(self._runs["end_index"][index])
                span = Span(last_head_index, last_head_index, run_id)
            next_cursors[run_id] = RunCursor(
                end_position, span._replace(end_index=max(span.end_index, end_index))
            )
        return np.concatenate(batches), next_cursors
