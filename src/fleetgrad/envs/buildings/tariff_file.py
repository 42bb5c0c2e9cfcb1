"""Reading a tariff: dated prices, or a schedule that repeats every day or week."""

import re
from datetime import datetime
from pathlib import Path

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.columns import TIME_PATTERNS, Roles, Schema
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS, TimeColumns, load_time_zone
from fleetgrad.config.tables import Table
from fleetgrad.config.units import MAX_ASSUMED_MEDIAN, UNIT_SUFFIX, read_unit_factors
from fleetgrad.envs.buildings.step_function import StepFunction
from fleetgrad.errors import InputError

_SCHEMA = Schema(
    TIME_PATTERNS
    | {
        "price": f"(price|rate){UNIT_SUFFIX}",
        "unit": "(price_)?units?|uom",
        "currency": "currency",
        "weekday": "(week_?)?days?|days?_of_week|day_type",
    },
    (("start", "end"), ("price",)),
    "environment.calendar.tariff_format",
)
_WEEKDAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
_WEEKDAY_GROUPS = {"weekday": "mon-fri", "weekend": "sat-sun", "all": "mon-sun", "daily": "mon-sun"}
_MAX_SERIES_GAP_SECONDS = 6 * HOUR_SECONDS
"""A series of hourly or finer prices may omit repeated prices for this long."""


def _parse_weekdays(table: Table, roles: Roles) -> BoolArray:
    """Return whether each row applies on each day of the week from Monday, with shape (7, rows)."""
    applies = np.full((7, len(table.line_numbers)), "weekday" not in roles)
    for index, text in enumerate(table.columns.get(roles.get("weekday", ""), ())):
        for part in re.split(r"\s*[,;/&]\s*", text.casefold()):
            words = re.split(r"\s*[-\u2013]\s*| to ", _WEEKDAY_GROUPS.get(part.removesuffix("s"), part))
            days = [day for word in words for day, name in enumerate(_WEEKDAYS) if word in (name, name[:3])]
            if len(days) != len(words) or len(days) > 2:
                problem = "expected days of the week, such as Sat, Mon-Fri, weekdays, weekends or all"
                raise table.create_error(index, roles["weekday"], problem)
            applies[(days[0] + np.arange((days[-1] - days[0]) % 7 + 1)) % 7, index] = True
    return applies


def _format_week_time(seconds: float) -> str:
    day_index, minutes = divmod(int(seconds // 60), 24 * 60)
    return f"{_WEEKDAYS[day_index % 7].title()} {minutes // 60:02}:{minutes % 60:02}"


class _Tariff:
    def __init__(self, config: CalendarConfig) -> None:
        self._config = config
        path = Path(config.tariff_file)
        self._table, self._roles = _SCHEMA.read_rows(path, config.tariff_format)
        _SCHEMA.refuse_significant_columns(path, self._table.columns, self._roles, config.tariff_format)
        if not self._table.line_numbers:
            raise InputError(f"{config.tariff_file}: no rows below the header")
        self.times = TimeColumns(
            self._table, self._roles, config.time_zone, config.tariff_format, may_repeat=True
        )

    def _parse_prices(self, table: Table) -> FloatArray:
        columns = list(filter(None, map(self._roles.get, ("price", "unit", "currency"))))
        factors, is_assumed = read_unit_factors(table, columns, ("price_unit", self._config.price_unit))
        prices: FloatArray = factors * table.parse_numbers(columns[0])
        median = np.median(np.abs(prices[np.unique(table.line_numbers, return_index=True)[1]]))
        if is_assumed and median >= MAX_ASSUMED_MEDIAN:
            raise InputError(
                f"{table.path}: the unit of {table.headers[columns[0]]!r} is ambiguous: its median would "
                f'be {median:g} per kWh; set price_unit, such as "EUR/MWh", "cents/kWh" or "JPY/kWh"'
            )
        if (prices < 0).all() and not self._config.price_unit:
            problem = (
                "every price is negative; write costs with a positive sign, or set price_unit to confirm"
            )
            raise table.create_error(0, columns[0], problem)
        return prices

    def _create_steps(
        self, table: Table, starts: FloatArray, ends: FloatArray, hours: FloatArray
    ) -> StepFunction:
        """The rows are sorted by start, and must cover each of the hours once."""
        prices, column = self._parse_prices(table), self.times.column
        if starts[0] > hours.min():
            first_hour = "midnight of first_day" if self.times.is_dated else _format_week_time(hours.min())
            raise table.create_error(0, column, f"it begins after {first_hour}, for which no row has a price")
        covered_until = np.maximum.accumulate(ends)
        for index in np.flatnonzero((starts[1:] < covered_until[:-1]) & (np.diff(prices) != 0)).tolist():
            problem = f"line {table.line_numbers[index]} has another price for it"
            raise table.create_error(index + 1, column, problem)
        for index in np.flatnonzero(
            np.append(starts[1:], hours.max() + HOUR_SECONDS) > covered_until
        ).tolist():
            problem = "no row has a price for the time after this row's end"
            problem += "" if self.times.is_dated else f", {_format_week_time(covered_until[index])}"
            raise table.create_error(index, self._roles.get("end", column), problem)
        return StepFunction(np.maximum(starts, hours.min()), prices)

    def compute_weekly_prices(self, hour_starts: FloatArray) -> StepFunction:
        """Match by the wall clock, in seconds from Monday, so that daylight saving needs no special case."""
        zone = load_time_zone(self._config.time_zone)
        noons = [datetime.fromtimestamp(t, zone).replace(tzinfo=None) for t in hour_starts[12].tolist()]
        file_zone = self.times.get_time_zone(self.times.column, noons)
        times = np.unique(hour_starts)
        clocks = [datetime.fromtimestamp(seconds, file_zone) for seconds in times.tolist()]
        hours = np.array([(t.weekday() * 24 + t.hour) * HOUR_SECONDS + t.minute * 60.0 for t in clocks])
        applies = _parse_weekdays(self._table, self._roles)
        for day in np.flatnonzero(~applies.any(axis=1)).tolist():
            raise InputError(f"{self._table.path}: no row has {self._roles['weekday']}={_WEEKDAYS[day]}")
        days = np.arange(-1, 9)
        day_indexes, rows = np.nonzero(applies[days % 7])
        daily = self.times.parse_intervals()
        starts = days[day_indexes] * DAY_SECONDS + daily.starts[rows] % DAY_SECONDS
        ends = _find_next_starts(starts) if daily.ends is None else starts + (daily.ends - daily.starts)[rows]
        order = _sort_used_rows(starts, _overlaps_hours(starts, ends, hours))
        week = self._create_steps(self._table.select_rows(rows[order]), starts[order], ends[order], hours)
        seconds = np.union1d(0, (week.starts - hours[0]) % HOUR_SECONDS)
        return StepFunction(
            np.add.outer(times, seconds).ravel(), week.get_values(hours[:, None] + seconds).ravel()
        )

    def _refuse_missing_rows(self, table: Table, starts: FloatArray, ends: FloatArray, limit: float) -> None:
        """Without an end column, tell a series with missing rows from a list of price changes."""
        durations = np.minimum(ends, limit) - starts
        day_indexes = np.unique((starts - limit) // DAY_SECONDS, return_index=True)[1]
        usual = np.quantile(np.maximum.reduceat(durations, day_indexes), 0.5, method="lower")
        if usual > _MAX_SERIES_GAP_SECONDS or len(starts) < 4 * len(day_indexes):
            return
        is_missing = durations > max(_MAX_SERIES_GAP_SECONDS, 2 * usual)
        is_missing[-1] |= ends[-1] > limit and durations[-1] > durations[:-1].max()
        for index in np.flatnonzero(is_missing).tolist():
            problem = (
                f"rows are missing: this price would hold for {durations[index] / HOUR_SECONDS:g} hours, and "
                f"on a usual day none exceeds {usual / HOUR_SECONDS:g}; add the rows, or an `end` column"
            )
            raise table.create_error(index, self.times.column, problem)

    def compute_dated_prices(self, hour_starts: FloatArray) -> StepFunction:
        """Only the rows that affect an hour of the calendar need a valid price and an exact start."""
        intervals, column = self.times.parse_intervals(), self.times.column
        # Exports list the hour that daylight saving skips, without a price.
        has_digits = [any(map(str.isdigit, text)) for text in self._table.columns[self._roles["price"]]]
        starts = np.where(intervals.is_skipped & ~np.array(has_digits), np.inf, intervals.starts)
        ends = _find_next_starts(starts) if intervals.ends is None else intervals.ends
        is_used = _overlaps_hours(starts, ends, hour_starts)
        if not is_used.any():
            raise self._table.create_error(0, column, "no row lies between first_day and last_day")
        self.times.require_exact_starts(intervals, is_used)
        order = _sort_used_rows(starts, is_used)
        table, starts, ends = self._table.select_rows(order), starts[order], ends[order]
        if intervals.ends is None:
            if np.isinf(ends[-1]) and starts[-1] < hour_starts[0, -1]:
                raise table.create_error(-1, column, "the tariff ends before last_day")
            self._refuse_missing_rows(table, starts, ends, hour_starts.max() + HOUR_SECONDS)
        is_restricted = ~_parse_weekdays(table, self._roles).all(axis=0)
        is_long = np.minimum(ends, hour_starts.max()) - starts > DAY_SECONDS + HOUR_SECONDS
        for index in np.flatnonzero(is_restricted & is_long).tolist():
            raise table.create_error(index, self._roles["weekday"], "weekdays need starts without a date")
        return self._create_steps(table, starts, ends, hour_starts)


def _find_next_starts(starts: FloatArray) -> FloatArray:
    ordered = np.sort(starts)
    return np.append(ordered, np.inf)[np.searchsorted(ordered, starts, side="right")]


def _overlaps_hours(starts: FloatArray, ends: FloatArray, hour_starts: FloatArray) -> BoolArray:
    overlaps: BoolArray = (starts < hour_starts.max() + HOUR_SECONDS) & (ends > hour_starts.min())
    return overlaps


def _sort_used_rows(starts: FloatArray, is_used: BoolArray) -> list[int]:
    return [index for index in np.argsort(starts, kind="stable").tolist() if is_used[index]]


def read_prices(config: CalendarConfig, hour_starts: FloatArray) -> StepFunction:
    """Return the price per kWh by Unix time. A price without an end holds until the next.

    `hour_starts` has shape (25, days), and includes the last hour of a day with 25 hours.
    """
    tariff = _Tariff(config)
    compute_prices = tariff.compute_dated_prices if tariff.times.is_dated else tariff.compute_weekly_prices
    return compute_prices(hour_starts)
