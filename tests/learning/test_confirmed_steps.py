"""A long step needs the fleet's confirmation, so a pilot can overrule a wrong simulator."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.majority import compute_confirmed_share, compute_support_ratio
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.learning.optimizer.trust_region import MAX_UNCONFIRMED_DIVERGENCE
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.harness import Fleet, GroupedTask

ICE_STORE_PATH = Path(__file__).parents[2] / "scenarios" / "wrong_simulator" / "ice_store.toml"


def measure_first_divergence(negated_count):
    fleet = Fleet(GroupedTask())
    batch = fleet.collect_batch()
    signs = np.where(np.arange(40) < negated_count, np.float32(-1), np.float32(1))
    batch = replace(batch, gradients=signs[:, None] * batch.gradients)
    return fleet.learner.compute_step(fleet.context, batch).diagnostics["divergence"]


def test_step_that_half_of_the_rows_oppose_is_short_but_not_zero():
    assert 0.2 < measure_first_divergence(20) / MAX_UNCONFIRMED_DIVERGENCE < 2


def test_a_fifth_cannot_shorten_a_step_that_the_others_confirm():
    assert measure_first_divergence(8) > 0.8 * measure_first_divergence(0) > 5 * MAX_UNCONFIRMED_DIVERGENCE


@pytest.mark.parametrize(
    ("support", "member_support", "expected_ratio"),
    [(0.5, 0.3, 1), (0.1, 0.3, 0.5), (-0.2, 0.3, 0), (-0.2, 0.05, 1)],
)
def test_support_ratio_omits_each_members_own_part(support, member_support, expected_ratio):
    ratio = compute_support_ratio(np.full((9, 2), -support), np.full((9, 2), -member_support), 0.1)
    assert ratio == pytest.approx(expected_ratio)


@pytest.mark.parametrize(("direction", "expected_share"), [([3, 4], 0.6), ([-3, 4], 0), ([0, 0], 0)])
def test_only_earlier_rounds_confirm_the_step_of_a_majority(direction, expected_share):
    share = compute_confirmed_share(1.0, 1.0, np.array(direction), np.array([1.0, 0]))
    assert share == pytest.approx(expected_share)


def simulate_pilot(*overrides):
    overrides = ["fleet.online_count=50", "fleet.enrolled_count=50", *overrides]
    return simulate_scenario(load_scenario(ICE_STORE_PATH, overrides), 1).report


@pytest.mark.slow
def test_a_fifth_cannot_keep_a_wrong_simulator_in_control_of_a_pilot():
    """learner-1 (0.8.0)."""
    report = simulate_pilot("hours=0.2", "seed=7101", "fleet.attack=member_selection")
    assert report.mean_diagnostics["simulator_correction"] > 0.4


@pytest.mark.slow
def test_a_fifth_cannot_hold_a_pilot_below_version_0_for_an_hour():
    report = simulate_pilot("hours=1", "seed=7122", "fleet.attack=member_selection")
    assert report.final_return > report.curve[0].mean_return + 1


@pytest.mark.slow
def test_honest_pilot_overrules_a_wrong_simulator():
    """learner-2 (0.8.0)."""
    report = simulate_pilot("hours=0.5", "seed=7122")
    assert report.final_return > report.curve[0].mean_return


@pytest.mark.slow
def test_allowance_for_lag_does_not_end_the_correction_of_an_honest_pilot():
    """learner-3 (0.8.0). The encoding's noise is most of this task's rows. A right simulator gains 2.1."""
    report = simulate_pilot(
        "hours=0.5", "seed=8201", "environment.name=tests.learning.missing_effects:KilnTask"
    )
    assert report.final_return > report.curve[0].mean_return + 1.5
    assert report.mean_diagnostics["simulator_correction"] > 0.9


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_suspects_that_still_attack_do_not_reverse_a_recovery():
    """learner-5. A right simulator gains 2.08."""
    overrides = ["hours=1.5", "seed=512", "fleet.online_count=100", "fleet.enrolled_count=100"]
    overrides += ["environment.name=tests.learning.missing_effects:PumpTask", "evaluation.episode_count=400"]
    report = simulate_pilot(*overrides, "fleet.attack=member_selection")
    min_return = min(point.mean_return for point in report.curve if point.hours >= 1)
    assert min_return > report.curve[0].mean_return + 1.25


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_pilot_under_attack_is_above_version_0_from_hour_1():
    report = simulate_pilot(
        "hours=1.1", "seed=9102", "fleet.attack=member_selection", "evaluation.interval_rounds=4"
    )
    assert min(point.mean_return for point in report.curve if point.hours >= 1) > report.curve[0].mean_return


@pytest.mark.slow
def test_honest_minority_is_not_suspected_for_long():
    """learner-7."""
    overrides = ["hours=1.25", "seed=6305", "fleet.online_count=100", "fleet.enrolled_count=100"]
    overrides += ["fleet.attack=none", "environment.options.reversed_share=0.85"]
    report = simulate_scenario(load_scenario(ICE_STORE_PATH.with_stem("reversed_mixer"), overrides), 1).report
    (group,) = (group for group in report.groups if group.group == "direct_acting")
    assert group.final_return > -2.5


def test_removing_the_null_space_keeps_the_directions_that_change_actions():
    metric = Metric(np.diag(np.float32([100, 1, 0.001, 0])), damping=0.03)
    np.testing.assert_allclose(metric.remove_null_space(np.ones((1, 4))), [[1, 1, 0, 0]], atol=0.02)


@pytest.mark.slow
@pytest.mark.parametrize("task_name", ["KilnTask", "PumpTask"])
def test_attacked_pilot_has_most_of_the_gain_after_20_minutes(task_name):
    """margin-5 (0.8.0). A right simulator gains 2.1."""
    overrides = ["hours=0.34", "seed=9103", f"environment.name=tests.learning.missing_effects:{task_name}"]
    report = simulate_pilot(*overrides, "fleet.attack=member_selection")
    assert report.final_return > report.curve[0].mean_return + 1.5
