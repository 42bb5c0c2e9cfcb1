"""`fleetgrad training`: pause, resume, roll back, configure and audit training."""

from typing import Annotated

import typer

from fleetgrad.cli.admin_options import (
    DEFAULT_DIRECTORY,
    MAX_NUMBER,
    DirectoryOption,
    LimitOption,
    ReasonOption,
    parse_assignments,
)
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.server.admin_client import AdminClient

application = create_application("Pause, resume, roll back, configure and audit training.")


@application.command("pause")
def pause_training(
    reason: ReasonOption = "no reason given",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Stop committing versions. Agents are still served the latest one."""
    result = AdminClient(directory).pause_training(reason)
    print_result({"is_paused": True, "version": result.version, "entry_index": result.head_index}, as_json)


@application.command("resume")
def resume_training(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """End an operator's pause."""
    result = AdminClient(directory).resume_training()
    print_result({"is_paused": False, "version": result.version, "entry_index": result.head_index}, as_json)


@application.command("rollback")
def roll_back_policy(
    version: Annotated[int, typer.Argument(min=0, max=MAX_NUMBER, help="The version whose weights return.")],
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Commit earlier weights as a new version, and refuse every gradient of an earlier version."""
    result = AdminClient(directory).roll_back_policy(version, reason)
    print_result(
        {"source_version": version, "version": result.version, "entry_index": result.head_index}, as_json
    )


@application.command("configure")
def configure_training(
    settings: Annotated[
        list[str] | None, typer.Argument(help="key=value, such as max_version_lag=20.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Change coordinator settings, and print all of them."""
    client = AdminClient(directory)
    if settings:
        client.configure_training(parse_assignments(settings))
    print_result(client.get_job().config.coordinator, as_json)


@application.command("audit")
def list_admin_entries(
    max_index: Annotated[
        int | None, typer.Option(min=1, max=MAX_NUMBER, help="Start here instead of at the latest entry.")
    ] = None,
    limit: LimitOption = 20,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List what administrators committed, newest first."""
    print_result(AdminClient(directory).list_admin_entries(limit, max_index), as_json)
