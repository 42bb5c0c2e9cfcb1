"""The index of the entries that are not rounds. They are never pruned.

Record n describes the n-th of them. A state gives their count, as its entries minus its rounds, so a missing
record is detected. A record has its entry's hash, because the successor that also has it may be pruned.
"""

import bisect
from collections.abc import Iterator
from itertools import takewhile
from typing import get_args

import msgspec

from fleetgrad.coordinator.entries import Entry, EntryBody
from fleetgrad.coordinator.state import State
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.record_table import RecordTable

_BODY_TYPES = {body_type.__struct_config__.tag: body_type for body_type in get_args(EntryBody)}
_MAX_BATCH_SIZE = 1024


class AdminRecord(msgspec.Struct, frozen=True, array_like=True):
    entry_index: int
    entry_hash: bytes
    body_tag: str
    version: int
    """The latest one after the entry."""

    def has_body_type(self, body_types: tuple[type, ...]) -> bool:
        return issubclass(_BODY_TYPES[self.body_tag], body_types)


def create_admin_record(entry: Entry, entry_hash: bytes, version: int) -> AdminRecord:
    return AdminRecord(entry.index, entry_hash, str(entry.body.__struct_config__.tag), version)


def count_admin_entries(state: State | None) -> int:
    return state.head_index - state.round_index if state else 0


class AdminIndex(RecordTable[AdminRecord]):
    def __init__(self, database: ArchiveDatabase) -> None:
        super().__init__(database, "admin_entries", AdminRecord)

    def iterate_records(self, state: State) -> Iterator[AdminRecord]:
        """Yield those up to `state`, newest first."""
        end_id, batch_size = count_admin_entries(state), 2
        while end_id > 0:
            yield from reversed(self.read_records(max(end_id - batch_size, 0), end_id))
            end_id, batch_size = end_id - batch_size, min(4 * batch_size, _MAX_BATCH_SIZE)

    def list_records(self, after_index: int, state: State) -> list[AdminRecord]:
        """Return those after `after_index`, oldest first."""
        return list(takewhile(lambda r: r.entry_index > after_index, self.iterate_records(state)))[::-1]

    def find_record(self, entry_index: int, state: State) -> AdminRecord | None:
        """Return None if the entry, which must not follow `state`, is a round."""
        record_ids = range(count_admin_entries(state) - 1)
        record_id = bisect.bisect_left(record_ids, entry_index, key=lambda i: self.read_record(i).entry_index)
        record = self.read_record(record_id)
        return record if record.entry_index == entry_index else None
