"""Detects a simulator that lacks states which the fleet visits, and estimates the missing metric."""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.learning.metric import Metric, update_covariance

MAX_NORM_RATIO = 2.0
"""Above this result of `compute_norm_ratio`, the simulator does not cover the fleet's states."""
MIN_ROW_COUNT = 20
"""With fewer rows the filters miss colluders, who would then choose the repaired metric."""
_MAX_SAMPLE_COUNT = 128


def compute_norm_ratio(metric: Metric, gradients: FloatArray, rows: FloatArray) -> float:
    """Return the median distance of `rows`, the whitened `gradients`, from their center, over its prediction.

    A strong signal lengthens every row and says nothing about the simulator. The center is the median of each
    coefficient, which a minority cannot move out of the honest range.
    """
    stride = 1 + (len(rows) - 1) // _MAX_SAMPLE_COUNT
    distances = np.linalg.norm(rows[::stride] - np.median(rows[::stride], axis=0), axis=1)
    gradient_norm = float(np.median(np.linalg.norm(gradients[::stride], axis=1)))
    return float(np.median(distances)) / metric.predict_spread(gradient_norm)


def update_fleet_covariance(
    previous: FloatArray | None, gradients: FloatArray, norms: FloatArray, accepted: BoolArray
) -> FloatArray | None:
    """Blend the `accepted` gradients into `previous`, their running covariance.

    They are clipped to the median of their whitened `norms`. Refused rows must not enter: a large eigenvalue
    along the honest mean would cancel it.
    """
    if not accepted.any():
        return previous
    scales = np.minimum(np.median(norms) / np.maximum(norms[accepted], 1e-30), 1).astype(np.float32)
    return update_covariance(previous, gradients[accepted] * scales[:, None])
