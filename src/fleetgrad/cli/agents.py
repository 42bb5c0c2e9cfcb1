"""`fleetgrad agents`: enrol, inspect and revoke devices."""

import gc
from collections import Counter
from collections.abc import Iterator
from itertools import chain, islice
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fleetgrad.cli.admin_options import (
    DEFAULT_DIRECTORY,
    DirectoryOption,
    LimitOption,
    ReasonOption,
    confirm_changes,
    parse_labels,
)
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.switches import refuse_switch_columns
from fleetgrad.deployment.enrolment import (
    enrol_from_file,
    parse_public_key,
    read_device_table,
    rotate_device_key,
)
from fleetgrad.errors import InputError
from fleetgrad.server.admin.api import MAX_PAGE_SIZE, SUSPECT_HISTORY_HOURS
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin_client import AdminClient

_RECENT_OUTCOME_COUNT = 100

application = create_application("Enrol, inspect and revoke devices.")

NameArgument = Annotated[str, typer.Argument(help="The device's name.")]
NamesArgument = Annotated[list[str] | None, typer.Argument(help="The devices' names.")]
FileOption = Annotated[Path | None, typer.Option(help="CSV with a name column.")]
LabelOption = Annotated[
    list[str] | None, typer.Option("--label", help="key=value. A device must have all given labels.")
]
OutputOption = Annotated[
    Path | None, typer.Option(help="Generate keys, and write one provisioning file per device here.")
]
# Off by default because a replaced key may have leaked. Turn it on to undo a mistaken rotation
# (journal/decisions/keys-and-targets.md).
ReuseKeysOption = Annotated[bool, typer.Option("--reuse-keys", help="Accept keys that a rotation replaced.")]


@application.command("enrol")
def enrol_devices(
    file: Annotated[Path, typer.Argument(help="CSV with name, public_key, and one column per label.")],
    output_directory: OutputOption = None,
    replace_keys: Annotated[
        bool, typer.Option("--replace-keys", help="Rotate enrolled devices to the keys in the file.")
    ] = False,
    reuses_keys: ReuseKeysOption = False,
    # Off by default because the devices would follow a policy that simulated agents train. Turn it on to
    # test real firmware among a simulated fleet (journal/decisions/keys-and-targets.md).
    allows_simulated_devices: Annotated[
        bool,
        typer.Option("--allow-simulated-devices", help="Enrol although the cluster has a simulated fleet."),
    ] = False,
    # Off by default because a repeated enrolment would generate keys that the devices lack. Turn it on for
    # devices that were never enrolled (journal/decisions/keys-and-targets.md).
    has_new_devices: Annotated[
        bool, typer.Option("--new-devices", help="Generate keys although a restore may have lost enrolments.")
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Add devices and update their labels. Repeating the command changes nothing."""
    gc.disable()  # collections would double the time to read a large file, which creates no cycles
    try:
        with confirm_changes(directory) as client:
            report = enrol_from_file(
                client,
                file,
                output_directory,
                replaces_keys=replace_keys,
                reuses_keys=reuses_keys,
                allows_mixed_fleet=allows_simulated_devices,
                has_new_devices=has_new_devices,
            )
            print_result(report, as_json)
    finally:
        gc.enable()


@application.command("list")
def list_devices(
    label: LabelOption = None,
    revoked: Annotated[bool, typer.Option("--revoked", help="Only revoked devices.")] = False,
    quarantined: Annotated[bool, typer.Option("--quarantined", help="Only quarantined devices.")] = False,
    limit: Annotated[int, typer.Option(min=1, max=10**9, help="The most devices to print.")] = 100,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List devices in order of enrolment. --json adds their keys."""
    page_size = min(limit + 1, MAX_PAGE_SIZE)
    client = AdminClient(directory)
    devices = client.iterate_devices(parse_labels(label), revoked, page_size, quarantined)
    page = list(islice(devices, limit))
    rows = [
        {"name": d.name, "is_revoked": d.is_revoked, "is_quarantined": d.is_quarantined, "labels": d.labels}
        for d in page
    ]
    print_result(page if as_json else rows, as_json)
    if next(devices, None):
        typer.echo(f"more devices match; raise --limit={limit}", err=True)


@application.command("show")
def show_device(
    name: NameArgument, directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show a device, and count the outcomes of its last 100 submissions."""
    client = AdminClient(directory)
    device = client.get_device(name)
    outcomes = client.list_outcomes(name, _RECENT_OUTCOME_COUNT)
    activity = {
        "last_outcome_time": outcomes[0].time if outcomes else None,
        "recent_outcomes": dict(Counter(record.outcome for record in outcomes)),
    }
    print_result(msgspec.structs.asdict(device) | activity, as_json)


@application.command("outcomes")
def list_outcomes(
    name: NameArgument,
    limit: LimitOption = 20,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List what the rounds decided about a device's submissions, newest first."""
    outcomes = AdminClient(directory).list_outcomes(name, limit)
    print_result(outcomes if as_json else list(map(msgspec.structs.asdict, outcomes)), as_json)


@application.command("suspects")
def list_suspects(
    limit: LimitOption = 20,
    hours: Annotated[float, typer.Option(help="The fleet hours to examine.")] = SUSPECT_HISTORY_HOURS,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Rank devices by the evidence against them, and list the faulty and the silent ones."""
    suspects = msgspec.to_builtins(AdminClient(directory).list_suspects(limit, hours))
    if not as_json:
        columns = ("name", "score", "is_suspect", "is_quarantined", "labels", "evidence")
        suspects["agents"] = [{column: agent[column] for column in columns} for agent in suspects["agents"]]
    print_result(suspects, as_json)


def _read_names(
    client: AdminClient, names: list[str] | None, label: list[str] | None, file: Path | None
) -> list[str]:
    """Return no name if the devices are selected by `label`."""
    if sum(map(bool, (names, label, file))) != 1:
        raise InputError("select devices in exactly one way: by names, by --label or by --file")
    if not file:
        return names or []
    refuse_switch_columns(table := read_device_table(client, file), is_selection=True)
    if not table.columns["name"]:
        raise InputError(f"no device matches {file}")
    return table.columns["name"]


def _select_devices(
    client: AdminClient, names: list[str] | None, label: list[str] | None, file: Path | None
) -> Iterator[list[DeviceRecord]]:
    """Yield batches, so that the command takes effect before a label's search has ended."""
    names = _read_names(client, names, label, file)
    if label:
        batches = filter(None, client.iterate_selection(parse_labels(label)))
    else:
        devices = client.find_devices(names, includes_reports=False)
        if unknown_names := set(names).difference(devices):
            raise InputError(f"name={min(unknown_names)!r} is not enrolled; nothing was changed")
        batches = filter(None, [list(devices.values())])
    if not (first_batch := next(batches, None)):
        raise InputError(f"no device matches {label or file}")
    yield first_batch
    yield from batches


@application.command("quarantine")
def quarantine_devices(
    names: NamesArgument = None,
    label: LabelOption = None,
    file: FileOption = None,
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Refuse the submissions of devices until they are released. They still get every policy."""
    with confirm_changes(directory) as client:
        counts = Counter[bool]()
        for devices in _select_devices(client, names, label, file):
            client.set_quarantine([device.name for device in devices], is_release=False, reason=reason)
            counts.update(device.is_quarantined for device in devices)
        print_result({"quarantined_count": counts[False], "already_quarantined_count": counts[True]}, as_json)


@application.command("release")
def release_devices(
    names: NamesArgument = None,
    label: LabelOption = None,
    file: FileOption = None,
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """End the quarantine of devices. A revoked device stays revoked."""
    with confirm_changes(directory) as client:
        read_index = client.get_read_index()
        devices = list(chain.from_iterable(_select_devices(client, names, label, file)))
        # Every device is named, so that repeating an interrupted command confirms its change.
        client.set_quarantine(
            [d.name for d in devices], is_release=True, reason=reason, read_index=read_index
        )
        released_count = sum(device.is_quarantined for device in devices)
        counts = {"released_count": released_count, "not_quarantined_count": len(devices) - released_count}
        print_result(counts | {"still_revoked_count": sum(device.is_revoked for device in devices)}, as_json)


@application.command("revoke")
def revoke_devices(
    names: NamesArgument = None,
    label: LabelOption = None,
    file: FileOption = None,
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Revoke devices permanently. Their pending submissions are never applied."""
    with confirm_changes(directory) as client:
        if label and not (names or file):
            result = client.revoke_labelled_devices(parse_labels(label), reason)
            revoked_count, earlier_count, other_spellings = result
            if not any(result):
                raise InputError(f"no device matches {label}")
        else:
            names, other_spellings = _read_names(client, names, label, file), set()
            revoked_count, earlier_count = client.revoke_enrolled_devices(names, reason)
        print_result({"revoked_count": revoked_count, "already_revoked_count": earlier_count}, as_json)
    if other_spellings:
        raise InputError(
            f"devices with the labels {sorted(other_spellings)} differ in letter case, and are not revoked, "
            "because that is permanent; repeat the command with each spelling that you mean"
        )


@application.command("rotate-key")
def rotate_key(
    name: NameArgument,
    public_key: Annotated[str | None, typer.Option(help="The new key, in hexadecimal or Base64.")] = None,
    output_directory: OutputOption = None,
    reuses_keys: ReuseKeysOption = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Replace a device's key. The old key stops working at once; labels and history stay."""
    if public_key is None and output_directory is None:
        raise InputError("pass --public-key, --output-directory or both")
    try:
        own_public_key = None if public_key is None else parse_public_key(public_key)
    except ValueError as error:
        raise InputError(f"--public-key={public_key!r}: {error}") from error
    with confirm_changes(directory) as client:
        rotate_device_key(client, name, output_directory, own_public_key, reuses_keys)
        print_result(client.get_device(name), as_json)
