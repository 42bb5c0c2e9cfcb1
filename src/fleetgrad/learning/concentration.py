"""The concentration filter: bounds the norm of every whitened gradient."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray

_FULL_WEIGHT_RATIO = 1.5
"""Beyond this multiple of the median norm, a row's weight falls with the square of its norm."""
_MIN_NORM_RATIO = 0.25
"""Normalized advantages keep an honest row's norm above this fraction of the median, unless it is zero."""
_ZERO_NORM_RATIO = 1e-6


class Clipping(NamedTuple):
    scales: FloatArray
    """The factor that brings each row to at most the median norm."""
    weights: FloatArray
    """In [0, 1], for the aggregate. Zero refuses the row."""
    has_direction: BoolArray
    """The rows that group tests may use. Rows near zero would narrow the majority's spread."""


def compute_row_norms(rows: FloatArray) -> FloatArray:
    """Return each row's norm, or infinity if its square overflows."""
    with np.errstate(over="ignore"):
        norms: FloatArray = np.sqrt(np.vecdot(rows, rows))
    return norms


def clip_rows(
    norms: FloatArray, adversary_bound: int, expected_norm: float, false_rejection_probability: float
) -> Clipping:
    """Clip to the median norm, and refuse the rows that are too long or too short to be honest.

    By Markov's inequality, a row whose mean squared norm is at most R^2 exceeds R / sqrt(p) with probability
    at most p. R is the larger of `expected_norm`, which the Fisher matrix predicts, and the largest norm
    after the `adversary_bound` largest, which cannot exceed the largest honest norm.
    """
    ordered = np.sort(norms)
    median = float(ordered[(len(norms) - 1) // 2])
    bound = max(float(ordered[-1 - adversary_bound]), expected_norm)
    radius = median if median > _ZERO_NORM_RATIO * bound else bound
    scales = np.divide(radius, norms, out=np.ones_like(norms), where=norms > radius)
    weights = np.minimum(scales * _FULL_WEIGHT_RATIO, 1) ** 2
    is_zero = norms <= _ZERO_NORM_RATIO * bound
    clipped_norms = np.minimum(norms, radius)
    is_too_large = norms > bound / false_rejection_probability**0.5
    is_too_small = ~is_zero & (clipped_norms * weights < _MIN_NORM_RATIO * median)
    has_direction = ~is_zero & (scales > 0) & (clipped_norms >= _MIN_NORM_RATIO * median)
    return Clipping(scales, np.where(is_too_large | is_too_small, 0, weights), has_direction)
