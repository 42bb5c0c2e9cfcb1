"""Writing a new cluster that continues a backup, with the device changes that followed the backup."""

import contextlib
import shutil
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.coordinator.entries import Enrolment, EntryBody, Quarantine, Revocation
from fleetgrad.coordinator.rollback import RESTORE_REASON, create_restore
from fleetgrad.coordinator.rollout import change_rollout, create_rollout, find_share
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.backup import (
    ARCHIVE_FILE,
    BackupSource,
    lock_backup,
    read_server_key,
    read_source,
    report_file_errors,
)
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id, derive_public_key
from fleetgrad.server.admin.client.receipts import Receipt, read_receipts
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.files import create_directory_durably
from fleetgrad.server.tls import HandshakeTimeoutError, verify_server_certificate
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.entry_store import GENESIS_INDEX


class RestoreReport(msgspec.Struct, frozen=True):
    backup_version: int
    source_version: int
    """`backup_version`, or the version to which a receipt shows a later rollback."""
    version: int
    """Has the weights of `source_version`, and a number that the lost cluster cannot have used."""
    backup_time: str
    """Of the backup's last entry."""
    receipt_count: int
    """The receipts that were found, including those from before `backup_time`."""
    reapplied_enrolment_count: int
    reapplied_revocation_count: int
    rollout_fraction: float
    """Always 0: nothing shows whether a receipt is missing, such as that of an emergency stop."""


def _copy_archive(backup_directory: Path, path: Path) -> None:
    """Copy the files, since SQLite cannot open a WAL database on a read-only volume."""
    with lock_backup(backup_directory):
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


def _check_source_is_stopped(source: BackupSource) -> None:
    """Devices cannot tell two clusters with one server key apart."""

    def is_running(replica: ReplicaEndpoints) -> bool:
        try:
            verify_server_certificate(replica.host, replica.admin_port, source.replica_authority_pem)
        except OSError as error:
            return isinstance(error, HandshakeTimeoutError)
        return True

    with ThreadPoolExecutor() as executor:
        for replica, result in zip(source.replicas, executor.map(is_running, source.replicas), strict=True):
            if result:
                raise InputError(
                    f"{replica.name} of the backup's cluster still runs at host={replica.host} "
                    f"admin_port={replica.admin_port}; stop every replica, or pass --allow-running-original "
                    "to test the backup at addresses that no device uses"
                )


def _append_body(archive: Archive, body: EntryBody, unix_time: float) -> None:
    archive.append_entries([create_entry(archive.state, body, unix_time)])


def _apply_receipts(archive: Archive, receipts: Sequence[Receipt], unix_time: float) -> tuple[int, int]:
    """Return how many devices were enrolled or changed, and how many revoked."""
    backup_position = (archive.state.version, archive.head_index)
    enrolled_names: set[str] = set()
    for receipt in receipts:
        if receipt.enrolled_devices and receipt.position > backup_position:
            _append_body(archive, Enrolment(receipt.enrolled_devices), unix_time)
            enrolled_names.update(device.name for device in receipt.enrolled_devices)
    revoked_count = 0
    for receipt in receipts:  # A revocation is permanent, so its position does not matter.
        records = archive.agents.find_agents("agent_id", list(map(compute_agent_id, receipt.revoked_names)))
        if agent_indexes := sorted(
            record.agent_index for record in records.values() if not record.is_revoked
        ):
            _append_body(archive, Revocation(agent_indexes, receipt.reason), unix_time)
            revoked_count += len(agent_indexes)
    return len(enrolled_names), revoked_count


def _apply_quarantines(archive: Archive, later_receipts: Sequence[Receipt], unix_time: float) -> None:
    for receipt in later_receipts:
        records = archive.agents.find_agents(
            "agent_id", list(map(compute_agent_id, receipt.quarantine_names))
        )
        if agent_indexes := sorted(record.agent_index for record in records.values()):
            body = Quarantine(
                agent_indexes, receipt.is_release, archive.state.quarantine_index, receipt.reason
            )
            _append_body(archive, body, unix_time)


def _apply_rollouts(archive: Archive, later_receipts: Sequence[Receipt]) -> None:
    """Each entry gets its original time, from which `rollout report` takes the start of a stage."""
    key = (archive.state.rollout or create_rollout(1.0)).key
    for receipt in later_receipts:
        if receipt.rollout:
            _append_body(
                archive, msgspec.structs.replace(receipt.rollout, key=key), receipt.rollout_unix_time
            )


def _choose_source_version(archive: Archive, later_receipts: Sequence[Receipt]) -> int:
    versions = (receipt.rollback_source_version for receipt in reversed(later_receipts))
    return next((v for v in versions if v is not None and archive.has_version(v)), archive.state.version)


def _collect_receipts(
    source: BackupSource | None, directories: Sequence[Path], public_key: bytes
) -> list[Receipt]:
    for directory in directories:
        if not directory.is_dir():
            raise InputError(f"receipts={directory} is not a directory")
    return read_receipts([*directories, *([Path(source.receipts_directory)] if source else [])], public_key)


def restore_backup(
    backup_directory: Path,
    cluster_directory: Path,
    addresses: Sequence[ReplicaEndpoints],
    *,
    replaces_server_key: bool = False,
    receipts_directories: Sequence[Path] = (),
    allows_running_original: bool = False,
) -> RestoreReport:
    """Write a new cluster directory that continues the backup's log. The backup is not modified.

    Args:
        receipts_directories: Searched in addition to that of the administrator who took the backup.
    """
    with report_file_errors(backup_directory):
        private_key, source = read_server_key(backup_directory), read_source(backup_directory)
        if source is not None and not allows_running_original:
            _check_source_is_stopped(source)
        receipts = _collect_receipts(source, receipts_directories, derive_public_key(private_key))
        create_directory_durably(cluster_directory.absolute().parent, 0o777)
        with tempfile.TemporaryDirectory(dir=cluster_directory.absolute().parent) as temporary_directory:
            path = Path(temporary_directory) / ARCHIVE_FILE
            _copy_archive(backup_directory, path)
            with contextlib.closing(Archive(path)) as archive:
                backup_version, now = archive.state.version, time.time()
                backup_time = format_time(archive.entries.read_entry(archive.head_index).unix_time)
                _check_clock(archive, now)
                backup_position = (backup_version, archive.head_index)
                later_receipts = [receipt for receipt in receipts if receipt.position > backup_position]
                counts = _apply_receipts(archive, receipts, now)
                _apply_quarantines(archive, later_receipts, now)
                _apply_rollouts(archive, later_receipts)
                _append_body(
                    archive, change_rollout(archive.state.rollout, 0.0, {}, False, RESTORE_REASON), now
                )
                source_version = _choose_source_version(archive, later_receipts)
                _append_body(archive, create_restore(archive, now, source_version), now)
                report = RestoreReport(
                    backup_version,
                    source_version,
                    archive.state.version,
                    backup_time,
                    len(receipts),
                    *counts,
                    find_share(archive.state.rollout, {}).fraction,
                )
            create_cluster(cluster_directory, path, addresses, None if replaces_server_key else private_key)
    return report
