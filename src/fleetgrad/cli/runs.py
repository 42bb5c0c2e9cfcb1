"""Options, progress display and output shared by the commands that run a scenario."""

import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from rich.console import Console

from fleetgrad.cli.output import print_result
from fleetgrad.cli.progress import show_progress
from fleetgrad.config.scenario import Scenario, load_scenario
from fleetgrad.errors import InputError
from fleetgrad.memory_limit import has_memory_limit

if TYPE_CHECKING:  # `--help` does not wait for the simulator's imports
    from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult

_MIN_FREE_BYTES = 2 * 2**20
"""The default policy, its report and the plot take about half of this."""
_DUPLICATE_SIGNAL_SECONDS = 1.0
"""Under a memory limit, a signal to the process group also arrives through the parent process."""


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


def run_scenario(
    scenario: Scenario,
    start_run: Callable[["ProgressCallback"], "RunResult"],
    output_directory: Path | None,
    as_json: bool,
) -> None:
    """Show the progress and the result. SIGINT or SIGTERM ends the run after its current round.

    A further SIGINT, or any signal before the first round has ended, exits at once without a result.
    """
    has_progress, exit_code, duplicate_deadline = False, 0, 0.0

    def handle_signal(signal_number: int, _: object) -> None:
        nonlocal exit_code, duplicate_deadline
        if time.monotonic() < duplicate_deadline:
            return
        if has_memory_limit():
            duplicate_deadline = time.monotonic() + _DUPLICATE_SIGNAL_SECONDS
        # `timeout` sends SIGTERM twice, to the process and to its group.
        if not has_progress or (exit_code and signal_number == signal.SIGINT):
            sys.exit(128 + signal_number)
        exit_code = 128 + signal_number
        os.write(2, b"stopping after this round; Ctrl-C now discards the result\n")

    def report_progress(state: "Progress") -> bool:
        nonlocal has_progress
        has_progress = True
        display_progress(state)
        return exit_code != 0

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, handle_signal)
    with show_progress(scenario, Console(stderr=True)) as display_progress:
        result = start_run(report_progress)
    print_run_result(result, output_directory, as_json)
    raise typer.Exit(exit_code)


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
