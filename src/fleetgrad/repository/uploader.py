"""Extending a repository with a cluster's log. Any number of uploaders may run at once.

Invariant: `stored_index` rises to an index only if the repository holds the local log through that index, in
an object that precedes every later fence. An uploader uses no clock, and does I/O only through its store.
A snapshot stands for the entries that the local log has pruned, which an earlier upload has stored.
"""

from collections.abc import Callable
from typing import Protocol

from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.repository.errors import DamagedRepositoryError, FencedError, UnreachableRepositoryError
from fleetgrad.repository.log import Repository
from fleetgrad.repository.objects import Deployment, LogObject, create_skip, create_successor, format_key

MAX_SEGMENT_BYTES = 4 << 20
"""A segment ends with the entry that reaches this size."""
_MIN_SEGMENT_BYTES = 32 << 10
"""A failed write halves the size down to this, so that a slow link still delivers each segment in time."""
_READ_ENTRY_COUNT = 16
_MAX_FOLLOWED_COUNT = 8
"""After this many objects of other uploaders, listing the store is faster than reading each."""


class LocalLog(Protocol):
    """Committed entries, such as an archive's."""

    @property
    def head_index(self) -> int: ...

    def read_entries(self, first_index: int, max_count: int) -> list[bytes]: ...

    def find_hash(self, index: int) -> bytes | None:
        """Return None if the entry after `index` is pruned."""


def _read_segment_entries(
    log: LocalLog, first_index: int, last_index: int, max_bytes: int
) -> tuple[bytes, ...]:
    entries, byte_count = list[bytes](), 0
    for index in range(first_index, last_index + 1, _READ_ENTRY_COUNT):
        for data in log.read_entries(index, min(_READ_ENTRY_COUNT, last_index - index + 1)):
            entries.append(data)
            byte_count += len(data)
            if byte_count >= max_bytes:
                return tuple(entries)
    return tuple(entries)


class Uploader:
    """Methods raise `RepositoryError`. After any but `FencedError`, repeat the call.

    Args:
        upload_snapshot: Required for a pruned log. It returns the snapshot's index, hash and version.
    """

    def __init__(
        self,
        repository: Repository,
        epoch: int,
        deployment: Deployment,
        upload_snapshot: Callable[[], tuple[int, bytes, int]] | None = None,
    ) -> None:
        self._upload_snapshot = upload_snapshot
        self.stored_index = 0
        self.is_last_writer = False
        self._repository = repository
        self._epoch = epoch
        self.deployment = deployment
        self._head: LogObject | None = None
        self._is_head_witnessed = False
        self._segment_bytes = MAX_SEGMENT_BYTES

    def _read_head(self) -> LogObject:
        repository, head = self._repository, self._head
        if head and repository.store.has_object(
            head.key
        ):  # the store may have been reset to an earlier state
            repository.check_descriptor()
            for _ in range(_MAX_FOLLOWED_COUNT):
                if (successor := repository.read_optional_object(head.sequence + 1)) is None:
                    if repository.is_witnessed(head.sequence + 1):  # a lost fence must not reopen its number
                        break
                    return head
                head = successor
        return repository.read_head()

    def _read_stored_hash(self, index: int, head: LogObject) -> bytes | None:
        """Return None if the repository skips the entry."""
        return head.find_entry_hash(index) or self._repository.find_object(
            index=index, head=head
        ).find_entry_hash(index)

    def _accept_head(self, head: LogObject, log: LocalLog, last_index: int) -> None:
        """Require the own epoch, and that one of the two logs is a prefix of the other."""
        url = self._repository.url
        if head.epoch > self._epoch:
            raise FencedError(f"a restore took over repository={url} with epoch={head.epoch}")
        if head.epoch < self._epoch:
            raise DamagedRepositoryError(url, format_key(head.sequence + 1), "is missing")
        index = min(head.head_index, last_index)
        local_hash = log.find_hash(index)
        if local_hash and self._read_stored_hash(index, head) not in (local_hash, None):
            raise FencedError(f"repository={url} has another entry at {index=}, from a copy of this cluster")
        self.is_last_writer &= head is self._head
        self._head, self.stored_index, self._is_head_witnessed = head, index, False

    def _append_object(self, segment: LogObject) -> LogObject:
        try:
            head = self._repository.append_object(segment)
        except UnreachableRepositoryError:
            self._segment_bytes = max(self._segment_bytes // 2, _MIN_SEGMENT_BYTES)
            raise
        self._segment_bytes = min(self._segment_bytes + _MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)
        return head

    def upload_segment(self, log: LocalLog, last_index: int | None = None) -> bool:
        """Write at most one log object. Return whether `last_index`, by default the log's head, is stored."""
        last_index = log.head_index if last_index is None else last_index
        head = self._read_head()
        self._accept_head(head, log, last_index)
        if head.head_index < last_index:
            if log.find_hash(head.head_index):
                entries = _read_segment_entries(log, head.head_index + 1, last_index, self._segment_bytes)
                segment = create_successor(head, self.deployment, entries)
            else:
                assert self._upload_snapshot is not None
                segment = create_skip(head, self.deployment, *self._upload_snapshot())
            if not self.is_last_writer:
                self._repository.store.sync_object(head.key)
            head = self._append_object(segment)
            self._accept_head(head, log, last_index)
            self.is_last_writer = head is segment
            if self.is_last_writer:  # otherwise nothing would reveal the loss of the last objects
                self.confirm_upload()
        return self.stored_index == last_index

    def has_stored_entry(self, log: LocalLog, index: int) -> bool:
        """Return whether this epoch stored the entry at `index`. A later fence does not matter."""
        if (head := self._read_head()).head_index < index:
            return False
        self._accept_head(self._repository.find_object(index=index, head=head), log, index)
        return True

    def close_repository(
        self, log: LocalLog, last_index: int, successor: RepositoryLink | None = None
    ) -> None:
        """Store and witness the log through `last_index`, whose entry moves the log to `successor`."""
        if not self.has_stored_entry(log, last_index):
            while not self.upload_segment(log, last_index):
                pass
        self.confirm_upload()
        if successor:
            self._repository.write_successor(successor)

    def confirm_upload(self) -> int:
        """Return an index through which a restore either has the log, or names a missing object."""
        assert self._head is not None
        if not self._is_head_witnessed:
            self._repository.create_witness(self._head)
            self._is_head_witnessed = True
        return self.stored_index

    def upload_log(self, log: LocalLog) -> int:
        """Store the log through its current head, and return that index."""
        last_index = log.head_index
        while not self.upload_segment(log, last_index):
            pass
        return self.confirm_upload()
