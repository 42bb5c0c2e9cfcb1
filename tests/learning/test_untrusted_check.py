"""Without a trusted simulator, a takeover and an honest fleet can give the learner the same inputs."""

import numpy as np
import pytest

from tests.learning.harness import Fleet, TrackingEpisodes, TrackingTask


class SignedEpisodes(TrackingEpisodes):
    def __init__(self, episodes, signs):
        super().__init__(episodes._observations, episodes._gain)
        self._signs = signs

    def step(self, actions):
        rewards, finished = super().step(actions)
        return self._signs * rewards, finished


def is_in_majority(member_indexes):
    return member_indexes % 40 < 28


class ChangedTask(TrackingTask):
    """The true reward of 70% of the fleet has the opposite sign. The simulator is unchanged."""

    def start_episodes(self, population, member_indexes, episode_seeds):
        episodes = super().start_episodes(population, member_indexes, episode_seeds)
        signs = np.where(is_in_majority(member_indexes), -1, 1).astype(np.float32)
        return episodes if population == "simulator" else SignedEpisodes(episodes, signs)


@pytest.mark.slow
def test_same_rows_are_a_harmful_takeover_or_useful_honest_training():
    attacked, honest = (Fleet(TrackingTask(simulator_gain=0), requires_margin=False) for _ in range(2))
    for fleet in (attacked, honest):
        fleet.train_policy(20)
    honest.task = ChangedTask(simulator_gain=0)
    for _ in range(40):
        attacked_batch, honest_batch = attacked.collect_batch(), honest.collect_batch()
        attacked_batch.gradients[is_in_majority(attacked_batch.agent_indexes)] *= -1
        np.testing.assert_array_equal(attacked_batch.gradients, honest_batch.gradients)
        result = honest.learner.compute_step(honest.context, honest_batch)
        for fleet in (attacked, honest):
            fleet.commit_step(result)
    assert attacked.evaluate_return() < attacked.evaluate_return(20) - 0.2
    assert honest.evaluate_return() > honest.evaluate_return(20) + 0.08
