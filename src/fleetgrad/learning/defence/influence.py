"""Bounds the fleet's part of a step, if the simulator covers the fleet."""

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.optimizer.metric import Metric

MIN_GAIN, MAX_GAIN = 0.01, 4.0
MAX_DIRECTION_NORM = 0.1
"""About the norm in an honest round of 250 rows, most of which is sampling noise."""
HALF_GAIN_SHARE = 0.25


class FleetGain:
    """Scales each eigenvector of the Fisher matrix by a gain that rises with its share of the trace.

    The fleet thus prevails over the simulator in behaviour that most states share, where a wrong model shows
    and honest agents are the majority. It has MIN_GAIN in rarely visited states, where it can be outvoted.
    """

    def __init__(self, metric: Metric) -> None:
        self._factor = metric.factor
        damped = np.array(metric.fisher.T, np.float32, order="F")
        damped[np.diag_indices_from(damped)] += metric.ridge + HALF_GAIN_SHARE * damped.trace()
        self._damped_factor = cho_factor(damped, lower=True, overwrite_a=True, check_finite=False)

    def scale_vector(self, vector: FloatArray) -> FloatArray:
        """Apply the gains to a whitened vector."""
        damped = cho_solve(self._damped_factor, self._factor @ vector, check_finite=False) @ self._factor
        scaled: FloatArray = MIN_GAIN * vector + (MAX_GAIN - MIN_GAIN) * damped
        return scaled

    def bound_direction(self, direction: FloatArray) -> FloatArray:
        """Clip `direction`, so that a bound holds at any adversary share, and apply the gains."""
        norm = max(float(np.linalg.norm(direction)), MAX_DIRECTION_NORM)
        return self.scale_vector(MAX_DIRECTION_NORM / norm * direction)
