"""Appending enrolments that were planned before their predecessors reached the archive.

Invariant: a plan is moved to a later index only past rounds, and past enrolments of this process that share
no device and no key with it and have devices of the same kind. None of these changes what its checks read, so
its entry is the one that a plan at that index would have. Each append follows a committed entry, and is still
a compare-and-swap of the head.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Enrolment, Entry, encode_entry, hash_entry
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.server.admin.changes.devices import DeviceBatch, list_name_kinds
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.archive import Archive

_MAX_RECORDED_ENTRY_COUNT = 64


def have_common_value(values: IntArray, other_values: IntArray) -> bool:
    """Both are sorted. Large files are enrolled in agent ID order, so two batches' IDs rarely overlap."""
    if not len(values):
        return False
    other_values = other_values[
        other_values.searchsorted(values[0]) : other_values.searchsorted(values[-1], "right")
    ]
    return bool((values[values.searchsorted(other_values)] == other_values).any())


class EnrolmentSummary(NamedTuple):
    commit_id: bytes
    agent_ids: IntArray
    """Sorted, and including the unchanged devices."""
    key_pairs: IntArray
    """(2, changed_count): the sorted key hashes of the entry's devices, and their agent IDs."""
    device_kinds: frozenset[bool]
    """The values of `is_simulated_name` among the entry's devices."""

    def is_independent_of(self, other: "EnrolmentSummary") -> bool:
        return not (
            len(self.device_kinds | other.device_kinds) > 1
            or self.commit_id == other.commit_id
            or have_common_value(self.agent_ids, other.agent_ids)
            or have_common_value(self.key_pairs[0], other.key_pairs[0])
        )


def summarize_enrolment(commit_id: bytes, agent_ids: IntArray, changes: DeviceBatch) -> EnrolmentSummary:
    pairs = np.array([changes.key_hashes, changes.agent_ids]).take(changes.key_hashes.argsort(), axis=1)
    kinds = frozenset(list_name_kinds([device.name for device in changes.devices]))
    return EnrolmentSummary(commit_id, np.sort(agent_ids), pairs, kinds)


class PreparedEnrolment(NamedTuple):
    entry: Entry
    """Valid at its own index."""
    encoded_body: msgspec.Raw
    summary: EnrolmentSummary


class ChainedEntry(NamedTuple):
    data: bytes
    state: State
    """After the entry."""
    summary: EnrolmentSummary


class EnrolmentChain:
    """The last enrolments that this process committed. One thread changes it, and any may read it."""

    def __init__(self) -> None:
        self._summaries: dict[int, tuple[bytes, EnrolmentSummary]] = {}
        self._last_state: State | None = None

    def find_summary(self, record: AdminRecord) -> EnrolmentSummary | None:
        recorded_hash, summary = self._summaries.get(record.entry_index, (b"", None))
        return summary if recorded_hash == record.entry_hash else None

    def get_head_state(self, archive: Archive) -> State:
        """Return the latest state that is known to be committed."""
        state = self._last_state
        return state if state and state.head_index > archive.head_index else archive.state

    def create_entry(self, archive: Archive, enrolment: PreparedEnrolment, now: float) -> ChainedEntry | None:
        """Return the successor of `get_head_state`, or None if `enrolment` needs a new plan.

        `archive` must have reached the snapshot of the plan.
        """
        parent, snapshot_index = self.get_head_state(archive), enrolment.entry.index - 1
        assert snapshot_index <= archive.head_index
        records = archive.entries.admin_index.list_records(snapshot_index, archive.state)
        summaries = [self.find_summary(record) for record in records]
        for index in range(archive.head_index + 1, parent.head_index + 1):
            summaries.append(self._summaries.get(index, (b"", None))[1])
        if not all(summary and enrolment.summary.is_independent_of(summary) for summary in summaries):
            return None
        entry = replace(
            enrolment.entry, index=parent.head_index + 1, parent_hash=parent.head_hash, unix_time=now
        )
        assert isinstance(entry.body, Enrolment)
        data = encode_entry(replace(entry, body=enrolment.encoded_body))
        return ChainedEntry(data, apply_entry(parent, entry, hash_entry(data)), enrolment.summary)

    def record_commit(self, entry: ChainedEntry) -> None:
        self._last_state = entry.state
        self._summaries[entry.state.head_index] = entry.state.head_hash, entry.summary
        if len(self._summaries) > _MAX_RECORDED_ENTRY_COUNT:
            del self._summaries[next(iter(self._summaries))]
