"""Finding the forks that are recorded in a log's earlier repositories.

A fork records itself in the repository that its backup names, from which the original may have moved since.
Such a repository may be lost, so no failure to read it fails a restore.
"""

import threading
from collections.abc import Collection
from concurrent.futures import Future, wait

from fleetgrad.coordinator.entries import Genesis, RepositoryChange, RepositoryLink, Restore, RestoreKind
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.repository.forks import ForkRecord, read_fork_records
from fleetgrad.repository.log import check_repository_id
from fleetgrad.repository.stores import open_store
from fleetgrad.storage.archive import Archive

_TIMEOUT_SECONDS = 5.0
"""For all repositories together."""


def _list_own_links(archive: Archive) -> list[RepositoryLink]:
    """Omit the repositories from before a rehearsal, because their forks continue production."""
    links: dict[str, RepositoryLink] = {}
    for entry in archive.iterate_admin_entries(Genesis, RepositoryChange, Restore):
        if isinstance(body := entry.body, Restore) and body.kind is RestoreKind.TEST:
            break
        if isinstance(body, Genesis | RepositoryChange | Restore) and (link := body.repository):
            links.setdefault(link.repository_id, link)
    return list(links.values())


def _start_read(link: RepositoryLink) -> Future[list[ForkRecord]]:
    """Use a daemon thread, because a call to a hung mount cannot be interrupted."""
    future = Future[list[ForkRecord]]()

    def read_records() -> None:
        try:
            check_repository_id(store := open_store(link.url), link.repository_id)
            future.set_result(read_fork_records(store))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=read_records, name="fork records", daemon=True).start()
    return future


def read_earlier_forks(archive: Archive, skipped_ids: Collection[str]) -> tuple[list[ForkRecord], list[str]]:
    """Return (the records of other logs, an error message for each repository that could not be read)."""
    links = [link for link in _list_own_links(archive) if link.repository_id not in skipped_ids]
    futures = [_start_read(link) for link in links]
    wait(futures, _TIMEOUT_SECONDS)
    own_versions = {fork.version for fork in archive.state.forks}
    records, errors = list[ForkRecord](), []
    for link, future in zip(links, futures, strict=True):
        if not future.done():
            errors.append(f"repository={link.url} did not answer within timeout={_TIMEOUT_SECONDS:g} s")
        elif error := future.exception():
            errors.append(
                f"{error}" if isinstance(error, RepositoryError) else f"repository={link.url}: {error}"
            )
        else:
            records += (record for record in future.result() if record.version not in own_versions)
    return records, errors
