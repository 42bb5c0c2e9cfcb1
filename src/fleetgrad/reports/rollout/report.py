"""Cost, energy, event power and fleet peak of the acting group against the control group."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from datetime import datetime, tzinfo
from functools import partial

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.reports.rollout.arms import Experiment
from fleetgrad.reports.rollout.calendars import CommittedCalendar, resample_calendars
from fleetgrad.reports.rollout.completeness import (
    MIN_ARM_METER_COUNT,
    ArmExclusions,
    CompleteMeters,
    describe_unbalanced_gaps,
    find_omitted_intervals,
    select_intervals,
)
from fleetgrad.reports.rollout.estimates import (
    estimate_arm_means,
    include_interval,
    subtract_estimates,
    widen_estimate,
)
from fleetgrad.reports.rollout.event_targets import (
    EventCalls,
    LabelHistory,
    compute_called_power,
    find_event_calls,
)
from fleetgrad.reports.rollout.power import MeterPower
from fleetgrad.reports.rollout.randomization import compute_permutation_margins
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.selection_bias import (
    compute_compliance,
    include_unmetered_departures,
    remove_unmatched_meters,
)
from fleetgrad.reports.statistics import Estimate

_HOURS = np.arange(24)


@dataclass(frozen=True)
class Effect:
    acting: Estimate
    control: Estimate
    difference: Estimate
    """Acting minus control: below 0 is a saving."""
    is_reliable: bool = True
    """False if the arms are not comparable, or the readings do not cover the metric. A warning says why."""

    def describe_direction(self) -> str:
        if not self.is_reliable:
            return "unreliable"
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
    """Meters that are not enrolled, had no random arm at the period's start, or were reassigned."""
    incomplete_count: int
    """Meters left out because they lack more than a tenth of the period's readings."""
    exclusions: dict[str, ArmExclusions]
    """For the keys acting and control."""
    omitted_interval_count: int
    """The period's intervals that lack half of an arm's readings, or whose local time is ambiguous."""
    baseline_days: float
    """The pre-rollout readings that narrow the intervals."""
    metrics: dict[str, Effect]
    """Per meter: cost and energy_kwh per day, mean event_kw, and fleet_peak_kw in the highest interval."""
    hourly_kw: list[Effect | None]
    """The mean power per meter in each hour of the day that has readings."""
    warnings: list[str]


def _get_hours_of_day(starts: FloatArray, time_zone: tzinfo) -> IntArray:
    return np.array([datetime.fromtimestamp(seconds, time_zone).hour for seconds in starts.tolist()], np.intp)


def _compute_daily_hours(starts: FloatArray, seconds: float, time_zone: tzinfo) -> tuple[FloatArray, str]:
    """Return each interval's hours per day, which give every time of day equal weight, and any problem."""
    times = (datetime.fromtimestamp(start, time_zone) for start in starts.tolist())
    slots = [(time.hour * HOUR_SECONDS + time.minute * 60 + time.second) // seconds for time in times]
    _, indexes, counts = np.unique(slots, return_inverse=True, return_counts=True)
    hour_count = len(counts) * seconds / HOUR_SECONDS
    problem = f"the readings cover only {hour_count:g} of a day's 24 hours" if hour_count < 24 else ""
    return 24 / len(counts) / counts[indexes], problem


def _create_metric_weights(
    prices: FloatArray | None, is_event: BoolArray | None, hours_per_day: FloatArray
) -> dict[str, FloatArray]:
    """Each metric but the peak is a weighted sum of a meter's power over the intervals."""
    weights: dict[str, FloatArray] = {} if prices is None else {"cost": prices * hours_per_day}
    weights["energy_kwh"] = hours_per_day
    if is_event is not None and is_event.any():
        weights["event_kw"] = is_event / is_event.sum()
    return weights


def _estimate_effects(
    meters: CompleteMeters,
    power: MeterPower,
    profiles: FloatArray,
    hours: IntArray,
    columns: dict[str, FloatArray],
    is_called: BoolArray | None,
) -> dict[str, tuple[Effect, FloatArray, list[FloatArray]]]:
    """Return (effect, each meter's value or NaN, the intervals' weightings) for `columns` and the peak."""
    arms = ((meters.is_acting, meters.fractions), (~meters.is_acting, 1 - meters.fractions))
    arm_powers = [power.select_meters(is_member) for is_member, _ in arms]
    interval_means = [
        arm_power.estimate_interval_means(1 / probabilities[is_member])
        for (is_member, probabilities), arm_power in zip(arms, arm_powers, strict=True)
    ]
    arm_sizes = [len(arm_power.meters) for arm_power in arm_powers]
    is_peak = np.arange(len(hours)) == np.average(interval_means, axis=0, weights=arm_sizes).argmax()
    weights = np.array([*columns.values(), is_peak], np.float32).T
    covariates = profiles @ ((hours == _HOURS[:, None]).astype(np.float32) @ weights)
    outcomes, estimates, peaks = np.empty_like(covariates), [], []
    for (is_member, _), arm_power, means in zip(arms, arm_powers, interval_means, strict=True):
        outcomes[is_member] = arm_power.compute_weighted_sums(weights, means)
    if is_called is not None:
        index, is_event = list(columns).index("event_kw"), columns["event_kw"] > 0
        event_power = power.compute_block(power.meters, power.intervals[is_event])
        outcomes[:, index], covariates[:, index] = compute_called_power(
            event_power, is_called, meters.is_acting, profiles, hours[is_event]
        )
    for (is_member, probabilities), arm_power, means in zip(arms, arm_powers, interval_means, strict=True):
        meter_weights = 1 / probabilities[is_member]
        sums = estimate_arm_means(outcomes[is_member, :-1], covariates[is_member, :-1], meter_weights)
        peaks.append(arm_power.estimate_peak(profiles[is_member], hours, meter_weights, means))
        estimates.append([*sums.estimate_columns(), peaks[-1].estimate])
    arm_means = np.array([peak.interval_means for peak in peaks])
    undiluted_means = meters.remove_dilution(arm_means, power.intervals)
    peak_indexes = {int(means.argmax()) for means in (is_peak, *arm_means, *undiluted_means)}
    all_margins = compute_permutation_margins(outcomes, covariates, meters.is_acting, meters.fractions)
    peak_weights = [(np.arange(len(hours)) == index).astype(np.float32) for index in peak_indexes]
    all_weights = [*([column] for column in weights.T[:-1]), peak_weights]
    acting_share, effects = meters.is_acting.mean(), []
    for acting, control, margins, column, interval_weights in zip(
        *estimates, all_margins.T, outcomes.T, all_weights, strict=True
    ):
        difference = widen_estimate(subtract_estimates(acting, control), margins)
        # The arms' parts of a margin add up to it in quadrature.
        acting = widen_estimate(acting, margins * np.sqrt(1 - acting_share))
        control = widen_estimate(control, margins[::-1] * np.sqrt(acting_share))
        effects.append((Effect(acting, control, difference), column, interval_weights))
    effect, scaled = effects[-1][0], subtract_estimates(*(peak.scaled_estimate for peak in peaks))
    effects[-1] = replace(effect, difference=include_interval(effect.difference, scaled, 1)), *effects[-1][1:]
    return dict(zip([*columns, "fleet_peak_kw"], effects, strict=True))


def _describe_few_calls(meters: CompleteMeters, is_measured: BoolArray) -> list[str]:
    """Return a warning if too few meters have a reading in an event that called them."""
    acting, control = (
        int(is_measured[arm].any(axis=1).sum()) for arm in (meters.is_acting, ~meters.is_acting)
    )
    warning = f"no event_kw: the events called {acting} acting and {control} control meters"
    return [f"{warning}; each group needs {MIN_ARM_METER_COUNT}"] * (
        min(acting, control) < MIN_ARM_METER_COUNT
    )


def compare_arms(
    readings: MeterReadings,
    experiment: Experiment,
    intervals: IntArray,
    time_zone: tzinfo,
    prices: FloatArray | None,
    is_event: BoolArray | None,
    calls: EventCalls | None = None,
) -> RolloutReport:
    """`prices` per kWh and `is_event` have one value for each of `intervals`."""
    meters, seconds = CompleteMeters(readings, experiment, intervals), readings.interval_seconds
    hours = _get_hours_of_day(readings.starts, time_zone)
    baseline_count = np.count_nonzero(readings.starts + seconds <= experiment.baseline_end)
    baseline = MeterPower(readings, meters.indexes, np.arange(baseline_count))
    profiles = baseline.compute_profiles(hours[:baseline_count])
    power, hours = MeterPower(readings, meters.indexes, intervals), hours[intervals]
    hours_per_day, coverage_problem = _compute_daily_hours(readings.starts[intervals], seconds, time_zone)
    metric_weights = _create_metric_weights(prices, is_event, hours_per_day)
    hour_weights = {str(hour): (hours == hour) / np.count_nonzero(hours == hour) for hour in np.unique(hours)}
    is_called, warnings = None, list(calls.warnings if calls else ())
    if calls and not calls.is_called.all():
        is_called = calls.is_called[meters.indexes]
        is_present = ~np.isnan(power.compute_block(meters.indexes, intervals[is_event]))
        if problems := _describe_few_calls(meters, is_called & is_present):
            is_called, warnings = None, warnings + problems
            del metric_weights["event_kw"]
    effects = _estimate_effects(meters, power, profiles, hours, metric_weights | hour_weights, is_called)

    metrics, names_by_problem = {}, defaultdict(list)
    gap_problem = describe_unbalanced_gaps(readings, experiment)
    for name in (*metric_weights, "fleet_peak_kw"):
        effect, outcomes, weightings = effects[name]
        if name == "event_kw" and is_called is not None:
            shares = meters.compute_metric_shares(intervals[weightings[0] > 0], is_called)
        else:
            shares = np.max([meters.compute_metric_shares(intervals, row) for row in weightings], axis=0)
        crossover = meters.measure_crossover(shares, outcomes)
        names = calls.called_names if calls and name == "event_kw" else None
        unmetered_shares = experiment.compute_unmetered_shares(names)
        difference = include_unmetered_departures(
            effect.difference, unmetered_shares, outcomes, meters.is_acting
        )
        effect = replace(effect, difference=crossover.widen_difference(difference))
        problem = (
            meters.describe_imbalance(~np.isnan(outcomes), names)
            or meters.describe_dilution(shares, outcomes)
            or crossover.describe_problem(effect.difference)
            or gap_problem
        )
        if problem := problem or (coverage_problem if name != "event_kw" else calls.problem if calls else ""):
            names_by_problem[problem].append(name)
        metrics[name] = replace(effect, is_reliable=not problem)
    warnings += [f"unreliable {', '.join(names)}: {problem}" for problem, names in names_by_problem.items()]
    omitted_count, first_omitted = find_omitted_intervals(readings, experiment, intervals)
    if omitted_count:
        warnings.append(
            f"{omitted_count} of {omitted_count + len(intervals)} intervals are left out, the first at "
            f"{datetime.fromtimestamp(first_omitted, time_zone):%Y-%m-%d %H:%M}: half a group's meters lack "
            "them, or daylight saving makes their time ambiguous. The metrics describe only the others"
        )
    exclusions = {"acting": meters.count_exclusions(True), "control": meters.count_exclusions(False)}
    return RolloutReport(
        start=datetime.fromtimestamp(readings.starts[intervals[0]], time_zone),
        end=datetime.fromtimestamp(readings.starts[intervals[-1]] + seconds, time_zone),
        acting_count=int(meters.is_acting.sum()),
        control_count=int((~meters.is_acting).sum()),
        unassigned_count=len(readings.names) - len(experiment.meter_indexes),
        incomplete_count=len(experiment.meter_indexes) - len(meters.indexes),
        exclusions=exclusions,
        omitted_interval_count=omitted_count,
        baseline_days=float(baseline_count * seconds / DAY_SECONDS),
        metrics=metrics,
        hourly_kw=[effects[str(hour)][0] if hour in hours else None for hour in _HOURS],
        warnings=warnings + meters.describe_departures() + meters.describe_implausible_readings(),
    )


def _include_reference(
    report: RolloutReport, reference: RolloutReport, omitted_data: str, factor: float = 1
) -> RolloutReport:
    """Widen each difference to include that of `reference`, whose dilution `factor` corrects.

    `omitted_data` describes what only `reference` uses.
    """

    def widen_effect(effect: Effect, other: Effect) -> Effect:
        return replace(effect, difference=include_interval(effect.difference, other.difference, factor))

    metrics = {
        name: widen_effect(effect, reference.metrics.get(name, effect))
        for name, effect in report.metrics.items()
    }
    pairs = zip(report.hourly_kw, reference.hourly_kw, strict=True)
    hourly_kw = [effect and other and widen_effect(effect, other) for effect, other in pairs]
    warnings = [
        f"{name} is {effect.describe_direction()} only without {omitted_data}. "
        "The policy can have influenced which those are, so the interval allows for them"
        for name, effect in report.metrics.items()
        if effect.describe_direction() != metrics[name].describe_direction()
    ]
    return replace(report, metrics=metrics, hourly_kw=hourly_kw, warnings=report.warnings + warnings)


def _include_replaced_events(report: RolloutReport, alternative: RolloutReport) -> RolloutReport:
    """An update that moves a day's event and one that adds a second event have the same calendar."""
    if not (other := alternative.metrics.get("event_kw")):
        return report
    effect = report.metrics.get("event_kw", replace(other, is_reliable=False))
    effect = replace(effect, difference=include_interval(effect.difference, other.difference, 1))
    warning = (
        "an update replaced past events with others of the same day, so the interval of event_kw covers the "
        "effect with and without the earlier ones; pass --scenario with the events that took place"
    )
    return replace(
        report, metrics=report.metrics | {"event_kw": effect}, warnings=[*report.warnings, warning]
    )


def _compare_period(
    readings: MeterReadings,
    experiment: Experiment,
    time_zone: tzinfo,
    calendars: list[CommittedCalendar],
    labels: LabelHistory,
) -> RolloutReport:
    intervals = select_intervals(readings, experiment)
    resample = partial(resample_calendars, calendars, readings.starts[intervals], readings.interval_seconds)
    prices, event_fractions, warnings = resample()
    if event_fractions is not None and (count := np.count_nonzero(event_fractions % 1)):
        warnings.append(f"event_kw leaves out the {count} intervals in which an event starts or ends")

    def compare_with_events(fractions: FloatArray | None) -> RolloutReport:
        is_event = None if fractions is None else fractions == 1
        calls = None
        if is_event is not None and is_event.any():
            starts = readings.starts[intervals[is_event]]
            calls = find_event_calls(
                calendars, starts, readings.interval_seconds, labels, readings.names, experiment.assigned_arms
            )
        report = compare_arms(readings, experiment, intervals, time_zone, prices, is_event, calls)
        if not (reference := experiment.reference):
            return report
        reference_report = compare_arms(readings, reference, intervals, time_zone, prices, is_event, calls)
        factor = compute_compliance(experiment) / compute_compliance(reference)
        omitted_data = "the meters that were excluded or got another share"
        return _include_reference(report, reference_report, omitted_data, factor)

    report = compare_with_events(event_fractions)
    all_fractions = resample(keeps_replaced_events=True).event_fractions
    if event_fractions is not None and np.any((all_fractions == 1) & (event_fractions < 1)):
        report = _include_replaced_events(report, compare_with_events(all_fractions))
    if prices is None:
        warnings.append(
            f"no cost: no tariff covers {report.start:%Y-%m-%d} to {report.end:%Y-%m-%d}; "
            "pass a --scenario whose calendar has the tariff and events of these days"
        )
    return replace(report, warnings=report.warnings + warnings)


def create_report(
    readings: MeterReadings,
    experiment: Experiment,
    time_zone: tzinfo,
    config: CalendarConfig | None,
    calendar: Calendar | None,
    earlier_calendars: Sequence[CommittedCalendar] = (),
    labels: LabelHistory | None = None,
) -> RolloutReport:
    """Compare the arms with the calendar's prices and events in each of the meters' own intervals."""
    experiment = remove_unmatched_meters(readings, experiment.trim_to_days(time_zone))
    current_calendars = [CommittedCalendar(config, calendar, np.inf)] if config and calendar else []
    calendars = [*earlier_calendars, *current_calendars]
    arguments = (experiment, time_zone, calendars, labels or {})
    report = _compare_period(readings, *arguments)
    if not readings.ambiguous_readings:
        return report
    alternative = _compare_period(readings.include_ambiguous_readings(), *arguments)
    return _include_reference(
        report, alternative, "the gaps, zeros and later peaks that count as meter outages"
    )
