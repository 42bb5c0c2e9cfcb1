"""The concentration filter: bounds the norm of every whitened gradient."""

import numpy as np

from fleetgrad.arrays import FloatArray

FULL_WEIGHT_RATIO = 1.5
"""A row beyond this multiple of the median norm is clipped further, by the square of its excess."""
_MIN_NORM_RATIO = 0.25
"""Normalized advantages keep an honest row's norm above this fraction of the median, unless it is zero."""
_ZERO_NORM_RATIO = 1e-6


def compute_row_norms(rows: FloatArray) -> FloatArray:
    """Return each row's norm, or infinity if its square overflows."""
    with np.errstate(over="ignore"):
        norms: FloatArray = np.sqrt(np.vecdot(rows, rows))
    return norms


def compute_clipping_scales(
    norms: FloatArray, adversary_bound: int, expected_norm: float, false_rejection_probability: float
) -> FloatArray:
    """Return the factor that clips each row to at most the median norm, or zero if the row is refused.

    By Markov's inequality, a row whose mean squared norm is at most R^2 exceeds R / sqrt(p) with probability
    at most p. R is the larger of `expected_norm`, which the Fisher matrix predicts, and the largest norm
    after the `adversary_bound` largest, which cannot exceed the largest honest norm.
    """
    ordered = np.sort(norms)
    median = float(ordered[(len(norms) - 1) // 2])
    bound = max(float(ordered[-1 - adversary_bound]), expected_norm)
    radius = median if median > _ZERO_NORM_RATIO * bound else bound
    scales = np.divide(radius, norms, out=np.ones_like(norms), where=norms > radius)
    scales *= np.minimum(scales * FULL_WEIGHT_RATIO, 1) ** 2
    is_too_large = norms > bound / false_rejection_probability**0.5
    is_too_small = (norms > _ZERO_NORM_RATIO * bound) & (norms * scales < _MIN_NORM_RATIO * median)
    return np.where(is_too_large | is_too_small, 0, scales)
