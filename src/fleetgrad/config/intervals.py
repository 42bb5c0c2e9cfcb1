"""The start and end of each row of a price, event or meter export."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, time, timedelta, timezone, tzinfo
from itertools import takewhile
from statistics import multimode
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config import cells
from fleetgrad.config.columns import TIME_PATTERNS, Roles
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.tables import Table, Value
from fleetgrad.config.zones import ZONE_WORD, find_header_zones, find_outside_zones, has_zone_name, is_in_zone
from fleetgrad.errors import InputError

HOUR_SECONDS = 3600
DAY_SECONDS = 24 * HOUR_SECONDS
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
ZONE_ADVICE = 'set `time_zone` in the file\'s format, such as "UTC", or "Etc/GMT+5" for UTC-05:00 all year'
_ZONE_LABEL = rf"\s*[(\[]?(?<![a-z])({ZONE_WORD}|[a-z]+/[a-z_/]+)[)\]]?"
_LABELLED_TIME = re.compile(rf"(.*?){_ZONE_LABEL}", re.IGNORECASE)
_DATED_TIME = (
    r"\d+[-/.]\d+[-/.]\d+[ T]\d\d?:\d\d(?::\d\d)?(?: ?[AP]M)?"
    rf"(?:Z|[+-]\d\d:\d\d| ?\(?(?:UTC|GMT)[+-]\d\d?(?::\d\d)?\)?)?(?:{_ZONE_LABEL})?"
)
_TWELVE_HOUR_TIME = re.compile(r"(^|[ T])(0?[1-9]|1[012])(:\d\d){1,2}$")
_UNAMBIGUOUS_RANGES = [
    re.compile(rf"(?i)(?P<start>{side})\s*(?:[-\u2013/]|to)\s*(?P<end>{side})")
    for side in (_DATED_TIME, r"\d\d?:\d\d")
]


def load_time_zone(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InputError(f"time_zone={name!r}: expected a name such as America/Denver") from error


def _convert_to_seconds(values: list[datetime], time_zone: tzinfo) -> FloatArray:
    """Return Unix times with shape (2, rows): by the UTC offset before, and after, a change of the clocks."""
    return np.array(
        [[v.replace(tzinfo=v.tzinfo or time_zone, fold=fold).timestamp() for v in values] for fold in (0, 1)]
    )


def _resolve_repeated_times(first: FloatArray, second: FloatArray) -> tuple[FloatArray, BoolArray]:
    """Return (Unix times, which are ambiguous). A repeated time must appear twice, in chronological order."""
    times, is_ambiguous = first.copy(), first < second
    if (np.diff(first[first == second]) >= 0).all():
        for value in set(first[is_ambiguous].tolist()):
            if len(indexes := np.flatnonzero(is_ambiguous & (first == value))) == 2:
                times[indexes[1]], is_ambiguous[indexes] = second[indexes[1]], False
    return times, is_ambiguous


def find_mode(values: FloatArray) -> float:
    """Return the smallest of the most frequent values, or infinity if there are none."""
    return float(min(multimode(values.tolist()), default=np.inf))


def _round_inclusive_ends(ends: FloatArray) -> FloatArray:
    """Exports write the end 16:00 also as 15:59 or 15:59:59."""
    shortfalls = -ends % 300
    rounded: FloatArray = ends + shortfalls * ((shortfalls == 60) | (shortfalls <= 1))
    return rounded


@dataclass(frozen=True)
class Intervals:
    """Unix times, by row."""

    starts: FloatArray
    ends: FloatArray | None
    is_skipped: BoolArray
    """The start is a local time that daylight saving skips."""
    is_repeated: BoolArray
    """The row depends on a local time that daylight saving repeats."""
    is_ambiguous: BoolArray
    """The start is repeated, and the row order does not resolve it."""


def refuse_ending_title(table: Table, roles: Roles, file_format: FileFormat) -> None:
    """Refuse a start column whose times a title or footer describes as ends, unless the format names it."""
    text = f"{table.title}\n{table.footer}".lower()
    has_ends = re.search(r"(?<!not )(?<!\d\d )\b(hour|interval)s?.?ending", text) and "beginning" not in text
    if has_ends and "start" not in file_format.columns:
        raise InputError(
            f"{table.path}: a title or footer says that each time ends its interval, but {roles['start']} "
            "would be read as its start; set `columns` to give that column the role `start` or `end`"
        )


class TimeColumns:
    """Reads the roles start, end, date and end_date. With `may_repeat`, dates are optional."""

    def __init__(
        self, table: Table, roles: Roles, time_zone: str, file_format: FileFormat, may_repeat: bool = False
    ) -> None:
        self._table, self._roles, self._format = table, dict(roles), file_format
        self._time_zone = load_time_zone(file_format.time_zone or time_zone)
        self._outside_zones = find_outside_zones(table.title, table.footer)
        if "end" not in roles:
            refuse_ending_title(table, roles, file_format)
        self.column = roles.get("start") or roles["end"]
        """The column that identifies a row's time in messages."""
        self._texts = {role: table.columns[name] for role, name in roles.items() if name in table.columns}
        for pattern in _UNAMBIGUOUS_RANGES if "end" not in roles else ():
            if any(map(pattern.fullmatch, self._texts["start"][:1])):
                ranges = list(takewhile(bool, map(pattern.fullmatch, self._texts["start"])))
                if len(ranges) < len(table.line_numbers):
                    raise table.create_error(
                        len(ranges), self.column, "expected a range, as in the first row"
                    )
                self._roles["end"] = self.column
                self._texts |= {role: [match[role] for match in ranges if match] for role in ("start", "end")}
        for role in self._roles.keys() & {"start", "end"}:
            if "hour" in self._roles[role]:
                self._texts[role] = [re.sub(r"^(\d\d?)$", r"\1:00", text) for text in self._texts[role]]
        first_texts = self._texts["start" if "start" in roles else "end"][:1]
        is_daily = may_repeat and all(map(cells.TIME_OF_DAY_PATTERN.fullmatch, first_texts))
        self.is_dated = "date" in roles or not is_daily
        if "end_date" in roles and not ("end" in roles and self.is_dated):
            raise InputError(f"{table.path}: {roles['end_date']} needs an `end` column, and a dated start")

    def _parse_cells(self, role: str, parse: Callable[[list[str]], list[Value]]) -> list[Value]:
        return self._table.parse_column(self._roles[role], lambda _: parse(self._texts[role]))

    def _has_times_of_day(self, role: str) -> bool:
        return any(map(cells.TIME_OF_DAY_PATTERN.fullmatch, self._texts[role]))

    def get_time_zone(self, column: str, values: list[datetime]) -> tzinfo:
        """Return the zone of a column's naive `values`. UTC in its header is applied.

        Any other zone must match: that of its header, or else of the title and the other time columns.
        """
        headers = self._table.headers
        zones = find_header_zones(headers[column])
        if re.search(r"(utc|gmt)(?!_?\d)(_|$)", column) and all(is_in_zone(_EPOCH, zone) for zone in zones):
            return UTC
        if self._format.time_zone:
            return self._time_zone
        if not zones:
            names = [name for role, name in self._roles.items() if role in TIME_PATTERNS]
            other_zones = [find_header_zones(headers[name]) for name in names if "local" not in column]
            zones = self._outside_zones.union(*other_zones)
        for value in (value for value in values if zones and value.tzinfo is None):
            for zone in sorted(z for z in zones if not is_in_zone(value.replace(tzinfo=self._time_zone), z)):
                raise InputError(
                    f"{self._table.path}: a title, footer or header names the zone {'/'.join(zone).lower()}, "
                    f"but {column} would be read in {self._time_zone.tzname(value)}; {ZONE_ADVICE}"
                )
        return self._time_zone

    def _parse_labelled_times(self, texts: list[str]) -> list[datetime]:
        """A label such as (CEST) gives its offset in the file's zone, at or just before its time."""
        matches = [_LABELLED_TIME.fullmatch(text) if not text[-1:].isdigit() else None for text in texts]
        labels = {index: match[2] for index, match in enumerate(matches) if match}
        texts = [match[1] if match else text for match, text in zip(matches, texts, strict=True)]
        values = cells.parse_datetimes(texts, self._time_zone, self._format.is_day_first)
        is_settled = self._format.time_zone and len(set(labels.values())) == 1
        for index, label in ((index, label) for index, label in labels.items() if not values[index].tzinfo):
            local = values[index].replace(tzinfo=UTC if label.upper() in ("UTC", "GMT") else self._time_zone)
            times = (local, local.replace(fold=1), local - timedelta(seconds=1))
            offsets = {value.utcoffset() or timedelta() for value in times if has_zone_name(value, label)}
            if len(offsets) == 1:
                values[index] = local.replace(tzinfo=timezone(offsets.pop()))
            elif not offsets and not is_settled:
                problem = (
                    f"the abbreviation {label} is ambiguous, and {self._time_zone} has {local.tzname()} then"
                )
                raise cells.CellError(index, f"{problem}; {ZONE_ADVICE}")
        return values

    def _refuse_partial_offsets(self, role: str, values: list[datetime], others: list[datetime]) -> None:
        """A UTC offset in another cell of the row may or may not apply to a naive value."""
        zone = self.get_time_zone(self._roles[role], [])
        for index, (value, other) in enumerate(zip(values, others, strict=True)):
            if other.tzinfo and not value.tzinfo and other.astimezone(zone).utcoffset() != other.utcoffset():
                problem = (
                    f"another time of this row has the UTC offset {other:%z}; write it in both or neither"
                )
                raise self._table.create_error(index, self._roles[role], problem)

    def _refuse_partial_meridiems(self) -> None:
        """In `4:00,7:00 PM`, the PM may apply to both times."""
        for role, other_role in (("start", "end"), ("end", "start")):
            for index, (text, other) in enumerate(
                zip(self._texts[role], self._texts[other_role], strict=True)
            ):
                if _TWELVE_HOUR_TIME.search(text) and cells.MERIDIEM_PATTERN.search(other):
                    raise self._table.create_error(index, self._roles[role], f"add AM or PM, as in {other!r}")

    def _parse_datetimes(self, role: str, date_role: str = "") -> list[datetime]:
        """A file without dates has its times on the first day of Unix time."""
        if not self.is_dated:
            return [_EPOCH + value for value in self._parse_cells(role, cells.parse_times_of_day)]
        days = self._parse_datetimes(date_role) if date_role in self._roles else []
        if days and self._has_times_of_day(role):
            times = self._parse_cells(role, cells.parse_times_of_day)
            values = [datetime.combine(day, time()) + value for day, value in zip(days, times, strict=True)]
            self._refuse_partial_offsets(role, values, days)
            for row in range(1, len(values)) if "start" not in self._roles else ():
                for index, neighbour in ((row, row - 1), (row - 1, row)):  # oldest or newest first
                    if values[index] == days[neighbour] and values[neighbour].hour == 23:
                        raise self._table.create_error(index, self.column, "write the end of a day as 24:00")
            return values
        values = self._parse_cells(role, self._parse_labelled_times)
        for index, (day, value) in enumerate(zip(days, values, strict=False)):
            if day != datetime.combine(value, time()):
                problem = f"expected only the date of {self._roles[role]}={self._texts[role][index]!r}"
                raise self._table.create_error(index, self._roles[date_role], problem)
        return values

    def parse_instants(self, role: str) -> FloatArray:
        values = self._parse_datetimes(role)
        seconds: FloatArray = _convert_to_seconds(values, self.get_time_zone(self._roles[role], values))[0]
        return seconds

    def _refuse_hour_ending_starts(self, times: list[time]) -> None:
        midnights = [index for index, value in enumerate(times) if value == time()]
        texts = self._texts["start"]
        is_day_rotated = not self.is_dated and len(times) >= 24 and midnights == [len(times) - 1]
        if "end" not in self._roles and midnights:
            has_only_24 = all(cells.END_OF_DAY_PATTERN.search(texts[index]) for index in midnights)
            if has_only_24 or (is_day_rotated and times[0] < times[1]):
                problem = "the day ends with this row, so the times are hour-ending; name the column `end`"
                raise self._table.create_error(midnights[0], self.column, problem)

    def _parse_ends(self, starts: list[datetime]) -> list[datetime]:
        if "end_date" in self._roles or (self.is_dated and not self._has_times_of_day("end")):
            return self._parse_datetimes("end", "end_date")
        ends = []
        for start, value in zip(starts, self._parse_cells("end", cells.parse_times_of_day), strict=True):
            end = datetime.combine(start, time(), start.tzinfo) + value
            is_next_day = not value or start - end >= timedelta(hours=12 * self.is_dated)
            ends.append(end + timedelta(days=is_next_day))
        return ends

    def parse_intervals(self) -> Intervals:
        if "start" in self._roles:
            values, duration = self._parse_datetimes("start", "date"), 0.0
            self._refuse_hour_ending_starts([value.time() for value in values])
            end_values = self._parse_ends(values) if "end" in self._roles else None
            if end_values:
                self._refuse_partial_meridiems()
                self._refuse_partial_offsets("start", values, end_values)
                self._refuse_partial_offsets("end", end_values, values)
        else:
            end_values = self._parse_datetimes("end", "end_date" if "end_date" in self._roles else "date")
            seconds = _convert_to_seconds(end_values, UTC)[0]
            shortfalls = (_round_inclusive_ends(seconds) - seconds).tolist()
            end_values = [end + timedelta(seconds=s) for end, s in zip(end_values, shortfalls, strict=True)]
            if np.isinf(duration := find_mode(np.diff(np.unique(_convert_to_seconds(end_values, UTC))))):
                raise InputError(f"{self._table.path}: one end gives no duration; add a `start` column")
            values = [value - timedelta(seconds=duration) for value in end_values]
        first, second = _convert_to_seconds(values, self.get_time_zone(self.column, values))
        starts, is_ambiguous = _resolve_repeated_times(first, second)
        is_skipped, is_repeated = first > second, first < second
        if end_values is None:
            return Intervals(starts, None, is_skipped, is_repeated, is_ambiguous)
        early, late = _convert_to_seconds(end_values, self.get_time_zone(self._roles["end"], end_values))
        if duration:
            # An end at a clock change is written by the clock before or after it: 02:00 or 03:00 in spring.
            ends, is_unresolved = _resolve_repeated_times(early, late)
            _, indexes, counts = np.unique(ends, return_inverse=True, return_counts=True)
            is_exact = (early <= late) & ~is_unresolved & (counts[indexes] == 1)
            starts = np.where(is_exact, ends - duration, starts)
            is_skipped, is_ambiguous = is_skipped & ~is_exact, is_ambiguous & ~is_exact
        ends = np.where(early > starts, early, late)
        # The first of two rows 02:00 to 03:00 ends when the clocks go back, not an hour later.
        ends -= (second - first) * (is_repeated & (starts == first) & (early == late))
        is_boundary = np.isin(ends % HOUR_SECONDS, starts % HOUR_SECONDS)  # so it is not an inclusive end
        ends = starts + duration if duration else np.where(is_boundary, ends, _round_inclusive_ends(ends))
        is_end_ambiguous = (early < late) & ((duration > 0) | (ends <= starts))
        for index in np.flatnonzero((ends <= starts) & (first <= second) & ~is_end_ambiguous).tolist():
            problem = f"not after start={self._texts['start'][index]!r}"
            raise self._table.create_error(index, self._roles["end"], problem)
        is_repeated |= is_end_ambiguous
        return Intervals(starts, ends, is_skipped, is_repeated, is_ambiguous | (ends <= starts))

    def require_exact_starts(self, intervals: Intervals, is_used: BoolArray) -> None:
        for index in np.flatnonzero((intervals.is_skipped | intervals.is_ambiguous) & is_used).tolist():
            problem = f"it occurs twice in {self._time_zone}; list both, oldest first, or add UTC offsets"
            if intervals.is_skipped[index]:
                problem = f"daylight saving skips this time in {self._time_zone}"
            raise self._table.create_error(index, self.column, f"{problem}. For another zone, {ZONE_ADVICE}")
