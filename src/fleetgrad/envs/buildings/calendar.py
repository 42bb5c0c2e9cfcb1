"""Recorded weather, tariff and events, resampled to 24 hours from each local midnight."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, time, timedelta
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.environment import MIN_CALENDAR_DAYS, CalendarConfig
from fleetgrad.config.intervals import HOUR_SECONDS, load_time_zone
from fleetgrad.envs.buildings.events_file import EventRecord, read_events
from fleetgrad.envs.buildings.step_function import StepFunction
from fleetgrad.envs.buildings.tariff_file import read_prices
from fleetgrad.envs.buildings.weather_file import read_weather
from fleetgrad.estimation.building_model.days import CALENDAR_STREAM, HOURS, Events, Weather
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.hashing import Keys, draw_uniform

_MIN_SUMMER_DAY_TEMPERATURE, _MIN_SUMMER_MEAN_TEMPERATURE = 10, 18  # °C


@dataclass(frozen=True)
class Calendar:
    """Arrays have one column per day. None means that no file was given."""

    day_count: int
    weather: Weather | None
    prices: FloatArray | None
    events: Events | None
    price_changes: FloatArray | None = None
    """What the hourly prices omit, from `StepFunction.extract_changes`. Releases before 0.6.0 stored none."""
    event_changes: FloatArray | None = None
    late_event_starts: FloatArray | None = None
    """The Unix times of the events after `last_day`, which training does not use."""
    event_records: list[EventRecord] | None = None
    """Only of the events that have further columns or a cancellation time. Training does not use them."""

    def to_arrays(self) -> dict[str, NDArray[Any]]:
        """Return every value as a named contiguous array, which `safetensors.numpy.save` accepts."""
        arrays: dict[str, Any] = {"day_count": np.array([self.day_count], np.int64), "prices": self.prices}
        arrays |= {"price_changes": self.price_changes, "event_changes": self.event_changes}
        arrays["late_event_starts"] = self.late_event_starts
        if self.event_records:
            arrays["event_records"] = np.frombuffer(msgspec.msgpack.encode(self.event_records), np.uint8)
        for group in (self.weather, self.events):
            arrays |= group._asdict() if group else {}
        return {name: np.ascontiguousarray(values) for name, values in arrays.items() if values is not None}

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> "Calendar":
        """Invert `to_arrays`. Reads no file."""
        records = arrays["event_records"].tobytes() if "event_records" in arrays else None
        return cls(
            int(arrays["day_count"][0]),
            Weather(*(arrays[name] for name in Weather._fields)) if "temperature" in arrays else None,
            arrays.get("prices"),
            Events(*(arrays[name] for name in Events._fields)) if "is_active" in arrays else None,
            arrays.get("price_changes"),
            arrays.get("event_changes"),
            arrays.get("late_event_starts"),
            msgspec.msgpack.decode(records, type=list[EventRecord]) if records else None,
        )

    @property
    def needs_heating(self) -> bool:
        if self.weather is None:
            return False
        means = self.weather.temperature.mean(axis=0)
        return bool(means.min() < _MIN_SUMMER_DAY_TEMPERATURE or means.mean() < _MIN_SUMMER_MEAN_TEMPERATURE)

    def list_day_indexes(self, population: Population) -> IntArray:
        """Every fifth day is held out for the evaluation population."""
        is_held_out = np.arange(1, self.day_count + 1) % MIN_CALENDAR_DAYS == 0
        return np.flatnonzero(is_held_out == (population == "evaluation"))

    def draw_day_indexes(self, population: Population, keys: Keys, offsets: IntArray | int = 0) -> IntArray:
        """Draw one of the population's days per key, and advance by `offsets` of its days."""
        choices = self.list_day_indexes(population)
        fractions = np.abs(draw_uniform(keys, 1, CALENDAR_STREAM)[0])
        indexes: IntArray = choices[((fractions * len(choices)).astype(np.intp) + offsets) % len(choices)]
        return indexes

    def select_days(self, indexes: IntArray) -> tuple[Weather | None, FloatArray | None, Events | None]:
        return (
            self.weather and Weather(*(values[:, indexes] for values in self.weather)),
            None if self.prices is None else self.prices[:, indexes],
            self.events and Events(self.events.is_active[:, indexes], self.events.announcement_hour[indexes]),
        )


def compute_hour_starts(config: CalendarConfig) -> FloatArray:
    """Return the Unix time of each hour of each episode, with shape (24, days)."""
    time_zone = load_time_zone(config.time_zone)
    midnights = [
        datetime.combine(config.first_day + timedelta(days=index), time(), time_zone).timestamp()
        for index in range((config.last_day - config.first_day).days + 1)
    ]
    hour_starts: FloatArray = np.array(midnights) + HOURS * HOUR_SECONDS
    return hour_starts


def _compute_end_time(config: CalendarConfig) -> float:
    next_day = config.last_day + timedelta(days=1)
    return datetime.combine(next_day, time(), load_time_zone(config.time_zone)).timestamp()


def is_within_calendar(config: CalendarConfig, unix_times: FloatArray) -> BoolArray:
    start_time = datetime.combine(config.first_day, time(), load_time_zone(config.time_zone)).timestamp()
    return (unix_times >= start_time) & (unix_times < _compute_end_time(config))


def resample_calendar(
    config: CalendarConfig, calendar: Calendar, starts: FloatArray, duration: float
) -> tuple[FloatArray | None, FloatArray | None]:
    """Return each interval's mean price, and its fraction within events, if the calendar covers them all."""
    hour_starts = compute_hour_starts(config)

    def compute_means(hourly_values: Any, changes: FloatArray | None) -> FloatArray | None:
        if hourly_values is None or not is_within_calendar(config, starts).all():
            return None
        return StepFunction.from_hours(hour_starts, hourly_values, changes).compute_means(starts, duration)

    return (
        compute_means(calendar.prices, calendar.price_changes),
        compute_means(calendar.events and calendar.events.is_active, calendar.event_changes),
    )


def read_calendar(config: CalendarConfig) -> Calendar:
    hour_starts = compute_hour_starts(config)
    weather = read_weather(Path(config.weather_file), hour_starts) if config.weather_file else None
    # An episode omits the last hour of a day with 25 hours, but a report needs its price and events.
    last_hours = np.append(hour_starts[0, 1:], _compute_end_time(config)) - HOUR_SECONDS
    all_hours = np.vstack([hour_starts, np.maximum(hour_starts[-1], last_hours)])
    prices = read_prices(config, all_hours) if config.tariff_file else None
    events, event_steps, late_starts, records = (
        read_events(config, all_hours) if config.events_file else (None,) * 4
    )
    return Calendar(
        hour_starts.shape[1],
        weather,
        prices.compute_means(hour_starts, HOUR_SECONDS) if prices else None,
        events,
        prices.extract_changes(hour_starts) if prices else None,
        event_steps.extract_changes(hour_starts) if event_steps else None,
        late_starts,
        records,
    )
