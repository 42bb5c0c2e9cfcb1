"""Online, incremental backups.

A backup is a directory with an archive and the server key. The archive starts as a verified copy of a
replica's file, and is then extended by applying the log, so an interrupted run never leaves an invalid one.
"""

import contextlib
import math
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.coordinator.entries import KeyChange, hash_entry
from fleetgrad.deployment.rehearsals import find_rehearsal_index
from fleetgrad.deployment.server_key import confirm_server_key
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.repository.keys import unseal_secret
from fleetgrad.repository.stores import is_url
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import ServerKey
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.server.archiver.verification import (
    is_large_archive,
    receive_archive_file,
    remove_database,
    verify_archive,
)
from fleetgrad.server.files import (
    create_directory_durably,
    get_staging_path,
    try_lock_directory,
    write_file_durably,
)
from fleetgrad.server.tls import REPLICA_AUTHORITY_FILE, SERVER_KEY_FILE, hash_server_key
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import DamagedArchiveError, detect_damage
from fleetgrad.storage.cluster_record import ClusterRecord, read_cluster_record, write_cluster_record

ARCHIVE_FILE = "archive.sqlite"
RECEIPTS_DIRECTORY = "receipts"
SEALED_KEY_FILE = "server-key.sealed"
"""The server key, sealed to the recovery key. It replaces `SERVER_KEY_FILE`, which no role can read."""
SOURCE_FILE = "source.json"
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
    verification_age_seconds: int = 0
    """Since the last check of the old entries. It is 0 unless the backup is too large to check each time."""


class BackupSource(msgspec.Struct, frozen=True):
    """The cluster of the backup's last run."""

    replicas: list[ReplicaEndpoints]
    replica_authority_pem: str
    receipts_directory: str
    """Where a release before 0.8.0 records the changes of the operator who took the backup."""


@contextlib.contextmanager
def report_file_errors(backup_directory: Path) -> Iterator[None]:
    try:
        with detect_damage():
            yield
    except (OSError, sqlite3.OperationalError) as error:
        raise InputError(f"backup_directory={backup_directory}: {error}") from error


@contextlib.contextmanager
def lock_backup(backup_directory: Path) -> Iterator[None]:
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


def _check_cluster_is_not_fenced(client: AdminClient) -> None:
    """A fenced cluster's last entries are not in its successor's log, which could not extend the backup."""
    if (repository := client.get_status().repository) and repository.state == "fenced":
        raise InputError(
            f"this cluster is fenced: {repository.detail}; the backup is kept, so extend it from the cluster "
            "that has the repository, or choose another directory"
        )


def _copy_new_entries(client: AdminClient, archive: Archive, is_new: bool = False) -> None:
    head_index = client.get_head_index()
    if not is_new:  # after the read of `head_index`, so that no entry up to it follows the fence
        _check_cluster_is_not_fenced(client)
    if archive.head_index > 0:
        pages = client.iterate_entry_pages(archive.head_index, min(archive.head_index, head_index))
        if [hash_entry(entry) for page in pages for entry in page] != [archive.head_hash]:
            raise InputError(
                f"the backup's entry at index={archive.head_index} is not in this cluster's log; "
                "the backup is kept, so choose another directory"
            )
        if index := find_rehearsal_index(client, archive.head_index, archive.state.version):
            raise InputError(
                f"this is a backup of another cluster, which the test restore at {index=} copied; "
                "the backup is kept, so choose another directory"
            )
    if archive.first_index > 1:
        archive.policies.get_rollback_source = lambda version: client.get_coefficients(version).coefficients
    for page in client.iterate_entry_pages(archive.head_index + 1, head_index):
        archive.append_entries(page)


def _verify_if_due(backup_directory: Path, is_new: bool) -> int:
    """Return the age of the last verification. Appending reads few old rows, so it misses their damage."""
    path = backup_directory / VERIFICATION_FILE
    age_seconds = abs(time.time() - path.stat().st_mtime) if path.exists() else math.inf
    if (
        is_new or is_large_archive(backup_directory / ARCHIVE_FILE)
    ) and age_seconds < _VERIFICATION_INTERVAL_SECONDS:
        return 0 if is_new else math.ceil(age_seconds)
    try:
        verify_archive(backup_directory / ARCHIVE_FILE)
    except DamagedArchiveError as error:
        raise DamagedArchiveError(f"{error}; check the disk, and back up to a new directory") from error
    path.touch(0o600)
    return 0


def _save_server_key(client: AdminClient, archive: Archive | None, backup_directory: Path) -> None:
    """Save the current key: in plain if `client` has the cluster directory, and otherwise sealed."""
    try:
        private_key = client.send_as_replica(api.GetServerKey(True), ServerKey).private_key
    except api.AccessDeniedError as error:
        if not (sealed_key := client.send_request(api.GetSealedServerKey(), bytes)):
            raise InputError(
                "the cluster has no recovery key to which the backup's server key could be sealed; pass the "
                "cluster directory as --directory, or run `fleetgrad repository init URL` first"
            ) from error
        write_file_durably(backup_directory / SEALED_KEY_FILE, sealed_key)
    else:
        if (
            archive
            and archive.state.keys
            and archive.state.keys.current.digest != hash_server_key(private_key)
        ):
            raise FleetgradError("the server key was replaced during the backup; repeat the command")
        write_file_durably(backup_directory / SERVER_KEY_FILE, private_key)


def create_backup(client: AdminClient, backup_directory: Path) -> BackupReport:
    """Create a backup, or extend an existing one of the same log to the current head."""
    if is_url(str(backup_directory)):
        raise InputError(
            "backup_directory must be a local path, and not a URL, because a backup holds the server key; "
            "to keep the log in a bucket, run `fleetgrad repository init URL`"
        )
    archive_path, key_path = backup_directory / ARCHIVE_FILE, backup_directory / SERVER_KEY_FILE
    server_key = confirm_server_key(client)
    public_key = server_key.public_key
    with report_file_errors(backup_directory):
        create_directory_durably(backup_directory)
        with lock_backup(backup_directory):
            key_paths = (key_path, backup_directory / SEALED_KEY_FILE)
            if has_no_key := not any(path.exists() for path in key_paths):
                if set(backup_directory.iterdir()) - set(map(get_staging_path, key_paths)):
                    raise InputError(f"{backup_directory} is neither empty nor a backup")
                _save_server_key(client, None, backup_directory)
            private_key = read_server_key(backup_directory) if key_path.exists() else None
            is_new = not archive_path.exists()
            may_be_replaced = server_key.generation > 0 and not is_new  # the log then tells
            if private_key and derive_public_key(private_key) != public_key and not may_be_replaced:
                raise InputError(
                    f"{backup_directory} is a backup of another cluster, or its {SERVER_KEY_FILE} is damaged"
                )
            if is_new:
                _write_source(client, backup_directory)
                remove_database(archive_path)
                _download_archive(client, archive_path)
                (backup_directory / VERIFICATION_FILE).touch(0o600)
            with contextlib.closing(Archive(archive_path)) as archive:
                previous_index = 0 if is_new else archive.head_index
                _copy_new_entries(client, archive, is_new)
                record, keys = read_cluster_record(archive), archive.state.keys
                if private_key and record and not is_logged_key(archive, private_key):
                    check_key_digest(private_key, record, backup_directory)
                is_replaced = private_key and keys and keys.current.digest != hash_server_key(private_key)
                if is_replaced or not (private_key or has_no_key):
                    _save_server_key(client, archive, backup_directory)
                if private_key and record is None and not is_replaced:
                    record = ClusterRecord(
                        hash_server_key(private_key),
                        public_key,
                        tuple(client.replicas),
                        _read_authority(client),
                    )
                    write_cluster_record(archive, record)
                state = archive.state
            _write_source(client, backup_directory)
            age_seconds = _verify_if_due(backup_directory, is_new)
        # The backup is complete, also if this fails.
        with contextlib.suppress(InputError, UnavailableError):
            client.send_request(api.ReportBackup(), bool)
        return BackupReport(
            head_index=state.head_index,
            head_hash=state.head_hash.hex(),
            version=state.version,
            copied_entry_count=state.head_index - previous_index,
            size_bytes=archive_path.stat().st_size,
            verification_age_seconds=age_seconds,
        )


def read_server_key(backup_directory: Path, recovery_key: bytes | None = None) -> bytes:
    path, sealed_path = backup_directory / SERVER_KEY_FILE, backup_directory / SEALED_KEY_FILE
    if sealed_path.exists() and not path.exists():
        if recovery_key is None:
            raise InputError(
                f"{sealed_path} is sealed, because the backup was taken without the cluster directory; pass "
                f"--recovery-key, or copy a replica's {SERVER_KEY_FILE} beside it"
            )
        try:
            return unseal_secret(sealed_path.read_bytes(), recovery_key, "")
        except InputError as error:
            raise InputError(f"{sealed_path} is damaged, or is sealed to another recovery key") from error
    private_key = path.read_bytes()
    if len(private_key) != KEY_SIZE:
        raise InputError(f"{path} has {len(private_key)} bytes, expected {KEY_SIZE}")
    return private_key


def is_logged_key(archive: Archive, private_key: bytes) -> bool:
    """Return whether a `KeyChange` names the key. The cluster's record has only that of its creation."""
    digest, entries = hash_server_key(private_key), archive.iterate_admin_entries(KeyChange)
    return any(isinstance(e.body, KeyChange) and e.body.keys.current.digest == digest for e in entries)


def check_key_digest(private_key: bytes, record: ClusterRecord, backup_directory: Path) -> None:
    if hash_server_key(private_key) != record.server_key_digest:
        raise InputError(
            f"the server key in {backup_directory / SERVER_KEY_FILE} is damaged: the archive expects "
            f"server_key_digest={record.server_key_digest}; copy the key from a replica's credentials "
            "or another backup"
        )


def _read_authority(client: AdminClient) -> str:
    return (client.credentials_path / REPLICA_AUTHORITY_FILE).read_text()


def _write_source(client: AdminClient, backup_directory: Path) -> None:
    receipts_directory = client.credentials_path.with_name(RECEIPTS_DIRECTORY)
    source = BackupSource(client.replicas, _read_authority(client), str(receipts_directory))
    write_file_durably(backup_directory / SOURCE_FILE, msgspec.json.format(msgspec.json.encode(source)))


def read_source(backup_directory: Path) -> BackupSource | None:
    """Return None for a backup of a release before 0.5.0, or one assembled from a replica's files."""
    path = backup_directory / SOURCE_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=BackupSource) if path.exists() else None
    except ValueError as error:
        raise InputError(f"{path}: {error}; delete it to restore without it") from error
