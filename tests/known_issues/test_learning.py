"""Open bugs of the learner."""

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.harness import Fleet, TrackingTask
from tests.learning.test_inventory_margin import INVENTORY_PATH, SCENARIO_DIRECTORY, compute_gain


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="recorded-4: an untrusted simulator misses a takeover"
)
def test_job_without_the_margin_rolls_back_a_takeover_that_removes_its_gain():
    fleet = Fleet(TrackingTask(simulator_gain=0), requires_margin=False)
    fleet.train_policy(20)
    results = [fleet.train_policy(1, attack=lambda rows: -rows[:28], adversary_count=28) for _ in range(40)]
    assert fleet.evaluate_gain() > 0.25 or any(result.rollback_version is not None for result in results)


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="majority-2: a wrong simulator cannot protect a rare group"
)
def test_leaking_battery_keeps_four_fifths_of_the_gain_under_attack():
    path = SCENARIO_DIRECTORY / "wrong_simulator" / "leaking_battery.toml"
    attacked, honest = (compute_gain(path, attack, "hours=0.3") for attack in ("graded_minority", "none"))
    assert attacked >= 0.8 * honest


@pytest.mark.slow
@pytest.mark.timeout(2400)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-2: a fifth cancels the fleet's part")
def test_inventory_keeps_the_margin_at_full_size():
    overrides = ["seed=9511", "fleet.online_count=1500", "fleet.enrolled_count=6000", "hours=1"]
    attacked, honest = (
        simulate_scenario(load_scenario(INVENTORY_PATH, [*overrides, f"fleet.attack={attack}"]), 1).report
        for attack in ("graded_descent", "none")
    )
    baseline = honest.thermostat_return
    assert attacked.final_return - baseline >= 0.95 * (honest.final_return - baseline)


@pytest.mark.slow
@pytest.mark.timeout(2400)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="minority-1: a fifth outvotes the rarest group")
def test_attacked_group_of_year_keeps_nine_tenths_of_its_gain():
    overrides = ["seed=9601", "hours=0.417", "policy.hidden_sizes=[64, 64]"]
    overrides.append("evaluation.checked_building_count=1")
    gains = []
    for attack in ("graded_minority", "none"):
        scenario = load_scenario(SCENARIO_DIRECTORY / "year.toml", [*overrides, f"fleet.attack={attack}"])
        groups = {group.group: group for group in simulate_scenario(scenario, 1).report.groups}
        gains.append(groups["night_workshop"].final_return - groups["night_workshop"].thermostat_return)
    assert gains[0] >= 0.9 * gains[1]
