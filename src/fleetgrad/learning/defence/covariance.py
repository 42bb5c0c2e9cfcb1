"""The covariance of a round's rows, held through their Gram matrix."""

from functools import cached_property

import numpy as np
from scipy.linalg import eigh, lu_factor, lu_solve

from fleetgrad.arrays import FloatArray

RIDGE = 0.01
"""A variance of rows whose norm is at most one. A step is halved along a direction with this variance."""


class Covariance:
    """S = deviations^T deviations / n, for n rows of `deviations`."""

    def __init__(self, deviations: FloatArray) -> None:
        self._deviations = deviations
        self._gram = deviations @ deviations.T / len(deviations)

    @cached_property
    def row_axes(self) -> FloatArray:
        """The Gram matrix's eigenvectors as columns, by ascending variance."""
        axes: FloatArray = eigh(self._gram, driver="evd", check_finite=False)[1]
        return axes

    def compute_hat_matrix(self) -> FloatArray:
        """Return the matrix that maps labels to the fitted values of `regress_labels`."""
        return self._solve_damped(RIDGE, self._gram)

    def regress_labels(self, labels: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return (S + ridge I)^-1 deviations^T labels / n, for the larger of RIDGE and `min_ridge`."""
        coefficients = self._solve_damped(max(RIDGE, min_ridge), labels)
        result: FloatArray = coefficients @ self._deviations / len(labels)
        return result

    def shrink_vector(self, vector: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return ridge (S + ridge I)^-1 vector. The ridge exceeds the variance that a single row adds."""
        return vector - self.regress_labels(
            self._deviations @ vector, max(min_ridge, 2 / len(self._deviations))
        )

    def _solve_damped(self, ridge: float, values: FloatArray) -> FloatArray:
        damped = self._gram + ridge * np.eye(len(self._gram), dtype=self._gram.dtype)
        solution: FloatArray = lu_solve(lu_factor(damped, check_finite=False), values, check_finite=False)
        return solution
