"""The distribution of the calibrated members: one quantile function for each parameter.

A parameter's coordinate is its logarithm if it must be positive, and otherwise its value. A member has one
standard normal score per parameter, and the quantile function maps that score to the coordinate.
"""

import numpy as np
from numpy.polynomial.hermite_e import hermevander
from scipy.special import ndtr

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.ranges import compute_probe_limits, get_simulator_limits, get_simulator_ranges

MAX_SCORE = 2.5
KNOT_SCORES = np.linspace(-MAX_SCORE, MAX_SCORE, 11)
"""A quantile function is linear between these scores. Its coordinates there are its knots."""
_MAX_SCORE_MOVE = 0.5
MEDIAN_INDEX = len(KNOT_SCORES) // 2
DEGREE_COUNT = 4
DEGREES = np.arange(1, DEGREE_COUNT + 1)
"""A parameter's statistics are the Hermite polynomials of its score with these degrees."""


class ParameterSpace:
    """A task's ranges and limits. Every array has one row per parameter."""

    def __init__(self, task: object) -> None:
        self.ranges = get_simulator_ranges(task)
        self.bounds = np.array([*self.ranges.values()], float).reshape(-1, 2)
        limits = np.array([*get_simulator_limits(task).values()], float).reshape(-1, 2)
        self.limits = np.where(np.diff(self.bounds) > 0, limits, self.bounds)
        self._is_positive = self.limits[:, 0] > 0
        self._is_log_uniform = np.isin([*self.ranges], [*getattr(task, "log_uniform_names", ())])
        self.declared_deviations = np.diff(self.convert_to_coordinates(self.bounds))[:, 0] / 12**0.5
        probe_limits = np.array([*compute_probe_limits(task).values()], float).reshape(-1, 2)
        probe_limits = np.where(np.diff(self.bounds) > 0, probe_limits, self.bounds)
        self.limit_widths = np.diff(self.convert_to_coordinates(probe_limits))[:, 0]
        """Finite, also if a limit is not."""

    def convert_to_coordinates(self, values: FloatArray) -> FloatArray:
        coordinates = values.astype(float)
        coordinates[self._is_positive] = np.log(values[self._is_positive])
        return coordinates

    def convert_to_values(self, coordinates: FloatArray) -> FloatArray:
        """The results are within the limits."""
        values = coordinates.astype(float)
        values[self._is_positive] = np.exp(values[self._is_positive])
        limited: FloatArray = np.clip(values, self.limits[:, :1], self.limits[:, 1:])
        return limited

    def limit_coordinates(self, coordinates: FloatArray) -> FloatArray:
        return self.convert_to_coordinates(self.convert_to_values(coordinates))

    def compute_declared_values(self, scores: FloatArray) -> FloatArray:
        """Return the quantiles of the declared ranges at normal `scores`."""
        bounds = self.bounds.copy()
        bounds[self._is_log_uniform] = np.log(bounds[self._is_log_uniform])
        values: FloatArray = bounds[:, :1] + np.diff(bounds) * ndtr(scores)
        values[self._is_log_uniform] = np.exp(values[self._is_log_uniform])
        return values

    def create_prior_knots(self) -> FloatArray:
        """Return normal distributions of the coordinates with the median and spread of the declared ranges.

        Their tails reach beyond the ranges, so that rows can show that the fleet lies there.
        """
        medians = self.convert_to_coordinates(self.compute_declared_values(np.zeros(1)))
        knots: FloatArray = medians + np.outer(self.declared_deviations, KNOT_SCORES)
        return self.limit_coordinates(knots)


def evaluate_quantiles(knots: FloatArray, scores: FloatArray) -> FloatArray:
    """Return the coordinates at `scores`, with one row per parameter. The outer segments are extended."""
    positions = (scores + MAX_SCORE) / (KNOT_SCORES[1] - KNOT_SCORES[0])
    indexes = positions.astype(np.intp).clip(0, len(KNOT_SCORES) - 2)
    lower, upper = (np.take_along_axis(knots, indexes + offset, axis=1) for offset in (0, 1))
    coordinates: FloatArray = lower + (upper - lower) * (positions - indexes)
    return coordinates


def compute_scores(knots: FloatArray, coordinates: FloatArray) -> FloatArray:
    """Invert `evaluate_quantiles`, up to MAX_SCORE."""
    return np.array([np.interp(*pair, KNOT_SCORES) for pair in zip(coordinates, knots, strict=True)])


def compute_polynomials(scores: FloatArray) -> FloatArray:
    """Append an axis with the orthonormal Hermite polynomials of degrees 0 to DEGREE_COUNT."""
    values: FloatArray = hermevander(scores, DEGREE_COUNT) / np.cumprod([1, *DEGREES]) ** 0.5
    return values


def tilt_knots(knots: FloatArray, coefficients: FloatArray) -> FloatArray:
    """Multiply each density by one plus the polynomials of DEGREES times `coefficients`, to first order.

    By Stein's identity, that equals moving each score by the polynomials of the next lower degrees.
    """
    moves = coefficients / DEGREES**0.5 @ compute_polynomials(KNOT_SCORES)[:, :-1].T
    return np.sort(evaluate_quantiles(knots, KNOT_SCORES + moves.clip(-_MAX_SCORE_MOVE, _MAX_SCORE_MOVE)))
