"""Generating device keys, and keeping their provisioning files in agreement with the cluster."""

import contextlib
import datetime
import hashlib
import logging
import os
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from urllib.parse import quote

from fleetgrad.agent.identity import Identity, read_identity, write_identity
from fleetgrad.coordinator.rollback import RESTORE_REASON
from fleetgrad.deployment.server_key import confirm_public_key
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.server.admin.api import MAX_PAGE_SIZE
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.files import create_directory_durably, lock_directory

_WRITER_THREAD_COUNT = 8
_MAX_STEM_LENGTH = 245
"""A file name has at most 255 bytes, and the staging file of `<stem>.json` adds 10."""
_SHORT_STEM_LENGTH = 200
_RESTORE_GUARD_PERIOD = datetime.timedelta(days=30)
_MIN_RESTORED_VERSION = 10**12
"""A restore numbers its version by the Unix time in milliseconds."""

logger = logging.getLogger(__name__)


def _find_recent_restore_time(client: AdminClient) -> str | None:
    """Return the time of a recent restore. Any restore may have lacked the receipt of an enrolment."""
    if client.list_versions(1)[0].version < _MIN_RESTORED_VERSION:
        return None
    min_time, max_index = datetime.datetime.now(datetime.UTC) - _RESTORE_GUARD_PERIOD, None
    while entries := client.list_admin_entries(MAX_PAGE_SIZE, max_index):
        for entry in entries:
            if datetime.datetime.fromisoformat(entry.time) < min_time:
                return None
            if entry.action == "rollback" and RESTORE_REASON in entry.details:
                return entry.time
        max_index = entries[-1].index - 1
    return None


class Provisioner:
    """Writes `<name>.json` with mode 0600, and never overwrites or deletes a key. See `open_provisioner`."""

    def __init__(self, client: AdminClient, output_directory: Path) -> None:
        self._client = client
        self._output_directory = output_directory
        replicas = client.list_agent_addresses()
        self._template = Identity("", b"", confirm_public_key(client), replicas, client.get_job().spec)

    def get_path(self, name: str) -> Path:
        stem = quote(name, safe="")
        if len(stem) > _MAX_STEM_LENGTH:
            stem = f"{stem[:_SHORT_STEM_LENGTH]}+{hashlib.sha256(name.encode()).hexdigest()[:32]}"
        return self._output_directory / f"{stem}.json"

    def _read_identity(self, name: str) -> Identity | None:
        path = self.get_path(name)
        if not path.exists():
            return None
        identity = read_identity(path)
        if (identity.name, identity.server_public_key) != (name, self._template.server_public_key):
            raise InputError(f"{path} is for another device or cluster; choose another output directory")
        return identity

    def read_public_key(self, name: str) -> bytes | None:
        identity = self._read_identity(name)
        return derive_public_key(identity.private_key) if identity else None

    def _provision_device(self, name: str) -> bytes:
        """An existing file keeps its key, and gets the cluster's current addresses."""
        old_identity = self._read_identity(name)
        private_key = old_identity.private_key if old_identity else os.urandom(KEY_SIZE)
        identity = replace(self._template, name=name, private_key=private_key)
        if identity != old_identity:
            write_identity(self.get_path(name), identity)
        return derive_public_key(private_key)

    def provision_devices(self, names: list[str]) -> list[bytes]:
        """Return each device's public key once its file is on disk. Threads overlap the syncs."""
        if len({name.casefold() for name in names}) < len(names):
            raise InputError("two names differ only in letter case, so their files could replace each other")
        with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
            return list(executor.map(self._provision_device, names))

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
    try:
        create_directory_durably(output_directory)
        with lock_directory(output_directory):
            yield Provisioner(client, output_directory)
    except OSError as error:
        raise InputError(f"cannot write to output_directory={output_directory}: {error}") from error
