"""The learner's own simulator. Every result is a function of its arguments, so caching changes nothing."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.estimation.trajectories import collect_trajectories, run_episodes
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients

_STATE_COUNT = 2048
_STEP_COUNT = 3072
"""Of the episodes behind one set of gradients or returns."""
_PERTURBATION_PERIOD = 4
"""One state in this many gets unit noise, so that the metric covers states which the simulator lacks."""
_MIN_EPISODE_COUNT = 8
_MAX_EPISODE_COUNT = 128
_EPISODES_PER_MEMBER = 4
_CACHED_VERSION_COUNT = 32


class FixedEpisodes(NamedTuple):
    returns: FloatArray
    """NaN where the simulator's return is not finite."""
    observations: FloatArray
    episode_indexes: IntArray
    """The episode of each observation."""


class Simulator:
    def __init__(self, config: LearningConfig, basis: BlockBasis, task: Task) -> None:
        self._config, self.basis, self._task = config, basis, task
        self._episode_count = min(max(_STEP_COUNT // task.horizon, _MIN_EPISODE_COUNT), _MAX_EPISODE_COUNT)
        self.signal_ratio: float = (config.episodes_per_gradient / _EPISODES_PER_MEMBER) ** 0.5
        """The mean of an agent's normalized gradient over that of a member here, which has other episodes."""
        self.get_parameters = lru_cache(_CACHED_VERSION_COUNT)(basis.reconstruct)
        self.get_episodes = lru_cache(_CACHED_VERSION_COUNT)(self._run_fixed_episodes)

    def _run_fixed_episodes(self, coefficients: Coefficients) -> FixedEpisodes:
        """Run a policy on episodes and exploration noise that are the same for every version.

        Without exploration, the return of a discrete policy can jump although its divergence is small.
        """
        indexes = np.arange(max(self._episode_count, 4 * _MIN_EPISODE_COUNT))
        batch = self._task.start_episodes("simulator", indexes, indexes)
        parameters, rng = self.get_parameters(coefficients), np.random.default_rng(0)
        episodes = run_episodes(self.basis.spec, parameters, batch, self._task.horizon, rng)
        returns = episodes.rewards.sum(axis=1, dtype=np.float64)
        return FixedEpisodes(
            np.where(np.isfinite(returns), returns, np.nan),
            episodes.observations[episodes.active],
            np.nonzero(episodes.active)[0],
        )

    def sample_observations(self, parameters: FloatArray, rng: np.random.Generator) -> FloatArray:
        """Return finite observations that the policy visits, in a random order."""
        batches: list[FloatArray] = []
        state_count, episode_length = 0, float(self._task.horizon)
        while state_count < _STATE_COUNT // 2:
            member_count = max(int((_STATE_COUNT - state_count) / episode_length), _MIN_EPISODE_COUNT)
            members = rng.integers(2**31, size=member_count)
            episodes = collect_trajectories(
                self.basis.spec, parameters, self._task, members, rng, episode_count=1, population="simulator"
            )
            batches.append(episodes.observations[episodes.active])
            state_count += len(batches[-1])
            episode_length = len(batches[-1]) / member_count
        observations = np.concatenate(batches)
        finite_indexes = np.flatnonzero(np.isfinite(observations).all(axis=1))
        if 2 * len(finite_indexes) < state_count:
            raise FloatingPointError("most of the simulator's observations are not finite")
        observations = observations[rng.permutation(finite_indexes)[:_STATE_COUNT]]
        perturbed = observations[::_PERTURBATION_PERIOD]
        perturbed += rng.standard_normal(perturbed.shape, np.float32)
        return np.asarray(observations)

    def estimate_gradients(self, parameters: FloatArray, block_index: int, seed: int) -> FloatArray:
        """Return one row per member, zero if it is not finite. `seed` fixes members, episodes and noise."""
        rng = np.random.default_rng(seed)
        members = rng.integers(2**31, size=self._episode_count // _EPISODES_PER_MEMBER)
        blocks = estimate_block_gradients(
            self.basis,
            parameters,
            self._task,
            members,
            [[block_index]] * len(members),
            rng,
            episode_count=_EPISODES_PER_MEMBER,
            discount=self._config.discount,
            population="simulator",
        )
        rows = np.concatenate(blocks)
        rows[~np.isfinite(rows).all(axis=1)] = 0
        return rows
