"""The concentration filter: bounds the norm of every whitened gradient."""

import numpy as np

from fleetgrad.arrays import FloatArray


def compute_row_norms(rows: FloatArray) -> FloatArray:
    """Return each row's norm, or infinity if its square overflows."""
    with np.errstate(over="ignore"):
        norms: FloatArray = np.sqrt(np.vecdot(rows, rows))
    return norms


def compute_clipping_scales(
    norms: FloatArray, adversary_bound: int, expected_norm: float, false_rejection_probability: float
) -> FloatArray:
    """Return the factor that clips each row, or zero if the row is refused.

    The clipping radius is the median norm, so no row outweighs a typical honest one. By Markov's inequality,
    a row whose mean squared norm is at most R^2 exceeds R / sqrt(p) with probability at most p. R is the
    larger of `expected_norm`, which the Fisher matrix predicts, and the largest norm after the
    `adversary_bound` largest, which cannot exceed the largest honest norm.
    """
    ordered = np.sort(norms)
    bound = max(float(ordered[-1 - adversary_bound]), expected_norm)
    radius = float(ordered[(len(norms) - 1) // 2]) or bound
    scales = np.divide(radius, norms, out=np.ones_like(norms), where=norms > radius)
    return np.where(norms <= bound / false_rejection_probability**0.5, scales, 0)
