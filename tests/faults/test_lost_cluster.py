"""A smaller run of `lost_cluster`, which holds the assertions."""

import pytest

from tests.faults.lost_cluster import run_lost_cluster

OVERRIDES = [
    "coordinator.time_scale=30",
    "coordinator.min_active_agents=100",
    "fleet.enrolled_count=200",
    "fleet.online_count=150",
    "policy.hidden_sizes=[64]",
    "policy.block_count=4",
    "evaluation.episode_count=64",
]


@pytest.mark.fault
@pytest.mark.cluster
@pytest.mark.campaign
def test_fleet_trains_on_with_every_confirmed_change_after_the_loss_of_all_machines(tmp_path):
    assert run_lost_cluster(tmp_path, OVERRIDES, version_count=12)["confirmed_change_count"] >= 12
