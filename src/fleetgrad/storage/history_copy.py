"""Copying the history that a new repository has skipped, after which earlier ones are no longer needed.

A repository can be restored as soon as it has the snapshot, so this runs afterwards and may take hours.
"""

import random

from fleetgrad.repository.errors import DamagedRepositoryError
from fleetgrad.repository.log import Repository
from fleetgrad.repository.snapshots import (
    COMPLETED_SKIP_PREFIX,
    HISTORY_PREFIX,
    POLICY_PREFIX,
    SNAPSHOT_PREFIX,
    SnapshotWriter,
    find_incomplete_skip,
    format_index_key,
    list_indexes,
    store_policy,
)
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_history import RepositoryHistory
from fleetgrad.storage.snapshot_parts import encode_policy, list_pruned_partitions


def _copy_skipped_entries(archive: Archive, history: RepositoryHistory, writer: SnapshotWriter) -> None:
    """The partitions that `archive` still has come first: it may have the only copy, and needs no store."""
    repository = writer.repository
    if not (skip_index := find_incomplete_skip(repository)):
        return
    partition_count = (
        archive.partitions.find_partition(lambda partition: partition.head_index >= skip_index) + 1
    )
    sealed_count, pruned_count = (
        archive.partitions.read_summary().partition_count,
        _count_pruned_partitions(archive),
    )
    indexes = list(range(min(partition_count, sealed_count)))
    random.shuffle(indexes)
    for partition_index in sorted(indexes, key=lambda index: index < pruned_count):
        previous, partition = map(archive.partitions.get_partition, (partition_index - 1, partition_index))
        if not repository.store.has_object(format_index_key(HISTORY_PREFIX, partition.head_index)):
            if partition_index < pruned_count:
                entries = history.read_entries(previous, partition)
            else:
                entries = list(
                    archive.entries.iterate_encoded_entries(previous.head_index + 1, partition.head_index)
                )
            store_policy(repository, partition.head_index, encode_policy(archive, partition.version))
            writer.store_entries(partition.head_index, entries)
    if partition_count <= sealed_count:  # otherwise this archive is behind the one that wrote the skip
        repository.create_blob(format_index_key(COMPLETED_SKIP_PREFIX, skip_index), b"")


def _count_pruned_partitions(archive: Archive) -> int:
    snapshot = archive.partitions.read_snapshot()
    return snapshot.partition_count if snapshot else 0


def _store_missing_policies(archive: Archive, repository: Repository) -> None:
    """A replica that has pruned less uploads these partitions' entries, but not their policies.

    Each policy follows from the previous one and the entries, so no earlier repository is needed.
    """
    stored_indexes = set(list_indexes(repository, POLICY_PREFIX))
    for partition in map(archive.partitions.get_partition, range(_count_pruned_partitions(archive))):
        if partition.head_index not in stored_indexes:
            store_policy(repository, partition.head_index, encode_policy(archive, partition.version))


def copy_skipped_history(archive: Archive, history: RepositoryHistory, writer: SnapshotWriter) -> None:
    """Give the writer's repository every entry, and every policy that `archive` has pruned.

    Any number of replicas can share the work.
    """
    _copy_skipped_entries(archive, history, writer)
    if _count_pruned_partitions(archive):
        _store_missing_policies(archive, writer.repository)


def verify_pruned_history(repository: Repository, skip_index: int, head_index: int) -> bool:
    """Name a missing object that replaces pruned rounds. Return whether no earlier repository is needed.

    A listing cannot show what is missing, so the log and the latest snapshot say which objects must exist.
    `skip_index` is that of the log's last skip, or 0.
    """
    indexes = [index for index in list_indexes(repository, SNAPSHOT_PREFIX) if index <= head_index]
    if not (snapshot_index := max([skip_index, *indexes])):
        return True
    is_copied = max(list_indexes(repository, COMPLETED_SKIP_PREFIX), default=0) >= skip_index
    stored = {prefix: set(list_indexes(repository, prefix)) for prefix in (POLICY_PREFIX, HISTORY_PREFIX)}
    for partition in list_pruned_partitions(repository, snapshot_index):
        is_skipped = partition.head_index <= skip_index
        for prefix in (POLICY_PREFIX, HISTORY_PREFIX) if is_skipped else (POLICY_PREFIX,):
            if partition.head_index not in stored[prefix] and (is_copied or not is_skipped):
                key = format_index_key(prefix, partition.head_index)
                raise DamagedRepositoryError(repository.url, key, "is missing")
    return is_copied
