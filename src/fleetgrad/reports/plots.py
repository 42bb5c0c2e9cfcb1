"""Draws a `PolicyReport`."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch
from matplotlib.ticker import MultipleLocator

from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH
from fleetgrad.reports.evaluation import PolicyReport
from fleetgrad.reports.fleet_load import LoadProfile
from fleetgrad.reports.statistics import Comparison, Estimate

_COLORS = {
    "policy": "#0072B2",
    "thermostat": "#7F7F7F",
    "precooling": "#E69F00",
    "predictive": "#D55E00",
    "perfect_foresight": "#009E73",
}
_METRIC_TITLES = {
    "return": "Return per episode (higher is better)",
    "cost": "Energy cost per day",
    "event_kw": "Power during events (kW)",
    "rebound_kw": "Power in the 2 hours after events (kW)",
    "fleet_peak_kw": "Fleet peak (kW per building)",
    "discomfort_kelvin_hours": "Discomfort per day (K·h)",
    "discomfort_p95_kelvin_hours": "Discomfort, 95th percentile (K·h)",
}


def _get_color(controller: str) -> str:
    return _COLORS.get(controller, "#CC79A7")


def _format_label(name: str) -> str:
    return name.replace("_", " ").replace("$", r"\$")  # Matplotlib reads $...$ as a formula


def compute_error_bars(estimates: Sequence[Estimate]) -> list[list[float]]:
    return [
        [max(estimate.value - estimate.low, 0) for estimate in estimates],
        [max(estimate.high - estimate.value, 0) for estimate in estimates],
    ]


def _draw_metric(title: str, comparison: Comparison, axes: Axes) -> None:
    names, estimates = list(comparison.estimates), list(comparison.estimates.values())
    bars = axes.bar(
        [_format_label(name).replace(" ", "\n") for name in names],
        [estimate.value for estimate in estimates],
        yerr=compute_error_bars(estimates),
        color=[_get_color(name) for name in names],
    )
    axes.bar_label(bars, fmt="%.2f", padding=2)
    axes.margins(y=0.12)
    axes.tick_params("x", labelsize="small")
    axes.set_title(title)


def _draw_groups(groups: dict[str, Comparison], axes: Axes) -> None:
    names = list(next(iter(groups.values())).differences)
    for offset, name in enumerate(names):
        estimates = [comparison.differences[name] for comparison in groups.values()]
        axes.errorbar(
            [estimate.value for estimate in estimates],
            [index + 0.22 * (offset - (len(names) - 1) / 2) for index in range(len(groups))],
            xerr=compute_error_bars(estimates),
            fmt="o",
            markersize=4,
            color=_get_color(name),
        )
    axes.axvline(0, color=_COLORS["thermostat"])
    labels = [f"{_format_label(label)} ({group.episode_count})" for label, group in groups.items()]
    axes.set_yticks(range(len(groups)), labels)
    axes.invert_yaxis()
    axes.set_title("Return minus the thermostat's")


def _label_event_axes(axes: Axes, title: str) -> None:
    axes.axvline(0, color="black", linewidth=0.8)
    axes.xaxis.set_major_locator(MultipleLocator(3))
    axes.set(title=title, xlabel="Hours since the event's start")


def _draw_power_profile(report: PolicyReport, axes: Axes) -> None:
    for name, profile in report.event_profiles.items():
        edges = [*profile.hours, profile.hours[-1] + 1]
        axes.stairs(profile.power_kw, edges, baseline=None, color=_COLORS[name], linewidth=1.6)
    axes.set_ylim(bottom=0)
    _label_event_axes(axes, "Power on event days (kW)")


def _draw_temperature_profile(report: PolicyReport, axes: Axes) -> None:
    axes.axhspan(-COMFORT_HALF_WIDTH, COMFORT_HALF_WIDTH, color="0.93", label="comfort band")
    for name, profile in report.event_profiles.items():
        axes.plot([hour + 1 for hour in profile.hours], profile.indoor_temperature, color=_COLORS[name])
    _label_event_axes(axes, "Setback from the preferred temperature (K)")
    axes.legend(frameon=False, loc="lower right")


def _draw_fleet_load(season: str, profiles: dict[str, LoadProfile], axes: Axes) -> None:
    for name, profile in profiles.items():
        axes.stairs(profile.max_kw, baseline=None, color=_COLORS[name], linewidth=1.6, label="highest")
        axes.stairs(profile.mean_kw, baseline=None, color=_COLORS[name], linestyle=":", label="mean")
    axes.legend(handles=axes.patches[:2], frameon=False, loc="upper left", ncols=2)
    axes.margins(y=0.18)
    axes.xaxis.set_major_locator(MultipleLocator(6))
    axes.set(title=f"Fleet on {season} days (kW per building)", xlabel="Hour of the day", ylim=(0, None))


def _add_exploration(report: PolicyReport, name: str) -> Comparison:
    comparison = report.metrics[name]
    if name != "discomfort_kelvin_hours":
        return comparison
    exploring = report.exploration_metrics[name].estimates["policy"]
    return replace(comparison, estimates=comparison.estimates | {"exploring_policy": exploring})


def _draw_learning_curve(
    report: PolicyReport, returns_by_hour: Sequence[tuple[float, float]], axes: Axes
) -> None:
    for name, estimate in report.metrics["return"].estimates.items():
        if name != "policy":
            axes.axhline(estimate.value, color=_get_color(name), linestyle="--")
    axes.plot(*zip(*returns_by_hour, strict=True), color=_COLORS["policy"])
    axes.set(title="Return during training", xlabel="Fleet hours")


def plot_report(
    report: PolicyReport, path: Path, returns_by_hour: Sequence[tuple[float, float]] = ()
) -> None:
    """Write the figure in the format of the suffix of `path`.

    `returns_by_hour` holds (fleet hour, return) pairs. If given, they replace the panel of final returns.
    """
    panels: list[Callable[[Axes], None]] = [
        partial(_draw_metric, title, _add_exploration(report, name))
        for name, title in _METRIC_TITLES.items()
        if name in report.metrics
    ]
    if returns_by_hour:
        panels[0] = partial(_draw_learning_curve, report, returns_by_hour)
    if report.event_profiles:
        panels += [partial(_draw_power_profile, report), partial(_draw_temperature_profile, report)]
    panels += [partial(_draw_fleet_load, *item) for item in report.fleet_load_profiles.items()]
    if len(report.returns_by_group) > 1:
        panels.append(partial(_draw_groups, report.returns_by_group))

    column_count = min(len(panels), 4)
    row_count = -(-len(panels) // column_count)
    figure = Figure(figsize=(max(4.2 * column_count, 6), 3.7 * row_count), layout="constrained")
    for index, draw_panel in enumerate(panels, 1):
        axes = figure.add_subplot(row_count, column_count, index)
        axes.spines[["top", "right"]].set_visible(False)
        draw_panel(axes)
    names = report.metrics["return"].estimates
    handles = [Patch(color=_get_color(name), label=_format_label(name)) for name in names]
    figure.legend(handles=handles, loc="outside lower center", ncols=len(handles), frameon=False)
    figure.suptitle(f"{report.metrics['return'].episode_count:,} held-out episodes, 95% confidence intervals")
    save_figure(figure, path)


def save_figure(figure: Figure, path: Path) -> None:
    try:
        figure.savefig(path, dpi=110)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot write the plot to {path}: {error}") from error
