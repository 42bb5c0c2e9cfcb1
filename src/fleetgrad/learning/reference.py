"""Everything that a step needs to know about its reference policy, the parent, before gradients arrive."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.defence.monitor import check_version
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.optimizer.metric import create_metric
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import backpropagate, compute_outputs, split_layers
from fleetgrad.policy.quantizer import get_relative_noise

_COMPARED_STATE_COUNT = 512
"""Policies are compared on this many of the states."""
_MAX_ANCHOR_PERIOD = 2**12


def choose_anchor_versions(first_version: int, version: int) -> list[int]:
    """Return one earlier version for each period 2, 4, 8, ...: between one and two periods old."""
    age = version - first_version
    periods = [2**exponent for exponent in range(1, _MAX_ANCHOR_PERIOD.bit_length())]
    return sorted({first_version + max(age // period - 1, 0) * period for period in periods} - {version})


class Reference:
    """A function of the committed state and `seed`. Raises `FloatingPointError` if the simulator fails."""

    def __init__(self, config: LearningConfig, simulator: Simulator, context: StepContext, seed: int) -> None:
        self.context, self.basis, self._simulator = context, simulator.basis, simulator
        spec, version = self.basis.spec, context.parent_version
        rng = np.random.default_rng([seed, version])
        self.state, self.simulator_fall = check_version(simulator, context)
        self.parameters = self.get_parameters(version)

        self._head = create_head(spec)
        activations = simulator.sample_activations(self.parameters, rng)
        compared = [values[:_COMPARED_STATE_COUNT] for values in activations]
        self._observations, self.outputs = compared[0], compared[-1]
        output_factors = self._head.draw_fisher_factors(activations[-1], rng)
        factors = self._project_output_gradients(activations, output_factors)
        self.metric = create_metric(
            factors.T @ factors / len(factors), config.damping, get_relative_noise(spec)
        )

        anchors = choose_anchor_versions(self.state.first_version, version)
        changes = np.zeros((len(anchors), *self.outputs.shape), np.float32)
        for change, anchor in zip(changes, anchors, strict=True):
            change[:] = self.outputs - self.compute_outputs(self.get_parameters(anchor))
        shifts = np.vecdot(changes, output_factors[:_COMPARED_STATE_COUNT])
        self.displacements = self.metric.whiten_gradients(shifts @ factors[:_COMPARED_STATE_COUNT])
        """For each anchor version, the whitened direction that best continues the change since then."""

        self._gradient_seed = int(rng.integers(2**63))
        gradients = simulator.estimate_gradients(self.parameters, context.block_index, self._gradient_seed)
        self.simulator_rows = self._clip_gradients(gradients)
        neutral_factors = self._head.draw_fisher_factors(np.zeros_like(self.outputs), rng)
        self.second_moment = max(
            float(np.vecdot(rows, rows).mean())
            for rows in (gradients, self._project_output_gradients(compared, neutral_factors))
        )
        """Bounds the mean squared norm of an honest gradient.

        The second term takes the outputs to be zero, where a score is largest. It covers agents in whose
        states the policy is less certain than in the simulator's.
        """

    def get_parameters(self, version: int) -> FloatArray:
        return self._simulator.get_parameters(self.context.history.get_coefficients(version))

    def compute_outputs(self, parameters: FloatArray) -> FloatArray:
        """Return another policy's outputs on the states of `outputs`."""
        return compute_outputs(self.basis.spec, parameters, self._observations)

    def compute_divergence(self, base_outputs: FloatArray, outputs: FloatArray) -> float:
        return abs(float(self._head.compute_divergences(base_outputs, outputs).mean()))  # may round below 0

    def add_step(self, values: FloatArray) -> FloatArray:
        """Return the parameters after a change of the active block's real coefficients by `values`."""
        return self.parameters + self.basis.expand(values, self.context.block_index)

    def estimate_simulator_rows(self, parameters: FloatArray) -> FloatArray:
        """Return what `simulator_rows` would be at `parameters`, on the same episodes and noise."""
        if np.array_equal(parameters, self.parameters):
            return self.simulator_rows
        block_index = self.context.block_index
        return self._clip_gradients(
            self._simulator.estimate_gradients(parameters, block_index, self._gradient_seed)
        )

    def _clip_gradients(self, gradients: FloatArray) -> FloatArray:
        rows = self.metric.whiten_gradients(gradients)
        return rows * self.metric.compute_clipping_scales(rows)[:, None]

    def _project_output_gradients(self, activations: list[FloatArray], gradients: FloatArray) -> FloatArray:
        deltas = backpropagate(split_layers(self.basis.spec, self.parameters), activations, gradients)
        return self.basis.project_samples(activations, deltas, self.context.block_index)
