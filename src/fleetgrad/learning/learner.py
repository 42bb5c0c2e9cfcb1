"""The default learning step. docs/algorithm.md derives each stage."""

import zlib
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import MAX_SERIAL_ROW_COUNT, BoolArray, FloatArray, IntArray, compute_row_norms
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.block_advice import advise_smaller_blocks
from fleetgrad.learning.concurrency import start_stage
from fleetgrad.learning.defence.aggregate import (
    MAX_SAMPLE_COUNT,
    Aggregate,
    aggregate_rows,
    compute_unit_scales,
)
from fleetgrad.learning.defence.concentration import RULE_NAME
from fleetgrad.learning.defence.coverage import compute_separability
from fleetgrad.learning.defence.device_history import DeviceAverages, encode_device_history
from fleetgrad.learning.defence.group_dissent import (
    GroupDissent,
    compute_vote_limit,
    encode_group_dissent,
    find_group_axis,
    update_evidence,
)
from fleetgrad.learning.defence.majority import (
    MAX_QUIET_CORRECTION,
    PROBE_DECAY,
    REJECTION_DECAY,
    MajorityState,
    average_dissents,
    bound_control_dissent,
    compute_confirmed_share,
    compute_dissents,
    compute_support_ratio,
    encode_majority_state,
    is_simulator_supported,
    predict_medians,
    update_correction,
    update_rollback_support,
)
from fleetgrad.learning.defence.monitor import REPEATED_ROLLBACK_VERSIONS
from fleetgrad.learning.defence.persistent_groups import compute_defended_fraction
from fleetgrad.learning.interface import GradientBatch, RowSpace, StepContext, StepResult
from fleetgrad.learning.optimizer.corrective import Proposal, take_corrective_steps
from fleetgrad.learning.optimizer.state import OptimizerState, encode_optimizer_state
from fleetgrad.learning.optimizer.trust_region import limit_step
from fleetgrad.learning.reference import MAX_SHORT_LAG, Comparison, Reference, find_median_version
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.basis import BlockBasis

MAX_BLOCK_SIZE = 8192
"""The metric is a dense matrix over the active block."""
_MAX_ZERO_SCORE = 1e-6
"""An agent that saw no reward sends a zero gradient, which the encoding's dither makes only nearly zero."""
_FULL_STEP_ROW_COUNT = 100
"""A smaller round takes a shorter step, so that the step has no more sampling noise.

Rows count with their tail weights. The majority's direction has `TailWeights.step_fraction` instead.
"""
_MAX_MAJORITY_STEP_FRACTION = 0.5
"""Of `step_size`. Longer steps along the majority's direction oscillate."""
_MAX_VOTER_COUNT = 256
_MIN_CONTROLLED_ROW_COUNT = 3
"""The smallest quorum with an adversary bound. Fewer rows often dissent, and the controls take seconds."""
_MAX_UNDONE_LAG_COUNT = 8
"""A simulator that is overruled over this many lags after its first step had the fleet's consent."""
_MIN_CURVATURE = 0.01
"""The steps that precede any feedback add up to at most a Newton step at this curvature."""


class _Vote(NamedTuple):
    """The rows and the members on the two axes of `predict_medians`."""

    projections: FloatArray
    predicted_medians: FloatArray
    dissents: FloatArray
    member_deviations: FloatArray
    lag_offsets: FloatArray
    support_ratio: float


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
            reference.prepare_base_version(find_median_version(base_versions))
        return RowSpace(reference.metric.whiten_rows, reference.simulator_rows)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        reference = self.get_reference(context)
        result = StepResult(np.ones(len(batch.gradients), bool), np.zeros(batch.gradients.shape[1], np.int32))
        if isinstance(reference, str):
            return replace(result, pause_reason=f"simulator fault: {reference}")
        if batch.whitened_rows is None:
            batch = replace(batch, whitened_rows=reference.metric.whiten_rows(batch.gradients))
        norms = compute_row_norms(batch.gradients)
        if self._is_defended:
            ratios = norms / np.float32(reference.norm_filter.compute_bound(norms))
            result = replace(result, accepted=ratios <= 1, rule=RULE_NAME, scores=ratios)
            result = replace(result, rows=batch.whitened_rows, simulator_rows=reference.simulator_rows)
        if not result.accepted.any():  # the coordinator pauses
            if _is_rollback_confirmed(reference, reference.majority):
                return _create_rollback(reference, result)
            return replace(result, optimizer_state=context.optimizer_state)
        return self._apply_rows(reference, batch.select_rows(result.accepted), norms[result.accepted], result)

    def _apply_rows(
        self, reference: Reference, batch: GradientBatch, norms: FloatArray, result: StepResult
    ) -> StepResult:
        """Complete `result`. `batch` has only the accepted rows, so a refused one influences nothing."""
        context, rows = reference.context, batch.whitened_rows
        assert rows is not None
        scores, majority = norms / np.float32(reference.norm_bound), reference.majority
        vote = devices = comparison = None
        if self._simulator.mode.moves_policy and self._config.fleet_weight:
            comparison = reference.create_comparison(batch.base_versions)
        if self._is_defended:
            scales = compute_unit_scales(rows) * (scores > _MAX_ZERO_SCORE)
            if comparison:
                vote = self._collect_vote(reference, comparison, batch, scales)
                devices = reference.device_history.get_averages(batch.agent_indexes)
                devices = average_dissents(devices, vote.dissents, vote.lag_offsets)
            weighting_basis = reference.create_weighting_basis(batch.adversary_bound)._replace(
                devices=devices
            )
        else:  # one scale for all rows, so that their mean is the plain one
            scale = 1 / np.mean(1 / compute_unit_scales(rows))
            scales, weighting_basis = scale * (scores > _MAX_ZERO_SCORE), None

        # The draws depend on every row, so adversaries cannot fit their rows to a large round's sample.
        rng = np.random.default_rng([self._seed, zlib.crc32(scores.tobytes())])
        get_group = start_stage(
            lambda: (
                _update_group_dissent(reference, comparison, batch, scales) if comparison else GroupDissent()
            ),
            len(rows),
        )
        aggregate, group = aggregate_rows(rows, scales, weighting_basis, rng), get_group()
        if self._is_defended:
            correction = 0.0
            if vote and devices and comparison:
                correction = self._compute_correction(reference, comparison, batch, vote, devices, aggregate)
            majority = majority._replace(
                correction=1.0 if group.is_proved else correction,
                rollback_support=_update_rollback_support(reference, batch, rows, scales),
                rejection=max(
                    REJECTION_DECAY * majority.rejection,
                    float(reference.check.requires_rollback(context.parent_version)),
                ),
            )
            if _is_rollback_confirmed(reference, majority):
                return _create_rollback(reference, result)
            if comparison and _has_unconfirmed_steps(reference, comparison, batch, scales, majority):
                return _undo_unconfirmed_steps(reference, result)
        # Concurrent stages cannot share a generator. A smaller round runs them in the order of the calls.
        vote_rng, sample_rng = rng.spawn(2) if len(rows) > MAX_SERIAL_ROW_COUNT else (rng, rng)
        candidates = comparison[:2] if comparison else (reference.member_indexes, reference.simulator_rows)
        get_members = start_stage(
            partial(self._elect_members, *candidates, rows, scales, aggregate.weights, vote_rng),
            len(rows),
        )
        get_calibration = None
        if context.is_state_extensible and comparison:
            arguments = comparison, rows, scores > _MAX_ZERO_SCORE, aggregate, sample_rng
            get_calibration = start_stage(partial(_update_calibration, *arguments), len(rows))
        step_aggregate, confirmed_share = aggregate, vote.support_ratio if vote else 1.0
        if vote and majority.correction:
            directions = np.array(
                np.broadcast_arrays(aggregate.majority_direction, reference.probe), np.float32
            )
            direction, probe = reference.metric.remove_null_space(directions)
            step_aggregate = aggregate._replace(majority_direction=direction)
            confirmed_share = compute_confirmed_share(
                majority.correction, vote.support_ratio, direction, probe
            )
        delta, distance, divergence = self._compute_delta(
            reference, batch, step_aggregate, majority, confirmed_share, rng
        )
        members, separability = get_members()
        diagnostics = {
            "mean_weight": float(aggregate.weights.mean()),
            "coalition_fraction": aggregate.coalition_fraction,
            "simulator_fall": reference.check.loss_ratio,
            "loss_bound": reference.check.loss_bound,
            "separability": separability,
            "simulator_correction": majority.reported_correction,
            "step_size": distance,
            "divergence": divergence,
        }
        state = self._advance_state(reference, aggregate, majority, members)
        state = state._replace(group_dissent=encode_group_dissent(group))
        if devices:
            devices = aggregate.devices or devices
            history = reference.device_history.add_round(batch.agent_indexes, devices, self._seed)
            state = state._replace(device_history=encode_device_history(history))
        if members and get_calibration:
            calibration, calibration_diagnostics = get_calibration()
            state = state._replace(calibration=calibration)
            diagnostics |= calibration_diagnostics
        optimizer_state = encode_optimizer_state(
            state if context.is_state_extensible else state.remove_extensions()
        )
        return replace(result, delta=delta, optimizer_state=optimizer_state, diagnostics=diagnostics)

    def _compute_delta(
        self,
        reference: Reference,
        batch: GradientBatch,
        aggregate: Aggregate,
        majority: MajorityState,
        confirmed_share: float,
        rng: np.random.Generator,
    ) -> tuple[IntArray, float, float]:
        """Return the step in lattice units, its step size, and its divergence."""
        base_version = find_median_version(batch.base_versions)
        base_parameters = reference.get_parameters(base_version)
        kept_share = float(
            np.interp(majority.correction, (0, 1), (aggregate.tail_weights.supported.mean(), 1))
        )
        fleet_step_size, step_size = self._compute_step_sizes(
            reference, kept_share * len(batch.base_versions), base_version
        )
        aggregate = aggregate._replace(
            majority_direction=aggregate.majority_direction + reference.guard_direction
        )
        majority_gain = min(_MAX_MAJORITY_STEP_FRACTION * self._config.step_size / step_size, 1)
        # A conflict with a group that is larger than any coalition is no sign of an attack.
        majority_gain *= max(aggregate.tail_weights.step_fraction, reference.group_dissent.evidence)
        if self._is_defended:
            majority_gain *= compute_defended_fraction(batch.mean_adversary_share)
        lag_discount, correction = _compute_lag_discount(reference, batch), majority.correction
        if lag_discount < 1 and correction > MAX_QUIET_CORRECTION:
            correction = 1.0  # the simulator's remaining part would add up until newer rows arrive
        proposal = reference.step_rule.propose_step(
            aggregate, fleet_step_size, step_size, correction, lag_discount * majority_gain
        )
        distance = self._choose_distance(reference, proposal, base_version)
        values = reference.metric.unwhiten_step(distance * proposal.direction)
        delta, divergence = limit_step(self._config, reference, base_parameters, values, confirmed_share, rng)
        return delta, distance, divergence

    def _compute_step_sizes(
        self, reference: Reference, row_count: float, base_version: int
    ) -> tuple[float, float]:
        """Return the step size of the fleet's part, and the full step size."""
        config = self._config
        decay_versions = config.step_decay_versions * self._simulator.mode.decay_ratio
        decay = 1 / (1 + reference.check.state.step_index / decay_versions)
        step_size = config.step_size * max(decay, config.min_step_fraction)
        fleet_step_size = config.fleet_weight * step_size * min(row_count / _FULL_STEP_ROW_COUNT, 1) ** 0.5
        lag = reference.context.parent_version - base_version
        return fleet_step_size / (1 + _MIN_CURVATURE * fleet_step_size * lag), step_size

    def _collect_vote(
        self, reference: Reference, comparison: Comparison, batch: GradientBatch, scales: FloatArray
    ) -> _Vote:
        axes, own_projection = reference.dissent_axes.T, reference.step_rule.own_projection
        assert batch.whitened_rows is not None
        projections = batch.whitened_rows @ axes * scales[:, None]
        member_projections, lag_offsets = comparison.encoded_rows @ axes, comparison.lag_effect @ axes
        medians = predict_medians(
            member_projections,
            lag_offsets,
            own_projection,
            self._simulator.control_signal_ratio if comparison.has_controls else self._simulator.signal_ratio,
            comparison.has_controls * batch.adversary_vote_share,
        )
        dissents = compute_dissents(reference.majority.correction, projections, medians)
        ratio = compute_support_ratio(projections, reference.encoded_rows @ axes, own_projection)
        return _Vote(projections, medians, dissents, member_projections.std(axis=0), lag_offsets, ratio)

    def _compute_correction(
        self,
        reference: Reference,
        comparison: Comparison,
        batch: GradientBatch,
        vote: _Vote,
        devices: DeviceAverages,
        aggregate: Aggregate,
    ) -> float:
        """A dissent that the simulator's own controls share raises no correction.

        If returns are skewed, the direction of a unit row depends on its episode count, and so does the
        effect of its lag. The controls therefore run the median version, which adversaries cannot choose.
        """
        previous = reference.majority.correction
        is_supported = is_simulator_supported(
            vote.projections, aggregate.group_weights, vote.predicted_medians
        )

        def compute_correction(biases: FloatArray | float) -> float:
            dissents, averages = vote.dissents - biases, devices._replace(dissents=devices.dissents - biases)
            share = batch.adversary_vote_share
            return update_correction(
                previous, dissents, averages, vote.member_deviations, share, is_supported
            )

        correction = compute_correction(0.0)
        if correction < previous:  # a fall that outran the newer rows would release the simulator again
            return previous - (previous - correction) * _compute_lag_discount(reference, batch) ** 2
        has_equal_episode_counts = self._simulator.control_signal_ratio == self._simulator.signal_ratio
        if correction == previous or comparison.has_controls or has_equal_episode_counts:
            return correction
        if len(vote.dissents) < _MIN_CONTROLLED_ROW_COUNT:
            return correction
        *_, encoded_rows = reference.run_controls(np.array([find_median_version(batch.base_versions)]))
        projections = encoded_rows @ reference.dissent_axes.T
        return compute_correction(
            bound_control_dissent(compute_dissents(previous, projections, vote.predicted_medians))
        )

    def _advance_state(
        self, reference: Reference, aggregate: Aggregate, majority: MajorityState, members: tuple[int, ...]
    ) -> OptimizerState:
        state, version = reference.check.state, reference.context.parent_version
        if reference.check.requires_rollback(version):  # the fleet has rejected it
            state = state._replace(trusted_version=version, safe_version=version)
            majority = majority._replace(rollback_support=0.0)
        if self._simulator.mode.moves_policy:
            probe = reference.metric.unwhiten_step(
                PROBE_DECAY * reference.probe + aggregate.majority_direction
            )
            majority = majority._replace(block_index=reference.context.block_index, probe=probe)
        return state._replace(
            step_index=state.step_index + 1,
            retained_members=members,
            majority=encode_majority_state(majority),
        )

    def _elect_members(
        self,
        member_indexes: IntArray,
        member_rows: FloatArray,
        rows: FloatArray,
        scales: FloatArray,
        weights: FloatArray,
        rng: np.random.Generator,
    ) -> tuple[tuple[int, ...], float]:
        """Return the members to retain, and the separability of the voters from all members."""
        sample = rng.permutation(np.flatnonzero(weights))[:_MAX_VOTER_COUNT]
        voter_rows = rows[sample] * scales[sample, None]
        members = self._choose_members(member_indexes, member_rows, voter_rows, weights[sample])
        return members, compute_separability(voter_rows, member_rows)

    def _choose_members(
        self, member_indexes: IntArray, member_rows: FloatArray, voter_rows: FloatArray, weights: FloatArray
    ) -> tuple[int, ...]:
        if self._config.fleet_weight == 0 or len(voter_rows) == 0:
            return ()
        selected = self._simulator.mode.select_members(voter_rows, member_rows, weights)
        return tuple(member_indexes[selected].tolist())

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
            slopes = rows @ proposal.sensitivity
            if proposal.majority_sensitivity is not None:
                slopes += reference.scale_to_encoded_units(rows) @ proposal.majority_sensitivity
            return self._simulator.signal_ratio * float(np.mean(slopes))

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


def _compute_lag_discount(reference: Reference, batch: GradientBatch) -> float:
    """Return a factor in (0, 1]. With a long lag, many rounds repeat about the same gradient."""
    lag = reference.context.parent_version - find_median_version(batch.base_versions)
    return MAX_SHORT_LAG / max(lag, MAX_SHORT_LAG)


def _update_calibration(
    comparison: Comparison,
    rows: FloatArray,
    is_nonzero: BoolArray,
    aggregate: Aggregate,
    rng: np.random.Generator,
) -> tuple[bytes, dict[str, float]]:
    is_kept = is_nonzero & (rng.random(len(rows)) < aggregate.tail_weights.supported)
    unit_rows = rows[rng.permutation(np.flatnonzero(is_kept))[:MAX_SAMPLE_COUNT]]
    unit_rows = unit_rows * compute_unit_scales(unit_rows)[:, None]
    unit_rows -= comparison.lag_effect
    return comparison.calibrator.update(unit_rows)


def _update_group_dissent(
    reference: Reference, comparison: Comparison, batch: GradientBatch, scales: FloatArray
) -> GroupDissent:
    rows = batch.whitened_rows
    assert rows is not None
    axes, evidence = reference.group_axes, reference.group_dissent.evidence
    if reference.group_dissent.block_index == reference.context.block_index:  # a new block has no axis yet
        projections = rows @ axes.T * scales[:, None]
        limit = compute_vote_limit(len(rows), batch.adversary_share, batch.adversary_bound)
        evidence = update_evidence(evidence, projections, comparison.encoded_rows @ axes.T, limit)
    sample = slice(None, None, -(-len(rows) // MAX_SAMPLE_COUNT))
    axis = find_group_axis(rows[sample] * scales[sample, None], axes[1], reference.group_axis)
    state = GroupDissent(evidence, reference.context.block_index)
    return state if axis is None else state._replace(axis=reference.metric.unwhiten_step(axis))


def _update_rollback_support(
    reference: Reference, batch: GradientBatch, rows: FloatArray, scales: FloatArray
) -> float:
    if reference.unsafe_displacement is None:
        return 0.0
    projections = rows @ reference.unsafe_displacement * scales
    return update_rollback_support(
        reference.majority.rollback_support, projections, batch.adversary_vote_share
    )


def _is_rollback_confirmed(reference: Reference, majority: MajorityState) -> bool:
    """The simulator proposes a rollback, and the fleet decides, unless episodes have begun to fail."""
    check = reference.check
    is_proposed = check.requires_rollback(reference.context.parent_version)
    return is_proposed and (majority.confirms_rollback or check.has_new_failures)


def _is_rollback_repeated(reference: Reference) -> bool:
    min_version = max(reference.context.parent_version - REPEATED_ROLLBACK_VERSIONS, 0)
    return reference.check.state.rollback_version > min_version


def _has_unconfirmed_steps(
    reference: Reference,
    comparison: Comparison,
    batch: GradientBatch,
    scales: FloatArray,
    majority: MajorityState,
) -> bool:
    """Return True if this round overrules a simulator whose first steps came before their rows.

    Those steps stay only if the honest median provably favours the change. Adversaries cannot raise the
    correction of a right simulator, so they cannot cause this either.
    """
    is_overruled = reference.majority.correction <= MAX_QUIET_CORRECTION < majority.correction
    if not (is_overruled and comparison.has_controls and reference.context.is_state_extensible):
        return False
    version = reference.context.parent_version
    lag = version - find_median_version(batch.base_versions)
    if version - reference.check.state.first_consecutive_version > _MAX_UNDONE_LAG_COUNT * lag:
        return False
    assert batch.whitened_rows is not None
    projections = batch.whitened_rows @ reference.displacements[0] * scales
    return bool(np.quantile(projections, max(1 - batch.adversary_vote_share, 0) / 2) <= 0)


def _undo_unconfirmed_steps(reference: Reference, result: StepResult) -> StepResult:
    state, version = reference.check.state, reference.context.parent_version
    target = state.first_consecutive_version
    state = state._replace(
        trusted_version=target,
        safe_version=version + 1,
        rollback_version=version + 1,
        majority=encode_majority_state(MajorityState(correction=1.0)),
    )
    return replace(
        result,
        pause_reason=(
            f"simulator_overruled: the fleet contradicts the learner's simulator, "
            f"and does not confirm the steps from version {target} to version {version}"
        ),
        rollback_version=target,
        requires_operator=_is_rollback_repeated(reference),
        optimizer_state=encode_optimizer_state(state),
    )


def _create_rollback(reference: Reference, result: StepResult) -> StepResult:
    check, version = reference.check, reference.context.parent_version
    is_repeated = _is_rollback_repeated(reference)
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
