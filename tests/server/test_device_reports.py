import asyncio
import contextlib
import time
import zlib
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import msgspec
import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request

from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceFault
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.admin.monitoring.lease_bounds import LeaseBounds
from fleetgrad.server.gateway.peer_api import REPORT_RECORD, ReportBatch

LATEST, REFUSING = DeviceActivity.LATEST_VERSION, DeviceActivity.REFUSING
RECORDS = {
    "a": [(1, 10, 0x600, REFUSING, DeviceFault.NONE), (2, 7200, 0x600, LATEST, DeviceFault.STUCK_SENSOR)],
    "b": [(1, 20, 0x600, LATEST, DeviceFault.OTHER), (3, LEASE_SECONDS + 1, 0x600, LATEST, DeviceFault.NONE)],
}


def list_activities(reports):
    devices = reports.add_reports(
        [DeviceRecord("", index, False, {}, "") for index in range(1, 5)], 1.0, LeaseBounds()
    )
    return [(device.activity, device.is_online) for device in devices]


@pytest.fixture
def reports(tmp_path):
    async def fetch_bytes(url):
        return np.array(RECORDS[url[0]], REPORT_RECORD).tobytes() if url[0] in RECORDS else None

    reports = DeviceReports(tmp_path / "reports", ["a", "b", "unreachable"], fetch_bytes)
    asyncio.run(reports.collect_reports())
    reports.save_rows()
    return reports


def test_newest_report_counts_and_outlasts_a_restart(reports, tmp_path):
    for copy in (reports, DeviceReports(tmp_path / "reports", [], None)):
        expected = [("refusing", True), ("latest_version", False), ("off", False), ("unknown", False)]
        assert list_activities(copy) == expected
        assert {index: fault.reason for index, fault in copy.list_faults().items()} == {2: "stuck_sensor"}
        assert copy.list_expired(4) == [3]


def test_fault_ages_out(reports):
    assert [list(reports.list_faults(hours * 3600)) for hours in (1, 3)] == [[], [2]]


@pytest.mark.parametrize("size", [0, 20])
def test_truncated_file_counts_as_absent(reports, tmp_path, size):
    path = tmp_path / "reports"
    path.write_bytes(path.read_bytes()[:size])
    assert list_activities(DeviceReports(path, [], None)) == [("unknown", False)] * 4


def test_reports_of_a_restarted_worker_come_from_a_peer_and_become_no_newer(reports, tmp_path):
    async def fetch_bytes(url):
        data = reports.encode_records(float(parse_qs(urlsplit(url).query)["max_age_seconds"][0]))
        await asyncio.sleep(0.05)
        return data if url.startswith("peer") else b""

    copy = DeviceReports(tmp_path / "other", ["worker"], fetch_bytes, ["peer"])
    asyncio.run(copy.collect_reports())
    assert list_activities(copy) == list_activities(reports)
    assert copy.list_faults()[2].unix_time < reports.list_faults()[2].unix_time + 0.04


def test_peer_whose_clock_was_set_back_replaces_no_newer_report(reports, tmp_path, monkeypatch):
    async def fetch_bytes(url):
        with monkeypatch.context() as patch:
            patch.setattr(
                f"{DeviceReports.__module__}.time", SimpleNamespace(time=lambda: time.time() - 7000)
            )
            response = await reports.serve_records(make_mocked_request("GET", url))
        return msgspec.msgpack.decode(response.body, type=ReportBatch)

    copy = DeviceReports(tmp_path / "other", [], fetch_bytes, ["/peer"])
    copy.add_records(np.array([(2, 600, 0x600, REFUSING, 0)], REPORT_RECORD).tobytes(), time.time())
    asyncio.run(copy.collect_reports())
    assert list_activities(copy)[1:3] == [("refusing", True), ("off", False)]


def test_file_of_release_0_6_0_is_read(tmp_path):
    rows = np.array([(time.time(), 0, 0, 0), (time.time(), 0x600, REFUSING, 0)], "<f8,<u4,u1,u1")
    (tmp_path / "reports").write_bytes(zlib.compress(rows.tobytes()))
    assert list_activities(DeviceReports(tmp_path / "reports", [], None))[0] == ("refusing", True)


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
