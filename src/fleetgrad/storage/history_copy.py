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


def copy_skipped_history(archive: Archive, history: RepositoryHistory, writer: SnapshotWriter) -> None:
    """Return once the writer's repository has every entry. Any number of replicas can share the work."""
    repository = writer.repository
    if not (skip_index := find_incomplete_skip(repository)):
        return
    partition_count = (
        archive.partitions.find_partition(lambda partition: partition.head_index >= skip_index) + 1
    )
    if partition_count > archive.partitions.read_summary().partition_count:
        return  # this archive is behind the one that wrote the skip
    for partition_index in random.sample(range(partition_count), partition_count):
        previous, partition = map(archive.partitions.get_partition, (partition_index - 1, partition_index))
        if not repository.store.has_object(format_index_key(HISTORY_PREFIX, partition.head_index)):
            store_policy(repository, partition.head_index, encode_policy(archive, partition.version))
            writer.store_entries(partition.head_index, history.read_entries(previous, partition))
    repository.create_blob(format_index_key(COMPLETED_SKIP_PREFIX, skip_index), b"")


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
