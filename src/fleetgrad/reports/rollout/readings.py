"""Meters' readings, and telling measurements from the other numbers that exports contain."""

from dataclasses import dataclass, field, replace

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS
from fleetgrad.errors import InputError

_MAX_HOUSE_KW = 50
"""A 200 A service at 240 V delivers 48 kW. Any meter may read this much."""
_MAX_PEAK_TO_MEDIAN_RATIO = 50
_MIN_SERIES_LENGTH = 20
"""This many readings show what kind of series a meter has."""
_MIN_REGISTER_KW = 10
_MIN_IDLE_FRACTION = 0.05
"""A meter that reads 0 this often on other days, such as an air conditioner's own, may be idle for days."""


@dataclass(frozen=True)
class MeterReadings:
    names: list[str]
    starts: FloatArray
    """The Unix time of each interval, ascending."""
    interval_seconds: float
    energy_kwh: FloatArray
    """Net import, with shape (meters, intervals). NaN marks a missing reading."""
    implausible_kwh: dict[int, FloatArray] = field(default_factory=dict)
    """The readings that `screen_readings` replaced with NaN, by meter index."""


def _refuse_other_series(readings: MeterReadings, is_present: BoolArray, maxima: FloatArray) -> None:
    """Refuse cumulative registers, and meters with longer intervals. Either would scale a meter's energy."""
    seconds = readings.interval_seconds
    is_register = maxima > _MIN_REGISTER_KW * seconds / HOUR_SECONDS
    for index in np.flatnonzero(is_register).tolist():
        steps = np.diff(readings.energy_kwh[index])
        rise_count, drop_count = int(np.count_nonzero(steps > 0)), int(np.count_nonzero(steps < 0))
        is_register[index] = rise_count >= max(_MIN_SERIES_LENGTH, 10 * drop_count)
    is_sparse = np.zeros(len(is_present), np.bool_)
    rows = is_present[has_gaps := ~is_present.all(axis=1)]
    has_adjacent_readings = (rows[:, 1:] & rows[:, :-1] & (np.diff(readings.starts) == seconds)).any(axis=1)
    is_sparse[has_gaps] = ~has_adjacent_readings & (rows.sum(axis=1, dtype=np.int32) >= _MIN_SERIES_LENGTH)
    for is_refused, problem in (
        (is_register, "almost only rise, like a register"),
        (is_sparse, "have longer intervals than other meters"),
    ):
        for index in np.flatnonzero(is_refused).tolist():
            raise InputError(
                f"the readings of meter={readings.names[index]!r} {problem}; "
                f"expected the energy of each interval of {seconds:g} s"
            )


def _find_long_runs(values: FloatArray, min_length: int) -> BoolArray:
    """Mark the runs of equal values that have `min_length` elements, or are the whole series."""
    lengths = np.diff(np.flatnonzero(np.diff(values, prepend=np.nan)), append=len(values))
    return np.repeat(lengths >= min(min_length, max(len(values), 2)), lengths)


def screen_readings(readings: MeterReadings) -> MeterReadings:
    """Remove error codes and the zeros of meters that sent nothing. Overwrites `readings.energy_kwh`.

    A reading above a house's limit is implausible if it is far above the meter's median, or constant for a
    day. Zero is implausible if it lasts a day and is otherwise rare. No rule depends on a meter's arm.
    """
    energies, implausible_kwh = readings.energy_kwh, {}
    maxima, minima = np.fmax.reduce(energies, axis=1), np.fmin.reduce(energies, axis=1)
    _refuse_other_series(readings, is_present := np.isfinite(energies), maxima)
    limit = _MAX_HOUSE_KW * readings.interval_seconds / HOUR_SECONDS
    day_length, is_high = round(DAY_SECONDS / readings.interval_seconds), np.fmax(maxima, -minima) > limit
    for meter_index in np.flatnonzero(is_high | (minima <= 0)).tolist():
        min_run_length = min(day_length, int(np.count_nonzero(is_present[meter_index])))
        if not is_high[meter_index] and np.count_nonzero(energies[meter_index] == 0) < min_run_length:
            continue
        indexes = np.flatnonzero(~np.isnan(energies[meter_index]))
        magnitudes = np.abs(energies[meter_index, indexes])
        is_abnormal = _find_long_runs(magnitudes, day_length)
        is_zero = magnitudes == 0
        if (is_zero & ~is_abnormal).sum() > _MIN_IDLE_FRACTION * (~is_abnormal).sum():
            is_abnormal &= ~is_zero
        if not is_zero.all():
            is_abnormal |= magnitudes > _MAX_PEAK_TO_MEDIAN_RATIO * np.median(magnitudes[~is_zero])
        if len(indexes := indexes[is_abnormal & (is_zero | (magnitudes > limit))]):
            implausible_kwh[meter_index] = energies[meter_index, indexes]
            energies[meter_index, indexes] = np.nan
    return replace(readings, implausible_kwh=implausible_kwh)
