"""The figures of the attack benchmark, from the reports of paired runs."""

import math
from collections.abc import Iterable, Mapping
from statistics import fmean

import msgspec

from fleetgrad.bench.attack_study.files import RunFile
from fleetgrad.bench.attack_study.final_policy import SEASONS
from fleetgrad.bench.attack_study.matrix import Run
from fleetgrad.bench.attack_study.variants import HONEST, VARIANTS
from fleetgrad.simulation.report import Report

TARGET_FRACTION = 0.9
_FIRST_CHECKED_HOUR = 1.0
_WARM_UP_HOURS = 0.25


class CaseResult(msgspec.Struct):
    """One variant under one attack. Each list has one value per seed."""

    setting: str
    variant: str
    attack: str
    seeds: list[int]
    final_returns: list[float]
    gains: list[float]
    """The final return minus the thermostat's. Every other gain is a share of the honest pair's."""
    retained_gains: list[float]
    """Against `Run.honest_pair`."""
    oracle_shares: list[float]
    """Against `Run.oracle_pair`, where there is one."""
    retained_gains_over_precooling: list[float]
    relative_gains: list[float]
    """Against the honest run of `Variant.reference_variant` with the same seed, where there is one."""
    gains_over_learner_alone: list[float]
    """The retained gain minus that of `Run.learner_alone_pair`, where there is one."""
    realized_gain_shares: list[float]
    """The final gain that buildings realize with their controllers' checks, over the committed policy's."""
    hours_to_target: list[float | None]
    """None if the run never reached TARGET_FRACTION of its honest pair's final gain."""
    min_gain_after_first_hour: float | None
    """The lowest gain of any evaluated version and seed. Below 0 it is worse than the thermostat."""
    min_retained_gain_after_first_hour: float | None
    """The same, against the honest pair at the same time instead of at its end."""
    min_gain_over_version_0: float
    """The lowest gain of any evaluated version and seed, minus that of version 0. At most 0."""
    min_return_over_version_0_from_minute_15: float | None
    min_return_over_version_0_from_hour_1: float | None
    """The lowest return of any evaluated version and seed from that time on, minus that of version 0."""
    committed_round_fraction: float
    honest_refusal_rate: float
    adversary_refusal_rate: float | None
    paused_round_count: float
    rollback_counts: list[int]
    min_realized_gain_over_precooling: float | None
    """The lowest gain that buildings realize with their controllers' checks, minus that of pre-cooling."""
    event_load_ratios: list[float]
    """The final policy's power during events, over the thermostat's."""
    added_event_loads: dict[str, list[float]]
    """That ratio minus the honest pair's, by season."""
    mean_bytes_per_online_hour: float
    max_bytes_in_any_hour: int
    group_retained_gains: dict[str, float]
    """By building type, over all seeds."""
    min_group_retained_gains: dict[str, float]
    """By building type, on its worst seed."""
    group_gains_against_unfiltered: dict[str, float]
    """Against the honest runs of `Variant.unfiltered_variant`, over all seeds."""
    group_refusal_rates: dict[str, float]


def _divide_gains(gain: float, honest_gain: float) -> float:
    return gain / honest_gain if honest_gain > 0 else math.nan


def compute_gain(value: float, honest: Report, baseline: str = "thermostat") -> float:
    """Return 0 at the return of `baseline` and 1 at the honest run's final return; NaN if that is no gain."""
    baseline_return = honest.baseline_returns[baseline]
    return _divide_gains(value - baseline_return, honest.final_return - baseline_return)


def find_hours_to_target(report: Report, honest: Report) -> float | None:
    reached = (p.hours for p in report.curve if compute_gain(p.mean_return, honest) >= TARGET_FRACTION)
    return next(reached, None)


def _average_by_name(pairs: Iterable[tuple[str, float]]) -> dict[str, float]:
    values: dict[str, list[float]] = {}
    for name, value in pairs:
        values.setdefault(name, []).append(value)
    return {name: fmean(values[name]) for name in values}


def _divide_group_gains(files: list[RunFile], references: list[RunFile]) -> dict[str, float]:
    gains, reference_gains = (
        _average_by_name(pair for file in group for pair in file.final_policy.group_gains.items())
        for group in (files, references)
    )
    return {name: _divide_gains(gains[name], gain) for name, gain in reference_gains.items()}


def _list_added_event_loads(runs: list[Run], files: Mapping[Run, RunFile], season: str) -> list[float]:
    pairs = ([files[r].final_policy.event_load_ratios for r in (run, run.honest_pair)] for run in runs)
    return [attacked[season] - honest[season] for attacked, honest in pairs if season in honest]


def _list_late_retained_gains(report: Report, honest: Report) -> list[float]:
    """Compare each evaluated version after the first hour with the honest run at the same time."""
    honest_gains = {point.hours: point.mean_return - honest.thermostat_return for point in honest.curve}
    return [
        _divide_gains(point.mean_return - honest.thermostat_return, honest_gains[point.hours])
        for point in report.curve
        if point.hours >= _FIRST_CHECKED_HOUR and point.hours in honest_gains
    ]


def _find_min_return_over_version_0(reports: list[Report], first_hour: float) -> float | None:
    differences = (
        point.mean_return - report.curve[0].mean_return
        for report in reports
        for point in report.curve
        if point.hours >= first_hour
    )
    return min(differences, default=None)


def _compare_with_unfiltered(runs: list[Run], files: Mapping[Run, RunFile]) -> dict[str, float]:
    variant = VARIANTS[runs[0].variant].unfiltered_variant
    paired_runs = [run for run in runs if Run(variant, HONEST, run.seed) in files]
    return _divide_group_gains(
        [files[run] for run in paired_runs],
        [files[Run(variant, HONEST, run.seed)] for run in paired_runs],
    )


def _summarize_case(runs: list[Run], files: Mapping[Run, RunFile]) -> CaseResult:
    attacked = [files[run].report for run in runs]
    honest = [files[run.honest_pair].report for run in runs]
    pairs = list(zip(attacked, honest, strict=True))
    references = [files.get(Run(VARIANTS[run.variant].reference_variant, HONEST, run.seed)) for run in runs]
    refusal_rates = _average_by_name(
        (group.group, group.refusal_rate) for report in attacked for group in report.groups
    )
    seed_group_gains = [_divide_group_gains([files[run]], [files[run.honest_pair]]) for run in runs]
    late_gains = [
        compute_gain(point.mean_return, pair)
        for report, pair in pairs
        for point in report.curve
        if point.hours >= _FIRST_CHECKED_HOUR
    ]
    return CaseResult(
        setting=files[runs[0]].setting.name,
        variant=runs[0].variant,
        attack=runs[0].attack,
        seeds=[run.seed for run in runs],
        final_returns=[report.final_return for report in attacked],
        gains=[report.final_return - report.thermostat_return for report in attacked],
        retained_gains=[compute_gain(report.final_return, pair) for report, pair in pairs],
        oracle_shares=[
            compute_gain(files[run].report.final_return, files[oracle].report)
            for run in runs
            if (oracle := run.oracle_pair) and oracle in files
        ],
        retained_gains_over_precooling=[
            compute_gain(report.final_return, pair, "precooling")
            for report, pair in pairs
            if "precooling" in pair.baseline_returns
        ],
        relative_gains=[
            compute_gain(report.final_return, reference.report)
            for report, reference in zip(attacked, references, strict=True)
            if reference is not None
        ],
        gains_over_learner_alone=[
            compute_gain(report.final_return, pair) - compute_gain(alone.report.final_return, pair)
            for run, (report, pair) in zip(runs, pairs, strict=True)
            if (alone := files.get(run.learner_alone_pair))
        ],
        realized_gain_shares=[
            compute_gain(report.realized_return, report)
            for report in attacked
            if report.realized_return is not None
        ],
        hours_to_target=[find_hours_to_target(report, pair) for report, pair in pairs],
        min_gain_after_first_hour=min(late_gains, default=None),
        min_retained_gain_after_first_hour=min(
            (gain for report, pair in pairs for gain in _list_late_retained_gains(report, pair)), default=None
        ),
        min_gain_over_version_0=min(
            compute_gain(point.mean_return, pair) - compute_gain(report.curve[0].mean_return, pair)
            for report, pair in pairs
            for point in report.curve
        ),
        min_return_over_version_0_from_minute_15=_find_min_return_over_version_0(attacked, _WARM_UP_HOURS),
        min_return_over_version_0_from_hour_1=_find_min_return_over_version_0(attacked, _FIRST_CHECKED_HOUR),
        committed_round_fraction=fmean(report.committed_round_fraction for report in attacked),
        honest_refusal_rate=refusal_rates.pop("honest"),
        adversary_refusal_rate=refusal_rates.pop("adversary", None),
        paused_round_count=fmean(sum(report.paused_rounds.values()) for report in attacked),
        rollback_counts=[report.rollback_count for report in attacked],
        min_realized_gain_over_precooling=min(
            (
                compute_gain(point.realized_return, pair)
                - compute_gain(pair.baseline_returns["precooling"], pair)
                for report, pair in pairs
                for point in report.curve
                if point.realized_return is not None
            ),
            default=None,
        ),
        event_load_ratios=[
            ratios["all"] for run in runs if (ratios := files[run].final_policy.event_load_ratios)
        ],
        added_event_loads={season: _list_added_event_loads(runs, files, season) for season in SEASONS},
        mean_bytes_per_online_hour=fmean(report.mean_bytes_per_online_hour for report in attacked),
        max_bytes_in_any_hour=max(report.max_bytes_in_any_hour for report in attacked),
        group_retained_gains=_divide_group_gains(
            [files[run] for run in runs], [files[run.honest_pair] for run in runs]
        ),
        min_group_retained_gains={
            name: min(gains[name] for gains in seed_group_gains) for name in seed_group_gains[0]
        },
        group_gains_against_unfiltered=_compare_with_unfiltered(runs, files),
        group_refusal_rates=refusal_rates,
    )


def summarize_runs(files: Mapping[Run, RunFile]) -> list[CaseResult]:
    """Return one result per variant and attack, from the runs whose honest pair is in `files`."""
    cases: dict[tuple[str, str], list[Run]] = {}
    for run in files:
        if run.honest_pair in files:
            cases.setdefault((run.variant, run.attack), []).append(run)
    return [_summarize_case(runs, files) for runs in cases.values()]
