"""Moves gradients from their base versions to the reference policy, with no importance weights."""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray, compute_rows
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.schedule import SHORT_LAG

_MIN_CURVATURE = 0.02
"""Any delay is stable if the assumed curvature is at least half of the true one."""
_TRUSTED_DIVERGENCE = 0.03


def correct_staleness(
    reference: Reference, gradients: FloatArray, is_zero: BoolArray, lags: IntArray, curvature: float
) -> tuple[FloatArray, FloatArray]:
    """Return `gradients` plus a control variate for the change since each one's base, and a weight per row.

    The control variate takes the objective's Hessian to be the metric times minus `curvature`.
    """

    def compute_distance(lag: int) -> float:
        return float(np.sqrt(reference.get_base_divergence(lag)))

    strengths = max(curvature, _MIN_CURVATURE) * reference.gradient_scale * lags / (lags + SHORT_LAG)
    strengths[is_zero] = 0  # a zero gradient saw no reward to differ by, at any version
    knots, knot_weights = compute_knot_weights(lags)
    displacements = np.array([reference.compute_displacement(lag) for lag in knots], np.float32)
    distances = knot_weights @ np.array([compute_distance(lag) for lag in knots], np.float32)

    def correct_chunk(chunk: slice) -> FloatArray:
        corrected: FloatArray = knot_weights[chunk] @ displacements
        corrected *= -strengths[chunk, None].astype(np.float32)
        corrected += gradients[chunk]
        return corrected

    return compute_rows(correct_chunk, *gradients.shape), compute_relevance_weights(distances**2)


def choose_knots(largest_lag: int) -> list[int]:
    """Return the lags 0, 1, 2, 4, ... and `largest_lag`. An older version may not exist after a restore."""
    return sorted({0, largest_lag, *(2**exponent for exponent in range(largest_lag.bit_length()))})


def compute_knot_weights(lags: IntArray) -> tuple[list[int], FloatArray]:
    """Return logarithmically many knots, and per lag the weights that interpolate linearly between them."""
    knots = choose_knots(int(lags.max()))
    weights = np.array([np.interp(lags, knots, indicator) for indicator in np.eye(len(knots))], np.float32)
    return knots, weights.T


def compute_relevance_weights(divergences: FloatArray) -> FloatArray:
    """Return a weight in (0, 1] per row, from the divergence between its base and the reference policy.

    A first-order correction fails for a base that behaves very differently, as in the first minutes. Every
    row up to the median divergence has weight one, so claiming a newer base earns nothing more.
    """
    ratios = (_TRUSTED_DIVERGENCE + np.median(divergences)) / (_TRUSTED_DIVERGENCE + divergences)
    weights: FloatArray = np.minimum(ratios, 1) ** 2
    return weights


def compute_step_cosine(reference: Reference, metric: Metric, aggregate: FloatArray, lag: int) -> float:
    """Return the cosine of the whitened `aggregate` and an earlier step.

    With gradients that are `lag` versions old, an oscillation has a half period of 2 lag + 1 versions, so
    `aggregate` reverses the step of that age. Noise is nearly orthogonal to it.
    """
    half_period = 2 * lag + 1
    before, after = (reference.compute_displacement(age) for age in (half_period, half_period - 1))
    step = metric.whiten_gradients(before - after)
    return float(aggregate @ step) / max(float(np.linalg.norm(aggregate) * np.linalg.norm(step)), 1e-30)
