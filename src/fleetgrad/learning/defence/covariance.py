"""The covariance of a round's rows, held through their Gram matrix."""

import contextlib
import copy

import numpy as np
from scipy.linalg import eigh, lu_factor, lu_solve

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.concurrency import limit_blas_threads

RIDGE = 0.01
"""A variance of rows whose norm is at most one. A step is halved along a direction with this variance."""
_AXIS_COUNT = 16
_MAX_FULL_DECOMPOSITION_SIZE = 256
"""Up to this size, all eigenvectors cost under 2 ms more than the last `_AXIS_COUNT`."""


class Covariance:
    """S = deviations^T deviations / n, for n rows of `deviations`."""

    def __init__(self, deviations: FloatArray) -> None:
        self.deviations = deviations
        self.unweighted_products = deviations @ deviations.T
        self._gram = self.unweighted_products / len(deviations)
        self._weights, self._shares = np.ones_like(self._gram[0]), np.zeros_like(self._gram[0])
        """Deviation i is `_weights[i] * (deviations[i] - _shares @ deviations)`."""
        self._factors_by_ridge: dict[float, tuple[FloatArray, IntArray]] = {}
        self._row_axes: FloatArray | None = None
        self._predictor: FloatArray | None = None

    def apply_weights(self, weights: FloatArray) -> "Covariance":
        """Return the covariance of the weighted deviations from their weighted mean. It reads no row.

        This instance must be unweighted.
        """
        weighted, shares = copy.copy(self), weights / weights.sum()
        weighted._factors_by_ridge, weighted._row_axes, weighted._predictor = {}, None, None
        products = self._gram @ shares
        centered = self._gram - products - products[:, None] + shares @ products
        weighted._gram, weighted._weights, weighted._shares = (
            centered * np.outer(weights, weights),
            weights,
            shares,
        )
        return weighted

    def get_row_axes(self) -> FloatArray:
        """Return the Gram matrix's last `_AXIS_COUNT` eigenvectors as columns, by ascending variance."""
        if self._row_axes is None:
            with limit_blas_threads():
                self._row_axes = _compute_leading_axes(self._gram)
        return self._row_axes

    def get_predictor(self) -> FloatArray:
        """Return the matrix that maps labels to the leave-one-out predictions of `regress_labels`."""
        if self._predictor is None:
            hat_matrix = self.solve_damped(RIDGE, self._gram)
            leverages = hat_matrix.diagonal()
            self._predictor = (hat_matrix - np.diag(leverages)) / (1 - leverages)[:, None]
        return self._predictor

    def regress_labels(self, labels: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return (S + ridge I)^-1 deviations^T labels / n, for the larger of RIDGE and `min_ridge`."""
        coefficients = self._weights * self.solve_damped(max(RIDGE, min_ridge), labels)
        coefficients -= coefficients.sum() * self._shares
        result: FloatArray = coefficients @ self.deviations / len(labels)
        return result

    def shrink_vector(self, vector: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return ridge (S + ridge I)^-1 vector. The ridge exceeds the variance that a single row adds."""
        products = self.deviations @ vector
        labels = self._weights * (products - self._shares @ products)
        return vector - self.regress_labels(labels, max(min_ridge, 2 / len(labels)))

    def solve_damped(self, ridge: float, values: FloatArray) -> FloatArray:
        """Return (G + ridge I)^-1 values, for the rows' Gram matrix G divided by n."""
        factors, pivots = self.get_factors(ridge)
        with limit_blas_threads():  # `lu_solve` shifts the pivots in place while another thread may read them
            solution: FloatArray = lu_solve((factors, pivots.copy()), values, check_finite=False)
        return solution

    def get_factors(self, ridge: float) -> tuple[FloatArray, IntArray]:
        """Return the LU factorization that `solve_damped` uses. The first call for a `ridge` computes it."""
        if ridge not in self._factors_by_ridge:
            damped = self._gram + ridge * np.eye(len(self._gram), dtype=self._gram.dtype)
            with limit_blas_threads():
                self._factors_by_ridge[ridge] = lu_factor(damped, check_finite=False)
        return self._factors_by_ridge[ridge]


def _compute_leading_axes(gram: FloatArray) -> FloatArray:
    if len(gram) > _MAX_FULL_DECOMPOSITION_SIZE:
        indexes = len(gram) - _AXIS_COUNT, len(gram) - 1
        with contextlib.suppress(np.linalg.LinAlgError):  # bisection can fail on equal eigenvalues
            axes: FloatArray = eigh(gram, driver="evx", subset_by_index=indexes, check_finite=False)[1]
            if axes.shape[1] == _AXIS_COUNT and np.isfinite(axes).all():
                return axes
    return np.asarray(eigh(gram, driver="evd", check_finite=False)[1][:, -_AXIS_COUNT:])
