"""Moves gradients from their base versions to the reference policy, with no importance weights."""

from collections.abc import Callable

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.reference import Reference

TRUSTED_DIVERGENCE = 0.03
CURVATURE = 0.1
"""The assumed fall of the mean normalized advantage per unit of distance in the Fisher metric."""
SHORT_LAG = 4
"""A short delay cannot destabilize training, so the correction has half its strength at this lag."""


def correct_staleness(
    reference: Reference, gradients: FloatArray, lags: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return `gradients` plus a control variate for the change since each one's base, and a weight per row.

    The control variate takes the objective's Hessian to be a negative multiple of the Fisher matrix.
    """
    states, max_lag = reference.states, reference.context.parent_version

    def compute_displacement(lag: int) -> FloatArray:
        return states.compute_displacement(reference.get_base_outputs(lag))

    def compute_distance(lag: int) -> float:
        return float(np.sqrt(states.compute_divergence(reference.get_base_outputs(lag), states.outputs)))

    corrected = interpolate_by_lag(compute_displacement, lags, max_lag)
    corrected *= (-CURVATURE * reference.gradient_scale * lags / (lags + SHORT_LAG))[:, None].astype(
        np.float32
    )
    corrected += gradients
    return corrected, compute_relevance_weights(interpolate_by_lag(compute_distance, lags, max_lag) ** 2)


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
    """Return a weight in (0, 1] per row, from the divergence between its base and the reference policy.

    A first-order correction fails for a base that behaves very differently, as in the first minutes. Every
    row up to the median divergence has weight one, so claiming a newer base earns nothing more.
    """
    ratios = (TRUSTED_DIVERGENCE + np.median(divergences)) / (TRUSTED_DIVERGENCE + divergences)
    weights: FloatArray = np.minimum(ratios, 1) ** 2
    return weights
