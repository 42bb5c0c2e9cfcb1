"""The banner, the figures and the stop's card during stops, ramps and promotions, from real device tables."""

import random
import re
import time

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import FormatUpgrade
from fleetgrad.coordinator.promotion import create_promotion
from fleetgrad.protocol.messages import DeviceActivity
from tests.server.dashboard.harness import HEALTHY, ROLLBACK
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


def test_ramp_to_zero_is_not_deployed_only_at_its_end(viewer, cluster, page):
    cluster.set_share(0.0, seconds=8)
    while ramps := cluster.list_running_ramps():
        show_cluster(viewer, cluster)
        assert "Not deployed" not in page.inner_text("#state")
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
    events = [replace(ROLLBACK, index=rollback.index)]
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout, events=events, unix_time=rollback.unix_time + 6))
    assert page.inner_text("#stop-title") == "Rollback in progress"
    assert page.inner_text("#stop") == "0 of 8 online devices have stopped, 6.0 s after the command."


def test_bar_is_empty_after_a_restore_without_an_online_device(viewer, cluster, page):
    cluster.restore_cluster()
    cluster.set_share(0.0)
    show_cluster(viewer, cluster)
    assert page.get_attribute("#stop progress", "value") == "0"
    assert page.inner_text("#stop").startswith("None of its devices is online")
    assert "Offline devices that may still act: 8." in page.inner_text("#stop")
    assert viewer.read_figure("Acting") == ["0 to 8", "8 may act, 8 unknown"]


def test_stop_is_confirmed_only_with_its_offline_device_and_until_a_later_share(
    viewer, cluster, page, monkeypatch
):
    cluster.summarize_rollout()  # the table takes the time of a report from its own clock
    later_time = time.time() + 700
    monkeypatch.setattr(time, "time", lambda: later_time)
    cluster.set_share(0.0)
    for index in range(1, DEVICE_COUNT):
        cluster.acknowledge_stop(index)
    show_cluster(viewer, cluster)
    assert page.inner_text("#stop").startswith("7 of 7 online devices have stopped")
    assert page.get_attribute("#stop progress", "value") == "0.875"
    cluster.acknowledge_stop(0)
    show_cluster(viewer, cluster)
    assert page.inner_text("#stop-title") == "Stop complete"
    assert re.fullmatch(r"All devices have stopped\. Devices that .*: 8\.", page.inner_text("#stop"))
    cluster.set_share(1.0)
    show_cluster(viewer, cluster)
    assert page.locator("#stop-card").is_hidden()


def test_stable_policy_has_its_own_column_until_its_devices_have_stopped(viewer, cluster, page):
    cluster.coordinator.commit(promotion := create_promotion(cluster.coordinator.archive, 0, 0.5, ""))
    for index in range(DEVICE_COUNT):
        cluster.fetch_policy(index, DeviceActivity.LATEST_VERSION, held_version=promotion.policy.version)
    stable_count = cluster.summarize_rollout().stable_policy.stable_count
    for fraction in (1.0, 0.0):
        cluster.set_share(fraction)
        show_cluster(viewer, cluster)
        row = read_fleet_row(page)
        assert (row["Stable policy"], row["Latest version"]) == (stable_count, DEVICE_COUNT - stable_count)
        assert f"on {stable_count} devices" in page.inner_text("#stable-policy")
        assert viewer.read_figure("Acting")[0] == str(DEVICE_COUNT)


@pytest.mark.parametrize("seed", range(3))
def test_page_never_looks_safer_than_the_devices_are(viewer, cluster, page, seed):
    """A device acts from a reply with a lease until it has acknowledged a reply without one."""
    rng, acting_indexes = random.Random(seed), set(range(DEVICE_COUNT))
    for _ in range(25):
        if ramps := cluster.list_running_ramps():
            cluster.advance_ramp(rng.choice(ramps))
        if rng.random() < 0.3:
            cluster.set_share(rng.choice([0.0, 0.0, 0.5, 1.0]), seconds=rng.choice([0, 3]))
        for index in rng.sample(range(DEVICE_COUNT), rng.choice([0, 3, DEVICE_COUNT])):
            activity = DeviceActivity.LATEST_VERSION if index in acting_indexes else DeviceActivity.OFF
            if cluster.fetch_policy(index, activity).may_act:
                acting_indexes.add(index)
            else:
                cluster.acknowledge_stop(index)
                acting_indexes.discard(index)
        show_cluster(viewer, cluster)
        row, states, card = read_fleet_row(page), page.inner_text("#state"), page.text_content("#stop-card")
        acting_count, permitted_count = row["Latest version"] + row["Starting"], row.pop("May act")
        assert viewer.read_figure("Acting") == [str(acting_count), f"{permitted_count} may act"]
        assert permitted_count >= acting_count >= len(acting_indexes)
        assert sum(row.values()) == DEVICE_COUNT
        if "All devices have stopped" in card or states == "Not deployed":
            assert permitted_count == 0


def test_device_that_cannot_hold_the_stable_policy_is_off_once_it_says_so(viewer, cluster, page):
    cluster.coordinator.commit(create_promotion(cluster.coordinator.archive, 0, 0.0, ""))
    for activity, expected_count in ((DeviceActivity.LATEST_VERSION, 0), (DeviceActivity.OFF, 1)):
        assert not cluster.fetch_policy(0, activity, held_version=None).may_act
        show_cluster(viewer, cluster)
        assert read_fleet_row(page)["Off"] == expected_count
        assert viewer.read_figure("Acting")[0] == str(DEVICE_COUNT - expected_count)


def test_device_that_downloads_the_stable_policy_is_not_yet_on_it(viewer, cluster, page):
    cluster.coordinator.commit(promotion := create_promotion(cluster.coordinator.archive, 0, 0.0, ""))
    for held_version, expected_count in ((0, 0), (promotion.policy.version, 1)):
        cluster.fetch_policy(0, DeviceActivity.LATEST_VERSION, held_version=held_version)
        show_cluster(viewer, cluster)
        assert read_fleet_row(page)["Stable policy"] == expected_count
        assert f"on {expected_count} devices" in page.inner_text("#stable-policy")
