"""A second history checker. It imports nothing from fleetgrad, so the two cannot share a bug.

Usage: python -m tests.faults.audit.checker --help
"""

import gc
import json
from pathlib import Path
from typing import Annotated

import typer

from tests.faults.audit.exchanges import check_exchanges
from tests.faults.audit.log import Log
from tests.faults.audit.operators import check_commands, check_stop_counts
from tests.faults.audit.permissions import check_permissions
from tests.faults.audit.records import EventFiles, read_entries
from tests.faults.audit.traffic import check_byte_budgets, check_request_intervals

REQUIRED_PROMISES = ("latest_version", "permission_committed", "permission_leased", "traffic_bounded")
"""Any history of agents has records for these, so a count of 0 means that its format has changed."""
REQUIRED_COMMAND_PROMISES = ("change_committed", "change_requested")


def audit_history(
    server_key, events, archives, commands=None, clock_skew_seconds=0.01, is_partial_history=False
):
    """Without `commands`, nothing is checked that an operator was told."""
    log = Log(server_key, clock_skew_seconds)
    log.replay_archives(archives)
    if commands is not None:
        check_commands(log, commands)
    check_exchanges(log, events, is_partial_history)
    check_stop_counts(log, commands or (), check_permissions(log, events))
    check_byte_budgets(log, events)
    check_request_intervals(log, events)
    return {"version": log.version, **log.create_report()}


def print_report(
    log_directory: Annotated[Path, typer.Argument(help="Of `clients export-logs`, after the history's end.")],
    history_directory: Annotated[Path, typer.Option()],
    commands_path: Annotated[Path | None, typer.Option(help="Of `clients run-commands`.")] = None,
    has_no_commands: Annotated[
        bool, typer.Option("--no-commands", help="No operator ran a command during the history.")
    ] = False,
    clock_skew_seconds: Annotated[float, typer.Option(help="Between replicas and clients.")] = 0.01,
    is_partial_history: Annotated[
        bool, typer.Option("--partial-history", help="Other clients have submitted too.")
    ] = False,
):
    """Exit with 1 if a promise is violated, or if the history has no record for a basic one."""
    if has_no_commands == bool(commands_path):
        raise typer.BadParameter("pass exactly one of --commands-path and --no-commands")
    gc.disable()  # it would take most of the time, and the records have no cycles
    report = audit_history(
        (log_directory / "server.key").read_bytes(),
        EventFiles(history_directory),
        list(map(read_entries, sorted(log_directory.glob("*.sqlite")))),
        commands_path and list(map(json.loads, commands_path.read_text().splitlines())),
        clock_skew_seconds,
        is_partial_history,
    )
    print(json.dumps(report))
    required_promises = REQUIRED_PROMISES + (() if has_no_commands else REQUIRED_COMMAND_PROMISES)
    is_complete = all(report["checked_counts"][promise] for promise in required_promises)
    raise typer.Exit(0 if is_complete and not report["violation_counts"] else 1)


if __name__ == "__main__":
    typer.run(print_report)
