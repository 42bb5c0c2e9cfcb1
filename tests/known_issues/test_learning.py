"""Open bugs of the learner."""

from pathlib import Path

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.errors import InputError
from fleetgrad.learning.margin import check_job_margin
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.dosing import simulate_honest_fleet
from tests.learning.harness import Fleet, TrackingTask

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
    strict=True, raises=AssertionError, reason="recorded-6: a wrong simulator rolls back honest training"
)
def test_job_without_the_margin_does_not_roll_back_honest_training():
    fleet = Fleet(TrackingTask(simulator_gain=0.1), requires_margin=False)
    assert all(fleet.train_policy(1).rollback_version is None for _ in range(40))


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="votes-2: the check rates versions on the whole ranges"
)
def test_honest_off_center_fleet_is_not_rolled_back():
    assert simulate_honest_fleet(min_offset=0.2, max_offset=0.4, seed=2).rollback_count == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="margin-3: `unfiltered` only warns")
def test_unfiltered_job_is_refused_by_default():
    with pytest.raises(InputError):
        check_job_margin(load_scenario(None, ["learning.algorithm=unfiltered"]).job)
