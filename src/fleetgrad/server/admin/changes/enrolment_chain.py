"""Creating the entries of enrolments that were planned before their predecessors reached the archive.

Invariant: a plan is moved to a later index only past rounds, and past enrolments of this process that share
no device and no key with it and have devices of the same kind. None of these changes what its checks read, so
its entry is the one that a plan at that index would have. Every lookup is by an entry's hash, so a recorded
entry that was never committed has no effect.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Entry, encode_entry, hash_entry
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.server.admin.changes.devices import DeviceBatch, list_name_kinds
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


class EnrolmentChain:
    """The last enrolment entries that this process created. One thread changes it, and any may read it."""

    def __init__(self) -> None:
        self._entries: dict[bytes, tuple[bytes, EnrolmentSummary]] = {}
        """The parent's hash and the summary, by hash."""

    def find_summary(self, entry_hash: bytes) -> EnrolmentSummary | None:
        return self._entries.get(entry_hash, (b"", None))[1]

    def _list_unarchived_hashes(self, archive: Archive, state: State) -> list[bytes] | None:
        """Return None unless recorded entries lead from the archive's head to `state`."""
        hashes = [state.head_hash]
        while len(hashes) <= state.head_index - archive.head_index and hashes[-1] in self._entries:
            hashes.append(self._entries[hashes[-1]][0])
        return hashes[:-1] if hashes[-1] == archive.head_hash else None

    def create_entry(
        self, archive: Archive, parent: State, enrolment: PreparedEnrolment, unix_time: float
    ) -> ChainedEntry | None:
        """Return the successor of `parent`, or None if `enrolment` needs a new plan.

        `archive` has reached the plan's snapshot. `parent` is its state, or that of a later chained entry.
        """
        snapshot_index, hashes = enrolment.entry.index - 1, self._list_unarchived_hashes(archive, parent)
        assert snapshot_index <= archive.head_index
        if hashes is None:
            return None
        hashes += (
            r.entry_hash for r in archive.entries.admin_index.list_records(snapshot_index, archive.state)
        )
        if not all(
            other and enrolment.summary.is_independent_of(other) for other in map(self.find_summary, hashes)
        ):
            return None
        entry = replace(
            enrolment.entry, index=parent.head_index + 1, parent_hash=parent.head_hash, unix_time=unix_time
        )
        data = encode_entry(replace(entry, body=enrolment.encoded_body))
        state = apply_entry(parent, entry, hash_entry(data))
        self._entries[state.head_hash] = parent.head_hash, enrolment.summary
        if len(self._entries) > _MAX_RECORDED_ENTRY_COUNT:
            del self._entries[next(iter(self._entries))]
        return ChainedEntry(data, state)
