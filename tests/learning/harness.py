"""A small task with a known optimum, and a fleet that trains on it without a coordinator."""

from dataclasses import dataclass, replace

import numpy as np

from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.estimation.hashing import derive_keys, derive_member_keys, draw_uniform
from fleetgrad.learning.defence.monitor import RECOVERY_VERSIONS
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.policy.coefficients import Coefficients

HORIZON = 4


class TrackingEpisodes:
    def __init__(self, observations, gain):
        self._observations, self._gain, self._step = observations, gain, 0

    def get_observations(self):
        return self._observations[self._step % HORIZON]

    def step(self, actions):
        targets = self._gain * self.get_observations()[:, 0]
        self._step += 1
        return -np.square(actions[:, 0] - targets), np.full(len(actions), self._step == HORIZON)


@dataclass
class TrackingTask:
    """The best action is half the first observation, for a return of zero. Action zero earns -1/3."""

    simulator_gain: float = 0.4
    simulator_spread: float = 1.0
    observation_names = ("target", "second", "third")
    action_size = 1
    action_kind = "continuous"
    horizon = HORIZON

    def start_episodes(self, population, member_indexes, episode_seeds):
        keys = derive_keys(derive_member_keys(0, population, member_indexes), episode_seeds)
        observations = draw_uniform(keys, 3 * HORIZON).reshape(HORIZON, 3, -1).mT.astype(np.float32)
        if population == "simulator":
            return TrackingEpisodes(observations * self.simulator_spread, self.simulator_gain)
        return TrackingEpisodes(observations, 0.5)


class GroupedTask(TrackingTask):
    """The second observation shows the group. A twentieth of the members need the opposite action."""

    def __init__(self, gains=(0.3, 0.7)):
        self.simulator_ranges = {"gain": gains}

    def start_episodes(self, population, member_indexes, episode_seeds):
        observations = super().start_episodes("fleet", member_indexes, episode_seeds)._observations
        is_rare = member_indexes % 20 == 19
        observations[..., 1] = 2 * is_rare
        fractions = draw_uniform(derive_member_keys(0, population, member_indexes), 1)[0]
        low, high = self.simulator_ranges["gain"]
        gains = low + (high - low) * (fractions + 1) / 2 if population == "simulator" else 0.5
        return TrackingEpisodes(observations, np.where(is_rare, -gains, gains))


class SparseEpisodes(TrackingEpisodes):
    def step(self, actions):
        finished = super().step(actions)[1]
        return self._gain * (actions[:, 0] > 0.7), finished


@dataclass
class SparseTask(TrackingTask):
    """An action above 0.7, as in 4% of version 0's episodes, earns `simulator_gain`. Others earn zero."""

    def start_episodes(self, population, member_indexes, episode_seeds):
        return SparseEpisodes(np.zeros((HORIZON, len(member_indexes), 3), np.float32), self.simulator_gain)


class Fleet:
    """Forty agents that all submit in every round."""

    def __init__(self, task=None, policy=None, seed=0, **settings):
        self.task, self.seed = task or TrackingTask(), seed
        self.config = LearningConfig(episodes_per_gradient=16, **settings)
        self.basis = create_basis(policy or PolicyConfig(hidden_sizes=(12, 12), block_count=4), self.task)
        self.versions = {0: Coefficients(self.basis.spec.block_size)}
        self.context = StepContext(0, 0, self, b"")
        self.rng = np.random.default_rng(seed)
        self.restart_learner()

    def restart_learner(self):
        self.learner = create_learner(self.config, self.basis, self.task, self.seed)

    def get_coefficients(self, version):
        return self.versions[version]

    def collect_batch(self, lag=0):
        version, members = max(self.context.parent_version - lag, min(self.versions)), np.arange(40)
        gradients = estimate_block_gradients(
            self.basis,
            self.basis.reconstruct(self.versions[version]),
            self.task,
            members,
            [[self.context.block_index]] * len(members),
            self.rng,
            episode_count=self.config.episodes_per_gradient,
            discount=self.config.discount,
        )
        return GradientBatch(np.concatenate(gradients), np.full(len(members), version), members, 10)

    def commit_step(self, result, rotation_rounds=1000):
        version, round_index = self.context.parent_version + 1, self.context.round_index + 1
        if result.rollback_version is not None:
            self.versions[version] = self.versions[result.rollback_version]
        elif result.pause_reason:
            self.context = replace(self.context, round_index=round_index)
            return
        else:
            self.versions[version] = self.versions[version - 1].add_deltas(
                {self.context.block_index: result.delta}
            )
        self.context = StepContext(
            version, round_index // rotation_rounds % 4, self, result.optimizer_state, round_index
        )

    def train_policy(self, round_count, *, lag=0, attack=None, adversary_count=8, rotation_rounds=1000):
        for _ in range(round_count):
            batch = self.collect_batch(lag)
            if attack:
                batch.gradients[:adversary_count] = attack(batch.gradients)
            self.learner.prepare_step(self.context)
            result = self.learner.compute_step(self.context, batch)
            self.commit_step(result, rotation_rounds)
        return result

    def train_with_random_weights(self):
        """Randomize each new version, and return the first result that is a rollback."""
        self.train_policy(1)
        intact = self.versions[self.context.parent_version]
        for _ in range(RECOVERY_VERSIONS + 1):
            deltas = self.rng.integers(-32, 33, (4, self.basis.spec.block_size), np.int32)
            self.versions[self.context.parent_version] = intact.add_deltas(dict(enumerate(deltas)))
            if (result := self.train_policy(1)).rollback_version is not None:
                return result
        raise AssertionError(f"no rollback after {RECOVERY_VERSIONS=}")

    def evaluate_return(self, version=None):
        parameters = self.basis.reconstruct(self.versions[version or self.context.parent_version])
        indexes = np.arange(500)
        return evaluate_returns(self.basis.spec, parameters, self.task, indexes, indexes).mean()

    def evaluate_gain(self, version=None):
        """Return 0 for the initial policy and 1 for the best one."""
        return 1 + 3 * self.evaluate_return(version)
