"""The default learning step. docs/algorithm.md derives each stage."""

import zlib
from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, compute_row_norms
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.block_advice import advise_smaller_blocks
from fleetgrad.learning.defence.aggregate import (
    Aggregate,
    WeightingBasis,
    aggregate_rows,
    compute_unit_scales,
)
from fleetgrad.learning.defence.concentration import RULE_NAME
from fleetgrad.learning.defence.coverage import compute_separability
from fleetgrad.learning.defence.monitor import REPEATED_ROLLBACK_VERSIONS
from fleetgrad.learning.interface import GradientBatch, RowSpace, StepContext, StepResult
from fleetgrad.learning.optimizer.corrective import Proposal, take_corrective_steps
from fleetgrad.learning.optimizer.state import OptimizerState, encode_optimizer_state
from fleetgrad.learning.optimizer.trust_region import limit_step
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.basis import BlockBasis

MAX_BLOCK_SIZE = 8192
"""The metric is a dense matrix over the active block."""
_MAX_ZERO_SCORE = 1e-6
"""An agent that saw no reward sends a zero gradient, which the encoding's dither makes only nearly zero."""
_FULL_STEP_ROW_COUNT = 100
"""A smaller round takes a shorter step, so that the step has no more sampling noise."""
_MAX_VOTER_COUNT = 256
_MIN_CURVATURE = 0.01
"""The steps that precede any feedback add up to at most a Newton step at this curvature."""


class NaturalGradientLearner:
    """Takes a trust-region natural-gradient step: the fleet's robust gradient, and a correction.

    A step is a function of `seed`, the committed state and the batch.
    """

    def __init__(
        self,
        config: LearningConfig,
        basis: BlockBasis,
        task: Task,
        seed: int,
        *,
        is_defended: bool,
        simulator: Simulator | None = None,
    ) -> None:
        if basis.spec.block_size > MAX_BLOCK_SIZE:
            advice = advise_smaller_blocks(basis.spec, lambda spec: spec.block_size <= MAX_BLOCK_SIZE)
            raise InputError(f"block_size={basis.spec.block_size} exceeds {MAX_BLOCK_SIZE}; {advice}")
        self._config, self._seed, self._is_defended = config, seed, is_defended
        self._simulator = simulator or Simulator(config, basis, task)
        self._references: dict[tuple[object, ...], Reference] = {}

    def prepare_step(self, context: StepContext) -> None:
        self.get_reference(context)

    def prepare_rows(self, context: StepContext, base_versions: IntArray) -> RowSpace | None:
        reference = self.get_reference(context)
        if isinstance(reference, str) or not self._is_defended:
            return None
        if self._config.corrective_steps:
            reference.get_rows_at_version(_find_median_version(base_versions))
        return RowSpace(reference.metric.whiten_rows, reference.simulator_rows)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        reference = self.get_reference(context)
        result = StepResult(np.ones(len(batch.gradients), bool), np.zeros(batch.gradients.shape[1], np.int32))
        if isinstance(reference, str):
            return replace(result, pause_reason=f"simulator fault: {reference}")
        rows, member_rows = batch.whitened_rows, reference.simulator_rows
        if rows is None:
            rows = reference.metric.whiten_rows(batch.gradients)
        scores = compute_row_norms(batch.gradients) / np.float32(reference.norm_bound)
        if self._is_defended:
            # `norm_bound` is that of a simulator member, and an agent with more episodes has longer rows.
            ratios = scores / max(self._simulator.signal_ratio, 1)
            result = replace(result, accepted=ratios <= 1, rule=RULE_NAME, scores=ratios)
            result = replace(result, rows=rows, simulator_rows=member_rows)
            if reference.check.requires_rollback(context.parent_version):
                return _create_rollback(reference, result)
            scales = compute_unit_scales(rows) * (result.accepted & (scores > _MAX_ZERO_SCORE))
            new_rows = self._simulator.mode.get_new_rows(member_rows)
            weighting_basis = WeightingBasis(reference.displacements, new_rows, batch.adversary_bound)
        else:  # one scale for all rows, so that their mean is the plain one
            scale = 1 / np.mean(1 / compute_unit_scales(rows))
            scales, weighting_basis = scale * (scores > _MAX_ZERO_SCORE), None

        # The draws depend on every row, so adversaries cannot fit their rows to a large round's sample.
        rng = np.random.default_rng([self._seed, zlib.crc32(scores.tobytes())])
        aggregate = aggregate_rows(rows, scales, weighting_basis, rng)
        delta, distance, divergence = self._compute_delta(reference, batch, aggregate, rng)
        sample = rng.permutation(np.flatnonzero(aggregate.weights))[:_MAX_VOTER_COUNT]
        voter_rows = rows[sample] * scales[sample, None]
        diagnostics = {
            "mean_weight": float(aggregate.weights.mean()),
            "coalition_fraction": aggregate.coalition_fraction,
            "simulator_fall": reference.check.loss_ratio,
            "loss_bound": reference.check.loss_bound,
            "separability": compute_separability(voter_rows, member_rows),
            "step_size": distance,
            "divergence": divergence,
        }
        members = self._choose_members(reference, voter_rows, aggregate.weights[sample])
        optimizer_state = encode_optimizer_state(self._advance_state(reference, rows, scales, members))
        return replace(result, delta=delta, optimizer_state=optimizer_state, diagnostics=diagnostics)

    def _compute_delta(
        self, reference: Reference, batch: GradientBatch, aggregate: Aggregate, rng: np.random.Generator
    ) -> tuple[IntArray, float, float]:
        """Return the step in lattice units, its step size, and its divergence."""
        base_version = _find_median_version(batch.base_versions)
        base_parameters = reference.get_parameters(base_version)
        step_sizes = self._compute_step_sizes(reference, len(batch.base_versions), base_version)
        proposal = reference.step_rule.propose_step(aggregate, *step_sizes)
        distance = self._choose_distance(reference, proposal, base_version)
        values = reference.metric.unwhiten_step(distance * proposal.direction)
        delta, divergence = limit_step(self._config, reference, base_parameters, values, rng)
        return delta, distance, divergence

    def _compute_step_sizes(
        self, reference: Reference, row_count: int, base_version: int
    ) -> tuple[float, float]:
        """Return the step size of the fleet's part, and the full step size."""
        config = self._config
        decay_versions = config.step_decay_versions * self._simulator.mode.decay_ratio
        decay = 1 / (1 + reference.check.state.step_index / decay_versions)
        step_size = config.step_size * max(decay, config.min_step_fraction)
        fleet_step_size = config.fleet_weight * step_size * min(row_count / _FULL_STEP_ROW_COUNT, 1) ** 0.5
        lag = reference.context.parent_version - base_version
        return fleet_step_size / (1 + _MIN_CURVATURE * fleet_step_size * lag), step_size

    def _advance_state(
        self, reference: Reference, rows: FloatArray, scales: FloatArray, members: tuple[int, ...]
    ) -> OptimizerState:
        state, version, mode = reference.check.state, reference.context.parent_version, self._simulator.mode
        # A loss that has begun is never excused.
        if state.trusted_version == version and mode.is_loss_excused(rows, scales, reference.simulator_rows):
            state = state._replace(trusted_version=version + 1, safe_version=version + 1)
        return state._replace(step_index=state.step_index + 1, retained_members=members)

    def _choose_members(
        self, reference: Reference, voter_rows: FloatArray, weights: FloatArray
    ) -> tuple[int, ...]:
        if self._config.fleet_weight == 0 or len(voter_rows) == 0:
            return ()
        selected = self._simulator.mode.select_members(voter_rows, reference.simulator_rows, weights)
        return tuple(reference.member_indexes[selected].tolist())

    def _choose_distance(self, reference: Reference, proposal: Proposal, base_version: int) -> float:
        """Return the multiple of the proposal's direction to move by: at most its `step_size`."""
        config, direction = self._config, proposal.direction
        max_increment = (2 * config.max_increment_divergence) ** 0.5 / max(
            compute_row_norms(direction).item(), 1e-30
        )
        increment = min(proposal.step_size / max(config.corrective_steps, 1), float(max_increment))
        if config.corrective_steps == 0:
            return increment

        def compute_slope(rows: FloatArray) -> float:
            return self._simulator.signal_ratio * float(np.mean(rows @ proposal.sensitivity))

        values = reference.metric.unwhiten_step(direction)
        base_slope = compute_slope(reference.get_rows_at_version(base_version))
        return take_corrective_steps(
            proposal.slope,
            lambda distance: (
                compute_slope(reference.estimate_rows_after_step(distance * values)) - base_slope
            ),
            increment,
            config.corrective_steps,
        )

    def get_reference(self, context: StepContext) -> Reference | str:
        """Return the parent's reference, or the simulator's fault."""
        parent = context.history.get_coefficients(context.parent_version)
        key = (context.parent_version, context.block_index, parent, context.optimizer_state)
        if key not in self._references:
            try:
                self._references = {key: Reference(self._config, self._simulator, context, self._seed)}
            except FloatingPointError as error:
                self._simulator.clear_episodes()
                return str(error)
        return self._references[key]


def _find_median_version(base_versions: IntArray) -> int:
    """A minority cannot move the median of the declared versions out of the honest range."""
    return int(np.quantile(base_versions, 0.5, method="lower"))


def _create_rollback(reference: Reference, result: StepResult) -> StepResult:
    check, version = reference.check, reference.context.parent_version
    is_repeated = check.state.rollback_version > max(version - REPEATED_ROLLBACK_VERSIONS, 0)
    state = check.state._replace(safe_version=version + 1, rollback_version=version + 1)
    if is_repeated:
        state = state._replace(trusted_version=check.fallback_version)
    return replace(
        result,
        pause_reason=(
            f"simulator_fall: on the learner's simulator, version {version} is "
            f"{check.loss_ratio:.1f} times the tolerance below version {check.state.trusted_version}"
        ),
        rollback_version=check.fallback_version if is_repeated else reference.rollback_target,
        requires_operator=is_repeated,
        optimizer_state=encode_optimizer_state(state),
    )
