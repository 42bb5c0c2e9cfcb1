"""Draws a `RolloutReport`."""

from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from fleetgrad.reports.plots import compute_error_bars, save_figure
from fleetgrad.reports.rollout.report import Effect, RolloutReport

_COLORS = {"acting": "#0072B2", "control": "#7F7F7F", "difference": "#D55E00"}
_METRIC_TITLES = {
    "cost": "Cost per day",
    "energy_kwh": "Energy per day (kWh)",
    "event_kw": "Power during events (kW)",
    "fleet_peak_kw": "Fleet peak (kW)",
}


def _draw_day(axes: Axes, report: RolloutReport, names: tuple[str, ...], title: str) -> None:
    effects = {hour + 0.5: effect for hour, effect in enumerate(report.hourly_kw) if effect}
    for name in names:
        estimates = [getattr(effect, name) for effect in effects.values()]
        axes.plot(list(effects), [estimate.value for estimate in estimates], color=_COLORS[name], label=name)
        lows, highs = [estimate.low for estimate in estimates], [estimate.high for estimate in estimates]
        axes.fill_between(list(effects), lows, highs, color=_COLORS[name], alpha=0.25, linewidth=0)
    axes.axhline(0, color="black", linewidth=0.8)
    axes.set(title=title, xlabel="Hour of day", xticks=range(0, 25, 3))
    axes.legend(frameon=False)


def _draw_difference(axes: Axes, name: str, effect: Effect) -> None:
    errors = compute_error_bars([effect.difference])
    axes.errorbar(effect.difference.value, 0, xerr=errors, fmt="o", capsize=5, color=_COLORS["difference"])
    axes.axvline(0, color="black", linewidth=0.8)
    axes.locator_params(axis="x", nbins=4)
    title = f"{_METRIC_TITLES[name]}\nacting {effect.acting.value:.4g}, control {effect.control.value:.4g}"
    axes.set(
        title=title,
        xlabel="Acting minus control" + ("" if effect.is_reliable else " (unreliable)"),
        yticks=[],
    )


def plot_rollout_report(report: RolloutReport, path: Path) -> None:
    figure = Figure(figsize=(12, 6.5), layout="constrained")
    grid = figure.add_gridspec(2, 2 * len(report.metrics), height_ratios=(3, 1))
    middle = len(report.metrics)
    _draw_day(figure.add_subplot(grid[0, :middle]), report, ("acting", "control"), "Mean power (kW)")
    _draw_day(figure.add_subplot(grid[0, middle:]), report, ("difference",), "Acting minus control (kW)")
    for index, (name, effect) in enumerate(report.metrics.items()):
        _draw_difference(figure.add_subplot(grid[1, 2 * index : 2 * index + 2]), name, effect)
    figure.suptitle(
        f"{report.acting_count:,} acting and {report.control_count:,} control meters, "
        f"{report.start:%Y-%m-%d %H:%M} to {report.end:%Y-%m-%d %H:%M}. "
        "Values per meter, with 95% confidence intervals"
    )
    save_figure(figure, path)
