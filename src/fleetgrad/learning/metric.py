"""The Fisher metric of the active block, in which distance means change in behaviour."""

import numpy as np
from scipy.linalg import cholesky, solve_triangular

from fleetgrad.arrays import FloatArray
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import backpropagate, compute_activations, split_layers


def compute_fisher_factors(
    basis: BlockBasis,
    parameters: FloatArray,
    observations: FloatArray,
    block_index: int,
    rng: np.random.Generator,
) -> FloatArray:
    """Return one row per observation. The mean outer product of the rows estimates the Fisher matrix."""
    layers = split_layers(basis.spec, parameters)
    activations = compute_activations(layers, observations)
    output_factors = create_head(basis.spec).draw_fisher_factors(activations[-1], rng)
    return basis.project_samples(activations, backpropagate(layers, activations, output_factors), block_index)


class Metric:
    """A damped Fisher matrix F = L L^T. Whitened gradients are L^-1 g; whitened steps are L^T step."""

    def __init__(self, fisher: FloatArray, damping: float) -> None:
        self.fisher = fisher
        ridge = damping * max(float(fisher.diagonal().mean()), 1e-12)
        self._factor = cholesky(fisher + ridge * np.eye(len(fisher), dtype=np.float32), lower=True)

    def whiten_gradients(self, gradients: FloatArray) -> FloatArray:
        rows: FloatArray = solve_triangular(self._factor, gradients.T, lower=True, check_finite=False).T
        return rows

    def unwhiten_gradients(self, rows: FloatArray) -> FloatArray:
        gradients: FloatArray = rows @ self._factor.T
        return gradients

    def unwhiten_step(self, step: FloatArray) -> FloatArray:
        values: FloatArray = solve_triangular(self._factor, step, lower=True, trans="T", check_finite=False)
        return values
