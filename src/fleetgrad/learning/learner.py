"""The default learning step. docs/algorithm.md derives each stage."""

import hashlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.corrective import has_correctable_signal, take_corrective_steps
from fleetgrad.learning.curvature import shorten_overshooting_step
from fleetgrad.learning.defence import Defence, FilterDefence, NoDefence, RoundRecord
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.repair import aggregate_with_repair
from fleetgrad.learning.schedule import (
    SHORT_LAG,
    Schedule,
    decode_optimizer_state,
    encode_optimizer_state,
)
from fleetgrad.learning.sparse_rewards import compute_exploration_step, find_zero_gradients
from fleetgrad.learning.staleness import choose_knots, compute_step_cosine, correct_staleness
from fleetgrad.learning.trust_region import TrustRegion
from fleetgrad.policy.basis import BlockBasis

MAX_BLOCK_SIZE = 8192
"""The metric is a dense matrix over the active block."""
_PREPARED_LAG = 32
_MAX_UNCOMMITTED_STEPS = 2
_NON_FINITE_REASON = "simulator fault: the learner's own simulator returned a non-finite observation"


@dataclass(frozen=True)
class _Memory:
    """What a step passes to the next one in the same process, if the step is committed."""

    rounding_error: FloatArray | float = 0.0
    """In lattice units."""
    fleet_covariance: FloatArray | None = None
    record: RoundRecord | None = None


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
        self._defence: Defence = FilterDefence(config, basis.spec.block_size) if is_defended else NoDefence()
        self._context_key: tuple[int, int, bytes, bytes] | None = None
        self._reference: Reference | None = None
        self._schedule = Schedule()
        self._memory = _Memory()
        self._uncommitted: dict[bytes, _Memory] = {}

    def prepare_step(self, context: StepContext) -> None:
        reference = self._get_reference(context)
        if reference is not None and self._config.staleness == "control_variate":
            for lag in choose_knots(min(_PREPARED_LAG, self._schedule.step_index)):
                reference.get_base_divergence(lag)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        config, reference = self._config, self._get_reference(context)
        if reference is None:
            no_change = np.zeros(self._basis.spec.block_size, np.int32)
            return StepResult(np.ones(len(batch.gradients), bool), no_change, pause_reason=_NON_FINITE_REASON)
        lags = context.parent_version - batch.base_versions
        median_lag = int(np.median(lags))
        is_zero = find_zero_gradients(batch.gradients, reference.metric)
        gradients, weights = self._treat_staleness(reference, batch.gradients, is_zero, lags)

        rng = np.random.default_rng([self._seed, context.parent_version, 1])
        filtered = aggregate_with_repair(
            reference,
            batch.gradients,
            gradients,
            self._memory.fleet_covariance,
            lambda rows, expected_norm: self._defence.aggregate_rows(
                batch, rows, weights, expected_norm, rng, self._schedule.step_index / max(median_lag, 1)
            ),
            may_repair=config.metric_repair,
        )
        metric, aggregate = filtered.metric, filtered.aggregate

        sampling_error = filtered.row_norm * float(np.linalg.norm(weights) / weights.sum())
        mean_norm = float(np.linalg.norm(aggregate.plain_mean))
        is_correctable = (
            has_correctable_signal(mean_norm, sampling_error, filtered.row_norm)
            and metric is reference.metric
            and median_lag <= SHORT_LAG
        )
        step_size = self._schedule.get_step_size(config, median_lag)
        region = TrustRegion(config, self._basis, reference, median_lag, self._memory.rounding_error)
        cosine, curvature, step_count = None, 0.0, 0
        if is_zero.mean() > 0.5:  # a minority cannot cause this, but could have sent all of the other rows
            step = region.limit_step(compute_exploration_step(reference))
        else:
            values, step_count = take_corrective_steps(
                aggregate.mean,
                metric,
                reference.rollouts.compute_gradients,
                rate=step_size / reference.gradient_scale,
                max_increment_divergence=config.max_increment_divergence,
                max_step_count=config.corrective_steps if is_correctable else 0,
            )
            step = region.limit_step(values)
            step, curvature = shorten_overshooting_step(reference, region, metric, aggregate.mean, step)
            if 2 * median_lag < self._schedule.step_index:
                cosine = compute_step_cosine(reference, metric, aggregate.mean, median_lag)

        schedule = self._schedule.advance_step(config, cosine, median_lag)
        schedule = schedule.record_curvature(curvature, median_lag)
        memory = _Memory(step.rounding_error, filtered.covariance, aggregate.record)
        state = self._store_memory(schedule, memory, step.delta.tobytes() + aggregate.norms.tobytes())
        diagnostics = {
            "norm_ratio": filtered.norm_ratio,
            "metric_repaired": float(metric is not reference.metric),
            **aggregate.diagnostics,
            "signal_ratio": mean_norm / sampling_error,
            "corrective_steps": float(step_count),
            "step_size": step_size,
            "curvature": schedule.curvature,
            "divergence": step.divergence,
        }
        return StepResult(aggregate.accepted, step.delta, state, diagnostics=diagnostics)

    def _treat_staleness(
        self, reference: Reference, gradients: FloatArray, is_zero: BoolArray, lags: IntArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the gradients at the reference policy, and a weight in [0, 1] for each."""
        if self._config.staleness == "control_variate":
            return correct_staleness(reference, gradients, is_zero, lags, self._schedule.curvature)
        max_lag = np.median(lags) if self._config.staleness == "discard" else np.inf
        return gradients, (lags <= max_lag).astype(np.float32)

    def _get_reference(self, context: StepContext) -> Reference | None:
        """Return the parent's reference, or None if the simulator is not finite there."""
        digest = context.history.get_coefficients(context.parent_version).digest
        key = (context.parent_version, context.block_index, digest, context.optimizer_state)
        if key == self._context_key:
            return self._reference
        self._schedule, memory = self._load_memory(context.optimizer_state)
        rng = np.random.default_rng([self._seed, context.parent_version, 0])
        # If this call fails, `_reference` stays: the defence's state is still in that reference's block.
        previous, self._context_key = self._reference, None
        is_rotation = previous is not None and previous.context.block_index != context.block_index
        with ThreadPoolExecutor(1) as executor:  # the defence needs the reference only after a rotation
            preparation = executor.submit(self._prepare_defence, memory, is_rotation, rng.spawn(1)[0])
            try:
                reference = Reference(
                    self._config, self._basis, self._task, context, self._schedule, previous, rng
                )
            except FloatingPointError:
                return None
            finally:
                preparation.result()
        self._reference, self._memory = reference, _Memory() if is_rotation else memory
        if is_rotation:
            self._defence.prepare_round(reference.transition, rng)
        self._defence.check_exclusions(reference.measure_fixed_returns)
        self._context_key = key
        return reference

    def _prepare_defence(self, memory: _Memory, is_rotation: bool, rng: np.random.Generator) -> None:
        self._defence.record_round(memory.record)
        if not is_rotation:
            self._defence.prepare_round(None, rng)

    def _store_memory(self, schedule: Schedule, memory: _Memory, step_data: bytes) -> bytes:
        """Return the optimizer state that selects `memory`."""
        key = hashlib.blake2b(step_data, digest_size=8).digest()
        self._uncommitted = {
            **dict(list(self._uncommitted.items())[1 - _MAX_UNCOMMITTED_STEPS :]),
            key: memory,
        }
        return encode_optimizer_state(schedule, key)

    def _load_memory(self, state: bytes) -> tuple[Schedule, _Memory]:
        """Return the schedule and the parent's memory."""
        uncommitted, self._uncommitted = self._uncommitted, {}
        schedule, key = decode_optimizer_state(state)
        return schedule, uncommitted.get(key, _Memory())
