"""Compares what a building measured under the policy with what its model predicts for the same setpoints."""

from collections.abc import Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.fitting import estimate_swing
from fleetgrad.estimation.building_model.home_thermal import compute_available_heating
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, REFERENCE_FLOOR_AREA
from fleetgrad.estimation.day_records import DISABLED_SETPOINT, DayRecord, create_days, stack_values

_DAY_COUNT = 14
_MIN_CONTROL_HOUR_COUNT = 24
_MIN_SENSOR_MARGIN = 0.5  # K beyond the comfort band that noise and cycling explain
_RELATIVE_TOLERANCE = 0.5
_RECOVERY_HOURS, _MIN_RISE = 3, 0.25  # hours and K of a rise of the heating setpoint
# These two apply to one day, and grow with the square root of the number of days.
_DISCOMFORT_TOLERANCE = 6.0  # K·h
_BACKUP_TOLERANCE = 10.0  # kWh per 150 m²
_MAX_DAY_EXCESS = 2.0
"""In tolerances. One cold snap that the model misses then costs at most 3 days, and repeated harm 14."""


def _exceeds_prediction(values: FloatArray, is_policy: FloatArray, tolerance: float) -> bool:
    """Test each run of days up to the last. `values` is (measured, predicted), with shape (2, 24, days).

    An error that also occurs in the hours without the policy is not the policy's.
    """
    errors, predicted = values[0] - values[1], values[1]
    is_treated, is_control = (np.isfinite(errors) & (is_policy == flag) for flag in (1, 0))
    bias = max(errors[is_control].mean(), 0) if is_control.sum() >= _MIN_CONTROL_HOUR_COUNT else 0
    hourly_excess = np.where(is_treated, errors - bias - _RELATIVE_TOLERANCE * predicted, 0)
    excess = np.minimum(hourly_excess, tolerance).sum(axis=0)  # one reading alone fails no policy
    totals = np.minimum(excess / tolerance, _MAX_DAY_EXCESS)[::-1].cumsum()
    return bool((totals > np.sqrt(1 + np.arange(len(totals)))).any())


def _predict_backup(
    heating: FloatArray, limit: FloatArray, measured: FloatArray, setpoints: FloatArray
) -> FloatArray:
    """Return the part of the predicted `heating` that is back-up, given the heat pump's `limit`.

    Under a high load, many thermostats run the back-up for longer than needed. The hours that follow no rise
    of the setpoint show by how much.
    """
    hourly = np.pad(setpoints.T.ravel(), (_RECOVERY_HOURS, 0), constant_values=np.nan)
    rises = (
        setpoints - sliding_window_view(hourly, _RECOVERY_HOURS + 1).min(axis=1).reshape(setpoints.T.shape).T
    )
    needed, high_load = np.maximum(heating - limit, 0), np.clip(2 * heating - limit, 0, limit)
    is_steady = (rises < _MIN_RISE) & np.isfinite(measured - needed)
    share = (measured - needed)[is_steady].sum() / max(high_load[is_steady].sum(), 1.0)
    predicted: FloatArray = needed + np.clip(share, 0, 1) * high_load
    return predicted


def is_underperforming(nameplate: Nameplate, records: Sequence[DayRecord], errors: FloatArray) -> bool:
    """Return True if discomfort or back-up energy was clearly worse than predicted, by `Diagnosis.errors`."""
    if not records:
        return False
    records, errors = records[-_DAY_COUNT:], errors[..., -_DAY_COUNT:]
    days, temperatures = create_days(records), stack_values(records, "end_temperatures")
    is_policy = np.where(stack_values(records, "fault") > 0, np.nan, stack_values(records, "is_policy"))
    deviations = np.array([temperatures, temperatures - errors[0]]) - nameplate.preferred_temperature
    setpoints = np.where(
        deviations > 0, *(stack_values(records, name) for name in ("setpoints", "heating_setpoints"))
    )
    is_counted = days.is_occupied & (np.abs(setpoints) != DISABLED_SETPOINT)
    margin = max(float(estimate_swing(errors[0].T.ravel())), _MIN_SENSOR_MARGIN)
    discomfort = np.maximum(np.abs(deviations) - COMFORT_HALF_WIDTH - margin, 0) * is_counted
    if _exceeds_prediction(discomfort, is_policy, _DISCOMFORT_TOLERANCE):
        return True
    if nameplate.heating_capacity is None or not nameplate.has_staged_backup.item():
        return False
    heating = (errors[1] - stack_values(records, "load_ratios")) * nameplate.reference_capacity
    limit, measured = (
        compute_available_heating(nameplate, days.weather.temperature),
        stack_values(records, "second_stage"),
    )
    predicted = _predict_backup(heating, limit, measured, stack_values(records, "heating_setpoints"))
    tolerance = _BACKUP_TOLERANCE * nameplate.floor_area.item() / REFERENCE_FLOOR_AREA
    return _exceeds_prediction(np.array([measured, predicted]), is_policy, tolerance)
