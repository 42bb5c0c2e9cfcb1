import asyncio
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import pytest

from fleetgrad.coordinator.entries import Rollout
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.admin.monitoring import device_reports
from fleetgrad.server.admin.monitoring.rollout_summary import RolloutCensus
from fleetgrad.server.gateway.peer_api import encode_reports
from tests.coordinator.harness import Coordinator

FETCH_UNIX_TIME = 1_800_000_000
EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="cluster-2: wall clocks order a fetch and a rollback"
)


@pytest.mark.parametrize(
    ("initial_offset_seconds", "final_offset_seconds"),
    [
        pytest.param(0, 0, id="control"),
        pytest.param(3600, 0, id="corrected_offset", marks=EXPECTED_FAILURE),
        pytest.param(3600, 3600, id="constant_offset", marks=EXPECTED_FAILURE),
    ],
)
def test_device_that_last_fetched_before_a_rollback_is_counted(
    tmp_path, monkeypatch, initial_offset_seconds, final_offset_seconds
):
    elapsed_seconds, offset_seconds = 30, initial_offset_seconds
    clock = SimpleNamespace(
        time=lambda: FETCH_UNIX_TIME + elapsed_seconds + offset_seconds, monotonic=lambda: elapsed_seconds
    )
    monkeypatch.setattr(device_reports, "time", clock)
    coordinator = Coordinator(agent_count=1)
    coordinator.commit(Rollout(bytes(16), 1.0))
    report = DeviceReport(DeviceActivity.LATEST_VERSION, (0, 6, 0))
    coordinator.clients[0].request(fetch=Fetch(0), report=report)
    [session] = coordinator.gateways[0].list_sessions()

    async def fetch_bytes(url):
        max_age_seconds = float(parse_qs(urlsplit(url).query)["max_age_seconds"][0])
        return encode_reports([session], session.report_time + elapsed_seconds, 1.0, max_age_seconds, True)

    reports = device_reports.DeviceReports(tmp_path / "reports", ["worker"], fetch_bytes)
    asyncio.run(reports.collect_reports())
    elapsed_seconds, offset_seconds = 90, final_offset_seconds
    asyncio.run(reports.collect_reports())
    summary = RolloutCensus(reports).update_summary(coordinator.archive, rollback_time=FETCH_UNIX_TIME + 60)
    assert (summary.rolled_back_count, summary.activity_counts) == (1, {"older_version": 1})
