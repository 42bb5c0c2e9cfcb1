"""The difference between the decoded rows of the fleet's majority and those of the members.

A fifth of the rows that moves the mean by `b` deviations adds about `4 b²` to the variance in that direction
(Diakonikolas et al., 2017). To hold a calibration, it must do so in every round.
"""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.order_statistics import compute_median, compute_quantile

_EXCESS_RATE = 0.2
_MODE_ITERATION_COUNT = 10
_BANDWIDTH = 1.2
_FULL_WEIGHT_QUANTILE = 0.6
"""Caps the weights, so that colluders gain none by having no spread."""
_MAX_FORGEABLE_SHIFT = 0.35
"""About the largest bias of a median, in deviations. More distant rows lose their weight."""


def update_suspect_directions(
    directions: FloatArray, fleet_values: FloatArray, member_values: FloatArray
) -> FloatArray:
    """Return the leading factors of the running mean of the fleet's covariance minus the members'."""
    excess = np.cov(fleet_values.T) - np.cov(member_values.T)
    variances, vectors = np.linalg.eigh(
        (1 - _EXCESS_RATE) * directions.T @ directions + _EXCESS_RATE * excess
    )
    factors: FloatArray = (vectors * variances.clip(min=0) ** 0.5).T[-len(directions) :]
    return factors


def _estimate_center(values: FloatArray, projection: FloatArray) -> FloatArray:
    """Return the mean, with Gaussian weights around the mode of `values @ projection`."""
    points = values @ projection
    mode = compute_median(points)
    for _ in range(_MODE_ITERATION_COUNT):
        distances = np.square(points - mode).sum(axis=1)
        weights = np.exp((distances.min() - distances) / 2)
        weights = np.minimum(weights, compute_quantile(weights, _FULL_WEIGHT_QUANTILE))
        mode = _compute_mean(points, weights)
    return _compute_mean(values, weights)


def _compute_mean(values: FloatArray, weights: FloatArray) -> FloatArray:
    mean: FloatArray = (values * weights[:, None]).sum(axis=0) / weights.sum()
    return mean


def estimate_forgeable_shift(directions: FloatArray) -> float:
    """Return the shift that a fifth of the rows would cause if the largest excess variance were theirs."""
    return min(float(np.linalg.norm(directions[-1])) / 2, _MAX_FORGEABLE_SHIFT)


def estimate_shift(directions: FloatArray, fleet_values: FloatArray, member_values: FloatArray) -> FloatArray:
    """Both sides get the same estimator, so equal distributions give zero, whatever their shape."""
    projection = directions.T / (_BANDWIDTH * (member_values @ directions.T).std(axis=0) + 1e-9)
    return _estimate_center(fleet_values, projection) - _estimate_center(member_values, projection)
