"""The banner, the figures and the stop's card during stops, ramps and promotions, from real device tables."""


import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import FormatUpgrade
from tests.server.dashboard.harness import HEALTHY
from tests.server.devices.harness import Cluster

DEVICE_COUNT = 8


@pytest.fixture
def cluster(tmp_path):
    """Every device has a lease, and has last reported `off`."""
    cluster = Cluster(tmp_path, DEVICE_COUNT)
    cluster.coordinator.commit(FormatUpgrade(2))
    cluster.set_share(1.0)
    for index in range(DEVICE_COUNT):
        assert cluster.fetch_policy(index).may_act
    return cluster


def show_cluster(viewer, cluster):
    viewer.show_dashboard(replace(HEALTHY, rollout=cluster.summarize_rollout()))


def read_fleet_row(page):
    cells = page.locator("#activities tr:nth-child(2) td + td")
    return dict(cells.evaluate_all("cells => cells.map(cell => [cell.dataset.heading, +cell.textContent])"))


def test_ramp_to_zero_is_not_deployed_only_once_no_device_is_in_the_rollout(viewer, cluster, page):
    cluster.set_share(0.0, seconds=8)
    while ramps := cluster.list_running_ramps():
        show_cluster(viewer, cluster)
        may_act = any(cluster.fetch_policy(index).may_act for index in range(DEVICE_COUNT))
        assert ("Not deployed" in page.inner_text("#state")) == (not may_act)
        cluster.advance_ramp(ramps[0])
    show_cluster(viewer, cluster)
    viewer.expect_states("Not stopped", "Not deployed")


def test_device_is_off_only_once_it_has_stopped(viewer, cluster, page):
    cluster.set_share(0.0)
    for index in range(DEVICE_COUNT):
        show_cluster(viewer, cluster)
        remaining_count = DEVICE_COUNT - index
        assert viewer.read_figure("Acting") == [str(remaining_count), f"{remaining_count} may act"]
        assert read_fleet_row(page)["Off"] == index
        assert page.inner_text("#stop").startswith(f"{index} of {DEVICE_COUNT} online devices have stopped")
        cluster.acknowledge_stop(index)


def test_cancelled_ramp_is_neither_shown_nor_the_start_of_a_rollback(viewer, cluster, page):
    cluster.set_share(0.0, seconds=600)
    cluster.set_share(1.0)
    show_cluster(viewer, cluster)
    assert page.locator("#stop-card").is_hidden()
    cluster.commit_commands("rollback")
    rollback = cluster.coordinator.archive.entries.read_entry(cluster.coordinator.state.head_index)
    rollout = cluster.summarize_rollout()
    assert rollout.stop.entry_index == rollback.index
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout, unix_time=rollback.unix_time + 6))
    assert page.inner_text("#stop") == "0 of 8 online devices have stopped, 6.0 s after the command."
