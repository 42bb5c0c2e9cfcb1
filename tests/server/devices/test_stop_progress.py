"""A stop's progress, also during a ramp, and the expiry of leases whose duration is a setting."""

import time

import pytest
from msgspec.structs import astuple, replace

from fleetgrad.coordinator.entries import Enrolment, FormatUpgrade, LabelShare, Reconfiguration
from fleetgrad.coordinator.promotion import create_promotion
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceReport
from fleetgrad.server.devices.permissions import EXPIRY_SECONDS
from tests.coordinator.test_ramps import advance_ramps, set_share
from tests.server.devices.harness import Cluster

HOUR_EXPIRY_SECONDS = EXPIRY_SECONDS / 96


def create_acting_cluster(directory, device_count=3):
    cluster = Cluster(directory, device_count)
    cluster.coordinator.commit(FormatUpgrade(2))
    cluster.commit_commands("raise")
    return cluster


def count_progress(cluster):
    """Return the stopped, online, offline and scheduled devices."""
    return astuple(cluster.summarize_rollout().stop)[2:6]


def set_lease(cluster, hours):
    cluster.coordinator.commit(Reconfiguration(replace(cluster.coordinator.state.config, lease_hours=hours)))


@pytest.mark.parametrize("command", ["stop", "rollback"])
def test_progress_separates_acknowledged_online_and_offline_devices(tmp_path, monkeypatch, command):
    cluster = create_acting_cluster(tmp_path, 4)
    cluster.fetch_policy(0)
    assert cluster.summarize_rollout().stop is None
    later_time = time.time() + 700
    monkeypatch.setattr(time, "time", lambda: later_time)
    cluster.fetch_policy(1)
    cluster.fetch_policy(2, report=DeviceReport(DeviceActivity.OFF, (0, 7, 0)), has_sections=False)
    cluster.commit_commands(command)
    assert count_progress(cluster) == (0, 2, 1, 0)
    cluster.acknowledge_stop(1)
    later_time += 700
    assert count_progress(cluster) == (1, 1, 1, 0)  # release 0.7.0 is online for longer without a request


def test_device_without_a_lease_does_not_count_as_stopped(tmp_path):
    cluster = create_acting_cluster(tmp_path)
    cluster.fetch_policy(0)
    cluster.commit_commands("stop")
    cluster.acknowledge_stop(1)
    assert count_progress(cluster) == (0, 1, 0, 0)


def test_table_and_gateway_agree_at_each_step_of_a_ramp(tmp_path):
    cluster, stopped_counts = create_acting_cluster(tmp_path, 20), []
    coordinator = cluster.coordinator
    for index in range(20):
        cluster.fetch_policy(index)
    coordinator.commit(set_share(coordinator.state.rollout, 0.0, 5))
    assert count_progress(cluster) == (0, 0, 0, 20)
    while coordinator.state.rollout.ramps:
        coordinator.commit(advance_ramps(coordinator.state.rollout, 1))
        unstopped_count, previous_count = cluster.count_devices()[0], max(stopped_counts, default=0)
        stopped_indexes = [index for index in range(20) if not cluster.fetch_policy(index).may_act]
        assert unstopped_count == len(stopped_indexes) - previous_count
        for index in stopped_indexes:
            cluster.acknowledge_stop(index)
        stopped_counts.append(len(stopped_indexes))
        assert count_progress(cluster) == (len(stopped_indexes), 0, 0, 20 - len(stopped_indexes))
    assert len(set(stopped_counts)) >= 4 and stopped_counts[-1] == 20


@pytest.mark.parametrize(
    ("hours", "has_sections", "expected_hours"), [(2, True, 2), (200, True, 200), (2, False, 96)]
)
def test_device_counts_for_the_lease_that_it_was_told(tmp_path, hours, has_sections, expected_hours):
    cluster = create_acting_cluster(tmp_path)
    set_lease(cluster, hours)
    for _ in range(2):  # the leases of the earlier setting expire
        cluster.pass_time(EXPIRY_SECONDS)
    assert cluster.fetch_policy(has_sections=has_sections).lease_seconds == expected_hours * 3600
    cluster.commit_commands("stop")
    assert cluster.list_counts_around_expiry(expected_hours * HOUR_EXPIRY_SECONDS) == [(1, 0), (0, 0)]


def test_shorter_setting_does_not_end_an_earlier_lease(tmp_path):
    cluster = create_acting_cluster(tmp_path)
    assert cluster.fetch_policy().lease_seconds == LEASE_SECONDS
    set_lease(cluster, 1)
    assert cluster.clients[0].request(is_poll=True)[0].lease_seconds == 3600  # this reply may be lost
    cluster.commit_commands("stop")
    assert cluster.list_counts_around_expiry() == [(1, 0), (0, 0)]


def test_summary_counts_each_policy_group_of_the_devices_with_a_lease(tmp_path):
    cluster = create_acting_cluster(tmp_path, 5)
    cluster.fetch_policy(0, held_version=0)
    cluster.coordinator.commit(promotion := create_promotion(cluster.coordinator.archive, 0, None, ""))
    for index, held_version in ((1, promotion.policy.version), (2, 0), (3, None)):
        cluster.fetch_policy(index, held_version=held_version)
    assert astuple(cluster.summarize_rollout().stable_policy)[3:] == (1, 0, 1, 1, 1)
    cluster.coordinator.commit(create_promotion(cluster.coordinator.archive, None, 1.0, ""))
    cluster.fetch_policy(3)
    assert astuple(cluster.summarize_rollout().stable_policy)[3:] == (0, 1, 0, 0, 3)


def test_label_that_excludes_a_device_is_a_stop(tmp_path):
    cluster = create_acting_cluster(tmp_path)
    cluster.set_rollout(1.0, LabelShare({"type": "hospital"}, 0.0))
    cluster.fetch_policy()
    cluster.coordinator.commit(Enrolment([replace(cluster.clients[0].device, labels={"type": "hospital"})]))
    assert count_progress(cluster) == (0, 1, 0, 0)


def test_device_that_may_still_act_after_a_stop_is_not_off(tmp_path):
    cluster = create_acting_cluster(tmp_path)
    cluster.fetch_policy(0, DeviceActivity.OFF)
    cluster.commit_commands("stop")
    assert cluster.summarize_rollout().starting_count == 1
    cluster.acknowledge_stop()
    summary = cluster.summarize_rollout()
    assert (summary.starting_count, summary.activity_counts["off"]) == (0, 1)


def test_device_with_a_presumed_lease_is_not_off(cluster):
    cluster.fetch_policy(0, DeviceActivity.OFF)
    assert cluster.summarize_rollout().activity_counts == {"unknown": 2, "off": 1}
    cluster.serving.is_reachable = False
    cluster.commit_commands("raise", "stop")
    assert cluster.summarize_rollout().activity_counts == {"unknown": 3}


def test_stable_policy_counts_a_device_until_it_has_stopped(tmp_path):
    cluster = create_acting_cluster(tmp_path)
    cluster.coordinator.commit(promotion := create_promotion(cluster.coordinator.archive, 0, None, ""))
    cluster.fetch_policy(held_version=promotion.policy.version)
    cluster.commit_commands("stop")
    assert cluster.summarize_rollout().stable_policy.stable_count == 1
    cluster.acknowledge_stop()
    assert cluster.summarize_rollout().stable_policy.stable_count == 0


def test_devices_on_the_promoted_version_are_separate_from_those_on_the_newest(tmp_path):
    cluster = create_acting_cluster(tmp_path)
    cluster.fetch_policy(1, DeviceActivity.LATEST_VERSION)
    cluster.coordinator.commit(promotion := create_promotion(cluster.coordinator.archive, 0, None, ""))
    cluster.fetch_policy(0, DeviceActivity.LATEST_VERSION, held_version=promotion.policy.version)
    summary = cluster.summarize_rollout()
    assert (summary.activity_counts["latest_version"], summary.permitted_count) == (2, 3)
    assert (summary.stable_count, summary.shares[0].stable_count) == (1, 1)
