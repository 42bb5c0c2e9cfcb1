"""The stored part of the index of decisions: the pages of each sealed partition, and the used ranges.

Every page below a table's page count exists and has a checksum, so a read can prove that a key is absent.
"""

from itertools import pairwise

import msgspec
import numpy as np

from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.key_pages import (
    EMPTY_TABLE,
    KeyTable,
    add_to_ranges,
    decode_page,
    encode_page,
    merge_tables,
)
from fleetgrad.storage.partition_store import PartitionStore
from fleetgrad.storage.record_table import RecordTable
from fleetgrad.storage.snapshot import Partition

RANGE_PAGE_SHIFT = 10
"""An agent's ranges are in page `agent_index >> RANGE_PAGE_SHIFT`."""
_PAGE_KEY_COUNT = 1024
_PAGE_ID_BITS = 24


class DecisionPages:
    def __init__(self, database: ArchiveDatabase, partitions: PartitionStore) -> None:
        self._partitions = partitions
        self._pages = RecordTable(database, "decision_pages", bytes)
        self.range_pages = RecordTable(database, "sequence_ranges", bytes)

    def seal_partition(self, partition: Partition, decisions: KeyTable) -> None:
        """Store `decisions`, whose values are entry indexes, as the next partition."""
        summary = self._partitions.read_summary()
        last_agent = int(decisions.keys[-1] >> 32) if len(decisions.keys) else -1
        shift = max((last_agent * _PAGE_KEY_COUNT // max(len(decisions.keys), 1)).bit_length() - 1, 0)
        page_count = (last_agent >> shift) + 1
        offsets = partition.head_index - decisions.values
        bounds = decisions.keys.searchsorted(np.arange(page_count) << shift << 32).tolist()
        for page_index, (start, end) in enumerate(pairwise([*bounds, len(offsets)])):
            page = encode_page(KeyTable(decisions.keys[start:end], offsets[start:end]))
            self._pages.write_record(summary.partition_count << _PAGE_ID_BITS | page_index, page)
        range_page_count = max(summary.range_page_count, (last_agent >> RANGE_PAGE_SHIFT) + 1)
        for page_index in range(summary.range_page_count, range_page_count):
            self.range_pages.write_record(page_index, encode_page(EMPTY_TABLE))
        partition = msgspec.structs.replace(partition, page_shift=shift, page_count=page_count)
        self._partitions.add_partitions([partition], range_page_count)

    def read_decisions(self, partition_index: int, first_agent: int, end_agent: int) -> KeyTable:
        """Return the keys of those agents in a sealed partition, with their entry indexes."""
        partition, first_id = (
            self._partitions.get_partition(partition_index),
            partition_index << _PAGE_ID_BITS,
        )
        end_page = min(((end_agent - 1) >> partition.page_shift) + 1, partition.page_count)
        pages = self._pages.read_records(
            first_id + (first_agent >> partition.page_shift), first_id + end_page
        )
        keys, offsets = _decode_pages(pages).select_agents(first_agent, end_agent)
        return KeyTable(keys, partition.head_index - offsets)

    def read_ranges(self, first_agent: int, end_agent: int, page_count: int) -> KeyTable:
        end_page = min(((end_agent - 1) >> RANGE_PAGE_SHIFT) + 1, page_count)
        pages = self.range_pages.read_records(first_agent >> RANGE_PAGE_SHIFT, end_page)
        return _decode_pages(pages).select_agents(first_agent, end_agent)

    def extend_ranges(self, partition_index: int, first_page: int, end_page: int) -> None:
        """Add a sealed partition's keys to those pages of the used ranges."""
        first_agent, end_agent = first_page << RANGE_PAGE_SHIFT, end_page << RANGE_PAGE_SHIFT
        keys = self.read_decisions(partition_index, first_agent, end_agent).keys
        ranges = add_to_ranges(self.read_ranges(first_agent, end_agent, end_page), keys)
        for page_index in np.unique(keys >> 32 >> RANGE_PAGE_SHIFT).tolist():
            page = ranges.select_agents(page_index << RANGE_PAGE_SHIFT, (page_index + 1) << RANGE_PAGE_SHIFT)
            self.range_pages.write_record(page_index, encode_page(page))

    def delete_pages(self, end_partition: int, max_count: int) -> int:
        """Delete pages of the partitions before `end_partition`, and return their count."""
        page_ids = self._pages.list_ids(end_partition << _PAGE_ID_BITS, max_count)
        self._pages.delete_records(page_ids)
        return len(page_ids)


def _decode_pages(pages: list[bytes]) -> KeyTable:
    return decode_page(pages[0]) if len(pages) == 1 else merge_tables(list(map(decode_page, pages)))
