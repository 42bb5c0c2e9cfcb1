"""Open bugs of the devices' reports and of the savings report."""

import asyncio
import contextlib
from datetime import date

import numpy as np
import pytest

from fleetgrad.config.environment import CalendarConfig
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.reports.rollout.calendars import CommittedCalendar, resample_calendars
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.gateway.peer_api import REPORT_RECORD
from tests.reports.meters import STARTS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeat-6: reports are saved only every 30 s")
def test_collected_reports_outlast_a_shutdown(tmp_path):
    async def fetch_bytes(_):
        return np.array([(1, 0, 0x700, 1, 0)] * path.exists(), REPORT_RECORD).tobytes()

    async def collect_and_stop():
        reports = DeviceReports(path, ["worker"], fetch_bytes)
        task = asyncio.create_task(reports.follow_reports())
        while not await asyncio.to_thread(path.exists):
            assert not task.done()
        await reports.collect_reports()
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    path = tmp_path / "reports"
    asyncio.run(collect_and_stop())
    assert DeviceReports(path, [], None).list_online(1, 1.0) == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeat-7: an update replaces a day's events")
def test_past_event_is_not_dropped_silently(tmp_path):
    def create_calendar(hour, end_time):
        (path := tmp_path / "events").write_text(f"start,end\n2026-07-13 {hour}:00,2026-07-13 {hour + 1}:00")
        config = CalendarConfig("UTC", date(2026, 7, 12), date(2026, 7, 16), events_file=str(path))
        return CommittedCalendar(config, read_calendar(config), end_time)

    calendars = [create_calendar(10, STARTS[72]), create_calendar(16, np.inf)]
    _, event_fractions, warnings = resample_calendars(calendars, STARTS[:48], 3600)
    assert event_fractions.sum() == 2 or warnings
