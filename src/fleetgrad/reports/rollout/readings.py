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


def _refuse_other_series(readings: MeterReadings) -> None:
    """Refuse cumulative registers, and meters with longer intervals. Either would scale a meter's energy."""
    energies, seconds = readings.energy_kwh, readings.interval_seconds
    steps = np.diff(energies)
    rise_counts, drop_counts = (is_step.sum(axis=1, dtype=np.int32) for is_step in (steps > 0, steps < 0))
    is_rising = (rise_counts >= _MIN_SERIES_LENGTH) & (rise_counts >= 10 * drop_counts)
    is_high = (energies > _MIN_REGISTER_KW * seconds / HOUR_SECONDS).any(axis=1)
    is_sparse = (np.isnan(steps) | (np.diff(readings.starts) != seconds)).all(axis=1)
    is_sparse[is_sparse] = np.isfinite(energies[is_sparse]).sum(axis=1) >= _MIN_SERIES_LENGTH
    for is_refused, problem in (
        (is_rising & is_high, "almost only rise, like a register"),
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
    _refuse_other_series(readings)
    energies, implausible_kwh = readings.energy_kwh, {}
    limit = _MAX_HOUSE_KW * readings.interval_seconds / HOUR_SECONDS
    is_suspect = (np.abs(energies) > limit) | (energies == 0)
    for meter_index in np.flatnonzero(is_suspect.any(axis=1)).tolist():
        indexes = np.flatnonzero(~np.isnan(energies[meter_index]))
        magnitudes = np.abs(energies[meter_index, indexes])
        is_abnormal = _find_long_runs(magnitudes, round(DAY_SECONDS / readings.interval_seconds))
        is_zero = magnitudes == 0
        if (is_zero & ~is_abnormal).sum() > _MIN_IDLE_FRACTION * (~is_abnormal).sum():
            is_abnormal &= ~is_zero
        if not is_zero.all():
            is_abnormal |= magnitudes > _MAX_PEAK_TO_MEDIAN_RATIO * np.median(magnitudes[~is_zero])
        if len(indexes := indexes[is_abnormal & is_suspect[meter_index, indexes]]):
            implausible_kwh[meter_index] = energies[meter_index, indexes]
            energies[meter_index, indexes] = np.nan
    return replace(readings, implausible_kwh=implausible_kwh)
