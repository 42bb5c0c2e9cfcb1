"""Everything that a step needs to know about its reference policy, the parent, before gradients arrive."""

from functools import partial
from itertools import product, starmap
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, compute_row_norms
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.calibration.update import Calibrator
from fleetgrad.learning.defence.aggregate import WeightingBasis, compute_unit_scales
from fleetgrad.learning.defence.concentration import NormFilter
from fleetgrad.learning.defence.device_history import decode_device_history
from fleetgrad.learning.defence.displacements import compute_displacements, list_anchors
from fleetgrad.learning.defence.group_dissent import decode_group_dissent
from fleetgrad.learning.defence.guard import compute_harm_weights, compute_repair_gradient
from fleetgrad.learning.defence.majority import MAX_QUIET_CORRECTION, decode_majority_state
from fleetgrad.learning.defence.monitor import RECOVERY_VERSIONS, check_version
from fleetgrad.learning.defence.tails import factor_members
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.modes import CheckPlan
from fleetgrad.learning.optimizer.metric import create_metric
from fleetgrad.learning.optimizer.state import decode_optimizer_state
from fleetgrad.learning.simulator import GradientCall, MemberBatch, Simulator
from fleetgrad.learning.states import States
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient, get_relative_noise

_COMPARED_STATE_COUNT = 512
"""Policies are compared on this many of the states."""
_CORRECTIVE_BATCH_COUNT = 2
"""These batches measure how the gradient changes along a step."""
MAX_SHORT_LAG = 4
"""Up to this median lag, a shift of the parent's rows stands in for a run of the controls."""


class Comparison(NamedTuple):
    """The members with which one round's rows are compared.

    Invariant: a change of the policy since the rows' versions is no difference between rows and members.
    """

    member_indexes: IntArray
    rows: FloatArray
    encoded_rows: FloatArray
    lag_effect: FloatArray
    """Honest rows exceed `encoded_rows` by this, on average."""
    calibrator: Calibrator
    has_controls: bool
    """If True, the members are controls at the rows' versions, some of which adversaries declare."""


class Reference:
    """A function of the committed state and the secret `seed`.

    Raises `FloatingPointError` if the simulator fails.
    """

    def __init__(self, config: LearningConfig, simulator: Simulator, context: StepContext, seed: int) -> None:
        self.context, self.basis, self._simulator = context, simulator.basis, simulator
        version, mode = context.parent_version, simulator.mode
        rng = np.random.default_rng([seed, version])
        state = decode_optimizer_state(context.optimizer_state, version)
        parent, first, trusted = map(
            context.history.get_coefficients, (version, state.first_version, state.trusted_version)
        )
        anchors = list_anchors(context, state.first_consecutive_version)
        self.parameters = simulator.get_parameters(parent)
        # These episodes serve several versions, so that the anchors' results are cached.
        episode_seed = int(np.random.default_rng([seed, version // RECOVERY_VERSIONS, 1]).integers(2**63))

        self._calibration = calibration = state.calibration
        self._batches = simulator.draw_batches(state.retained_members, calibration, rng)
        self._corrective_batches = self._batches[:_CORRECTIVE_BATCH_COUNT]
        self.member_indexes = np.concatenate([batch.member_indexes for batch in self._batches])
        check_plan = mode.plan_check(CheckPlan([parent, first, trusted], [episode_seed]), *rng.spawn(1))
        check_calls = list(product(check_plan.policies, check_plan.seeds, [calibration]))
        gradient_calls = self._list_gradient_calls(self.parameters, self._batches)
        linearization_calls = gradient_calls[:_CORRECTIVE_BATCH_COUNT] if simulator.is_linearizable else []
        if not linearization_calls:  # if most agents used the previous version, its gradients are needed too
            previous_parameters = self.get_parameters(max(version - 1, state.first_consecutive_version))
            gradient_calls += self._list_gradient_calls(previous_parameters, self._corrective_batches)
        episode_calls = [*product([parent, *anchors], [episode_seed], [calibration]), *check_calls]
        simulator.prefetch_results(
            gradient_calls[len(linearization_calls) :], episode_calls, linearization_calls
        )

        observations = simulator.sample_observations(self.parameters, calibration, rng)
        states = States(self.basis, context.block_index, self.parameters, observations, rng)
        self.states = states.select_first(_COMPARED_STATE_COUNT)
        self.metric = create_metric(
            states.compute_fisher(), config.damping, get_relative_noise(self.basis.spec)
        )
        displacements = compute_displacements(
            simulator, parent, anchors, self.states, episode_seed, calibration, rng
        )
        self._replay = simulator.create_replay(linearization_calls)
        gradients = self._estimate_all_gradients()
        norms = compute_row_norms(gradients)
        # A score is largest at outputs of zero, which covers states in which the policy is less certain.
        second_moment = max(float(np.mean(norms**2)), self.states.compute_max_score_moment(rng))
        self.norm_bound = mode.compute_norm_bound(second_moment, norms, config.false_rejection_probability)
        max_honest_norm = (config.episodes_per_gradient * simulator.task.horizon * second_moment) ** 0.5
        self.norm_filter = NormFilter(
            self.norm_bound, float(np.median(norms)), simulator.signal_ratio, max_honest_norm
        )

        self.displacements = self.metric.whiten_gradients(displacements)
        self.simulator_rows = self._convert_to_rows(gradients)
        self.step_rule = mode.create_step_rule(self.simulator_rows, self.metric)
        self._member_covariance = factor_members(self.simulator_rows) if mode.moves_policy else None
        self.device_history = decode_device_history(state.device_history)
        self.majority = decode_majority_state(state.majority)
        self.probe = self._whiten_stored_step(self.majority.block_index, self.majority.probe)
        self.dissent_axes = _stack_unit_rows(self.probe, -self.step_rule.direction)
        """The majority's recent direction, and the opposite of the simulator's."""
        self.group_dissent = decode_group_dissent(state.group_dissent)
        self.group_axis = self._whiten_stored_step(self.group_dissent.block_index, self.group_dissent.axis)
        correction, (reversal,) = self.majority.correction, _stack_unit_rows(-self.displacements[0])
        opposition = (1 - correction) * reversal + correction * self.dissent_axes[1]
        self.group_axes = _stack_unit_rows(self.group_axis, opposition)
        """The dissenting group's direction, and the opposite of the simulator's change of the policy.

        That is the change since the first version, or as far as the simulator is overruled, its direction.
        """
        self.guard_direction = np.zeros_like(self.probe)
        if correction > MAX_QUIET_CORRECTION:  # below it, the trusted direction repairs a harm
            episodes, first_episodes = (
                simulator.get_episodes(policy, episode_seed, calibration) for policy in (parent, first)
            )
            harm_weights = compute_harm_weights(episodes.returns, first_episodes.returns)
            if harmed_share := float(harm_weights.mean()):
                gradient = compute_repair_gradient(
                    self.states, episodes, harm_weights, simulator.get_parameters(first), rng
                )
                # The simulator also rates a group as harmed if it is wrong about that group.
                gain = harmed_share * (1 - self.group_dissent.evidence)
                self.guard_direction = gain * self._convert_to_rows(gradient[None])[0]
        self._control_seed, self._retained_members = [seed, version, 2], state.retained_members
        decoded = self._add_encoding_noise(gradients, *rng.spawn(1))
        noise_norm = np.linalg.norm(self.metric.whiten_gradients(decoded - gradients))
        self._noise_ratio = float(noise_norm / (np.linalg.norm(gradients) + 1e-30))
        self.encoded_rows = self._convert_to_rows(decoded)
        self.calibrator = Calibrator(
            simulator.task, calibration, self.member_indexes, self.encoded_rows, len(state.retained_members)
        )
        self._base_outputs: tuple[FloatArray, FloatArray] | None = None
        self._rows_by_version: dict[int, FloatArray] = {}
        self._lag_effects = {version: np.zeros_like(self.probe)}
        self.check = check_version(state, version, self._measure_returns(check_plan))
        self.unsafe_displacement: FloatArray | None = None
        """If the parent is not safe: the direction that continues the change since the trusted version."""
        if self.check.state.safe_version < version:
            trusted_outputs = self.states.compute_outputs(simulator.get_parameters(trusted))
            self.unsafe_displacement = self.metric.whiten_gradients(
                self.states.compute_displacements(trusted_outputs)
            )
        self.rollback_target = state.safe_version
        """If the parent fails the check: the last safe version, or the trusted one if that now fails too."""
        if self.check.requires_rollback(version):
            policies = [context.history.get_coefficients(state.safe_version), first, trusted]
            plan = mode.plan_check(CheckPlan(policies, []), rng)._replace(seeds=check_plan.seeds)
            if check_version(state, state.safe_version, self._measure_returns(plan)).is_clearly_unsafe:
                self.rollback_target = state.trusted_version

    def _whiten_stored_step(self, block_index: int, values: FloatArray) -> FloatArray:
        if block_index != self.context.block_index or len(values) == 0:
            return np.zeros(self.basis.spec.block_size, np.float32)
        return values @ self.metric.factor

    def _measure_returns(self, plan: CheckPlan) -> FloatArray:
        calls = product(plan.policies, plan.seeds, [self._calibration])
        returns = [self._simulator.get_episodes(*call).returns for call in calls]
        return np.reshape(returns, (len(plan.policies), -1))

    def create_weighting_basis(self, adversary_bound: int) -> WeightingBasis:
        mode, rows = self._simulator.mode, self.simulator_rows
        trusted_rows = rows if mode.moves_policy else None
        basis = WeightingBasis(self.displacements, mode.get_new_rows(rows), adversary_bound, trusted_rows)
        return basis._replace(trusted_covariance=self._member_covariance)

    def prepare_base_version(self, version: int) -> None:
        """Compute what a step needs if `version` is the median of its rows' versions."""
        self.get_base_outputs(self.get_parameters(version))
        self.get_rows_at_version(version)
        if self._simulator.mode.moves_policy:
            self._get_lag_effect(version)
        if self._replay:
            self._replay.start_spare_episodes()

    def get_base_outputs(self, parameters: FloatArray) -> FloatArray:
        """Return the outputs on `states` of a result of `get_parameters`. The last ones are cached."""
        if parameters is self.parameters:
            return self.states.outputs
        if self._base_outputs is None or self._base_outputs[0] is not parameters:
            self._base_outputs = parameters, self.states.compute_outputs(parameters)
        return self._base_outputs[1]

    def get_parameters(self, version: int) -> FloatArray:
        return self._simulator.get_parameters(self.context.history.get_coefficients(version))

    def add_step(self, values: FloatArray) -> FloatArray:
        """Return the parameters after a change of the active block's real coefficients by `values`."""
        return self.parameters + self.basis.expand(values, self.context.block_index)

    def estimate_rows_after_step(self, values: FloatArray) -> FloatArray:
        """Return the first members' rows after `add_step(values)`, always on the same episodes and noise."""
        if not values.any():
            return self.simulator_rows[: sum(len(batch.member_indexes) for batch in self._corrective_batches)]
        if self._replay:
            return self._convert_to_rows(self._replay.estimate_gradients(values))
        return self._convert_to_rows(
            self._estimate_gradients(self.add_step(values), self._corrective_batches)
        )

    def get_rows_at_version(self, version: int) -> FloatArray:
        """Return the same rows at an earlier version."""
        if version not in self._rows_by_version:
            self._rows_by_version[version] = self._estimate_rows_at_version(version)
        return self._rows_by_version[version]

    def scale_to_encoded_units(self, rows: FloatArray) -> FloatArray:
        """Return the expected unit row of an agent that encodes the gradient of each of the unit `rows`.

        The encoding's noise is proportional to the gradient, and can be most of a whitened row.
        """
        noise_norms = self._noise_ratio * compute_row_norms(rows @ self.metric.factor.T)
        return np.asarray(rows / np.hypot(1, noise_norms)[:, None])

    def create_comparison(self, base_versions: IntArray) -> Comparison:
        median_version = find_median_version(base_versions)
        if self.context.parent_version - median_version <= MAX_SHORT_LAG:
            members = self.member_indexes, self.simulator_rows, self.encoded_rows
            return Comparison(
                *members, self._get_lag_effect(median_version), self.calibrator, has_controls=False
            )
        indexes, rows, encoded_rows = self.run_controls(base_versions)
        retained_count = min(len(self._retained_members), len(indexes) // 2)
        calibrator = Calibrator(
            self._simulator.task, self._calibration, indexes, encoded_rows, retained_count
        )
        return Comparison(indexes, rows, encoded_rows, 0 * rows[0], calibrator, has_controls=True)

    def _get_lag_effect(self, version: int) -> FloatArray:
        """Return the mean of `get_rows_at_version`, minus that at the parent, in encoded units."""
        if version not in self._lag_effects:
            rows = self.get_rows_at_version(version)
            rows, parent_rows = map(self.scale_to_encoded_units, (rows, self.simulator_rows[: len(rows)]))
            self._lag_effects[version] = (rows - parent_rows).mean(axis=0)
        return self._lag_effects[version]

    def run_controls(self, base_versions: IntArray) -> tuple[IntArray, FloatArray, FloatArray]:
        """Return the indexes, rows and encoded rows of members that imitate agents with `base_versions`."""
        rng = np.random.default_rng(self._control_seed)
        batches = self._simulator.draw_control_batches(self._retained_members, self._calibration, rng)
        # The retained members come first, so each half of the batches covers all versions.
        levels = (np.arange(len(batches)) + 0.5) / len(batches)
        versions = np.quantile(base_versions, [*levels[::2], *levels[1::2]], method="lower").tolist()
        calls = [
            (self.get_parameters(version), self.context.block_index, batch)
            for version, batch in zip(versions, batches, strict=True)
        ]
        self._simulator.prefetch_results(calls)
        gradients = np.concatenate(list(starmap(self._simulator.estimate_gradients, calls)))
        rows, encoded_rows = map(self._convert_to_rows, (gradients, self._add_encoding_noise(gradients, rng)))
        return np.concatenate([batch.member_indexes for batch in batches]), rows, encoded_rows

    def _add_encoding_noise(self, gradients: FloatArray, rng: np.random.Generator) -> FloatArray:
        """Equal members and devices must have equal rows. A gradient of zero stays zero."""
        payloads = map(partial(encode_gradient, self.basis.spec, rng=rng), gradients)
        decoded = decode_gradients(self.basis.spec, list(payloads))
        decoded[~gradients.any(axis=1)] = 0
        return decoded

    def _estimate_rows_at_version(self, version: int) -> FloatArray:
        """The replay is accurate only within one step."""
        context = self.context
        policy, parent = map(context.history.get_coefficients, (version, context.parent_version))
        deltas = policy.compute_deltas_from(parent)
        delta = deltas.pop(context.block_index, np.zeros(self.basis.spec.block_size, np.int32))
        if context.parent_version - version <= 1 and not deltas:
            return self.estimate_rows_after_step(delta * self.basis.spec.lattice_step)
        return self._convert_to_rows(
            self._estimate_gradients(self.get_parameters(version), self._corrective_batches)
        )

    def _estimate_all_gradients(self) -> FloatArray:
        batches = self._batches[_CORRECTIVE_BATCH_COUNT if self._replay else 0 :]
        parts = [self._replay.gradients] if self._replay else []
        calls = self._list_gradient_calls(self.parameters, batches)
        return np.concatenate([*parts, *starmap(self._simulator.estimate_gradients, calls)])

    def _estimate_gradients(self, parameters: FloatArray, batches: list[MemberBatch]) -> FloatArray:
        calls = self._list_gradient_calls(parameters, batches)
        self._simulator.prefetch_results(calls)
        return np.concatenate([self._simulator.estimate_gradients(*call) for call in calls])

    def _list_gradient_calls(self, parameters: FloatArray, batches: list[MemberBatch]) -> list[GradientCall]:
        return [(parameters, self.context.block_index, batch) for batch in batches]

    def _convert_to_rows(self, gradients: FloatArray) -> FloatArray:
        rows = self.metric.whiten_gradients(gradients)
        return rows * compute_unit_scales(rows)[:, None]


def find_median_version(base_versions: IntArray) -> int:
    """A minority cannot move the median of the declared versions out of the honest range."""
    return int(np.quantile(base_versions, 0.5, method="lower"))


def _stack_unit_rows(*vectors: FloatArray | float) -> FloatArray:
    rows = np.array(np.broadcast_arrays(*vectors), np.float32)
    return rows * compute_unit_scales(rows)[:, None]
