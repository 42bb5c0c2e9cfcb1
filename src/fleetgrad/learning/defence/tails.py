"""Weights the rows in the tails of the axes on which the fleet varies most, relative to the members.

A fifth of the rows that moves the mean adds variance along its shift, whether or not it leaves a gap. The
members' second moment does not depend on the signs of their rows, so a wrong simulator also provides it.

Invariant: no weight exceeds one, so adversaries who pose as a harmed group gain none. Between two opposite
tails, the members and the policy's past change decide, which no row of the round affects.
"""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.order_statistics import compute_median

_AXIS_COUNT = 5
_MEMBER_RIDGE = 0.75
"""Added to the sum of the members' outer products, in units of one row."""
_POWER_ITERATION_COUNT = 25
NORMAL_MAD = 0.6745
"""The median absolute deviation of a standard normal variable."""
_BULK_SCORE, _BULK_MAD = 2, 0.64
"""The bulk lies within this many deviations. Its median absolute deviation is this for normal rows."""
_TAIL_SCORE, _OPPOSED_TAIL_SCORE = 1.5, 1.2
"""In the bulk's standard deviations. A row beyond loses weight with the fourth power."""
_MEDIAN_ERROR, _MEDIAN_SCALE = 1.25, 0.2
_NORMAL_TAIL_MASS, _TAIL_MASS_ERROR, _TAIL_MASS_SCALE = 0.03, 0.25, 0.05
"""The mass is the mean excess over _TAIL_SCORE. An error is divided by the square root of the row count."""
_FULL_SUPPORT = 0.1
"""With this skew of the members, or this cosine against the displacement, a tail ignores the other one."""
_CONFLICT_SHARES = (0.08, 0.18)
_MAX_STEP_REDUCTION = 0.75


class TailWeights(NamedTuple):
    """Each field has one weight in (0, 1] per row."""

    supported: FloatArray
    """Low in a tail unless the members lean towards it, for the fleet direction and the calibration."""
    unopposed: FloatArray
    """Low only in a tail that the median row or the other tail opposes."""

    @property
    def step_fraction(self) -> float:
        """Adversaries keep a part of their weight, so the majority's step is shorter during a conflict."""
        return float(np.interp(1 - self.unopposed.mean(), _CONFLICT_SHARES, (1, 1 - _MAX_STEP_REDUCTION)))


def factor_members(member_rows: FloatArray) -> Covariance:
    """Do the part of `compute_tail_weights` that needs no row of the round."""
    covariance = Covariance(member_rows)
    covariance.get_factors(_MEMBER_RIDGE / len(member_rows))
    return covariance


def compute_tail_weights(
    rows: FloatArray,
    scales: FloatArray,
    sample: IntArray,
    covariance: Covariance,
    member_covariance: Covariance,
    displacement: FloatArray,
) -> TailWeights:
    """Return the weights of the unit rows `scales[i] * rows[i]`. A row with a scale of zero has weight one.

    `covariance` is of `sample`, and `member_covariance` is from `factor_members`. `displacement` continues
    the policy's change since the first version.
    """
    deviations, member_rows = covariance.deviations, member_covariance.deviations
    central, supported, unopposed = np.ones((3, len(scales)), np.float32)
    # Rows in earlier tails lose their `central` weight, so that the next axis is a new one.
    axis_finder = _AxisFinder(covariance, member_covariance)
    for _ in range(_AXIS_COUNT):
        axis, own_projections = axis_finder.find_axis(central[sample])
        projections, member_projections = rows @ axis * scales, member_rows @ axis
        projections[sample] -= own_projections
        median, deviation = _estimate_bulk(projections[sample])
        scores = (projections - median) / deviation * np.sign(scales)
        skew = (member_projections.mean() - compute_median(member_projections)) / (
            member_projections.std() + 1e-9
        )
        excesses = np.sign(scores[sample]) * np.maximum(np.abs(scores[sample]) - _TAIL_SCORE, 0)
        weighted_excesses = unopposed[sample] * excesses
        for sign in (1, -1):
            tail_direction = np.maximum(sign * excesses, 0) * central[sample] @ deviations
            support = max(sign * skew, -_compute_cosine(tail_direction, displacement))
            opposition = _compute_opposition(-sign * median / deviation, -sign * weighted_excesses, support)
            weights = _compute_falloff(sign * scores / _OPPOSED_TAIL_SCORE)
            np.minimum(unopposed, weights + np.exp(-opposition) * (1 - weights), out=unopposed)
        weights = _compute_falloff(np.abs(scores) / _TAIL_SCORE)
        supports = np.interp(np.sign(scores) * skew, (0, _FULL_SUPPORT), (0, 1))
        np.minimum(supported, weights + supports * (1 - weights), out=supported)
        np.minimum(central, weights, out=central)
    return TailWeights(supported, unopposed)


def _compute_falloff(ratios: FloatArray) -> FloatArray:
    return np.asarray(np.clip(ratios, 1, 100) ** -4)


def _compute_opposition(median: float, excesses: FloatArray, support: float) -> float:
    """Return the evidence against a tail. `median` and `excesses` are positive on the opposite side."""
    error_factor = len(excesses) ** -0.5
    tail_mass = float(excesses.clip(min=0).mean()) - _NORMAL_TAIL_MASS
    majority_part = max(median - _MEDIAN_ERROR * error_factor, 0) / _MEDIAN_SCALE
    minority_part = max(tail_mass - _TAIL_MASS_ERROR * error_factor, 0) / _TAIL_MASS_SCALE
    return float(majority_part + minority_part * np.interp(support, (0, _FULL_SUPPORT), (1, 0)))


def _compute_cosine(first: FloatArray, second: FloatArray) -> float:
    return float(first @ second) / (float(np.linalg.norm(first) * np.linalg.norm(second)) + 1e-20)


def _estimate_bulk(values: FloatArray) -> tuple[float, float]:
    """Return the median and the standard deviation of `values` without their tails."""
    distances = np.abs(values - compute_median(values))
    bulk = values[distances <= _BULK_SCORE * compute_median(distances) / NORMAL_MAD]
    median = float(compute_median(bulk))
    return median, float(compute_median(np.abs(bulk - median))) / _BULK_MAD + 1e-6


class _AxisFinder:
    """Works on the Gram matrix of the sample's deviations, in the metric that whitens the members' rows."""

    def __init__(self, covariance: Covariance, member_covariance: Covariance) -> None:
        self._deviations, self._member_rows = covariance.deviations, member_covariance.deviations
        products, count = self._member_rows @ self._deviations.T, len(self._member_rows)
        self._coefficients = member_covariance.solve_damped(_MEMBER_RIDGE / count, products) / count
        self._gram = covariance.unweighted_products - products.T @ self._coefficients

    def find_axis(self, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the axis of the largest weighted variance, and what each row adds to its own projection."""
        shares, roots = weights / weights.sum(), np.sqrt(weights)
        products = self._gram @ shares
        gram = (self._gram - products - products[:, None] + shares @ products) * np.outer(roots, roots)
        vector = gram[np.argmax(np.vecdot(gram, gram) - gram.diagonal() ** 2)]
        for _ in range(_POWER_ITERATION_COUNT):
            vector = gram @ vector
            vector /= np.linalg.norm(vector) + np.float32(1e-20)
        labels = roots * vector
        labels -= labels.sum() * shares
        axis = labels @ self._deviations - self._coefficients @ labels @ self._member_rows
        return axis, labels * self._gram.diagonal()
