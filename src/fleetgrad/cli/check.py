"""`fleetgrad check`."""

from pathlib import Path
from typing import Annotated

import typer

from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.simulation.history.checker import DEFAULT_MAX_CLOCK_SKEW_SECONDS, check_history

application = create_application()


@application.command()
def check_promises(
    history_paths: Annotated[
        list[Path],
        typer.Argument(metavar="HISTORY...", help="History files, or directories of *.jsonl files."),
    ],
    archive_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--archive",
            help="A replica's archive, read after the history ended. Repeat it for each replica. "
            "Without one, the checks of durability, manifests, pauses and traffic cover nothing.",
        ),
    ] = None,
    max_clock_skew_seconds: Annotated[
        float,
        typer.Option(min=0, help="The largest difference between the clocks of two recording machines."),
    ] = DEFAULT_MAX_CLOCK_SKEW_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Check a recorded client history against the promises. The exit code is 1 if one is violated."""
    report = check_history(history_paths, archive_paths or (), max_clock_skew_seconds)
    print_result(report, as_json)
    if report.violation_count:
        raise typer.Exit(1)
