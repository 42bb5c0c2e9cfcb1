"""Measures how far the calibration has left the declared ranges. It alerts, and changes no step.

Invariant: the measure is a function of the committed quantiles alone. So the simulator's members cannot lie
far outside the ranges without an alert, whichever devices moved them there.
"""

import numpy as np
from scipy.special import ndtri

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.calibration.distribution import ParameterSpace, evaluate_quantiles

MAX_RANGE_ERROR = 1.0
"""deploy/alerts/rules.yml and the dashboard have the same limit."""
_SCORES = ndtri((np.arange(63) + 0.5) / 63)


def compute_range_errors(space: ParameterSpace, knots: FloatArray) -> FloatArray:
    """Return the median distance of each parameter's members from its range, in deviations of that range.

    It is zero while at most half of the members are outside, wherever those are.
    """
    coordinates = evaluate_quantiles(knots, np.tile(_SCORES, (len(knots), 1)))
    bounds, deviations = space.convert_to_coordinates(space.bounds), space.declared_deviations
    distances = np.median(np.abs(coordinates - coordinates.clip(bounds[:, :1], bounds[:, 1:])), axis=1)
    errors: FloatArray = distances / np.where(deviations > 0, deviations, np.inf)
    return errors


def create_coverage_diagnostics(space: ParameterSpace, knots: FloatArray) -> dict[str, float]:
    """Return `range_error`, the norm of all errors. Above MAX_RANGE_ERROR, add each range that is off."""
    errors = compute_range_errors(space, knots)
    diagnostics = {"range_error": float(np.linalg.norm(errors))}
    if diagnostics["range_error"] > MAX_RANGE_ERROR:
        pairs = zip(space.ranges, errors.tolist(), strict=True)
        diagnostics |= {f"range_error.{name}": error for name, error in pairs if error}
    return diagnostics
