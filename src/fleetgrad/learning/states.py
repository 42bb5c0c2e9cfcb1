"""A set of observations on which the learner measures Fisher matrices and compares policies."""

import copy
from itertools import combinations_with_replacement

import numpy as np

from fleetgrad.arrays import FloatArray, map_in_threads
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import backpropagate, compute_activations, compute_outputs, split_layers

_CHUNK_SIZE = 256
"""The rows or columns that one thread computes. It is fixed, so that rounding ignores the core count."""
_MIN_THREADED_PARAMETER_COUNT = 20_000
"""A smaller network's products take less time than starting the threads."""


class States:
    def __init__(
        self,
        basis: BlockBasis,
        block_index: int,
        parameters: FloatArray,
        observations: FloatArray,
        rng: np.random.Generator,
    ) -> None:
        self.basis, self.block_index, self.parameters = basis, block_index, parameters
        self._head = create_head(basis.spec)
        layers = split_layers(basis.spec, parameters)
        chunks = map_in_threads(
            lambda rows: compute_activations(layers, observations[rows]), self._split_range(len(observations))
        )
        self._activations = list(map(np.concatenate, zip(*chunks, strict=True)))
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
        factors, width = self._factors, self._factors.shape[1]
        fisher = np.empty((width, width), factors.dtype)

        def compute_tile(tile: tuple[slice, slice]) -> None:
            rows, columns = tile
            values = factors[:, rows].T @ factors[:, columns] / len(factors)
            fisher[rows, columns], fisher[columns, rows] = values, values.T

        map_in_threads(compute_tile, combinations_with_replacement(self._split_range(width), 2))
        return fisher

    def compute_max_score_moment(self, rng: np.random.Generator) -> float:
        """Return the trace that the Fisher matrix would have at outputs of zero, where it is largest."""
        factors = self._project_output_gradients(self._head.draw_fisher_factors(0 * self.outputs, rng))
        return float(np.vecdot(factors, factors).mean())

    def compute_outputs(self, parameters: FloatArray) -> FloatArray:
        """Return another policy's outputs on these states."""
        return compute_outputs(self.basis.spec, parameters, self._activations[0])

    def compute_divergence(self, base_outputs: FloatArray, outputs: FloatArray) -> float:
        return abs(float(self._head.compute_divergences(base_outputs, outputs).mean()))  # may round below 0

    def compute_displacements(self, base_outputs: FloatArray) -> FloatArray:
        """Return the block gradient whose natural step best continues the change from each `base_outputs`."""
        gradients: FloatArray = np.vecdot(self.outputs - base_outputs, self._output_factors) @ self._factors
        return gradients

    def _split_range(self, size: int) -> list[slice]:
        if self.basis.spec.parameter_count < _MIN_THREADED_PARAMETER_COUNT:
            return [slice(size)]
        return [slice(start, start + _CHUNK_SIZE) for start in range(0, size, _CHUNK_SIZE)]

    def _project_output_gradients(self, gradients: FloatArray) -> FloatArray:
        layers = split_layers(self.basis.spec, self.parameters)

        def project_chunk(rows: slice) -> FloatArray:
            inputs = [values[rows] for values in self._activations]
            deltas = backpropagate(layers, inputs, gradients[rows])
            return self.basis.project_samples(inputs, deltas, self.block_index)

        return np.concatenate(map_in_threads(project_chunk, self._split_range(len(gradients))))
