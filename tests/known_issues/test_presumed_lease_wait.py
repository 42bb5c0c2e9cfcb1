"""`--wait` for devices whose leases are presumed, because their records were lost."""

import pytest

from fleetgrad.errors import FleetgradError
from tests.server.devices.test_stop_wait import Fleet, pass_rounds

ONLINE_INDEXES = range(23)
"""Device 23 has a lease, and stays offline."""

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True,
    raises=FleetgradError,
    reason="stop-9: the acknowledgement of a presumed lease is not in stopped_count",
)


@pytest.mark.parametrize(
    "fault",
    ["none", pytest.param("restore", marks=EXPECTED_FAILURE), pytest.param("rejoin", marks=EXPECTED_FAILURE)],
)
def test_wait_succeeds_once_every_online_device_has_acknowledged(tmp_path, monkeypatch, fault):
    fleet = Fleet(tmp_path, monkeypatch)
    pass_rounds(fleet, ONLINE_INDEXES)
    if fault == "rejoin":  # no table retains the grants
        for replica in (fleet.serving, fleet.counting):
            replica.replace_disk({}, is_rejoin=True)
    if fault == "restore":
        fleet.restore_cluster()
    else:
        fleet.set_share(0.0)
    fleet.poll_devices(ONLINE_INDEXES)
    assert fleet.summarize_rollout().unstopped_count == 1
    assert fleet.wait_for_stop().stopped_count == len(ONLINE_INDEXES)
