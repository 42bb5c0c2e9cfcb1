"""Reading demand-response events."""

import re
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.columns import Roles
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.intervals import HOUR_SECONDS, TimeColumns
from fleetgrad.config.switches import FALSE
from fleetgrad.config.tables import Table
from fleetgrad.envs.buildings.event_rows import read_event_rows, refuse_revisions
from fleetgrad.envs.buildings.step_function import StepFunction
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Events


class EventRecord(NamedTuple):
    """What a report needs from an event's row. Times are Unix times."""

    start: float
    end: float
    """A cancellation moves it forward, at most to `start`."""
    planned_end: float
    cells: dict[str, str]
    """Of each column without a role, since any of them may name a label of the devices."""


def _refuse_skipped_times(
    table: Table, roles: Roles, config: CalendarConfig, hour_starts: FloatArray
) -> None:
    """A row without an event also shows that the file has another clock. Its times need not be valid."""
    if config.events_format.time_zone or not table.line_numbers:
        return
    try:
        times = TimeColumns(table, roles, config.time_zone, config.events_format)
        intervals = times.parse_intervals()
    except InputError:
        if (row_count := len(table.line_numbers)) > 1:  # bisect, so that only the invalid rows are skipped
            for indexes in (range(row_count // 2), range(row_count // 2, row_count)):
                _refuse_skipped_times(table.select_rows(list(indexes)), roles, config, hour_starts)
        return
    is_used = (hour_starts.min() <= intervals.starts) & (intervals.starts <= hour_starts.max())
    times.require_exact_starts(intervals, intervals.is_skipped & is_used)


def read_events(
    config: CalendarConfig, hour_starts: FloatArray
) -> tuple[Events, StepFunction, FloatArray, list[EventRecord]]:
    """Return (hours that events overlap, 1 during events by Unix time, starts after last_day, records)."""
    table, roles, cancelled_table = read_event_rows(
        Path(config.events_file), file_format := config.events_format
    )

    def parse_optional_times(role: str, default: float) -> FloatArray:
        values, texts = np.full(len(table.line_numbers), default), table.columns.get(roles.get(role, ""), ())
        if rows := [index for index, text in enumerate(texts) if not re.fullmatch(f"(?i)|{FALSE}", text)]:
            times = TimeColumns(table.select_rows(rows), roles, config.time_zone, file_format)
            values[rows] = times.parse_instants(role)
        return values

    times = TimeColumns(table, roles, config.time_zone, file_format)
    intervals = times.parse_intervals()
    starts, ends = intervals.starts, intervals.ends
    assert ends is not None
    refuse_revisions(table, roles, file_format, starts, ends)
    is_late = starts >= hour_starts.max() + HOUR_SECONDS
    is_used = ~is_late & (ends > hour_starts.min())
    times.require_exact_starts(intervals, is_used)
    _refuse_skipped_times(cancelled_table, roles, config, hour_starts)
    if len(starts) and not cancelled_table.line_numbers and not is_used.any():
        raise InputError(
            f"{table.path}: none of its {len(starts)} events lies between first_day and last_day"
        )
    announcements = parse_optional_times("announced", -np.inf)  # an event without one is known at midnight
    planned_ends, ends = ends, np.clip(parse_optional_times("cancelled", np.inf), starts, ends)
    other_columns = {name: texts for name, texts in table.columns.items() if name not in roles.values()}
    records = [
        EventRecord(
            float(starts[i]),
            float(ends[i]),
            float(planned_ends[i]),
            {n: t[i] for n, t in other_columns.items()},
        )
        for i in np.flatnonzero(is_used & (bool(other_columns) | (ends < planned_ends))).tolist()
    ]
    is_used, is_late = is_used & (starts < ends), is_late & (starts < ends)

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
    steps = StepFunction(edges, 1.0 * (started > ended))
    return Events(is_active, announcement_hour), steps, starts[is_late], records
