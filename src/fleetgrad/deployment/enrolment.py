"""Enrolling devices from a CSV file, and replacing a device's key."""

import base64
import contextlib
import re
import unicodedata
from pathlib import Path

import msgspec

from fleetgrad.config.device_file import DeviceRows
from fleetgrad.config.tables import Table, read_table
from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.provisioning import open_provisioner
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, compute_agent_id
from fleetgrad.server.admin.changes.devices import (
    convert_record,
    is_usable_public_key,
    validate_name_and_labels,
)
from fleetgrad.server.admin_client import AdminClient

_SECRET_COLUMN_WORDS = ("private", "secret", "password")
_PUBLIC_KEY_COLUMN_PATTERN = re.compile("pub(lic)?_?key")
_EXPONENT_PATTERN = re.compile(r"\d([.,]\d+)?E\+\d+", re.IGNORECASE)
_MAX_UNSORTED_DEVICE_COUNT = 100_000
"""Above this, devices are enrolled in agent ID order, so that each entry rewrites few pages of the archive's
index instead of all of them (journal/admin-writes.md). Below it, they keep the order of the file."""


class EnrolmentReport(msgspec.Struct, frozen=True):
    device_count: int
    added_count: int
    updated_count: int
    unchanged_count: int
    revoked_count: int
    """Listed devices that are revoked, and stay so."""
    provisioned_count: int
    label_keys: list[str]


def parse_public_key(text: str) -> bytes:
    """Raises ValueError unless `text` is a usable X25519 key in hexadecimal or Base64."""
    key = b""
    with contextlib.suppress(ValueError):
        key = bytes.fromhex(text) if len(text) == 2 * KEY_SIZE else base64.b64decode(text, validate=True)
    if not is_usable_public_key(key):
        raise ValueError("expected a usable X25519 public key, as 64 hexadecimal or 44 Base64 characters")
    return key


def _get_label_columns(table: Table) -> dict[str, list[str]]:
    """Accents are composed, as a keyboard types them, so that `--label` finds the value."""
    return {
        key: [unicodedata.normalize("NFC", cell) for cell in cells]
        for key, cells in table.columns.items()
        if key not in ("name", "public_key")
    }


def _read_rows(table: Table) -> dict[str, tuple[int, Device]]:
    """Return (row_index, device) by name. A device without a key in the file has an empty one."""
    label_columns = _get_label_columns(table)
    if texts := [text for text in map(str.strip, table.unnamed_texts) if text and not text.isdecimal()]:
        raise InputError(
            f"{table.path}: the column with the value {min(texts)!r} has no header; name it or delete it"
        )
    for column in label_columns:
        if any(word in column for word in _SECRET_COLUMN_WORDS):
            raise InputError(f"{table.path}: column {column!r} would be stored as a label; remove it")
        if "public_key" not in table.columns and _PUBLIC_KEY_COLUMN_PATTERN.search(column):
            raise InputError(f"{table.path}: column {column!r} would be a label; rename it to public_key")
    names = table.columns["name"]
    rows: dict[str, tuple[int, Device]] = {}
    names_by_key: dict[bytes, str] = {}
    for row_index, key_text in enumerate(table.columns.get("public_key") or [""] * len(names)):
        name = names[row_index]
        labels = {key: cells[row_index] for key, cells in label_columns.items() if cells[row_index]}
        try:
            public_key = parse_public_key(key_text) if key_text else b""
        except ValueError as error:
            raise table.create_error(row_index, "public_key", str(error)) from error
        try:
            validate_name_and_labels(name, labels)
        except ValueError as error:
            raise table.create_error(row_index, "name", str(error)) from error
        device = Device(name, public_key, labels)
        first_index, first_device = rows.setdefault(name, (row_index, device))
        if first_device != device:
            line_number = table.line_numbers[first_index]
            raise table.create_error(row_index, "name", f"line {line_number} has another key or other labels")
        if public_key and names_by_key.setdefault(public_key, name) != name:
            raise table.create_error(row_index, "public_key", f"also the key of {names_by_key[public_key]!r}")
    if not rows:
        raise InputError(f"{table.path}: no devices below the header")
    return rows


def read_device_table(client: AdminClient, path: Path) -> Table:
    """Read a file with a `name` column, and refuse it if an enrolled name is above its header."""
    table = read_table(path, ["name"])
    if title_names := [row["name"] for row in table.title_rows.values() if row["name"]]:
        records = client.find_devices(title_names)
        table.refuse_rows_above_header(lambda row: row["name"] in records)
    return table


def enrol_from_file(
    client: AdminClient,
    path: Path,
    output_directory: Path | None,
    *,
    replaces_keys: bool = False,
    reuses_keys: bool = False,
    allows_mixed_fleet: bool = False,
    has_new_devices: bool = False,
) -> EnrolmentReport:
    """Check the whole file, then write any provisioning files, and only then commit."""
    table = read_device_table(client, path)
    rows, label_columns = _read_rows(table), _get_label_columns(table)
    read_index = client.get_read_index()
    records = client.find_devices(sorted(rows, key=compute_agent_id))  # reads the index sequentially
    changes, keyless_devices, updated_count = [], [], 0
    device_rows = DeviceRows(table)
    table.refuse_rows_above_header(device_rows.may_be_device)
    for name, (row_index, device) in rows.items():
        record = records.get(name)
        if record is not None:
            enrolled_key = bytes.fromhex(record.public_key)
            public_key = device.public_key or enrolled_key
            if public_key != enrolled_key and not replaces_keys:
                problem = f"{name!r} is enrolled with another key; pass --replace-keys to rotate it"
                raise table.create_error(row_index, "public_key", problem)
            for key in record.labels.keys() & table.short_rows.get(table.line_numbers[row_index], ()):
                problem = f"the row ends before this column; to remove the label, add {table.delimiter!r}"
                raise table.create_error(row_index, key, problem)
            labels = {k: v for k, v in record.labels.items() if k not in label_columns} | device.labels
            # An unchanged device is sent too: an interrupted run may have committed it without a receipt.
            changes.append(Device(name, public_key, labels))
            updated_count += public_key != enrolled_key or labels != record.labels
        elif _EXPONENT_PATTERN.fullmatch(name):
            problem = (
                "a spreadsheet rounded this to exponent notation; format the column as text and refill it"
            )
            raise table.create_error(row_index, "name", problem)
        elif device.public_key:
            changes.append(device)
        elif problem := device_rows.find_problem(row_index):
            raise table.create_error(row_index, "name", problem)
        elif output_directory is None:
            problem = "a new device needs a public_key, or pass --output-directory to generate its key"
            raise table.create_error(row_index, "name", problem)
        else:
            keyless_devices.append(device)

    def commit_changes() -> int:
        if len(changes) > _MAX_UNSORTED_DEVICE_COUNT:
            changes.sort(key=lambda device: compute_agent_id(device.name))
        return client.enrol_devices(
            changes, read_index=read_index, allows_mixed_fleet=allows_mixed_fleet, reuses_keys=reuses_keys
        )

    if output_directory is None or not (keyless_devices or output_directory.exists()):
        changed_count = commit_changes()
    else:
        with open_provisioner(client, output_directory) as provisioner:
            names = [device.name for device in keyless_devices]
            if not has_new_devices:
                provisioner.check_no_key_was_lost(names)
            keys = provisioner.provision_devices(names)
            changes += [Device(d.name, key, d.labels) for d, key in zip(keyless_devices, keys, strict=True)]
            try:
                changed_count = commit_changes()
            except InputError:
                provisioner.set_aside_invalid_files(names)
                raise
            provisioner.set_aside_invalid_files(rows.keys() - names)
    updated_count = min(updated_count, changed_count)  # a concurrent run may have made the same changes
    return EnrolmentReport(
        device_count=len(rows),
        added_count=changed_count - updated_count,
        updated_count=updated_count,
        unchanged_count=len(rows) - changed_count,
        revoked_count=sum(record.is_revoked for record in records.values()),
        provisioned_count=len(keyless_devices),
        label_keys=list(label_columns),
    )


def rotate_device_key(
    client: AdminClient, name: str, key_source: bytes | Path, reuses_keys: bool = False
) -> None:
    """`key_source` is the new public key, or the output directory for a generated key.

    A repeated call commits the file that an interrupted one wrote.
    """
    read_index, device = client.get_read_index(), client.get_device(name)
    if device.is_revoked:
        raise InputError(f"name={name!r} is revoked; enrol the device under a new name, with a new key")
    with contextlib.ExitStack() as stack:
        if isinstance(key_source, Path):
            provisioner = stack.enter_context(open_provisioner(client, key_source))
            if provisioner.read_public_key(name) == bytes.fromhex(device.public_key):
                # This changes nothing, but leaves the receipt that an interrupted call may have omitted.
                client.enrol_devices([convert_record(device)], read_index=read_index)
                raise InputError(
                    f"{provisioner.get_path(name)} exists and has the enrolled key; "
                    "choose another --output-directory to replace that key"
                )
            [key_source] = provisioner.provision_devices([name])
        client.enrol_devices(
            [Device(name, key_source, device.labels)], read_index=read_index, reuses_keys=reuses_keys
        )
