"""Restoring from a repository, with nothing but its recovery key."""

import contextlib

import msgspec

from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.restore.request import RestoreReport, RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.deployment.restore.staging import StagedRestore, reserve_archive_path
from fleetgrad.errors import InputError
from fleetgrad.repository.forks import read_fork_records
from fleetgrad.repository.log import Repository, open_repository
from fleetgrad.repository.stores import Store
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_download import download_log
from fleetgrad.storage.repository_history import attach_history

_TAKEOVER_FILE = "takeover.json"


class _Takeover(msgspec.Struct, frozen=True):
    request: str
    report: RestoreReport


def _find_completed_takeover(repository: Repository, request: RestoreRequest) -> RestoreReport | None:
    """Return the report of an identical command whose cluster is still unstarted and unfenced."""
    with contextlib.suppress(OSError, ValueError):
        takeover = msgspec.json.decode((request.directory / _TAKEOVER_FILE).read_bytes(), type=_Takeover)
        report, head = takeover.report, repository.read_head()
        if (
            (takeover.request, report.repository) == (repr(request), repository.url)
            and (head.version, head.is_fence) == (report.version, False)
            and not any(request.directory.glob("*/data/archive"))
        ):
            return report
    return None


def restore_repository(store: Store, recovery_key: bytes, request: RestoreRequest) -> RestoreReport:
    """Write a cluster that has every confirmed change. Only a takeover writes to `store`."""
    if request.kind is RestoreKind.COPY:
        raise InputError(
            f"a restore from repository={store.url} needs --take-over, which fences the old cluster, "
            "or --allow-running-original, which only reads and makes a test cluster"
        )
    repository = open_repository(store, recovery_key)
    if report := _find_completed_takeover(repository, request):
        return report
    with reserve_archive_path(request.directory) as path, contextlib.closing(Archive(path)) as archive:
        attach_history(archive, repository, repository.read_secrets(recovery_key).server_private_key)
        head = download_log(repository, archive)
        if not archive.head_index:
            raise InputError(f"repository={store.url} has no entries; restore from a backup")
        repository.check_is_current(archive.state)
        secrets = repository.read_secrets(recovery_key)
        keys = RestoreKeys([secrets.server_private_key], recovery_key)
        attach_history(archive, repository, *keys.list_keys(archive.state))
        restore = StagedRestore(request, archive, keys, secrets.earlier_public_keys, read_fork_records(store))
        extra_files = {}
        if request.kind is RestoreKind.TAKEOVER:
            restore.take_over(repository, head.deployment)
            extra_files[_TAKEOVER_FILE] = msgspec.json.encode(
                _Takeover(repr(request), restore.create_report())
            )
        else:
            restore.start_new_log()
        url = restore.write_cluster(path, extra_files)
        return msgspec.structs.replace(restore.create_report(), repository=url)
