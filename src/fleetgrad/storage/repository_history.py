"""Reading pruned history from the cluster's repository, or from the earlier ones that it does not repeat."""

import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache

from fleetgrad.coordinator.entries import Genesis, RepositoryChange, RepositoryLink, Restore
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.repository.log import Repository, open_linked_repository
from fleetgrad.repository.snapshots import find_copied_entries, find_policy
from fleetgrad.repository.stores import open_store
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.snapshot import Partition, PrunedHistoryError

_CACHED_PARTITION_COUNT = 2


def list_repository_links(archive: Archive) -> list[RepositoryLink]:
    """Return the newest link of each repository that the log names, newest first."""
    links: dict[str, RepositoryLink] = {}
    for entry in archive.iterate_admin_entries(Genesis, RepositoryChange, Restore):
        if isinstance(entry.body, Genesis | RepositoryChange | Restore) and (link := entry.body.repository):
            links.setdefault(link.repository_id, link)
    return list(links.values())


def open_repositories(links: Iterable[RepositoryLink], *server_private_keys: bytes) -> Iterator[Repository]:
    return (open_linked_repository(open_store(link.url), link, *server_private_keys) for link in links)


def attach_history(archive: Archive, repository: Repository, *server_private_keys: bytes) -> None:
    """Let `archive` read pruned history from `repository`, whose URL may differ from the one in the log."""

    def iterate_repositories() -> Iterator[Repository]:
        yield repository
        links = (
            link for link in list_repository_links(archive) if link.repository_id != repository.repository_id
        )
        yield from open_repositories(links, *server_private_keys)

    archive.entries.history.source = RepositoryHistory(iterate_repositories)


@contextlib.contextmanager
def _report_failure(partition: Partition) -> Iterator[None]:
    try:
        yield
    except (RepositoryError, InputError) as error:
        raise PrunedHistoryError(
            f"cannot read the rounds through index={partition.head_index}: {error}"
        ) from error


class RepositoryHistory:
    """A `HistorySource` that threads can share.

    Args:
        iterate_repositories: Yields the current repository, and then the earlier ones. An earlier one is read
            only for entries that the later ones have skipped, and not yet copied.
    """

    def __init__(self, iterate_repositories: Callable[[], Iterable[Repository]]) -> None:
        self._iterate_repositories = iterate_repositories
        self._get_entries = lru_cache(_CACHED_PARTITION_COUNT)(self.download_entries)
        self._lock = threading.Lock()

    def download_entries(self, previous: Partition, partition: Partition) -> Sequence[bytes]:
        """As `read_entries`, but never from the cache."""
        with _report_failure(partition):
            for repository in self._iterate_repositories():
                entries = repository.read_entries(
                    previous.head_index + 1, partition.head_index, partition.head_hash
                )
                if entries := entries or find_copied_entries(
                    repository, partition.head_index, partition.head_hash
                ):
                    return entries
            raise RepositoryError("no repository has them")

    def read_entries(self, previous: Partition, partition: Partition) -> Sequence[bytes]:
        with self._lock:  # a retried request waits for the download instead of repeating it
            return self._get_entries(previous, partition)

    def read_policy(self, partition: Partition) -> bytes:
        with _report_failure(partition):
            for repository in self._iterate_repositories():
                if (data := find_policy(repository, partition.head_index)) is not None:
                    return data
            raise RepositoryError(f"no repository has the policy of version={partition.version}")
