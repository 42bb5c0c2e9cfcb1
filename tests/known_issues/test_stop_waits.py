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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="stop-5 (0.8.0): only consecutive entries are joined"
)
def test_other_command_between_two_spellings_does_not_split_their_stop(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.set_labels([19], group="North")
    for fraction, group in ((0.0, "north"), (0.99, "south"), (0.0, "North")):
        fleet.set_share(fraction, labels={"group": group})
    fleet.poll_devices([19])
    with pytest.raises(FleetgradError):
        fleet.wait_for_stop()
