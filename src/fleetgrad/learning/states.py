"""A set of observations on which the learner measures Fisher matrices and compares policies."""

import copy

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import backpropagate, compute_activations, compute_outputs, split_layers


class States:
    def __init__(
        self,
        basis: BlockBasis,
        block_index: int,
        parameters: FloatArray,
        observations: FloatArray,
        rng: np.random.Generator,
    ) -> None:
        self._basis, self.block_index, self.parameters = basis, block_index, parameters
        self._head = create_head(basis.spec)
        self._activations = compute_activations(split_layers(basis.spec, parameters), observations)
        self.outputs = self._activations[-1]
        self._output_factors = self._head.draw_fisher_factors(self.outputs, rng)
        self._factors = self._project_output_gradients(self._output_factors)

    def select_first(self, state_count: int) -> "States":
        states = copy.copy(self)
        states._activations = [values[:state_count] for values in self._activations]
        states.outputs = states._activations[-1]
        states._output_factors, states._factors = (
            self._output_factors[:state_count],
            self._factors[:state_count],
        )
        return states

    def compute_fisher(self) -> FloatArray:
        return self._factors.T @ self._factors / len(self._factors)

    def compute_max_score_moment(self, rng: np.random.Generator) -> float:
        """Return the trace that the Fisher matrix would have at outputs of zero, where it is largest."""
        factors = self._project_output_gradients(self._head.draw_fisher_factors(0 * self.outputs, rng))
        return float(np.vecdot(factors, factors).mean())

    def compute_outputs(self, parameters: FloatArray) -> FloatArray:
        """Return another policy's outputs on these states."""
        return compute_outputs(self._basis.spec, parameters, self._activations[0])

    def compute_divergence(self, base_outputs: FloatArray, outputs: FloatArray) -> float:
        return abs(float(self._head.compute_divergences(base_outputs, outputs).mean()))  # may round below 0

    def compute_displacements(self, base_outputs: FloatArray) -> FloatArray:
        """Return the block gradient whose natural step best continues the change from each `base_outputs`."""
        gradients: FloatArray = np.vecdot(self.outputs - base_outputs, self._output_factors) @ self._factors
        return gradients

    def _project_output_gradients(self, gradients: FloatArray) -> FloatArray:
        deltas = backpropagate(split_layers(self._basis.spec, self.parameters), self._activations, gradients)
        return self._basis.project_samples(self._activations, deltas, self.block_index)
