"""Writing a new cluster that continues a backup, with the device changes that followed the backup."""

import contextlib
import shutil
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fleetgrad.config.replica import ClusterLayout, ReplicaEndpoints, load_endpoints
from fleetgrad.coordinator.entries import Rollback
from fleetgrad.coordinator.job import read_job, read_job_entry
from fleetgrad.coordinator.pauses import create_planned_entry
from fleetgrad.coordinator.rollback import RESTORE_REASON, create_restore
from fleetgrad.coordinator.rollout import change_rollout, find_share
from fleetgrad.deployment.backup import (
    ARCHIVE_FILE,
    lock_backup,
    read_server_key,
    read_source,
    report_file_errors,
)
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.original_cluster import OriginalCluster
from fleetgrad.deployment.receipt_collection import (
    add_later_public_keys,
    collect_receipts,
    copy_saved_receipts,
    save_receipts,
)
from fleetgrad.deployment.receipt_replay import append_body, compute_device_digest, replay_receipts
from fleetgrad.errors import InputError
from fleetgrad.server.admin.client.receipts import Receipt, RestoreRecord
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.files import create_directory_durably
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_record import read_cluster_record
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
    skipped_receipts: list[str]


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


def _check_environment_is_trusted(archive: Archive, trusted_name: str | None) -> None:
    """Before release 0.7.0, any administrator could make the replicas call code that reads the new key."""
    name = read_job(archive).config.environment.name
    first_name = read_job_entry(archive.entries.read_entry, GENESIS_INDEX).config.environment.name
    if name not in (first_name, trusted_name):
        raise InputError(
            f"an update changed environment.name from {first_name!r} to {name!r}, and that code could read "
            "the new server key; undo it with `training update` and take another backup, or, if the "
            "update is yours, pass --trust-environment with that name"
        )


def restore_backup(
    backup_directory: Path,
    cluster_directory: Path,
    addresses: Sequence[ReplicaEndpoints],
    *,
    replaces_server_key: bool = False,
    receipts_directories: Sequence[Path] = (),
    allows_running_original: bool = False,
    skips_failed_receipts: bool = False,
    trusted_environment_name: str | None = None,
) -> RestoreReport:
    """Write a new cluster directory that continues the backup's log. The backup is not modified.

    Args:
        receipts_directories: Searched in addition to that of the administrator who took the backup.
    """
    with report_file_errors(backup_directory):
        private_key, source = read_server_key(backup_directory), read_source(backup_directory)
        create_directory_durably(cluster_directory.absolute().parent, 0o777)
        with tempfile.TemporaryDirectory(dir=cluster_directory.absolute().parent) as temporary_directory:
            path = Path(temporary_directory) / ARCHIVE_FILE
            _copy_archive(backup_directory, path)
            with contextlib.closing(Archive(path)) as archive:
                archive.agents.verify_agents()  # before receipts are compared with them
                record = read_cluster_record(archive)
                original = OriginalCluster(record, source, receipts_directories)
                if not replaces_server_key:
                    original.check_server_key(private_key, backup_directory)
                if not allows_running_original:
                    original.check_stopped(addresses)
                public_key = original.find_public_key(private_key, backup_directory)
                earlier_keys = record.earlier_public_keys if record else ()
                public_keys = (*earlier_keys, public_key)
                if replaces_server_key:  # otherwise later keys' receipts must fail, as a replaced key returns
                    public_keys = add_later_public_keys(archive, receipts_directories, public_keys)
                files = collect_receipts(archive, source, receipts_directories, public_keys)
                backup_version, now = archive.state.version, time.time()
                backup_unix_time = archive.entries.read_entry(archive.head_index).unix_time
                _check_clock(archive, now)
                if replaces_server_key:
                    _check_environment_is_trusted(archive, trusted_environment_name)
                if isinstance(planned_body := create_planned_entry(archive), Rollback):
                    # The entry of the restore would count as the rollback that this plan lacks.
                    source_version, optimizer_state = (
                        planned_body.source_version,
                        planned_body.step.optimizer_state,
                    )
                else:
                    source_version, optimizer_state = backup_version, archive.state.optimizer_state
                replay = replay_receipts(archive, files, public_keys, now)
                if replay.failures and not skips_failed_receipts:
                    raise InputError(
                        f"{'; '.join(replay.failures)}. Pass --receipts with a readable copy of every "
                        "operator's directory, or pass --skip-failed-receipts and repeat these changes"
                    )
                append_body(
                    archive, change_rollout(archive.state.rollout, 0.0, {}, False, RESTORE_REASON), now
                )
                if replay.source_version is not None:  # an operator's rollback resets the learner's baseline
                    source_version, optimizer_state = replay.source_version, b""
                append_body(archive, create_restore(archive, now, source_version, optimizer_state), now)
                report = RestoreReport(
                    backup_version,
                    source_version,
                    archive.state.version,
                    format_time(backup_unix_time),
                    sum(not receipt.restore for receipt in files.receipts.values()),
                    replay.enrolment_count,
                    replay.revocation_count,
                    find_share(archive.state.rollout, {}).fraction,
                    replay.failures,
                )
                head_index, device_digest = archive.head_index, compute_device_digest(archive)

            def write_receipts(staging: ClusterLayout) -> None:
                new_public_key = bytes.fromhex(load_endpoints(staging.endpoints_path).server_public_key)
                receipts = replay.applied_receipts
                receipt = Receipt(
                    report.version,
                    head_index,
                    # A replica's clock may be ahead, and what this restore has read does not follow it.
                    max(now, backup_unix_time, *(receipt.unix_time for receipt in receipts.values())),
                    restore=RestoreRecord(
                        new_public_key,
                        device_digest,
                        replay.skipped_names,
                        allows_running_original,
                        replay.omitted_names,
                    ),
                )
                save_receipts(staging.directory, public_key, receipt, receipts, allows_running_original)

            create_cluster(
                cluster_directory,
                path,
                addresses,
                None if replaces_server_key else private_key,
                earlier_public_keys=public_keys if replaces_server_key else earlier_keys,
                write_extra_files=write_receipts,
            )
            copy_saved_receipts(cluster_directory, public_key)
    return report
