import itertools
import math
from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.return_check import ReturnCheck
from fleetgrad.agent.return_estimator import ReturnEstimator
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault
from tests.agent.test_actor import BASIS, OBSERVATION, create_policy

POLICY = create_policy(1)


def run_episodes(actor, returns, policy=POLICY):
    """`returns` has each episode's (fallback, policy) return. Return 1 where the policy acted."""
    decisions = []
    for alternatives in returns:
        decisions.append(int(actor.select_action(policy, OBSERVATION) is not None))
        actor.record_reward(alternatives[decisions[-1]])
        actor.end_episode()
    return decisions


def create_returns(fallback_return, policy_return, episode_count):
    return np.add.outer(np.sin(np.arange(episode_count)), [fallback_return, policy_return])


@pytest.mark.parametrize("may_act_at_first", [True, False])
def test_actor_refuses_a_harmful_policy_until_a_trial_shows_its_repair(may_act_at_first):
    actor = Actor(BASIS, 4)
    run_episodes(actor, create_returns(-10, -7, 20), replace(POLICY, may_act=may_act_at_first))
    assert actor.source.activity == (
        DeviceActivity.LATEST_VERSION if may_act_at_first else DeviceActivity.OFF
    )
    assert run_episodes(actor, create_returns(-10, -30, 43)) == [1] * 3 + [0, 1] * 4 + [0] * 32
    assert actor.source.activity == DeviceActivity.REFUSING
    assert run_episodes(actor, create_returns(-10, -7, 12)) == [0, 1] * 4 + [1] * 4


@pytest.mark.parametrize("fallback_return", [-40, math.nan])
def test_lower_returns_cause_only_a_trial_unless_the_fallback_is_better(fallback_return):
    actor = Actor(BASIS, 0)
    assert run_episodes(actor, create_returns(-10, -7, 20)) == [1] * 20
    assert run_episodes(actor, create_returns(fallback_return, -30, 40)) == [1] * 3 + [0, 1] * 4 + [1] * 29


@pytest.mark.parametrize("missing_indexes", [[3], [10], [44], range(43, 51)], ids=str)
def test_missing_returns_do_not_end_the_refusal_of_a_harmful_policy(missing_indexes):
    actor, returns = Actor(BASIS, 0), create_returns(-10, -30, 83)
    run_episodes(actor, create_returns(-10, -7, 20))
    returns[missing_indexes] = math.nan
    assert run_episodes(actor, returns) == [1] * 3 + ([0, 1] * 4 + [0] * 32) * 2


def test_trial_without_returns_is_repeated():
    actor, returns = Actor(BASIS, 0), create_returns(-10, -30, 30)
    run_episodes(actor, create_returns(-10, -7, 20))
    returns[3:11] = math.nan
    assert run_episodes(actor, returns) == ([1] * 3 + [0, 1] * 4) * 2 + [0] * 8


def test_one_missing_observation_in_each_episode_does_not_end_the_check():
    actor, decisions = Actor(BASIS, 0), []
    run_episodes(actor, create_returns(-10, -7, 20))
    for alternatives in create_returns(-10, -30, 20):
        actor.select_action(POLICY, OBSERVATION * math.nan)
        actor.record_reward(0)
        decisions += run_episodes(actor, [alternatives])
    assert decisions == [1] * 3 + [0, 1] * 4 + [0] * 9


def run_two_step_episodes(missing_observations=(), missing_rewards=()):
    """The arguments contain (episode, step) indexes. The policy is harmful in step 1 from episode 0 on."""
    actor, decisions = Actor(BASIS, 0), []
    run_episodes(actor, create_returns(-10, -7, 20))
    for episode_index in range(83):
        is_policy_episode = False
        for step_index, rewards in enumerate([(-5, -4), (-5, -30)]):
            index = episode_index, step_index
            observation = OBSERVATION * (math.nan if index in missing_observations else 1)
            has_action = actor.select_action(POLICY, observation) is not None
            actor.record_reward(math.nan if index in missing_rewards else rewards[has_action])
            is_policy_episode |= has_action
        actor.end_episode()
        decisions.append(int(is_policy_episode))
    return decisions


@pytest.mark.parametrize(("episode_indexes", "step_index"), [(range(42, 52), 1), (range(83), 0)])
def test_partial_episodes_start_a_refusal_but_do_not_end_it(episode_indexes, step_index):
    decisions = run_two_step_episodes({(index, step_index) for index in episode_indexes})
    assert decisions == [1] * 3 + ([0, 1] * 4 + [0] * 32) * 2


@pytest.mark.parametrize(("name", "first_index"), [("missing_observations", 4), ("missing_rewards", 3)])
def test_first_trial_with_partial_episodes_is_repeated(name, first_index):
    decisions = run_two_step_episodes(**{name: {(index, 1) for index in range(first_index, 11, 2)}})
    assert decisions[:54] == ([1] * 3 + [0, 1] * 4) * 2 + [0] * 32


def assert_ended_cost_rise_hides_no_harm(missing_step_count):
    """Costs rise by half in episodes 60 to 99, and the policy is harmful from episode 140."""
    rng, check, decisions = np.random.default_rng(0), ReturnCheck(), []
    for index in range(260):
        decisions.append(check.allows_policy)
        acting_step_count = (24 - missing_step_count) * check.allows_policy
        cost = (0.3 if index < 140 else 0.45) * acting_step_count + 0.4 * (24 - acting_step_count)
        episode_return = rng.normal(-cost * (1.5 if 60 <= index < 100 else 1), 0.25)
        check.record_episode(episode_return, is_partial=0 < acting_step_count < 24)
    assert sum(decisions[140:]) <= 25


def test_ended_cost_rise_hides_no_harm_in_partial_episodes():
    assert_ended_cost_rise_hides_no_harm(missing_step_count=3)


@pytest.mark.parametrize("has_lucky_pair", [False, True])
def test_first_trial_without_fallback_returns_is_repeated(has_lucky_pair):
    actor, returns = Actor(BASIS, 0), create_returns(-10, -30, 83)
    run_episodes(actor, create_returns(-10, -7, 20))
    returns[:11, 0] = math.nan
    if has_lucky_pair:
        returns[3, 0] = -40
    assert run_episodes(actor, returns) == [1] * 3 + [0, 1] * 4 + [1] * 32 + [0, 1] * 4 + [0] * 32


def test_trial_without_fallback_returns_is_not_repeated_after_the_returns_recover():
    actor = Actor(BASIS, 0)
    run_episodes(actor, create_returns(math.nan, -7, 20))
    assert run_episodes(actor, create_returns(math.nan, -30, 38)).count(0) == 4
    assert all(run_episodes(actor, create_returns(math.nan, -7, 100)))


@pytest.mark.parametrize("episode_count", [100, 365, 1500])
def test_gradual_harm_is_refused(episode_count):
    means = np.pad(np.linspace((-2, -1), (-2, -10), episode_count), ((0, 32), (0, 0)), "edge")
    returns = np.random.default_rng(0).normal(means, 0.3)
    decisions = run_episodes(Actor(BASIS, 0), returns)
    assert "0" * 32 in "".join(map(str, decisions))


def test_stationary_returns_start_no_trial():
    assert all(run_episodes(Actor(BASIS, 0), np.random.default_rng(0).normal((-2, -1), 1, (2000, 2))))


@pytest.mark.parametrize("is_partial", [False, True])
def test_seasons_cause_no_refusal_of_a_slightly_better_policy(is_partial):
    means = np.add.outer(1.5 * np.cos(2 * np.pi * np.arange(365) / 365), [-3.3, -3])
    for seed in range(20):
        check, decisions = ReturnCheck(), []
        for alternatives in np.random.default_rng(seed).normal(means, 0.3):
            decisions.append(int(check.allows_policy))
            check.record_episode(alternatives[decisions[-1]], is_partial)
        assert "00" not in "".join(map(str, decisions)) and sum(decisions) >= 335


@pytest.mark.parametrize("episode_count", [20, 40, 60])
@pytest.mark.parametrize("fallback_return", [-6, -9])
def test_decline_that_continues_after_a_won_trial_is_refused(episode_count, fallback_return):
    means = np.linspace((fallback_return, -1), (fallback_return, -10), episode_count)
    returns = np.random.default_rng(0).normal(np.pad(means, ((64, 120), (0, 0)), "edge"), 0.3)
    assert sum(run_episodes(Actor(BASIS, 0), returns)[-40:]) == 4


def test_gradual_harm_is_refused_with_one_complete_pair_per_trial():
    check, fallback_count, decisions = ReturnCheck(), 0, ""
    for policy_return in np.linspace(0, -20, 200):  # the moving standard deviation is 1 to 3
        decisions += str(int(check.allows_policy))
        fallback_count += not check.allows_policy
        fallback_return = policy_return + 4 if fallback_count % 4 == 0 else math.nan
        check.record_episode(policy_return if check.allows_policy else fallback_return)
    assert "0" * 32 in decisions


def run_with_missing_rewards(means, seed, step_weights):
    """Each reward is missing with probability 0.03. `step_weights` divides the return among the steps."""
    actor, rng, decisions = Actor(BASIS, 0), np.random.default_rng(seed), []
    for alternatives in rng.normal(means, 0.3):
        for weight in step_weights:
            has_action = int(actor.select_action(POLICY, OBSERVATION) is not None)
            if rng.random() >= 0.03:
                actor.record_reward(weight * alternatives[has_action])
        actor.end_episode()
        decisions.append(has_action)
    return decisions


@pytest.mark.slow
@pytest.mark.parametrize("step_weights", [np.full(24, 1 / 24), np.eye(24)[-1]], ids=["dense", "sparse"])
def test_gradual_harm_is_refused_with_missing_rewards_until_its_repair(step_weights):
    means = np.pad(np.linspace((-3, -1), (-3, -3.9), 150), ((150, 465), (0, 0)), "edge")
    means[-100:, 1] = -1
    decisions = np.array([run_with_missing_rewards(means, seed, step_weights) for seed in range(10)])
    assert decisions[:, 300:-100].mean() < 0.15  # a permanent refusal has 0.1
    assert decisions[:, -20:].all()


def test_missing_reward_is_imputed_only_from_recent_episodes_of_equal_length():
    estimator = ReturnEstimator()
    episodes = [[2, 2, -9], [1, 1, 5, 5], *[[2, 2, math.nan]] * 8, [2, math.nan, 0], [math.nan, math.nan, 0]]
    expected = [-5, 12, *[-5] * 7, 6, 4, math.nan]  # 6 has the median of the other rewards
    np.testing.assert_array_equal(
        [estimator.add_episode(rewards, True).value for rewards in episodes], expected
    )


def run_steps(actor, returns, missing_index, records_nan=True, step_counts=(6,)):
    """Like `run_episodes`, but the return is divided among steps, of which `missing_index` has no reward."""
    decisions = []
    for alternatives, step_count in zip(returns, itertools.cycle(step_counts)):
        for step_index in range(step_count):
            has_action = int(actor.select_action(POLICY, OBSERVATION) is not None)
            if step_index != missing_index % step_count:
                actor.record_reward(alternatives[has_action] / step_count)
            elif records_nan:
                actor.record_reward(math.nan)
        actor.end_episode()
        decisions.append(has_action)
    return decisions


@pytest.mark.parametrize("step_counts", [(6,), range(6, 13)], ids=["fixed", "variable"])
@pytest.mark.parametrize(("missing_index", "records_nan"), [(2, True), (-1, False)])
def test_reward_that_every_episode_lacks_does_not_disable_the_check(missing_index, records_nan, step_counts):
    actor, arguments = Actor(BASIS, 0), (missing_index, records_nan, step_counts)
    assert all(run_steps(actor, create_returns(-10, -7, 20), *arguments))
    assert run_steps(actor, create_returns(-10, -30, 43), *arguments) == [1] * 3 + [0, 1] * 4 + [0] * 32
    assert run_steps(actor, create_returns(-10, -7, 50), *arguments) == [0, 1] * 4 + [1] * 42


@pytest.mark.parametrize(("step_count", "records_nan"), [(24, True), (24, False), (1, False)])
def test_reward_that_every_episode_lacks_is_a_fault_until_its_repair(step_count, records_nan):
    actor, faults = Actor(BASIS, 4), []
    for alternatives in create_returns(-10, -7, 10):
        run_steps(actor, [alternatives], -1, records_nan, [step_count])
        faults.append(actor.source.fault)
    assert faults == [DeviceFault.NONE] * 7 + [DeviceFault.INVALID_REWARD] * 3
    assert not actor.source.has_gradient(1)
    run_episodes(actor, create_returns(-10, -7, 8))
    assert (actor.source.fault, actor.source.has_gradient(1)) == (DeviceFault.NONE, True)


def test_imputed_reward_follows_a_shift_of_the_other_rewards():
    estimator = ReturnEstimator()
    estimator.add_episode([-1, -2, -1, -5], True)
    assert estimator.add_episode([-11, -12, -11, math.nan], True) == (-49, False)


@pytest.mark.parametrize("outlier", [1e9, -1e9])
def test_outlier_is_not_imputed_if_another_episode_has_the_reward(outlier):
    estimator = ReturnEstimator()
    estimator.add_episode([-1, -2, -1, -5], True)
    estimator.add_episode([-1, -2, -1, outlier], True)
    assert estimator.add_episode([-1, -2, -1, math.nan], True) == (-9, False)


OUTLIERS, OVERFLOWING_OUTLIERS = [300, -300, 1e9, -1e9], [1e200, -1e200]
EPISODE_COUNTS = [(9, 0), (40, 0), (40, 40)]


def run_check(returns, reference_count=0):
    """The device has no permission to act in the first `reference_count` episodes, which give no decision."""
    check, decisions = ReturnCheck(), []
    for fallback_return in returns[:reference_count, 0]:
        check.record_reference(fallback_return)
    for alternatives in returns[reference_count:]:
        decisions.append(int(check.allows_policy))
        check.record_episode(alternatives[decisions[-1]])
    return decisions


def assert_outlier_hides_no_harm(outlier, good_count, reference_count):
    for outlier_index in range(good_count + 60):
        returns = np.vstack([create_returns(-10, -7, good_count), create_returns(-10, -30, 120)])
        returns[outlier_index] = outlier
        decisions = run_check(returns, reference_count)[-120:]
        assert sum(decisions) <= 25, outlier_index  # 15 without the outlier
        assert sum(decisions[-40:]) <= 7, outlier_index


def assert_outlier_causes_no_refusal(outlier):
    for outlier_index in range(70):
        returns = np.vstack([create_returns(-10, -7, 40), create_returns(-40, -30, 80)])
        returns[outlier_index] = outlier
        assert sum(run_check(returns)) >= 110, outlier_index  # two trials leave 112


def assert_outlier_hides_no_decline(outlier):
    means = np.pad(np.linspace((-6, -1), (-6, -10), 40), ((64, 120), (0, 0)), "edge")
    for outlier_index in range(64, 104):
        returns = np.random.default_rng(0).normal(means, 0.3)
        returns[outlier_index] = outlier
        assert sum(run_check(returns)[-40:]) == 4, outlier_index


@pytest.mark.parametrize("outlier", OVERFLOWING_OUTLIERS)
def test_return_that_would_overflow_the_variance_counts_as_missing(outlier):
    for good_count, reference_count in EPISODE_COUNTS:
        assert_outlier_hides_no_harm(outlier, good_count, reference_count)
    assert_outlier_causes_no_refusal(outlier)
    assert_outlier_hides_no_decline(outlier)


@pytest.mark.parametrize("outlier", OUTLIERS + OVERFLOWING_OUTLIERS)
def test_outlier_refuses_a_good_policy_only_in_a_trial_and_until_the_next(outlier):
    for outlier_index in range(70):
        returns = np.vstack([create_returns(-10, -7, 40), create_returns(-40, -30, 80)])
        returns[outlier_index] = outlier
        decisions = run_check(returns)
        # Two trials leave 112, and a refusal between them 80.
        assert sum(decisions) >= (80 if 43 <= outlier_index < 51 else 110), outlier_index
        assert all(decisions[-29:]), outlier_index


def run_profile(actor, returns, weights, missing_steps=(), policy=POLICY):
    """`weights` divides a return among the steps. The fallback lacks the rewards of `missing_steps`."""
    decisions = []
    for alternatives in returns:
        for step_index, weight in enumerate(weights):
            has_action = int(actor.select_action(policy, OBSERVATION) is not None)
            if has_action or step_index not in missing_steps:
                actor.record_reward(weight * alternatives[has_action])
        actor.end_episode()
        decisions.append(has_action)
    return decisions


def assert_earlier_season_hides_no_harm(good_count, incomplete_count, weights):
    actor, returns = Actor(BASIS, 0), create_returns(-20, -30, 83)
    run_profile(actor, create_returns(-600, -600, 4), [0.6, 0.1, 0.1, 0.1, 0.1], (), None)
    assert all(run_profile(actor, create_returns(-20, -10, good_count), weights))
    decisions = run_profile(actor, returns[:incomplete_count], weights, [0])
    decisions += run_profile(actor, returns[incomplete_count:], weights)
    assert decisions == [1] * 3 + ([0, 1] * 4 + [0] * 32) * 2


@pytest.mark.parametrize("incomplete_count", [4, 11, 83])
@pytest.mark.parametrize("weights", [[0.2] * 5, [0, 0.05, 0.05, 0.1, 0.8]], ids=["flat", "peak"])
def test_fallback_rewards_of_another_season_do_not_hide_a_harmful_policy(incomplete_count, weights):
    # After 400 episodes, the returns of -600 no longer dominate the moving variance.
    assert_earlier_season_hides_no_harm(400, incomplete_count, weights)


def test_reward_that_only_the_policy_has_makes_the_fourth_fallback_estimate_partial():
    estimator = ReturnEstimator()
    estimator.add_episode([-1, -2, -5], is_policy=True)
    estimates = [estimator.add_episode([-1, -2, math.nan], is_policy=False) for _ in range(4)]
    assert estimates == [(-8, False)] * 3 + [(-8, True)]


def create_event_returns(policy_gains, seasonal_drop):
    """Return 20 seeds' (fallback, policy) returns of 425 days. `seasonal_drop` applies from day 60."""
    returns = np.random.default_rng(0).normal(-2, 0.1, (20, 425, 2))
    returns[:, 60:] -= seasonal_drop
    returns[:, :, 1] += policy_gains
    return returns


@pytest.mark.parametrize("weekday_offset", range(7))
def test_policy_that_harms_on_three_days_a_week_is_refused(weekday_offset):
    days = np.arange(425)
    returns = create_event_returns(0.2 - 5 * ((days >= 60) & ((days + weekday_offset) % 7 < 3)), 0)
    assert np.mean([run_check(rows)[60:] for rows in returns]) < 0.15


@pytest.mark.parametrize("seasonal_drop", [6, 0.8])
@pytest.mark.parametrize(
    ("is_event", "min_share"),
    [(np.arange(425) % 7 == 0, 0.95), (np.random.default_rng(1).random((20, 425)) < 1 / 7, 0.8)],
    ids=["weekly", "random"],
)
def test_policy_that_gains_only_on_event_days_keeps_acting(is_event, min_share, seasonal_drop):
    returns = create_event_returns(4 * is_event - 0.2, seasonal_drop)
    assert np.mean([run_check(rows)[60:] for rows in returns]) > min_share


def test_trial_with_equal_returns_does_not_end_a_refusal():
    returns = np.repeat([(0.0, 1.0), (0.0, -1.0), (0.0, 0.0)], [20, 11, 80], axis=0)
    assert run_check(returns)[31:] == ([0] * 32 + [0, 1] * 4) * 2


def measure_sparse_policy_share(reward_indexes, missing_fraction):
    """Only `reward_indexes` have rewards. Return the policy's share of the days after it becomes harmful."""
    decisions = []
    for seed in range(10):
        rng, estimator, check = np.random.default_rng(seed), ReturnEstimator(), ReturnCheck()
        for day in range(425):
            is_policy, rewards = check.allows_policy, np.zeros(rng.integers(8, 25))
            episode_return = rng.normal(10, 0.3) + is_policy * (1 if day < 60 else -1)
            rewards[reward_indexes] = episode_return / len(reward_indexes)
            rewards[rng.random(len(rewards)) < missing_fraction] = math.nan
            check.record_episode(*estimator.add_episode(rewards.tolist(), is_policy))
            decisions += [is_policy] * (day >= 60)
    return np.mean(decisions)


@pytest.mark.parametrize("reward_index", [0, -1])
def test_harmful_policy_is_refused_with_missing_sparse_rewards(reward_index):
    assert measure_sparse_policy_share([reward_index], 0.05) < 0.2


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
    assert np.mean([run_check(rows)[60:] for rows in returns]) > min_share


def test_policy_that_gains_on_a_monthly_event_keeps_acting_through_the_seasons():
    days = np.arange(425)
    returns = np.random.default_rng(0).normal(-2 - 2 * np.sin(days / 58)[:, None], 0.1, (200, 425, 2))
    returns[:, :, 1] += 8 * (days % 30 == 0) - 0.2
    assert np.mean([run_check(rows)[60:] for rows in returns]) > 0.95
