"""Moves gradients from their base versions to the reference policy, with no importance weights."""

from collections.abc import Callable

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray

TRUSTED_DIVERGENCE = 0.03


def interpolate_by_lag(
    compute_value: Callable[[int], FloatArray | float], lags: IntArray, max_lag: int
) -> FloatArray:
    """Return one row per lag, linear between lags 0, 1, 2, 4, ... and `max_lag`: a logarithmic cost."""
    powers = [2**exponent for exponent in range(max(int(lags.max()) - 1, 0).bit_length() + 1)]
    knots = np.unique(np.minimum([0, *powers], max_lag))
    weights = np.array([np.interp(lags, knots, indicator) for indicator in np.eye(len(knots))], np.float32)
    values: FloatArray = weights.T @ np.array([compute_value(lag) for lag in knots.tolist()], np.float32)
    return values


def compute_relevance_weights(divergences: FloatArray) -> FloatArray:
    """Return weights with a mean of one, from the divergence between its base and the reference policy.

    A first-order correction fails for a base that behaves very differently, as in the first minutes. Every
    row up to the median divergence has the same weight, so claiming a newer base earns nothing more.
    """
    ratios = (TRUSTED_DIVERGENCE + np.median(divergences)) / (TRUSTED_DIVERGENCE + divergences)
    weights: FloatArray = np.minimum(ratios, 1) ** 2
    return weights / float(weights.mean())
