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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="stop-5 (0.8.0): they are not joined")
def test_other_command_between_two_spellings_does_not_split_their_ramp(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.set_labels([19], group="North")
    fleet.set_share(0.0, 600, {"group": "north"})
    fleet.set_share(0.5, labels={"group": "south"})
    fleet.set_share(0.0, labels={"group": "North"})
    fleet.poll_devices([19])
    with pytest.raises(FleetgradError):
        fleet.wait_for_stop()
