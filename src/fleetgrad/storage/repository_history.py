"""Reading pruned history from the cluster's repository, or from the earlier ones that it does not repeat."""

import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, wait
from functools import partial
from typing import Generic, TypeVar

from fleetgrad.coordinator.entries import Genesis, RepositoryChange, RepositoryLink, Restore
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.repository.log import Repository, open_linked_repository
from fleetgrad.repository.snapshots import find_copied_entries, find_policy
from fleetgrad.repository.stores import open_store
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cancellation import check_cancellation
from fleetgrad.storage.snapshot import Partition, PrunedHistoryError

Result = TypeVar("Result")

_CACHED_PARTITION_COUNT = 2
_MAX_DOWNLOAD_COUNT = 8
_CANCELLATION_POLL_SECONDS = 0.05


def list_repository_links(archive: Archive) -> list[RepositoryLink]:
    """Return the newest link of each repository that the log names, newest first."""
    links: dict[str, RepositoryLink] = {}
    for entry in archive.iterate_admin_entries(Genesis, RepositoryChange, Restore):
        if isinstance(entry.body, Genesis | RepositoryChange | Restore) and (link := entry.body.repository):
            links.setdefault(link.repository_id, link)
        for link in entry.body.earlier_repositories if isinstance(entry.body, Restore) else ():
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


class _Downloads(Generic[Result]):
    """Runs each download on a daemon thread, because a call to a hung mount cannot be interrupted.

    A cancelled query leaves its download running, and its repetition waits for that one.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: dict[Partition, Future[Result]] = {}
        self._finished: dict[Partition, Future[Result]] = {}
        """The least recently used one is first."""

    def _run_download(self, partition: Partition, download: Callable[[], Result]) -> None:
        try:
            result = download()
        except BaseException as error:
            with self._lock:
                self._running.pop(partition).set_exception(error)
            return
        with self._lock:
            future = self._finished[partition] = self._running.pop(partition)
            future.set_result(result)
            self._finished = dict(list(self._finished.items())[-_CACHED_PARTITION_COUNT:])

    def _start_download(self, partition: Partition, download: Callable[[], Result]) -> Future[Result]:
        with self._lock:
            if future := self._finished.pop(partition, None):
                return self._finished.setdefault(partition, future)
            if partition not in self._running:
                if len(self._running) >= _MAX_DOWNLOAD_COUNT:
                    raise RepositoryError(
                        f"download_count={len(self._running)} are waiting for the repository"
                    )
                self._running[partition] = Future()
                threading.Thread(target=self._run_download, args=(partition, download), daemon=True).start()
            return self._running[partition]

    def get_result(self, partition: Partition, download: Callable[[], Result]) -> Result:
        with _report_failure(partition):
            future = self._start_download(partition, download)
        while not future.done():
            check_cancellation()
            wait([future], _CANCELLATION_POLL_SECONDS)
        return future.result()


class RepositoryHistory:
    """A `HistorySource` that threads can share.

    Args:
        iterate_repositories: Yields the current repository, and then the earlier ones. An earlier one is read
            only for entries that the later ones have skipped, and not yet copied.
    """

    def __init__(self, iterate_repositories: Callable[[], Iterable[Repository]]) -> None:
        self._iterate_repositories = iterate_repositories
        self._entry_downloads = _Downloads[Sequence[bytes]]()
        self._policy_downloads = _Downloads[bytes]()

    def _search_repositories(self, read: Callable[[Repository], Result | None], description: str) -> Result:
        """An earlier repository may be lost, or never have been filled. Those before it still count.

        A failure of the current one ends the search, because pruning relies on what that holds.
        """
        failures = list[Exception]()
        for index, repository in enumerate(self._iterate_repositories()):
            try:
                if (result := read(repository)) is not None:
                    return result
            except (RepositoryError, InputError) as error:
                if not index:
                    raise
                failures.append(error)
        raise RepositoryError("; ".join(map(str, failures)) or f"no repository has {description}")

    def download_entries(self, previous: Partition, partition: Partition) -> Sequence[bytes]:
        """As `read_entries`, but never from the cache."""

        def find_entries(repository: Repository) -> list[bytes] | None:
            end = partition.head_index, partition.head_hash
            return repository.read_entries(previous.head_index + 1, *end) or find_copied_entries(
                repository, *end
            )

        with _report_failure(partition):
            return self._search_repositories(find_entries, "them")

    def read_entries(self, previous: Partition, partition: Partition) -> Sequence[bytes]:
        return self._entry_downloads.get_result(
            partition, partial(self.download_entries, previous, partition)
        )

    def read_policy(self, partition: Partition) -> bytes:
        return self._policy_downloads.get_result(partition, partial(self._download_policy, partition))

    def _download_policy(self, partition: Partition) -> bytes:
        with _report_failure(partition):
            return self._search_repositories(
                partial(find_policy, index=partition.head_index), f"the policy of version={partition.version}"
            )
