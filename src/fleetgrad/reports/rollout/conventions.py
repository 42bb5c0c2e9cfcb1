"""Readings that contradict the default zone or sign of a meter file. An option in its format settles each."""

from datetime import datetime, tzinfo
from pathlib import Path

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.intervals import HOUR_SECONDS, ZONE_ADVICE, Intervals
from fleetgrad.config.tables import Table
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.readings import MeterReadings

_MIN_METER_COUNT = 3
"""Fewer meters may all lack the second of two repeated hours by chance."""
_NIGHT_HOURS = 4
"""After midnight, when no solar panel exports."""


def refuse_other_clock(
    table: Table, column: str, intervals: Intervals, seconds: float, totals: FloatArray
) -> None:
    """A clock without daylight saving has energy in the skipped hour, and one hour's in the repeated one.

    `totals` has the file's row count and total magnitude for each row of `table`.
    """
    for index in np.flatnonzero(intervals.is_skipped & (totals[1] > 0)).tolist():
        problem = f"daylight saving skips this time, but it has readings; {ZONE_ADVICE}"
        raise table.create_error(index, column, problem)
    starts, is_exact = intervals.starts, ~(intervals.is_skipped | intervals.is_repeated)
    for index in np.flatnonzero(intervals.is_repeated).tolist():
        is_near = np.abs(offsets := starts - starts[index]) <= 4 * HOUR_SECONDS
        before, after = (offsets[is_near & is_exact & (sign * offsets > 0)] for sign in (-1, 1))
        if not (len(before) and len(after)):
            continue
        usual = totals[:, is_near & is_exact].sum(axis=1) / len({*before, *after})
        # The rows between the nearest exact ones fill that time, except for at most half an hour.
        limits = usual * ((after.min() - before.max() - HOUR_SECONDS / 2) / seconds - 1)
        if usual[0] >= _MIN_METER_COUNT and (totals[:, is_near & ~is_exact].sum(axis=1) < limits).all():
            problem = f"daylight saving repeats this hour, but the meters have it only once; {ZONE_ADVICE}"
            raise table.create_error(index, column, problem)


def refuse_negative_imports(path: Path, readings: MeterReadings, time_zone: tzinfo) -> None:
    """Refuse a file in which no meter imports, or one meter exports in most of its readings at night."""
    energies = readings.energy_kwh
    if not len(indexes := np.flatnonzero(np.fmin.reduce(energies, axis=1) < 0)):
        return
    problem = "no reading is positive"
    if np.fmax.reduce(energies, axis=None) > 0:
        hours = np.array(
            [datetime.fromtimestamp(start, time_zone).hour for start in readings.starts.tolist()]
        )
        nights = energies[np.ix_(indexes, hours < _NIGHT_HOURS)]
        counts = (nights < 0).sum(axis=1)
        is_frequent = counts * readings.interval_seconds >= _NIGHT_HOURS * HOUR_SECONDS
        indexes = indexes[is_frequent & (2 * counts > np.isfinite(nights).sum(axis=1))]
        problem = f"most readings at night are negative in {len(indexes)} of {len(energies)} meters"
    if len(indexes):
        raise InputError(
            f"{path}: {problem}, as in meter={readings.names[indexes[0]]!r}. In the --format file, set "
            'import_sign = "negative" if all meters write imports so, or "positive" if these export'
        )
