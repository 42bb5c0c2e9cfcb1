"""A controller's policy-gradient estimate. Runs on controllers, so it imports only NumPy."""

from collections.abc import Iterator, Sequence

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.task import Population, Task
from fleetgrad.estimation.advantages import compute_advantages
from fleetgrad.estimation.trajectories import (
    MemberParameters,
    Trajectories,
    collect_trajectories,
    list_member_parameters,
)
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, compute_parameter_gradient, split_layers
from fleetgrad.policy.spec import PolicySpec

_MAX_BATCH_ACTIVATIONS = 6_000_000
"""Bounds the float32 activations that one batch of episodes keeps for the backward pass."""


def compute_full_gradient(
    spec: PolicySpec, parameters: FloatArray, trajectories: Trajectories, *, discount: float
) -> FloatArray:
    """Return the ascent direction over all parameters from one controller's episodes under `parameters`."""
    return compute_weighted_score(spec, parameters, trajectories, compute_advantages(trajectories, discount))


def compute_weighted_score(
    spec: PolicySpec, parameters: FloatArray, trajectories: Trajectories, weights: FloatArray
) -> FloatArray:
    """Return the sum over episodes and steps of `weights` times the gradient of the log probability."""
    observations = trajectories.select_active_steps(trajectories.observations)
    if trajectories.activations:
        activations = [observations, *map(trajectories.select_active_steps, trajectories.activations)]
    else:
        activations = compute_activations(split_layers(spec, parameters), observations)
    samples = trajectories.select_active_steps(trajectories.samples)
    scores = create_head(spec).compute_scores(activations[-1], samples)
    scores *= trajectories.select_active_steps(weights)[:, None]
    return compute_parameter_gradient(spec, parameters, activations, scores)


def estimate_full_gradients(
    spec: PolicySpec,
    parameters: MemberParameters,
    task: Task,
    member_indexes: IntArray | Sequence[int],
    rng: np.random.Generator,
    *,
    episode_count: int,
    discount: float,
    population: Population = "fleet",
) -> Iterator[FloatArray]:
    """Run the members' episodes in batches, and yield each member's gradient from its own episodes only."""
    activations_per_member = episode_count * task.horizon * sum(size for _, size in spec.layer_shapes)
    batch_size = max(1, _MAX_BATCH_ACTIVATIONS // activations_per_member)
    member_parameters = list_member_parameters(parameters, len(member_indexes))
    for start in range(0, len(member_indexes), batch_size):
        members = slice(start, start + batch_size)
        trajectories = collect_trajectories(
            spec,
            member_parameters[members],
            task,
            member_indexes[members],
            rng,
            episode_count=episode_count,
            population=population,
        )
        for index, own_parameters in enumerate(member_parameters[members]):
            episodes = trajectories.select_episodes(slice(index * episode_count, (index + 1) * episode_count))
            yield compute_full_gradient(spec, own_parameters, episodes.trim_padding(), discount=discount)


def estimate_block_gradients(
    basis: BlockBasis,
    parameters: MemberParameters,
    task: Task,
    member_indexes: IntArray | Sequence[int],
    block_indexes: Sequence[Sequence[int]],
    rng: np.random.Generator,
    *,
    episode_count: int,
    discount: float,
    population: Population = "fleet",
) -> list[FloatArray]:
    """Return member i's gradient in each of `block_indexes[i]`, with shape (blocks, block_size)."""
    gradients = estimate_full_gradients(
        basis.spec,
        parameters,
        task,
        member_indexes,
        rng,
        episode_count=episode_count,
        discount=discount,
        population=population,
    )
    return [
        np.stack([basis.project(gradient, block_index) for block_index in member_blocks])
        for gradient, member_blocks in zip(gradients, block_indexes, strict=True)
    ]
