"""Enrolling devices from a CSV file, and replacing a device's key."""

import base64
import contextlib
import re
import unicodedata
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, compress, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleetgrad.config.device_file import DeviceRows
from fleetgrad.config.tables import Table, iterate_tables, read_table
from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.provisioning import open_provisioner
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE
from fleetgrad.server.admin.changes.devices import (
    DeviceBatch,
    create_batch,
    is_usable_public_key,
    validate_name_and_labels,
)
from fleetgrad.server.admin.client.device_spool import DeviceSpool, SegmentFile
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin_client import AdminClient

_SECRET_COLUMN_WORDS = ("private", "secret", "password")
_PUBLIC_KEY_COLUMN_PATTERN = re.compile("pub(lic)?_?key")
_EXPONENT_PATTERN = re.compile(r"\d([.,]\d+)?E\+\d+", re.IGNORECASE)
_TEXT_FORMULA_PATTERN = re.compile(r'="([^"]*)"')
_TABLE_LINE_COUNT = 100_000
"""The file is read in parts of this size, which bounds the memory."""


class EnrolmentReport(msgspec.Struct, frozen=True):
    device_count: int
    added_count: int
    updated_count: int
    unchanged_count: int
    revoked_count: int
    """Listed devices that are revoked, and stay so."""
    provisioned_count: int
    """The devices whose keys were generated."""
    label_keys: list[str]
    own_key_file_count: int = 0
    """The provisioning files of devices that are listed with their `public_key`."""


def _decode_key(text: str) -> bytes:
    return bytes.fromhex(text) if len(text) == 2 * KEY_SIZE else base64.b64decode(text, validate=True)


def parse_public_key(text: str) -> bytes:
    """Raises ValueError unless `text` is a usable X25519 key in hexadecimal or Base64."""
    key = b""
    with contextlib.suppress(ValueError):
        key = _decode_key(text)
    if not is_usable_public_key(key):
        raise ValueError("expected a usable X25519 public key, as 64 hexadecimal or 44 Base64 characters")
    return key


def _get_label_columns(table: Table) -> dict[str, list[str]]:
    """Accents are composed, as a keyboard types them, so that `--label` finds the value."""
    return {
        key: cells if "".join(cells).isascii() else [unicodedata.normalize("NFC", cell) for cell in cells]
        for key, cells in table.columns.items()
        if key not in ("name", "public_key")
    }


def _check_columns(table: Table) -> None:
    if texts := [text for text in map(str.strip, table.unnamed_texts) if text and not text.isdecimal()]:
        raise InputError(
            f"{table.path}: the column with the value {min(texts)!r} has no header; name it or delete it"
        )
    for column in (key for key in table.columns if key not in ("name", "public_key")):
        if any(word in column for word in _SECRET_COLUMN_WORDS):
            raise InputError(f"{table.path}: column {column!r} would be stored as a label; remove it")
        if "public_key" not in table.columns and _PUBLIC_KEY_COLUMN_PATTERN.search(column):
            raise InputError(f"{table.path}: column {column!r} would be a label; rename it to public_key")


def _list_labels(table: Table) -> list[dict[str, str]]:
    labels: list[dict[str, str]] = [{} for _ in table.line_numbers]
    for key, cells in _get_label_columns(table).items():
        for device_labels, cell in zip(labels, cells, strict=True):
            if cell:
                device_labels[key] = cell
    return labels


def _read_keyed_batch(table: Table) -> DeviceBatch | None:
    """Return None unless every row is a valid, distinct device with a key. `_read_rows` handles the rest."""
    key_texts, names = table.columns.get("public_key", [""]), table.columns["name"]
    with contextlib.suppress(ValueError, InputError):
        batch = create_batch(list(map(Device, names, map(_decode_key, key_texts), _list_labels(table))))
        return batch if len(batch.devices) == len(names) else None
    return None


def _read_rows(table: Table) -> dict[str, tuple[int, Device]]:
    """Return (row_index, device) by name. A device without a key in the file has an empty one."""
    names, all_labels = table.columns["name"], _list_labels(table)
    rows: dict[str, tuple[int, Device]] = {}
    names_by_key: dict[bytes, str] = {}
    for row_index, key_text in enumerate(table.columns.get("public_key") or [""] * len(names)):
        name, labels = names[row_index], all_labels[row_index]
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
    return rows


def _refuse_enrolled_titles(client: AdminClient, table: Table) -> None:
    if title_names := [row["name"] for row in table.title_rows.values() if row["name"]]:
        records = client.find_devices(title_names, includes_reports=False)
        table.refuse_rows_above_header(lambda row: row["name"] in records)


def _unwrap_text_formulas(client: AdminClient, table: Table) -> None:
    """Exports write `="007"` to keep a cell's leading zeros. A name that is enrolled in that form stays."""
    for column, cells in table.columns.items():
        if '="' in "".join(cells):
            matches = {cell: match for cell in cells if (match := _TEXT_FORMULA_PATTERN.fullmatch(cell))}
            for name in client.find_devices(matches, includes_reports=False) if column == "name" else ():
                del matches[name]
            cells[:] = [matches[cell][1].strip() if cell in matches else cell for cell in cells]


def read_device_table(client: AdminClient, path: Path) -> Table:
    """Read a file with a `name` column, and refuse it if an enrolled name is above its header."""
    table = read_table(path, ["name"])
    _unwrap_text_formulas(client, table)
    _refuse_enrolled_titles(client, table)
    return table


def _iterate_device_tables(client: AdminClient, path: Path) -> Iterator[Table]:
    for index, table in enumerate(iterate_tables(path, ["name"], _TABLE_LINE_COUNT)):
        _check_columns(table)
        _unwrap_text_formulas(client, table)
        if index == 0:
            _refuse_enrolled_titles(client, table)
            if not table.line_numbers:
                raise InputError(f"{table.path}: no devices below the header")
            table.refuse_rows_above_header(DeviceRows(table).may_be_device)
        yield table


def _find_records(
    client: AdminClient, tables: Iterator[Table]
) -> Iterator[tuple[Table, dict[str, DeviceRecord]]]:
    """A replica looks up each table's names while the next table is read."""
    with ThreadPoolExecutor(1) as executor:
        find_devices = partial(client.find_devices, includes_reports=False)
        lookups = ((table, executor.submit(find_devices, table.columns["name"])) for table in tables)
        for lookup, _ in pairwise(chain(lookups, [None])):
            assert lookup is not None
            yield lookup[0], lookup[1].result()


class _Changes(NamedTuple):
    keyed_devices: DeviceBatch
    keyless_devices: list[Device]
    updated_count: int


def _compare_rows(
    table: Table, records: dict[str, DeviceRecord], replaces_keys: bool, generates_keys: bool
) -> _Changes:
    """Check the rows against the enrolled `records`, and return the devices as the cluster must have them."""
    is_rounded = "+" in "".join(table.columns["name"])
    if not (records or is_rounded) and (batch := _read_keyed_batch(table)):
        return _Changes(batch, [], 0)
    changes, keyless_devices, updated_count = [], [], 0
    device_rows, label_columns = DeviceRows(table), table.columns.keys() - {"name", "public_key"}
    for name, (row_index, device) in _read_rows(table).items():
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
            # An unchanged device is sent too: an interrupted run may have left it unconfirmed.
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
        elif not generates_keys:
            problem = "a new device needs a public_key, or pass --output-directory to generate its key"
            raise table.create_error(row_index, "name", problem)
        else:
            keyless_devices.append(device)
    return _Changes(create_batch(changes), keyless_devices, updated_count)


def _list_own_keys(table: Table, changes: _Changes, records: dict[str, DeviceRecord]) -> dict[str, bytes]:
    """Return the public keys that the rows state, by name. A revoked device needs no file."""
    names = set(compress(table.columns["name"], table.columns.get("public_key", ())))
    names -= {name for name, record in records.items() if record.is_revoked}
    return {d.name: d.public_key for d in changes.keyed_devices.devices if d.name in names}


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
    updated_count = revoked_count = provisioned_count = own_key_count = 0
    with contextlib.ExitStack() as resources:
        spool = DeviceSpool(resources)
        keyless_file, keyed_name_file = (
            SegmentFile(resources, list[Device]),
            SegmentFile(resources, list[str]),
        )
        own_key_file = SegmentFile(resources, dict[str, bytes])
        tables = _iterate_device_tables(client, path)
        first_table, read_index = next(tables), client.get_read_index()
        for table, records in _find_records(client, chain([first_table], tables)):
            changes = _compare_rows(table, records, replaces_keys, output_directory is not None)
            spool.add_batch(changes.keyed_devices)
            if output_directory:
                keyless_file.write_segment(changes.keyless_devices)
                keyed_name_file.write_segment([device.name for device in changes.keyed_devices.devices])
                own_key_file.write_segment(own_keys := _list_own_keys(table, changes, records))
                own_key_count += len(own_keys)
            updated_count += changes.updated_count
            revoked_count += sum(record.is_revoked for record in records.values())
            provisioned_count += len(changes.keyless_devices)
        provisioner = None
        if output_directory and (provisioned_count or own_key_count or output_directory.exists()):
            provisioner = resources.enter_context(open_provisioner(client, output_directory))
            for own_keys in own_key_file.iterate_segments():
                provisioner.check_files(own_keys)
            for devices in () if has_new_devices else keyless_file.iterate_segments():
                provisioner.check_no_key_was_lost([device.name for device in devices])
            for devices in keyless_file.iterate_segments():
                keys = provisioner.provision_devices([device.name for device in devices])
                spool.add_devices(Device(d.name, key, d.labels) for d, key in zip(devices, keys, strict=True))
        try:
            changed_count = client.enrol_devices(
                spool, read_index=read_index, allows_mixed_fleet=allows_mixed_fleet, reuses_keys=reuses_keys
            )
        except InputError:
            if provisioner:
                for devices in keyless_file.iterate_segments():
                    provisioner.set_aside_invalid_files([device.name for device in devices])
            raise
        if provisioner:
            for names in keyed_name_file.iterate_segments():
                provisioner.set_aside_invalid_files(names)
            for own_keys in own_key_file.iterate_segments():  # no key is lost if this is interrupted
                provisioner.write_enrolled_files(own_keys)
    updated_count = min(updated_count, changed_count)  # a concurrent run may have made the same changes
    return EnrolmentReport(
        device_count=spool.device_count,
        added_count=changed_count - updated_count,
        updated_count=updated_count,
        unchanged_count=spool.device_count - changed_count,
        revoked_count=revoked_count,
        provisioned_count=provisioned_count,
        label_keys=list(_get_label_columns(table)),
        own_key_file_count=own_key_count,
    )


def rotate_device_key(
    client: AdminClient,
    name: str,
    output_directory: Path | None,
    own_public_key: bytes | None = None,
    reuses_keys: bool = False,
) -> None:
    """Without `own_public_key`, generate the key in `output_directory`.

    A repeated call commits the file that an interrupted one wrote.
    """
    read_index, device = client.get_read_index(), client.get_device(name)
    if device.is_revoked:
        raise InputError(f"name={name!r} is revoked; enrol the device under a new name, with a new key")
    with contextlib.ExitStack() as stack:
        provisioner = None
        if output_directory is not None:
            provisioner = stack.enter_context(open_provisioner(client, output_directory))
            provisioner.check_files([name])
        if (public_key := own_public_key) is None:
            assert provisioner is not None
            if provisioner.read_public_key(name) == bytes.fromhex(device.public_key):
                client.confirm_log()  # an earlier call may have ended before its confirmation
                raise InputError(
                    f"{provisioner.get_path(name)} exists and has the enrolled key; "
                    "choose another --output-directory to replace that key"
                )
            [public_key] = provisioner.provision_devices([name])
        client.enrol_devices(
            [Device(name, public_key, device.labels)], read_index=read_index, reuses_keys=reuses_keys
        )
        if provisioner and own_public_key:
            provisioner.set_aside_invalid_files([name])
            provisioner.write_enrolled_files({name: own_public_key})
