"""Becoming the only writer of a repository.

The order is: read and verify, fence, read through the fence, append the restore's entries, upload them. So a
damaged repository fences nothing, and a cluster exists only after the repository has its first version. A
takeover that stops at any point leaves a repository from which the next one continues.
"""

import time
from collections.abc import Sequence

from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.coordinator.entries import RepositoryLink, RestoreKind
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.errors import InputError
from fleetgrad.repository.log import Repository
from fleetgrad.repository.objects import Deployment, LogObject, Secrets
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_download import download_log
from fleetgrad.storage.snapshot_parts import create_uploader


def fence_repository(
    repository: Repository, archive: Archive, secrets: Secrets, deployment: Deployment
) -> LogObject:
    """Return the fence, after which `archive` has every entry that the old cluster can have confirmed."""
    fence = download_log(repository, archive, repository.create_fence(secrets, deployment))
    if (link := archive.state.repository) and link.repository_id != repository.repository_id:
        raise InputError(f"the old cluster has just moved to repository={link.url}; repeat the command")
    return fence


def start_epoch(
    repository: Repository,
    archive: Archive,
    fence: LogObject,
    server_private_key: bytes,
    known_version: int = 0,
    cluster_directory: str = "",
    addresses: Sequence[ReplicaEndpoints] = (),
    earlier_repositories: tuple[RepositoryLink, ...] = (),
    abandoned_fork_versions: tuple[int, ...] | None = None,
) -> None:
    """Append the restore's entries to `archive` and to `repository`. Raises `FencedError`."""
    now = time.time()
    link = repository.create_link(fence.epoch, server_private_key, now, cluster_directory)
    archive.append_entries(
        create_restore_entries(
            archive,
            RestoreKind.TAKEOVER,
            now,
            known_version,
            link,
            False,
            addresses,
            abandoned_fork_versions,
            earlier_repositories,
        )
    )
    create_uploader(archive, repository, fence.epoch, fence.deployment).upload_log(archive)
