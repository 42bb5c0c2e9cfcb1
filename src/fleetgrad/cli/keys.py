"""`fleetgrad keys`: the offline root key, and the replacement of the server key."""

from itertools import islice
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, MAX_NUMBER, DirectoryOption, confirm_changes
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.deployment import key_replacement
from fleetgrad.deployment.provisioning import update_provisioning_files
from fleetgrad.deployment.root_key import read_root_key
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import KeyReach, KeyStatus
from fleetgrad.server.admin_client import AdminClient

RootKeyOption = Annotated[
    Path | None, typer.Option("--root-key", help="The root key's file. Default: authority/root.key.")
]

application = create_application("Replace the server key, which an offline root key signs.")


def _choose_root_key_path(client: AdminClient, path: Path | None) -> Path:
    default_path = key_replacement.get_layout(client).root_key_path
    if path is None and not default_path.parent.is_dir():
        raise InputError(f"{default_path.parent} does not exist; pass --root-key FILE")
    return path or default_path


def _print_keys(status: KeyStatus, reach: KeyReach | None, as_json: bool) -> None:
    document = msgspec.to_builtins(status) | (msgspec.to_builtins(reach) if reach else {})
    print_result(document if as_json else {k: v for k, v in document.items() if v is not None}, as_json)


@application.command("show")
def show_keys(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the public keys, and how many devices would follow a replacement."""
    client = AdminClient(directory)
    _print_keys(client.get_key_status(), client.count_key_reach(), as_json)


@application.command("stranded")
def list_stranded_devices(
    limit: Annotated[
        int | None, typer.Option(min=1, max=MAX_NUMBER, help="Default: 100 rows, or all with --json.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List the devices that a replacement could strand: those that have not reported the root key."""
    devices = islice(AdminClient(directory).iterate_stranded_devices(), limit or (None if as_json else 100))
    names = "name", "release", "last_fetch_time", "labels"
    print_result([{name: getattr(device, name) for name in names} for device in devices], as_json)


@application.command("init")
def initialize_root_key(
    root_key_path: RootKeyOption = None,
    replaces_root: Annotated[
        bool, typer.Option("--replace-root", help="The root key is lost or has leaked. No device follows.")
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Give a cluster from before release 0.8.0 a root key. The file is created if it is absent."""
    with confirm_changes(directory) as client:
        path = _choose_root_key_path(client, root_key_path)
        old_root = client.get_key_status().root
        status = key_replacement.set_root_key(client, path, replaces_root)
        if replaces_root and status.root == old_root:
            raise InputError(
                f"the root is unchanged, because {path} already holds the cluster's root. If that key has "
                "leaked, pass a new file as --root-key. If this repeats an interrupted run, it is complete"
            )
        typer.echo(f"note: keep {path} offline. Only `fleetgrad keys replace` needs it", err=True)
        _print_keys(status, None, as_json)


@application.command("update-files")
def update_files(
    paths: Annotated[list[Path], typer.Argument(help="Provisioning files, or directories of them.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Write the root key and the current server key into provisioning files. Other fields stay."""
    print_result(update_provisioning_files(AdminClient(directory), paths), as_json)


@application.command("replace")
def replace_server_key(
    root_key_path: RootKeyOption = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Check the root key and count the devices, and change nothing.")
    ] = False,
    strands_devices: Annotated[
        bool, typer.Option("--strand-devices", help="Proceed although some devices may not follow.")
    ] = False,
    # Off by default: the gateways would derive each device's keys while the whole fleet reconnects. It saves
    # minutes in a large fleet; turn it on while a leak is exploited (journal/decisions/offline-root-key.md).
    is_immediate: Annotated[
        bool, typer.Option("--now", help="Do not wait until each device's keys are derived.")
    ] = False,
    min_generation: Annotated[
        int, typer.Option(min=0, max=2**53, help="The generation that devices have from another cluster.")
    ] = 0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Replace the server key, and with it every other secret. The old key is refused at once."""
    client = AdminClient(directory)
    status, root_key = client.get_key_status(), b""
    if status.root:
        root_key = read_root_key(_choose_root_key_path(client, root_key_path))
    key_replacement.check_root_key(status, root_key)
    reach = client.count_key_reach() if is_dry_run or not strands_devices else None
    if is_dry_run:
        _print_keys(status, reach, as_json)
        return
    if reach:
        key_replacement.check_key_reach(reach)
    with confirm_changes(directory) as client:
        status = key_replacement.replace_server_key(client, root_key, not is_immediate, min_generation)
        typer.echo("note: the metrics token is new; read it with `fleetgrad cluster metrics-token`", err=True)
        _print_keys(status, None, as_json)


@application.command("replace-metrics-token")
def replace_metrics_token(
    directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Replace only the metrics token. It needs no root key, and affects no device."""
    with confirm_changes(directory) as client:
        client.change_keys(api.ReplaceMetricsToken)
        print_result({"metrics_token": client.get_server_key().metrics_token}, as_json)
