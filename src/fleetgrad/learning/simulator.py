"""The learner's own simulator. Every result is a function of its arguments, so caching changes nothing."""

from functools import lru_cache

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.estimation.trajectories import collect_trajectories, run_episodes
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.network import compute_activations, split_layers

_STATE_COUNT = 2048
_STEP_COUNT = 3072
"""Of the episodes behind one set of gradients or returns."""
_PERTURBATION_PERIOD = 4
"""One state in this many gets unit noise, so that the metric covers states which the simulator lacks."""
_MIN_EPISODE_COUNT = 8
_MAX_EPISODE_COUNT = 128
_EPISODES_PER_MEMBER = 4
_CACHED_VERSION_COUNT = 32


class Simulator:
    def __init__(self, config: LearningConfig, basis: BlockBasis, task: Task) -> None:
        self._config, self.basis, self._task = config, basis, task
        self._episode_count = min(max(_STEP_COUNT // task.horizon, _MIN_EPISODE_COUNT), _MAX_EPISODE_COUNT)
        self.signal_ratio: float = (config.episodes_per_gradient / _EPISODES_PER_MEMBER) ** 0.5
        """The mean of an agent's normalized gradient over that of a member here, which has other episodes."""
        self.get_parameters = lru_cache(_CACHED_VERSION_COUNT)(basis.reconstruct)
        self.get_returns = lru_cache(_CACHED_VERSION_COUNT)(self._measure_returns)

    def _measure_returns(self, coefficients: Coefficients) -> FloatArray:
        """Return a policy's returns on episodes and exploration noise that are the same for every version.

        Without exploration, the return of a discrete policy can jump although its divergence is small.
        """
        indexes = np.arange(max(self._episode_count, 4 * _MIN_EPISODE_COUNT))
        batch = self._task.start_episodes("simulator", indexes, indexes)
        parameters, rng = self.get_parameters(coefficients), np.random.default_rng(0)
        episodes = run_episodes(self.basis.spec, parameters, batch, self._task.horizon, rng)
        return np.asarray(episodes.rewards.sum(axis=1, dtype=np.float64))

    def sample_activations(self, parameters: FloatArray, rng: np.random.Generator) -> list[FloatArray]:
        """Return the network's activations, observations first, on finite states that the policy visits."""
        batches: list[list[FloatArray]] = []
        state_count, episode_length = 0, float(self._task.horizon)
        while state_count < _STATE_COUNT // 2:
            member_count = max(int((_STATE_COUNT - state_count) / episode_length), _MIN_EPISODE_COUNT)
            members = rng.integers(2**31, size=member_count)
            episodes = collect_trajectories(
                self.basis.spec, parameters, self._task, members, rng, episode_count=1, population="simulator"
            )
            batches.append(episodes.list_active_activations())
            state_count += len(batches[-1][0])
            episode_length = len(batches[-1][0]) / member_count
        activations = [np.concatenate(layer) for layer in zip(*batches, strict=True)]
        finite_indexes = np.flatnonzero(np.isfinite(activations[0]).all(axis=1))
        if 2 * len(finite_indexes) < state_count:
            raise FloatingPointError("most of the simulator's observations are not finite")
        selected = rng.permutation(finite_indexes)[:_STATE_COUNT]
        activations = [layer[selected] for layer in activations]
        observations = activations[0][::_PERTURBATION_PERIOD]
        observations = observations + rng.standard_normal(observations.shape, np.float32)
        perturbed = compute_activations(split_layers(self.basis.spec, parameters), observations)
        for layer, values in zip(activations, perturbed, strict=True):
            layer[::_PERTURBATION_PERIOD] = values
        return activations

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
