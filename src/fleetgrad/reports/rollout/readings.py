"""Meters' readings, and telling measurements from the other numbers that exports contain."""

from dataclasses import dataclass, field, replace
from datetime import UTC, datetime

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS
from fleetgrad.errors import InputError

_MAX_HOUSE_KW = 50
"""A 200 A service at 240 V delivers 48 kW. Any meter may read this much."""
_MAX_PEAK_TO_MEDIAN_RATIO = 50
_MAX_METER_TO_FLEET_RATIO = 300
"""Of a meter's peak to the median meter's. A meter in Wh among others in kWh has about 1,000."""
_NEGATIVE_CODES = (-1, -9)
"""These mark a missing reading, unless the meter has other negative readings."""
_MIN_CHANGE_FRACTION = 0.9
"""A meter whose readings change this often on other days is stuck if they are equal for a day."""
_MIN_REPORTING_FRACTION = 0.05
"""Of the meters. Fewer readings in an interval may all come from wrong clocks."""
_MIN_SERIES_LENGTH = 20
"""This many readings show what kind of series a meter has."""
_MIN_RUN_LENGTH, _MIN_RUN_GAP_COUNT = 6, 18
"""Chance does not space this many readings evenly, with this many missing intervals between them."""
_MIN_LONG_INTERVAL_RATIO = 1.5
"""Fewer evenly spaced readings have longer intervals if they exceed the meter's others by this factor."""
_MIN_REGISTER_KW = 10
_MIN_IDLE_FRACTION = 0.05
"""A meter that reads 0 this often on other days, such as an air conditioner's own, may be idle for days."""
_MAX_TRUE_ZERO_HOURS = 4
"""A battery may supply a building for an event of this length."""
_MIN_BASE_LOAD_FRACTION = 0.05
"""Of a meter's median. Readings below it show that the meter can reach 0, as with solar panels."""
_CATCH_UP_QUANTILE = 0.99
"""A reading holds a gap's energy only if it exceeds its neighbours by more than this share of readings do."""


@dataclass(frozen=True)
class MeterReadings:
    names: list[str]
    starts: FloatArray
    """The Unix time of each interval, ascending."""
    interval_seconds: float
    energy_kwh: FloatArray
    """Net import, with shape (meters, intervals). NaN marks a missing reading."""
    implausible_kwh: dict[int, FloatArray] = field(default_factory=dict)
    """The readings that were replaced with NaN, by meter index."""
    ambiguous_readings: dict[int, tuple[IntArray, FloatArray]] = field(default_factory=dict)
    """The (interval indexes, kWh) of those, and of short gaps, that could be a shed load and its rebound."""

    def include_ambiguous_readings(self) -> "MeterReadings":
        energies = self.energy_kwh.copy()
        for meter_index, (interval_indexes, values) in self.ambiguous_readings.items():
            energies[meter_index, interval_indexes] = values
        return replace(self, energy_kwh=energies, ambiguous_readings={})

    def find_period(self) -> tuple[float, float]:
        """Return the start and the end of the readings, without stray ones."""
        counts = np.isfinite(self.energy_kwh).sum(axis=0, dtype=np.int32)
        starts = self.starts[counts >= _MIN_REPORTING_FRACTION * counts.max()]
        return starts[0], starts[-1] + self.interval_seconds


def _create_series_error(readings: MeterReadings, meter_index: int, problem: str) -> InputError:
    return InputError(
        f"the readings of meter={readings.names[meter_index]!r} {problem}; "
        f"expected the energy of each interval of {readings.interval_seconds:g} s"
    )


def _refuse_registers(readings: MeterReadings, maxima: FloatArray) -> None:
    seconds = readings.interval_seconds
    for index in np.flatnonzero(maxima > _MIN_REGISTER_KW * seconds / HOUR_SECONDS).tolist():
        steps = np.diff(readings.energy_kwh[index])
        rise_count, drop_count = int(np.count_nonzero(steps > 0)), int(np.count_nonzero(steps < 0))
        min_rise_count = max(_MIN_SERIES_LENGTH, 10 * drop_count)
        if not drop_count and np.nansum(steps) < maxima[index] / 10:  # a large total, in whole kWh
            min_rise_count = 3
        if rise_count >= min_rise_count:
            raise _create_series_error(readings, index, "almost only rise, like a register")


def _find_meters_with_isolated_readings(readings: MeterReadings, is_present: BoolArray) -> BoolArray:
    is_pair = is_present[:, 1:] & is_present[:, :-1] & (np.diff(readings.starts) == readings.interval_seconds)
    is_isolated = is_present[:, 1:-1] & ~(is_pair[:, 1:] | is_pair[:, :-1])
    return np.asarray(is_isolated.any(axis=1))


def _find_longer_intervals(readings: MeterReadings, meter_index: int, is_present: BoolArray) -> BoolArray:
    """Mark those of a meter's present readings that seem to span several intervals. Refuse certain ones."""
    starts, magnitudes = readings.starts[is_present], np.abs(readings.energy_kwh[meter_index, is_present])
    gap_counts = np.rint(np.diff(starts) / readings.interval_seconds) - 1
    first_indexes = np.flatnonzero(np.diff(gap_counts, prepend=np.nan))
    lengths = np.diff(first_indexes, append=len(gap_counts))
    is_certain = (lengths >= _MIN_RUN_LENGTH) & (lengths * gap_counts[first_indexes] >= _MIN_RUN_GAP_COUNT)
    is_certain |= len(starts) >= _MIN_SERIES_LENGTH and gap_counts.all()
    for start in starts[first_indexes[is_certain]].tolist():
        problem = f"have longer intervals from {datetime.fromtimestamp(start, UTC):%Y-%m-%d %H:%M} UTC"
        raise _create_series_error(readings, meter_index, problem)
    is_long, is_run = np.zeros(len(starts), np.bool_), (lengths > 1) & (gap_counts[first_indexes] > 0)
    for index, length in zip(first_indexes[is_run], lengths[is_run], strict=True):
        run = slice(index, index + length + 1)
        others = np.delete(magnitudes, run)
        is_long[run] |= len(others) > 0 and magnitudes[run].mean() > _MIN_LONG_INTERVAL_RATIO * others.mean()
    return is_long


def _find_long_runs(values: FloatArray, min_length: int) -> BoolArray:
    """Mark the runs of equal values that have `min_length` elements, or are the whole series."""
    lengths = np.diff(np.flatnonzero(np.diff(values, prepend=np.nan)), append=len(values))
    return np.repeat(lengths >= min(min_length, max(len(values), 2)), lengths)


def _find_implausible_readings(values: FloatArray, limit: float, day_length: int) -> BoolArray:
    """`values` are one meter's readings, without the missing ones. Any meter may read up to `limit`."""
    magnitudes, is_zero = np.abs(values), values == 0
    is_constant, is_high = _find_long_runs(magnitudes, day_length), magnitudes > limit
    others = values[~is_constant]
    may_idle = np.count_nonzero(others == 0) > _MIN_IDLE_FRACTION * len(others)
    may_repeat = len(others) < _MIN_SERIES_LENGTH or np.mean(np.diff(others) != 0) < _MIN_CHANGE_FRACTION
    is_implausible: BoolArray = is_constant & (is_high | np.where(is_zero, not may_idle, not may_repeat))
    # The largest value may be an error code in most of the readings.
    if is_high.any() and len(lower := magnitudes[~is_zero & (magnitudes < magnitudes.max())]):
        is_implausible |= is_high & (magnitudes > _MAX_PEAK_TO_MEDIAN_RATIO * np.median(lower))
    if values.min() in _NEGATIVE_CODES and np.ptp(values[values < 0]) == 0:
        is_implausible |= values < 0
    return is_implausible


def _find_zeros_below_base_load(values: FloatArray, day_length: int) -> BoolArray:
    """Mark the zeros of a meter that rarely has any, and whose other readings never come close to 0."""
    is_zero: BoolArray = values == 0
    others, run_count = values[~is_zero], np.count_nonzero(is_zero & np.diff(is_zero, prepend=False))
    if (
        len(others) < max(_MIN_SERIES_LENGTH, len(values) / 2)
        or not 0 < run_count <= 1 + len(values) / day_length / 3
    ):
        return np.zeros_like(is_zero)
    return is_zero & bool(np.quantile(others, 0.01) > _MIN_BASE_LOAD_FRACTION * abs(np.median(others)))


def _find_catch_up_readings(values: FloatArray, gap_counts: FloatArray) -> BoolArray:
    """Mark the readings that exceed both neighbours by over half the usual energy of the preceding gap.

    `gap_counts` has the number of missing intervals before each of `values`.
    """
    if len(values) < _MIN_SERIES_LENGTH or not gap_counts.any():
        return np.zeros(len(values), np.bool_)
    padded = np.pad(values, 1, "reflect")
    neighbours = np.maximum(padded[:-2], padded[2:])
    excess, mean = values - neighbours, np.abs(values[gap_counts == 0]).mean()
    is_catch_up: BoolArray = (gap_counts > 0) & (
        2 * excess > gap_counts * np.clip(neighbours, mean / 2, mean)
    )
    if is_catch_up.any():
        # By chance, a few of many gaps precede a high reading.
        quantile = _CATCH_UP_QUANTILE if 3 * is_catch_up.sum() >= 1 + np.count_nonzero(gap_counts) else 1
        is_catch_up &= excess > np.quantile(excess[gap_counts == 0], quantile, method="higher")
    return is_catch_up


def _find_dropouts(starts: FloatArray, values: FloatArray, seconds: float) -> BoolArray:
    """Mark the zeros that stand for missing readings, and the readings that hold a gap's energy."""
    is_zero = _find_zeros_below_base_load(values, round(DAY_SECONDS / seconds))
    is_dropout = is_zero & _find_long_runs(values, round(_MAX_TRUE_ZERO_HOURS * HOUR_SECONDS / seconds) + 1)
    indexes = np.flatnonzero(~is_zero)
    gap_counts = np.append(0, np.rint(np.diff(starts[indexes]) / seconds) - 1)
    for index in np.flatnonzero(_find_catch_up_readings(values[indexes], gap_counts)).tolist():
        is_dropout[indexes[index - 1] + 1 : indexes[index] + 1] = True
    return is_dropout


def _find_single_long_intervals(starts: FloatArray, values: FloatArray, seconds: float) -> BoolArray:
    """Mark the readings that hold the energy of the gap after them, as an hour's row among quarter-hours."""
    gap_counts = np.append(np.rint(np.diff(starts) / seconds) - 1, 0)
    return _find_catch_up_readings(values[::-1], gap_counts[::-1])[::-1]


def _find_possibly_constant_meters(energies: FloatArray, day_length: int) -> BoolArray:
    """A constant day includes four consecutive samples, which are equal or missing."""
    is_change = np.abs(np.diff(energies[:, :: day_length // 4])) > 0
    is_varying = (is_change[:, 2:] | is_change[:, 1:-1] | is_change[:, :-2]).all(axis=1)
    return np.asarray(~(is_varying & is_change.any(axis=1)))


def _find_short_gaps(is_present: BoolArray, interval_seconds: float) -> IntArray:
    """Return the indexes of one meter's missing readings that may be zeros which the export omitted."""
    max_length = round(_MAX_TRUE_ZERO_HOURS * HOUR_SECONDS / interval_seconds)
    is_long = _find_long_runs(is_present.astype(np.float64), max_length + 1)
    return np.flatnonzero(~is_present & ~is_long)


def screen_readings(readings: MeterReadings, has_only_starts: bool = False) -> MeterReadings:
    """Remove error codes, stuck readings and meters in another unit. Overwrites `readings.energy_kwh`.

    docs/savings.md lists the rules. None depends on a meter's arm.
    """
    energies, implausible_kwh = readings.energy_kwh, dict(readings.implausible_kwh)
    ambiguous_readings = dict(readings.ambiguous_readings)
    maxima, minima = np.fmax.reduce(energies, axis=1), np.fmin.reduce(energies, axis=1)
    _refuse_registers(readings, maxima)
    has_isolated_readings = _find_meters_with_isolated_readings(readings, is_present := ~np.isnan(energies))
    limit = _MAX_HOUSE_KW * readings.interval_seconds / HOUR_SECONDS
    usual_maximum = float(np.median(maxima[maxima > 0])) if (maxima > 0).any() else 0.0
    fleet_limit = max(limit, _MAX_METER_TO_FLEET_RATIO * usual_maximum)
    day_length = round(DAY_SECONDS / readings.interval_seconds)
    is_suspect = (np.fmax(maxima, -minima) > limit) | np.isin(minima, (0, *_NEGATIVE_CODES))
    is_suspect |= ~is_present.all(axis=1) | (np.diff(readings.starts) > readings.interval_seconds).any()
    is_mostly_present = is_present.mean(axis=0) > 0.5
    for meter_index in np.flatnonzero(
        is_suspect | has_isolated_readings | _find_possibly_constant_meters(energies, day_length)
    ).tolist():
        values = energies[meter_index, is_present[meter_index]]
        if not len(values):
            continue
        is_implausible = _find_implausible_readings(values, limit, day_length)
        if has_isolated_readings[meter_index]:
            is_implausible |= _find_longer_intervals(readings, meter_index, is_present[meter_index])
        is_implausible |= values.max(where=~is_implausible, initial=0) > fleet_limit
        indexes, remaining = np.flatnonzero(is_present[meter_index])[~is_implausible], values[~is_implausible]
        is_dropout = _find_dropouts(readings.starts[indexes], remaining, readings.interval_seconds)
        is_long = has_only_starts and _find_single_long_intervals(
            readings.starts[indexes], remaining, readings.interval_seconds
        )
        is_implausible[~is_implausible] = is_dropout | is_long
        gap_indexes = _find_short_gaps(is_present[meter_index], readings.interval_seconds)
        gap_indexes = gap_indexes[is_mostly_present[gap_indexes]]
        follows_zero = np.append(False, remaining[:-1] == 0) | np.isin(indexes - 1, gap_indexes)
        is_ambiguous = is_dropout & ((remaining == 0) | follows_zero)
        if np.any(is_long):  # pre-cooling, followed by zeros that the export omitted
            is_ambiguous |= is_long & np.isin(indexes + 1, gap_indexes)
        if is_ambiguous.any() or len(gap_indexes):
            known_indexes, known_kwh = ambiguous_readings.get(meter_index, (indexes[:0], remaining[:0]))
            gap_indexes = np.setdiff1d(gap_indexes, known_indexes)
            ambiguous_readings[meter_index] = (
                np.concatenate([known_indexes, indexes[is_ambiguous], gap_indexes]),
                np.concatenate([known_kwh, remaining[is_ambiguous], np.zeros(len(gap_indexes))]),
            )
        if is_implausible.any():
            implausible_kwh[meter_index] = np.append(
                values[is_implausible], implausible_kwh.get(meter_index, [])
            )
            energies[meter_index, is_present[meter_index]] = np.where(is_implausible, np.nan, values)
    return replace(readings, implausible_kwh=implausible_kwh, ambiguous_readings=ambiguous_readings)
