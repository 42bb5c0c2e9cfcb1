"""The figures of the attack benchmark, from the reports of paired runs."""

import math
from collections.abc import Mapping
from statistics import fmean

import msgspec

from fleetgrad.bench.attack_study.matrix import DEFAULT_VARIANT, HONEST, Run
from fleetgrad.simulation.report import Report

TARGET_FRACTION = 0.9
_FIRST_CHECKED_HOUR = 1.0


class CaseResult(msgspec.Struct):
    """One variant under one attack. Each list has one value per seed."""

    variant: str
    attack: str
    seeds: list[int]
    final_returns: list[float]
    retained_gains: list[float]
    """Against `Run.honest_pair`."""
    relative_gains: list[float]
    """Against the honest run of the default variant with the same seed, where there is one."""
    hours_to_target: list[float | None]
    """None if the run never reached TARGET_FRACTION of its honest pair's final gain."""
    min_gain_after_first_hour: float | None
    """The lowest gain of any evaluated version and seed. Below 0 it is worse than the thermostat."""
    honest_refusal_rate: float
    adversary_refusal_rate: float | None
    paused_round_count: float
    mean_bytes_per_online_hour: float
    max_bytes_in_any_hour: int
    group_retained_gains: dict[str, float]
    """By building type, over all seeds."""
    group_refusal_rates: dict[str, float]


def _divide_gains(gain: float, honest_gain: float) -> float:
    return gain / honest_gain if honest_gain > 0 else math.nan


def compute_gain(value: float, honest: Report) -> float:
    """Return 0 at the thermostat's return and 1 at the honest run's final return; NaN if that is no gain."""
    return _divide_gains(value - honest.thermostat_return, honest.final_return - honest.thermostat_return)


def find_hours_to_target(report: Report, honest: Report) -> float | None:
    reached = (p.hours for p in report.curve if compute_gain(p.mean_return, honest) >= TARGET_FRACTION)
    return next(reached, None)


def _average_group_gains(reports: list[Report]) -> dict[str, float]:
    gains: dict[str, list[float]] = {}
    for group in (group for report in reports for group in report.groups):
        if group.final_return is not None and group.thermostat_return is not None:
            gains.setdefault(group.group, []).append(group.final_return - group.thermostat_return)
    return {name: fmean(values) for name, values in gains.items()}


def _average_refusal_rates(reports: list[Report]) -> dict[str, float]:
    rates: dict[str, list[float]] = {}
    for group in (group for report in reports for group in report.groups):
        rates.setdefault(group.group, []).append(group.refusal_rate)
    return {name: fmean(values) for name, values in rates.items()}


def _summarize_case(runs: list[Run], reports: Mapping[Run, Report]) -> CaseResult:
    attacked = [reports[run] for run in runs]
    honest = [reports[run.honest_pair] for run in runs]
    pairs = list(zip(attacked, honest, strict=True))
    defaults = [reports.get(Run(DEFAULT_VARIANT, HONEST, run.seed)) for run in runs]
    honest_group_gains = _average_group_gains(honest)
    refusal_rates = _average_refusal_rates(attacked)
    late_gains = [
        compute_gain(point.mean_return, pair)
        for report, pair in pairs
        for point in report.curve
        if point.hours >= _FIRST_CHECKED_HOUR
    ]
    return CaseResult(
        variant=runs[0].variant,
        attack=runs[0].attack,
        seeds=[run.seed for run in runs],
        final_returns=[report.final_return for report in attacked],
        retained_gains=[compute_gain(report.final_return, pair) for report, pair in pairs],
        relative_gains=[
            compute_gain(report.final_return, default)
            for report, default in zip(attacked, defaults, strict=True)
            if default is not None
        ],
        hours_to_target=[find_hours_to_target(report, pair) for report, pair in pairs],
        min_gain_after_first_hour=min(late_gains, default=None),
        honest_refusal_rate=refusal_rates.pop("honest"),
        adversary_refusal_rate=refusal_rates.pop("adversary", None),
        paused_round_count=fmean(sum(report.paused_rounds.values()) for report in attacked),
        mean_bytes_per_online_hour=fmean(report.mean_bytes_per_online_hour for report in attacked),
        max_bytes_in_any_hour=max(report.max_bytes_in_any_hour for report in attacked),
        group_retained_gains={
            name: _divide_gains(gain, honest_group_gains[name])
            for name, gain in _average_group_gains(attacked).items()
        },
        group_refusal_rates=refusal_rates,
    )


def summarize_runs(reports: Mapping[Run, Report]) -> list[CaseResult]:
    """Return one result per variant and attack, from the runs whose honest pair is in `reports`."""
    cases: dict[tuple[str, str], list[Run]] = {}
    for run in reports:
        if run.honest_pair in reports:
            cases.setdefault((run.variant, run.attack), []).append(run)
    return [_summarize_case(runs, reports) for runs in cases.values()]


def _format_range(values: list[float], digit_count: int) -> str:
    if len(values) < 2:
        return "".join(f"{value:.{digit_count}f}" for value in values)
    return f"{fmean(values):.{digit_count}f} ({min(values):.{digit_count}f} to {max(values):.{digit_count}f})"


def format_table(results: list[CaseResult]) -> str:
    """Return a Markdown table with the mean and the range over seeds."""
    lines = [
        "| Variant | Attack | Final return | Retained gain | Gain relative to the default | Hours to target "
        "| Lowest gain after hour 1 | Honest refused | Adversarial refused | Paused rounds |",
        "|---" * 10 + "|",
    ]
    for result in results:
        hours = [value for value in result.hours_to_target if value is not None]
        min_gain, adversary_rate = result.min_gain_after_first_hour, result.adversary_refusal_rate
        cells = [
            result.variant,
            result.attack,
            f"{fmean(result.final_returns):.3f}",
            _format_range(result.retained_gains, 3),
            _format_range(result.relative_gains, 3),
            _format_range(hours, 2) if len(hours) == len(result.seeds) else "not reached",
            "" if min_gain is None else f"{min_gain:.2f}",
            f"{result.honest_refusal_rate:.2%}",
            "" if adversary_rate is None else f"{adversary_rate:.0%}",
            f"{result.paused_round_count:.0f}",
        ]
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines) + "\n"
