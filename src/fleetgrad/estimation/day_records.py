"""What a building's controller knows and records about each day."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from typing import Any, Self

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_inputs import PLAN_RANGES, Readings
from fleetgrad.estimation.building_model.days import (
    HOUR_COUNT,
    Days,
    Events,
    Weather,
    select_cold_days,
    select_heating_days,
)
from fleetgrad.estimation.building_model.fitting import BuildingLog
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE
from fleetgrad.estimation.building_model.thermal import compute_heating_limit
from fleetgrad.protocol.messages import DeviceFault

DISABLED_SETPOINT = 100.0
"""In °C. The log has this cooling setpoint, or its negative for heating, while the switch excludes it."""
_MAX_FILLED_HOUR_COUNT = 3
_MAX_HOURLY_CHANGE = 5.0  # K indoors
_TYPICAL_OVERRIDE_RATE = 0.1  # per day
_TYPICAL_IRRADIANCE = 0.16  # kW/m², as a mean over 24 hours


def create_missing_hours() -> FloatArray:
    return np.full(HOUR_COUNT, np.nan)


def is_heating_weather(
    nameplate: Nameplate, temperature: float, irradiance: float = _TYPICAL_IRRADIANCE
) -> bool:
    """Return whether a day with this mean outdoor `temperature` and `irradiance` is a heating day."""
    return bool(select_heating_days(nameplate, Weather(np.array([[temperature]]), np.array([[irradiance]]))))


@dataclass
class DayRecord:
    """One day of the log. Arrays have a value per hour, which is NaN until it is known."""

    ordinal: int
    """The result of `datetime.date.toordinal`."""
    sequence: int = 0
    """Orders the log, whatever the clock does."""
    announcement_hour: int = HOUR_COUNT
    fault: int | None = None
    """A `DeviceFault`, once the day has been judged. The measurements of a faulty day are never used."""
    is_heating: bool | None = None
    """The mode: that of the switch, or else `is_heating_forecast`. None without heating."""
    is_heating_forecast: bool | None = None
    """Decided by the day's first complete forecast, so that a new one cannot reverse it."""
    # The arrays of the latest `DayPlan`.
    outdoor_temperatures: FloatArray = field(default_factory=create_missing_hours)
    irradiance: FloatArray = field(default_factory=create_missing_hours)
    prices: FloatArray = field(default_factory=create_missing_hours)
    is_event: FloatArray = field(default_factory=create_missing_hours)
    is_occupied: FloatArray = field(default_factory=create_missing_hours)
    # Known at the start of the hour.
    start_temperatures: FloatArray = field(default_factory=create_missing_hours)
    measured_outdoor_temperatures: FloatArray = field(default_factory=create_missing_hours)
    setpoints: FloatArray = field(default_factory=create_missing_hours)
    heating_setpoints: FloatArray = field(default_factory=create_missing_hours)
    is_policy: FloatArray = field(default_factory=create_missing_hours)  # NaN if the occupant decided
    # Known at its end.
    end_temperatures: FloatArray = field(default_factory=create_missing_hours)
    load_ratios: FloatArray = field(default_factory=create_missing_hours)
    power: FloatArray = field(default_factory=create_missing_hours)
    second_stage: FloatArray = field(default_factory=create_missing_hours)

    def to_document(self) -> dict[str, Any]:
        return {item.name: np.asarray(getattr(self, item.name)).tolist() for item in fields(self)}

    @classmethod
    def from_document(cls, document: dict[str, Any]) -> Self:
        """Raises `KeyError`, `TypeError` or `ValueError` unless `document` is a record."""
        ordinal, fault, is_heating = int(document["ordinal"]), document["fault"], document.get("is_heating")
        record = cls(
            ordinal,
            int(document.get("sequence", ordinal)),  # up to release 0.5.0, the date ordered the log
            int(document["announcement_hour"]),
            None if fault is None else DeviceFault(fault),
            None if is_heating is None else bool(is_heating),
            None if document.get("is_heating_forecast") is None else bool(document["is_heating_forecast"]),
        )
        for name, values in vars(record).items():
            if isinstance(values, np.ndarray) and name in document:
                values[:] = np.array(document[name], np.float64).reshape(HOUR_COUNT)
        return record

    @property
    def has_plan(self) -> bool:
        return all(np.isfinite(getattr(self, name)).all() for name in PLAN_RANGES)

    @property
    def latest_time(self) -> int:
        """The latest hour that has setpoints, as a result of `convert_time`."""
        return HOUR_COUNT * self.ordinal + int(np.flatnonzero(np.isfinite(self.setpoints)).max(initial=0))

    def apply_plan(self, plan: Mapping[str, FloatArray], hour: int) -> None:
        """Record a result of `convert_plan`. The day's earlier plans fill its gaps, or else nearby hours."""
        for name, new_values in plan.items():
            values = np.where(np.isnan(new_values), getattr(self, name), new_values)
            is_nearly_complete = np.isnan(values).sum() <= _MAX_FILLED_HOUR_COUNT
            setattr(self, name, _fill_gaps(values) if is_nearly_complete else values)
        if (self.is_event > 0).any():
            self.announcement_hour = min(self.announcement_hour, hour)

    def finish_hour(self, nameplate: Nameplate, hour: int, readings: Readings) -> None:
        """Record the `readings` at the end of `hour`."""
        stages = (
            (readings.backup_ratio, nameplate.backup_capacity),
            (readings.furnace_ratio, nameplate.furnace_capacity),
        )
        heating = sum((ratio * capacity for ratio, capacity in stages if capacity is not None), np.zeros(1))
        self.second_stage[hour] = heating.item()
        if nameplate.heating_capacity is not None:
            outdoor_temperature = create_days([self]).weather.temperature[hour]
            heating += readings.heating_ratio * compute_heating_limit(nameplate, outdoor_temperature)
        self.load_ratios[hour] = readings.load_ratio - (heating / nameplate.reference_capacity).item()
        self.end_temperatures[hour], self.power[hour] = readings.indoor_temperature, readings.power

    def select_mode(self, nameplate: Nameplate, is_heating: bool | None) -> None:
        """Set the mode to `is_heating`, or to the forecast's if that is None."""
        if nameplate.heating_capacity is None:  # a stored day may be from a job with heating
            self.is_heating = self.is_heating_forecast = None
            return
        means = self.outdoor_temperatures.mean(), self.irradiance.mean()
        if self.is_heating_forecast is None and np.isfinite(means).all():
            self.is_heating_forecast = is_heating_weather(nameplate, *means)
        self.is_heating = self.is_heating_forecast if is_heating is None else is_heating

    def compute_past_actions(self, nameplate: Nameplate, hour: int) -> FloatArray:
        """Return the actions that give the setpoints before `hour`, and else NaN, with shape (24, 1)."""
        preferred = nameplate.preferred_temperature
        offsets = preferred - self.heating_setpoints if self.is_heating else self.setpoints - preferred
        offsets[hour:] = np.nan
        return offsets[:, None] / SETPOINT_RANGE


def _fill_gaps(values: FloatArray) -> FloatArray:
    """Replace each NaN by the last known value, or else by the first one."""
    is_known = np.isfinite(values)
    filled: FloatArray = values[
        np.maximum.accumulate(np.where(is_known, np.arange(len(values)), is_known.argmax()))
    ]
    return filled


def stack_values(records: Sequence[DayRecord], name: str) -> FloatArray:
    """Return the field `name` with one column per record."""
    return np.stack([np.array(getattr(record, name), np.float64) for record in records], axis=-1)


def stack_midnight_temperatures(records: Sequence[DayRecord]) -> FloatArray:
    """Return each day's first indoor temperature, or NaN if the following reading contradicts it."""
    first, second = stack_values(records, "start_temperatures")[:2]
    return np.where(np.abs(first - second) > _MAX_HOURLY_CHANGE, np.nan, first)


def estimate_override_weight(records: Sequence[DayRecord]) -> float:
    """Return how often the occupant took control, over a typical rate, which has the weight of one day."""
    is_policy, setpoints = (stack_values(records, name).T.ravel() for name in ("is_policy", "setpoints"))
    is_overridden = np.isnan(is_policy[np.isfinite(setpoints)])
    override_count = int((np.diff(is_overridden, prepend=0) > 0).sum())
    return (1 + override_count / _TYPICAL_OVERRIDE_RATE) / len(records)


def create_days(records: Sequence[DayRecord]) -> Days:
    """Return one row per record. The forecast stands in for weather that was not measured."""
    forecast = Weather(stack_values(records, "outdoor_temperatures"), stack_values(records, "irradiance"))
    measured = stack_values(records, "measured_outdoor_temperatures")
    return Days(
        weather=forecast._replace(temperature=np.where(np.isnan(measured), forecast.temperature, measured)),
        forecast=forecast,
        prices=stack_values(records, "prices"),
        events=Events(stack_values(records, "is_event") > 0, stack_values(records, "announcement_hour")),
        is_occupied=stack_values(records, "is_occupied") > 0,
        is_heating=None if records[-1].is_heating is None else stack_values(records, "is_heating") > 0,
    )


def create_log(nameplate: Nameplate, records: Sequence[DayRecord]) -> BuildingLog:
    gaps = np.array([np.nan if record.fault else 0.0 for record in records])
    heating_setpoints = np.stack([_fill_gaps(record.heating_setpoints) for record in records], axis=-1)
    days, has_heating = create_days(records), nameplate.heating_capacity is not None
    return BuildingLog(
        days=days,
        setpoints=np.stack([_fill_gaps(record.setpoints) for record in records], axis=-1),
        indoor_temperatures=stack_values(records, "end_temperatures") + gaps,
        cooling=stack_values(records, "load_ratios") * nameplate.reference_capacity + gaps,
        power=stack_values(records, "power"),
        heating_setpoints=np.nan_to_num(heating_setpoints, nan=-np.inf),
        second_stage=stack_values(records, "second_stage"),
        has_unmeasured_heating=None if has_heating else select_cold_days(nameplate, days.weather),
    )
