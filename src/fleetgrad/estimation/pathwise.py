"""The pathwise gradient: backpropagation through the dynamics and the policy's feedback.

This is the stochastic value gradient of Heess et al. (2015), without a value function.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.episode_source import DifferentiableEpisodes
from fleetgrad.estimation.trajectories import StepTerms, Trajectories, group_rows
from fleetgrad.policy.heads import GaussianHead
from fleetgrad.policy.network import backpropagate
from fleetgrad.policy.spec import PolicySpec


def compute_mean_gradients(
    batch: DifferentiableEpisodes, trajectories: Trajectories, feedback: FloatArray
) -> FloatArray:
    """Return the derivative of each episode's return with respect to each step's mean action.

    `feedback` is the policy's Jacobian, with shape (episodes, steps, action_size, observation_size).
    """
    is_effective = (np.abs(trajectories.samples) < 1) & trajectories.active[..., None]
    gradients = np.zeros(is_effective.shape)
    observation_gradients = np.zeros(trajectories.observations[:, 0].shape)
    reward_gradients = trajectories.active.astype(np.float64)
    for step in reversed(range(feedback.shape[1])):
        action_gradients = batch.backpropagate_step(reward_gradients[:, step], observation_gradients)
        if np.shape(action_gradients) != gradients[:, step].shape:
            raise InputError(
                f"{type(batch).__name__}.backpropagate_step returned shape {np.shape(action_gradients)}; "
                f"expected {gradients[:, step].shape}"
            )
        np.copyto(gradients[:, step], action_gradients, where=is_effective[:, step])
        observation_gradients = (gradients[:, step, :, None] * feedback[:, step]).sum(axis=1)
    return gradients


def iterate_pathwise_terms(
    spec: PolicySpec,
    member_parameters: Sequence[FloatArray],
    trajectories: Trajectories,
    batch: DifferentiableEpisodes,
) -> Iterator[StepTerms]:
    """Yield each member's terms, one per action dimension, from the finished episodes of `batch`.

    Actions are measured in units of `spec.action_std`, which gives the weights the scale of advantages.
    """
    active = trajectories.active
    feedback = np.zeros((*active.shape, spec.action_size, spec.observation_size), np.float32)
    episode_count = len(active) // len(member_parameters)
    member_deltas = []
    # One product for all members of a version, because BLAS repacks the transposed weights in every call.
    for layers, rows in group_rows(spec, member_parameters, len(active)):
        activations = trajectories.select_episodes(rows).list_active_activations()
        slopes = GaussianHead.compute_slopes(activations[-1]) / spec.action_std
        term_deltas = [backpropagate(layers, activations, slopes * unit) for unit in np.eye(spec.action_size)]
        jacobians = [deltas[0] @ layers[0][:-1].T for deltas in term_deltas]
        feedback[rows][active[rows]] = spec.action_std * np.stack(jacobians, axis=1)
        stops = active[rows].reshape(-1, episode_count * active.shape[1]).sum(axis=1).cumsum().tolist()
        member_deltas += [
            [[delta[start:stop] for delta in deltas] for deltas in term_deltas]
            for start, stop in pairwise([0, *stops])
        ]
    weights = spec.action_std * compute_mean_gradients(batch, trajectories, feedback)
    for index, term_deltas in enumerate(member_deltas):
        rows = slice(index * episode_count, (index + 1) * episode_count)
        yield StepTerms(weights[rows][active[rows]].T, term_deltas)
