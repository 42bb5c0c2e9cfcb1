import math
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.agent.return_check import THRESHOLD, ReturnCheck
from tests.agent.returns import create_event_returns, create_returns, measure_policy_share, run_check

OUTLIERS = [300, -300, 1e9, -1e9, 1e200, -1e200]
exact_returns = st.integers(-(2**30), 2**30).map(lambda value: value / 16)


@given(
    st.lists(st.tuples(st.floats() | exact_returns, st.floats() | exact_returns), max_size=20),
    st.integers(1, 15),
    st.tuples(st.floats(0, 50), st.floats(0, 50)),
    st.lists(st.tuples(exact_returns, exact_returns), min_size=2, max_size=2),
    st.booleans(),
)
def test_expected_multiplier_is_at_most_one_unless_the_fallback_is_better(
    history, repeat_count, evidence, arms, follows_clear_loss
):
    check, returns_by_arm, results = ReturnCheck(0), sorted(arms, key=sum), []
    for alternatives in history * repeat_count:
        check.record_episode(alternatives[check.allows_policy])
    check = ReturnCheck(0, history=check.history, evidence=list(evidence), interval=0)
    check.follows_clear_loss = follows_clear_loss
    check.record_episode(math.nan)
    assert check.pair_arm is not None
    for first_arm in (False, True):
        branch = replace(check, pair_arm=first_arm)
        for index in range(2):
            branch.record_episode(returns_by_arm[branch.allows_policy][index])
        results.append(branch.evidence)
    assert (
        np.mean(results, axis=0) <= np.maximum(np.add(evidence, follows_clear_loss), 1) * (1 + 1e-12)
    ).all()
    assert np.min(results) > 0


@pytest.mark.parametrize("has_seed", [False, True])
def test_order_of_a_pair_is_a_fair_coin_across_devices(has_seed):
    returns = np.random.default_rng(0).normal(0, not has_seed, (400, 46, 2))
    decisions = [run_check(rows, seed=index * has_seed)[-1] for index, rows in enumerate(returns)]
    assert np.mean(decisions) == pytest.approx(0.5, abs=0.075)  # three standard errors


@pytest.mark.parametrize(
    "values",
    [-(1.5 ** np.arange(400)), np.arange(400) % 2, np.random.default_rng(0).standard_cauchy(400).cumsum()],
    ids=["accelerating_decline", "alternating", "random_walk"],
)
def test_false_refusals_are_rarer_than_the_threshold_under_drift(values):
    refusal_count = pair_count = 0
    for seed in range(20):
        check = ReturnCheck(seed)
        for value in values:
            pair_count += not check.allows_policy
            check.record_episode(value)
            if check.is_refused:
                refusal_count += 1
                break
    assert THRESHOLD * refusal_count < pair_count


def test_good_policy_loses_one_episode_in_47():
    assert run_check([(-10, -7)] * 470).count(0) == 10


@pytest.mark.parametrize(("fallback_return", "max_count"), [(-40, 4), (math.nan, 12)])
def test_lower_returns_cause_no_refusal_unless_the_fallback_is_better(fallback_return, max_count):
    decisions = run_check(np.vstack([create_returns(-10, -7, 20), create_returns(fallback_return, -30, 36)]))
    assert decisions[:21] == [1] * 21 and 1 <= decisions.count(0) <= max_count


def test_policy_that_is_harmful_from_the_start_is_refused():
    assert sum(run_check(create_returns(-10, -13, 180))[80:]) <= 4


def test_equal_returns_do_not_end_a_refusal():
    returns = np.repeat([(0.0, 1.0), (0.0, -1.0), (0.0, 0.0)], [20, 20, 80], axis=0)
    check = ReturnCheck(0)
    for index, alternatives in enumerate(returns):
        check.record_episode(alternatives[int(check.allows_policy)])
        assert check.is_refused or index < 40


@pytest.mark.parametrize(
    "missing_indexes",
    [[3], [10], [44], range(3, 11), range(43, 51), (range(11), 0), (range(20, 83), 1)],
    ids=str,
)
def test_missing_returns_do_not_hide_a_harmful_policy(missing_indexes):
    returns = create_returns(-10, -30, 120)
    returns[missing_indexes] = math.nan
    assert sum(run_check(np.vstack([create_returns(-10, -7, 20), returns]))[-34:]) <= 2


@pytest.mark.parametrize("episode_count", [20, 40, 60, 100, 365, 1500])
@pytest.mark.parametrize("fallback_return", [-2, -6, -9])
def test_gradual_harm_is_refused(episode_count, fallback_return):
    means = np.linspace((fallback_return, -1), (fallback_return, -10), episode_count)
    returns = np.random.default_rng(0).normal(np.pad(means, ((64, 120), (0, 0)), "edge"), 0.3)
    assert sum(run_check(returns)[-40:]) <= 4


def test_gradual_harm_is_refused_with_half_of_the_returns_missing():
    means = np.pad(np.linspace((-3, -1), (-3, -3.9), 150), ((150, 365), (0, 0)), "edge")
    rng = np.random.default_rng(0)
    returns = rng.normal(means, 0.3, (20, *means.shape))
    returns[rng.random(returns.shape) < 0.5] = np.nan
    assert measure_policy_share(returns, 300) < 0.15


@pytest.mark.parametrize("step_weights", [np.full(24, 1 / 24), np.eye(24)[-1]], ids=["dense", "sparse"])
def test_gradual_harm_is_refused_with_missing_rewards_until_its_repair(step_weights):
    means = np.pad(np.linspace((-3, -1), (-3, -3.9), 150), ((150, 465), (0, 0)), "edge")
    means[-100:, 1], rng = -1, np.random.default_rng(0)
    rewards = np.multiply.outer(rng.normal(means, 0.3, (10, *means.shape)), step_weights)
    rewards[rng.random(rewards.shape) < 0.03] = math.nan
    decisions = np.array([run_check(rows) for rows in rewards.tolist()])
    assert decisions[:, 300:-100].mean() < 0.15
    assert decisions[:, -20:].sum(axis=1).min() >= 19


@pytest.mark.parametrize("missing_fraction", [0.05, 0.1])
@pytest.mark.parametrize("reward_indexes", [[-4, -3, -2, -1], [0], [-1], None], ids=str)
def test_harmful_policy_is_refused_with_missing_rewards_in_few_steps(reward_indexes, missing_fraction):
    """If `reward_indexes` is None, one random step has the reward."""
    rng = np.random.default_rng(0)

    def draw_rewards(mean):
        rewards = np.zeros(rng.integers(8, 25))
        indexes = reward_indexes or [rng.integers(len(rewards))]
        rewards[indexes] = rng.normal(mean, 0.3) / len(indexes)
        return np.where(rng.random(len(rewards)) < missing_fraction, math.nan, rewards)

    policy_means = np.repeat([11, 9], [60, 365])
    returns = [[(draw_rewards(10), draw_rewards(mean)) for mean in policy_means] for _ in range(10)]
    assert measure_policy_share(returns) < 0.2


@pytest.mark.parametrize("incomplete_count", [4, 11, 83])
@pytest.mark.parametrize("weights", [[0.2] * 5, [0, 0.05, 0.05, 0.1, 0.8]], ids=["flat", "peak"])
def test_earlier_season_and_gaps_of_the_fallback_do_not_hide_a_harmful_policy(incomplete_count, weights):
    returns = [create_returns(-600, -600, 4), create_returns(-20, -10, 40), create_returns(-20, -30, 83)]
    rewards = np.multiply.outer(np.vstack(returns), weights)
    rewards[44 : 44 + incomplete_count, 0, 0] = math.nan
    assert sum(run_check(rewards, 4)[40:]) <= 11


@pytest.mark.parametrize("acting_step_count", [24, 21])
def test_ended_cost_rise_hides_no_harm(acting_step_count):
    indexes = np.arange(260)[:, None]
    costs = 0.4 * 24 + acting_step_count * np.where(indexes < 140, [0, -0.1], [0, 0.05])
    returns = np.random.default_rng(0).normal(
        -costs * np.where((indexes >= 60) & (indexes < 100), 1.5, 1), 0.25
    )
    assert sum(run_check(returns)[140:]) <= 25


def test_seasons_cause_no_refusal_of_a_slightly_better_policy():
    means = np.add.outer(1.5 * np.cos(2 * np.pi * np.arange(365) / 365), [-3.3, -3])
    for seed in range(20):
        decisions = run_check(np.random.default_rng(seed).normal(means, 0.3))
        assert "000" not in "".join(map(str, decisions)) and sum(decisions) >= 335


@pytest.mark.parametrize("outlier", OUTLIERS)
@pytest.mark.parametrize(("good_count", "reference_count"), [(9, 0), (40, 0), (40, 40)])
def test_outlier_in_any_episode_does_not_hide_a_harmful_policy(outlier, good_count, reference_count):
    for outlier_index in range(good_count + 60):
        returns = np.vstack([create_returns(-10, -7, good_count), create_returns(-10, -30, 120)])
        returns[outlier_index] = outlier
        decisions = run_check(returns, reference_count)[-120:]
        assert sum(decisions) <= 25, outlier_index
        assert sum(decisions[-40:]) <= 7, outlier_index


@pytest.mark.parametrize("outlier", OUTLIERS)
def test_outlier_in_any_episode_does_not_refuse_a_good_policy(outlier):
    for outlier_index in range(70):
        returns = np.vstack([create_returns(-10, -7, 40), create_returns(-40, -30, 80)])
        returns[outlier_index] = outlier
        assert sum(run_check(returns)) >= 110, outlier_index


@pytest.mark.parametrize("outlier", OUTLIERS)
def test_outlier_does_not_hide_the_rest_of_a_decline(outlier):
    means = np.pad(np.linspace((-6, -1), (-6, -10), 40), ((64, 120), (0, 0)), "edge")
    for outlier_index in range(64, 104):
        returns = np.random.default_rng(0).normal(means, 0.3)
        returns[outlier_index] = outlier
        assert sum(run_check(returns)[-40:]) <= 4, outlier_index


@pytest.mark.parametrize("outlier", [300, 1e9, -1e9])
@pytest.mark.parametrize(
    ("outlier_indexes", "reference_count"),
    [([90, 95], 0), (range(3, 100, 25), 100), (range(4), 100), (range(40, 70), 100)],
    ids=str,
)
def test_repeated_outliers_do_not_hide_a_harmful_policy(outlier, outlier_indexes, reference_count):
    returns = np.vstack([create_returns(-10, -7, 100), create_returns(-10, -30, 50)])
    returns[outlier_indexes] = outlier
    assert sum(run_check(returns, reference_count)[-50:]) <= 11


@pytest.mark.parametrize("seed", range(8))
def test_two_plausible_outliers_do_not_hide_a_harmful_policy(seed):
    returns = np.vstack([create_returns(-10, -7, 40), create_returns(-10, -30, 43)])
    returns[[30, 35]] = 300
    assert sum(run_check(returns, seed=seed)[40:]) == 7


@pytest.mark.parametrize("outlier", [-300, -1e9])
@pytest.mark.parametrize("period", [7, 14])
@pytest.mark.parametrize("end_index", [100, 300])
def test_recurring_low_outliers_do_not_hide_that_a_policy_has_become_harmful(outlier, period, end_index):
    means = np.repeat([(-10, -7), (-10, -30)], [100, 200], axis=0)
    returns = np.random.default_rng(7).normal(means, 1, (period, 300, 2))
    for offset, rows in enumerate(returns):
        rows[offset:end_index:period] = outlier
    assert measure_policy_share(returns, 100) < 0.4


@pytest.mark.parametrize("outlier", [-300, -1e9])
@pytest.mark.parametrize(("period", "max_share"), [(4, 0.33), (5, 0.26)])
def test_frequent_low_outliers_hide_harm_no_longer_than_in_release_0_7_0(outlier, period, max_share):
    """`max_share` is the lowest that the check of release 0.7.0 had on such returns."""
    means = np.repeat([(-10, -7), (-10, -30)], [140, 365], axis=0)
    returns = np.random.default_rng(11).normal(means, 0.7, (20, 505, 2))
    for offset, rows in enumerate(returns):
        rows[40 + offset :: period] = outlier
    assert measure_policy_share(returns, 140) < max_share


@pytest.mark.parametrize("weekday_offset", range(7))
def test_policy_that_harms_on_three_days_a_week_is_refused(weekday_offset):
    days = np.arange(425)
    returns = create_event_returns(0.2 - 5 * ((days >= 60) & ((days + weekday_offset) % 7 < 3)), 0)
    assert measure_policy_share(returns) < 0.15


@pytest.mark.parametrize("weekday_offset", range(7))
def test_policy_that_harms_on_three_days_a_week_from_the_start_is_refused(weekday_offset):
    """No drop starts a pair, so the periodic pairs must not always fall on the same weekdays."""
    returns = create_event_returns(0.2 - 5 * ((np.arange(425) + weekday_offset) % 7 < 3), 0)
    assert measure_policy_share(returns, 200) < 0.1


@pytest.mark.parametrize("seed", range(8))
def test_clear_harm_acts_in_seven_episodes_before_its_refusal(seed):
    decisions = run_check(np.vstack([create_returns(-10, -7, 20), create_returns(-10, -30, 83)]), seed=seed)
    assert (sum(decisions[20:63]), sum(decisions[63:])) == (7, 1)


@pytest.mark.parametrize("period", [7, 21])
def test_policy_that_removes_a_recurring_cost_keeps_acting(period):
    """Wrong rewards in the fallback's first 100 episodes, and a harmful policy, give the same input."""
    returns = create_returns(-10, -30, 150)
    returns[3::period, 0] = -1e9
    assert "000" not in "".join(map(str, run_check(returns, 100)))


@pytest.mark.parametrize("period", [7, 21])
def test_recurring_wrong_rewards_that_are_recorded_as_missing_do_not_delay_a_refusal(period):
    returns = np.vstack([create_returns(-10, -7, 100), create_returns(-10, -30, 43)])
    returns[3:100:period] = math.nan
    assert sum(run_check(returns, 100)) == 7


@pytest.mark.parametrize("seasonal_drop", [6, 0.8])
@pytest.mark.parametrize(
    ("is_event", "min_share"),
    [(np.arange(425) % 7 == 0, 0.95), (np.random.default_rng(1).random((20, 425)) < 1 / 7, 0.8)],
    ids=["weekly", "random"],
)
def test_policy_that_gains_only_on_event_days_keeps_acting(is_event, min_share, seasonal_drop):
    returns = create_event_returns(4 * is_event - 0.2, seasonal_drop)
    assert measure_policy_share(returns) > min_share


@pytest.mark.parametrize(
    ("quiet_return", "noise", "event_return", "event_gain", "event_probability", "min_share"),
    [
        (-0.02, 0.005, 0, 8, 0.05, 0.9),
        (0, 0.001, 0, 8, 0.05, 0.9),
        (0, 0.001, 0, 8, 1 / 7, 0.95),
        (-2, 0.1, -10, 6, 0.05, 0.75),
    ],
)
def test_policy_that_gains_on_rare_events_keeps_acting_after_a_small_seasonal_drop(
    quiet_return, noise, event_return, event_gain, event_probability, min_share
):
    rng = np.random.default_rng(0)
    returns = rng.normal([quiet_return, quiet_return - 2 * noise], noise, (100, 425, 2))
    returns[:, 60:] -= 8 * noise
    returns[rng.random((100, 425)) < event_probability] += [event_return, event_return + event_gain]
    assert measure_policy_share(returns) > min_share


@pytest.mark.slow
def test_policy_that_gains_on_a_monthly_event_keeps_acting_through_the_seasons():
    days = np.arange(425)
    returns = np.random.default_rng(0).normal(-2 - 2 * np.sin(days / 58)[:, None], 0.1, (200, 425, 2))
    returns[:, :, 1] += 8 * (days % 30 == 0) - 0.2
    assert measure_policy_share(returns) > 0.95
