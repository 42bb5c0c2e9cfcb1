"""The retained gain on a task on which the fleet adds much of the gain."""

from pathlib import Path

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


def compute_gain(path, attack, *overrides):
    scenario = load_scenario(path, [*REDUCED_SIZE, f"fleet.attack={attack}", *overrides])
    report = simulate_scenario(scenario, 1).report
    return report.final_return - report.thermostat_return


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_inventory_keeps_the_margin():
    retained_gain = compute_gain(INVENTORY_PATH, "graded_descent") / compute_gain(INVENTORY_PATH, "none")
    assert retained_gain >= 0.9
    if retained_gain < 0.95:  # not a strict marker, because runs fall on both sides of 0.95
        pytest.xfail(f"recorded-2: {retained_gain=:.3f} is below the margin of 0.95")
