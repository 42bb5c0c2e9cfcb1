"""Each device's newest report, collected from all gateway workers and peers. See journal/device-reports.md.

Reports only inform operators, so they are not in the log. A file keeps those of offline devices across
restarts, and can be deleted. Where reports may be missing, `lease_bounds` tells which devices may act.
"""

import asyncio
import contextlib
import logging
import math
import threading
import time
import zlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from aiohttp import web

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceFault
from fleetgrad.server.admin.documents import UNREPORTED_RELEASE, DeviceRecord
from fleetgrad.server.admin.monitoring.clock_history import ClockHistory
from fleetgrad.server.admin.monitoring.lease_bounds import LeaseBounds
from fleetgrad.server.admin.monitoring.report_gaps import ReportCoverage, ReportGap
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.files import get_staging_path
from fleetgrad.server.gateway.peer_api import (
    INDEXED_REPORT_RECORD,
    MAX_REQUEST_DELAY_SECONDS,
    ORDER_FIELDS,
    PERMISSION_FLAG,
    REPORT_RECORD,
    REPORTS_PATH,
    ClockSample,
    Records,
    ReportBatch,
    convert_records,
    select_records,
)

COLLECTION_TIMEOUT_SECONDS = 1.0
_ONLINE_SECONDS = 5400
"""An online device fetches at least hourly, over a link that may be slow."""
_COLLECTION_INTERVAL_SECONDS = 30.0
_MAX_CLOCK_STEP_SECONDS = 1.0
_RELEASED_ROW = np.dtype([("unix_time", "<f8"), ("release", "<u4"), ("activity", "u1"), ("fault", "u1")])
"""The file of release 0.6.0 is an array of these, without `_FILE_MARKER`."""
_ROW = np.dtype([*_RELEASED_ROW.descr, *ORDER_FIELDS])
_AGENT_ROW = np.dtype([*_ROW.descr, ("agent_index", "<u4")])
_REPORTED_FIELDS = ("release", "activity", "fault", *(name for name, _ in ORDER_FIELDS))
_FILE_MARKER = b"reports3"
_FIRST_ROLLOUT_RELEASE, _FIRST_LEASE_RELEASE = 0x000500, 0x000600

logger = logging.getLogger(__name__)


class ReportedFault(NamedTuple):
    reason: str
    unix_time: float


def format_release(release: int) -> str | None:
    if release < _FIRST_ROLLOUT_RELEASE:
        return UNREPORTED_RELEASE if release else None
    return ".".join(map(str, release.to_bytes(4)[1:]))


class _SavedReports(msgspec.Struct, frozen=True):
    coverage: ReportCoverage
    rows: bytes
    clock_samples: list[ClockSample] = []
    unix_time: float = 0.0
    """By the latest clock, so that the correction of a slow one does not count as downtime."""
    earlier_rows: bytes = b""


def _extend_array(rows: Records, row_count: int) -> Records:
    missing_count = row_count - len(rows)
    return np.append(rows, np.zeros(missing_count, rows.dtype)) if missing_count > 0 else rows


def _create_records(rows: Records, agent_indexes: IntArray, unix_time: float) -> Records:
    records = np.zeros(len(rows), INDEXED_REPORT_RECORD)
    records["agent_index"], records["age_seconds"] = agent_indexes, unix_time - rows["unix_time"]
    for name in _REPORTED_FIELDS:
        records[name] = rows[name]
    return records[rows["unix_time"] > 0]


def _create_rows(records: Records, unix_time: float, dtype: np.dtype[np.void]) -> Records:
    rows = np.zeros(len(records), dtype)
    for name in dtype.names or ():
        rows[name] = unix_time - records["age_seconds"] if name == "unix_time" else records[name]
    return rows


def _precedes_entry(
    rows: Records,
    index: int | IntArray,
    unix_time: float | FloatArray,
    max_delay_seconds: float = MAX_REQUEST_DELAY_SECONDS,
) -> BoolArray:
    """Clocks differ, so times are compared only for a row without a `log_index`, such as an absent one.

    It has no counter either, so its request may have been delayed. `unix_time` is 0 if there is no entry.
    """
    max_reply_time = np.where(unix_time, unix_time + max_delay_seconds, 0.0)
    return np.where(rows["log_index"], rows["log_index"] < index, rows["unix_time"] < max_reply_time)


class DeviceReports:
    def __init__(
        self,
        path: Path,
        worker_urls: Sequence[str],
        fetch_batch: Callable[[str], Awaitable[ReportBatch | bytes | None]],
        peer_urls: Sequence[str] = (),
        cluster_id: str = "",
    ) -> None:
        """`peer_urls` are the other admin processes, which keep the reports of a restarted worker.

        `fetch_batch` returns `REPORT_RECORD`s for a worker of release 0.6.0.
        """
        self._worker_urls = worker_urls
        self._peer_urls = peer_urls
        self._cluster_id = cluster_id
        self._path = path
        self._save_lock = threading.Lock()
        self._rows_lock = threading.Lock()
        """Other threads must read `_rows` and `_earlier_rows` from the same update."""
        self._fetch_batch = fetch_batch
        self._collection_times = dict.fromkeys([*worker_urls, *peer_urls], -math.inf)
        self._clock_offset = time.time() - time.monotonic()
        self._peer_clock_offsets: dict[str, float] = {}
        """By URL: the Unix time in the peer's last response, minus the monotonic time of its arrival."""
        self._clock_history = ClockHistory(time.monotonic)
        self._silent_urls = set(worker_urls)
        """The workers that may have reports which the last collection did not return."""
        self._coverage = ReportCoverage()
        self._rows: Records = np.zeros(1, _ROW)
        """By agent index. Row 0 has the time at which the collection began."""
        self._rows["unix_time"] = time.time()
        self._earlier_rows: Records = np.empty(0, _AGENT_ROW)
        """The reports besides those in `_rows` that may describe a device. See `select_records`."""
        with contextlib.suppress(OSError, zlib.error):
            self._load_rows(path.read_bytes())

    def _load_rows(self, data: bytes) -> None:
        if data.startswith(_FILE_MARKER):
            saved = msgspec.msgpack.decode(zlib.decompress(data[len(_FILE_MARKER) :]), type=_SavedReports)
            self._coverage, self._rows = saved.coverage, np.frombuffer(saved.rows, _ROW).copy()
            self._earlier_rows = np.frombuffer(saved.earlier_rows, _AGENT_ROW)
            downtime_seconds = max(time.time() - saved.unix_time, 0.0)
            samples = [
                ClockSample(sample.unix_time + downtime_seconds, sample.remaining_seconds)
                for sample in saved.clock_samples
            ]
            self._clock_history.add_samples(samples, time.monotonic())
        else:
            rows = np.frombuffer(zlib.decompress(data), _RELEASED_ROW)
            self._rows = np.zeros(len(rows), _ROW)
            self._rows[list(_RELEASED_ROW.names or ())] = rows

    def add_records(self, data: ReportBatch | bytes, unix_time: float, delay_seconds: float = 0.0) -> None:
        if isinstance(data, bytes):
            records = convert_records(np.frombuffer(data, REPORT_RECORD), INDEXED_REPORT_RECORD)
        else:
            records = np.frombuffer(data.records, INDEXED_REPORT_RECORD).copy()
        records["age_seconds"] += delay_seconds
        self._rows = _extend_array(self._rows, int(records["agent_index"].max(initial=0)) + 1)
        known_rows = self._rows[records["agent_index"]]
        known_ages = unix_time - known_rows["unix_time"]
        is_younger = (records["age_seconds"] < known_ages) | (known_ages < 0)  # the clock may go back
        indexes, known_indexes = records["log_index"], known_rows["log_index"]
        is_ordered = (indexes > 0) & (known_indexes > 0) & (indexes != known_indexes)
        records["release"] = np.where(records["release"], records["release"], known_rows["release"])
        agent_indexes = np.union1d(records["agent_index"], self._earlier_rows["agent_index"])
        candidates = np.concatenate([self._list_records(agent_indexes, unix_time), records])
        records = records[np.where(is_ordered, indexes > known_indexes, is_younger)]
        with self._rows_lock:
            self._rows[records["agent_index"]] = _create_rows(records, unix_time, _ROW)
            self._update_earlier_rows(candidates, agent_indexes, unix_time)

    def _list_records(self, agent_indexes: IntArray, unix_time: float) -> Records:
        """Return all `_earlier_rows`, followed by the `_rows` at `agent_indexes`."""
        earlier = _create_records(self._earlier_rows, self._earlier_rows["agent_index"], unix_time)
        return np.concatenate([earlier, _create_records(self._rows[agent_indexes], agent_indexes, unix_time)])

    def _update_earlier_rows(self, candidates: Records, agent_indexes: IntArray, unix_time: float) -> None:
        candidates = candidates[np.lexsort((-candidates["age_seconds"], candidates["log_index"]))]
        last_records = _create_records(self._rows[agent_indexes], agent_indexes, unix_time)
        records = np.concatenate([candidates, last_records])
        indexes = select_records(records, np.arange(len(records)))
        self._earlier_rows = _create_rows(records[indexes[indexes < len(candidates)]], unix_time, _AGENT_ROW)

    async def _collect_from_worker(self, url: str) -> None:
        """A worker that does not answer is asked for the same period again."""
        start_time = time.monotonic()
        max_age_seconds = start_time - self._collection_times[url] + 2 * COLLECTION_TIMEOUT_SECONDS
        query = f"max_age_seconds={max_age_seconds:.3f}&unix_time={time.time()}"
        query += f"&instance_id={self._coverage.get_instance_id(url)}"
        batch = await self._fetch_batch(f"{url}{REPORTS_PATH}?{query}")
        if isinstance(batch, ReportBatch) and batch.cluster_id != self._cluster_id:
            batch = None  # a replica that a restore has not replaced yet has another log
        if batch is not None:
            self._collection_times[url] = start_time
            # A report that returns from a peer must not appear newer than it is.
            unix_time = time.time()
            delay_seconds = time.monotonic() - start_time if url in self._peer_urls else 0.0
            self.add_records(batch, unix_time, delay_seconds)
        if isinstance(batch, ReportBatch) and batch.unix_time:
            self._peer_clock_offsets[url] = batch.unix_time - time.monotonic()
            self._clock_history.record_time(batch.unix_time)
            self._clock_history.add_samples(batch.clock_samples, start_time)
        if isinstance(batch, ReportBatch) and batch.instances:
            self._coverage.record_batch(url, batch, self._worker_urls)
            self._silent_urls.discard(url)
        elif url in self._worker_urls:
            self._silent_urls.add(url)

    def record_own_time(self) -> float:
        """Return a Unix time from which `get_earliest_time` takes at least a lease to advance by a lease."""
        self._clock_history.record_time(unix_time := time.time())
        return unix_time

    def get_earliest_time(self) -> float:
        """Return the Unix time for expiring leases. Any replica's clock may be ahead, or have been slow."""
        return min([time.time(), *(sample.unix_time for sample in self._clock_history.list_samples())])

    def list_gaps(self) -> list[ReportGap]:
        return self._coverage.list_gaps(self._silent_urls)

    def encode_records(self, max_age_seconds: float, peer_unix_time: float = 0.0) -> ReportBatch:
        """Ages are by the later of both clocks, since one that was set back makes old reports appear new."""
        unix_time = time.time()
        indexes = 1 + np.flatnonzero(unix_time - self._rows["unix_time"][1:] < max_age_seconds)
        records = self._list_records(indexes, unix_time)
        records = records[(records["age_seconds"] >= 0) & np.isin(records["agent_index"], indexes)]
        records["age_seconds"] += max(peer_unix_time - unix_time, 0.0)
        samples = self._clock_history.list_samples()
        return ReportBatch(self._cluster_id, records.tobytes(), unix_time=unix_time, clock_samples=samples)

    async def serve_records(self, request: web.Request) -> web.Response:
        max_age_seconds, unix_time = (float(request.query[key]) for key in ("max_age_seconds", "unix_time"))
        return create_document_response(self.encode_records(max_age_seconds, unix_time))

    async def collect_reports(self) -> None:
        """After a step of the clock, the rows' times are wrong, so every report is collected again."""
        previous_offset, self._clock_offset = self._clock_offset, time.time() - time.monotonic()
        if abs(self._clock_offset - previous_offset) > _MAX_CLOCK_STEP_SECONDS:
            self._collection_times = dict.fromkeys(self._collection_times, -math.inf)
        self.record_own_time()
        await asyncio.gather(*map(self._collect_from_worker, self._collection_times))

    def _encode_rows(self) -> bytes:
        peer_times = (time.monotonic() + offset for offset in self._peer_clock_offsets.values())
        samples, unix_time = self._clock_history.list_samples(), max([time.time(), *peer_times])
        rows, earlier_rows = self._rows.tobytes(), self._earlier_rows.tobytes()
        return msgspec.msgpack.encode(_SavedReports(self._coverage, rows, samples, unix_time, earlier_rows))

    def _write_file(self, data: bytes) -> None:
        """Without a sync, which would delay etcd's. zlib's checksum reveals a file that a crash damaged."""
        staging_path = get_staging_path(self._path)
        try:
            with self._save_lock:
                staging_path.write_bytes(_FILE_MARKER + zlib.compress(data, 1))
                staging_path.replace(self._path)
        except OSError as error:
            logger.warning("cannot save the devices' reports: %s", error)

    def save_rows(self) -> None:
        self._write_file(self._encode_rows())

    async def follow_reports(self) -> None:
        try:
            while True:
                await self.collect_reports()
                await asyncio.to_thread(self._write_file, self._encode_rows())
                await asyncio.sleep(_COLLECTION_INTERVAL_SECONDS)
        finally:
            self.save_rows()

    def _has_higher_counter(self, earlier_rows: Records) -> BoolArray:
        """Compare each row with its device's last one. The reports of release 0.6.0 have no counter."""
        last_counters = self._rows["counter"][earlier_rows["agent_index"]]
        return np.asarray((earlier_rows["counter"] > last_counters) & (last_counters > 0))

    def read_rows(
        self, agent_indexes: IntArray, time_scale: float, bounds: LeaseBounds
    ) -> tuple[Records, BoolArray, BoolArray, BoolArray, BoolArray]:
        """Return (reports, is_online, lacks_rollback, is_permitted, is_rollback_unconfirmed).

        A device is off after its lease. It also counts as permitted if it may have got a permission whose
        report is missing.
        """
        with self._rows_lock:
            rows = _extend_array(self._rows, int(agent_indexes.max(initial=0)) + 1)[agent_indexes]
            earlier_rows = self._earlier_rows.copy()
            has_higher_counter = self._has_higher_counter(earlier_rows)
        is_online, *flags = self._classify_rows(rows, agent_indexes, time_scale, bounds)
        earlier_indexes = earlier_rows["agent_index"]
        _, *earlier_flags = self._classify_rows(earlier_rows, earlier_indexes, time_scale, bounds)
        lacks_rollback, is_permitted = (
            flag | np.isin(agent_indexes, earlier_indexes[earlier_flag])
            for flag, earlier_flag in zip(flags, earlier_flags, strict=True)
        )
        is_faulty = has_higher_counter & (earlier_rows["activity"] == DeviceActivity.FAULTY)
        rows["activity"][np.isin(agent_indexes, earlier_indexes[is_faulty])] = DeviceActivity.FAULTY
        precedes_rollback = _precedes_entry(rows, bounds.rollback_index, bounds.rollback_time, 0.0)
        rows["activity"][precedes_rollback & (rows["activity"] == DeviceActivity.LATEST_VERSION)] = (
            DeviceActivity.OLDER_VERSION
        )
        is_rollback_unconfirmed = lacks_rollback & ~precedes_rollback & (rows["unix_time"] > 0)
        return rows, is_online, lacks_rollback, is_permitted, is_rollback_unconfirmed

    def _classify_rows(
        self, rows: Records, agent_indexes: IntArray, time_scale: float, bounds: LeaseBounds
    ) -> tuple[BoolArray, BoolArray, BoolArray]:
        """Return (is_online, lacks_rollback, is_permitted), and set the current `activity` in `rows`."""
        row_count, unix_time = int(agent_indexes.max(initial=0)) + 1, time.time()
        spans = _extend_array(bounds.spans, row_count)[agent_indexes]
        ages, has_report = unix_time - rows["unix_time"], rows["unix_time"] > 0
        min_lease_time = self.get_earliest_time() - LEASE_SECONDS
        has_lease = rows["release"] >= _FIRST_LEASE_RELEASE
        is_expired = has_lease & (rows["unix_time"] < min_lease_time)
        is_permitted = ~is_expired & (rows["activity"] >= PERMISSION_FLAG)
        rows["activity"] %= PERMISSION_FLAG
        rows["activity"][has_lease & (ages > LEASE_SECONDS) & ~is_permitted] = DeviceActivity.OFF
        is_in_gap = _precedes_entry(rows, spans["end_index"], spans["end_time"])
        lacks_rollback = _precedes_entry(rows, bounds.rollback_index, bounds.rollback_time) & np.where(
            is_in_gap & (is_expired | ~has_report), spans["first_index"] < bounds.rollback_index, has_report
        )
        # A restore loses the reports, and with them the releases. Firmware before 0.6.0 has no lease.
        may_lack_lease = (agent_indexes <= bounds.restored_count) & ~np.isin(
            agent_indexes, bounds.revoked_indexes
        )
        is_unreported = ~has_report & (may_lack_lease | (min_lease_time < bounds.restore_time))
        is_online = ages * time_scale < _ONLINE_SECONDS
        return is_online, lacks_rollback | is_unreported, is_permitted | is_in_gap | is_unreported

    def add_reports(
        self, devices: list[DeviceRecord], time_scale: float, bounds: LeaseBounds
    ) -> list[DeviceRecord]:
        agent_indexes = np.array([device.agent_index for device in devices], np.int64)
        arrays = self.read_rows(agent_indexes, time_scale, bounds)
        columns = [array.tolist() for array in arrays]
        return [
            msgspec.structs.replace(
                device,
                release=format_release(release),
                activity=DeviceActivity(activity).name.lower(),
                last_fetch_time=format_time(unix_time),
                is_online=is_online,
                lacks_rollback=lacks_rollback,
                is_permitted=is_permitted,
                is_rollback_unconfirmed=is_rollback_unconfirmed,
            )
            if unix_time
            else msgspec.structs.replace(device, lacks_rollback=lacks_rollback, is_permitted=is_permitted)
            for device, row, is_online, lacks_rollback, is_permitted, is_rollback_unconfirmed in zip(
                devices, *columns, strict=True
            )
            for unix_time, release, activity, *_ in [row]
        ]

    def list_faults(self, max_age_seconds: float = math.inf) -> dict[int, ReportedFault]:
        """Return, by agent index, the devices whose newest report is a fault within `max_age_seconds`.

        Both the last answered report and one with a higher counter may be the newest.
        """
        min_time = time.time() - max_age_seconds
        with self._rows_lock:
            earlier_rows = self._earlier_rows[self._has_higher_counter(self._earlier_rows)]
            rows = [(int(row["agent_index"]), row) for row in earlier_rows]
            indexes = np.flatnonzero(self._rows["fault"])
            rows += zip(indexes.tolist(), self._rows[indexes], strict=True)
        return {
            index: ReportedFault(DeviceFault(row["fault"]).name.lower(), float(row["unix_time"]))
            for index, row in rows
            if row["fault"] and row["unix_time"] >= min_time
        }

    def list_online(self, enrolled_count: int, time_scale: float) -> list[int]:
        agent_indexes = np.arange(1, enrolled_count + 1)
        return list(agent_indexes[self.read_rows(agent_indexes, time_scale, LeaseBounds())[1]].tolist())

    def list_expired(self, enrolled_count: int) -> list[int]:
        """Return the agent indexes without a fetch for longer than a lease."""
        times = _extend_array(self._rows, enrolled_count + 1)["unix_time"][: enrolled_count + 1]
        return list(np.flatnonzero(np.where(times, times, times[0]) < time.time() - LEASE_SECONDS).tolist())
