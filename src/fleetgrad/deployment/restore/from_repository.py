"""Restoring from a repository, with nothing but its recovery key."""

import contextlib

import msgspec

from fleetgrad.config.replica import ClusterLayout, load_administrator_config, load_replica_config
from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.restore.original_cluster import OriginalCluster
from fleetgrad.deployment.restore.request import RestoreReport, RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.deployment.restore.source_log import SourceLog
from fleetgrad.deployment.restore.staging import StagedRestore, reserve_archive_path
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.errors import DamagedRepositoryError, FencedError
from fleetgrad.repository.log import Repository, open_linked_repository, open_repository
from fleetgrad.repository.objects import Secrets
from fleetgrad.repository.stores import Store, open_store
from fleetgrad.server.archiver.initial_log import INITIAL_LOG_FILE, InitialLog
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage.archive import Archive

_TAKEOVER_FILE = "takeover.json"


class _Takeover(msgspec.Struct, frozen=True):
    source_url: str
    request: str
    report: RestoreReport


def _find_completed_takeover(source_url: str, request: RestoreRequest) -> RestoreReport | None:
    """Return the report of an identical command whose directory still has exactly its repository's log."""
    with contextlib.suppress(OSError, ValueError):
        takeover = msgspec.json.decode((request.directory / _TAKEOVER_FILE).read_bytes(), type=_Takeover)
        if (takeover.source_url, takeover.request) != (source_url, repr(request)) or any(
            request.directory.glob("*/data/archive")
        ):
            return None
        layout = ClusterLayout(request.directory)
        name = load_administrator_config(layout.administrator_config_path).replicas[0].name
        config = load_replica_config(layout.get_replica_config_path(name))
        log = msgspec.json.decode((config.credentials_path / INITIAL_LOG_FILE).read_bytes(), type=InitialLog)
        link = log.repository
        head = open_linked_repository(open_store(link.url), link, load_server_private_key(config)).read_head()
        if (head.epoch, head.head_hash) == (link.epoch, log.head_hash):
            return takeover.report
    return None


def _list_secrets(repository: Repository, recovery_key: bytes, request: RestoreRequest) -> list[Secrets]:
    """Return those of the last readable epoch first. Only a fork omits the epoch of a damaged fence.

    With `request.replaces_server_key`, add the earlier epochs': a restore may have replaced the key without
    recording the one before it.
    """
    head, all_secrets, errors = repository.find_intact_head(), list[Secrets](), []
    for epoch in range(head.epoch, -1, -1):
        try:
            all_secrets.append(repository.read_secrets(recovery_key, epoch, head))
        except DamagedRepositoryError as error:
            if request.kind is not RestoreKind.COPY:
                raise
            errors.append(error)
        if all_secrets and not request.replaces_server_key:
            break
    if not all_secrets:
        raise errors[0]
    return all_secrets


def restore_repository(store: Store, recovery_key: bytes, request: RestoreRequest) -> RestoreReport:
    """Write a cluster that continues the log of `store`, and of the repositories that replaced it."""
    repository = open_repository(store, recovery_key)
    if report := _find_completed_takeover(store.url, request):
        return report
    with reserve_archive_path(request.directory) as path, contextlib.closing(Archive(path)) as archive:
        archive.connection.execute("PRAGMA synchronous = OFF")  # `write_cluster` syncs the file
        secrets = (all_secrets := _list_secrets(repository, recovery_key, request))[0]
        keys = RestoreKeys([item.server_private_key for item in all_secrets], recovery_key)
        source = SourceLog(archive, keys)
        source.download_entries(request, repository)
        if not source.omission and repository.read_secrets(recovery_key) != secrets:
            raise FencedError(f"another restore took over repository={store.url}; repeat the command")
        if request.kind is RestoreKind.COPY:
            original = OriginalCluster(None, None, ())
            if source.deployment:
                original.add_deployment(source.deployment)
            original.check_stopped(request.plan_new_addresses())
        restore = StagedRestore(request, archive, keys, secrets.earlier_public_keys, source)
        restore.continue_log()
        extra_files = {}
        if request.kind is RestoreKind.TAKEOVER:
            takeover = _Takeover(store.url, repr(request), restore.create_report())
            extra_files[_TAKEOVER_FILE] = msgspec.json.encode(takeover)
        return restore.write_cluster(path, extra_files, derive_public_key(secrets.server_private_key))
