"""Decides whether a day can have 23 or 25 hours. The controller is not told its time zone."""

import datetime
import functools
import zoneinfo

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT

_NIGHT_HOUR_COUNT = 4
"""A clock change skips or repeats one of the hours 0 to 3."""


@functools.lru_cache(maxsize=2)
def find_day_lengths(date: datetime.date) -> frozenset[float]:
    """Return the numbers of hours that `date` has in the zones of the system's time zone database."""
    lengths = set()
    for zone in map(zoneinfo.ZoneInfo, zoneinfo.available_timezones()):
        start = datetime.datetime.combine(date, datetime.time.min, zone)
        end = datetime.datetime.combine(date, datetime.time.max, zone)
        lengths.add(round((end.timestamp() - start.timestamp()) / 3600, 1))
    return frozenset(lengths)


def contradicts_calls(hour_count: int, date: datetime.date, call_counts: FloatArray) -> bool:
    """Return whether the day's `call_counts`, by hour of the clock, show that `hour_count` is wrong.

    Firmware may not call again in a repeated hour, so that counts only if no time zone repeats one on `date`.
    """
    night, later = np.split(call_counts, [_NIGHT_HOUR_COUNT])
    if hour_count == HOUR_COUNT or not night.all():
        return False
    if hour_count < HOUR_COUNT:
        return True
    return bool(later.any() and np.ptp(night) == 0 and hour_count not in find_day_lengths(date))
