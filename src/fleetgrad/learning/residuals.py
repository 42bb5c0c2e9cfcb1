"""What the filters that remember earlier rounds work on: each row's deviation, and its usual covariance."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.metric import Metric, update_covariance
from fleetgrad.learning.rows import ScaledRows

_DAMPING = 0.3


class Residuals(NamedTuple):
    """One round's gradients: whitened, clipped, centered, and weighted by staleness."""

    agent_indexes: IntArray
    rows: FloatArray
    weights: FloatArray
    signal_norm: float

    def select_rows(self, selection: slice | IntArray) -> "Residuals":
        return Residuals(
            self.agent_indexes[selection], self.rows[selection], self.weights[selection], self.signal_norm
        )


def compute_residuals(
    rows: ScaledRows, agent_indexes: IntArray, weights: FloatArray, trust: FloatArray
) -> Residuals:
    """Center on the mean that `trust` weights. Each array has an element for each row of `rows.source`."""
    weights = weights[rows.indexes]
    center_weights = trust[rows.indexes] * weights + 1e-9
    residuals = rows.copy_rows()
    residuals -= rows.combine_rows(center_weights / center_weights.sum())
    residuals *= weights[:, None]
    return Residuals(agent_indexes[rows.indexes], residuals, weights, rows.signal_norm)


class NoiseModel:
    """The covariance of trusted residuals. Whitened by it, only what honest agents do not do stands out."""

    def __init__(self, width: int) -> None:
        self._covariance: FloatArray = np.eye(width, dtype=np.float32)
        self.metric = Metric(self._covariance, _DAMPING)

    def add_rows(self, rows: FloatArray) -> None:
        if len(rows) > 1:
            self._covariance = update_covariance(self._covariance, rows)

    def update_metric(self) -> None:
        self.metric = Metric(self._covariance, _DAMPING)

    def compute_variances(self, directions: FloatArray) -> FloatArray:
        """Return the variance of a residual's product with a direction, or with each row of a matrix."""
        variances: FloatArray = np.vecdot(directions @ self._covariance, directions)
        return variances
