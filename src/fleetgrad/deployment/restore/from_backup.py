"""Restoring from a backup directory, which is a copy of the log up to some time.

Invariant: a later change is never omitted silently. The restore reads later entries from the repository that
the log names, and continues that repository. Where it cannot, only a requested fork proceeds. That says so,
and lists what the receipts of releases before 0.8.0 record.
"""

import contextlib
import shutil
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.backup import (
    ARCHIVE_FILE,
    is_logged_key,
    lock_backup,
    read_server_key,
    read_source,
    report_file_errors,
)
from fleetgrad.deployment.restore.change_list import SCRIPT_FILE, ChangeList
from fleetgrad.deployment.restore.original_cluster import OriginalCluster
from fleetgrad.deployment.restore.receipts import read_receipts
from fleetgrad.deployment.restore.request import RestoreReport, RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.deployment.restore.source_log import SourceLog
from fleetgrad.deployment.restore.staging import (
    StagedRestore,
    create_replaced_key_error,
    reserve_archive_path,
)
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.server_keys import read_key_files
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_record import read_cluster_record


def _copy_archive(backup_directory: Path, path: Path) -> None:
    """Copy the files, since SQLite cannot open a WAL database on a read-only volume."""
    with lock_backup(backup_directory):
        shutil.copyfile(backup_directory / ARCHIVE_FILE, path)
        if (wal_path := backup_directory / f"{ARCHIVE_FILE}-wal").exists():  # after a killed backup
            shutil.copyfile(wal_path, f"{path}-wal")


def restore_backup(
    backup_directory: Path,
    request: RestoreRequest,
    receipts_directories: Sequence[Path] = (),
    recovery_key: bytes | None = None,
) -> RestoreReport:
    """Write a cluster that continues the backup's log. The backup is not modified.

    Args:
        receipts_directories: Searched in addition to that of the administrator who took the backup.
        recovery_key: Needed only if the cluster has replaced the backup's server key.
    """
    keeps_key = not request.replaces_server_key and request.kind is not RestoreKind.TEST
    with contextlib.ExitStack() as stack:
        path = stack.enter_context(reserve_archive_path(request.directory))
        stack.enter_context(report_file_errors(backup_directory))
        private_key, source = read_server_key(backup_directory, recovery_key), read_source(backup_directory)
        _copy_archive(backup_directory, path)
        archive = stack.enter_context(contextlib.closing(Archive(path)))
        archive.agents.verify_agents()
        verify_archive(path)
        backup_version, record = archive.state.version, read_cluster_record(archive)
        has_repository = archive.state.repository is not None
        original = OriginalCluster(record, source, receipts_directories)
        keys = RestoreKeys([private_key, *read_key_files(backup_directory)], recovery_key)
        if not (request.replaces_server_key or is_logged_key(archive, private_key)):
            original.check_server_key(private_key, backup_directory)
        public_key = original.find_public_key(private_key, backup_directory)
        public_keys = (*(record.earlier_public_keys if record else ()), public_key)

        log = SourceLog(archive, keys)
        log.download_entries(request)
        if request.kind is RestoreKind.COPY:
            if log.deployment:
                original.add_deployment(log.deployment)
            original.check_stopped(request.plan_new_addresses())
        receipts = read_receipts(source, receipts_directories, public_keys)
        if keeps_key and receipts.key_replacement_version > archive.state.version:
            raise create_replaced_key_error(receipts.key_replacement_version)
        change_list = ChangeList(archive, receipts)

        restore = StagedRestore(request, archive, keys, public_keys, log)
        restore.continue_log()
        if change_list.changes:
            restore.warnings.append(
                f"receipts record change_count={len(change_list.changes)} changes that the result may lack; "
                f"review {request.directory / SCRIPT_FILE}, and run it once the cluster is up"
            )
        if source and not has_repository and not Path(source.receipts_directory).parent.exists():
            restore.warnings.append(
                f"the directory that took the backup, {Path(source.receipts_directory).parent}, is missing, "
                "so its changes are listed only if --receipts names its new path"
            )
        if receipts.failures:
            restore.warnings.append("the changes of the unreadable files in skipped_receipts are not listed")
        report = restore.write_cluster(path, change_list.create_files(), public_key)
    return msgspec.structs.replace(
        report,
        backup_version=backup_version,
        receipt_count=len(receipts.files),
        skipped_receipts=receipts.failures,
        unapplied_changes=change_list.changes,
    )
