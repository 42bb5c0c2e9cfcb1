"""A second history checker. It imports nothing from fleetgrad, so the two cannot share a bug.

Usage: python -m tests.faults.audit.checker --help
"""

import gc
import json
import math
from pathlib import Path
from typing import Annotated

import typer

from tests.faults.audit.actions import check_actions, check_c_devices
from tests.faults.audit.arguments import Command
from tests.faults.audit.exchanges import check_exchanges
from tests.faults.audit.log import Log
from tests.faults.audit.operators import check_commands
from tests.faults.audit.outputs import check_outputs
from tests.faults.audit.permissions import check_permissions
from tests.faults.audit.records import CLIENT_SKEW_SECONDS, EventFiles, Findings, read_entries, read_records
from tests.faults.audit.traffic import check_byte_budgets, check_request_intervals

REQUIRED_PROMISES = ("latest_version", "permission_committed", "permission_leased", "traffic_bounded")
"""Any history of agents has records for these, so a count of 0 means that its format has changed."""
REQUIRED_COMMAND_PROMISES = ("change_committed", "change_requested")


def check_history(log, events, archives, commands, is_partial_history):
    log.replay_archives(archives)
    if commands is not None:
        check_commands(log, commands)
    check_exchanges(log, events, is_partial_history)
    activity = check_permissions(log, events)
    check_actions(log, events)
    check_c_devices(log, events, activity)
    check_outputs(log, commands or (), activity)
    check_byte_budgets(log, events)


def audit_history(
    server_key, events, archives, commands=None, clock_skew_seconds=0.01, is_partial_history=False
):
    """Without `commands`, nothing is checked that an operator was told."""
    commands = commands and list(map(Command, commands))
    log = Log(server_key, clock_skew_seconds, commands or ())
    check_history(log, events, archives, commands, is_partial_history)
    check_request_intervals(log, events)
    return {"version": log.version, **log.create_report()}


def audit_epochs(epochs, events, commands, waits):
    """An epoch is a cluster's server key, its archives, and the period that they explain.

    A restore starts the next one. `stop_timely` is not checked, because it depends on the machine's load.
    """
    findings, commands = Findings(), list(map(Command, commands))
    for server_key, archives, period in epochs:
        log = Log(server_key, CLIENT_SKEW_SECONDS, commands, period)
        check_history(log, events, archives, commands, is_partial_history=True)
        findings.add_findings(log)
    for wait in waits:
        findings.check_promise(wait["promise"], not wait["pending"], wait["time"], wait["pending"])
    return findings.create_report()


def audit_campaign(directory):
    """Check the record of `python -m tests.faults.audit.campaign`."""
    start_times = [-math.inf, *(record["time"] for record in read_records(directory / "restores.jsonl"))]
    epochs = (
        (
            (directory / record["log_directory"] / "server.key").read_bytes(),
            list(map(read_entries, sorted((directory / record["log_directory"]).glob("*.sqlite")))),
            (start_time, record["end_time"]),
        )
        for record in read_records(directory / "epochs.jsonl")
        for start_time in [max(time for time in start_times if time < record["end_time"])]
    )
    commands, waits = (read_records(directory / f"{name}.jsonl") for name in ("commands", "waits"))
    return audit_epochs(epochs, list(EventFiles(directory / "history")), commands, waits)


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
        commands_path and read_records(commands_path),
        clock_skew_seconds,
        is_partial_history,
    )
    print(json.dumps(report))
    required_promises = REQUIRED_PROMISES + (() if has_no_commands else REQUIRED_COMMAND_PROMISES)
    is_complete = all(report["checked_counts"][promise] for promise in required_promises)
    raise typer.Exit(0 if is_complete and not report["violation_counts"] else 1)


if __name__ == "__main__":
    typer.run(print_report)
