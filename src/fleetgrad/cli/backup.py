"""`fleetgrad backup`: create and restore backups."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fleetgrad.cli.admin_options import (
    DEFAULT_DIRECTORY,
    BasePortOption,
    DirectoryOption,
    GatewayWorkersOption,
    HostsOption,
    ReplicasOption,
)
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.server.admin import backup
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.cluster.addresses import plan_addresses, split_hosts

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
def restore_backup(
    backup_directory: BackupArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    replicas: ReplicasOption = None,
    hosts: HostsOption = None,
    base_port: BasePortOption = None,
    gateway_workers: GatewayWorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a new cluster directory that continues a backup. Devices keep their keys."""
    addresses = plan_addresses(split_hosts(hosts), replicas, base_port, gateway_workers)
    report = backup.restore_backup(backup_directory, directory, addresses)
    print_result({"directory": str(directory.absolute()), **msgspec.structs.asdict(report)}, as_json)
