"""FedPG-BR (Fan et al., 2021): a distance filter, then SCSG steps on the server's own simulator."""

import math
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.scenario import Scenario
from fleetgrad.envs.task import Task
from fleetgrad.estimation.advantages import compute_advantages
from fleetgrad.estimation.estimator import estimate_full_gradients
from fleetgrad.estimation.trajectories import Trajectories, collect_trajectories
from fleetgrad.learning.fedpg_br.basis import ParameterBasis
from fleetgrad.learning.fedpg_br.filter import compute_squared_distances, filter_gradients
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, compute_parameter_gradient, split_layers
from fleetgrad.policy.spec import PolicySpec

_MEMBERS_PER_CALL = 8
_MAX_LOG_WEIGHT = 30.0
"""Keeps the square of an importance weight finite in float32."""


@dataclass
class AdamState:
    step_count: int
    moments: FloatArray
    """The first and the second moment, with shape (2, parameter_count)."""

    @classmethod
    def decode_state(cls, state: bytes, parameter_count: int) -> "AdamState":
        moments = np.frombuffer(state[8:] or bytes(8 * parameter_count), np.float32)
        return cls(int.from_bytes(state[:8]), moments.reshape(2, parameter_count).copy())

    def encode_state(self) -> bytes:
        return self.step_count.to_bytes(8) + self.moments.tobytes()

    def update_direction(self, gradient: FloatArray, first_decay: float, second_decay: float) -> FloatArray:
        self.step_count += 1
        first, second = self.moments
        first += (1 - first_decay) * (gradient - first)
        second += (1 - second_decay) * (np.square(gradient) - second)
        scale = np.sqrt(second / (1 - second_decay**self.step_count)) + 1e-8
        direction: FloatArray = first / (1 - first_decay**self.step_count) / scale
        return direction


def compute_gradient_pair(
    spec: PolicySpec,
    parameters: FloatArray,
    reference_parameters: FloatArray,
    trajectories: Trajectories,
    advantages: FloatArray,
    *,
    is_weighted_per_trajectory: bool,
) -> tuple[FloatArray, FloatArray, float]:
    """Return g(tau | theta), omega * g(tau | theta_0) and the mean action ratio, for tau drawn under theta.

    `advantages` has the shape (episodes, steps).
    """
    head, select_steps = create_head(spec), trajectories.select_active_steps
    observations, samples = select_steps(trajectories.observations), select_steps(trajectories.samples)
    activations = [observations, *map(select_steps, trajectories.activations)]
    reference_activations = compute_activations(split_layers(spec, reference_parameters), observations)
    log_ratios = head.compute_log_probabilities(reference_activations[-1], samples)
    log_ratios -= head.compute_log_probabilities(activations[-1], samples)
    log_weights = log_ratios
    if is_weighted_per_trajectory:
        episode_indexes = np.nonzero(trajectories.active)[0]
        log_weights = np.bincount(episode_indexes, log_ratios).astype(np.float32)[episode_indexes]

    def compute_gradient(point: FloatArray, inputs: list[FloatArray], weights: FloatArray) -> FloatArray:
        scores = head.compute_scores(inputs[-1], samples)
        return compute_parameter_gradient(spec, point, inputs, weights[:, None] * scores)

    step_advantages = select_steps(advantages)
    weights = np.exp(np.minimum(log_weights, _MAX_LOG_WEIGHT))
    return (
        compute_gradient(parameters, activations, step_advantages),
        compute_gradient(reference_parameters, reference_activations, weights * step_advantages),
        float(np.exp(log_ratios).mean()),
    )


class FedPgBrLearner:
    """A `Learner` whose gradients, delta and optimizer state are too large for the protocol and the log."""

    def __init__(self, scenario: Scenario, basis: ParameterBasis, task: Task, executor: Executor) -> None:
        self._scenario, self._basis, self._task, self._executor = scenario, basis, task, executor
        self._config = config = scenario.fedpg_br
        self._learning_rates = np.empty(basis.spec.parameter_count, np.float32)
        for layer in split_layers(basis.spec, self._learning_rates):
            layer[:] = config.learning_rate / len(layer) ** config.fan_in_exponent
        # The estimator normalizes each member's episodes together, so the server forms the same groups.
        self._group_size = min(config.server_episode_count, scenario.learning.episodes_per_gradient)
        self._group_count = math.ceil(config.server_episode_count / self._group_size)

    def prepare_step(self, context: StepContext) -> None:
        """Every inner step depends on the filtered mean, so nothing can be prepared."""

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        config = self._config
        squared_distances = compute_squared_distances(batch.gradients, self._executor)
        accepted, rule_number = filter_gradients(
            squared_distances,
            sigma=config.sigma,
            episode_count=self._scenario.learning.episodes_per_gradient,
            failure_probability=config.failure_probability,
            max_adversary_fraction=config.max_adversary_fraction,
        )
        mean = (accepted / accepted.sum()).astype(np.float32) @ batch.gradients if accepted.any() else None
        adam = AdamState.decode_state(context.optimizer_state, self._basis.spec.parameter_count)
        parameters, step_count = self._run_inner_loop(context, mean, adam)
        diagnostics = {
            "median_distance": math.sqrt(np.median(squared_distances)),
            "accepted_fraction": float(accepted.mean()),
            "rule_2_fraction": float(rule_number == 2),
            "inner_step_count": float(step_count),
        }
        delta = self._basis.compute_delta(
            context.history.get_coefficients(context.parent_version), parameters
        )
        return StepResult(accepted, delta, adam.encode_state(), diagnostics=diagnostics)

    def _run_inner_loop(
        self, context: StepContext, fleet_gradient: FloatArray | None, adam: AdamState
    ) -> tuple[FloatArray, int]:
        """Return the new parameters and the number of steps.

        Without `fleet_gradient` the server follows its own simulator, as the reference code does.
        """
        config, scenario = self._config, self._scenario
        rng = np.random.default_rng([scenario.seed, context.parent_version])
        reference = self._basis.reconstruct(context.history.get_coefficients(context.parent_version))
        hours = context.parent_version * config.iteration_rounds * scenario.coordinator.round_seconds / 3600
        learning_rates = self._learning_rates / (1 + hours / config.decay_hours)
        parameters = reference.copy()
        step_count = int(rng.geometric(1 / config.mean_step_count))
        for step_index in range(step_count):
            if step_index == 0 and fleet_gradient is not None:
                direction = fleet_gradient  # the correction is zero at the reference policy
            else:
                direction, reference_gradient, mean_ratio = self._estimate_pair(parameters, reference, rng)
                if abs(mean_ratio - 1) > config.max_ratio_deviation:
                    return parameters, step_index
                if fleet_gradient is not None:
                    direction += fleet_gradient - reference_gradient
            if config.optimizer == "adam":
                direction = adam.update_direction(direction, config.momentum, config.second_moment_decay)
            parameters += learning_rates * direction
        return parameters, step_count

    def _estimate_pair(
        self, parameters: FloatArray, reference: FloatArray, rng: np.random.Generator
    ) -> tuple[FloatArray, FloatArray, float]:
        """Return `compute_gradient_pair` over fresh simulator episodes, scaled like one agent's gradient."""
        starts = range(0, self._group_count, _MEMBERS_PER_CALL)
        member_counts = [min(_MEMBERS_PER_CALL, self._group_count - start) for start in starts]
        simulate = partial(self._simulate_members, parameters, reference)
        gradients, reference_gradients, ratios = zip(
            *self._executor.map(simulate, member_counts, rng.spawn(len(starts))), strict=True
        )
        mean_ratio = float(np.average(ratios, weights=member_counts))
        return np.sum(gradients, axis=0), np.sum(reference_gradients, axis=0), mean_ratio

    def _simulate_members(
        self, parameters: FloatArray, reference: FloatArray, member_count: int, rng: np.random.Generator
    ) -> tuple[FloatArray, FloatArray, float]:
        spec, size = self._basis.spec, self._group_size
        members = rng.integers(2**31, size=member_count)
        if getattr(self._task, "has_derivatives", False):
            # Pathwise estimates repeat the same noise under both policies, so they need no importance weight.
            seed = int(rng.integers(2**63))
            gradient, reference_gradient = (
                self._sum_member_gradients(point, members, seed) / self._group_count
                for point in (parameters, reference)
            )
            return gradient, reference_gradient, 1.0
        trajectories = collect_trajectories(
            spec, parameters, self._task, members, rng, episode_count=size, population="simulator"
        )
        groups = [trajectories.select_episodes(slice(i * size, (i + 1) * size)) for i in range(member_count)]
        advantages = np.concatenate([compute_advantages(g, self._scenario.learning.discount) for g in groups])
        return compute_gradient_pair(
            spec,
            parameters,
            reference,
            trajectories,
            advantages / self._group_count,
            is_weighted_per_trajectory=self._config.importance_weights == "trajectory",
        )

    def _sum_member_gradients(self, parameters: FloatArray, members: IntArray, seed: int) -> FloatArray:
        gradients = estimate_full_gradients(
            self._basis.spec,
            parameters,
            self._task,
            members,
            np.random.default_rng(seed),
            episode_count=self._group_size,
            discount=self._scenario.learning.discount,
            population="simulator",
        )
        return sum(gradients, np.zeros_like(parameters))
