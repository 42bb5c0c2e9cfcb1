"""The devices' reports that a worker serves. Across a shutdown, a file passes them to its successor.

A worker that crashes leaves no file, so its successor does not list it, and collectors detect the loss.
"""

import contextlib
import logging
import math
import os
import time
import zlib
from collections import deque
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.server.files import sync_path
from fleetgrad.server.gateway.peer_api import (
    INDEXED_REPORT_RECORD,
    Records,
    ReportBatch,
    WorkerInstance,
    select_records,
)

_MAX_INSTANCE_COUNT = _MAX_PAUSE_COUNT = 16
_MIN_PAUSE_SECONDS = 600.0
"""`MAX_REQUEST_DELAY_SECONDS` covers a shorter pause."""
_BACKLOG_SECONDS = 120.0
"""The requests that waited during a pause are answered within this time of its detection."""

logger = logging.getLogger(__name__)


class _SavedReports(msgspec.Struct, frozen=True):
    batch: ReportBatch = msgspec.field(name="batch2")
    """The encoded name changes with `INDEXED_REPORT_RECORD`, so that a file of another layout is ignored."""
    unix_time: float
    min_ages: list[float]
    """The records' ages without the downtimes, which only a wall clock measures."""


def _select_by_age(records: Records) -> IntArray:
    return select_records(records, np.argsort(-records["age_seconds"], kind="stable"))


class WorkerReports:
    def __init__(self, path: Path, cluster_id: str, list_records: Callable[[float], Records]) -> None:
        """`list_records` takes `max_age_seconds`, and returns the reports that this process received."""
        self._path = path
        self._cluster_id = cluster_id
        self._list_records = list_records
        self._instance_id = os.urandom(8).hex()
        self._instances: list[WorkerInstance] = []
        self._is_serving = False
        self._inherited_records: Records = np.empty(0, INDEXED_REPORT_RECORD)
        self._inherited_min_ages: FloatArray = np.empty(0)
        self._start_time = time.monotonic()
        self._last_running_time = self._start_time
        self._pauses: deque[tuple[float, float]] = deque(maxlen=_MAX_PAUSE_COUNT)
        """Monotonic (start_time, end_time) of the periods in which this process may not have run."""
        self._saved_unix_time = 0.0
        """The time to which the ages of `_inherited_records` refer."""
        self._min_clock_offset = self._max_clock_offset = time.time() - self._start_time
        """Unix time minus monotonic time, over this process's clock and the collectors' clocks."""
        with contextlib.suppress(OSError, zlib.error, msgspec.DecodeError):
            self._inherit_reports()

    def _inherit_reports(self) -> None:
        data = self._path.read_bytes()
        # A file that outlasted this process would conceal its crash.
        self._path.unlink()
        sync_path(self._path.parent)
        saved = msgspec.msgpack.decode(zlib.decompress(data), type=_SavedReports)
        if saved.batch.cluster_id == self._cluster_id:
            self._instances = saved.batch.instances[1 - _MAX_INSTANCE_COUNT :]
            self._inherited_records = np.frombuffer(saved.batch.records, INDEXED_REPORT_RECORD)
            self._inherited_min_ages = np.array(saved.min_ages)
            self._saved_unix_time = saved.unix_time

    def record_clock(self, unix_time: float) -> None:
        """Any clock may be wrong, so a downtime is the shortest that the recorded clocks allow."""
        offset = unix_time - time.monotonic()
        self._min_clock_offset = min(self._min_clock_offset, offset)
        self._max_clock_offset = max(self._max_clock_offset, offset)

    def record_confirmation(self, head_index: int) -> None:
        """Call it with each head that a majority confirmed, before any request is served."""
        self._detect_pause()
        if not self._is_serving:
            self._instances.append(WorkerInstance(self._instance_id, head_index))
            self._is_serving = True

    def _detect_pause(self) -> None:
        start_time, self._last_running_time = self._last_running_time, time.monotonic()
        if self._last_running_time - start_time > _MIN_PAUSE_SECONDS:
            self._pauses.append((start_time, self._last_running_time))

    def _list_own_records(self, max_age_seconds: float) -> Records:
        self._detect_pause()
        records = self._list_records(max_age_seconds)
        reply_times = self._last_running_time - records["age_seconds"]
        for start_time, end_time in self._pauses:
            records["pause_seconds"][abs(reply_times - end_time) < _BACKLOG_SECONDS] = end_time - start_time
        return records

    def list_records(self, max_age_seconds: float) -> Records:
        """Return the records that may describe each device. A negative downtime cancels earlier downtimes."""
        records = self._merge_records(self._compute_inherited_ages(), max_age_seconds)
        return records[_select_by_age(records)]

    def _compute_inherited_ages(self) -> FloatArray:
        downtime_seconds = self._start_time + self._min_clock_offset - self._saved_unix_time
        ages = np.maximum(self._inherited_records["age_seconds"] + downtime_seconds, self._inherited_min_ages)
        return np.asarray(ages)

    def _merge_records(self, inherited_ages: FloatArray, max_age_seconds: float) -> Records:
        """`inherited_ages` refer to `_start_time`."""
        inherited_records = self._inherited_records.copy()
        inherited_records["age_seconds"] = inherited_ages + time.monotonic() - self._start_time
        inherited_records = inherited_records[inherited_records["age_seconds"] < max_age_seconds]
        return np.concatenate([inherited_records, self._list_own_records(max_age_seconds)])

    def create_batch(self, head_index: int, max_age_seconds: float, known_instance_id: str) -> ReportBatch:
        """A collector that has not heard from this process gets every record."""
        records = self.list_records(max_age_seconds if known_instance_id == self._instance_id else math.inf)
        instances = self._instances if self._is_serving else []
        return ReportBatch(self._cluster_id, records.tobytes(), head_index, instances)

    def save_reports(self) -> None:
        """Call it after the last reply. zlib's checksum reveals an incomplete file."""
        self.record_clock(time.time())
        records = self._merge_records(self._compute_inherited_ages(), math.inf)
        indexes = _select_by_age(records)
        batch = ReportBatch(self._cluster_id, records[indexes].tobytes(), 0, self._instances)
        min_ages = self._merge_records(self._inherited_min_ages, math.inf)["age_seconds"][indexes].tolist()
        saved = _SavedReports(batch, time.monotonic() + self._max_clock_offset, min_ages)
        try:
            self._path.write_bytes(zlib.compress(msgspec.msgpack.encode(saved), 1))
        except OSError as error:
            logger.warning("cannot save the devices' reports: %s", error)
