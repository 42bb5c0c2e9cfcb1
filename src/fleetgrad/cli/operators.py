"""`fleetgrad operators`: add, list and revoke the people and programs that use the admin API."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption, ReasonOption, confirm_changes
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.coordinator.entries import Role
from fleetgrad.deployment import operators
from fleetgrad.server.admin_client import AdminClient

application = create_application("Add, list and revoke operators.")

NameArgument = Annotated[str, typer.Argument(help="The name that `training audit` shows.")]


@application.command("add")
def add_operator(
    name: NameArgument,
    role: Annotated[Role, typer.Option(case_sensitive=False, help="Each role includes the previous ones.")],
    output_directory: Annotated[Path, typer.Option(help="The operator passes it as --directory.")],
    valid_days: Annotated[float, typer.Option(help="Until it expires.")] = operators.DEFAULT_VALID_DAYS,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Write a directory with a new operator's private key and the cluster's addresses."""
    with confirm_changes(directory) as client:
        record = operators.add_operator(client, name, role, output_directory, valid_days)
        print_result(
            msgspec.structs.asdict(record) | {"directory": str(output_directory.absolute())}, as_json
        )


@application.command("list")
def list_operators(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """List the operators, including those that are no longer active. --json adds their fingerprints."""
    records = AdminClient(directory).list_operators()
    rows = [{key: getattr(r, key) for key in ("name", "role", "state", "expiry_time")} for r in records]
    print_result(records if as_json else rows, as_json)


@application.command("revoke")
def revoke_operator(
    name: NameArgument,
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Refuse an operator's certificate from now on, at every replica. Nothing has to restart."""
    with confirm_changes(directory) as client:
        client.revoke_operator(name, reason)
        records = [record for record in client.list_operators() if record.name.casefold() == name.casefold()]
        print_result(records[-1], as_json)
