"""The history that a replica's archive has pruned, for the processes that may wait for the repository."""

import contextlib
from collections.abc import Iterator

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.repository.log import Repository
from fleetgrad.server.server_keys import list_repository_keys
from fleetgrad.storage.archive import open_replica_archive
from fleetgrad.storage.repository_history import RepositoryHistory, list_repository_links, open_repositories


def create_replica_history(config: ReplicaConfig) -> RepositoryHistory:
    """Gateways have none: no device's request waits for the repository."""

    def iterate_repositories() -> Iterator[Repository]:
        with contextlib.closing(open_replica_archive(config.archive_path, page_cache_mib=1)) as archive:
            links, private_keys = list_repository_links(archive), list_repository_keys(config, archive.state)
        return open_repositories(links, *private_keys)

    return RepositoryHistory(iterate_repositories)
