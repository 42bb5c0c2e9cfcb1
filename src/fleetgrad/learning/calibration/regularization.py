"""Limits what a persistent bias of the rows does to the calibration.

Adversaries, a finite fleet and the devices' own models all bias the decoded values. The update would
integrate such a bias until the parameter's own effect cancels it, which is far if rows hardly reveal that
parameter. Its **weakness** is near 1 then, and near 0 otherwise, and weights a ridge penalty.
"""

import numpy as np
from scipy.special import softmax

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.calibration.distribution import (
    DEGREES,
    KNOT_SCORES,
    MEDIAN_INDEX,
    compute_polynomials,
)

_KNOT_WEIGHTS = softmax(-(KNOT_SCORES**2) / 2)
_SLOPE_WEIGHTS = _KNOT_WEIGHTS * KNOT_SCORES / (_KNOT_WEIGHTS @ KNOT_SCORES**2)
_SHAPE_DECAY, _PRIOR_DECAY = 0.05, 0.02
"""Relative to the rate of the update."""
_WEAK_DECAY = 0.4
"""The same, for a weakness of 1. A bias of 0.4 then moves a median by about 2 deviations."""
_MIN_GAP_RATIO = 0.5
_RELEASE_DISPLACEMENT = 3.0
"""In deviations of a parameter. From here on, its threshold is zero."""


def smooth_knots(knots: FloatArray, rate: float) -> FloatArray:
    """Move towards normal distributions, and keep the tails: no member could restore a lost one."""
    normal_knots = (knots @ _KNOT_WEIGHTS)[:, None] + np.outer(knots @ _SLOPE_WEIGHTS, KNOT_SCORES)
    knots = knots + rate * _SHAPE_DECAY * (normal_knots - knots)
    gaps = np.diff(knots)
    gaps = np.maximum(gaps, _MIN_GAP_RATIO * np.median(gaps, axis=1, keepdims=True))
    offsets = np.pad(gaps, ((0, 0), (1, 0))).cumsum(axis=1)
    smoothed: FloatArray = offsets + (knots - offsets)[:, MEDIAN_INDEX, None]
    return smoothed


def shrink_knots(
    knots: FloatArray,
    prior_knots: FloatArray,
    weaknesses: FloatArray,
    thresholds: FloatArray,
    rate: float,
) -> FloatArray:
    """Take the proximal step of the ridge, and of a minimax concave penalty (Zhang, 2010).

    A parameter stays at its prior while its updates are shorter than `rate` times its threshold.
    """
    deviations = np.sqrt(np.abs((prior_knots @ _SLOPE_WEIGHTS) * (knots @ _SLOPE_WEIGHTS))) + 1e-30
    moves = (knots - prior_knots) * _KNOT_WEIGHTS @ compute_polynomials(KNOT_SCORES)[:, :-1]
    lengths = np.linalg.norm(moves * DEGREES**0.5, axis=1) / deviations + 1e-9
    thresholds = thresholds * (1 - lengths / _RELEASE_DISPLACEMENT).clip(min=0)
    fractions = np.minimum(rate * (_PRIOR_DECAY + _WEAK_DECAY * weaknesses + thresholds / lengths), 1)
    shrunk: FloatArray = knots + fractions[:, None] * (prior_knots - knots)
    return shrunk
