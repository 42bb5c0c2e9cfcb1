"""The rollout's summary for scrapes and the dashboard, at a bounded share of the process's time.

Invariant: `summarize_rollout` returns only a summary that began after the last administrator's entry, and is
recent. Metrics must have no gap, so they take the last recent one, and state its age.
"""

import asyncio
import contextlib
import math
import sqlite3
import time
from collections.abc import Awaitable, Callable

from fleetgrad.coordinator.state import State
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.documents import RolloutSummary
from fleetgrad.server.admin.monitoring.round_statistics import EMPTY_CENSUS, MIN_DEVICES_PER_LABEL
from fleetgrad.server.devices.leases import TableView
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.devices.summary import create_label_census, summarize_rollout
from fleetgrad.storage.archive import Archive

_TIMEOUT_SECONDS = 1.8
_MAX_AGE_SECONDS = 90.0
_DUTY_CYCLE = 0.1
_MAX_AWAITED_DEVICE_COUNT = 2_000_000
"""A scrape does not wait for the count of a larger fleet, while it has a recent one."""
_REFRESH_SECONDS = 20.0


class RolloutCensus:
    def __init__(self, devices: DeviceService) -> None:
        self._devices = devices
        self._task: asyncio.Task[None] | None = None
        self._summary: RolloutSummary | None = None
        self.labels = EMPTY_CENSUS
        """As of the last summary."""
        self._admin_entry_count = self._attempted_entry_count = 0
        self._start_time = self._next_start_time = -math.inf

    @property
    def age_seconds(self) -> float:
        return time.monotonic() - self._start_time

    def get_recent_summary(self) -> RolloutSummary | None:
        return self._summary if self.age_seconds < _MAX_AGE_SECONDS else None

    def _count_devices(self, archive: Archive, view: TableView) -> RolloutSummary:
        start_time = time.process_time()
        summary = summarize_rollout(archive, view)
        summary.labels = [label for label in summary.labels if label.device_count >= MIN_DEVICES_PER_LABEL]
        self._next_start_time = time.monotonic() + (time.process_time() - start_time) / _DUTY_CYCLE
        self.labels = create_label_census(view, summary)
        return summary

    async def _update_summary(self, admin_entry_count: int) -> None:
        start_time = time.monotonic()
        with contextlib.suppress(UnavailableError):
            self._summary = await self._devices.run_query(self._count_devices)
            self._admin_entry_count, self._start_time = admin_entry_count, start_time
        self._attempted_entry_count = admin_entry_count

    async def maintain_summary(self, count_devices: Callable[[], Awaitable[int]]) -> None:
        """Keep a recent summary of a large fleet, so that a first or rare scrape has one."""
        while True:
            await asyncio.sleep(_REFRESH_SECONDS)
            with contextlib.suppress(sqlite3.Error):
                if self.age_seconds > _REFRESH_SECONDS and await count_devices() > _MAX_AWAITED_DEVICE_COUNT:
                    await self._start_update(self._admin_entry_count)

    def _start_update(self, admin_entry_count: int) -> Awaitable[None]:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._update_summary(admin_entry_count))
        return asyncio.shield(self._task)

    async def summarize_rollout(self, state: State, is_scrape: bool = False) -> RolloutSummary | None:
        """Return None if no such summary is ready in time."""
        summary = (
            self._summary if is_scrape and self.age_seconds < _MAX_AGE_SECONDS - _REFRESH_SECONDS else None
        )
        timeout_seconds = (
            0 if summary and summary.device_count > _MAX_AWAITED_DEVICE_COUNT else _TIMEOUT_SECONDS
        )
        admin_entry_count = state.head_index - state.round_index
        is_due = time.monotonic() >= self._next_start_time
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while is_due or self._attempted_entry_count < admin_entry_count:
                    await self._start_update(admin_entry_count)
                    is_due = False
        return self.get_recent_summary() if self._admin_entry_count >= admin_entry_count else None
