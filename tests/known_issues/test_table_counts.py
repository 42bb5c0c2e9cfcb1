import pytest

from fleetgrad.cli import stop_wait
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.messages import Fetch
from fleetgrad.server.devices.permissions import EXPIRY_SECONDS
from tests.server.devices.harness import Cluster
from tests.server.devices.test_stop_wait import Fleet


@pytest.mark.xfail(
    strict=True, reason="listed-6: a gateway's crash makes every device of the rollout presumed"
)
def test_devices_that_never_connected_are_not_unstopped_after_a_crash(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.set_rollout(1.0)
    cluster.fetch_policy(0)
    cluster.serving.restart_processes()
    cluster.set_rollout(0.0)
    assert cluster.count_devices() == (1, 0)


@pytest.mark.xfail(
    strict=True, reason="admin-11: a device whose only report is lost is taken to have a lease"
)
def test_firmware_without_a_lease_stays_counted_if_its_first_report_is_lost(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.set_rollout(1.0)
    cluster.clients[0].request(fetch=Fetch(0))
    cluster.serving.replace_disk({})
    cluster.coordinator.commit(Revocation([1]))
    cluster.pass_time(2 * EXPIRY_SECONDS)
    assert cluster.count_devices() == (1, 0)


@pytest.mark.xfail(strict=True, raises=FleetgradError, reason="stop-16: the revocation ends no period")
def test_wait_counts_a_device_that_is_revoked_after_a_restore(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.restore_cluster()
    fleet.coordinator.commit(Revocation([1, 2]))
    fleet.poll_devices([0])
    assert stop_wait.wait_for_stop(fleet, 0.5, 0).stop.stopped_count == 1
