"""Fits one building's model without the days on which its sensors contradict it, and names the fault.

A model's error alone is no fault, because occupants open windows and have guests. A fault needs readings that
a working thermostat cannot give.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import (
    LOAD_RATIO_STD,
    TEMPERATURE_STD,
    FittedModels,
    create_nameplate_models,
    create_prior_covariance,
    fit_carnot_fraction,
    fit_models,
)
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.day_records import DayRecord, create_log
from fleetgrad.protocol.messages import DeviceFault

_ITERATION_COUNT = 20
"""A real nameplate can be far from its building."""
_MIN_HOUR_COUNT = 12
"""A day with fewer measurements starts no fault."""
_STDS = np.array([TEMPERATURE_STD, LOAD_RATIO_STD])
_STUCK_FAULTS = (DeviceFault.STUCK_SENSOR, DeviceFault.STUCK_ACTUATOR)
# These four are in standard deviations.
_MAX_ERROR = 3.0
_MAX_PRIOR_DISTANCE = 6.0
_MAX_CONSTANT_RANGE = 0.05
_MIN_VARYING_RANGE = 3.0
_MAX_RELATIVE_LOAD_ERROR = 0.75
_IDLE_LOAD_RATIO = 0.1
_SATURATED_COOLING_RATIO, _SATURATED_HEATING_RATIO = 0.7, 0.2
"""Equipment may be at its limit above these: a heat pump's falls in the cold."""
_CALL_MARGIN, _MIN_CALL_LOAD_RATIO, _MIN_CALL_COUNT = 0.5, 0.2, 6
"""Equipment must run on a day with this many hours near a setpoint, in K, and with such a predicted load."""


class Diagnosis(NamedTuple):
    models: FittedModels
    fault: DeviceFault
    errors: FloatArray
    """Measured minus predicted temperatures and load ratios, with shape (2, 24, days)."""


def _compute_rms(values: FloatArray) -> float:
    return float(np.sqrt(np.square(values).mean()))


def is_wrong_output(deficits: FloatArray, outputs: FloatArray, is_heating: BoolArray) -> BoolArray:
    """Return where equipment has spare capacity although it misses its setpoint, or runs beyond it."""
    saturated_ratios = np.where(is_heating, _SATURATED_HEATING_RATIO, _SATURATED_COOLING_RATIO)
    return np.where(deficits > 0, outputs < saturated_ratios, outputs > _IDLE_LOAD_RATIO)


def _find_persisting_fault(record: DayRecord, previous: DayRecord) -> DeviceFault:
    """Return the stuck fault of `previous`, unless a reading of `record` differs. This needs no model."""
    if previous.fault not in _STUCK_FAULTS:
        return DeviceFault.NONE
    fault = DeviceFault(previous.fault)
    index = _STUCK_FAULTS.index(fault)
    earlier, current = ((day.end_temperatures, day.load_ratios)[index] for day in (previous, record))
    values = np.append(earlier[np.isfinite(earlier)][-1:], current[np.isfinite(current)])
    if not len(values):
        return fault
    is_idle = fault == DeviceFault.STUCK_ACTUATOR and np.abs(values).max() < _IDLE_LOAD_RATIO
    return fault if np.ptp(values) < _MAX_CONSTANT_RANGE * _STDS[index] and not is_idle else DeviceFault.NONE


def _diagnose_day(record: DayRecord, all_errors: FloatArray, previous: DayRecord | None) -> DeviceFault:
    """A constant value is stuck if the model's varies, or if it was already stuck the day before."""
    is_known = np.isfinite(all_errors).all(axis=0)
    if is_known.sum() < _MIN_HOUR_COUNT:
        return _find_persisting_fault(record, previous) if previous else DeviceFault.NONE
    previous_fault = previous.fault if previous else None
    temperatures, loads = measured = np.array([record.end_temperatures, record.load_ratios])[:, is_known]
    errors = all_errors[:, is_known]
    predicted = measured - errors
    # For cooling and for heating: the K by which the setpoint is missed, and the output.
    deficits = np.array(
        [temperatures - record.setpoints[is_known], record.heating_setpoints[is_known] - temperatures]
    )
    outputs = np.array([loads, -loads])

    should_vary = np.ptp(predicted, axis=1) > _MIN_VARYING_RANGE * _STDS
    is_calling = (deficits > -_CALL_MARGIN).any(axis=0)
    can_persist = [True, True]
    if np.abs(loads).max() < _IDLE_LOAD_RATIO:  # idle equipment is suspect only while it is called for
        call_count = (is_calling & (np.abs(predicted[1]) > _MIN_CALL_LOAD_RATIO)).sum()
        should_vary[1], can_persist[1] = call_count >= _MIN_CALL_COUNT, call_count > 0
    is_constant = np.ptp(measured, axis=1) < _MAX_CONSTANT_RANGE * _STDS
    for index, fault in enumerate(_STUCK_FAULTS):
        if is_constant[index] and (should_vary[index] or (previous_fault == fault and can_persist[index])):
            return fault
    is_wrong = is_wrong_output(deficits, outputs, np.array([[False], [True]]))
    contradictions = np.minimum(np.fmax.reduce(np.abs(deficits) * is_wrong), np.abs(errors[0]))
    load_scale = max(_compute_rms(loads), _compute_rms(predicted[1]))
    is_contradicted = _compute_rms(contradictions) > _MAX_ERROR * TEMPERATURE_STD or _compute_rms(
        errors[1]
    ) > max(_MAX_ERROR * LOAD_RATIO_STD, _MAX_RELATIVE_LOAD_ERROR * load_scale)
    return DeviceFault.IMPLAUSIBLE_MODEL if is_contradicted else DeviceFault.NONE


def _fit_records(nameplate: Nameplate, records: Sequence[DayRecord]) -> Diagnosis:
    """The result's `fault` judges only the parameters."""
    prior = create_nameplate_models(nameplate)
    if not records:
        return Diagnosis(prior, DeviceFault.NONE, np.empty((2, HOUR_COUNT, 0)))
    models, errors = fit_models(nameplate, create_log(nameplate, records), _ITERATION_COUNT)
    errors = (errors[0] * _STDS[:, None]).reshape(2, -1, HOUR_COUNT).swapaxes(1, 2)
    distances = (
        np.abs(models.log_parameters - prior.log_parameters)[:, 0]
        / create_prior_covariance(nameplate).diagonal() ** 0.5
    )
    is_plausible = distances.max() <= _MAX_PRIOR_DISTANCE
    return Diagnosis(models, DeviceFault.NONE if is_plausible else DeviceFault.IMPLAUSIBLE_MODEL, errors)


def fit_and_diagnose(nameplate: Nameplate, records: Sequence[DayRecord]) -> Diagnosis:
    """Fit the finished days in `records`. Sets the last record's `fault`."""
    diagnosis = _fit_records(nameplate, records)
    if not records:
        return diagnosis
    *earlier, last = records
    if last.fault is None:
        last.fault = _diagnose_day(last, diagnosis.errors[..., -1], earlier[-1] if earlier else None)
        if not last.fault and (
            fit_carnot_fraction(nameplate, create_log(nameplate, [last]), keeps_outliers=True).item() >= 1
            or (diagnosis.fault and not _fit_records(nameplate, earlier).fault)
        ):
            last.fault = DeviceFault.IMPLAUSIBLE_MODEL
        if last.fault:
            diagnosis = _fit_records(nameplate, records)
    return diagnosis._replace(fault=DeviceFault(last.fault or diagnosis.fault))
