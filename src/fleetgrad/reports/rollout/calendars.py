"""The prices and events of the meters' intervals, from the calendars that the job has had."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.envs.buildings.calendar import (
    Calendar,
    compute_hour_starts,
    is_within_calendar,
    resample_calendar,
)


class CommittedCalendar(NamedTuple):
    config: CalendarConfig
    calendar: Calendar
    end_time: float
    """The Unix time of the update that replaced its job, or infinity."""


class ResampledCalendar(NamedTuple):
    """An array is None unless the calendars cover every interval."""

    prices: FloatArray | None
    event_fractions: FloatArray | None
    warnings: list[str]


def resample_calendars(
    calendars: Sequence[CommittedCalendar],
    starts: FloatArray,
    duration: float,
    keeps_replaced_events: bool = False,
) -> ResampledCalendar:
    """`calendars` are oldest first. A later one adds missing prices, and replaces the events of a day.

    It replaces them only if it has an event on that day, since an events file may omit past days.
    A cancellation time removes the rest of its event from every calendar.
    With `keeps_replaced_events`, it only adds events.
    A tariff without dates fills every day of its calendar, including those before it was committed.
    """
    prices, latest_prices, event_fractions, latest_fractions = np.full((4, len(starts)), np.nan)
    is_hourly = False
    for config, calendar, end_time in calendars:
        if not (is_covered := (starts < end_time) & is_within_calendar(config, starts)).any():
            continue
        new_prices, new_fractions = resample_calendar(config, calendar, starts[is_covered], duration)
        if new_prices is not None:
            latest_prices[is_covered] = new_prices
            prices = np.where(np.isnan(prices), latest_prices, prices)
        if new_fractions is not None:
            day_indexes = np.searchsorted(compute_hour_starts(config)[0], starts[is_covered], side="right")
            is_replaced = np.isnan(event_fractions)
            is_replaced[is_covered] |= np.isin(day_indexes, day_indexes[new_fractions > 0])
            latest_fractions[is_covered] = new_fractions
            kept_fractions = event_fractions if keeps_replaced_events else np.nan
            event_fractions[is_replaced] = np.fmax(latest_fractions, kept_fractions)[is_replaced]
            for event in (event for event in calendar.event_records or () if event.end < event.planned_end):
                is_cancelled = is_covered & (starts + duration > event.end) & (starts < event.planned_end)
                event_fractions[is_cancelled] = latest_fractions[is_cancelled]
        lacks_changes = calendar.price_changes is None and calendar.event_changes is None
        is_hourly |= lacks_changes and not (new_prices is None and new_fractions is None)
    warnings = []
    if is_hourly:
        warnings.append(
            "the job was stored before release 0.6.0, with whole hours only; "
            "pass --scenario if a price or an event changes within an hour"
        )
    if not np.allclose(prices, latest_prices, equal_nan=True):
        warnings.append(
            "cost uses the tariff that the job had in each interval, and a later update has other prices; "
            "pass --scenario if those are the right ones"
        )
    if not np.allclose(event_fractions, latest_fractions, equal_nan=True):
        warnings.append(
            "event_kw includes an earlier job's events on days for which a later update has none; "
            "pass --scenario if they did not take place"
        )
    return ResampledCalendar(
        None if np.isnan(prices).any() else prices,
        None if np.isnan(event_fractions).any() else event_fractions,
        warnings,
    )
