"""`fleetgrad backup`: create and restore backups."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption, add_address_options
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.replica import ReplicaAddress
from fleetgrad.server.admin import backup
from fleetgrad.server.admin_client import AdminClient

application = create_application("Create and restore backups.")

BackupArgument = Annotated[Path, typer.Argument(help="The backup directory. It holds the server's key.")]


@application.command("create")
def create_backup(
    backup_directory: BackupArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Back up a running cluster. An existing backup of it is extended with the new entries only."""
    print_result(backup.create_backup(AdminClient(directory), backup_directory), as_json)


@application.command("restore")
@add_address_options
def restore_backup(
    addresses: list[ReplicaAddress],
    backup_directory: BackupArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    # Off by default because every device must then be provisioned again. It makes a leaked server key
    # worthless; turn it on after a leak (journal/server-key.md).
    replaces_server_key: Annotated[
        bool,
        typer.Option("--replace-server-key", help="After a leak. Every device needs the new public key."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Write a new cluster directory that continues a backup. Devices keep their keys."""
    report = backup.restore_backup(backup_directory, directory, addresses, replaces_server_key)
    print_result({"directory": str(directory.absolute()), **msgspec.structs.asdict(report)}, as_json)
