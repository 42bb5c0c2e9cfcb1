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

    The clipping radius is the largest norm after the `adversary_bound` largest, so it never exceeds the
    largest honest norm. By Markov's inequality, a row whose mean squared norm is at most R^2 exceeds
    R / sqrt(p) with probability at most p. R is the larger of the radius and `expected_norm`, the root mean
    square that the Fisher matrix predicts.
    """
    radius = float(np.sort(norms)[len(norms) - 1 - adversary_bound]) or expected_norm
    limit = max(radius, expected_norm) / false_rejection_probability**0.5
    scales = np.divide(radius, norms, out=np.ones_like(norms), where=norms > radius)
    return np.where(norms <= limit, scales, 0)
