"""Reading a repository into an archive."""

import contextlib
import logging
from collections import deque
from collections.abc import Iterable, Iterator, Sequence

from fleetgrad.coordinator.entries import decode_entry, hash_entry
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import DamagedRepositoryError, RepositoryError
from fleetgrad.repository.log import Repository
from fleetgrad.repository.objects import LogObject
from fleetgrad.repository.snapshots import (
    COMPLETED_SKIP_PREFIX,
    HISTORY_PREFIX,
    SNAPSHOT_PREFIX,
    find_incomplete_skip,
    format_index_key,
    iterate_parts,
    list_indexes,
    read_copied_entries,
)
from fleetgrad.storage.agent_bulk_load import load_agents
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.snapshot_parts import load_snapshot

_TRANSACTION_BYTES = 128 << 20
_PAGE_CACHE_KIB = 1 << 20
"""Enrolments change random pages of two indexes. With both limits, each page is written only a few times."""
_UNSYNCED_TRANSACTION_BYTES = 1 << 19
"""Less than the prefetched objects, so that the download continues during a transaction."""

logger = logging.getLogger(__name__)


def _create_skip_error(repository: Repository, skip: LogObject) -> DamagedRepositoryError:
    key = format_index_key(SNAPSHOT_PREFIX, skip.head_index)
    problem = f"skips to index={skip.head_index}, so a restore must start from {key} or a later snapshot"
    return DamagedRepositoryError(repository.url, skip.key, problem)


def _load_latest_snapshot(repository: Repository, archive: Archive, head: LogObject) -> int:
    """Return the index that the snapshot's used ranges reflect. The log replaces a damaged snapshot."""
    for index in filter(head.head_index.__ge__, list_indexes(repository, SNAPSHOT_PREFIX)):
        try:
            return load_snapshot(archive, iterate_parts(repository, index))
        except DamagedRepositoryError as error:
            logger.warning("%s; starting from an earlier point of the log", error)
    return 0


def _iterate_skipped_entries(repository: Repository, skip: LogObject, index: int) -> Iterator[list[bytes]]:
    """Yield the copied entries after `index`, through the end of `skip`."""
    if max(list_indexes(repository, COMPLETED_SKIP_PREFIX), default=0) < skip.head_index:
        raise _create_skip_error(repository, skip)
    last_hash = None
    for last_index in reversed(list_indexes(repository, HISTORY_PREFIX)):
        if index < last_index <= skip.head_index:
            entries = read_copied_entries(repository, last_index)
            if len(entries) < last_index - index:
                break
            yield entries[index - last_index :]
            index, last_hash = last_index, hash_entry(entries[-1])
    if last_hash != skip.head_hash:
        raise _create_skip_error(repository, skip)


def _iterate_segments(
    repository: Repository, log_objects: Iterable[LogObject], index: int
) -> Iterator[Sequence[bytes]]:
    """Yield the entries of `log_objects`, which follow the entry at `index`."""
    for log_object in log_objects:
        if log_object.is_skip:
            yield from _iterate_skipped_entries(repository, log_object, index)
        else:
            yield log_object.entries
        index = log_object.head_index


def _find_start_object(repository: Repository, index: int, head: LogObject) -> tuple[LogObject, bytes]:
    """Return the object from which the log continues after `index`, and the hash of that entry.

    A damaged object that ends at `index` is not needed, because the next entry has its hash.
    """
    try:
        start = repository.find_object(index=index, head=head)
    except DamagedRepositoryError:
        if index < head.head_index:
            start = repository.find_object(index=index + 1, head=head)
            if start.entries and start.first_index == index + 1:
                return start, decode_entry(start.entries[0]).parent_hash
        raise
    if (stored_hash := start.find_entry_hash(index)) is None:
        raise _create_skip_error(repository, start)
    return start, stored_hash


def _append_objects(repository: Repository, archive: Archive, log_objects: Iterable[LogObject]) -> None:
    """If an object cannot be read, `archive` still gets those before it."""
    entries, byte_count = list[bytes](), 0
    max_bytes = _UNSYNCED_TRANSACTION_BYTES if archive.defers_agents else _TRANSACTION_BYTES
    try:
        for segment in _iterate_segments(repository, log_objects, archive.head_index):
            entries += segment
            byte_count += sum(map(len, segment))
            if byte_count >= max_bytes:
                batch, entries, byte_count = entries, [], 0
                archive.append_entries(batch)
    finally:
        archive.append_entries(entries)


def _extend_archive(repository: Repository, archive: Archive, head: LogObject) -> None:
    previous = None
    if index := min(archive.head_index, head.head_index):
        previous, stored_hash = _find_start_object(repository, index, head)
        if archive.find_hash(index) not in (stored_hash, None):
            raise InputError(
                f"repository={repository.url} has another entry at {index=} than the backup, whose cluster "
                "was therefore replaced; restore from that repository"
            )
        archive.append_entries(previous.entries[index + 1 - previous.first_index :])
    _append_objects(repository, archive, repository.iterate_objects(previous, head.sequence))


def verify_log_prefix(repository: Repository, last_index: int, head: LogObject | None = None) -> None:
    """Read what `download_log` needs to fill an empty archive through `last_index`."""
    head, previous = head or repository.read_head(), None
    for index in filter(head.head_index.__ge__, list_indexes(repository, SNAPSHOT_PREFIX)):
        with contextlib.suppress(DamagedRepositoryError):
            deque(iterate_parts(repository, index), maxlen=0)
            previous, _ = _find_start_object(repository, index, head)
            if find_incomplete_skip(repository) >= index:  # a cluster cannot start from this snapshot alone
                last_index = max(last_index, index + 1)
            elif index >= last_index:
                return
            break
    last_index = min(last_index, head.head_index)
    try:
        last = repository.find_object(index=last_index, head=head)  # it may be a skip
    except DamagedRepositoryError:
        last, _ = _find_start_object(repository, last_index, head)
    log_objects = repository.iterate_objects(previous, last.sequence)
    deque(_iterate_segments(repository, log_objects, previous.head_index if previous else 0), maxlen=0)


@contextlib.contextmanager
def _fill_empty_archive(archive: Archive) -> Iterator[None]:
    """Write each page once, without a sync. After a `RepositoryError`, `archive` has a prefix of the log."""
    execute = archive.connection.execute
    [(synchronous,)] = execute("PRAGMA synchronous").fetchall()
    archive.connection.executescript("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;")

    def complete_archive() -> None:
        archive.defers_agents = False
        load_agents(archive)
        archive.connection.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = {synchronous};")

    archive.defers_agents = True
    try:
        yield
    except RepositoryError:
        complete_archive()
        raise
    complete_archive()


def download_log(repository: Repository, archive: Archive, head: LogObject | None = None) -> LogObject:
    """Extend `archive` through `head`, by default the last object, in bounded memory. Return `head`.

    An empty archive starts from the latest snapshot. The caller syncs its file, and discards it after a crash
    or any error but a `RepositoryError`.
    """
    head = head or repository.read_head()
    if archive.head_index:
        archive.connection.execute(f"PRAGMA cache_size = -{_PAGE_CACHE_KIB}")
        _extend_archive(repository, archive, head)
        return head
    with _fill_empty_archive(archive):
        archive.decisions.range_index = _load_latest_snapshot(repository, archive, head)
        try:
            _extend_archive(repository, archive, head)
        finally:
            archive.decisions.range_index = 0  # the snapshot's writer may have had entries that are now lost
    return head
