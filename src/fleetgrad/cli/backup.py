"""`fleetgrad backup`: create and restore backups."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption, add_address_options
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.deployment import backup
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
    addresses: list[ReplicaEndpoints],
    backup_directory: BackupArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    # Off by default because every device must then be provisioned again. It makes a leaked server key
    # worthless; turn it on after a leak (journal/server-key.md).
    replaces_server_key: Annotated[
        bool,
        typer.Option("--replace-server-key", help="After a leak. Every device needs the new public key."),
    ] = False,
    receipts_directories: Annotated[
        list[Path] | None,
        typer.Option("--receipts", help="An `administrator` directory that has enrolled or revoked devices."),
    ] = None,
    # Off by default because devices would accept both clusters. Turn it on to test a backup at addresses
    # that no device uses (journal/keys-and-targets.md).
    allows_running_original: Annotated[
        bool, typer.Option("--allow-running-original", help="Test a backup while its cluster runs.")
    ] = False,
    # Off by default because the restore then undoes confirmed changes. Turn it on if the failed receipts
    # cannot be repaired, and repeat their changes (journal/operator-6-revocation-without-enrolment.md).
    skips_failed_receipts: Annotated[
        bool,
        typer.Option("--skip-failed-receipts", help="Only list the receipts that cannot be read or applied."),
    ] = False,
    trusted_environment_name: Annotated[
        str | None,
        typer.Option("--trust-environment", help="An updated environment.name that may get a replaced key."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a new cluster directory that continues a backup. Devices keep their keys."""
    from fleetgrad.deployment import restore  # imports SciPy, which a backup does not need

    report = restore.restore_backup(
        backup_directory,
        directory,
        addresses,
        replaces_server_key=replaces_server_key,
        receipts_directories=receipts_directories or (),
        allows_running_original=allows_running_original,
        skips_failed_receipts=skips_failed_receipts,
        trusted_environment_name=trusted_environment_name,
    )
    scope = "that have no receipt among those read" if report.receipt_count else "(no receipts were found)"
    warning = (
        "no device acts on the policy until `fleetgrad rollout set`; rollbacks, exclusions, quarantines, "
        f"enrolments, key rotations and revocations after {report.backup_time} {scope} are undone; "
        "restore again with --receipts for each `administrator` directory that made them, or repeat them; "
        "also repeat each later `training pause`, `configure` and `update`, which have no receipts"
    )
    print_result(
        {"directory": str(directory.absolute()), **msgspec.structs.asdict(report), "warning": warning},
        as_json,
    )
