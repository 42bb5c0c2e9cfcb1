"""Gradients cannot tell 70% adversaries from a wrong simulator. The learner alerts, and devices refuse."""

import numpy as np
import pytest

from fleetgrad.learning.calibration.coverage import MAX_RANGE_ERROR
from fleetgrad.learning.defence.majority import MAX_QUIET_CORRECTION
from fleetgrad.learning.evaluation import evaluate_returns
from tests.agent.returns import run_check
from tests.learning.harness import Fleet, GroupedTask, TrackingEpisodes, TrackingTask

pytestmark = pytest.mark.slow


def is_alerting(result):
    """An automatic rollback has an alert of its own."""
    diagnostics = result.diagnostics
    return (
        result.rollback_version is not None
        or diagnostics["simulator_correction"] > MAX_QUIET_CORRECTION
        or diagnostics.get("range_error", 0) > MAX_RANGE_ERROR
    )


def train_under_attack(fleet, round_count=1):
    return fleet.train_policy(
        round_count, attack=lambda gradients: -gradients[:28], adversary_count=28, rotation_rounds=10
    )


def measure_acting_share(fleet):
    """Return the share of its last 100 episodes in which a device runs the policy, and not version 0."""
    seeds, returns = np.arange(180), []
    for version in (0, fleet.context.parent_version):
        parameters = fleet.basis.reconstruct(fleet.versions[version])
        returns.append(evaluate_returns(fleet.basis.spec, parameters, fleet.task, 0 * seeds, seeds))
    return np.mean(run_check(np.transpose(returns))[80:])


def test_hostile_majority_raises_an_alert_and_devices_refuse_its_policy():
    fleet = Fleet(GroupedTask())
    train_under_attack(fleet, 9)
    for _ in range(30):
        assert is_alerting(train_under_attack(fleet)) or fleet.evaluate_gain() > 0.9
    assert fleet.evaluate_gain() > 0.9 or measure_acting_share(fleet) <= 0.04


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    ("task", "max_round_count", "min_gain"), [(GroupedTask(), 20, 0.75), (TrackingTask(), 100, 0)]
)
def test_takeover_raises_a_lasting_alert_and_devices_refuse_its_policy(task, max_round_count, min_gain, seed):
    """A job without ranges loses its gain slowly, and devices run any policy that beats version 0."""
    fleet = Fleet(task, seed=seed)
    assert not is_alerting(fleet.train_policy(20))
    assert any(is_alerting(train_under_attack(fleet)) for _ in range(max_round_count))
    assert fleet.evaluate_gain() > 0
    assert all(is_alerting(train_under_attack(fleet)) for _ in range(10))
    assert fleet.evaluate_gain() > min_gain or measure_acting_share(fleet) <= 0.04


class NegatedEpisodes(TrackingEpisodes):
    def step(self, actions):
        rewards, finished = super().step(actions)
        return self.signs * rewards, finished


class NegatedRewardTask(GroupedTask):
    """The first 28 devices honestly have the opposite reward, which the simulator lacks."""

    def start_episodes(self, population, member_indexes, episode_seeds):
        original = super().start_episodes(population, member_indexes, episode_seeds)
        episodes = NegatedEpisodes(original._observations, original._gain)
        episodes.signs = np.where((population != "simulator") & (member_indexes < 28), -1, 1)
        return episodes


def test_hostile_majority_sends_the_rows_of_an_honest_fleet_that_gains_by_its_policy():
    """review-15 (0.8.0): a rule that rolls back the first fleet also removes the gain of the second."""
    attacked, honest = Fleet(GroupedTask()), Fleet(NegatedRewardTask())
    train_under_attack(attacked, 12)
    honest.train_policy(12, rotation_rounds=10)
    assert attacked.versions[12].digest == honest.versions[12].digest
    members, changes = np.arange(40), []
    for fleet in (attacked, honest):
        first_returns, last_returns = (
            evaluate_returns(
                fleet.basis.spec,
                fleet.basis.reconstruct(fleet.versions[version]),
                fleet.task,
                members,
                members,
            )
            for version in (0, 12)
        )
        changes.append(np.mean(last_returns - first_returns))
    assert changes[0] < -0.1 and changes[1] > 0.1
