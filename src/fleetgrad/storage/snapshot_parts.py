"""An archive's snapshot as parts in the repository, and an archive that starts from those parts.

A snapshot has the state, the partitions' hashes, what is pinned, the used ranges and every entry that is
not a round. Its used ranges are those of the writer's head, which cover the pruned partitions' keys.
"""

from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

import msgspec

from fleetgrad.coordinator.entries import decode_entry, encode_entry, hash_entry
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.repository.errors import DamagedRepositoryError
from fleetgrad.repository.log import Repository
from fleetgrad.repository.objects import Deployment
from fleetgrad.repository.snapshots import (
    PART_BYTES,
    SKIP_PREFIX,
    SNAPSHOT_PREFIX,
    SnapshotWriter,
    format_index_key,
    iterate_parts,
    store_policy,
)
from fleetgrad.repository.uploader import Uploader
from fleetgrad.storage.admin_index import count_admin_entries
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.policy_store import get_checkpoint_version
from fleetgrad.storage.snapshot import Partition, Snapshot

_PAGES_PER_PART = 1024


class PreparedSnapshot(NamedTuple):
    snapshot: Snapshot
    policies: Mapping[int, bytes]
    """The encoded coefficients of the pinned versions."""
    rounds: Mapping[int, bytes]
    """The entries of the pinned rounds."""


class _Header(msgspec.Struct, tag="header"):
    snapshot: Snapshot
    partitions: list[Partition]
    range_page_count: int
    range_index: int
    """The writer's head when it read the used ranges."""


class _Checkpoint(msgspec.Struct, tag="checkpoint"):
    data: bytes


class _Policy(msgspec.Struct, tag="policy"):
    version: int
    data: bytes


class _Round(msgspec.Struct, tag="round"):
    round_index: int
    data: bytes


class _Ranges(msgspec.Struct, tag="ranges"):
    first_page: int
    pages: list[bytes]


class _Entries(msgspec.Struct, tag="entries"):
    first_record_id: int
    entries: list[tuple[bytes, int]]
    """With the latest version after each."""


_Part = _Header | _Checkpoint | _Policy | _Round | _Ranges | _Entries
_DECODER: msgspec.msgpack.Decoder[_Part] = msgspec.msgpack.Decoder(_Part)


def encode_policy(archive: Archive, version: int) -> bytes:
    return encode_update(archive.get_coefficients(version).blocks)


def collect_pinned_data(archive: Archive, snapshot: Snapshot) -> PreparedSnapshot:
    return PreparedSnapshot(
        snapshot,
        {version: encode_policy(archive, version) for version in snapshot.pinned_versions},
        {
            index: encode_entry(archive.entries.read_round_entry(index))
            for index in range(*snapshot.pinned_rounds)
        },
    )


def _iterate_entry_parts(archive: Archive, snapshot: Snapshot) -> Iterator[_Entries]:
    """A part ends with the entry that reaches `PART_BYTES`, so later snapshots have the same parts."""
    part, byte_count, record_count = _Entries(0, []), 0, count_admin_entries(snapshot.state)
    for record_id in range(record_count):
        record = archive.entries.admin_index.read_record(record_id)
        part.entries.append((data := archive.entries.read_admin_entry(record), record.version))
        if (byte_count := byte_count + len(data)) >= PART_BYTES or record_id == record_count - 1:
            yield part
            part, byte_count = _Entries(record_id + 1, []), 0


def _iterate_parts(archive: Archive, prepared: PreparedSnapshot) -> Iterator[_Part]:
    snapshot = prepared.snapshot
    with archive.hold_transaction():
        head, page_count = (
            archive.entries.read_head_state(),
            archive.partitions.read_summary().range_page_count,
        )
        pages = archive.decisions.pages.range_pages.read_records(0, page_count)
        checkpoint = archive.policies.read_checkpoint(get_checkpoint_version(snapshot.state.version))
    if checkpoint.digest != snapshot.checkpoint_digest:
        raise archive.report_damage(f"table=checkpoints contradicts version={snapshot.state.version}")
    assert head is not None
    yield _Header(
        snapshot, archive.partitions.list_partitions(snapshot.partition_count), page_count, head.head_index
    )
    yield _Checkpoint(encode_update(checkpoint.blocks))
    yield from (_Policy(version, data) for version, data in prepared.policies.items())
    yield from (_Round(round_index, data) for round_index, data in prepared.rounds.items())
    for first_page in range(0, page_count, _PAGES_PER_PART):
        yield _Ranges(first_page, pages[first_page : first_page + _PAGES_PER_PART])
    yield from _iterate_entry_parts(archive, snapshot)


def upload_snapshot(archive: Archive, writer: SnapshotWriter, prepared: PreparedSnapshot) -> None:
    """Return once the repository is verified to have a snapshot of the same log at the same index."""
    state = prepared.snapshot.state
    store_policy(writer.repository, state.head_index, prepared.policies[state.version])
    parts = map(msgspec.msgpack.encode, _iterate_parts(archive, prepared))
    header = _DECODER.decode(writer.store_snapshot(state.head_index, parts))
    if not isinstance(header, _Header) or header.snapshot.state.head_hash != state.head_hash:
        key = format_index_key(SNAPSHOT_PREFIX, state.head_index)
        raise DamagedRepositoryError(writer.repository.url, key, "belongs to another log")


def _upload_current_snapshot(archive: Archive, writer: SnapshotWriter) -> tuple[int, bytes, int]:
    """Give a repository the snapshot of a pruned archive. Return its index, hash and version."""
    snapshot = archive.partitions.read_snapshot()
    assert snapshot is not None
    upload_snapshot(archive, writer, collect_pinned_data(archive, snapshot))
    writer.repository.create_blob(format_index_key(SKIP_PREFIX, snapshot.state.head_index), b"")
    return snapshot.state.head_index, snapshot.state.head_hash, snapshot.state.version


def create_uploader(archive: Archive, repository: Repository, epoch: int, deployment: Deployment) -> Uploader:
    """Return an uploader that starts a new repository at the archive's snapshot, if the archive has one."""
    return Uploader(
        repository, epoch, deployment, partial(_upload_current_snapshot, archive, SnapshotWriter(repository))
    )


def list_pruned_partitions(repository: Repository, index: int) -> list[Partition]:
    """Return the partitions that the snapshot at `index` replaces."""
    header = _DECODER.decode(next(iterate_parts(repository, index)))
    assert isinstance(header, _Header)
    return header.partitions[: header.snapshot.partition_count]


def load_snapshot(archive: Archive, parts: Iterable[bytes]) -> int:
    """Fill an empty archive in one transaction. Return the index that its used ranges reflect."""
    with archive.write_transaction():
        for part in map(_DECODER.decode, parts):
            match part:
                case _Header():
                    header, archive.entries.state = part, part.snapshot.state
                    archive.entries.save_state()
                    archive.partitions.add_partitions(part.partitions, part.range_page_count)
                    archive.partitions.write_snapshot(part.snapshot)
                case _Entries():
                    for record_id, (data, version) in enumerate(part.entries, part.first_record_id):
                        entry = decode_entry(data)
                        archive.entries.add_entry(entry, data, is_pruned=True)
                        archive.index_admin_entry(record_id, entry, hash_entry(data), version)
                case _Ranges():
                    for page_index, page in enumerate(part.pages, part.first_page):
                        archive.decisions.pages.range_pages.write_record(page_index, page)
                case _Policy():
                    archive.policies.pin_versions({part.version: part.data})
                case _Round():
                    archive.entries.pinned_rounds.write_record(part.round_index, part.data)
                case _Checkpoint():
                    checkpoint = archive.policies.decode_coefficients(part.data)
        archive.policies.write_checkpoint(get_checkpoint_version(archive.state.version), checkpoint)
    archive.decisions.clear_caches()
    return header.range_index
