"""Lowers the weight of the rows that most strongly continue a change that the policy has already made."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.order_statistics import compute_median, compute_quantile

_SIMULATOR_QUANTILE = 0.85
_MIN_LIMIT = 0.5
"""In median absolute deviations above the median."""
_WEIGHT_EXPONENT = 4


def compute_drift_limits(
    projections: FloatArray, simulator_projections: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return each column's median, and how far above it a projection keeps its full weight."""
    medians = compute_median(projections)
    return medians, np.maximum(
        compute_quantile(simulator_projections, _SIMULATOR_QUANTILE) - medians,
        _MIN_LIMIT * compute_median(np.abs(projections - medians)) + 1e-9,
    )


def compute_drift_weights(projections: FloatArray, simulator_projections: FloatArray) -> FloatArray:
    """Return a weight in [0, 1] per row, from its projection on each displacement, one per column.

    To keep a harmful change, adversaries must go on supporting it, while the agents that it harms oppose it.
    So only the side above the median loses weight, and only beyond most of the simulator's own members.
    """
    medians, limits = compute_drift_limits(projections, simulator_projections)
    weights: FloatArray = ((projections - medians) / limits).max(axis=1, initial=1) ** -_WEIGHT_EXPONENT
    return weights
