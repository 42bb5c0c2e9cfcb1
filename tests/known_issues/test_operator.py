import pytest

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.protocol.messages import LEASE_SECONDS
from tests.server.test_monitoring_counts import restore_fleet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="admin-11: a backup lacks the devices' releases"
)
def test_revoked_firmware_without_a_lease_is_unstopped_long_after_a_restore(tmp_path):
    fleet = restore_fleet(tmp_path, LEASE_SECONDS + 1)
    fleet.coordinator.commit(Revocation([1, 2]))
    assert fleet.summarize_devices().unstopped_count == 2
