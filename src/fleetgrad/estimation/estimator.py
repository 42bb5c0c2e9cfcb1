"""A controller's policy-gradient estimate. Runs on controllers, so it imports only NumPy."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple, NotRequired, TypedDict, Unpack, cast

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.advantages import (
    assign_seed_indexes,
    compute_advantages,
    compute_return_residuals,
    subtract_seed_baseline,
)
from fleetgrad.estimation.episode_source import (
    DifferentiableEpisodes,
    EpisodeBatch,
    EpisodeSource,
    Population,
    defines_derivatives,
    get_training_task,
)
from fleetgrad.estimation.pathwise import iterate_pathwise_terms
from fleetgrad.estimation.trajectories import (
    MemberParameters,
    StepTerms,
    Trajectories,
    list_member_parameters,
    run_episodes,
)
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import (
    backpropagate,
    compute_activations,
    compute_parameter_gradient,
    split_layers,
    sum_sample_gradients,
)
from fleetgrad.policy.spec import PolicySpec

_MAX_BATCH_ACTIVATIONS = 6_000_000
"""Bounds the float32 activations that one batch of episodes keeps for the backward pass."""


class EstimatorOptions(TypedDict):
    """The keyword arguments of `estimate_gradients`."""

    episode_count: int
    discount: float | None
    population: NotRequired[Population]
    action_std: NotRequired[float | None]


def compute_full_gradient(
    spec: PolicySpec, parameters: FloatArray, trajectories: Trajectories, *, discount: float | None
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


class MemberGradient(NamedTuple):
    """One member's gradient in factored form: that of layer l is `inputs[l].T @ deltas[l]`."""

    inputs: list[FloatArray]
    deltas: list[FloatArray]
    returns: FloatArray
    """The undiscounted return of each episode."""

    def project(self, basis: BlockBasis, block_indexes: Sequence[int]) -> FloatArray:
        """Return the gradient in each block, with shape (blocks, block_size).

        Projecting the factors on one block takes as many multiplications as forming the full gradient.
        """
        if len(block_indexes) == 1 and basis.spec.block_count > max(basis.spec.hidden_sizes, default=0):
            sample_gradients = basis.project_samples(self.inputs, self.deltas, block_indexes[0])
            return np.asarray(sample_gradients.sum(axis=0, keepdims=True))
        full_gradient = sum_sample_gradients(basis.spec, self.inputs, self.deltas)
        return np.stack([basis.project(full_gradient, block_index) for block_index in block_indexes])


def _iterate_score_terms(
    spec: PolicySpec,
    member_parameters: Sequence[FloatArray],
    trajectories: Trajectories,
    discount: float | None,
) -> Iterator[StepTerms]:
    """Yield each member's advantages and the gradients of its log probabilities."""
    for parameters, episodes in zip(
        member_parameters, trajectories.split_members(len(member_parameters)), strict=True
    ):
        activations = episodes.list_active_activations()
        scores = create_head(spec).compute_scores(
            activations[-1], episodes.select_active_steps(episodes.samples)
        )
        advantages = subtract_seed_baseline(compute_return_residuals(episodes, discount), episodes.active)
        deltas = backpropagate(split_layers(spec, parameters), activations, scores)
        yield StepTerms(episodes.select_active_steps(advantages)[None], [deltas])


def _start_episodes(
    task: EpisodeSource,
    population: Population,
    member_indexes: IntArray,
    episode_count: int,
    rng: np.random.Generator,
) -> tuple[EpisodeBatch, bool]:
    """Return the members' episodes and whether they are differentiable. If not, they share seeds."""
    rows = member_indexes.repeat(episode_count)
    seeds = rng.integers(2**31, size=(len(member_indexes), episode_count))
    if getattr(task, "has_derivatives", False):
        batch = task.start_episodes(population, rows, seeds.ravel())
        if defines_derivatives(batch):
            return batch, True
    return task.start_episodes(population, rows, seeds[:, assign_seed_indexes(episode_count)].ravel()), False


def estimate_gradients(
    spec: PolicySpec,
    parameters: MemberParameters,
    task: EpisodeSource,
    member_indexes: IntArray | Sequence[int],
    rng: np.random.Generator,
    *,
    episode_count: int,
    discount: float | None,
    population: Population = "fleet",
    action_std: float | None = None,
) -> Iterator[MemberGradient]:
    """Yield each member's gradient of its mean episode return, from its own episodes only.

    The estimate is pathwise if the task has derivatives. Otherwise it is the score function, with `discount`
    and a baseline from episodes that share a seed. Episodes and exploration noise depend only on `rng`.
    `action_std` replaces that of `spec`; it may be 0 for a pathwise estimate.
    """
    task = get_training_task(task)
    exploring_spec = spec if action_std is None else replace(spec, action_std=action_std)
    activations_per_member = episode_count * task.horizon * sum(size for _, size in spec.layer_shapes)
    batch_size = max(1, _MAX_BATCH_ACTIVATIONS // activations_per_member)
    all_parameters = list_member_parameters(parameters, len(member_indexes))
    for start in range(0, len(member_indexes), batch_size):
        members = np.asarray(member_indexes[start : start + batch_size], np.int64)
        member_parameters = all_parameters[start : start + batch_size]
        batch, is_differentiable = _start_episodes(task, population, members, episode_count, rng)
        trajectories = run_episodes(exploring_spec, member_parameters, batch, task.horizon, rng)
        member_terms = (
            iterate_pathwise_terms(spec, member_parameters, trajectories, cast(DifferentiableEpisodes, batch))
            if is_differentiable
            else _iterate_score_terms(exploring_spec, member_parameters, trajectories, discount)
        )
        for episodes, terms in zip(trajectories.split_members(len(members)), member_terms, strict=True):
            weights = terms.weights / episode_count  # the gradient of the mean return, in reward units
            weights /= float(np.linalg.norm(weights)) or 1.0  # the per-agent normalization
            yield MemberGradient(
                episodes.list_active_activations()[:-1],
                _sum_weighted_deltas(weights.astype(np.float32), terms.deltas),
                episodes.rewards.sum(axis=1),
            )


def _sum_weighted_deltas(weights: FloatArray, term_deltas: list[list[FloatArray]]) -> list[FloatArray]:
    """Return each layer's sum over the terms. Overwrites `term_deltas`."""
    for term_weights, deltas in zip(weights, term_deltas, strict=True):
        for delta in deltas:
            delta *= term_weights[:, None]
    return [sum(others, first) for first, *others in zip(*term_deltas, strict=True)]


def estimate_full_gradients(
    spec: PolicySpec,
    parameters: MemberParameters,
    task: EpisodeSource,
    member_indexes: IntArray | Sequence[int],
    rng: np.random.Generator,
    **options: Unpack[EstimatorOptions],
) -> Iterator[FloatArray]:
    """Yield the results of `estimate_gradients` as vectors over all parameters."""
    for gradient in estimate_gradients(spec, parameters, task, member_indexes, rng, **options):
        yield sum_sample_gradients(spec, gradient.inputs, gradient.deltas)


def estimate_block_gradients(
    basis: BlockBasis,
    parameters: MemberParameters,
    task: EpisodeSource,
    member_indexes: IntArray | Sequence[int],
    block_indexes: Sequence[Sequence[int]],
    rng: np.random.Generator,
    **options: Unpack[EstimatorOptions],
) -> list[FloatArray]:
    """Return result i of `estimate_gradients` in each of `block_indexes[i]`: (blocks, block_size)."""
    gradients = estimate_gradients(basis.spec, parameters, task, member_indexes, rng, **options)
    return [
        gradient.project(basis, blocks) for gradient, blocks in zip(gradients, block_indexes, strict=True)
    ]
