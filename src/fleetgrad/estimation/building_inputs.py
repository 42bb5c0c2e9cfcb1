"""What firmware passes to a building's controller. An invalid value of a plan or a reading becomes NaN."""

import datetime
import math
from dataclasses import MISSING, fields
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.observations import (
    ALL_YEAR_OBSERVATION_SCHEMA,
    HOME_OBSERVATION_SCHEMA,
)
from fleetgrad.estimation.building_model.population import Nameplate, complete_home_nameplate
from fleetgrad.estimation.clock_changes import find_first_shifted_hour

PLAN_RANGES = {
    "outdoor_temperatures": (-60, 60),
    "irradiance": (0, 2),
    "prices": (-1e6, 1e6),
    "is_event": (0, 1),
    "is_occupied": (0, 1),
}
_READING_RANGES = ((-10, 60), (-60, 60), (0, 2), (0, 1e4), (0, 2), (0, 2), (0, 2))
_RANGE_TOLERANCE = 0.02
"""A value this far outside its range is clipped. Sensors and forecasts have small offsets at zero."""


class DayPlan(NamedTuple):
    """The latest knowledge about today: hourly values from local midnight in each array.

    An array has 24 values, or 23 or 25 on a day on which daylight saving time starts or ends.
    """

    date: datetime.date
    """For an array of 23 or 25 values, it must be a `datetime` with the building's `ZoneInfo`."""
    outdoor_temperatures: ArrayLike  # °C, forecast
    irradiance: ArrayLike  # kW/m², forecast
    prices: ArrayLike  # currency units per kWh
    is_event: ArrayLike
    """True in the hours of the demand-response events that have been announced so far."""
    is_occupied: ArrayLike


class Readings(NamedTuple):
    """Measurements at the start of an hour. A missing one is NaN."""

    indoor_temperature: float  # °C
    outdoor_temperature: float  # °C
    load_ratio: float
    """The past hour's cooling over the rated capacity. For one stage, it is about the share of run time."""
    power: float = math.nan
    """The past hour's mean electric power of the heat pump and its back-up, in kW, if they have a meter."""
    heating_ratio: float = 0.0
    """The heat pump's heating over its capacity in that weather. For one stage, the share of run time."""
    backup_ratio: float = 0.0
    """The resistance heater's output over its capacity."""
    furnace_ratio: float = 0.0


def _convert_values(values: object, low: float, high: float) -> FloatArray:
    try:
        array = np.array(values, np.float64).ravel()
    except (TypeError, ValueError, OverflowError):
        return np.empty(0)
    is_valid = (low - _RANGE_TOLERANCE <= array) & (array <= high + _RANGE_TOLERANCE)
    return np.where(is_valid, array.clip(low, high), np.nan)


def convert_number(value: object, low: float, high: float) -> float:
    """Return `value` as a float, or NaN unless it is one number from `low` to `high`."""
    values = _convert_values(value, low, high)
    return values.item() if len(values) == 1 else math.nan


def convert_nameplate(nameplate: Nameplate, observation_size: int) -> Nameplate:
    """Return a validated copy whose values have shape (1,). A fleet that only cools ignores the heating."""
    is_home_job = observation_size == len(HOME_OBSERVATION_SCHEMA)
    has_heating, arrays = is_home_job or observation_size == len(ALL_YEAR_OBSERVATION_SCHEMA), {}
    for field in fields(nameplate):
        name, value = field.name, getattr(nameplate, field.name)
        if field.default is MISSING or (has_heating and value is not None):
            may_be_zero = has_heating and name.endswith(("_capacity", "_price"))
            values = arrays[name] = np.array(value, np.float64, ndmin=1)
            if name == "lockout_temperature":
                if math.isnan(convert_number(value, -100, 15)):
                    raise InputError(f"nameplate.{name}={value}; expected one number from -100 to 15 °C")
            elif values.shape != (1,) or not (0 < values[0] < math.inf or (may_be_zero and values[0] == 0)):
                suffix = ", or 0 without that equipment" * may_be_zero
                raise InputError(f"nameplate.{name}={value}; expected one positive number{suffix}")
    if has_heating and not arrays.keys() & {"heating_capacity", "furnace_capacity"}:
        raise InputError("nameplate.heating_capacity=None; expected a number, which is 0 without a heat pump")
    if "heating_capacity" in arrays and not arrays.keys() & {"backup_capacity", "furnace_capacity"}:
        raise InputError(
            "nameplate.backup_capacity=None; expected a number, which is 0 without a resistance heater"
        )
    converted = Nameplate(**arrays)
    return complete_home_nameplate(converted) if is_home_job or converted.needs_home_model else converted


def convert_readings(readings: Readings | None) -> Readings:
    ranges = zip(Readings._fields, _READING_RANGES, strict=True)
    return Readings(*(convert_number(getattr(readings, name, None), *limits) for name, limits in ranges))


def convert_plan(plan: DayPlan | None) -> dict[str, FloatArray]:
    """Return each array of `plan` with one value for each of the 24 hours of the clock."""
    arrays, hours = {name: np.full(HOUR_COUNT, np.nan) for name in PLAN_RANGES}, np.arange(HOUR_COUNT)
    for name, limits in PLAN_RANGES.items():
        values = _convert_values(getattr(plan, name, None), *limits)
        first_hour = find_first_shifted_hour(len(values), getattr(plan, "date", None))
        if first_hour is not None and len(values):
            shifts = (len(values) - HOUR_COUNT) * (hours >= first_hour)
            arrays[name][:] = values.take(hours + shifts, mode="clip")
    return arrays


def convert_hour(hour: object) -> int | None:
    """Return None if `hour` is invalid. Hour 24 is the last one of a 25-hour day, and counts as hour 23."""
    value = convert_number(hour, 0, HOUR_COUNT)
    return min(int(value), HOUR_COUNT - 1) if value.is_integer() else None


def convert_time(plan: DayPlan | None, hour: object) -> int | None:
    """Return 24 * the ordinal of `plan.date` + `hour`, or None if either is invalid."""
    date, clock_hour = getattr(plan, "date", None), convert_hour(hour)
    if not isinstance(date, datetime.date) or clock_hour is None:
        return None
    return HOUR_COUNT * date.toordinal() + clock_hour
