"""The concentration filter: bounds the norm of every whitened gradient."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray

_FULL_WEIGHT_RATIO = 1.5
"""Beyond this multiple of the median norm, a row's weight falls with the square of its norm."""
_MIN_NORM_RATIO = 0.25
"""Normalized advantages keep an honest row's norm above this fraction of the median, unless it is zero."""
_MIN_TEST_RATIO = 0.85
"""Group tests see a shorter row at this length. A cluster of short rows would narrow the majority."""
_ZERO_NORM_RATIO = 1e-6


class Clipping(NamedTuple):
    scales: FloatArray
    """The factor that brings each row to at most the median norm."""
    weights: FloatArray
    """In [0, 1], for the aggregate. Zero refuses the row."""
    test_scales: FloatArray
    """The factor of each row in the group tests. It is zero for refused rows and zero rows."""
    norm_ratios: FloatArray
    """Each norm over the median."""


def clip_rows(
    norms: FloatArray, adversary_bound: int, expected_norm: float, false_rejection_probability: float
) -> Clipping:
    """Clip to the median norm, and refuse the rows that are too long or too short to be honest.

    By Markov's inequality, a row whose mean squared norm is at most R^2 exceeds R / sqrt(p) with probability
    at most p. R is the larger of `expected_norm`, which the Fisher matrix predicts, and the largest norm
    after the `adversary_bound` largest, which cannot exceed the largest honest norm.
    """
    bound = max(float(np.sort(norms)[-1 - adversary_bound]), expected_norm)
    limit = bound / false_rejection_probability**0.5
    is_zero = norms <= _ZERO_NORM_RATIO * bound
    if is_zero.all():
        return Clipping(np.ones_like(norms), np.ones_like(norms), np.zeros_like(norms), np.zeros_like(norms))
    # With sparse rewards most gradients are zero, and say nothing about the length of the others.
    median = min(float(np.quantile(norms[~is_zero], 0.5, method="lower")), limit) or 1.0
    scales = np.divide(median, norms, out=np.ones_like(norms), where=norms > median)
    weights = np.minimum(scales * _FULL_WEIGHT_RATIO, 1) ** 2
    is_too_small = ~is_zero & (np.minimum(norms, median) * weights < _MIN_NORM_RATIO * median)
    weights[is_too_small | (norms > limit)] = 0
    test_norms = np.clip(norms, _MIN_TEST_RATIO * median, median)
    test_scales = np.divide(test_norms, norms, out=np.zeros_like(norms), where=~is_zero & (weights > 0))
    return Clipping(scales, weights, test_scales, np.where(is_zero, 0, norms / median))
