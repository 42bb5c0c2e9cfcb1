"""What a building's controller knows and records about each day."""

import datetime
import math
from collections.abc import Sequence
from dataclasses import dataclass, field, fields
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import ArrayLike

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, Events, Weather, select_heating_days
from fleetgrad.estimation.building_model.fitting import BuildingLog
from fleetgrad.estimation.building_model.observations import Observer
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.thermal import compute_heating_limit

_PLAN_RANGES = {
    "outdoor_temperatures": (-60, 60),
    "irradiance": (0, 2),
    "prices": (-1e6, 1e6),
    "is_event": (0, 1),
    "is_occupied": (0, 1),
}
_READING_RANGES = ((-10, 60), (-60, 60), (0, 2), (0, 1e4), (0, 2), (0, 2))


class DayPlan(NamedTuple):
    """The latest knowledge about today: 24 hourly values from local midnight in each array."""

    date: datetime.date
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

    def compute_net_load_ratio(self, nameplate: Nameplate, outdoor_temperature: FloatArray) -> float:
        """Return cooling minus heating, over the rated cooling capacity."""
        heating = np.zeros(1)
        if nameplate.heating_capacity is not None:
            heating += self.heating_ratio * compute_heating_limit(nameplate, outdoor_temperature)
        if nameplate.backup_capacity is not None:
            heating += self.backup_ratio * nameplate.backup_capacity
        return self.load_ratio - float((heating / nameplate.cooling_capacity).item())

    def discard_invalid_values(self) -> "Readings":
        """Return these readings with NaN in place of each value outside its physical range."""
        values, (lows, highs) = np.array(self, np.float64), np.array(_READING_RANGES).T
        return Readings(*np.where((lows <= values) & (values <= highs), values, np.nan).tolist())


def _create_missing_hours() -> FloatArray:
    return np.full(HOUR_COUNT, np.nan)


@dataclass
class DayRecord:
    """One day of the log. Arrays have a value per hour, which is NaN until it is known."""

    ordinal: int
    """The result of `datetime.date.toordinal`."""
    announcement_hour: int = HOUR_COUNT
    fault: int | None = None
    """A `DeviceFault`, once the day has been judged. The measurements of a faulty day are never used."""
    is_heating: bool | None = None
    """Decided by the day's first plan, so that a new forecast cannot reverse it. None without heating."""
    # The arrays of the latest `DayPlan`.
    outdoor_temperatures: FloatArray = field(default_factory=_create_missing_hours)
    irradiance: FloatArray = field(default_factory=_create_missing_hours)
    prices: FloatArray = field(default_factory=_create_missing_hours)
    is_event: FloatArray = field(default_factory=_create_missing_hours)
    is_occupied: FloatArray = field(default_factory=_create_missing_hours)
    # Known at the start of the hour.
    start_temperatures: FloatArray = field(default_factory=_create_missing_hours)
    measured_outdoor_temperatures: FloatArray = field(default_factory=_create_missing_hours)
    setpoints: FloatArray = field(default_factory=_create_missing_hours)
    heating_setpoints: FloatArray = field(default_factory=_create_missing_hours)
    # Known at its end.
    end_temperatures: FloatArray = field(default_factory=_create_missing_hours)
    load_ratios: FloatArray = field(default_factory=_create_missing_hours)
    power: FloatArray = field(default_factory=_create_missing_hours)

    def to_document(self) -> dict[str, Any]:
        return {item.name: np.asarray(getattr(self, item.name)).tolist() for item in fields(self)}

    @classmethod
    def from_document(cls, document: dict[str, Any]) -> Self:
        arrays: dict[str, Any] = {
            name: np.array(value) for name, value in document.items() if isinstance(value, list)
        }
        return cls(**document | arrays)

    def apply_plan(self, plan: DayPlan, hour: int) -> None:
        """Record what is known at `hour`. An invalid `plan` changes nothing."""
        arrays = {name: np.array(getattr(plan, name), np.float64) for name in _PLAN_RANGES}
        for name, (low, high) in _PLAN_RANGES.items():
            values = arrays[name]
            if values.shape != (HOUR_COUNT,) or not ((low <= values) & (values <= high)).all():
                raise InputError(f"{name}={values}; expected {HOUR_COUNT} values from {low:g} to {high:g}")
        vars(self).update(arrays)
        if self.is_event.any():
            self.announcement_hour = min(self.announcement_hour, hour)

    def select_mode(self, nameplate: Nameplate) -> None:
        if self.is_heating is None:
            is_heating = select_heating_days(nameplate, create_days([self]).forecast)
            self.is_heating = None if is_heating is None else bool(is_heating[0])

    def compute_observations(self, nameplate: Nameplate, hour: int) -> FloatArray:
        """Return the policy's input at the start of `hour`, with shape (1, observation_size)."""
        temperatures = _fill_gaps(self.start_temperatures[: hour + 1])[:, None]
        observer = Observer(nameplate, create_days([self]), temperatures[0])
        for temperature, load_ratio in zip(temperatures[1:], np.nan_to_num(self.load_ratios), strict=False):
            observer.record_hour(temperature, load_ratio * nameplate.cooling_capacity)
        return observer.get_observations(hour)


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
    return BuildingLog(
        days=create_days(records),
        setpoints=np.stack([_fill_gaps(record.setpoints) for record in records], axis=-1),
        indoor_temperatures=stack_values(records, "end_temperatures") + gaps,
        cooling=stack_values(records, "load_ratios") * nameplate.cooling_capacity + gaps,
        power=stack_values(records, "power"),
        heating_setpoints=np.nan_to_num(heating_setpoints, nan=-np.inf),
    )
