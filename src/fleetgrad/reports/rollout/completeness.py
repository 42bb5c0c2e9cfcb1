"""Which intervals and meters a report uses, and an account of the others."""

from collections.abc import Container
from dataclasses import dataclass
from functools import partial
from itertools import compress

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.arms import Experiment
from fleetgrad.reports.rollout.departures import compute_departed_shares, iterate_departed_spans
from fleetgrad.reports.rollout.estimates import include_interval
from fleetgrad.reports.rollout.randomization import find_unbalanced_selection, is_selection_balanced
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.statistics import Estimate

MIN_ARM_METER_COUNT = 10
_MIN_PRESENT_FRACTION = 0.9
_MAX_DEPARTED_SHARE = 0.05
"""Of a group's device-hours, and of the control group's value of a metric."""
_MAX_RELATIVE_EFFECT = 0.4
"""The part of an ordinary acting meter's value that the policy is assumed to cause at most."""
_MAX_CORRECTED_SHARE = 0.9
"""If more of a group has left, the difference of the groups is mostly noise."""
_EXAMPLE_COUNT = 5


@dataclass(frozen=True)
class ArmExclusions:
    absent_count: int
    """Devices that have no reading in the file."""
    incomplete_count: int
    """Meters that lack more than a tenth of the period's readings."""
    implausible_reading_count: int


@dataclass(frozen=True)
class Crossover:
    """The part of a metric that control devices used while they acted, which hides the effect on them."""

    share: float
    max_hidden_effect: float
    """Per control meter."""
    max_stopped_effect: float = 0.0
    """By how much the devices that ran neither of two compared policies can have changed the difference."""

    def widen_difference(self, difference: Estimate) -> Estimate:
        """Include the difference that the groups would have if no control device had acted or stopped."""
        result = include_interval(difference, difference, 1 / (1 - min(self.share, _MAX_DEPARTED_SHARE)))
        return Estimate(
            result.value, result.low - self.max_stopped_effect, result.high + self.max_stopped_effect
        )

    def describe_problem(self, difference: Estimate) -> str:
        """Return why `difference` does not show the policy's effect, or an empty string."""
        has_verdict = difference.low > 0 or difference.high < 0
        may_reverse = has_verdict and self.max_hidden_effect > abs(difference.value)
        if self.share <= _MAX_DEPARTED_SHARE and not may_reverse:
            return ""
        return "control devices that acted use enough energy to hide a part of the effect, or to reverse it"


def _mark_period(readings: MeterReadings, experiment: Experiment) -> BoolArray:
    starts = readings.starts
    return (starts >= experiment.start) & (starts + readings.interval_seconds <= experiment.end)


def describe_unbalanced_gaps(readings: MeterReadings, experiment: Experiment) -> str:
    """Return why the period's missing readings may depend on the policy, or an empty string."""
    is_missing = np.isnan(readings.energy_kwh)[experiment.meter_indexes][
        :, _mark_period(readings, experiment)
    ]
    gap_counts = is_missing.sum(axis=1)
    is_screened = np.isin(experiment.meter_indexes, list(readings.implausible_kwh)) & (gap_counts > 0)
    # The gaps that a policy causes need not be simultaneous.
    for selections in (is_missing, np.column_stack([gap_counts > np.median(gap_counts), is_screened])):
        index = find_unbalanced_selection(selections, experiment.is_acting, experiment.fractions)
        if index is not None:
            arms = (experiment.is_acting, ~experiment.is_acting)
            acting, control = (f"{selections[arm, index].sum()} of {arm.sum()}" for arm in arms)
            return (
                f"{acting} acting and {control} control meters have similar gaps or implausible readings. "
                "Chance does not explain that, so the gaps may hide what the policy did"
            )
    return ""


def select_intervals(readings: MeterReadings, experiment: Experiment) -> IntArray:
    """Return the period's intervals in which at least half of each arm's meters have a reading."""
    is_selected, is_missing = _mark_period(readings, experiment), np.isnan(readings.energy_kwh)
    for is_member in (experiment.is_acting, ~experiment.is_acting):
        is_selected &= 2 * is_missing[experiment.meter_indexes[is_member]].sum(axis=0) <= is_member.sum()
    if not is_selected.any():
        raise InputError("no interval of the rollout has readings from half of each group's meters")
    return np.flatnonzero(is_selected)


def find_omitted_intervals(
    readings: MeterReadings, experiment: Experiment, intervals: IntArray
) -> tuple[int, float]:
    """Return the (count, first start) of those since the period's first reading that `intervals` lacks."""
    starts, seconds = readings.starts[intervals], readings.interval_seconds
    gap_starts = np.append(readings.starts[readings.starts >= experiment.start][0], starts + seconds)
    counts = (np.append(starts, experiment.end) - gap_starts) // seconds
    return int(counts.sum()), float(gap_starts[np.argmax(counts > 0)])


class CompleteMeters:
    """The meters of `experiment` that have most of the readings of `intervals`."""

    def __init__(self, readings: MeterReadings, experiment: Experiment, intervals: IntArray) -> None:
        self._readings, self._experiment = readings, experiment
        is_present = ~np.isnan(readings.energy_kwh).take(intervals, axis=1)[experiment.meter_indexes]
        self._is_complete = is_present.mean(axis=1) >= _MIN_PRESENT_FRACTION
        self.indexes = experiment.meter_indexes[self._is_complete]
        self.is_acting = experiment.is_acting[self._is_complete]
        self.fractions = experiment.fractions[self._is_complete]
        self._weights = experiment.meter_weights[self._is_complete]
        for is_member in (experiment.is_acting, ~experiment.is_acting):
            rows = is_present[is_member & self._is_complete]
            if len(rows) < MIN_ARM_METER_COUNT or rows.sum(axis=0).min() < MIN_ARM_METER_COUNT // 2:
                problem = (
                    f"{self.is_acting.sum()} acting and {(~self.is_acting).sum()} control meters have "
                    f"{_MIN_PRESENT_FRACTION:.0%} of the period's readings; each group needs "
                    f"{MIN_ARM_METER_COUNT}, and {MIN_ARM_METER_COUNT // 2} of those in each interval"
                )
                raise InputError(". ".join([problem, *self.describe_implausible_readings()]))

    def count_exclusions(self, may_act: bool) -> ArmExclusions:
        is_member, removed = self._experiment.is_acting == may_act, self._readings.implausible_kwh
        return ArmExclusions(
            sum(bool(arm.may_act) == may_act for arm in self._experiment.absent_arms.values()),
            int(np.count_nonzero(is_member & ~self._is_complete)),
            sum(len(removed.get(index, ())) for index in self._experiment.meter_indexes[is_member].tolist()),
        )

    def describe_implausible_readings(self) -> list[str]:
        names, removed = self._readings.names, self._readings.implausible_kwh
        examples = [f"{names[i]!r} ({len(kwh)}, such as {kwh[0]:.7g} kWh)" for i, kwh in removed.items()]
        message = f"implausible readings of {len(removed)} meters count as missing: "
        return [message + ", ".join(examples[:_EXAMPLE_COUNT])] if removed else []

    def describe_departures(self) -> list[str]:
        is_acting = self.is_acting[self._experiment.departed_shares[self._is_complete] > 0]
        message = (
            f"{is_acting.sum()} acting and {(~is_acting).sum()} control devices were revoked or changed "
            "their arm. They count in their assigned group"
        )
        warnings = [message] if len(is_acting) else []
        if any(shares := self._experiment.compute_unmetered_shares()):
            warnings.append(
                f"{shares[0]:.2%} of the acting and {shares[1]:.2%} of the control devices left and have no "
                "readings. The intervals allow for their being the highest or lowest meters; export them too"
            )
        return warnings

    def compute_metric_shares(self, intervals: IntArray, weights: FloatArray | BoolArray) -> FloatArray:
        """Return `Experiment.period_shares` of the complete meters, with the time weighted as by a metric.

        `weights` has one for each of `intervals`, or a row of those for each complete meter. No share is
        below that of the period, because a building's state outlasts an interval.
        """
        shares: FloatArray = self._experiment.period_shares[self._is_complete]
        histories = list(compress(self._experiment.histories, self._is_complete))
        times = np.add.outer(self._readings.starts[intervals], [0, self._readings.interval_seconds]).ravel()

        def accumulate_weights(row: FloatArray | BoolArray) -> FloatArray:
            totals = np.append(0, np.cumsum(np.abs(row), dtype=np.float64))
            edge_totals: FloatArray = np.repeat(totals / (totals[-1] or 1), 2)[1:-1]
            return edge_totals

        common_totals = accumulate_weights(weights) if weights.ndim == 1 else None
        for index in np.flatnonzero(shares[:, 0]).tolist():
            totals = accumulate_weights(weights[index]) if common_totals is None else common_totals
            weighted = compute_departed_shares(histories[index], self.is_acting[index], (times, totals))
            stopped_share = max(shares[index, 1], weighted[1])
            crossed_share = max(shares[index, 0] - shares[index, 1], weighted[0] - weighted[1])
            shares[index] = min(crossed_share + stopped_share, 1), stopped_share
        return shares

    def remove_dilution(self, arm_means: FloatArray, intervals: IntArray) -> FloatArray:
        """Return the (acting, control) means of `intervals` as if no device had been outside its arm."""
        middle_times = self._readings.starts[intervals] + self._readings.interval_seconds / 2
        histories = list(compress(self._experiment.histories, self._is_complete))
        steps = np.zeros((2, len(intervals) + 1))
        for index in np.flatnonzero(self._experiment.period_shares[self._is_complete, 0]).tolist():
            may_act, weight = bool(self.is_acting[index]), self._weights[index]
            for span in iterate_departed_spans(histories[index], may_act):
                first, end = np.searchsorted(middle_times, span[:2])
                steps[int(not may_act), first] += weight
                steps[int(not may_act), end] -= weight
        totals = [[self._weights[is_member].sum()] for is_member in (self.is_acting, ~self.is_acting)]
        shares = np.minimum(steps.cumsum(axis=1)[:, :-1] / totals, _MAX_CORRECTED_SHARE)
        means: FloatArray = arm_means + (arm_means - arm_means[::-1]) * shares / (1 - shares)
        return means

    def describe_dilution(self, shares: FloatArray, outcomes: FloatArray) -> str:
        """Return why the assigned groups do not show the policy's effect on a metric, or an empty string."""
        for name, is_member in (("acting", self.is_acting), ("control", ~self.is_acting)):
            weights = self._weights * (is_member & ~np.isnan(outcomes))
            if (share := shares[:, 0] @ weights / max(weights.sum(), 1)) > _MAX_DEPARTED_SHARE:
                return f"the {name} group's devices were outside their arm for {share:.0%} of the time"
        return ""

    def measure_crossover(self, metric_shares: FloatArray, outcomes: FloatArray) -> Crossover:
        """`outcomes` has each complete meter's value of a metric, or NaN."""

        def measure_group(all_shares: FloatArray, is_member: BoolArray) -> tuple[float, float]:
            is_member = is_member & ~np.isnan(outcomes)
            shares, values = all_shares[is_member], outcomes[is_member]
            if not (shares.any() and values.any()):
                return 0.0, 0.0
            compute_mean = partial(np.average, weights=self._weights[is_member])
            mean_size = compute_mean(np.abs(values))
            sizes = np.maximum(np.abs(values), mean_size)  # exports make a net value small, not the effect
            max_effects = np.maximum(_MAX_RELATIVE_EFFECT * sizes, values - compute_mean(values))
            return float(compute_mean(shares * sizes) / mean_size), float(compute_mean(shares * max_effects))

        (departed_shares, stopped_shares), groups = metric_shares.T, (self.is_acting, ~self.is_acting)
        return Crossover(
            *measure_group(departed_shares - stopped_shares, ~self.is_acting),
            sum(measure_group(stopped_shares, is_member)[1] for is_member in groups),
        )

    def describe_imbalance(self, is_measured: BoolArray, names: Container[str] | None) -> str:
        """Return why the complete meters that are `is_measured` cannot be compared, or an empty string.

        Only the devices of `names` count, unless that is None.
        """
        experiment, absent_arms = self._experiment, self._experiment.absent_arms.values()
        is_acting = np.append(experiment.is_acting, [arm.may_act for arm in absent_arms]).astype(np.bool_)
        fractions = np.append(experiment.fractions, [arm.fraction for arm in absent_arms])
        is_lacking = np.ones(len(is_acting), np.bool_)
        is_lacking[np.flatnonzero(self._is_complete)[is_measured]] = False
        if names is not None:
            all_names = [
                *(self._readings.names[i] for i in experiment.meter_indexes),
                *experiment.absent_arms,
            ]
            is_named = np.array([name in names for name in all_names])
            is_acting, fractions, is_lacking = is_acting[is_named], fractions[is_named], is_lacking[is_named]
        if is_selection_balanced(is_lacking, is_acting, fractions):
            return ""
        acting, control = (f"{is_lacking[arm].sum()} of {arm.sum()}" for arm in (is_acting, ~is_acting))
        return (
            f"{acting} acting and {control} control devices lack the readings. Chance does not explain "
            "that, so the remaining meters may differ for other reasons than the policy"
        )
