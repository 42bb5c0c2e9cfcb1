"""The covariance of a round's rows, held through their Gram matrix."""

import numpy as np

from fleetgrad.arrays import FloatArray

RIDGE = 0.01
"""A variance of rows whose norm is at most one. A step is halved along a direction with this variance."""


class Covariance:
    """S = deviations^T deviations / n, for n rows of `deviations`."""

    def __init__(self, deviations: FloatArray) -> None:
        self._deviations = deviations
        variances, self.row_axes = np.linalg.eigh(deviations @ deviations.T / len(deviations))
        self._variances = np.maximum(variances, 0)

    def compute_hat_matrix(self) -> FloatArray:
        """Return the matrix that maps labels to the fitted values of `regress_labels`."""
        matrix: FloatArray = self.row_axes * (self._variances / (self._variances + RIDGE)) @ self.row_axes.T
        return matrix

    def regress_labels(self, labels: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return (S + ridge I)^-1 deviations^T labels / n, for the larger of RIDGE and `min_ridge`."""
        ridge = max(RIDGE, min_ridge)
        coefficients = self.row_axes @ (labels @ self.row_axes / (self._variances + ridge))
        result: FloatArray = coefficients @ self._deviations / len(labels)
        return result

    def shrink_vector(self, vector: FloatArray, min_ridge: float = 0) -> FloatArray:
        """Return ridge (S + ridge I)^-1 vector. The ridge exceeds the variance that a single row adds."""
        return vector - self.regress_labels(
            self._deviations @ vector, max(min_ridge, 2 / len(self._deviations))
        )
