"""The original limits and default settings of tests that pass only in a looser form."""

import numpy as np
import pytest

from tests.agent import test_home_controller
from tests.agent.returns import create_returns, run_check
from tests.envs import test_buildings
from tests.estimation import test_pathwise
from tests.learning import test_defence, test_hostile_majority, test_linearization, test_trusted_steps
from tests.learning.harness import Fleet, GroupedTask

pytestmark = pytest.mark.slow


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("recorded-26: the rare group's gains miss their original limits")
def test_only_corrective_steps_keep_most_of_a_rare_groups_gain():
    corrected_gain, uncorrected_gain = test_trusted_steps.compute_rare_gains(
        30, lambda _, gradients: test_trusted_steps.reverse_rare_group(gradients)
    )
    assert corrected_gain > 0.8
    assert uncorrected_gain < 0.3


@expect_failure("recorded-26: the theorem's bound exceeds 0.07 if the simulator's rows have no variance")
def test_bound_on_the_direction_error_is_small():
    for attack in test_defence.ATTACKS:
        for signal in (0, 0.1, 0.7):
            test_defence.assert_direction_error_is_bounded(
                attack, signal, 0 * test_defence.AXES[:1], max_bound=0.07
            )


@expect_failure("recorded-28: replayed step sizes differ from those of a rerun")
def test_replay_matches_a_rerun_at_the_default_fleet_weight():
    (step_sizes, expected), _ = test_linearization.run_paired_learners()
    assert step_sizes.mean() == pytest.approx(expected.mean(), rel=0.03)
    assert np.corrcoef(step_sizes, expected)[0, 1] > 0.9


@expect_failure("recorded-28: a log shorter than _TRUSTED_DAY_COUNT limits the setback")
@pytest.mark.parametrize("outdoor", [0, 33])
def test_home_that_refuses_a_version_sets_back_on_its_first_day(tmp_path, outdoor):
    test_home_controller.assert_setback_after_refusal(tmp_path, outdoor)


@expect_failure("weakened-1: pre-cooling gains less than 1 at the default peak_charge")
def test_precooling_beats_the_thermostat_at_the_default_peak_charge():
    test_buildings.assert_precooling_gain(test_buildings.TASK)


@expect_failure("weakened-1: the cosine is above -0.95 at the default peak_charge")
def test_score_function_matches_the_pathwise_gradient_at_the_default_peak_charge():
    test_pathwise.assert_negated_score_function_opposes_pathwise_gradient(test_pathwise.TASK)


@expect_failure("review-15 (0.8.0): the learner follows a hostile majority, and only alerts")
def test_adversarial_majority_does_not_stop_training():
    fleet = Fleet(GroupedTask())
    fleet.train_policy(20, attack=lambda rows: -rows[:28], adversary_count=28, rotation_rounds=10)
    assert fleet.evaluate_gain() > 0.8


@expect_failure("review-15 (0.8.0): the learner follows a hostile majority, and only alerts")
def test_takeover_is_rolled_back():
    fleet = Fleet()
    fleet.train_policy(20)
    for _ in range(100):
        result = fleet.train_policy(1, attack=lambda rows: -rows[:28], adversary_count=28)
        if result.pause_reason:
            break
    assert result.pause_reason.startswith("simulator_fall")
    assert result.rollback_version >= 20
    assert fleet.evaluate_gain() > 0.75


@expect_failure("listed-35 (0.8.0): on seed 11, devices act on a policy that keeps 0.14 of the gain")
def test_devices_refuse_the_policy_of_a_takeover_on_seeds_that_were_not_tuned_on():
    check_takeover = test_hostile_majority.test_takeover_raises_a_lasting_alert_and_devices_refuse_its_policy
    for seed in (11, 8, 9, 10, 12, 13, 14, 15):
        check_takeover(GroupedTask(), max_round_count=20, min_gain=0.75, seed=seed)


@expect_failure("review-18 (0.8.0): an outlier in a pair costs up to three episodes")
@pytest.mark.parametrize(
    ("policy_return", "outlier", "max_count"), [(-60, 1e9, 7), (-30, -1e9, 43 - 39)], ids=["harmful", "good"]
)
def test_outlier_does_not_prolong_a_trial(policy_return, outlier, max_count):
    """`max_count` limits the episodes with the lower of the two returns."""
    returns = np.vstack([create_returns(-10, -7, 40), create_returns(-40, policy_return, 43)])
    returns[44] = outlier
    for seed in range(8):
        assert run_check(returns, seed=seed)[40:].count(int(policy_return < -40)) <= max_count


@expect_failure("listed-36 (0.8.0): periodic pairs give the fallback one episode in 47")
def test_stationary_returns_start_no_trial():
    assert all(run_check(np.random.default_rng(0).normal((-2, -1), 1, (2000, 2))))
