"""Online, incremental backups, and restoring a cluster from one.

A backup is a directory with an archive and the server key. The archive starts as a verified copy of a
replica's file, and is then extended by applying the log, so an interrupted run never leaves an invalid one.
"""

import contextlib
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from fleetgrad.config.replica import ReplicaAddress
from fleetgrad.coordinator.entries import hash_entry
from fleetgrad.coordinator.rollback import create_restore
from fleetgrad.coordinator.state import create_entry
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.server.cluster.archive_checks import receive_archive_file, remove_database, verify_archive
from fleetgrad.server.cluster.files import try_lock_directory, write_file_durably
from fleetgrad.server.cluster.tls import SERVER_KEY_FILE
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import DamagedArchiveError, detect_damage
from fleetgrad.storage.entry_store import GENESIS_INDEX

ARCHIVE_FILE = "archive.sqlite"
VERIFICATION_FILE = "verified"
"""Empty. Its modification time is that of the archive's last complete verification."""

_VERIFICATION_INTERVAL_SECONDS = 86_400.0
_DOWNLOAD_TIMEOUT_SECONDS = 600.0
"""For starting a download. A replica sends no file during its own verification, which takes minutes."""
_RETRY_INTERVAL_SECONDS = 1.0


class BackupReport(msgspec.Struct, frozen=True):
    head_index: int
    head_hash: str
    version: int
    copied_entry_count: int
    size_bytes: int


class RestoreReport(msgspec.Struct, frozen=True):
    backup_version: int
    version: int
    """Has the weights of `backup_version`, and a number that the lost cluster cannot have used."""


@contextlib.contextmanager
def _report_file_errors(backup_directory: Path) -> Iterator[None]:
    try:
        with detect_damage():
            yield
    except (OSError, sqlite3.OperationalError) as error:
        raise InputError(f"backup_directory={backup_directory}: {error}") from error


@contextlib.contextmanager
def _lock_backup(backup_directory: Path) -> Iterator[None]:
    with try_lock_directory(backup_directory) as lock:
        if lock is None:
            raise InputError(f"another command is using backup_directory={backup_directory}")
        yield


def _download_archive(client: AdminClient, path: Path) -> None:
    """Copy the file of the first replica that delivers an intact one."""
    failures: dict[str, FleetgradError] = {}
    deadline = time.monotonic() + _DOWNLOAD_TIMEOUT_SECONDS
    while replicas := [
        r for r in client.replicas if not isinstance(failures.get(r.name), DamagedArchiveError)
    ]:
        for replica in replicas:
            try:
                with receive_archive_file(path) as file:
                    file.writelines(client.iterate_archive_file(replica))
            except (DamagedArchiveError, UnavailableError) as error:
                failures[replica.name] = error
            else:
                return
        if time.monotonic() > deadline:
            break
        time.sleep(_RETRY_INTERVAL_SECONDS)
    causes = "; ".join(f"{name}: {error}" for name, error in failures.items())
    raise UnavailableError(f"no replica delivered an intact archive ({causes})")


def _copy_new_entries(client: AdminClient, archive: Archive) -> None:
    head_index = client.get_head_index()
    if archive.head_index > 0:
        pages = client.iterate_entry_pages(archive.head_index, min(archive.head_index, head_index))
        if [hash_entry(entry) for page in pages for entry in page] != [archive.head_hash]:
            raise InputError(
                f"the backup's entry at index={archive.head_index} is not in this cluster's log; "
                "the backup is kept, so choose another directory"
            )
    for page in client.iterate_entry_pages(archive.head_index + 1, head_index):
        archive.append_entries(page)


def _verify_if_due(backup_directory: Path) -> None:
    """Appending reads few old rows, so their damage would otherwise be found only by a restore."""
    path = backup_directory / VERIFICATION_FILE
    if path.exists() and abs(time.time() - path.stat().st_mtime) < _VERIFICATION_INTERVAL_SECONDS:
        return
    try:
        verify_archive(backup_directory / ARCHIVE_FILE)
    except DamagedArchiveError as error:
        raise DamagedArchiveError(f"{error}; check the disk, and back up to a new directory") from error
    path.touch(0o600)


def create_backup(client: AdminClient, backup_directory: Path) -> BackupReport:
    """Create a backup, or extend an existing one of the same log to the current head."""
    archive_path, key_path = backup_directory / ARCHIVE_FILE, backup_directory / SERVER_KEY_FILE
    public_key = client.get_server_key().public_key
    with _report_file_errors(backup_directory):
        backup_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with _lock_backup(backup_directory):
            if not key_path.exists():
                if any(backup_directory.iterdir()):
                    raise InputError(f"{backup_directory} is neither empty nor a backup")
                write_file_durably(key_path, client.get_server_key(includes_private_key=True).private_key)
            if derive_public_key(_read_server_key(backup_directory)) != public_key:
                raise InputError(f"{backup_directory} is a backup of another cluster")
            is_new = not archive_path.exists()
            if is_new:
                remove_database(archive_path)
                _download_archive(client, archive_path)
                (backup_directory / VERIFICATION_FILE).touch(0o600)
            with contextlib.closing(Archive(archive_path)) as archive:
                previous_index = 0 if is_new else archive.head_index
                _copy_new_entries(client, archive)
                state = archive.state
            _verify_if_due(backup_directory)
        return BackupReport(
            head_index=state.head_index,
            head_hash=state.head_hash.hex(),
            version=state.version,
            copied_entry_count=state.head_index - previous_index,
            size_bytes=archive_path.stat().st_size,
        )


def _read_server_key(backup_directory: Path) -> bytes:
    path = backup_directory / SERVER_KEY_FILE
    private_key = path.read_bytes()
    if len(private_key) != KEY_SIZE:
        raise InputError(f"{path} has {len(private_key)} bytes, expected {KEY_SIZE}")
    return private_key


def _copy_archive(backup_directory: Path, path: Path) -> None:
    """Copy the files, since SQLite cannot open a WAL database on a read-only volume."""
    with _lock_backup(backup_directory):
        shutil.copyfile(backup_directory / ARCHIVE_FILE, path)
        if (wal_path := backup_directory / f"{ARCHIVE_FILE}-wal").exists():  # after a killed backup
            shutil.copyfile(wal_path, f"{path}-wal")


def _check_clock(archive: Archive, unix_time: float) -> None:
    """A restore takes its version number from the clock, so an early one would reuse the lost numbers.

    The times of later entries are not compared: one replica's wrong clock must not prevent a restore.
    """
    min_unix_time = max(archive.state.version / 1000, archive.entries.read_entry(GENESIS_INDEX).unix_time)
    if unix_time <= min_unix_time:
        raise InputError(
            f"this machine's clock has unix_time={unix_time:.0f}, but the cluster was created or last "
            f"restored at unix_time={min_unix_time:.0f}; set the clock, or version numbers would be reused"
        )


def restore_backup(
    backup_directory: Path,
    cluster_directory: Path,
    addresses: Sequence[ReplicaAddress],
    replaces_server_key: bool = False,
) -> RestoreReport:
    """Write a new cluster directory that continues the backup's log. The backup is not modified."""
    from fleetgrad.server.cluster.creation import (
        create_cluster,  # imports SciPy, which a backup does not need
    )

    with _report_file_errors(backup_directory):
        private_key = None if replaces_server_key else _read_server_key(backup_directory)
        cluster_directory.absolute().parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=cluster_directory.absolute().parent) as temporary_directory:
            path = Path(temporary_directory) / ARCHIVE_FILE
            _copy_archive(backup_directory, path)
            with contextlib.closing(Archive(path)) as archive:
                backup_version, now = archive.state.version, time.time()
                _check_clock(archive, now)
                archive.append_entries([create_entry(archive.state, create_restore(archive, now), now)])
                report = RestoreReport(backup_version, archive.state.version)
            create_cluster(cluster_directory, path, addresses, private_key)
    return report
