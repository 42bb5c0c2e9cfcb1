"""`fleetgrad backup`: create and restore backups."""

import os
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
from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment import backup
from fleetgrad.deployment.addresses import split_hosts
from fleetgrad.errors import InputError
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.objects import DESCRIPTOR_KEY
from fleetgrad.repository.stores import is_url, open_store
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.tls import SERVER_KEY_FILE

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
    if not (backup_directory / SERVER_KEY_FILE).exists():
        typer.echo("note: the backup's server key is sealed, so a restore needs --recovery-key", err=True)


def _is_repository(source: str, has_recovery_key: bool) -> bool:
    if is_url(source) or os.path.exists(Path(source, DESCRIPTOR_KEY)):
        return True
    return has_recovery_key and not os.path.exists(Path(source, backup.ARCHIVE_FILE))


@application.command("restore")
def restore_backup(
    source: Annotated[str, typer.Argument(help="A repository's URL, or a backup directory.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    recovery_key_path: Annotated[
        Path | None, typer.Option("--recovery-key", help="The repository's `recovery.key` file.")
    ] = None,
    # None of the three is the default: a takeover ends the old cluster, a test serves no device, and a fork
    # may lack confirmed changes (journal/decisions/repository-moves.md).
    takes_over: Annotated[
        bool, typer.Option("--take-over", help="Fence the old cluster, and continue its repository.")
    ] = False,
    is_test: Annotated[
        bool,
        typer.Option("--allow-running-original", help="Only read, and make a cluster that devices reject."),
    ] = False,
    is_fork: Annotated[
        bool, typer.Option("--fork", help="Continue without a repository that is lost or refuses writes.")
    ] = False,
    abandons_forks: Annotated[
        bool, typer.Option("--abandon-forks", help="Take over although a fork has later confirmed changes.")
    ] = False,
    # Off by default because no device has contact until `keys replace`. It needs no intact copy of the key;
    # turn it on if that is lost, or a replica was compromised (journal/decisions/offline-root-key.md).
    replaces_server_key: Annotated[
        bool,
        typer.Option("--replace-server-key", help="Start with a new key. Then run `keys replace`."),
    ] = False,
    receipts_directories: Annotated[
        list[Path] | None,
        typer.Option("--receipts", help="An `administrator` directory of a release before 0.8.0."),
    ] = None,
    new_repository_url: Annotated[
        str | None, typer.Option("--repository", help="The new cluster's repository, without --take-over.")
    ] = None,
    min_version: Annotated[
        int, typer.Option(min=0, max=2**53, help="A version of another cluster that devices have seen.")
    ] = 0,
    trusted_environment_name: Annotated[
        str | None,
        typer.Option("--trust-environment", help="An updated environment.name that may get a replaced key."),
    ] = None,
    replicas: ReplicasOption = None,
    hosts: HostsOption = None,
    base_port: BasePortOption = None,
    gateway_workers: GatewayWorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a new cluster directory that continues a repository or a backup. Devices keep their keys.

    With --take-over, each option for the addresses defaults to the value of the old cluster.
    """
    from fleetgrad.deployment import restore  # imports SciPy, which a backup does not need

    if takes_over + is_test + is_fork != 1:
        raise InputError(
            "a restore needs exactly one of --take-over, which has every confirmed change and fences the old "
            "cluster; --allow-running-original, which only reads and makes a test cluster; and --fork, which "
            "continues without the changes of a repository that is lost"
        )
    request = restore.RestoreRequest(
        directory.absolute(),
        RestoreKind.TAKEOVER if takes_over else RestoreKind.TEST if is_test else RestoreKind.COPY,
        (),
        replaces_server_key,
        trusted_environment_name,
        new_repository_url,
        min_version,
        abandons_forks,
        restore.AddressOptions(split_hosts(hosts), replicas, base_port, gateway_workers),
    )
    if not _is_repository(source, recovery_key_path is not None):
        recovery_key = read_recovery_key(recovery_key_path) if recovery_key_path else None
        report = restore.restore_backup(Path(source), request, receipts_directories or (), recovery_key)
    elif recovery_key_path is None:
        raise InputError("a restore from a repository needs --recovery-key")
    elif receipts_directories:
        raise InputError("a repository has every confirmed change; omit --receipts")
    else:
        report = restore.restore_repository(open_store(source), read_recovery_key(recovery_key_path), request)
    document = msgspec.to_builtins(report)
    if not as_json:
        document["unapplied_changes"] = [
            {"time": c.time, "change": c.description} for c in report.unapplied_changes
        ]
        document = {name: value for name, value in document.items() if value != []}
    print_result(document, as_json)
