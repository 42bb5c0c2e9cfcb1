import time

import pytest

from fleetgrad.protocol.messages import LEASE_SECONDS, Fetch
from fleetgrad.server.admin.documents import UNREPORTED_RELEASE
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from tests.server.test_monitoring_counts import ReportingFleet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="admin-11: a backup lacks the devices' releases"
)
def test_offline_firmware_without_a_lease_is_unstopped_long_after_a_restore(tmp_path):
    fleet, restore_time = ReportingFleet(tmp_path), time.time() - LEASE_SECONDS - 1
    fleet.coordinator.clients[0].request(1, fetch=Fetch(0))  # as release 0.4.0, which sends no report
    fleet.collect_reports(1)
    fleet.set_rollout(0.0)
    original_count = fleet.summarize_devices().release_counts[UNREPORTED_RELEASE]
    fleet.reports = DeviceReports(tmp_path / "restored", [], None)
    assert fleet.summarize_devices(restore_time, restore_time).unstopped_count >= original_count
