"""The page's counts, from real gateways and device tables."""

import pytest
from msgspec.structs import replace

from fleetgrad.protocol.messages import DeviceActivity, DeviceReport
from fleetgrad.server.devices.permissions import EXPIRY_SECONDS
from tests.server.dashboard.harness import HEALTHY
from tests.server.devices.harness import Cluster

OLD_FIRMWARE = {"has_sections": False, "report": DeviceReport(DeviceActivity.LATEST_VERSION, (0, 7, 0))}


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.set_rollout(1.0)
    return cluster


def show_counts(viewer, cluster):
    """Return (the notice, the figure of the devices that may act)."""
    viewer.show_dashboard(replace(HEALTHY, rollout=cluster.summarize_rollout()))
    return viewer.page.inner_text("#notice"), viewer.read_figure("Acting")[1].split(",")[0]


def test_partition_shows_an_explained_upper_bound_until_it_heals(viewer, cluster):
    cluster.fetch_policy(activity=DeviceActivity.LATEST_VERSION)
    cluster.commit_commands("stop")
    cluster.serving.is_reachable = False
    notice, figure = show_counts(viewer, cluster)
    assert "outside the rollout: at most 3. The latest records of replica-0 have not arrived" in notice
    assert figure == "3 may act"
    cluster.serving.is_reachable = True
    notice, figure = show_counts(viewer, cluster)
    assert "outside the rollout: 1." in notice
    assert figure == "1 may act"


def test_older_firmware_counts_until_it_has_a_later_version(viewer, cluster):
    cluster.coordinator.commit_versions(1)
    cluster.fetch_policy(**OLD_FIRMWARE)
    cluster.commit_commands("stop")
    cluster.coordinator.commit_versions(1)
    cluster.fetch_policy(highest_version_seen=1, **OLD_FIRMWARE)
    notice, figure = show_counts(viewer, cluster)
    assert "outside the rollout: 1." in notice
    assert figure == "1 may act"
    assert "0.7.0" in viewer.page.inner_text("#releases")
    cluster.fetch_policy(highest_version_seen=2, **OLD_FIRMWARE)
    assert show_counts(viewer, cluster)[1] == "0 may act"
    viewer.expect_states("Not deployed")


def test_rollback_is_pending_until_each_device_has_acknowledged_it(viewer, cluster):
    for index in range(2):
        cluster.fetch_policy(index, DeviceActivity.LATEST_VERSION)
    cluster.commit_commands("rollback")
    for index in range(2):
        assert f"rolled-back version: {2 - index}." in show_counts(viewer, cluster)[0]
        viewer.expect_states("Rollback pending")
        cluster.acknowledge_stop(index)
    assert "rolled-back" not in show_counts(viewer, cluster)[0]


def test_silent_device_counts_until_its_lease_expires(viewer, cluster):
    cluster.fetch_policy(activity=DeviceActivity.LATEST_VERSION)
    cluster.commit_commands("stop")
    cluster.pass_time(EXPIRY_SECONDS - 1)
    assert show_counts(viewer, cluster)[1] == "1 may act"
    viewer.expect_states("Not stopped", "Not deployed")
    cluster.pass_time(0)
    assert show_counts(viewer, cluster)[1] == "0 may act"
    viewer.expect_states("Not deployed")
