"""Everything that a step needs to know about its reference policy, the parent, before gradients arrive."""

from functools import partial

import numpy as np

from fleetgrad.arrays import FloatArray, compute_row_norms
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.defence.aggregate import compute_unit_scales
from fleetgrad.learning.defence.concentration import compute_norm_bound
from fleetgrad.learning.defence.displacements import compute_displacements, get_anchor_version
from fleetgrad.learning.defence.monitor import RECOVERY_VERSIONS, check_version
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.optimizer.metric import create_metric
from fleetgrad.learning.optimizer.state import OptimizerState, decode_optimizer_state
from fleetgrad.learning.optimizer.trusted_step import TrustedStep, compute_regrets, select_pool
from fleetgrad.learning.simulator import Simulator
from fleetgrad.learning.states import States
from fleetgrad.policy.quantizer import get_relative_noise

_COMPARED_STATE_COUNT = 512
"""Policies are compared on this many of the states."""
_CORRECTIVE_MEMBER_COUNT = 32
_REGRET_ANCHOR_PERIODS = (128,)


class Reference:
    """A function of the committed state and the secret `seed`.

    Raises `FloatingPointError` if the simulator fails.
    """

    def __init__(self, config: LearningConfig, simulator: Simulator, context: StepContext, seed: int) -> None:
        self.context, self.basis, self._simulator = context, simulator.basis, simulator
        spec, version = self.basis.spec, context.parent_version
        rng = np.random.default_rng([seed, version])
        state = decode_optimizer_state(context.optimizer_state, version)
        self.parameters = self.get_parameters(version)
        # These episodes serve several versions, so that the anchors' results are cached.
        self._episode_seed = int(
            np.random.default_rng([seed, version // RECOVERY_VERSIONS, 1]).integers(2**63)
        )

        # A job update can lower the member count.
        pool = state.pool[: simulator.member_count // 2] if simulator.is_trusted else ()
        self._batches = simulator.draw_batches([member_index for member_index, _ in pool], rng)
        gradients, returns = self._run_members(state)

        observations = simulator.sample_observations(self.parameters, rng)
        states = States(self.basis, context.block_index, self.parameters, observations, rng)
        self.metric = create_metric(states.compute_fisher(), config.damping, get_relative_noise(spec))
        self.states = states.select_first(_COMPARED_STATE_COUNT)
        self.displacements = self.metric.whiten_gradients(
            compute_displacements(
                simulator, context, state.first_version, self.states, self._episode_seed, rng
            )
        )

        rows, norms = self._convert_to_rows(gradients), compute_row_norms(gradients[len(pool) :])
        self._rows = rows
        self.simulator_rows = rows[len(pool) :]
        """Of the members that were drawn for this step."""
        # A score is largest at outputs of zero, which covers states in which the policy is less certain.
        second_moment = max(float(np.mean(norms**2)), self.states.compute_max_score_moment(rng))
        self.norm_bound = compute_norm_bound(
            second_moment, norms if simulator.is_trusted else norms[:0], config.false_rejection_probability
        )
        self.trusted_step: TrustedStep | None = None
        if simulator.is_trusted:
            regrets = compute_regrets(returns[0], returns[1:])
            self.trusted_step = TrustedStep(rows, regrets, len(pool))
            members = np.concatenate([batch.member_indexes for batch in self._batches])
            state = state._replace(pool=select_pool(pool, members, regrets))
            self.check = check_version(state, version, returns[:3, len(pool) :])
        else:
            self.check = check_version(state._replace(pool=()), version, self._compute_check_returns(state))

    def _run_members(self, state: OptimizerState) -> tuple[FloatArray, FloatArray]:
        """Return the members' gradients, and a row of their returns for the parent and for each anchor."""
        context, versions = self.context, [self.context.parent_version]
        if self._simulator.is_trusted:
            versions += [state.first_version, state.trusted_version]
            versions += [
                get_anchor_version(state.first_version, versions[0], p) for p in _REGRET_ANCHOR_PERIODS
            ]
        parent, *anchors = map(context.history.get_coefficients, versions)
        compare_policies = partial(self._simulator.compare_policies, parent, anchors, context.block_index)
        gradients, returns = map(np.concatenate, zip(*map(compare_policies, self._batches), strict=True))
        return gradients, returns.T

    def _compute_check_returns(self, state: OptimizerState) -> FloatArray:
        """Return the four rows that `check_version` takes from a simulator that may be wrong."""
        versions = (self.context.parent_version, state.first_version, state.trusted_version)
        parent, first, trusted = map(self.context.history.get_coefficients, versions)
        policies = (parent, first, trusted, trusted.add_deltas(trusted.compute_deltas_from(parent)))
        return np.array(
            [self._simulator.get_episodes(policy, self._episode_seed).returns for policy in policies]
        )

    def get_parameters(self, version: int) -> FloatArray:
        return self._simulator.get_parameters(self.context.history.get_coefficients(version))

    def add_step(self, values: FloatArray) -> FloatArray:
        """Return the parameters after a change of the active block's real coefficients by `values`."""
        return self.parameters + self.basis.expand(values, self.context.block_index)

    def estimate_simulator_rows(self, parameters: FloatArray) -> FloatArray:
        """Return the rows of the first members at `parameters`, always on the same episodes and noise."""
        batches = self._batches[: _CORRECTIVE_MEMBER_COUNT // len(self._batches[0].member_indexes)]
        if np.array_equal(parameters, self.parameters):
            return self._rows[: sum(len(batch.member_indexes) for batch in batches)]
        estimate_gradients = partial(self._simulator.estimate_gradients, parameters, self.context.block_index)
        return self._convert_to_rows(np.concatenate([estimate_gradients(b).gradients for b in batches]))

    def _convert_to_rows(self, gradients: FloatArray) -> FloatArray:
        rows = self.metric.whiten_gradients(gradients)
        return rows * compute_unit_scales(rows)[:, None]
