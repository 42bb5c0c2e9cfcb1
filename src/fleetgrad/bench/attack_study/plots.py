"""The plots of the attack benchmark. Each is drawn only if its runs exist."""

from collections.abc import Mapping
from itertools import cycle
from pathlib import Path
from statistics import fmean

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from fleetgrad.bench.attack_study.matrix import (
    BYTE_BUDGETS,
    DEFAULT_VARIANT,
    HONEST,
    SHORT_UNFILTERED_VARIANT,
    Run,
)
from fleetgrad.bench.attack_study.results import CaseResult, compute_gain
from fleetgrad.config.scenario import FleetConfig
from fleetgrad.simulation.report import Report

_COLORS = {DEFAULT_VARIANT: "#0072B2", "unfiltered": "#D55E00", HONEST: "#009E73", "reference": "#7F7F7F"}
_ATTACK_COLORS = ("#0072B2", "#CC79A7", "#E69F00", "#56B4E9")
_LOWEST_DRAWN_GAIN = -0.5
_GOAL_GAIN = 0.95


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
    axes.legend(loc="lower right", framealpha=0.9)


def _draw_gains(axes: Axes, results: list[CaseResult], attacks: list[str], variant: str) -> None:
    """Draw one point per seed. A point beyond the axis is drawn at its end, with its value."""
    color = _COLORS.get(variant, _COLORS["unfiltered"])
    for result in results:
        if result.variant == variant and result.attack in attacks:
            index, gains = attacks.index(result.attack), result.retained_gains
            drawn_gains = np.maximum(gains, _LOWEST_DRAWN_GAIN)
            axes.scatter(drawn_gains, [index] * len(gains), s=14, color=color, alpha=0.8, lw=0)
            if min(gains) < _LOWEST_DRAWN_GAIN:
                axes.text(_LOWEST_DRAWN_GAIN + 0.06, index, f"{min(gains):.1f}", fontsize=7, va="center")
    axes.axvline(_GOAL_GAIN, color=_COLORS["reference"], linestyle="--", linewidth=1)
    axes.set_yticks(
        range(len(attacks)), attacks if variant == DEFAULT_VARIANT else [""] * len(attacks), size=8
    )
    axes.set_ylim(len(attacks) - 0.3, -0.7)
    axes.grid(axis="y", alpha=0.25)
    axes.set_xlabel(f"Retained gain (dashed: {_GOAL_GAIN})")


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


def write_plots(reports: Mapping[Run, Report], results: list[CaseResult], directory: Path) -> None:
    attacked = sorted((r for r in results if r.attack != HONEST), key=lambda r: min(r.retained_gains))
    if attacks := [result.attack for result in attacked if result.variant == DEFAULT_VARIANT]:
        figure, (learning_axes, *gain_axes) = _create_figure(12, 8, (2.2, 1, 1))
        # The attack with the lowest final gain, and the one with the lowest gain at any time.
        cases = [result for result in attacked if result.variant == DEFAULT_VARIANT]
        deepest = min(cases, key=lambda result: result.min_gain_after_first_hour or 0)
        _draw_learning(
            learning_axes, reports, DEFAULT_VARIANT, list(dict.fromkeys([attacks[0], deepest.attack]))
        )
        learning_axes.set_title("Learning under the worst attacks")
        for axes, variant in zip(gain_axes, (DEFAULT_VARIANT, SHORT_UNFILTERED_VARIANT), strict=True):
            _draw_gains(axes, results, attacks, variant)
            axes.set_title("Default" if variant == DEFAULT_VARIANT else "Unfiltered, after 1 hour")
        figure.savefig(directory / "retained-gain.png")
    if attacks := [result.attack for result in attacked if result.variant == "24_hours"]:
        figure, (axes,) = _create_figure(7, 4)
        _draw_learning(axes, reports, "24_hours", attacks)
        figure.savefig(directory / "24-hours.png")
    if any(result.variant.startswith("budget_") and result.relative_gains for result in results):
        figure, (axes,) = _create_figure(7, 4)
        _draw_budgets(axes, reports)
        figure.savefig(directory / "byte-budget.png")
