"""Decides whether a day can have 23 or 25 hours. A plain date can belong to any time zone."""

import datetime
import functools
import zoneinfo

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT

_NIGHT_HOUR_COUNT = 4
"""Most clock changes skip or repeat one of the hours 0 to 3."""
_DEFAULT_SHIFTED_HOUR = 2


def get_time_zone(date: object) -> zoneinfo.ZoneInfo | None:
    """Return the zone of an aware `datetime`. A fixed UTC offset says nothing about clock changes."""
    zone = getattr(date, "tzinfo", None)
    return zone if isinstance(zone, zoneinfo.ZoneInfo) else None


def _find_clock_changes(date: datetime.date) -> frozenset[tuple[float, int]]:
    """Return (the day's number of hours, its first shifted hour) for each possible zone that changes."""
    return _search_zones(datetime.date.fromordinal(date.toordinal()), get_time_zone(date))


@functools.lru_cache(maxsize=2)
def _search_zones(date: datetime.date, known_zone: zoneinfo.ZoneInfo | None) -> frozenset[tuple[float, int]]:
    changes, times = set(), [*map(datetime.time, range(HOUR_COUNT)), datetime.time.max.replace(fold=1)]
    for zone in [known_zone] if known_zone else map(zoneinfo.ZoneInfo, zoneinfo.available_timezones()):
        offsets = np.array([zone.utcoffset(datetime.datetime.combine(date, time)) for time in times])
        if shift := (offsets[0] - offsets[-1]) / datetime.timedelta(hours=1):
            changes.add((HOUR_COUNT + shift, int((offsets != offsets[0]).argmax())))
    return frozenset(changes)


def find_day_lengths(date: datetime.date) -> frozenset[float]:
    """Return the numbers of hours, other than 24, that `date` has in its zone, or else in any known one."""
    return frozenset(length for length, _ in _find_clock_changes(date))


def find_first_shifted_hour(hour_count: int, date: object) -> int:
    """Return the hour of the clock from which an array of `hour_count` values has another index, up to 24.

    The clock changes in the evening if it does in every zone that gives `date` that many hours.
    """
    if hour_count == HOUR_COUNT:
        return HOUR_COUNT
    changes = _find_clock_changes(date) if isinstance(date, datetime.date) else frozenset()
    first_hour = min((hour for length, hour in changes if length == hour_count), default=0)
    return first_hour if first_hour > _NIGHT_HOUR_COUNT or get_time_zone(date) else _DEFAULT_SHIFTED_HOUR


def contradicts_calls(hour_count: int, date: datetime.date, call_counts: FloatArray) -> bool:
    """Return whether the day's `call_counts`, by hour of the clock, show that `hour_count` is wrong.

    Firmware may not call again in a repeated hour, so that counts only if no time zone repeats one on `date`,
    or if the array is ambiguous because some zones repeat an hour at night and others in the evening.
    If no zone has `hour_count`, the database may be outdated, but the calls must show the change.
    """
    if hour_count == HOUR_COUNT or get_time_zone(date):
        return False
    night, later = np.split(call_counts, [_NIGHT_HOUR_COUNT])
    if hour_count not in find_day_lengths(date):
        if hour_count > HOUR_COUNT:
            return bool(later.any() and not (night.all() and np.ptp(night)))
        has_skipped_hour = (
            night[0] and np.count_nonzero(night) == len(night) - 1 and (night[-1] or later.any())
        )
        return bool(call_counts[_DEFAULT_SHIFTED_HOUR:].any() and not has_skipped_hour)
    if find_first_shifted_hour(hour_count, date) > _NIGHT_HOUR_COUNT or not night.all():
        return False
    if hour_count < HOUR_COUNT:
        return True
    shifted_hours = [hour for length, hour in _find_clock_changes(date) if length == hour_count]
    is_night_change = max(shifted_hours) <= _NIGHT_HOUR_COUNT
    return bool(later.any() and np.ptp(night) == 0 and not is_night_change)
