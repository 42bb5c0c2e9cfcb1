"""The covariance of a round's rows, held through their Gram matrix."""

import copy
from functools import cached_property

import numpy as np
from scipy.linalg import eigh, lu_factor, lu_solve
from threadpoolctl import ThreadpoolController

from fleetgrad.arrays import FloatArray, IntArray

RIDGE = 0.01
"""A variance of rows whose norm is at most one. A step is halved along a direction with this variance."""
_THREAD_POOLS = ThreadpoolController()
"""SciPy has its own BLAS, whose idle threads would spin beside NumPy's. So it gets only one."""


class Covariance:
    """S = deviations^T deviations / n, for n rows of `deviations`."""

    def __init__(self, deviations: FloatArray) -> None:
        self._deviations = deviations
        self._gram = deviations @ deviations.T / len(deviations)
        self._weights, self._shares = np.ones_like(self._gram[0]), np.zeros_like(self._gram[0])
        """Deviation i is `_weights[i] * (_deviations[i] - _shares @ _deviations)`."""
        self._factors_by_ridge: dict[float, tuple[FloatArray, IntArray]] = {}

    def apply_weights(self, weights: FloatArray) -> "Covariance":
        """Return the covariance of the weighted deviations from their weighted mean. It reads no row.

        This instance must be unweighted.
        """
        weighted, shares = copy.copy(self), weights / weights.sum()
        weighted._factors_by_ridge = {}
        products = self._gram @ shares
        centered = self._gram - products - products[:, None] + shares @ products
        weighted._gram, weighted._weights, weighted._shares = (
            centered * np.outer(weights, weights),
            weights,
            shares,
        )
        return weighted

    @cached_property
    def row_axes(self) -> FloatArray:
        """The Gram matrix's eigenvectors as columns, by ascending variance."""
        with _THREAD_POOLS.limit(limits=1):
            axes: FloatArray = eigh(self._gram, driver="evd", check_finite=False)[1]
        return axes

    def compute_hat_matrix(self) -> FloatArray:
        """Return the matrix that maps labels to the fitted values of `regress_labels`."""
        return self.solve_damped(RIDGE, self._gram)

    def regress_labels(self, labels: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return (S + ridge I)^-1 deviations^T labels / n, for the larger of RIDGE and `min_ridge`."""
        coefficients = self._weights * self.solve_damped(max(RIDGE, min_ridge), labels)
        coefficients -= coefficients.sum() * self._shares
        result: FloatArray = coefficients @ self._deviations / len(labels)
        return result

    def shrink_vector(self, vector: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return ridge (S + ridge I)^-1 vector. The ridge exceeds the variance that a single row adds."""
        products = self._deviations @ vector
        labels = self._weights * (products - self._shares @ products)
        return vector - self.regress_labels(labels, max(min_ridge, 2 / len(labels)))

    def solve_damped(self, ridge: float, values: FloatArray) -> FloatArray:
        """Return (G + ridge I)^-1 values, for the rows' Gram matrix G divided by n."""
        with _THREAD_POOLS.limit(limits=1):
            if ridge not in self._factors_by_ridge:
                damped = self._gram + ridge * np.eye(len(self._gram), dtype=self._gram.dtype)
                self._factors_by_ridge[ridge] = lu_factor(damped, check_finite=False)
            solution: FloatArray = lu_solve(self._factors_by_ridge[ridge], values, check_finite=False)
        return solution
