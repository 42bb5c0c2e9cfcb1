"""The files that a run leaves behind."""

from pathlib import Path

import msgspec

from fleetgrad.reports.evaluation import MAX_EPISODE_COUNT, MIN_EPISODE_COUNT, PolicyReport, evaluate_policy
from fleetgrad.reports.export import export_policy
from fleetgrad.reports.plots import plot_report
from fleetgrad.simulation.progress import RunResult

PLOT_NAME = "report.png"


def save_outputs(result: RunResult, directory: Path) -> PolicyReport:
    """Write the run's report, its final policy and a plot. Return the comparison that the plot shows."""
    directory.mkdir(parents=True, exist_ok=True)
    report, task, spec, parameters = result.report, result.task, result.spec, result.final_parameters
    (directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    export_policy(
        task, spec, parameters, directory / "policy.safetensors", {"version": report.curve[-1].version}
    )
    episode_count = min(max(report.evaluation_episode_count, MIN_EPISODE_COUNT), MAX_EPISODE_COUNT)
    comparison = evaluate_policy(task, spec, parameters, episode_count, include_bound=False)
    plot_report(
        comparison, directory / PLOT_NAME, [(point.hours, point.mean_return) for point in report.curve]
    )
    return comparison
