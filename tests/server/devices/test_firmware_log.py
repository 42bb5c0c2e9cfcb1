"""Firmware without a lease stays counted when every report is lost."""

import pytest

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.devices import firmware_log


def fetch_as_release(cluster, index, release):
    if release >= (0, 6, 0):
        cluster.fetch_policy(index, has_sections=False, report=DeviceReport(DeviceActivity.OFF, release))
    else:
        cluster.clients[index].request(fetch=Fetch(0), settings_digest=bytes(4) if release[1] == 5 else None)


def lose_reports(cluster, fault):
    if fault == "restore":
        cluster.restore_cluster()
    else:
        for replica in (cluster.serving, cluster.counting):
            replica.replace_disk({})


@pytest.mark.parametrize("is_revoked_first", [False, True])
@pytest.mark.parametrize("fault", ["restore", "empty_disks"])
@pytest.mark.parametrize(("release", "fraction"), [((0, 4, 0), 0.0), ((0, 4, 0), 1.0), ((0, 5, 0), 1.0)])
def test_only_firmware_without_a_lease_is_unstopped_long_after_its_report_is_lost(
    cluster, release, fraction, fault, is_revoked_first
):
    cluster.set_rollout(fraction)
    fetch_as_release(cluster, 0, release)
    fetch_as_release(cluster, 1, (0, 6, 0))
    assert cluster.record_firmware().agent_indexes == [1]
    cluster.coordinator.commit(Revocation([1, 2, 3] * is_revoked_first))
    lose_reports(cluster, fault)
    cluster.coordinator.commit(Revocation([1, 2, 3]))
    cluster.pass_time(2 * LEASE_SECONDS)
    assert cluster.count_devices()[0] == 1


@pytest.mark.parametrize("fault", ["restore", "empty_disks"])
def test_upgraded_firmware_expires_after_its_report_is_lost(cluster, fault):
    cluster.set_rollout(1.0)
    for release in ((0, 4, 0), (0, 8, 0)):
        fetch_as_release(cluster, 0, release)
        cluster.record_firmware()
    lose_reports(cluster, fault)
    cluster.coordinator.commit(Revocation([1, 2, 3]))
    cluster.pass_time(2 * LEASE_SECONDS)
    assert cluster.count_devices() == (0, 0)


def test_device_that_changes_its_release_causes_at_most_three_records(cluster):
    record_count = 0
    for release in [(0, minor, patch) for minor in range(1, 9) for patch in range(2)] * 2:
        cluster.fetch_policy(report=DeviceReport(DeviceActivity.OFF, release))
        record_count += cluster.record_firmware() is not None
    assert record_count == 3


def test_records_are_bounded_and_together_name_every_device(cluster, monkeypatch):
    monkeypatch.setattr(firmware_log, "_MAX_DEVICE_COUNT", 2)
    for index in range(3):
        fetch_as_release(cluster, index, (0, 5, 0))
    assert [cluster.record_firmware().agent_indexes for _ in range(2)] == [[1, 2], [3]]
    assert cluster.record_firmware() is None
