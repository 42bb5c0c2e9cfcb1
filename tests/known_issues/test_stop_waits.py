"""Open bugs of `--wait`."""

import pytest

from fleetgrad.errors import FleetgradError
from tests.server.devices.test_stop_wait import Fleet


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="review-4 (0.8.0): a blocked agent port leaves no trace in the log",
)
def test_first_device_after_a_blocked_port_is_no_success(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    for _ in range(7):  # rounds continue, and no request arrives
        fleet.coordinator.now += 100
        fleet.pass_time(40)
    index = fleet.set_share(0.0)
    fleet.poll_devices([0])
    with pytest.raises(FleetgradError):
        fleet.wait_for_stop(index, {})
