"""What a controller's mode, override, interlock and recovery limit need from its earlier calls.

The controller saves it after every call, so a restart changes none of them.
An override's mode is recorded when it begins, or else is unknown. It is never inferred from the log.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Self

import numpy as np

from fleetgrad.agent.setpoints import Setpoints, Switch
from fleetgrad.agent.store import Document
from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_inputs import Readings, convert_number
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.day_records import (
    DISABLED_SETPOINT,
    DayRecord,
    create_missing_hours,
    is_heating_weather,
)
from fleetgrad.estimation.own_building import LOG_DAY_COUNT

_MAX_OUTDOOR_CHANGE = 8.0
"""In K. Without a valid date, a larger change is the only sign that the device was off for months."""
_MIN_MEASURED_HOUR_COUNT = 18
_BALANCE_TEMPERATURE = 15.0
"""In °C. A building heats below this mean of fewer measured hours, which may all be at night."""
_MAX_ADJUSTMENT = 2.0
"""In K. A change of the override up to this size is an adjustment, also near the preferred temperature."""
_SETPOINT_RANGE = (-50.0, 90.0)  # excludes DISABLED_SETPOINT


class Override(NamedTuple):
    temperature: float
    is_heating: bool
    """Its mode while the switch selects none."""
    is_from_switch: bool = False
    is_interrupted: bool = False
    """Whether it may have ended, so that only the same temperature continues it."""
    is_mode_unknown: bool = False
    """If True, `is_heating` has no effect. `temperature` is then NaN until the panel's first reading."""


class CallResult(NamedTuple):
    """The setpoints that a call returned, which are NaN if unknown, and the override that was held."""

    cooling: float = math.nan
    heating: float = math.nan
    can_heat: bool = True
    """Whether `heating` is known to be in effect: the switch allowed it, and no hour was missed since."""
    override: Override | None = None

    def to_document(self) -> Document:
        return self._asdict()

    @classmethod
    def from_document(cls, document: Document) -> Self:
        cooling, heating = (convert_number(document[name], *_SETPOINT_RANGE) for name in cls._fields[:2])
        override = None
        if document["override"] is not None:
            temperature, *flags = document["override"]
            override = Override(float(temperature), *map(bool, flags))
        return cls(cooling, heating, bool(document["can_heat"]), override)

    def interrupt_override(self) -> Self:
        return self._replace(override=self.override._replace(is_interrupted=True)) if self.override else self


@dataclass
class ControlState:
    time: int | None = None
    """Of the last call, as a result of `convert_time`. It is estimated while the date is invalid."""
    hour: int = 0
    unconfirmed_time: int | None = None
    """The time to which the clock has jumped. A call for the following hour confirms it."""
    last_call: CallResult = field(default_factory=CallResult)
    previous_hour: CallResult = field(default_factory=CallResult)
    """The last call before the current hour."""
    is_heating: bool | None = None
    """The mode that the weather selects, whatever the switch's position."""
    forecast_hour_count: int = 0
    """The number of hours, from the current one, for which the last forecast still decides `is_heating`."""
    outdoor_temperatures: FloatArray = field(default_factory=create_missing_hours)
    """The last day's measurement or forecast for each hour of the clock."""
    mode_hour_count: int = 0
    """The number of hours since `is_heating` changed."""
    has_date: bool = False
    """Whether the last call had a confirmed date."""
    unconfirmed_temperature: float | None = None
    """The value to which the outdoor reading has jumped. It is ignored until another reading confirms it."""
    has_unverified_jump: bool = False
    """True from a jump of the outdoor reading until a forecast or enough readings decide `is_heating`."""
    provisional_mode: bool | None = None
    """The value of `is_heating` at which the override was set, if that value was unverified."""
    system_time: float = math.nan
    """The system clock's Unix time at the last call. It only dates the state if nothing else can."""

    def to_document(self) -> Document:
        return vars(self) | {
            "last_call": self.last_call.to_document(),
            "previous_hour": self.previous_hour.to_document(),
            "outdoor_temperatures": self.outdoor_temperatures.tolist(),
        }

    @classmethod
    def from_document(cls, document: Document) -> Self:
        return cls(
            None if document["time"] is None else int(document["time"]),
            int(document["hour"]) % HOUR_COUNT,
            None if document["unconfirmed_time"] is None else int(document["unconfirmed_time"]),
            CallResult.from_document(document["last_call"]),
            CallResult.from_document(document["previous_hour"]),
            None if document["is_heating"] is None else bool(document["is_heating"]),
            int(document["forecast_hour_count"]),
            np.array(document["outdoor_temperatures"], np.float64).reshape(HOUR_COUNT),
            int(document["mode_hour_count"]),
            bool(document["has_date"]),
            None if (temperature := document["unconfirmed_temperature"]) is None else float(temperature),
            bool(document["has_unverified_jump"]),
            None if document["provisional_mode"] is None else bool(document["provisional_mode"]),
            float(document.get("system_time", math.nan)),
        )

    @classmethod
    def from_log(cls, records: Sequence[DayRecord]) -> Self:
        """Replace a state whose file is damaged or, up to release 0.6.0, absent. An override may be held."""
        override = Override(math.nan, is_heating=False, is_mode_unknown=True)
        day = next((day for day in reversed(records) if np.isfinite(day.setpoints).any()), None)
        if day is None:
            return cls(last_call=CallResult(override=override))
        hour = day.latest_time % HOUR_COUNT
        setpoints = day.setpoints[hour], day.heating_setpoints[hour]
        cooling, heating = (convert_number(value, *_SETPOINT_RANGE) for value in setpoints)
        last_call = CallResult(cooling, heating, bool(setpoints[1] != -DISABLED_SETPOINT), override)
        state = cls(day.latest_time, hour, last_call=last_call, has_date=True)
        state.outdoor_temperatures[:] = day.measured_outdoor_temperatures
        if day.is_heating_forecast is not None:
            state._record_forecast(day, day.is_heating_forecast)
        return state

    def estimate_hour(self, hour: int | None) -> int:
        """Without a valid `hour`, each call counts as the next hour."""
        return (self.hour + 1) % HOUR_COUNT if hour is None else hour

    def advance_clock(
        self, time: int | None, is_confirmed: bool, hour: int, outdoor_temperature: float, system_time: float
    ) -> None:
        """Start a call. Without a confirmed `time`, `hour` measures the time since the last one."""
        elapsed_hour_count = -1 if time is None or self.time is None else time - self.time
        is_outdated = elapsed_hour_count > LOG_DAY_COUNT * HOUR_COUNT
        previous_jump, self.unconfirmed_temperature = self.unconfirmed_temperature, None
        if not is_confirmed or elapsed_hour_count < 0:
            elapsed_hour_count = (hour - self.hour) % HOUR_COUNT
            references = self.outdoor_temperatures[[self.hour, hour]]
            change = np.fmin(*np.abs(references - outdoor_temperature))
            is_outdated |= system_time - self.system_time > 3600 * HOUR_COUNT
            is_outdated = is_outdated if math.isnan(change) else change > _MAX_OUTDOOR_CHANGE
            if change > _MAX_OUTDOOR_CHANGE:
                self.has_unverified_jump = True
                is_continuous = not self.has_date and elapsed_hour_count <= 1
                is_repeated_call = not elapsed_hour_count and outdoor_temperature == previous_jump
                if is_continuous and (previous_jump is None or is_repeated_call):
                    is_outdated, self.unconfirmed_temperature = False, outdoor_temperature
                    outdoor_temperature = references[np.isfinite(references)][0]
        if is_confirmed:
            self.time = time
        elif self.time is not None:
            self.time += elapsed_hour_count
        self.hour, self.has_date, self.system_time = hour, is_confirmed, system_time
        self.mode_hour_count += elapsed_hour_count
        if is_outdated:
            self.is_heating, self.last_call = None, self.last_call.interrupt_override()
            self.forecast_hour_count, elapsed_hour_count = 0, HOUR_COUNT
        if elapsed_hour_count > 1:  # other firmware, or a call that was not saved, may have intervened
            self.last_call = self.last_call._replace(can_heat=False)
        if elapsed_hour_count:
            self.previous_hour = self.last_call
        self.forecast_hour_count = max(self.forecast_hour_count - elapsed_hour_count, 0)
        self.outdoor_temperatures[hour - np.arange(min(elapsed_hour_count, HOUR_COUNT))] = math.nan
        if math.isnan(self.outdoor_temperatures[hour]):
            self.outdoor_temperatures[hour] = outdoor_temperature

    def _record_forecast(self, day: DayRecord, is_heating: bool) -> None:
        self.is_heating, self.forecast_hour_count = is_heating, 1 + HOUR_COUNT
        self.unconfirmed_temperature = None
        measured = self.outdoor_temperatures[self.hour]
        self.outdoor_temperatures[:] = day.outdoor_temperatures
        if not math.isnan(measured):
            self.outdoor_temperatures[self.hour] = measured

    def select_mode(self, nameplate: Nameplate, day: DayRecord | None, readings: Readings) -> bool:
        """Return whether the weather calls for heating. `day` has the current forecast, if there is one."""
        heating_ratio = readings.heating_ratio + readings.backup_ratio + readings.furnace_ratio
        was_heating = self.is_heating
        has_unverified_weather = not self.has_date and math.isnan(readings.outdoor_temperature)
        is_opposite_equipment_on = (heating_ratio - readings.load_ratio) * (1 if was_heating else -1) < 0
        if has_unverified_weather and is_opposite_equipment_on and not self.previous_hour.override:
            self.forecast_hour_count, self.outdoor_temperatures = 0, create_missing_hours()
        measured = self.outdoor_temperatures[np.isfinite(self.outdoor_temperatures)]
        if day and day.is_heating_forecast is not None:
            self._record_forecast(day, day.is_heating_forecast)
        elif day and np.isfinite(day.outdoor_temperatures).all():
            self._record_forecast(day, is_heating_weather(nameplate, day.outdoor_temperatures.mean()))
        elif self.forecast_hour_count:
            pass
        elif len(measured) >= _MIN_MEASURED_HOUR_COUNT:
            self.is_heating = is_heating_weather(nameplate, measured.mean())
        elif len(measured):
            self.is_heating = bool(measured.mean() < _BALANCE_TEMPERATURE)
        elif heating_ratio + readings.load_ratio > 0:
            self.is_heating = heating_ratio > readings.load_ratio
        elif self.is_heating is None and not math.isnan(readings.indoor_temperature):
            self.is_heating = readings.indoor_temperature < nameplate.preferred_temperature.item()
        if self.is_heating != was_heating:
            self.mode_hour_count = 0
        if self.forecast_hour_count or len(measured) >= _MIN_MEASURED_HOUR_COUNT:
            self.has_unverified_jump = self.unconfirmed_temperature is not None
        return bool(self.is_heating)

    def _selects_current_mode(self, held: float, temperature: float, indoor: float, preferred: float) -> bool:
        """Return whether a change of the override from `held` to `temperature` takes the weather's mode.

        It does if the other mode would run equipment against the weather. Once the mode has lasted a day,
        every change does, except an adjustment towards `preferred` of a `held` that needs more of that mode.
        An adjustment is small, or ends nearer to its start than to `preferred`. An hour's steps add up.
        """
        sign = 1 if self.is_heating else -1
        if sign * (temperature - (preferred if math.isnan(indoor) else indoor)) < 0:
            return True
        is_reduction = sign * preferred < sign * temperature < sign * held
        start = self.previous_hour.override.temperature if self.previous_hour.override else held
        change = abs(temperature - start)
        is_adjustment = change <= _MAX_ADJUSTMENT or change < abs(temperature - preferred)
        return self.mode_hour_count >= HOUR_COUNT and not (is_reduction and is_adjustment)

    def hold_override(
        self, temperature: float, is_heating: bool, switch: Switch, indoor: float, preferred: float
    ) -> bool | None:
        """Return whether the override heats, or None if that is unknown. `is_heating` is the current mode."""
        is_from_switch, held = switch in ("heat", "cool"), self.last_call.override
        if held and held.is_from_switch:  # a position that the switch only passed through has no effect
            held = self.previous_hour.override
        if held and math.isnan(held.temperature):
            held = held._replace(temperature=temperature, is_heating=is_heating)
        if not is_from_switch and self.provisional_mode not in (None, is_heating):
            held = None
        if not held or temperature != held.temperature:
            self.provisional_mode = None if is_from_switch else is_heating
            if (
                not held
                or is_from_switch
                or held.is_interrupted
                or held.is_mode_unknown
                or self._selects_current_mode(held.temperature, temperature, indoor, preferred)
            ):
                held = Override(temperature, is_heating, is_from_switch)
        if not (self.has_unverified_jump or is_from_switch):
            self.provisional_mode = None
        held = held._replace(temperature=temperature, is_interrupted=False)
        self.last_call = self.last_call._replace(override=held)
        if is_from_switch:
            return is_heating
        return None if held.is_mode_unknown else held.is_heating

    def end_override(self, is_certain: bool) -> None:
        """Unless `is_certain`, the panel's reading is missing, so the next call may continue it."""
        if is_certain or not self.last_call.override or self.last_call.override.is_interrupted:
            self.last_call = self.last_call._replace(override=None)
            self.previous_hour = self.previous_hour._replace(override=None)
        self.last_call = self.last_call.interrupt_override()
        self.previous_hour = self.previous_hour.interrupt_override()

    def get_previous_setpoints(self) -> tuple[float, float]:
        """Return the widest (cooling, heating) of the last call and the previous hour, or NaN."""
        last, previous = self.last_call, self.previous_hour
        return float(np.fmax(last.cooling, previous.cooling)), float(np.fmin(last.heating, previous.heating))

    def get_recovery_start(self, indoor_temperature: float) -> float:
        """Return the temperature from which the heating setpoint rises in this hour."""
        was_applied = self.previous_hour.can_heat and not math.isnan(self.previous_hour.heating)
        if was_applied or math.isnan(indoor_temperature):
            return self.get_previous_setpoints()[1]
        return indoor_temperature

    def record_setpoints(self, setpoints: Setpoints, can_heat: bool) -> None:
        heating = math.nan if setpoints.heating is None else setpoints.heating
        self.last_call = CallResult(
            float(setpoints.cooling), float(heating), can_heat, self.last_call.override
        )
