"""Converting enrolments to the table's columns, which is the table's only work in Python for each device.

Invariant: the result depends only on the entry, so it is the same in any process and at any later head.
That work holds the GIL, which a stop needs. So child processes do it for a large fleet.
"""

import contextlib
import gc
import logging
import multiprocessing
import os
import sqlite3
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from itertools import chain, count, islice
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import IntArray, count_threads
from fleetgrad.coordinator.entries import Device, Enrolment, Entry, decode_entry
from fleetgrad.coordinator.rollout import hash_agent_ids
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.server.devices.columns import Column
from fleetgrad.server.devices.labels import hash_label
from fleetgrad.server.supervisor.processes import create_parent_death_hook
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.archive import Archive, open_replica_archive
from fleetgrad.storage.archive_schema import IN_MEMORY

_MIN_ENTRY_BYTES = 1 << 16
"""A smaller entry is not worth a message to a child."""
_MIN_BACKLOG_BYTES = 1 << 24
"""Converting less is faster than starting the children."""
_IDLE_SECONDS, _TIMEOUT_SECONDS = 10.0, 20.0

logger = logging.getLogger(__name__)


class EnrolledColumns(Enrolment, frozen=True, kw_only=True):
    """Replaces an enrolment's body. `devices` is empty, and each column has one item for each of `rows`."""

    rows: IntArray
    agent_ids: IntArray
    label_hashes: Column
    """(label_count, row_count)."""
    rollout_key: bytes | None
    thresholds: Column
    """Under `rollout_key`, if there is one."""


def _find_devices(archive: Archive, devices: list[Device]) -> tuple[list[Device], IntArray, IntArray]:
    """Return the devices that take effect, their agent indexes and their IDs."""
    names = [device.name for device in devices]
    for first_index in archive.agents.find_agent_indexes(compute_agent_ids(names[:1])).tolist():
        if (agent_ids := archive.agents.read_agent_ids(first_index, names)) is not None:
            return devices, np.arange(first_index, first_index + len(names)), agent_ids
    rows = archive.agents.find_agent_indexes(agent_ids := compute_agent_ids(names))
    if not rows.all():
        raise archive.report_damage(f"table=agents lacks the enrolled name={names[rows.argmin()]!r}")
    agents = archive.agents.find_agents("agent_index", rows.tolist())  # the IDs may collide
    offsets = list({row: i for i, row in enumerate(rows.tolist()) if agents[row].name == names[i]}.values())
    return [devices[i] for i in offsets], rows[offsets], agent_ids[offsets]


def compute_thresholds(rollout_key: bytes, agent_ids: IntArray) -> Column:
    return np.frombuffer(hash_agent_ids(rollout_key, agent_ids.astype("<u8").view("V8").tolist()), "<u8")


def _hash_labels(labels: list[dict[str, str]]) -> Column:
    """Equal label sets are hashed once."""
    first_indexes: dict[bytes, int] = {}
    texts = msgspec.json.Encoder().encode_lines(labels).splitlines()
    indexes = np.fromiter(map(first_indexes.setdefault, texts, count()), np.intp)
    distinct_labels = [labels[index].items() for index in first_indexes.values()]
    label_counts = np.fromiter(map(len, distinct_labels), np.intp)
    is_used = np.arange(label_counts.max(initial=0)) < label_counts[:, None]
    hashes = np.zeros(is_used.shape, np.uint64)
    hashes[is_used] = np.fromiter(map(hash_label, chain.from_iterable(distinct_labels)), np.uint64)
    numbers = np.cumsum(indexes == np.arange(len(indexes))) - 1
    return np.asarray(hashes.T.take(numbers.take(indexes), axis=1))


def convert_enrolment(archive: Archive, body: Enrolment, rollout_key: bytes | None) -> EnrolledColumns:
    devices, rows, agent_ids = _find_devices(archive, body.devices)
    return EnrolledColumns(
        [],
        rows=rows,
        agent_ids=agent_ids,
        label_hashes=_hash_labels([device.labels for device in devices]),
        rollout_key=rollout_key,
        thresholds=np.empty(0, np.uint64)
        if rollout_key is None
        else compute_thresholds(rollout_key, agent_ids),
    )


def _start_child(parent_pid: int) -> None:
    create_parent_death_hook(parent_pid)()
    os.nice(5)  # a stop and the gateways come first
    gc.freeze()  # each collection would scan the imported modules


def _read_enrolment(archive_path: Path, record: AdminRecord, rollout_key: bytes | None) -> Entry:
    with contextlib.closing(open_replica_archive(archive_path)) as archive:
        entry = decode_entry(archive.entries.read_admin_entry(record))
        assert isinstance(entry.body, Enrolment)
        return replace(entry, body=convert_enrolment(archive, entry.body, rollout_key))


class EnrolmentDecoder:
    """The children exist while large enrolments keep arriving. They end with the thread that uses this."""

    def __init__(self) -> None:
        self._process_count = max(count_threads() // 2, 1)
        self._executor: ProcessPoolExecutor | None = None
        self._byte_count, self._use_time = 0, time.monotonic()

    def close(self) -> None:
        if self._executor:
            self._executor.shutdown(wait=False, cancel_futures=True)
        self._executor, self._byte_count = None, 0

    def _select_records(self, archive: Archive, records: list[AdminRecord]) -> list[AdminRecord]:
        """Return those of `records` that the children convert."""
        if self._byte_count and time.monotonic() > self._use_time + _IDLE_SECONDS:
            self.close()
        sizes = {r: archive.entries.read_entry_size(r) for r in records if r.has_body_type((Enrolment,))}
        if not (records := [record for record, size in sizes.items() if size >= _MIN_ENTRY_BYTES]):
            return []
        self._byte_count, self._use_time = self._byte_count + sum(sizes.values()), time.monotonic()
        return records if self._byte_count >= _MIN_BACKLOG_BYTES and archive.path != IN_MEMORY else []

    def _iterate_results(self, archive: Archive, records: list[AdminRecord]) -> Iterator[Entry]:
        context, rollout = multiprocessing.get_context("spawn"), archive.state.rollout
        executor = self._executor = self._executor or ProcessPoolExecutor(
            self._process_count, context, _start_child, (os.getpid(),)
        )
        key = rollout.key if rollout else None
        new_futures = (executor.submit(_read_enrolment, archive.path, record, key) for record in records)
        futures = deque[Future[Entry]](islice(new_futures, 8 * self._process_count))
        while futures:
            entry, self._use_time = futures.popleft().result(_TIMEOUT_SECONDS), time.monotonic()
            futures.extend(islice(new_futures, 1))
            yield entry

    def iterate_entries(self, archive: Archive, records: list[AdminRecord]) -> Iterator[Entry]:
        """Yield the entry of each of `records`. The body of an enrolment may be `EnrolledColumns`."""
        selected_records = self._select_records(archive, records)
        results, pending_records = self._iterate_results(archive, selected_records), set(selected_records)
        for record in records:
            entry = None
            if record in pending_records:
                try:
                    entry = next(results)
                except (BrokenExecutor, OSError, sqlite3.Error, FleetgradError) as error:
                    logger.warning("converting enrolments without child processes: %r", error)
                    pending_records.clear()
                    self.close()
            yield entry or decode_entry(archive.entries.read_admin_entry(record))
