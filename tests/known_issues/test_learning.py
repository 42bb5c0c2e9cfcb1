"""Open bugs of the learner."""

from pathlib import Path

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

INVENTORY_PATH = Path(__file__).parents[2] / "scenarios" / "inventory.toml"
REDUCED_SIZE = [
    "hours=1",
    "fleet.online_count=250",
    "fleet.enrolled_count=250",
    "coordinator.min_window_rounds=2",
]


def compute_inventory_gain(attack):
    scenario = load_scenario(INVENTORY_PATH, [*REDUCED_SIZE, f"fleet.attack={attack}"])
    report = simulate_scenario(scenario, 1).report
    return report.final_return - report.thermostat_return


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="recorded-2: graded_descent cancels what the fleet adds"
)
def test_inventory_keeps_the_margin():
    assert compute_inventory_gain("graded_descent") / compute_inventory_gain("none") >= 0.95
