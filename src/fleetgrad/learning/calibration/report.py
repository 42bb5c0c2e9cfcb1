"""The result of `fleetgrad training coverage`."""

import msgspec
import numpy as np

from fleetgrad.envs.ranges import is_fleet_covered
from fleetgrad.learning.calibration.coverage import MAX_RANGE_ERROR, compute_range_errors
from fleetgrad.learning.calibration.distribution import MEDIAN_INDEX, ParameterSpace
from fleetgrad.learning.calibration.state import MAX_PARAMETER_COUNT, decode_calibration, is_calibratable
from fleetgrad.learning.defence.majority import MAX_QUIET_CORRECTION, decode_majority_state
from fleetgrad.learning.optimizer.state import OptimizerState

_MIN_UPDATE_COUNT = 30
_MARGINS = {
    "covered": "the margin for a simulator that covers the fleet",
    "ranges_off": "the lower margin for a calibrated simulator; correct the ranges that are off",
    "model_error": "the lower margin for an overruled simulator; correct its ranges or its dynamics",
    "unknown": f"not known before {_MIN_UPDATE_COUNT} steps have compared this simulator with the fleet",
    "not_calibrated": f"not known: the task has over {MAX_PARAMETER_COUNT} ranges, or accepts no others",
    "no_ranges": "none, because the simulator has no ranges and is not declared exact",
}


class RangeCoverage(msgspec.Struct):
    name: str
    declared_low: float
    declared_high: float
    calibrated_low: float
    calibrated_median: float
    calibrated_high: float
    """The calibrated bounds are the 2.3% and 97.7% quantiles."""
    error: float
    is_off: bool


class CoverageReport(msgspec.Struct):
    coverage: str
    margin: str
    range_error: float | None
    simulator_correction: float | None
    ranges: list[RangeCoverage]


def create_coverage_report(task: object, optimizer_state: OptimizerState) -> CoverageReport:
    """`optimizer_state` is that of the latest version, whichever type of entry created it."""
    space, majority = ParameterSpace(task), optimizer_state.majority
    correction = decode_majority_state(majority).reported_correction if majority else None
    state = decode_calibration(space, optimizer_state.calibration)
    knots = state.knots if state else space.create_prior_knots()
    errors = compute_range_errors(space, knots)
    range_error = float(np.linalg.norm(errors))
    if not is_fleet_covered(task):
        coverage = "no_ranges"
    elif range_error > MAX_RANGE_ERROR:
        coverage = "ranges_off"
    elif (correction or 0) > MAX_QUIET_CORRECTION:
        coverage = "model_error"
    elif not space.declared_deviations.any():
        coverage = "covered" if optimizer_state.step_index >= _MIN_UPDATE_COUNT else "unknown"
    elif not is_calibratable(task, space):
        coverage = "not_calibrated"
    else:
        coverage = "covered" if state and state.update_count >= _MIN_UPDATE_COUNT else "unknown"
    quantiles = space.convert_to_values(knots)[:, [1, MEDIAN_INDEX, -2]]
    ranges = []
    for (name, bounds), values in zip(
        space.ranges.items(), np.column_stack([quantiles, errors]), strict=True
    ):
        lower, median, upper, error = (float(f"{value:.4g}") for value in values)
        is_off = coverage == "ranges_off" and error > 0
        ranges.append(RangeCoverage(name, *bounds, lower, median, upper, error, is_off))
    return CoverageReport(coverage, _MARGINS[coverage], range_error if state else None, correction, ranges)
