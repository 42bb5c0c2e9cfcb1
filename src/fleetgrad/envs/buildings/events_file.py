"""Reading demand-response events."""

import re
from pathlib import Path

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.columns import TIME_PATTERNS, TIME_SUFFIX, Schema
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.intervals import HOUR_SECONDS, TimeColumns
from fleetgrad.config.tables import Table, normalize_name
from fleetgrad.envs.buildings.step_function import StepFunction
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Events

_SCHEMA = Schema(
    TIME_PATTERNS
    | {
        "announced": f"(announced|announcement|notified|notification){TIME_SUFFIX}",
        "status": "(event_)?status",
    },
    (("start",), ("end",)),
    "environment.calendar.events_format",
    has_direction=False,
)
_CANCELLED_PATTERN = re.compile("cancell?ed|withdrawn", re.IGNORECASE)
_ACTIVE_PATTERN = re.compile("|active|called|completed?|confirmed|dispatched|scheduled", re.IGNORECASE)


def _drop_cancelled_events(table: Table, column: str) -> Table:
    statuses = table.columns[column]
    table = table.select_rows(i for i, text in enumerate(statuses) if not _CANCELLED_PATTERN.fullmatch(text))
    for index, text in enumerate(table.columns[column]):
        if not _ACTIVE_PATTERN.fullmatch(text):
            problem = "expected active, completed, scheduled or cancelled, or `select` in events_format"
            raise table.create_error(index, column, problem)
    return table


def read_events(config: CalendarConfig, hour_starts: FloatArray) -> tuple[Events, StepFunction, FloatArray]:
    """Return (the hours that events overlap, 1 during events by Unix time, the starts after last_day)."""
    table, roles = _SCHEMA.read_rows(Path(config.events_file), file_format := config.events_format)
    row_count = len(table.line_numbers)
    if "status" in roles and roles["status"] not in map(normalize_name, file_format.select):
        table = _drop_cancelled_events(table, roles["status"])
    times = TimeColumns(table, roles, config.time_zone, file_format)
    intervals = times.parse_intervals()
    starts, ends = intervals.starts, intervals.ends
    assert ends is not None
    is_late = starts >= hour_starts.max() + HOUR_SECONDS
    is_used = ~is_late & (ends > hour_starts.min())
    times.require_exact_starts(intervals, is_used)
    if 0 < row_count == len(starts) and not is_used.any():
        raise InputError(f"{table.path}: none of its {row_count} events lies between first_day and last_day")
    announcements = np.full(len(starts), -np.inf)  # an event without one is known at midnight
    if "announced" in roles:
        rows = [index for index, text in enumerate(table.columns[roles["announced"]]) if text]
        announced_times = TimeColumns(table.select_rows(rows), roles, config.time_zone, file_format)
        announcements[rows] = announced_times.parse_instants("announced")

    hour_starts = hour_starts[:HOUR_COUNT]  # without the last hour of a day with 25 hours
    is_active = np.zeros(hour_starts.shape, np.bool_)
    announcement_hour = np.zeros(hour_starts.shape[1])
    for index in np.flatnonzero(is_used).tolist():
        if announcements[index] > starts[index]:
            problem = f"after start={table.columns[roles['start']][index]!r}"
            raise table.create_error(index, roles["announced"], problem)
        is_covered = (starts[index] < hour_starts + HOUR_SECONDS) & (hour_starts < ends[index])
        is_active |= is_covered
        hours = np.where(is_covered.any(axis=0), (announcements[index] - hour_starts[0]) / HOUR_SECONDS, 0)
        announcement_hour = np.maximum(announcement_hour, hours)
    # A day has one announcement: the last of its events', but no later than its first event hour.
    announcement_hour = np.minimum(announcement_hour, np.where(is_active, HOURS, HOUR_COUNT).min(axis=0))
    edges = np.unique(np.maximum([-np.inf, *starts[is_used], *ends[is_used]], hour_starts.min()))
    started, ended = (np.searchsorted(np.sort(times[is_used]), edges, "right") for times in (starts, ends))
    return Events(is_active, announcement_hour), StepFunction(edges, 1.0 * (started > ended)), starts[is_late]
