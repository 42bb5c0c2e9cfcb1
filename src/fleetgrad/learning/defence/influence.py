"""Bounds the fleet's part of a step, if the simulator covers the fleet."""

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.optimizer.metric import Metric

MIN_GAIN, MAX_GAIN = 0.01, 4.0
MAX_DIRECTION_NORM = 0.1
"""About the norm in an honest round of 250 rows, most of which is sampling noise."""
HALF_GAIN_SHARE = 0.25
FULL_SCALE_GAIN = 0.4
"""About the members' mean gain on `inventory`, where the fleet must prevail. Buildings have 0.04."""


class FleetGain:
    """Scales each eigenvector of the Fisher matrix by a gain that rises with its share of the trace.

    The fleet thus has most influence on behaviour that most states share, where a wrong model shows
    and honest agents are the majority. It has MIN_GAIN in rarely visited states, where it can be outvoted.
    """

    def __init__(self, metric: Metric) -> None:
        self._factor = metric.factor
        damped = np.array(metric.fisher.T, np.float32, order="F")
        damped[np.diag_indices_from(damped)] += metric.ridge + HALF_GAIN_SHARE * damped.trace()
        self._damped_factor = cho_factor(damped, lower=True, overwrite_a=True, check_finite=False)

    def scale_vector(self, vector: FloatArray) -> FloatArray:
        """Apply the gains to a whitened vector, or to each row of a matrix."""
        damped = cho_solve(self._damped_factor, self._factor @ vector.T, check_finite=False).T @ self._factor
        scaled: FloatArray = MIN_GAIN * vector + (MAX_GAIN - MIN_GAIN) * damped
        return scaled

    def bound_direction(self, direction: FloatArray) -> FloatArray:
        """Clip `direction`, so that a bound holds at any adversary share, and apply the gains."""
        norm = max(float(np.linalg.norm(direction)), MAX_DIRECTION_NORM)
        return self.scale_vector(MAX_DIRECTION_NORM / norm * direction)

    def compute_fleet_scale(self, member_rows: FloatArray) -> float:
        """Return a factor of at most one for the fleet's part: the rows' mean gain over FULL_SCALE_GAIN.

        Adversaries can put a whole row where the gain is high. Members oppose them only with the part of
        their unit rows that lies there.
        """
        rows = member_rows[member_rows.any(axis=1)]  # a member that saw no reward has a row of zeros
        if len(rows) == 0:
            return 1.0
        return min(float(np.vecdot(rows, self.scale_vector(rows)).mean()) / FULL_SCALE_GAIN, 1.0)
