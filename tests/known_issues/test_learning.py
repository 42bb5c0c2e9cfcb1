"""Open bugs of the learner."""

import pytest

from tests.learning.harness import Fleet, TrackingTask
from tests.learning.test_inventory_margin import SCENARIO_DIRECTORY, compute_gain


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
