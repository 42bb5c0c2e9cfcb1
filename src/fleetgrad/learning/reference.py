"""Everything that a step needs to know about its reference policy, the parent, before gradients arrive."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.defence.aggregate import compute_unit_scales
from fleetgrad.learning.defence.displacements import compute_displacements
from fleetgrad.learning.defence.monitor import check_version
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.optimizer.metric import create_metric
from fleetgrad.learning.simulator import Simulator
from fleetgrad.learning.states import States
from fleetgrad.policy.quantizer import get_relative_noise

_COMPARED_STATE_COUNT = 512
"""Policies are compared on this many of the states."""


class Reference:
    """A function of the committed state and `seed`. Raises `FloatingPointError` if the simulator fails."""

    def __init__(self, config: LearningConfig, simulator: Simulator, context: StepContext, seed: int) -> None:
        self.context, self.basis, self._simulator = context, simulator.basis, simulator
        spec, version = self.basis.spec, context.parent_version
        rng = np.random.default_rng([seed, version])
        self.state, self.simulator_fall = check_version(simulator, context)
        self.parameters = self.get_parameters(version)

        observations = simulator.sample_observations(self.parameters, rng)
        fisher = States(self.basis, context.block_index, self.parameters, observations, rng).compute_fisher()
        self.metric = create_metric(fisher, config.damping, get_relative_noise(spec))
        compared = observations[:_COMPARED_STATE_COUNT]
        self.states = States(self.basis, context.block_index, self.parameters, compared, rng)
        self.displacements = self.metric.whiten_gradients(
            compute_displacements(simulator, context, self.state.first_version, self.states, rng)
        )

        self._gradient_seed = int(rng.integers(2**63))
        gradients = simulator.estimate_gradients(self.parameters, context.block_index, self._gradient_seed)
        self.simulator_rows = self._convert_to_rows(gradients)
        self.second_moment = max(
            float(np.vecdot(gradients, gradients).mean()), self.states.compute_max_score_moment(rng)
        )
        """Bounds the mean squared norm of an honest gradient.

        The second term takes the outputs to be zero, where a score is largest. It covers agents in whose
        states the policy is less certain than in the simulator's.
        """

    def get_parameters(self, version: int) -> FloatArray:
        return self._simulator.get_parameters(self.context.history.get_coefficients(version))

    def add_step(self, values: FloatArray) -> FloatArray:
        """Return the parameters after a change of the active block's real coefficients by `values`."""
        return self.parameters + self.basis.expand(values, self.context.block_index)

    def estimate_simulator_rows(self, parameters: FloatArray) -> FloatArray:
        """Return what `simulator_rows` would be at `parameters`, on the same episodes and noise."""
        if np.array_equal(parameters, self.parameters):
            return self.simulator_rows
        block_index = self.context.block_index
        return self._convert_to_rows(
            self._simulator.estimate_gradients(parameters, block_index, self._gradient_seed)
        )

    def _convert_to_rows(self, gradients: FloatArray) -> FloatArray:
        rows = self.metric.whiten_gradients(gradients)
        return rows * compute_unit_scales(rows)[:, None]
