"""An archive's sealed partitions, and the snapshot that replaces the pruned ones."""

import bisect
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple

from fleetgrad.coordinator.entries import GENESIS_PARENT_HASH
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.record_table import RecordTable
from fleetgrad.storage.snapshot import Partition, Snapshot

_CACHED_PARTITION_COUNT = 256
_EMPTY_LOG = Partition(0, GENESIS_PARENT_HASH, 0, 0)


class PartitionSummary(NamedTuple):
    partition_count: int = 0
    range_page_count: int = 0


class PartitionStore:
    def __init__(self, database: ArchiveDatabase) -> None:
        self._database = database
        self._summaries = RecordTable(database, "partition_summary", PartitionSummary)
        self._partitions = RecordTable(database, "partitions", Partition)
        self._snapshots = RecordTable(database, "snapshot", Snapshot)
        self._get_partition = lru_cache(_CACHED_PARTITION_COUNT)(self._partitions.read_record)
        self._snapshot: Snapshot | None = None

    def clear_caches(self) -> None:
        self._get_partition.cache_clear()
        self._snapshot = None

    def read_summary(self) -> PartitionSummary:
        return self._summaries.read_record(0) if self._database.has_indexes else PartitionSummary()

    def write_summary(self, summary: PartitionSummary) -> None:
        self._summaries.write_record(0, summary)

    def add_partitions(self, partitions: Sequence[Partition], range_page_count: int) -> None:
        partition_count = self.read_summary().partition_count
        for partition_index, partition in enumerate(partitions, partition_count):
            self._partitions.write_record(partition_index, partition)
        self.write_summary(PartitionSummary(partition_count + len(partitions), range_page_count))

    def get_partition(self, partition_index: int) -> Partition:
        """Index -1 stands for the start of the log."""
        return _EMPTY_LOG if partition_index < 0 else self._get_partition(partition_index)

    def list_partitions(self, partition_count: int) -> list[Partition]:
        return self._partitions.read_records(0, partition_count)

    def find_partition(self, is_reached: Callable[[Partition], bool]) -> int:
        """Return the index of the first partition that `is_reached`, or else the count of partitions."""
        indexes = range(self.read_summary().partition_count)
        return bisect.bisect_left(indexes, 1, key=lambda index: is_reached(self.get_partition(index)))

    def read_snapshot(self) -> Snapshot | None:
        """Return the current snapshot, which can change without a new entry."""
        if self._database.has_indexes:
            known_count = self._snapshot.partition_count if self._snapshot else 0
            for snapshot in self._snapshots.find_records(known_count + 1):
                self._snapshot = snapshot
        return self._snapshot

    def write_snapshot(self, snapshot: Snapshot) -> None:
        self._snapshots.delete_records(self._snapshots.list_ids())
        self._snapshots.write_record(snapshot.partition_count, snapshot)
