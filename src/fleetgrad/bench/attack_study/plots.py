"""The plots of the attack benchmark. Each is drawn only if its runs exist."""

from collections.abc import Callable, Mapping
from itertools import chain, cycle
from pathlib import Path
from statistics import fmean

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from fleetgrad.bench.attack_study.matrix import LEARNER_ALONE, UNATTACKED, Run
from fleetgrad.bench.attack_study.results import CaseResult, compute_gain
from fleetgrad.bench.attack_study.variants import (
    BYTE_BUDGETS,
    DEFAULT_VARIANT,
    HONEST,
    LONG_VARIANT,
    SHORT_UNFILTERED_VARIANT,
    VARIANTS,
)
from fleetgrad.config.scenario import FleetConfig
from fleetgrad.simulation.report import Report

_COLORS = {DEFAULT_VARIANT: "#0072B2", "unfiltered": "#D55E00", HONEST: "#009E73", "reference": "#7F7F7F"}
_ATTACK_COLORS = ("#0072B2", "#CC79A7", "#E69F00", "#56B4E9")
_FILE_STEMS = {DEFAULT_VARIANT: "retained-gain", LONG_VARIANT: "24-hours"}
_LOWEST_DRAWN_GAIN = -0.5
_GOAL_GAIN = 0.95
_GOAL_GROUP_GAIN = 0.8
_GOAL_ADDED_EVENT_LOAD = 0.05
_UNFILTERED_LABEL = "Retained gain if\nunfiltered, after 1 hour"


def _create_figure(
    width: float, height: float, width_ratios: tuple[float, ...] = (1,)
) -> tuple[Figure, list[Axes]]:
    figure = Figure((width, height), dpi=130, layout="constrained")
    all_axes = list(figure.subplots(1, len(width_ratios), squeeze=False, width_ratios=width_ratios)[0])
    for axes in all_axes:
        axes.spines[["top", "right"]].set_visible(False)
    return figure, all_axes


def _draw_curve(
    axes: Axes, reports: Mapping[Run, Report], case: tuple[str, str], label: str, color: str
) -> None:
    """Draw the mean return over seeds, with its range."""
    curves = [report.curve for run, report in reports.items() if run[:2] == case]
    if curves:
        hours = [point.hours for point in curves[0]]
        returns = np.array([[point.mean_return for point in curve] for curve in curves])
        axes.plot(hours, returns.mean(axis=0), color=color, label=label, linewidth=1.4)
        axes.fill_between(hours, returns.min(axis=0), returns.max(axis=0), color=color, alpha=0.2, lw=0)


def _draw_learning(axes: Axes, reports: Mapping[Run, Report], variant: str, attacks: list[str]) -> None:
    honest = next(report for run, report in reports.items() if run[:2] == (variant, HONEST))
    _draw_curve(axes, reports, (variant, HONEST), "all honest", _COLORS[HONEST])
    _draw_curve(axes, reports, (variant, LEARNER_ALONE), "the learner alone", "black")
    for attack, color in zip(attacks, cycle(_ATTACK_COLORS), strict=False):
        _draw_curve(axes, reports, (variant, attack), f"under {attack}", color)
    if variant == DEFAULT_VARIANT:
        case = (SHORT_UNFILTERED_VARIANT, attacks[0])
        _draw_curve(axes, reports, case, f"unfiltered, under {attacks[0]}", _COLORS["unfiltered"])
    for name, value in honest.baseline_returns.items():
        axes.axhline(value, color=_COLORS["reference"], linestyle=":", linewidth=1)
        axes.text(honest.fleet_hours, value, name, color=_COLORS["reference"], ha="right", va="top")
    gain = abs(honest.final_return - honest.thermostat_return)
    axes.set_ylim(
        honest.thermostat_return - 0.4 * gain,
        max(honest.final_return, *honest.baseline_returns.values()) + 0.1 * gain,
    )
    axes.set(xlabel="Fleet hours", ylabel="Return on held-out episodes")
    axes.legend(loc="lower left", framealpha=0.9, fontsize=9)


def _draw_values(axes: Axes, values: list[list[float]], label: str, goal: float, color: str) -> None:
    """Draw one row per attack and one point per seed. A point beyond the axis is drawn at its end."""
    for index, row in enumerate(values):
        axes.scatter(
            np.maximum(row, _LOWEST_DRAWN_GAIN), [index] * len(row), s=14, color=color, alpha=0.8, lw=0
        )
        if min(row, default=0) < _LOWEST_DRAWN_GAIN:
            axes.text(_LOWEST_DRAWN_GAIN + 0.06, index, f"{min(row):.1f}", fontsize=7, va="center")
    axes.axvline(goal, color=_COLORS["reference"], linestyle="--", linewidth=1)
    axes.set_yticks(range(len(values)), [""] * len(values))
    axes.set_ylim(len(values) - 0.3, -0.7)
    axes.grid(axis="y", alpha=0.25)
    axes.set_title(label, size=10)
    axes.set_xlabel(f"Dashed: {goal}")


def _create_attack_figure(
    reports: Mapping[Run, Report], cases: list[CaseResult], unfiltered_cases: list[CaseResult]
) -> Figure:
    """Draw the attacks on one variant. `cases` are in ascending order of retained gain."""
    unfiltered_gains = {case.attack: case.retained_gains for case in unfiltered_cases}
    columns: dict[str, tuple[Callable[[CaseResult], list[float]], float]] = {
        "Retained gain": (lambda case: case.retained_gains, _GOAL_GAIN),
        "Worst group's\nretained gain": (
            lambda case: [min(case.min_group_retained_gains.values())],
            _GOAL_GROUP_GAIN,
        ),
        "Added event load\nin each season": (
            lambda case: list(chain(*case.added_event_loads.values())),
            _GOAL_ADDED_EVENT_LOAD,
        ),
        _UNFILTERED_LABEL: (lambda case: unfiltered_gains.get(case.attack, []), _GOAL_GAIN),
    }
    columns = {label: column for label, column in columns.items() if any(map(column[0], cases))}
    figure, (learning_axes, *all_axes) = _create_figure(
        7 + 2 * len(columns), max(1 + 0.125 * len(cases), 4), (2.5, *[1] * len(columns))
    )
    # The attack with the lowest final gain, and the one with the lowest gain at any time.
    deepest = min(cases, key=lambda case: case.min_gain_after_first_hour or 0)
    _draw_learning(
        learning_axes, reports, deepest.variant, list(dict.fromkeys([cases[0].attack, deepest.attack]))
    )
    learning_axes.set_title("Learning under the worst attacks", size=10)
    for axes, (label, (list_values, goal)) in zip(all_axes, columns.items(), strict=True):
        color = _COLORS["unfiltered" if label == _UNFILTERED_LABEL else DEFAULT_VARIANT]
        _draw_values(axes, list(map(list_values, cases)), label, goal, color)
    all_axes[0].set_yticklabels([case.attack for case in cases], size=8)
    return figure


def _draw_budgets(axes: Axes, reports: Mapping[Run, Report]) -> None:
    points: dict[float, list[tuple[float, float]]] = {}
    budgets = {f"budget_{budget}": budget for budget in BYTE_BUDGETS}
    budgets[DEFAULT_VARIANT] = FleetConfig().byte_budget
    for run, report in reports.items():
        default = reports.get(Run(DEFAULT_VARIANT, HONEST, run.seed))
        if run.variant in budgets and run.attack == HONEST and default:
            point = (compute_gain(report.final_return, default), report.mean_bytes_per_online_hour)
            points.setdefault(budgets[run.variant] / 1000, []).append(point)
    points = dict(sorted(points.items()))
    gains = [fmean(gain for gain, _ in values) for values in points.values()]
    axes.plot(list(points), gains, "o-", color=_COLORS[DEFAULT_VARIANT])
    for (budget, values), gain in zip(points.items(), gains, strict=True):
        label = f"{gain:.3f}\n{fmean(used for _, used in values) / 1000:.0f} KB/h"
        axes.annotate(label, (budget, gain), (0, -26), textcoords="offset points", fontsize=8, ha="center")
    axes.set_xscale("log")
    axes.set_xticks(list(points), [f"{budget:.0f}" for budget in points])
    axes.minorticks_off()
    axes.set_title("Gain, and mean traffic per online hour")
    axes.set_ylim(min(*gains, 1) - 0.1, max(gains) + 0.02)
    axes.set(xlabel="Byte budget (KB in any hour)", ylabel="Gain relative to the default budget")


def write_plots(
    reports: Mapping[Run, Report], results: list[CaseResult], directory: Path, file_suffix: str
) -> None:
    attacked: dict[str, list[CaseResult]] = {}
    for result in sorted(results, key=lambda result: min(result.retained_gains)):
        if result.attack not in UNATTACKED:
            attacked.setdefault(result.variant, []).append(result)
    for variant, cases in attacked.items():
        if VARIANTS[variant].runs_learner_alone:
            unfiltered_cases = (
                attacked.get(SHORT_UNFILTERED_VARIANT, []) if variant == DEFAULT_VARIANT else []
            )
            stem = _FILE_STEMS.get(variant, f"retained-gain-{variant}")
            _create_attack_figure(reports, cases, unfiltered_cases).savefig(
                directory / f"{stem}{file_suffix}.png"
            )
    if any(result.variant.startswith("budget_") and result.relative_gains for result in results):
        figure, (axes,) = _create_figure(7, 4)
        _draw_budgets(axes, reports)
        figure.savefig(directory / f"byte-budget{file_suffix}.png")
