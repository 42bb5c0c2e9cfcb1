"""Recorded weather, tariff and events, resampled to 24 hours from each local midnight."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, time, timedelta, timezone
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np
from numpy.typing import NDArray

from fleetgrad.arrays import FloatArray
from fleetgrad.config.cells import TIME_OF_DAY_PATTERN
from fleetgrad.config.environment import MIN_CALENDAR_DAYS, CalendarConfig
from fleetgrad.config.tables import Table, read_table
from fleetgrad.envs.buildings.days import CALENDAR_STREAM, HOUR_COUNT, HOURS, Events, Weather
from fleetgrad.envs.hashing import Keys, draw_uniform
from fleetgrad.envs.task import Population
from fleetgrad.errors import InputError

HOUR_SECONDS = 3600
_EPW_HEADER_LINES = 8
# The EPW format marks missing values with 99.9 °C and 9999 Wh/m².
_EPW_RANGES = {"temp_air": (-70, 70), "ghi": (0, 2000)}


@dataclass(frozen=True)
class Calendar:
    """Arrays have one column per day. None means that no file was given."""

    day_count: int
    weather: Weather | None
    prices: FloatArray | None
    events: Events | None

    def to_arrays(self) -> dict[str, NDArray[Any]]:
        """Return every value as a named contiguous array, which `safetensors.numpy.save` accepts."""
        arrays: dict[str, Any] = {"day_count": np.array([self.day_count], np.int64), "prices": self.prices}
        for group in (self.weather, self.events):
            arrays |= group._asdict() if group else {}
        return {name: np.ascontiguousarray(values) for name, values in arrays.items() if values is not None}

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> "Calendar":
        """Invert `to_arrays`. Reads no file."""
        return cls(
            int(arrays["day_count"][0]),
            Weather(*(arrays[name] for name in Weather._fields)) if "temperature" in arrays else None,
            arrays.get("prices"),
            Events(*(arrays[name] for name in Events._fields)) if "is_active" in arrays else None,
        )

    def draw_days(
        self, population: Population, episode_keys: Keys
    ) -> tuple[Weather | None, FloatArray | None, Events | None]:
        """Draw one day per key. Every fifth day is held out for the evaluation population."""
        is_held_out = np.arange(1, self.day_count + 1) % MIN_CALENDAR_DAYS == 0
        choices = np.flatnonzero(is_held_out == (population == "evaluation"))
        fractions = np.abs(draw_uniform(episode_keys, 1, CALENDAR_STREAM)[0])
        indexes = choices[(fractions * len(choices)).astype(np.intp) % len(choices)]
        return (
            self.weather and Weather(*(values[:, indexes] for values in self.weather)),
            None if self.prices is None else self.prices[:, indexes],
            self.events and Events(self.events.is_active[:, indexes], self.events.announcement_hour[indexes]),
        )


def _parse_seconds(table: Table, column: str, time_zone: ZoneInfo) -> FloatArray:
    return np.array([value.timestamp() for value in table.parse_timestamps(column, time_zone)])


def read_weather(path: Path, hour_starts: FloatArray) -> Weather:
    """Read an EPW file. Its rows match by month, day and standard time, since a typical year mixes years."""
    try:
        from pvlib.iotools import read_epw
    except ImportError as error:
        raise InputError(f"weather_file={path} needs pvlib: pip install 'fleetgrad[weather]'") from error
    try:
        # pvlib would download a name that starts with "http", so it gets an open file.
        with path.open(encoding="latin-1") as file:
            frame, metadata = read_epw(file)
        values = frame[list(_EPW_RANGES)].to_numpy(np.float64)
        standard_time = timezone(timedelta(hours=metadata["TZ"]))
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise InputError(f"{path}: cannot read it as EPW weather: {error}") from error
    row_indexes = {
        key: index for index, key in enumerate(zip(frame.month, frame.day, frame.hour, strict=True))
    }

    def find_row(seconds: float) -> int:
        moment = datetime.fromtimestamp(seconds, standard_time)
        key = (moment.month, moment.day, moment.hour + 1)
        if key not in row_indexes and key[:2] == (2, 29):
            key = (2, 28, key[2])
        if key not in row_indexes:
            raise InputError(f"{path}: no row for month={key[0]}, day={key[1]}, hour={key[2]}")
        index = row_indexes[key]
        for (name, (low, high)), value in zip(_EPW_RANGES.items(), values[index], strict=True):
            if not low <= value <= high:
                line_number = index + _EPW_HEADER_LINES + 1
                raise InputError(f"{path}, line {line_number}, {name}={value}: expected {low} to {high}")
        return index

    selected = values[np.vectorize(find_row)(hour_starts + HOUR_SECONDS / 2)]
    return Weather(selected[..., 0], selected[..., 1] / 1000)


def _repeat_daily(times: list[time], time_zone: ZoneInfo, hour_starts: FloatArray) -> FloatArray:
    """Return `times` on each day in turn, from the day before the first to the day after the last."""
    first_day = datetime.fromtimestamp(hour_starts[0, 0], time_zone).date()
    days = [first_day + timedelta(days=offset) for offset in range(-1, hour_starts.shape[1] + 1)]
    return np.array([datetime.combine(day, value, time_zone).timestamp() for day in days for value in times])


def read_prices(path: Path, time_zone: ZoneInfo, hour_starts: FloatArray) -> FloatArray:
    """Return each hour's time-weighted mean price. A price holds from its start until the next start.

    If the starts are times of day without a date, the tariff repeats daily.
    """
    table = read_table(path, ["start", "price"])
    if not table.line_numbers:
        raise InputError(f"{path}: no rows below the header")
    if TIME_OF_DAY_PATTERN.fullmatch(table.columns["start"][0]):
        starts = _repeat_daily(table.parse_times_of_day("start"), time_zone, hour_starts)
    else:
        starts = _parse_seconds(table, "start", time_zone)
    order = np.argsort(starts, kind="stable") % len(table.line_numbers)
    starts, prices = np.sort(starts), np.array(table.parse_numbers("price"))[order]
    for index in np.flatnonzero((np.diff(starts) == 0) & (np.diff(prices) != 0)):
        line_number = table.line_numbers[order[index]]
        raise table.create_error(order[index + 1], "start", f"line {line_number} has another price for it")
    if starts[0] > hour_starts[0, 0]:
        raise table.create_error(order[0], "start", "the tariff begins after midnight of first_day")
    if starts[-1] < hour_starts[0, -1]:
        raise table.create_error(order[-1], "start", "the tariff ends before last_day")
    edges = np.append(starts, max(starts[-1], hour_starts[-1, -1]) + HOUR_SECONDS)
    integral = np.append(0, np.cumsum(prices * np.diff(edges)))
    totals = np.interp(hour_starts + HOUR_SECONDS, edges, integral) - np.interp(hour_starts, edges, integral)
    # Rounding removes the cancellation error, so that equal prices compare equal.
    hourly_prices: FloatArray = np.round(totals / HOUR_SECONDS, 9)
    return hourly_prices


def read_events(path: Path, time_zone: ZoneInfo, hour_starts: FloatArray) -> Events:
    """Mark each hour that an event overlaps. Without an `announced` column, events are known at midnight."""
    table = read_table(path, ["start", "end"])
    starts, ends = (_parse_seconds(table, column, time_zone) for column in ("start", "end"))
    announcements = (
        _parse_seconds(table, "announced", time_zone)
        if "announced" in table.columns
        else np.full(len(starts), -np.inf)
    )
    is_active = np.zeros(hour_starts.shape, np.bool_)
    announcement_hour = np.zeros(hour_starts.shape[1])
    for index, (start, end, announced) in enumerate(zip(starts, ends, announcements, strict=True)):
        if end <= start:
            raise table.create_error(index, "end", f"not after start={table.columns['start'][index]!r}")
        if announced > start:
            raise table.create_error(index, "announced", f"after start={table.columns['start'][index]!r}")
        is_covered = (start < hour_starts + HOUR_SECONDS) & (hour_starts < end)
        is_active |= is_covered
        hours = np.where(is_covered.any(axis=0), (announced - hour_starts[0]) / HOUR_SECONDS, 0)
        announcement_hour = np.maximum(announcement_hour, hours)
    if len(starts) and not is_active.any():
        raise InputError(f"{path}: none of its {len(starts)} events lies between first_day and last_day")
    # A day has one announcement: the last of its events', but no later than its first event hour.
    return Events(
        is_active, np.minimum(announcement_hour, np.where(is_active, HOURS, HOUR_COUNT).min(axis=0))
    )


def read_calendar(config: CalendarConfig) -> Calendar:
    try:
        time_zone = ZoneInfo(config.time_zone)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InputError(f"time_zone={config.time_zone!r}: expected a name such as America/Denver") from error
    day_count = (config.last_day - config.first_day).days + 1
    midnights = [
        datetime.combine(config.first_day + timedelta(days=index), time(), time_zone)
        for index in range(day_count)
    ]
    hour_starts = np.array([midnight.timestamp() for midnight in midnights]) + HOURS * HOUR_SECONDS
    return Calendar(
        day_count,
        read_weather(Path(config.weather_file), hour_starts) if config.weather_file else None,
        read_prices(Path(config.tariff_file), time_zone, hour_starts) if config.tariff_file else None,
        read_events(Path(config.events_file), time_zone, hour_starts) if config.events_file else None,
    )
