"""Each device's newest report, collected from all gateway workers and peers. See journal/device-reports.md.

Reports only inform operators, so they are not in the log. A file keeps those of offline devices across
restarts, and can be deleted.
"""

import asyncio
import contextlib
import logging
import math
import time
import zlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from aiohttp import web

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceFault
from fleetgrad.server.admin.documents import UNREPORTED_RELEASE, DeviceRecord
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.files import get_staging_path
from fleetgrad.server.gateway.peer_api import PERMISSION_FLAG, REPORT_RECORD, REPORTS_PATH

COLLECTION_TIMEOUT_SECONDS = 1.0
_ONLINE_SECONDS = 5400
"""An online device fetches at least hourly, over a link that may be slow."""
_COLLECTION_INTERVAL_SECONDS = 30.0
_ROW = np.dtype([("unix_time", "<f8"), ("release", "<u4"), ("activity", "u1"), ("fault", "u1")])
_FIRST_ROLLOUT_RELEASE, _FIRST_LEASE_RELEASE = 0x000500, 0x000600

Rows = np.ndarray[tuple[int, ...], np.dtype[np.void]]

logger = logging.getLogger(__name__)


class ReportedFault(NamedTuple):
    reason: str
    unix_time: float


def format_release(release: int) -> str | None:
    if release < _FIRST_ROLLOUT_RELEASE:
        return UNREPORTED_RELEASE if release else None
    return ".".join(map(str, release.to_bytes(4)[1:]))


class DeviceReports:
    def __init__(
        self,
        path: Path,
        worker_urls: Sequence[str],
        fetch_bytes: Callable[[str], Awaitable[bytes | None]],
        peer_urls: Sequence[str] = (),
    ) -> None:
        """`peer_urls` are the other admin processes, which keep the reports of a restarted worker."""
        self._peer_urls = peer_urls
        self._path = path
        self._fetch_bytes = fetch_bytes
        self._collection_times = dict.fromkeys([*worker_urls, *peer_urls], -math.inf)
        self._rows: Rows = np.array([(time.time(), 0, 0, 0)], _ROW)
        """By agent index. Row 0 has the time at which the collection began."""
        with contextlib.suppress(OSError, zlib.error):
            self._rows = np.frombuffer(zlib.decompress(path.read_bytes()), _ROW).copy()

    def add_records(self, data: bytes, unix_time: float, delay_seconds: float = 0.0) -> None:
        records = np.frombuffer(data, REPORT_RECORD).copy()
        records["age_seconds"] += delay_seconds
        self._rows = self._extend_rows(int(records["agent_index"].max(initial=0)) + 1)
        known_ages = unix_time - self._rows["unix_time"][records["agent_index"]]
        records = records[(records["age_seconds"] < known_ages) | (known_ages < 0)]  # the clock may go back
        self._rows["unix_time"][records["agent_index"]] = unix_time - records["age_seconds"]
        known_releases = self._rows["release"][records["agent_index"]]
        records["release"] = np.where(records["release"], records["release"], known_releases)
        for name in ("release", "activity", "fault"):
            self._rows[name][records["agent_index"]] = records[name]

    def _extend_rows(self, row_count: int) -> Rows:
        missing_count = row_count - len(self._rows)
        return np.append(self._rows, np.zeros(missing_count, _ROW)) if missing_count > 0 else self._rows

    async def _collect_from_worker(self, url: str) -> None:
        """A worker that does not answer is asked for the same period again."""
        start_time = time.monotonic()
        max_age_seconds = start_time - self._collection_times[url] + 2 * COLLECTION_TIMEOUT_SECONDS
        query = f"max_age_seconds={max_age_seconds:.3f}&includes_permission=1&unix_time={time.time()}"
        data = await self._fetch_bytes(f"{url}{REPORTS_PATH}?{query}")
        if data is not None:
            self._collection_times[url] = start_time
            # A report that returns from a peer must not appear newer than it is.
            unix_time = time.time()
            delay_seconds = time.monotonic() - start_time if url in self._peer_urls else 0.0
            self.add_records(data, unix_time, delay_seconds)

    def encode_records(self, max_age_seconds: float, peer_unix_time: float = 0.0) -> bytes:
        """Ages are by the later of both clocks, since one that was set back makes old reports appear new."""
        unix_time = time.time()
        ages = unix_time - self._rows["unix_time"]
        is_selected = (self._rows["unix_time"] > 0) & (ages >= 0) & (ages < max_age_seconds)
        indexes = 1 + np.flatnonzero(is_selected[1:])
        records = np.zeros(len(indexes), REPORT_RECORD)
        records["agent_index"] = indexes
        records["age_seconds"] = ages[indexes] + max(peer_unix_time - unix_time, 0.0)
        for name in ("release", "activity", "fault"):
            records[name] = self._rows[name][indexes]
        return records.tobytes()

    async def serve_records(self, request: web.Request) -> web.Response:
        max_age_seconds, unix_time = (float(request.query[key]) for key in ("max_age_seconds", "unix_time"))
        return create_document_response(self.encode_records(max_age_seconds, unix_time))

    async def collect_reports(self) -> None:
        await asyncio.gather(*map(self._collect_from_worker, self._collection_times))

    def save_rows(self) -> None:
        """Without a sync, which would delay etcd's. zlib's checksum reveals a file that a crash damaged."""
        staging_path = get_staging_path(self._path)
        try:
            staging_path.write_bytes(zlib.compress(self._rows.tobytes(), 1))
            staging_path.replace(self._path)
        except OSError as error:
            logger.warning("cannot save the devices' reports: %s", error)

    async def follow_reports(self) -> None:
        while True:
            await self.collect_reports()
            await asyncio.to_thread(self.save_rows)
            await asyncio.sleep(_COLLECTION_INTERVAL_SECONDS)

    def read_rows(
        self, agent_indexes: IntArray, time_scale: float, rollback_time: float, restore_time: float = 0.0
    ) -> tuple[Rows, BoolArray, BoolArray, BoolArray]:
        """Return (reports, is_online, lacks_rollback, is_permitted). A device is off after its lease.

        `rollback_time` and `restore_time` are the Unix times of the last rollback and restore, or 0.
        A restore loses the reports, so a device without one may hold a lease of the original cluster.
        """
        rows = self._extend_rows(int(agent_indexes.max(initial=0)) + 1)[agent_indexes]
        ages = time.time() - rows["unix_time"]
        rows["activity"][(ages > LEASE_SECONDS) & (rows["release"] >= _FIRST_LEASE_RELEASE)] = (
            DeviceActivity.OFF
        )
        is_permitted = rows["activity"] >= PERMISSION_FLAG
        rows["activity"] %= PERMISSION_FLAG
        lacks_rollback = (rows["unix_time"] > 0) & (rows["unix_time"] < rollback_time)
        rows["activity"][lacks_rollback & (rows["activity"] == DeviceActivity.LATEST_VERSION)] = (
            DeviceActivity.OLDER_VERSION
        )
        may_hold_lease = (rows["unix_time"] == 0) & (time.time() < restore_time + LEASE_SECONDS)
        is_online = ages * time_scale < _ONLINE_SECONDS
        return rows, is_online, lacks_rollback | may_hold_lease, is_permitted | may_hold_lease

    def add_reports(
        self,
        devices: list[DeviceRecord],
        time_scale: float,
        rollback_time: float = 0.0,
        restore_time: float = 0.0,
    ) -> list[DeviceRecord]:
        agent_indexes = np.array([device.agent_index for device in devices], np.int64)
        arrays = self.read_rows(agent_indexes, time_scale, rollback_time, restore_time)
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
            )
            if unix_time
            else msgspec.structs.replace(device, lacks_rollback=lacks_rollback, is_permitted=is_permitted)
            for device, (unix_time, release, activity, _), is_online, lacks_rollback, is_permitted in zip(
                devices, *columns, strict=True
            )
        ]

    def list_faults(self, max_age_seconds: float = math.inf) -> dict[int, ReportedFault]:
        """Return, by agent index, the devices whose newest report is a fault within `max_age_seconds`."""
        is_recent = self._rows["unix_time"] >= time.time() - max_age_seconds
        return {
            index: ReportedFault(DeviceFault(row["fault"]).name.lower(), float(row["unix_time"]))
            for index in np.flatnonzero(is_recent & (self._rows["fault"] > 0)).tolist()
            for row in [self._rows[index]]
        }

    def list_online(self, enrolled_count: int, time_scale: float) -> list[int]:
        agent_indexes = np.arange(1, enrolled_count + 1)
        return list(agent_indexes[self.read_rows(agent_indexes, time_scale, 0.0)[1]].tolist())

    def list_expired(self, enrolled_count: int) -> list[int]:
        """Return the agent indexes without a fetch for longer than a lease."""
        times = self._extend_rows(enrolled_count + 1)["unix_time"][: enrolled_count + 1]
        return list(np.flatnonzero(np.where(times, times, times[0]) < time.time() - LEASE_SECONDS).tolist())
