"""The objects that let a reader start in the middle of the log: policies, and snapshots in parts.

A function that stores something returns only after it has read it back. The name of a part is a keyed hash of
its content, so consecutive snapshots share most parts. A snapshot's manifest is written after its parts.
The entries that the log skips are stored in the same way, once they are copied from an earlier repository.
"""

import contextlib
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from fleetgrad.repository.errors import DamagedRepositoryError
from fleetgrad.repository.log import Repository

SNAPSHOT_PREFIX = "snapshots"
POLICY_PREFIX = "policies"
HISTORY_PREFIX = "history"
SKIP_PREFIX = "skips"
COMPLETED_SKIP_PREFIX = "completed-skips"
"""An empty object below either of these two states that the log skips to that index, or that `HISTORY_PREFIX`
has all entries through it."""
PART_BYTES = 4 << 20
_PART_PREFIX = "parts"
_MAX_COPY_COUNT = 4
"""A damaged part cannot be overwritten, so later snapshots use another copy."""


def format_index_key(prefix: str, index: int) -> str:
    return f"{prefix}/{index:012d}"


def list_indexes(repository: Repository, prefix: str) -> list[int]:
    """Return the entry indexes of the objects below `prefix`, newest first."""
    return sorted(map(int, filter(str.isdecimal, repository.store.list_names(prefix))), reverse=True)


def _store_blob(repository: Repository, key: str, data: bytes) -> bytes:
    """Return what `key` durably holds afterwards, which may be another writer's."""
    if not repository.store.has_object(key):
        repository.create_blob(key, data)
    repository.store.sync_object(key)
    return repository.read_blob(key)


def store_policy(repository: Repository, index: int, data: bytes) -> None:
    key = format_index_key(POLICY_PREFIX, index)
    if _store_blob(repository, key, data) != data:
        raise DamagedRepositoryError(repository.url, key, "has other coefficients than the archive")


def find_policy(repository: Repository, index: int) -> bytes | None:
    key = format_index_key(POLICY_PREFIX, index)
    return repository.read_blob(key) if repository.store.has_object(key) else None


def list_part_keys(repository: Repository, prefix: str, index: int) -> list[str]:
    return msgspec.msgpack.decode(repository.read_blob(format_index_key(prefix, index)), type=list[str])


def iterate_parts(repository: Repository, index: int) -> Iterator[bytes]:
    return map(repository.read_blob, list_part_keys(repository, SNAPSHOT_PREFIX, index))


def read_copied_entries(repository: Repository, last_index: int) -> list[bytes]:
    """Return the entries of the partition that ends at `last_index`. The caller checks their chain."""
    data = b"".join(map(repository.read_blob, list_part_keys(repository, HISTORY_PREFIX, last_index)))
    return msgspec.msgpack.decode(data, type=list[bytes])


def find_copied_entries(repository: Repository, last_index: int, last_hash: bytes) -> list[bytes] | None:
    key = format_index_key(HISTORY_PREFIX, last_index)
    if not repository.store.has_object(key):
        return None
    repository.check_entries(key, entries := read_copied_entries(repository, last_index), last_hash)
    return entries


def find_incomplete_skip(repository: Repository) -> int:
    """Return the index through which entries may be only in earlier repositories, or else 0."""
    skip_index, completed_index = (
        max(list_indexes(repository, p), default=0) for p in (SKIP_PREFIX, COMPLETED_SKIP_PREFIX)
    )
    return skip_index if skip_index > completed_index else 0


class SnapshotWriter:
    def __init__(self, repository: Repository) -> None:
        self.repository = repository
        self._verified_keys: set[str] = set()
        """The parts of the last snapshot. Reading them again would cost a download of every enrolment."""

    def _store_part(self, data: bytes) -> str:
        name = self.repository.compute_blob_name(data)
        keys = [f"{_PART_PREFIX}/{name[:2]}/{name}-{copy_index}" for copy_index in range(_MAX_COPY_COUNT)]
        for key in keys:
            with contextlib.suppress(DamagedRepositoryError):
                if key in self._verified_keys or _store_blob(self.repository, key, data) == data:
                    return key
        raise DamagedRepositoryError(self.repository.url, keys[0], "and its other copies are damaged")

    def store_entries(self, last_index: int, entries: Sequence[bytes]) -> None:
        data = msgspec.msgpack.encode(entries)
        keys = [
            self._store_part(data[offset : offset + PART_BYTES]) for offset in range(0, len(data), PART_BYTES)
        ]
        _store_blob(
            self.repository, format_index_key(HISTORY_PREFIX, last_index), msgspec.msgpack.encode(keys)
        )

    def store_snapshot(self, index: int, parts: Iterable[bytes]) -> bytes:
        """Return the first part of the snapshot at `index`, which may be another writer's."""
        repository, key = self.repository, format_index_key(SNAPSHOT_PREFIX, index)
        if not repository.store.has_object(key):
            own_keys = list(map(self._store_part, parts))
            self._verified_keys.update(own_keys)
            repository.create_blob(key, msgspec.msgpack.encode(own_keys))
        part_keys = list_part_keys(repository, SNAPSHOT_PREFIX, index)
        repository.store.sync_object(key)
        for part_key in set(part_keys) - self._verified_keys:
            repository.read_blob(part_key)
        self._verified_keys = set(part_keys)
        return repository.read_blob(part_keys[0])


def verify_snapshots(repository: Repository) -> int:
    """Read every policy, manifest and part, and return the count of snapshots."""
    indexes = list_indexes(repository, SNAPSHOT_PREFIX)
    keys = {format_index_key(POLICY_PREFIX, i) for i in {*list_indexes(repository, POLICY_PREFIX), *indexes}}
    for prefix in (SNAPSHOT_PREFIX, HISTORY_PREFIX):
        for index in list_indexes(repository, prefix):
            keys.update(list_part_keys(repository, prefix, index))
    for key in sorted(keys):
        repository.read_blob(key)
    return len(indexes)
