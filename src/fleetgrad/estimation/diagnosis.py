"""Fits one building's model without the days on which its sensors contradict it, and names the fault."""

from collections.abc import Sequence

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import (
    LOAD_RATIO_STD,
    PRIOR_STD,
    TEMPERATURE_STD,
    FittedModels,
    create_nameplate_models,
    fit_models,
)
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.day_records import DayRecord, create_log
from fleetgrad.protocol.messages import DeviceFault

_ITERATION_COUNT = 12
"""A real nameplate can be far from its building."""
_MIN_HOUR_COUNT = 12
"""A day with fewer measurements is not judged."""
# These four are in standard deviations.
_MAX_ERROR = 3.0
_MAX_PRIOR_DISTANCE = 6.0
_MAX_CONSTANT_RANGE = 0.05
_MIN_VARYING_RANGE = 3.0


def _diagnose_day(measurements: FloatArray, errors: FloatArray, previous_fault: int | None) -> DeviceFault:
    """Judge a day's temperature and cooling. The arrays are in standard deviations, with shape (2, 24).

    A constant value is stuck if the model's varies, or if it was already stuck the day before.
    """
    is_contradicted = False
    stuck_faults = (DeviceFault.STUCK_SENSOR, DeviceFault.STUCK_ACTUATOR)
    for stuck_fault, all_values, all_errors in zip(stuck_faults, measurements, errors, strict=True):
        is_known = np.isfinite(all_errors)
        if is_known.sum() < _MIN_HOUR_COUNT:
            continue
        values, known_errors = all_values[is_known], all_errors[is_known]
        should_vary = previous_fault == stuck_fault or np.ptp(values - known_errors) > _MIN_VARYING_RANGE
        if should_vary and np.ptp(values) < _MAX_CONSTANT_RANGE:
            return stuck_fault
        is_contradicted |= bool(np.square(known_errors).mean() > _MAX_ERROR**2)
    return DeviceFault.IMPLAUSIBLE_MODEL if is_contradicted else DeviceFault.NONE


def fit_and_diagnose(nameplate: Nameplate, records: Sequence[DayRecord]) -> tuple[FittedModels, DeviceFault]:
    """Return the model of the finished days in `records`, and the fault. Sets the last record's `fault`."""
    if not records:
        return create_nameplate_models(nameplate), DeviceFault.NONE
    models, errors = fit_models(nameplate, create_log(nameplate, records), _ITERATION_COUNT)
    *earlier, last = records
    if last.fault is None:
        measurements = np.array([last.end_temperatures / TEMPERATURE_STD, last.load_ratios / LOAD_RATIO_STD])
        previous_fault = earlier[-1].fault if earlier else None
        last.fault = _diagnose_day(measurements, errors[0, :, -HOUR_COUNT:], previous_fault)
        if last.fault:
            return fit_and_diagnose(nameplate, records)
    distances = np.abs(models.log_parameters - create_nameplate_models(nameplate).log_parameters) / PRIOR_STD
    is_plausible = distances.max() <= _MAX_PRIOR_DISTANCE and models.carnot_fraction[0] < 1
    return models, DeviceFault(last.fault or (0 if is_plausible else DeviceFault.IMPLAUSIBLE_MODEL))
