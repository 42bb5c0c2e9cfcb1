"""Restoring from a backup directory, which is a copy of the log up to some time.

Invariant: a later change is never omitted silently. The restore reads later entries from the repository that
the log names, and continues that repository. Where it cannot, it says so, lists what the receipts of releases
before 0.8.0 record, and forks the log.
"""

import contextlib
import shutil
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fleetgrad.config.replica import is_loopback_host
from fleetgrad.coordinator.entries import RepositoryLink, RestoreKind
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.backup import (
    ARCHIVE_FILE,
    is_logged_key,
    lock_backup,
    read_server_key,
    read_source,
    report_file_errors,
)
from fleetgrad.deployment.restore.change_list import SCRIPT_FILE, ChangeList
from fleetgrad.deployment.restore.history import record_restore
from fleetgrad.deployment.restore.original_cluster import OriginalCluster
from fleetgrad.deployment.restore.receipts import Receipts, read_receipts
from fleetgrad.deployment.restore.request import RestoreReport, RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.deployment.restore.staging import (
    StagedRestore,
    create_replaced_key_error,
    reserve_archive_path,
)
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import DamagedRepositoryError, RepositoryError
from fleetgrad.repository.forks import ForkRecord, read_fork_records, write_fork_record
from fleetgrad.repository.keys import unwrap_data_key
from fleetgrad.repository.log import Repository, check_repository_id
from fleetgrad.repository.objects import Deployment, LogObject
from fleetgrad.repository.stores import open_store
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.server_keys import read_key_files
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_record import read_cluster_record
from fleetgrad.storage.repository_download import download_log
from fleetgrad.storage.repository_history import attach_history

_CLOCK_ORIGIN_UNIX_TIME = 1_735_689_600
_CLOCK_VERSIONS_PER_SECOND = 1 << 22
"""Versions stay below 2**53, and so exact in every JSON reader, until the year 2093."""


def _estimate_unknown_version() -> int:
    """Return a version above those of earlier restores of this backup that left no record within reach.

    Two machines that restore identical copies without a repository share nothing but the time. This only
    raises the version, and no other restore uses it.
    """
    return int((time.time() - _CLOCK_ORIGIN_UNIX_TIME) * _CLOCK_VERSIONS_PER_SECOND)


def _copy_archive(backup_directory: Path, path: Path) -> None:
    """Copy the files, since SQLite cannot open a WAL database on a read-only volume."""
    with lock_backup(backup_directory):
        shutil.copyfile(backup_directory / ARCHIVE_FILE, path)
        if (wal_path := backup_directory / f"{ARCHIVE_FILE}-wal").exists():  # after a killed backup
            shutil.copyfile(wal_path, f"{path}-wal")


def _download_later_entries(archive: Archive, keys: RestoreKeys) -> tuple[Repository, LogObject]:
    """Extend `archive` from each repository that it names in turn. Return the last one, and its head."""
    while link := archive.state.repository:
        repository = keys.open_repository(link, archive.state)
        attach_history(archive, repository, *keys.list_keys(archive.state))
        try:
            head = download_log(repository, archive)
        except DamagedRepositoryError:
            _download_intact_prefix(repository, archive)
            raise
        if archive.state.repository and archive.state.repository.repository_id == link.repository_id:
            return repository, head
    raise RepositoryError("the backup's cluster had no repository")


def _download_intact_prefix(repository: Repository, archive: Archive) -> None:
    """A search for the archive's head may fail at a later object, so read from the start."""
    head = None
    with contextlib.suppress(DamagedRepositoryError):
        for log_object in repository.iterate_objects(last_sequence=sys.maxsize):
            head = log_object
    if head:
        download_log(repository, archive, head)


def _read_reachable_forks(link: RepositoryLink | None) -> list[ForkRecord]:
    """For a repository whose log cannot be read."""
    if link:
        with contextlib.suppress(RepositoryError):
            check_repository_id(store := open_store(link.url), link.repository_id)
            return read_fork_records(store)
    return []


def _convert_to_takeover(request: RestoreRequest, url: str, old_deployment: Deployment) -> RestoreRequest:
    """A restore on other hosts may be a test, and may not reach a running original, so it must say so."""
    addresses = request.addresses or tuple(plan_addresses())
    old_hosts, new_hosts = (
        {"" if is_loopback_host(replica.host) else replica.host for replica in replicas}
        for replicas in (old_deployment.replicas, addresses)
    )
    if old_hosts.isdisjoint(new_hosts):
        raise InputError(
            f"the backup's cluster has other hosts, and writes repository={url}; pass --take-over, which "
            "fences that cluster, or --allow-running-original, which makes a test cluster"
        )
    if request.new_repository_url is not None:
        raise InputError(
            f"the restored cluster continues repository={url}; omit --repository, and run "
            "`fleetgrad repository init URL` once the cluster is up"
        )
    return msgspec.structs.replace(request, kind=RestoreKind.TAKEOVER, addresses=addresses)


def _check_key_is_current(archive: Archive, keys: RestoreKeys, receipts: Receipts) -> None:
    if receipts.key_replacement_version > archive.state.version:
        raise create_replaced_key_error(receipts.key_replacement_version)
    keys.get_current_key(archive.state)
    if link := archive.state.repository:
        try:
            unwrap_data_key(link.wrapped_data_key, keys.list_keys(archive.state), link.url)
        except InputError as error:
            raise create_replaced_key_error(archive.state.version) from error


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

        omission = ""
        try:
            repository, head = _download_later_entries(archive, keys)
            original.add_deployment(head.deployment)
            forks = read_fork_records(repository.store)
        except RepositoryError as error:
            if request.kind is RestoreKind.TAKEOVER and archive.state.repository:
                raise
            omission, forks = str(error), _read_reachable_forks(archive.state.repository)
        if omission and request.kind is RestoreKind.TAKEOVER:
            request = msgspec.structs.replace(request, kind=RestoreKind.COPY)
        if request.kind is RestoreKind.COPY:
            original.check_stopped(request.addresses)
            if not omission:
                request = _convert_to_takeover(request, repository.url, head.deployment)
        receipts = read_receipts(source, receipts_directories, public_keys)
        if keeps_key:
            _check_key_is_current(archive, keys, receipts)
        change_list = ChangeList(archive, receipts)

        restore = StagedRestore(request, archive, keys, public_keys, forks)
        if request.kind is RestoreKind.TAKEOVER:
            restore.take_over(repository, head.deployment)
        else:
            restore.start_new_log(_estimate_unknown_version() if request.kind is RestoreKind.COPY else 0)
        if omission:
            restore.warnings.append(
                f"every change after {restore.create_report().backup_time} is missing, because {omission}; "
                "repeat later revocations, enrolments, key rotations, quarantines, exclusions, rollbacks, "
                "pauses, settings, job updates and replacements of the server key"
            )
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
        url = restore.write_cluster(path, change_list.create_files())
        report = restore.create_report()
        for fork in archive.state.forks:
            with contextlib.suppress(RepositoryError):  # the cluster's archivers keep trying
                write_fork_record(open_store(fork.url), fork, url)
    if request.kind is RestoreKind.COPY:
        record_restore(public_key, ForkRecord(report.version, url, request.replaces_server_key))
    return msgspec.structs.replace(
        report,
        backup_version=backup_version,
        repository=url,
        receipt_count=len(receipts.files),
        skipped_receipts=receipts.failures,
        unapplied_changes=change_list.changes,
    )
