"""The pathwise gradients of some simulator members near one policy, without running its network again."""

from collections.abc import Sequence
from typing import NamedTuple, cast

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.episode_source import DifferentiableEpisodes, EpisodeSource, defines_derivatives
from fleetgrad.estimation.pathwise import compute_mean_gradients
from fleetgrad.estimation.trajectories import Trajectories, run_episodes
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import GaussianHead
from fleetgrad.policy.network import backpropagate, split_layers
from fleetgrad.policy.spec import PolicySpec

_MIN_HIDDEN_SIZE = 128
"""A narrower network is less linear in its parameters, and cheap to run again.

See journal/decisions/round-latency.md.
"""
_MAX_JACOBIAN_SIZE = 2**22
"""The float32 values that one linearization may keep."""


class Linearization(NamedTuple):
    """Episodes under one policy, and the derivatives of its outputs. The first axes are (episodes, steps)."""

    member_indexes: IntArray
    episode_seeds: IntArray
    observations: FloatArray
    outputs: FloatArray
    noise: FloatArray
    observation_jacobians: FloatArray
    block_jacobians: FloatArray
    weights: FloatArray
    """The derivative of the episode's return with respect to each mean action."""


def is_linearizable(spec: PolicySpec, task: EpisodeSource, episode_count: int) -> bool:
    return (
        getattr(task, "has_derivatives", False)
        and min(spec.hidden_sizes, default=0) >= _MIN_HIDDEN_SIZE
        and episode_count * task.horizon * spec.action_size * spec.block_size <= _MAX_JACOBIAN_SIZE
    )


def linearize_episodes(
    basis: BlockBasis,
    parameters: FloatArray,
    block_index: int,
    task: EpisodeSource,
    member_indexes: IntArray,
    rng: np.random.Generator,
) -> Linearization | None:
    """Run one episode per element of `member_indexes`, with the same draws as `estimate_gradients`.

    Return None if the episodes have no derivatives, or if one ends early: its length depends on the policy.
    """
    spec, seeds = basis.spec, rng.integers(2**31, size=len(member_indexes))
    batch = task.start_episodes("simulator", member_indexes, seeds)
    if not defines_derivatives(batch):
        return None
    episodes = run_episodes(spec, parameters, batch, task.horizon, rng)
    if episodes.active.sum() < len(seeds) * task.horizon:
        return None
    layers, activations = split_layers(spec, parameters), episodes.list_active_activations()
    outputs = episodes.activations[-1]
    term_deltas = [
        backpropagate(layers, activations, np.tile(unit, (len(activations[0]), 1)))
        for unit in np.eye(spec.action_size)
    ]
    observation_jacobians = np.stack([deltas[0] @ layers[0][:-1].T for deltas in term_deltas], axis=1)
    observation_jacobians = observation_jacobians.reshape(*outputs.shape, -1)
    feedback = GaussianHead.compute_slopes(outputs)[..., None] * observation_jacobians
    block_jacobians = [basis.project_samples(activations, deltas, block_index) for deltas in term_deltas]
    return Linearization(
        member_indexes,
        seeds,
        episodes.observations,
        outputs,
        episodes.samples - GaussianHead.compute_means(outputs),
        observation_jacobians,
        np.stack(block_jacobians, axis=1).reshape(*outputs.shape, -1),
        compute_mean_gradients(cast(DifferentiableEpisodes, batch), episodes, feedback),
    )


class EpisodeReplay:
    """Replays episodes with a network whose output is linear in the observation and in the active block.

    The environment is not approximated, so the gradients change as in the Gauss-Newton method. Only the
    network's second derivatives are omitted.
    """

    def __init__(
        self, task: EpisodeSource, parts: Sequence[Linearization], episode_count: int, action_std: float
    ) -> None:
        """Each member has `episode_count` consecutive episodes in `parts`."""
        self._task, self._episodes = task, Linearization._make(map(np.concatenate, zip(*parts, strict=True)))
        self._member_count = len(self._episodes.member_indexes) // episode_count
        self._action_std = action_std
        self.gradients = self._sum_steps(self._episodes.weights, self._episodes.outputs)
        """Of each member under the recorded policy, as from `Simulator.estimate_gradients`."""
        self._unused_batches = [self._start_episodes()]
        """Starting the episodes costs as much as replaying them."""

    def start_spare_episodes(self) -> None:
        """Do that part of the next `estimate_gradients` now."""
        self._unused_batches = self._unused_batches or [self._start_episodes()]

    def estimate_gradients(self, values: FloatArray) -> FloatArray:
        """Return `gradients` after the block's real coefficients change by `values`."""
        episodes = self._episodes
        batch = self._unused_batches.pop() if self._unused_batches else self._start_episodes()
        jacobians = episodes.block_jacobians.reshape(self._member_count, -1, len(values))
        outputs = episodes.outputs + (jacobians @ values.astype(np.float32)).reshape(episodes.outputs.shape)
        samples, rewards = episodes.noise.copy(), np.empty(outputs.shape[:2])
        for step in range(self._task.horizon):
            deviations = batch.get_observations() - episodes.observations[:, step]
            outputs[:, step] += np.vecdot(episodes.observation_jacobians[:, step], deviations[:, None])
            samples[:, step] += GaussianHead.compute_means(outputs[:, step])
            rewards[:, step], _ = batch.step(samples[:, step].clip(-1, 1))
        feedback = GaussianHead.compute_slopes(outputs)[..., None] * episodes.observation_jacobians
        trajectories = Trajectories(episodes.observations, samples, rewards, np.ones(rewards.shape, bool))
        return self._sum_steps(compute_mean_gradients(batch, trajectories, feedback), outputs)

    def _sum_steps(self, weights: FloatArray, outputs: FloatArray) -> FloatArray:
        weights = weights.reshape(self._member_count, 1, -1)
        norms = np.linalg.norm(weights, axis=2, keepdims=True).clip(min=1e-30)  # the per-agent normalization
        weights = (
            weights / norms * GaussianHead.compute_slopes(outputs).reshape(weights.shape) / self._action_std
        )
        jacobians = self._episodes.block_jacobians.reshape(self._member_count, weights.shape[2], -1)
        rows: FloatArray = (weights.astype(np.float32) @ jacobians)[:, 0]
        rows[~np.isfinite(rows).all(axis=1)] = 0
        return rows

    def _start_episodes(self) -> DifferentiableEpisodes:
        episodes = self._episodes
        batch = self._task.start_episodes("simulator", episodes.member_indexes, episodes.episode_seeds)
        return cast(DifferentiableEpisodes, batch)
