"""The replicated sequence of entries, stored in etcd.

`head` holds the index of the last entry, and `entries/<index>` holds each entry that is not yet trimmed.
An entry and the head change in one compare-and-swap, so an index is assigned once and never rewritten.
Comparisons use values, never etcd revisions, leases or clocks.
"""

import struct
import zlib
from collections.abc import AsyncIterator
from typing import NamedTuple

from fleetgrad.coordinator.validation import MAX_ENTRY_BYTES
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.storage.etcd_client import (
    MAX_RESPONSE_BYTES,
    EtcdClient,
    EtcdError,
    NoQuorumError,
    build_comparison,
    build_delete,
    build_get,
    build_put,
)

__all__ = [
    "KEY_PREFIX",
    "MAX_ENTRY_BYTES",
    "REMOVAL_KEY_PREFIX",
    "CommitLog",
    "CorruptLogError",
    "EtcdError",
    "LogBounds",
    "NoQuorumError",
    "TrimmedError",
    "is_append_request",
]

KEY_PREFIX = b"/fleetgrad/v1/"
REMOVAL_KEY_PREFIX = KEY_PREFIX + b"removal/"

_HEAD_KEY = KEY_PREFIX + b"head"
_CHAIN_KEY = KEY_PREFIX + b"chain"
_LOST_INDEX_KEY = KEY_PREFIX + b"lost-index"
_ENTRY_KEY_PREFIX = KEY_PREFIX + b"entries/"
_PAGE_ENTRY_COUNT = MAX_RESPONSE_BYTES // MAX_ENTRY_BYTES - 1
_READ_TIMEOUT_SECONDS = 5.0
_END_INDEX = 10**19
_CHECKSUM = struct.Struct("<I")


class TrimmedError(FleetgradError):
    """The entry is no longer in etcd. A majority of archives hold it."""


class CorruptLogError(NoQuorumError):
    """The local etcd member returned a corrupt value. The supervisor replaces such a member."""


class LogBounds(NamedTuple):
    """etcd holds the entries in (`trim_index`, `head_index`]."""

    trim_index: int
    head_index: int


class ChainLink(NamedTuple):
    """Lets an append start before that of its parent has ended."""

    entry_hash: bytes
    pending_parent_hash: bytes | None
    """None if the parent is known to be committed. Otherwise it must have been appended with a link."""


def _encode_index(index: int) -> bytes:
    return b"%020d" % index


def _encode_entry_key(index: int) -> bytes:
    return _ENTRY_KEY_PREFIX + _encode_index(index)


def is_append_request(data: bytes) -> bool:
    """`data` is a Raft entry, which contains the keys of its request verbatim."""
    return _HEAD_KEY in data and _ENTRY_KEY_PREFIX in data


def _add_checksum(key: bytes, content: bytes) -> bytes:
    """etcd checksums its write-ahead log, but not the database file that serves reads."""
    return _CHECKSUM.pack(zlib.crc32(content, zlib.crc32(key))) + content


def _verify_checksum(key: bytes, value: bytes) -> bytes:
    content = value[_CHECKSUM.size :]
    if value != _add_checksum(key, content):
        raise CorruptLogError(f"the value of key={key.decode()} in the local etcd member fails its checksum")
    return content


def _encode_head(index: int) -> bytes:
    return _add_checksum(_HEAD_KEY, _encode_index(index))


def _decode_head(value: bytes | None) -> int:
    return 0 if value is None else int(_verify_checksum(_HEAD_KEY, value))


class CommitLog:
    def __init__(self, etcd: EtcdClient) -> None:
        self.etcd = etcd

    async def initialize(self, head_index: int, timeout_seconds: float = 1.0) -> None:
        """Start a new log after the `head_index` entries that every archive already holds.

        This has no effect on a log that is already initialized.
        """
        await self.etcd.run_transaction(
            build_comparison(_HEAD_KEY, None),
            [build_put(_HEAD_KEY, _encode_head(head_index))],
            [],
            timeout_seconds,
        )

    async def append(
        self, index: int, entry: bytes, timeout_seconds: float = 5.0, link: ChainLink | None = None
    ) -> bool:
        """Store `entry` at `index` if the head is `index - 1`.

        Returns:
            True if a majority of replicas have stored exactly `entry` at `index`, through this call or an
            earlier one. False if `index` holds another entry, or the head is below `index - 1`, or it is
            not `link.pending_parent_hash`.

        Raises:
            NoQuorumError: The outcome is unknown. Repeat the call, or read the log.
            TrimmedError: `index` was assigned long ago. Only an archive shows to which entry.
        """
        if len(entry) > MAX_ENTRY_BYTES:
            raise InputError(f"entry at index={index} has {len(entry)} bytes; the limit is {MAX_ENTRY_BYTES}")
        key = _encode_entry_key(index)
        value = _add_checksum(key, entry)
        on_success = [build_put(key, value), build_put(_HEAD_KEY, _encode_head(index))]
        on_success += [build_put(_CHAIN_KEY, link.entry_hash)] if link else []
        on_failure, parent_comparisons = [build_get(_HEAD_KEY), build_get(key)], []
        if link and link.pending_parent_hash:  # only the parent's own commit can have stored its hash
            parent_comparisons.append(build_comparison(_CHAIN_KEY, link.pending_parent_hash))
        else:
            on_failure.append(build_put(_LOST_INDEX_KEY, _encode_index(index)))
        head_comparison = build_comparison(_HEAD_KEY, _encode_head(index - 1))
        response = await self.etcd.run_transaction(
            head_comparison, on_success, on_failure, timeout_seconds, *parent_comparisons
        )
        if response.succeeded:
            return True
        if (stored_value := response.get_value(1)) is not None:
            return _verify_checksum(key, stored_value) == entry
        if index <= _decode_head(response.get_value(0)):
            raise TrimmedError(f"the entry at index={index} is trimmed")
        return False

    async def confirm_head(self, timeout_seconds: float = 1.0) -> int:
        """Return an index at least as high as that of every entry committed before this call.

        Raises:
            NoQuorumError: This replica is not a verified voter in contact with a majority.
        """
        response = await self.etcd.read_confirmed(build_get(_HEAD_KEY), timeout_seconds=timeout_seconds)
        head_value = response.get_value(0)
        if head_value is None:
            raise NoQuorumError("the commit log is not initialized yet")
        return _decode_head(head_value)

    async def read_entries(self, first_index: int, max_count: int) -> list[bytes]:
        """Return up to `max_count` committed entries from `first_index` on. The local member may lag.

        Raises:
            TrimmedError, CorruptLogError, EtcdError
        """
        end_index = min(first_index + max_count, await self.read_head() + 1)
        entries: list[bytes] = []
        for page_index in range(first_index, end_index, _PAGE_ENTRY_COUNT):
            indexes = range(page_index, min(page_index + _PAGE_ENTRY_COUNT, end_index))
            entries += await self._read_page(indexes)
        return entries

    async def _read_page(self, indexes: range) -> list[bytes]:
        operation = build_get(_encode_entry_key(indexes.start), _encode_entry_key(indexes.stop))
        pairs = (await self.etcd.read_local(operation, _READ_TIMEOUT_SECONDS)).get_pairs(0)
        if not pairs or pairs[0].key != _encode_entry_key(indexes.start):
            raise TrimmedError(f"the entry at index={indexes.start} is trimmed")
        return [
            _verify_checksum(_encode_entry_key(index), pair.value)
            for index, pair in enumerate(pairs, indexes.start)
        ]

    async def read_head(self) -> int:
        """Return the local member's head, which may lag. It is 0 before `initialize`."""
        return _decode_head((await self.etcd.read_local(build_get(_HEAD_KEY))).get_value(0))

    async def read_lost_index(self) -> int:
        """Return the index of the last failed append, or 0. It is a hint for `BulkWritePacer`."""
        value = (await self.etcd.read_local(build_get(_LOST_INDEX_KEY))).get_value(0)
        return int(value) if value and value.isdigit() else 0

    async def read_bounds(self) -> LogBounds:
        """Return the local member's bounds, which may lag. Both are 0 before `initialize`."""
        head_index = await self.read_head()
        operation = build_get(_encode_entry_key(0), _encode_entry_key(_END_INDEX), limit=1, keys_only=True)
        pairs = (await self.etcd.read_local(operation)).get_pairs(0)
        first_index = int(pairs[0].key.rpartition(b"/")[2]) if pairs else head_index + 1
        return LogBounds(min(first_index - 1, head_index), head_index)

    def watch_head(self) -> AsyncIterator[None]:
        """Yield once, and then whenever the local member has applied an append."""
        return self.etcd.watch_key(_HEAD_KEY)

    async def trim_entries(self, last_index: int) -> None:
        """Delete the entries up to `last_index`, which a majority of archives must have synced."""
        operation = build_delete(_encode_entry_key(0), _encode_entry_key(last_index + 1))
        await self.etcd.call("kv/deleterange", operation["request_delete_range"], dict)
