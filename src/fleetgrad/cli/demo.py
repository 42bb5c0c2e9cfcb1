"""`fleetgrad demo`."""

import signal
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console

from fleetgrad.cli import runs
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.cli.progress import show_progress
from fleetgrad.errors import FleetgradError

application = create_application()


@application.command()
def run_demo_command(
    seconds: Annotated[float, typer.Option(min=10, help="Wall-clock seconds of training.")] = 200.0,
    output_directory: Annotated[
        Path,
        typer.Option(callback=runs.create_output_directory, help="Gets the plot, the report and the policy."),
    ] = Path("output/demo"),
    as_json: JsonOption = False,
) -> None:
    """Start three replicas, train under 20% adversaries, kill the leader, and compare with a thermostat."""
    from fleetgrad.reports.evaluation import format_report
    from fleetgrad.simulation.demo import create_demo_scenario, run_demo
    from fleetgrad.simulation.outputs import PLOT_NAME, save_outputs
    from fleetgrad.simulation.workers import count_usable_cores

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))  # unwind, as for Ctrl-C
    scenario = create_demo_scenario(count_usable_cores(), seconds)
    fleet, console = scenario.fleet, Console(stderr=True, highlight=False)
    console.print(
        f"{fleet.online_count:,} of {fleet.enrolled_count:,} controllers online, "
        f"{fleet.adversary_count} of them faulty or colluding; "
        f"the clock runs at {scenario.coordinator.time_scale:g} times real time"
    )
    with show_progress(scenario, console) as report_progress:
        demo = run_demo(scenario, report_progress, console.print)
    comparison, report = save_outputs(demo.run, output_directory), demo.run.report
    summary = {
        "parameter_count": report.parameter_count,
        "committed_versions": report.committed_versions,
        "killed_replica": demo.killed_replica,
        "version_at_kill": demo.version_at_kill,
        "violation_count": demo.violation_count,
        "mean_bytes_per_online_hour": report.mean_bytes_per_online_hour,
        "final_return": report.final_return,
        "thermostat_return": report.thermostat_return,
        "plot": str(output_directory / PLOT_NAME),
    }
    if as_json:
        print_result({**msgspec.to_builtins(report), **summary, "metrics": comparison.metrics}, as_json)
    else:
        print_result({**summary, **dict(list(format_report(comparison).items())[:1])}, as_json)
    if demo.violation_count:
        raise FleetgradError(f"the clients' history has violation_count={demo.violation_count}")
