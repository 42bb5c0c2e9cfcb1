"""Generating device keys, and keeping their provisioning files in agreement with the cluster."""

import contextlib
import datetime
import hashlib
import json
import logging
import os
from collections.abc import Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import islice
from pathlib import Path
from urllib.parse import quote

import msgspec

from fleetgrad.agent.identity import Identity, convert_to_document, encode_server_fields
from fleetgrad.agent.store import Document, write_private_file
from fleetgrad.config.environment import BUILDINGS
from fleetgrad.coordinator.entries import Entry, Restore, RestoreKind
from fleetgrad.deployment.operators import read_operator_certificate
from fleetgrad.deployment.rehearsals import find_rehearsal_index
from fleetgrad.deployment.server_key import confirm_server_key
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.server.admin.api import MAX_PAGE_SIZE, CheckEnrolment
from fleetgrad.server.admin.documents import WriteResult
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.files import create_directory_durably, lock_directory

_WRITER_THREAD_COUNT = 8
_PROBE_FILE = ".write-probe"
_MAX_SCALED_OBSERVATION_SIZE = 1000
"""With more, the scaling could exceed the 64 KiB that the C program accepts for a file."""
_MAX_STEM_LENGTH = 245
"""A file name has at most 255 bytes, and the staging file of `<stem>.json` adds 10."""
_SHORT_STEM_LENGTH = 200
_RESTORE_GUARD_PERIOD = datetime.timedelta(days=30)
_MIN_RESTORED_VERSION = 10**12
"""No release gives a restore a lower version."""

logger = logging.getLogger(__name__)


def _restores_copy(entry: Entry) -> bool:
    return entry.body.kind is RestoreKind.COPY if isinstance(entry.body, Restore) else entry.is_restore


def _find_recent_restore_time(client: AdminClient) -> str | None:
    """Return the time of a recent restore of a backup directory, which may have lacked an enrolment."""
    if client.list_versions(1)[0].version < _MIN_RESTORED_VERSION:
        return None
    min_time, max_index = datetime.datetime.now(datetime.UTC) - _RESTORE_GUARD_PERIOD, None
    while entries := client.list_admin_entries(MAX_PAGE_SIZE, max_index):
        for entry in entries:
            if datetime.datetime.fromisoformat(entry.time) < min_time:
                return None
            if entry.action in ("rollback", "restore") and _restores_copy(client.read_entry(entry.index)):
                return entry.time
        max_index = entries[-1].index - 1
    return None


def _read_document(path: Path) -> tuple[Document, bytes]:
    """Return a provisioning file's fields, and the device's public key."""
    try:
        document = json.loads(path.read_bytes())
        if not (isinstance(document["name"], str) and document["server_public_key"]):
            raise ValueError("name or server_public_key is invalid")
        if "private_key" not in document:
            return document, bytes.fromhex(document["public_key"])
        if len(private_key := bytes.fromhex(document["private_key"])) != KEY_SIZE:
            raise ValueError(f"private_key must have {KEY_SIZE} bytes")
        return document, derive_public_key(private_key)
    except KeyError as error:
        raise InputError(f"{path}: field {error} is missing") from error
    except (OSError, TypeError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error


def _write_document(path: Path, document: Document, old_document: Document | None) -> bool:
    """Return False if the file already has these fields."""
    text = json.dumps(document, indent=2)
    if json.loads(text) == old_document:
        return False
    write_private_file(path, text.encode())
    return True


def _check_letter_case(names: Collection[str]) -> None:
    if len({name.casefold() for name in names}) < len(names):
        raise InputError("two names differ only in letter case, so their files could replace each other")


class Provisioner:
    """Writes `<name>.json` with mode 0600, and never overwrites or deletes a key. See `open_provisioner`."""

    def __init__(self, client: AdminClient, output_directory: Path) -> None:
        self._client = client
        self._output_directory = output_directory
        key, (config, spec) = confirm_server_key(client), client.get_job()
        replicas = client.list_agent_addresses(client.fetch_replicas())
        self._template = Identity("", b"", key.public_key, replicas, spec, key.root, key.generation)
        # A building's scaling is a constant of the agent's package, and its job can have megabytes.
        has_scaling = (
            config.environment.name != BUILDINGS and spec.observation_size <= _MAX_SCALED_OBSERVATION_SIZE
        )
        if has_scaling and (inputs := client.read_job().inputs):
            _, offsets, scales = zip(*inputs.observation_schema.values(), strict=True)
            self._template = replace(self._template, observation_offset=offsets, observation_scale=scales)

    def get_path(self, name: str) -> Path:
        stem = quote(name, safe="")
        if len(stem) > _MAX_STEM_LENGTH:
            stem = f"{stem[:_SHORT_STEM_LENGTH]}+{hashlib.sha256(name.encode()).hexdigest()[:32]}"
        return self._output_directory / f"{stem}.json"

    def _read_file(self, name: str) -> tuple[Document, bytes] | tuple[None, None]:
        path, template = self.get_path(name), self._template
        if not path.exists():
            return None, None
        document, public_key = _read_document(path)
        is_same_cluster = document["server_public_key"].lower() == template.server_public_key.hex() or (
            template.root and document.get("fleet_id") == template.root.fleet_id.hex()
        )
        if document["name"] != name or not is_same_cluster:
            raise InputError(f"{path} is for another device or cluster; choose another output directory")
        return document, public_key

    def read_public_key(self, name: str) -> bytes | None:
        return self._read_file(name)[1]

    def _provision_device(self, name: str, own_public_key: bytes | None) -> bytes:
        """An existing file keeps its private key, and gets the cluster's current addresses and keys."""
        old_document, public_key = self._read_file(name)
        if old_document and "private_key" in old_document:
            if own_public_key not in (None, public_key):
                raise InputError(
                    f"{self.get_path(name)} has the private key of another public_key, and is never "
                    "overwritten; move it away, or choose another output directory"
                )
            private_key = bytes.fromhex(old_document["private_key"])
        elif own_public_key is None and public_key is not None:
            raise InputError(
                f"{self.get_path(name)} is for a device with its own key; give its public_key, or choose "
                "another output directory"
            )
        else:
            private_key = b"" if own_public_key else os.urandom(KEY_SIZE)
        document = convert_to_document(replace(self._template, name=name, private_key=private_key))
        public_key = own_public_key or derive_public_key(private_key)
        if not private_key:
            del document["private_key"]
            document["public_key"] = public_key.hex()
        _write_document(self.get_path(name), document, old_document)
        return public_key

    def provision_devices(self, names: list[str], own_public_keys: Mapping[str, bytes] = {}) -> list[bytes]:
        """Return each device's public key once its file is on disk. Threads overlap the syncs.

        The file of a device in `own_public_keys` has no private key.
        """
        _check_letter_case(names)
        with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
            return list(executor.map(self._provision_device, names, map(own_public_keys.get, names)))

    def check_files(self, names: Collection[str]) -> None:
        """Raise the errors of `provision_devices` for own keys, whose files are written after the commit."""
        _check_letter_case(names)
        for name in names:
            self._read_file(name)
        if names:
            write_private_file(path := self._output_directory / _PROBE_FILE, b"\n")
            path.unlink()

    def write_enrolled_files(self, own_public_keys: Mapping[str, bytes]) -> None:
        try:
            self.provision_devices(list(own_public_keys), own_public_keys)
        except OSError as error:
            raise InputError(
                "the keys are enrolled, but their files are not all in "
                f"output_directory={self._output_directory}: {error}; repeat the command"
            ) from error

    def check_no_key_was_lost(self, names: list[str]) -> None:
        """Refuse to generate a key for a device that may have one from an enrolment that a restore undid."""
        name = next((name for name in names if not self.get_path(name).exists()), None)
        if name is not None and (restore_time := _find_recent_restore_time(self._client)):
            raise InputError(
                f"name={name!r} may have a key that the restore at {restore_time} lost; give its public_key, "
                f"copy its provisioning file to {self.get_path(name)}, or pass --new-devices if you will "
                "install the generated files"
            )

    def set_aside_invalid_files(self, names: Collection[str]) -> None:
        """Rename the files of devices that are enrolled with another key, so that nobody installs them."""
        records = self._client.find_devices(name for name in names if self.get_path(name).exists())
        new_paths = []
        for name, record in records.items():
            try:
                public_key = self.read_public_key(name)
            except InputError:  # The file is not this cluster's.
                continue
            if public_key is not None and public_key.hex() != record.public_key:
                path = self.get_path(name)
                new_name = f"{path.stem[:_SHORT_STEM_LENGTH]}.{public_key.hex()[:16]}.invalid"
                new_paths.append(path.rename(path.with_name(new_name)))
        if new_paths:
            logger.warning(
                "warning: renamed file_count=%d files whose keys are not enrolled, such as %s",
                len(new_paths),
                new_paths[0],
            )


@contextlib.contextmanager
def open_provisioner(client: AdminClient, output_directory: Path) -> Iterator[Provisioner]:
    """Wait until no other command uses `output_directory`. Commit the keys before leaving the context."""
    if read_operator_certificate(client.credentials_path)[0]:  # a role that may not enrol gets no file
        client.send_request(CheckEnrolment(client.create_write_id(), []), WriteResult)
    try:
        create_directory_durably(output_directory)
        with lock_directory(output_directory):
            yield Provisioner(client, output_directory)
    except OSError as error:
        raise InputError(f"cannot write to output_directory={output_directory}: {error}") from error


class UpdateReport(msgspec.Struct, frozen=True):
    file_count: int
    updated_count: int


def _iterate_file_batches(paths: Sequence[Path]) -> Iterator[list[Path]]:
    files = (file for path in paths for file in (sorted(path.glob("*.json")) if path.is_dir() else [path]))
    while batch := list(islice(files, MAX_PAGE_SIZE)):
        yield batch


def update_provisioning_files(client: AdminClient, paths: Sequence[Path]) -> UpdateReport:
    """Write the cluster's keys into the file of each enrolled device. Any other file fails the command."""
    if (key := client.get_server_key()).root is None:
        raise InputError("the cluster has no root key; run `fleetgrad keys init`")
    fields, failures = encode_server_fields(key.public_key, key.root, key.generation), list[str]()
    file_count = updated_count = 0
    is_rehearsal = find_rehearsal_index(client) is not None  # it has the device keys of production

    def update_file(path: Path, document: Document) -> bool:
        try:
            return _write_document(path, document | fields, document)
        except OSError as error:
            failures.append(f"{path}: {error}")
            return False

    for batch in _iterate_file_batches(paths):
        files = {}
        for path in batch:
            try:
                files[path] = _read_document(path)
            except InputError as error:
                failures.append(str(error))
        records = client.find_devices((d["name"] for d, _ in files.values()), includes_reports=False)
        documents = {}
        for path, (document, device_key) in files.items():
            if is_rehearsal and document.get("fleet_id") != key.root.fleet_id.hex():
                failures.append(f"{path}: it has another fleet_id, and this cluster is a rehearsal")
            elif (record := records.get(document["name"])) and record.public_key == device_key.hex():
                documents[path] = document
            else:
                failures.append(f"{path}: name={document['name']!r} is not enrolled with this file's key")
        with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
            updated_count += sum(executor.map(update_file, documents, documents.values()))
        file_count += len(batch)
    if failures:
        raise InputError(
            f"failed_count={len(failures)} of file_count={file_count} files are unchanged, and the others "
            f"are up to date. The first is {failures[0]}"
        )
    if not file_count:
        raise InputError(f"paths={list(map(str, paths))} have no .json file")
    return UpdateReport(file_count, updated_count)
