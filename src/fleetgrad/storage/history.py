"""Reading the partitions that an archive has pruned. Every entry is verified against the archive's hashes."""

from collections.abc import Iterator, Sequence
from typing import Protocol

from fleetgrad.coordinator.entries import Entry, decode_entry
from fleetgrad.storage.partition_store import PartitionStore
from fleetgrad.storage.snapshot import Partition, PrunedHistoryError


class HistorySource(Protocol):
    """The methods raise `PrunedHistoryError`."""

    def read_entries(self, previous: Partition, partition: Partition) -> Sequence[bytes]:
        """Return the entries after `previous` through `partition`, verified against `partition.head_hash`."""

    def read_policy(self, partition: Partition) -> bytes:
        """Return the encoded coefficients of `partition.version`, which the caller verifies."""


class PrunedHistory:
    def __init__(self, partitions: PartitionStore) -> None:
        self._partitions = partitions
        self.source: HistorySource | None = None

    def get_source(self, partition: Partition) -> HistorySource:
        if self.source is None:
            raise PrunedHistoryError(
                f"the archive has pruned the rounds through index={partition.head_index}, which are only in "
                "the cluster's repository"
            )
        return self.source

    def read_partition(self, partition_index: int) -> Sequence[bytes]:
        previous, partition = map(self._partitions.get_partition, (partition_index - 1, partition_index))
        return self.get_source(partition).read_entries(previous, partition)

    def iterate_partition(self, partition_index: int) -> Iterator[Entry]:
        return map(decode_entry, self.read_partition(partition_index))

    def read_entry(self, index: int) -> bytes:
        partition_index = self._partitions.find_partition(lambda partition: partition.head_index >= index)
        first_index = self._partitions.get_partition(partition_index - 1).head_index + 1
        return self.read_partition(partition_index)[index - first_index]

    def iterate_from_round(self, round_index: int) -> Iterator[Entry]:
        """Yield the entries of the partition that has the round."""
        return self.iterate_partition(self._partitions.find_partition(lambda p: p.round_index > round_index))

    def find_latest_version_entry(self, max_version: int) -> Entry | None:
        """Return None for version 0. `max_version` must not exceed the snapshot's."""
        partition_index = self._partitions.find_partition(lambda partition: partition.version >= max_version)
        entries = [
            e for e in self.iterate_partition(partition_index) if e.step and e.step.version <= max_version
        ]
        if entries:
            return entries[-1]
        previous_version = self._partitions.get_partition(partition_index - 1).version
        return self.find_latest_version_entry(previous_version) if previous_version else None

    def find_version_at(self, index: int) -> int:
        partition_index = self._partitions.find_partition(lambda partition: partition.head_index >= index)
        versions = (
            e.step.version for e in self.iterate_partition(partition_index) if e.step and e.index <= index
        )
        return max(versions, default=self._partitions.get_partition(partition_index - 1).version)
