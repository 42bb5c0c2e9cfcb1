"""Lowers the weight of the rows that push hardest in a direction in which the policy has already moved."""

import numpy as np

from fleetgrad.arrays import FloatArray

_SIMULATOR_QUANTILE = 0.85
_MIN_LIMIT = 0.5
"""In median absolute deviations above the median."""
_PUSH_EXPONENT = 4


def compute_push_limits(pushes: FloatArray, simulator_pushes: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return each column's median, and how far above it a push keeps its full weight."""
    medians = np.median(pushes, axis=0)
    return medians, np.maximum(
        np.quantile(simulator_pushes, _SIMULATOR_QUANTILE, axis=0) - medians,
        _MIN_LIMIT * np.median(np.abs(pushes - medians), axis=0) + 1e-9,
    )


def compute_push_weights(pushes: FloatArray, simulator_pushes: FloatArray) -> FloatArray:
    """Return a weight in [0, 1] per row. A push is a row's product with a displacement, one per column.

    To keep a harmful change, adversaries must go on pushing along it, while the agents that it hurts pull
    back. So only the side above the median loses weight, and only beyond what most of the simulator's members
    ask for themselves.
    """
    medians, limits = compute_push_limits(pushes, simulator_pushes)
    weights: FloatArray = ((pushes - medians) / limits).max(axis=1, initial=1) ** -_PUSH_EXPONENT
    return weights
