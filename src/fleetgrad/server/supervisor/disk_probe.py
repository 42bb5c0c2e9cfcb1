"""Measuring the disk's free space, and its time to sync a write, for which every fetch and commit waits."""

import asyncio
import contextlib
import os
import shutil
import statistics
import time
from collections import deque
from pathlib import Path

MAX_DISK_SYNC_SECONDS = 0.05
"""Gateways refused no request at 0.09 s, and a tenth of them at 0.2 s.

See journal/decisions/silent-failover.md.
"""
_INTERVAL_SECONDS = 2.0
_SAMPLE_COUNT = 15
_PAGE = b"\x01" * 4096


def describe_slow_disk(sync_seconds: float | None) -> str:
    """Return an empty string unless the disk is too slow."""
    if sync_seconds is None or sync_seconds <= MAX_DISK_SYNC_SECONDS:
        return ""
    return f"slow disk: disk_sync_seconds={sync_seconds}; a replica needs at most {MAX_DISK_SYNC_SECONDS}"


class DiskProbe:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "disk-probe"
        self._samples: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._write_start_time: float | None = None
        self.free_bytes: int | None = None

    @property
    def sync_seconds(self) -> float | None:
        """The median of the recent samples, or the age of a write that has stalled."""
        start_time = self._write_start_time
        if start_time is not None and (age_seconds := time.monotonic() - start_time) > _INTERVAL_SECONDS:
            return round(age_seconds, 4)
        return round(statistics.median(self._samples), 4) if self._samples else None

    async def sample_latency(self) -> None:
        while True:
            with contextlib.suppress(OSError):  # a full or failed disk is reported by its other users
                self._samples.append(await asyncio.to_thread(self._measure_write))
            await asyncio.sleep(_INTERVAL_SECONDS)

    def _measure_write(self) -> float:
        self.free_bytes = shutil.disk_usage(self._path.parent).free
        self._write_start_time = start_time = time.monotonic()
        try:
            # Overwriting in place resembles etcd, whose log is preallocated.
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT), "wb", buffering=0) as file:
                file.write(_PAGE)
                os.fdatasync(file)
            return time.monotonic() - start_time
        finally:
            self._write_start_time = None
