"""Open bugs of the devices' reports and of the savings report."""

import asyncio
import contextlib

import numpy as np
import pytest

from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.gateway.peer_api import REPORT_RECORD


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
