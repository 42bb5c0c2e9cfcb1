"""Aligns a plan of 23 or 25 hours with the clock. Only the time zone that the plan's date names can do so."""

import datetime
import zoneinfo

from fleetgrad.estimation.building_model.days import HOUR_COUNT


def find_first_shifted_hour(hour_count: int, date: object) -> int | None:
    """Return the hour of the clock from which an array of `hour_count` values has another index, up to 24.

    Return None unless `hour_count` is 24, or `date` has a `ZoneInfo` in which it has that many hours.
    A fixed UTC offset says nothing about clock changes.
    """
    if hour_count == HOUR_COUNT:
        return HOUR_COUNT
    if not (isinstance(date, datetime.datetime) and isinstance(date.tzinfo, zoneinfo.ZoneInfo)):
        return None
    times = [*map(datetime.time, range(HOUR_COUNT)), datetime.time.max.replace(fold=1)]
    offsets = [date.tzinfo.utcoffset(datetime.datetime.combine(date, time)) for time in times]
    assert offsets[0] is not None
    if offsets[0] - datetime.timedelta(hours=hour_count - HOUR_COUNT) != offsets[-1]:
        return None
    return next(hour for hour, offset in enumerate(offsets) if offset != offsets[0])
