"""Cost, energy, event power and fleet peak of the acting group against the control group."""

from dataclasses import dataclass
from datetime import datetime, tzinfo

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.arms import Experiment
from fleetgrad.reports.rollout.estimates import estimate_arm_means, subtract_estimates
from fleetgrad.reports.rollout.meter_file import MeterReadings
from fleetgrad.reports.statistics import Estimate

MIN_ARM_METER_COUNT = 10
_MIN_PRESENT_FRACTION = 0.9
_HOURS = np.arange(24)


@dataclass(frozen=True)
class Effect:
    acting: Estimate
    control: Estimate
    difference: Estimate
    """Acting minus control: below 0 is a saving."""

    def describe_direction(self) -> str:
        return (
            "lower" if self.difference.high < 0 else "higher" if self.difference.low > 0 else "inconclusive"
        )


@dataclass(frozen=True)
class RolloutReport:
    start: datetime
    end: datetime
    acting_count: int
    control_count: int
    unassigned_count: int
    """Meters that are not enrolled, or had no random arm for the whole period."""
    incomplete_count: int
    """Meters left out because they lack more than a tenth of the period's readings."""
    baseline_days: float
    """The pre-rollout readings that narrow the intervals."""
    metrics: dict[str, Effect]
    """Per meter: cost and energy_kwh per day, mean event_kw, and fleet_peak_kw in the highest interval."""
    hourly_kw: list[Effect | None]
    """The mean power per meter in each hour of the day that has readings."""


def _get_hours_of_day(starts: FloatArray, time_zone: tzinfo) -> IntArray:
    return np.array([datetime.fromtimestamp(seconds, time_zone).hour for seconds in starts.tolist()], np.intp)


def _compute_baseline_profiles(power: FloatArray, hours: IntArray) -> FloatArray:
    """Return each meter's mean by hour of day, less the mean of all meters. It is 0 without readings."""
    is_present, selectors = ~np.isnan(power), (hours[:, None] == _HOURS).astype(np.float32)
    counts = is_present.astype(np.float32) @ selectors
    profiles = np.where(is_present, power, 0) @ selectors / np.maximum(counts, 1)
    means = profiles.sum(axis=0, dtype=np.float64) / np.maximum((counts > 0).sum(axis=0), 1)
    return np.where(counts > 0, profiles - means, 0).astype(np.float32)


def _fill_missing_readings(power: FloatArray) -> None:
    """Use the arm's mean in that interval, plus the meter's mean distance from the arm."""
    is_missing = np.isnan(power)
    rows = np.flatnonzero(is_missing.any(axis=1))
    power[is_missing] = 0
    means = power.sum(axis=0, dtype=np.float64) / (len(power) - is_missing[rows].sum(axis=0))
    offsets = np.mean(power[rows] - means, axis=1, where=~is_missing[rows], keepdims=True)
    power[rows] += is_missing[rows] * (means + offsets)


def _create_metric_weights(
    prices: FloatArray | None, is_event: BoolArray | None, count: int
) -> dict[str, FloatArray]:
    """Each metric but the peak is a weighted sum of a meter's power over the intervals."""
    hours_per_day = np.full(count, 24 / count)
    weights = {} if prices is None else {"cost": prices * hours_per_day}
    weights["energy_kwh"] = hours_per_day
    if is_event is not None and is_event.any():
        weights["event_kw"] = is_event / is_event.sum()
    return weights


def select_intervals(readings: MeterReadings, experiment: Experiment) -> IntArray:
    """Return the period's intervals in which at least half of each arm's meters have a reading."""
    starts = readings.starts
    is_selected = (starts >= experiment.start) & (starts + readings.interval_seconds <= experiment.end)
    is_missing = np.isnan(readings.energy_kwh)
    for is_member in (experiment.is_acting, ~experiment.is_acting):
        is_selected &= 2 * is_missing[experiment.meter_indexes[is_member]].sum(axis=0) <= is_member.sum()
    if not is_selected.any():
        raise InputError("no interval of the rollout has readings from half of each group's meters")
    return np.flatnonzero(is_selected)


def compare_arms(
    readings: MeterReadings,
    experiment: Experiment,
    intervals: IntArray,
    time_zone: tzinfo,
    prices: FloatArray | None,
    is_event: BoolArray | None,
) -> RolloutReport:
    """`prices` per kWh and `is_event` have one value for each of `intervals`."""
    to_kilowatts = HOUR_SECONDS / readings.interval_seconds
    is_present = ~np.isnan(readings.energy_kwh).take(intervals, axis=1)
    is_complete = is_present.mean(axis=1)[experiment.meter_indexes] >= _MIN_PRESENT_FRACTION
    meters, is_acting = experiment.meter_indexes[is_complete], experiment.is_acting[is_complete]
    fractions = experiment.fractions[is_complete]
    if min(is_acting.sum(), (~is_acting).sum()) < MIN_ARM_METER_COUNT:
        raise InputError(
            f"{is_acting.sum()} acting and {(~is_acting).sum()} control meters have "
            f"{_MIN_PRESENT_FRACTION:.0%} of the period's readings; each group needs {MIN_ARM_METER_COUNT}"
        )
    hours = _get_hours_of_day(readings.starts, time_zone)
    baseline = slice(np.count_nonzero(readings.starts + readings.interval_seconds <= experiment.baseline_end))
    profiles = _compute_baseline_profiles(
        readings.energy_kwh[meters, baseline] * to_kilowatts, hours[baseline]
    )

    hours = hours[intervals]
    selectors = (hours[:, None] == _HOURS).astype(np.float32)
    metric_weights = _create_metric_weights(prices, is_event, len(intervals))
    hour_weights = {str(hour): (hours == hour) / np.count_nonzero(hours == hour) for hour in np.unique(hours)}
    columns = metric_weights | hour_weights
    weights = np.array(list(columns.values()), np.float32).T

    def estimate_arm(is_member: BoolArray, probabilities: FloatArray) -> dict[str, Estimate]:
        power = readings.energy_kwh[meters[is_member]].take(intervals, axis=1) * to_kilowatts
        _fill_missing_readings(power)
        profile, meter_weights = profiles[is_member], 1 / probabilities[is_member]
        sums = estimate_arm_means(power @ weights, profile @ (selectors.T @ weights), meter_weights)
        peak = estimate_arm_means(power, profile.take(hours, axis=1), meter_weights).estimate_maximum()
        return dict(zip(columns, sums.estimate_columns(), strict=True)) | {"fleet_peak_kw": peak}

    acting, control = estimate_arm(is_acting, fractions), estimate_arm(~is_acting, 1 - fractions)
    effects = {
        key: Effect(acting[key], control[key], subtract_estimates(acting[key], control[key]))
        for key in acting
    }
    return RolloutReport(
        start=datetime.fromtimestamp(readings.starts[intervals[0]], time_zone),
        end=datetime.fromtimestamp(readings.starts[intervals[-1]] + readings.interval_seconds, time_zone),
        acting_count=int(is_acting.sum()),
        control_count=int((~is_acting).sum()),
        unassigned_count=len(readings.names) - len(is_complete),
        incomplete_count=int((~is_complete).sum()),
        baseline_days=float(baseline.stop * readings.interval_seconds / DAY_SECONDS),
        metrics={name: effects[name] for name in (*metric_weights, "fleet_peak_kw")},
        hourly_kw=[effects.get(str(hour)) for hour in _HOURS],
    )
