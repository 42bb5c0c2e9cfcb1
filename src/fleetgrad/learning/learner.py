"""The default learning step. docs/algorithm.md derives each stage."""

import hashlib
import struct
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.concentration import compute_clipping_scales, compute_row_norms
from fleetgrad.learning.corrective import take_corrective_steps
from fleetgrad.learning.defence import Defence, NoDefence
from fleetgrad.learning.history import Residuals
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.learning.metric import update_covariance
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.schedule import Schedule
from fleetgrad.learning.staleness import SHORT_LAG, choose_knots, correct_staleness
from fleetgrad.learning.trust_region import find_step_scale
from fleetgrad.policy.basis import BlockBasis

MAX_BLOCK_SIZE = 8192
"""The metric is a dense matrix over the active block."""
_MAX_NORM_RATIO = 2.0
"""Above this ratio of median to predicted norm, the simulator does not cover the fleet's states."""
_MIN_SIGNAL_RATIO = 1.25
"""Corrective steps need a mean gradient of this norm, relative to its sampling error."""
_MAX_COEFFICIENT_CHANGE = 0.5
"""The root mean square of one step. It bounds the download even where the policy's outputs barely change."""

_STATE_FORMAT = struct.Struct("<BIf8s")
"""Format version, the `Schedule`, and the key of the step's `_Memory`."""
_STATE_VERSION = 2
_PREPARED_LAG = 32
_MAX_UNCOMMITTED_STEPS = 2
_NON_FINITE_REASON = "simulator fault: the learner's own simulator returned a non-finite observation"


@dataclass(frozen=True)
class _Memory:
    """What a step passes to the next one in the same process, if the step is committed."""

    rounding_error: FloatArray | float = 0.0
    """In lattice units."""
    fleet_covariance: FloatArray | None = None
    residuals: Residuals | None = None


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
        self._defence = Defence(config, basis.spec.block_size) if is_defended else NoDefence()
        self._context_key: tuple[int, int, bytes, bytes] | None = None
        self._reference: Reference | None = None
        self._schedule = Schedule()
        self._memory = _Memory()
        self._uncommitted: dict[bytes, _Memory] = {}

    def prepare_step(self, context: StepContext) -> None:
        reference = self._get_reference(context)
        if reference is not None and self._config.staleness == "control_variate":
            for lag in choose_knots(min(_PREPARED_LAG, self._schedule.step_index)):
                reference.get_base_outputs(lag)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        config, reference = self._config, self._get_reference(context)
        if reference is None:
            no_change = np.zeros(self._basis.spec.block_size, np.int32)
            return StepResult(np.ones(len(batch.gradients), bool), no_change, pause_reason=_NON_FINITE_REASON)
        lags = context.parent_version - batch.base_versions
        median_lag = int(np.median(lags))
        gradients, weights = self._treat_staleness(reference, batch.gradients, lags)

        metric = reference.metric
        rows = metric.whiten_gradients(gradients)
        norms = compute_row_norms(rows)
        norm_ratio = float(np.median(norms)) / metric.expected_norm
        clipped = None
        if config.metric_repair and norm_ratio > _MAX_NORM_RATIO:
            scales = compute_clipping_scales(
                norms, batch.adversary_bound, 0, config.false_rejection_probability
            )
            clipped = batch.gradients * scales[:, None]
            metric = reference.create_metric(
                metric.fisher + update_covariance(self._memory.fleet_covariance, clipped)
            )
            rows = metric.whiten_gradients(gradients)
            norms = compute_row_norms(rows)

        rng = np.random.default_rng([self._seed, context.parent_version, 1])
        aggregate = self._defence.aggregate_rows(batch, rows, weights, metric.expected_norm, rng)
        row_norm = max(float(np.median(norms)), metric.expected_norm / _MAX_NORM_RATIO)
        sampling_error = row_norm * float(np.linalg.norm(weights) / weights.sum())
        signal_ratio = float(np.linalg.norm(aggregate.plain_mean)) / sampling_error
        is_correctable = signal_ratio > _MIN_SIGNAL_RATIO and clipped is None and median_lag <= SHORT_LAG
        values, step_count = take_corrective_steps(
            aggregate.mean,
            metric,
            reference.rollouts.compute_gradients,
            rate=self._schedule.get_step_size(config) / reference.gradient_scale,
            max_increment_divergence=config.max_increment_divergence,
            max_step_count=config.corrective_steps if is_correctable else 0,
        )
        target, divergence = self._limit_step(reference, values, median_lag)
        delta = np.rint(target).astype(np.int32)

        covariance = self._memory.fleet_covariance
        if clipped is not None:
            covariance = update_covariance(covariance, clipped[aggregate.accepted])
        schedule = self._schedule.advance_step(config, reference, metric, aggregate.mean, median_lag)
        memory = _Memory(target - delta, covariance, aggregate.residuals)
        state = self._store_memory(schedule, memory, delta.tobytes() + norms.tobytes())
        diagnostics = {
            "norm_ratio": norm_ratio,
            "metric_repaired": float(clipped is not None),
            **aggregate.diagnostics,
            "signal_ratio": signal_ratio,
            "corrective_steps": float(step_count),
            "step_size": self._schedule.get_step_size(config),
            "divergence": divergence,
        }
        return StepResult(aggregate.accepted, delta, state, diagnostics=diagnostics)

    def _treat_staleness(
        self, reference: Reference, gradients: FloatArray, lags: IntArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the gradients at the reference policy, and a weight in [0, 1] for each."""
        if self._config.staleness == "control_variate":
            return correct_staleness(reference, gradients, lags)
        max_lag = np.median(lags) if self._config.staleness == "discard" else np.inf
        return gradients, (lags <= max_lag).astype(np.float32)

    def _limit_step(
        self, reference: Reference, values: FloatArray, median_lag: int
    ) -> tuple[FloatArray, float]:
        """Return the step in lattice units, with the rounding error of earlier steps, and its divergence.

        The trust region tests the nearest lattice point, which is the policy that agents receive.
        """
        basis, lattice_step = self._basis, self._basis.spec.lattice_step

        def get_target(scale: float) -> FloatArray:
            return values * (scale / lattice_step) + self._memory.rounding_error

        def create_parameters(scale: float) -> FloatArray:
            rounded = np.rint(get_target(scale)) * lattice_step
            return reference.parameters + basis.expand(rounded, reference.context.block_index)

        base_outputs = reference.get_base_outputs(median_lag)
        max_scale = _MAX_COEFFICIENT_CHANGE / max(float(np.sqrt(np.mean(values**2))), _MAX_COEFFICIENT_CHANGE)
        scale, divergence = find_step_scale(
            reference.states, create_parameters, base_outputs, max_scale, self._config
        )
        return get_target(scale), divergence

    def _get_reference(self, context: StepContext) -> Reference | None:
        """Return the parent's reference, or None if the simulator is not finite there."""
        digest = context.history.get_coefficients(context.parent_version).digest
        key = (context.parent_version, context.block_index, digest, context.optimizer_state)
        if key == self._context_key:
            return self._reference
        self._schedule, memory = self._load_memory(context.optimizer_state)
        if memory.residuals is not None:
            self._defence.record_round(memory.residuals)
        rng = np.random.default_rng([self._seed, context.parent_version, 0])
        previous, self._reference, self._context_key = self._reference, None, None
        try:
            reference = Reference(
                self._config, self._basis, self._task, context, self._schedule.step_index, previous, rng
            )
        except FloatingPointError:
            return None
        if reference.transition is not None:
            memory = _Memory()
        self._defence.prepare_round(reference.transition, rng)
        self._context_key, self._reference, self._memory = key, reference, memory
        return reference

    def _store_memory(self, schedule: Schedule, memory: _Memory, step_data: bytes) -> bytes:
        """Return the optimizer state that selects `memory`."""
        key = hashlib.blake2b(step_data, digest_size=8).digest()
        self._uncommitted = {
            **dict(list(self._uncommitted.items())[1 - _MAX_UNCOMMITTED_STEPS :]),
            key: memory,
        }
        return _STATE_FORMAT.pack(_STATE_VERSION, *schedule, key)

    def _load_memory(self, state: bytes) -> tuple[Schedule, _Memory]:
        """Return the schedule and the parent's memory. Another algorithm's state is ignored."""
        uncommitted, self._uncommitted = self._uncommitted, {}
        if len(state) != _STATE_FORMAT.size or state[0] != _STATE_VERSION:
            return Schedule(), _Memory()
        _, step_index, divisor, key = _STATE_FORMAT.unpack(state)
        return Schedule(step_index, divisor), uncommitted.get(key, _Memory())
