"""Options, progress display and output shared by the commands that run a scenario."""

import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from rich import progress
from rich.console import Console

from fleetgrad.cli.output import print_result
from fleetgrad.config.scenario import Scenario, load_scenario
from fleetgrad.errors import InputError

if TYPE_CHECKING:  # `--help` does not wait for the simulator's imports
    from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult

_MIN_FREE_BYTES = 2 * 2**20
"""The default policy, its report and the plot take about half of this."""


def create_output_directory(path: Path | None) -> Path | None:
    """An option's callback, so that an unusable directory is refused before the run instead of after it."""
    if path is not None:
        try:
            path.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryFile(dir=path) as file:
                file.write(bytes(_MIN_FREE_BYTES))
        except OSError as error:
            raise InputError(f"cannot write to output_directory={path}: {error}") from error
    return path


ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file (TOML).")]
AttackOption = Annotated[str | None, typer.Option(help="A built-in attack, an import path, or none.")]
SeedOption = Annotated[int | None, typer.Option(help="Replaces the scenario's seed.")]
HoursOption = Annotated[float | None, typer.Option(help="Replaces the scenario's fleet hours.")]
OverridesOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Replaces one key: fleet.online_count=500."),
]
WorkersOption = Annotated[
    int | None, typer.Option("--workers", min=1, help="Processes. Default: one per core.")
]
OutputDirectoryOption = Annotated[
    Path | None,
    typer.Option(
        callback=create_output_directory, help="Saves the report, a plot and the final policy here."
    ),
]


def load_scenario_with_options(
    path: Path, overrides: list[str] | None, options: Mapping[str, object]
) -> Scenario:
    """`options` maps scenario keys to the values of command-line options, or to None if not given."""
    given = [
        f"{key}={msgspec.json.encode(value).decode()}" for key, value in options.items() if value is not None
    ]
    if options.get("fleet.attack") not in (None, load_scenario(path).fleet.attack):
        given.append("fleet.attack_options={}")  # they belong to the scenario's own attack
    return load_scenario(path, [*given, *(overrides or [])])


@contextmanager
def show_progress(scenario: Scenario, console: Console | None = None) -> Iterator["ProgressCallback"]:
    """Show a bar on a terminal, and otherwise a line at each tenth of the run. Both go to standard error."""
    console = console or Console(stderr=True)
    columns = (
        progress.BarColumn(24),
        progress.TimeRemainingColumn(compact=True),
        progress.TextColumn("{task.description}"),
    )
    total_seconds = scenario.hours * 3600
    with progress.Progress(*columns, console=console, disable=not console.is_terminal) as display:
        task_id = display.add_task("starting", total=total_seconds)
        printed_tenths = 0

        def report_progress(state: "Progress") -> None:
            nonlocal printed_tenths
            text = f"fleet hour {state.fleet_seconds / 3600:.2f}  version {state.version}"
            if state.latest_return is not None:
                text += f"  return {state.latest_return:.3f}"
            if state.pause_reason:
                text += f"  paused ({state.pause_reason.partition(':')[0]})"
            display.update(task_id, completed=state.fleet_seconds, description=text)
            tenths = int(10 * state.fleet_seconds / total_seconds)
            if not console.is_terminal and tenths > printed_tenths:
                printed_tenths = tenths
                console.print(text, markup=False, highlight=False)

        yield report_progress


def print_run_result(result: "RunResult", output_directory: Path | None, as_json: bool) -> None:
    document = msgspec.to_builtins(result.report)
    if not as_json:
        del document["curve"], document["mean_diagnostics"]
        document["groups"] = [
            {
                "group": group.group,
                "return": group.final_return,
                "thermostat": group.thermostat_return,
                "applied": group.applied_count,
                "refused": f"{group.refusal_rate:.2%}",
            }
            for group in result.report.groups
        ]
    print_result(document, as_json)
    if output_directory is not None:
        from fleetgrad.simulation.outputs import save_outputs  # Matplotlib is slow to import

        try:
            save_outputs(result, output_directory)
        except OSError as error:
            raise InputError(f"cannot write to output_directory={output_directory}: {error}") from error
