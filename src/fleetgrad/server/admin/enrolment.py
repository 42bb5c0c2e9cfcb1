"""Enrolling devices from a CSV file, and writing the provisioning files of generated keys."""

import base64
import contextlib
import os
import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from urllib.parse import quote

import msgspec

from fleetgrad.agent.identity import Identity, read_identity, write_identity
from fleetgrad.config.tables import Table, read_table
from fleetgrad.coordinator.entries import Device
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, compute_agent_id, derive_public_key
from fleetgrad.server.admin.devices import is_usable_public_key, validate_name_and_labels
from fleetgrad.server.admin_client import AdminClient

_SECRET_COLUMN_WORDS = ("private", "secret", "password")
_PUBLIC_KEY_COLUMN_PATTERN = re.compile("pub(lic)?_?key")
_TOTAL_ROW_PATTERN = re.compile(r"(.* )?(sub-?)?totals?([ :][\d :(),.]*)?|sum:?", re.IGNORECASE)
_WRITER_THREAD_COUNT = 8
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


class Provisioner:
    """Writes `<name>.json` with mode 0600. An existing file is reused, so a repeated run loses no key."""

    def __init__(self, client: AdminClient, output_directory: Path) -> None:
        self._output_directory = output_directory
        replicas = client.list_agent_addresses()
        self._template = Identity(
            "", b"", client.get_server_key().public_key, replicas, client.get_job().spec
        )

    def get_path(self, name: str) -> Path:
        return self._output_directory / f"{quote(name, safe='')}.json"

    def _provision_device(self, name: str) -> bytes:
        path = self.get_path(name)
        if not path.exists():
            identity = replace(self._template, name=name, private_key=os.urandom(KEY_SIZE))
            write_identity(path, identity)
            return derive_public_key(identity.private_key)
        identity = read_identity(path)
        if identity != replace(self._template, name=name, private_key=identity.private_key):
            raise InputError(f"{path} is for another device or cluster; choose another output directory")
        return derive_public_key(identity.private_key)

    def provision_devices(self, names: list[str]) -> list[bytes]:
        """Return each device's public key once its file is on disk. Threads overlap the syncs."""
        if len({name.casefold() for name in names}) < len(names):
            raise InputError("two names differ only in letter case, so their files could replace each other")
        try:
            self._output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
                return list(executor.map(self._provision_device, names))
        except OSError as error:
            raise InputError(f"cannot write to output_directory={self._output_directory}: {error}") from error


def _get_label_columns(table: Table) -> dict[str, list[str]]:
    return {key: cells for key, cells in table.columns.items() if key not in ("name", "public_key")}


def _read_rows(table: Table) -> dict[str, tuple[int, Device]]:
    """Return (row_index, device) by name. A device without a key in the file has an empty one."""
    label_columns = _get_label_columns(table)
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


def enrol_from_file(
    client: AdminClient, path: Path, output_directory: Path | None, replaces_keys: bool
) -> EnrolmentReport:
    """Check the whole file, then write any provisioning files, and only then commit."""
    table = read_table(path, ["name"])
    rows, label_columns = _read_rows(table), _get_label_columns(table)
    records = client.find_devices(sorted(rows, key=compute_agent_id))  # reads the index sequentially
    changes, keyless_devices, updated_count = [], [], 0
    for name, (row_index, device) in rows.items():
        record = records.get(name)
        if record is not None:
            enrolled_key = bytes.fromhex(record.public_key)
            public_key = device.public_key or enrolled_key
            if public_key != enrolled_key and not replaces_keys:
                problem = f"{name!r} is enrolled with another key; pass --replace-keys to rotate it"
                raise table.create_error(row_index, "public_key", problem)
            labels = {k: v for k, v in record.labels.items() if k not in label_columns} | device.labels
            if public_key != enrolled_key or labels != record.labels:
                changes.append(Device(name, public_key, labels))
                updated_count += 1
        elif device.public_key:
            changes.append(device)
        elif _TOTAL_ROW_PATTERN.fullmatch(name):
            problem = "this looks like a total row; delete it, or give its public_key if it is a device"
            raise table.create_error(row_index, "name", problem)
        elif output_directory is None:
            problem = "a new device needs a public_key, or pass --output-directory to generate its key"
            raise table.create_error(row_index, "name", problem)
        else:
            keyless_devices.append(device)
    if keyless_devices and output_directory is not None:
        keys = Provisioner(client, output_directory).provision_devices([d.name for d in keyless_devices])
        changes += [Device(d.name, key, d.labels) for d, key in zip(keyless_devices, keys, strict=True)]
    if len(changes) > _MAX_UNSORTED_DEVICE_COUNT:
        changes.sort(key=lambda device: compute_agent_id(device.name))
    client.enrol_devices(changes)
    return EnrolmentReport(
        device_count=len(rows),
        added_count=len(changes) - updated_count,
        updated_count=updated_count,
        unchanged_count=len(rows) - len(changes),
        revoked_count=sum(record.is_revoked for record in records.values()),
        provisioned_count=len(keyless_devices),
        label_keys=list(label_columns),
    )
