"""The default learning step. docs/algorithm.md derives each stage."""

import hashlib
import struct
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.concentration import compute_clipping_scales, compute_row_norms
from fleetgrad.learning.corrective import take_corrective_steps
from fleetgrad.learning.defence import Aggregate, aggregate_gradients
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.learning.metric import Metric, update_fleet_covariance
from fleetgrad.learning.reference import PairedRollouts, ReferenceStates
from fleetgrad.learning.staleness import compute_relevance_weights, interpolate_by_lag
from fleetgrad.learning.trust_region import find_step_scale
from fleetgrad.policy.basis import BlockBasis

MAX_BLOCK_SIZE = 8192
"""The metric is a dense matrix over the active block."""

_STATE_FORMAT = struct.Struct("<BI8s")
"""Format version, steps taken, and the key of the step's `_Memory`."""
_STATE_VERSION = 1
_MAX_UNCOMMITTED_STEPS = 16

STATE_COUNT = 1024
FRESH = 0.02
CURVATURE = 0.1
MIN_SIGNAL_RATIO = 1.0
MAX_NORM_RATIO = 2.5
INITIAL_DAMPING = 2.0
DAMPING_STEPS = 5
SHORT_LAG = 4


@dataclass(frozen=True)
class _Memory:
    """What a step passes to the next one in the same process. Losing it costs a little precision."""

    block_index: int
    rounding_error: FloatArray
    """In lattice units."""
    fisher: FloatArray | None = None
    divergence: float = 0.0
    fleet_covariance: FloatArray | None = None


@dataclass(frozen=True)
class _Reference:
    """The work of `prepare_step`."""

    key: tuple[int, int, bytes, bytes]
    step_index: int
    memory: _Memory
    parameters: FloatArray
    states: ReferenceStates
    metric: Metric
    rollouts: PairedRollouts
    get_base_outputs: Callable[[int], FloatArray]


class NaturalGradientLearner:
    """Takes a trust-region natural-gradient step in the active block, along the filtered fleet gradient."""

    def __init__(
        self, config: LearningConfig, basis: BlockBasis, task: Task, seed: int, *, is_defended: bool
    ) -> None:
        if basis.spec.block_size > MAX_BLOCK_SIZE:
            raise InputError(
                f"policy.block_count={basis.spec.block_count} gives blocks of {basis.spec.block_size} "
                f"coefficients; algorithm={config.algorithm!r} supports at most {MAX_BLOCK_SIZE}"
            )
        self._config, self._basis, self._task, self._seed = config, basis, task, seed
        self._is_defended = is_defended
        self._reference: _Reference | None = None
        self._memories: dict[bytes, _Memory] = {}
        self._episode_length = float(task.horizon)

    def prepare_step(self, context: StepContext) -> None:
        self._get_reference(context)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        config, reference = self._config, self._get_reference(context)
        rng = np.random.default_rng([self._seed, context.parent_version, 1])
        metric, memory = reference.metric, reference.memory
        gradients, weights = self._correct_staleness(context, batch, reference, metric)
        rows = metric.whiten_gradients(gradients)
        norms = compute_row_norms(rows)
        norm_ratio = float(np.median(norms)) / max(metric.expected_norm, 1e-6)

        is_repaired = config.metric_repair and norm_ratio > MAX_NORM_RATIO
        if is_repaired:
            scales = compute_clipping_scales(
                norms, batch.adversary_bound, 0, config.false_rejection_probability
            )
            clipped = batch.gradients * scales[:, None]
            covariance = update_fleet_covariance(memory.fleet_covariance, clipped)
            metric = Metric(metric.fisher + covariance, self._get_damping(reference.step_index))
            gradients, weights = self._correct_staleness(context, batch, reference, metric)
            rows = metric.whiten_gradients(gradients)
            norms = compute_row_norms(rows)

        if self._is_defended:
            aggregate = aggregate_gradients(
                rows, batch.adversary_bound, config, rng, expected_norm=metric.expected_norm, weights=weights
            )
        else:
            aggregate = Aggregate(weights @ rows / len(rows), np.ones(len(rows), bool))
        if is_repaired:
            covariance = update_fleet_covariance(memory.fleet_covariance, clipped[aggregate.accepted])
            memory = replace(memory, fleet_covariance=covariance)

        signal_ratio = float(np.linalg.norm(aggregate.mean) / max(np.median(norms), 1e-30)) * len(rows) ** 0.5
        step_count = config.corrective_steps if signal_ratio > MIN_SIGNAL_RATIO and not is_repaired else 0
        decay = max(config.min_step_fraction, 1 / (1 + reference.step_index / config.step_decay_versions))
        values = take_corrective_steps(
            aggregate.mean,
            metric,
            reference.rollouts.compute_gradient_differences,
            rate=self._get_initial_rate() * decay,
            max_increment_divergence=config.max_increment_divergence,
            step_count=step_count,
        )
        if not np.isfinite(values).all():
            return StepResult(
                aggregate.accepted,
                np.zeros(len(values), np.int32),
                pause_reason="non-finite step: the learner's simulator returned a non-finite value",
            )
        delta, memory = self._round_step(context, batch, reference, memory, values)
        diagnostics = {
            "norm_ratio": norm_ratio,
            "metric_repaired": float(is_repaired),
            "signal_ratio": signal_ratio,
            "corrective_steps": float(step_count),
            "divergence": memory.divergence,
        }
        state = self._store_memory(reference, memory, delta.tobytes() + norms.tobytes())
        return StepResult(aggregate.accepted, delta, state, diagnostics=diagnostics)

    def _get_initial_rate(self) -> float:
        """A whitened gradient is the mean normalized advantage times the square root of the step count."""
        step_count = self._episode_length * self._config.episodes_per_gradient
        return float(self._config.step_size / step_count**0.5)

    def _get_damping(self, step_index: int) -> float:
        """Early steps are long, and stay linear only in the directions with a large Fisher eigenvalue."""
        return self._config.damping + INITIAL_DAMPING / (1 + step_index / DAMPING_STEPS)

    def _get_reference(self, context: StepContext) -> _Reference:
        basis, block_index = self._basis, context.block_index
        coefficients = context.history.get_coefficients(context.parent_version)
        key = (context.parent_version, block_index, coefficients.digest, context.optimizer_state)
        if self._reference is not None and self._reference.key == key:
            return self._reference
        step_index, memory = self._load_memory(context)
        rng = np.random.default_rng([self._seed, context.parent_version, 0])
        parameters = basis.reconstruct(coefficients)
        # The Fisher matrix is a running mean, which a large step makes obsolete.
        obsolete_fraction = 1.0 if memory.fisher is None else min(memory.divergence / FRESH, 1)
        batch_count = 1 + int(3 * obsolete_fraction)
        weight = max(obsolete_fraction, 0.15)
        fisher = np.zeros((basis.spec.block_size,) * 2, np.float32)
        for _ in range(batch_count):
            states = ReferenceStates(
                basis, self._task, parameters, block_index, STATE_COUNT, self._episode_length, rng
            )
            self._episode_length = states.mean_episode_length
            fisher += states.compute_fisher()
        fisher *= weight / batch_count
        if memory.fisher is not None:
            fisher += (1 - weight) * memory.fisher
        self._reference = _Reference(
            key,
            step_index,
            replace(memory, fisher=fisher),
            parameters,
            states,
            Metric(fisher, self._get_damping(step_index)),
            PairedRollouts(
                basis, self._task, self._config, parameters, block_index, self._episode_length, rng
            ),
            cache(
                lambda lag: (
                    states.compute_outputs(
                        basis.reconstruct(context.history.get_coefficients(context.parent_version - lag))
                    )
                    if lag
                    else states.outputs
                )
            ),
        )
        return self._reference

    def _correct_staleness(
        self, context: StepContext, batch: GradientBatch, reference: _Reference, metric: Metric
    ) -> tuple[FloatArray, FloatArray]:
        """Return the gradients at the reference policy, and the weight of each."""
        if self._config.staleness == "none":
            return batch.gradients, np.ones(len(batch.gradients), np.float32)
        if self._config.staleness == "discard":
            is_kept = batch.base_versions >= np.median(batch.base_versions)
            return batch.gradients, (is_kept / is_kept.mean()).astype(np.float32)
        states, lags = reference.states, context.parent_version - batch.base_versions
        get_outputs = reference.get_base_outputs
        gradients = interpolate_by_lag(
            lambda lag: states.compute_displacement(get_outputs(lag)), lags, context.parent_version
        )
        gradients *= -CURVATURE * (self._episode_length * self._config.episodes_per_gradient) ** 0.5
        gradients *= (lags / (lags + SHORT_LAG))[:, None]
        gradients += batch.gradients
        distances = interpolate_by_lag(
            lambda lag: states.compute_divergence(get_outputs(lag), states.outputs) ** 0.5,
            lags,
            context.parent_version,
        )
        return gradients, compute_relevance_weights(distances**2)

    def _round_step(
        self,
        context: StepContext,
        batch: GradientBatch,
        reference: _Reference,
        memory: _Memory,
        values: FloatArray,
    ) -> tuple[IntArray, _Memory]:
        """Apply the trust region to the lattice point itself, and carry the rounding error forward."""
        basis, lattice_step = self._basis, self._basis.spec.lattice_step

        def get_target(scale: float) -> FloatArray:
            return memory.rounding_error + values * (scale / lattice_step)

        def create_parameters(scale: float) -> FloatArray:
            rounded = np.rint(get_target(scale)) * lattice_step
            return reference.parameters + basis.expand(rounded, context.block_index)

        base = context.history.get_coefficients(
            int(np.sort(batch.base_versions)[len(batch.base_versions) // 2])
        )
        scale, divergence = find_step_scale(
            reference.states, create_parameters, basis.reconstruct(base), self._config
        )
        delta = np.rint(get_target(scale))
        return delta.astype(np.int32), replace(
            memory, rounding_error=get_target(scale) - delta, divergence=divergence
        )

    def _store_memory(self, reference: _Reference, memory: _Memory, step_data: bytes) -> bytes:
        """Return the optimizer state. `memory` takes effect only if that state is committed."""
        key = hashlib.blake2b(step_data, digest_size=8).digest()
        self._memories = {**dict(list(self._memories.items())[1 - _MAX_UNCOMMITTED_STEPS :]), key: memory}
        return _STATE_FORMAT.pack(_STATE_VERSION, reference.step_index + 1, key)

    def _load_memory(self, context: StepContext) -> tuple[int, _Memory]:
        """Return the number of steps taken and the parent's memory. Another algorithm's state is ignored."""
        empty = _Memory(context.block_index, np.zeros(self._basis.spec.block_size, np.float32))
        state = context.optimizer_state
        if len(state) != _STATE_FORMAT.size or state[0] != _STATE_VERSION:
            return 0, empty
        _, step_index, key = _STATE_FORMAT.unpack(state)
        memory = self._memories.get(key, empty)
        self._memories = {key: memory}
        return step_index, memory if memory.block_index == context.block_index else empty
