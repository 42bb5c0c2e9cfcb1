"""Lowers the weight of the rows that push hardest in a direction in which the policy has already moved."""

import numpy as np

from fleetgrad.arrays import FloatArray

_FULL_WEIGHT_DEVIATIONS = 1.0
_WEIGHT_EXPONENT = 4
_SIMULATOR_QUANTILE = 0.75
_MIN_WEIGHT = 0.0


def compute_push_weights(pushes: FloatArray, simulator_pushes: FloatArray) -> FloatArray:
    """Return a weight in [0, 1] per row, from its products with the displacements: (rows, displacements).

    To keep a harmful change, adversaries must go on pushing along it, while the agents that it hurts pull
    back. So only the side above the median loses weight, and a hurt group never does, however small it is.
    """
    deviations = pushes - np.median(pushes, axis=0)
    limits = _FULL_WEIGHT_DEVIATIONS * np.median(np.abs(deviations), axis=0) + 1e-9
    if len(simulator_pushes) and _SIMULATOR_QUANTILE:
        limits = np.maximum(
            limits, np.quantile(simulator_pushes, _SIMULATOR_QUANTILE, axis=0) - np.median(pushes, axis=0)
        )
    weights: FloatArray = (deviations / limits).max(axis=1, initial=1) ** -_WEIGHT_EXPONENT
    return np.maximum(weights, _MIN_WEIGHT)
