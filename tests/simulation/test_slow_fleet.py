"""A fleet whose links all have about 600 s of delay. No gradient can arrive in its first 59 rounds."""

import pytest

from experiments.fleet_cycles import SMALL_TASK
from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

SLOW_FLEET = [
    "fleet.attack=none",
    "fleet.online_count=1500",
    "fleet.enrolled_count=10000",
    "fleet.link_options={min_delay_seconds=590}",
]


def list_commit_flags(*overrides):
    progress = []
    simulate_scenario(load_scenario(None, [*SMALL_TASK, *SLOW_FLEET, *overrides]), 1, progress.append)
    return [not point.pause_reason for point in progress]


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_fleet_commits_most_rounds_from_15_minutes_after_its_first_gradients():
    """bound-3"""
    assert sum(list_commit_flags("hours=1.25", "seed=3")[90:150]) >= 48


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_unused_slots_of_a_slow_pilot_do_not_give_the_rounds_to_its_fast_adversaries():
    """bound-3: while honest slots were unused, the population fell, and 69 versions exceeded the bound."""
    pilot = ["seed=504", "hours=3", "fleet.online_count=100", "fleet.enrolled_count=100"]
    scenario = load_scenario(None, [*SMALL_TASK, *SLOW_FLEET, *pilot, "fleet.attack=sign_flip"])
    report = simulate_scenario(scenario, 1).report
    assert report.committed_versions > 200
    assert report.rounds_over_adversary_bound <= 0.01 * report.committed_versions
