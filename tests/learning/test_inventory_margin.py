"""The retained gain on a task on which the fleet adds much of the gain."""

from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
INVENTORY_PATH = SCENARIO_DIRECTORY / "inventory.toml"
REDUCED_SIZE = [
    "hours=1",
    "fleet.online_count=250",
    "fleet.enrolled_count=250",
    "coordinator.min_window_rounds=2",
]


def simulate_reduced_fleet(path, attack, *overrides):
    scenario = load_scenario(path, [*REDUCED_SIZE, f"fleet.attack={attack}", *overrides])
    return simulate_scenario(scenario, 1).report


def compute_gain(path, attack, *overrides):
    report = simulate_reduced_fleet(path, attack, *overrides)
    return report.final_return - report.thermostat_return


def compute_gains_from_minute_30(attack):
    report = simulate_reduced_fleet(INVENTORY_PATH, attack)
    return np.array([p.mean_return - report.thermostat_return for p in report.curve if p.hours >= 0.5])


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_inventory_keeps_the_margin():
    retained_gains = compute_gains_from_minute_30("graded_descent") / compute_gains_from_minute_30("none")
    if not retained_gains[-1] >= 0.9:
        pytest.fail(f"the last of {retained_gains=} is below 0.9")
    assert retained_gains.min() >= 0.95
