"""Comparing an archive's derived tables with the entries from which they follow.

A read checks a row against its checksum. These checks also find a row that has a valid one, but is wrong.
"""

from array import array

import msgspec
import numpy as np
import numpy.typing as npt
from msgspec.structs import astuple, replace

from fleetgrad.coordinator.entries import Enrolment, Entry, Revocation, Round, decode_entry, hash_entry
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.storage.admin_index import count_admin_entries
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import encode_json
from fleetgrad.storage.decision_pages import RANGE_PAGE_SHIFT
from fleetgrad.storage.decision_store import AGENT_BATCH_SIZE, ManifestIndex
from fleetgrad.storage.key_pages import Keys, are_in_ranges
from fleetgrad.storage.policy_store import get_checkpoint_version

_KEY_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_AGENT_BATCH_ROW_COUNT = 4096


class _ExpectedAgents:
    """The table that the entries imply.

    It has no Python object for each device, since resizing or freeing millions of them holds the GIL, which
    stalls the archiver for seconds.
    """

    def __init__(self) -> None:
        self._agent_ids, self._name_hashes, self._row_hashes = array("q"), array("q"), array("q")
        """For each device of each enrolment, in the order of the log."""
        self._revocations: list[tuple[int, npt.NDArray[np.int64]]] = []
        """(the length of those arrays at the entry, its agent indexes)"""

    def add_entry(self, entry: Entry) -> None:
        if isinstance(entry.body, Enrolment):
            for device in entry.body.devices:
                self._agent_ids.append(compute_agent_id(device.name))
                self._name_hashes.append(hash(device.name))
                self._row_hashes.append(hash((device.name, device.public_key, encode_json(device.labels))))
        elif isinstance(entry.body, Revocation):
            indexes = [index for index in entry.body.agent_indexes if 0 < index <= len(self._agent_ids)]
            self._revocations.append((len(self._agent_ids), np.array(indexes, np.int64)))

    def _compute_columns(self) -> list[npt.NDArray[np.int64]]:
        """Return agent_id, is_revoked and the row's hash, by agent index. An ID keeps its first name."""
        agent_ids, name_hashes = np.asarray(self._agent_ids), np.asarray(self._name_hashes)
        _, first_offsets, groups = np.unique(agent_ids, return_index=True, return_inverse=True)
        offsets = np.flatnonzero(name_hashes == name_hashes[first_offsets][groups])
        last_offsets = first_offsets.copy()
        for start in range(0, len(offsets), _AGENT_BATCH_ROW_COUNT):
            batch = offsets[start : start + _AGENT_BATCH_ROW_COUNT]
            np.maximum.at(last_offsets, groups[batch], batch)
        order = first_offsets.argsort()
        first_offsets, is_revoked = first_offsets[order], np.zeros(len(order), np.int64)
        for length, indexes in self._revocations:
            is_revoked[indexes[indexes <= first_offsets.searchsorted(length)] - 1] = 1
        return [agent_ids[first_offsets], is_revoked, np.asarray(self._row_hashes)[last_offsets[order]]]

    def matches_table(self, archive: Archive) -> bool:
        columns = self._compute_columns()
        rows = archive.connection.execute(
            "SELECT agent_index, agent_id, is_revoked, name, public_key, labels_json "
            "FROM agents ORDER BY agent_index"
        )
        for start in range(0, len(columns[0]), _AGENT_BATCH_ROW_COUNT):
            batch = (column[start : start + _AGENT_BATCH_ROW_COUNT].tolist() for column in columns)
            for index, values in enumerate(zip(*batch, strict=True), start + 1):
                row = rows.fetchone()
                if row is None or (*row[:3], hash(row[3:])) != (index, *values):
                    return False
        return rows.fetchone() is None


def verify_recent_rows(archive: Archive) -> None:
    """Read what the next commits depend on, in time independent of the devices and the old decisions."""
    archive.get_coefficients(archive.state.version)
    archive.agents.count_agents()  # each row is verified when it is read
    archive.partitions.get_partition(archive.partitions.read_summary().partition_count - 1)
    # A submission decided before the minimum base version is stale, so it can never be applied.
    first_index = archive.entries.find_latest_version_entry(archive.state.min_base_version).index
    for round_index in reversed(range(archive.first_round, archive.state.round_index)):
        if archive.entries.read_round_entry(round_index).index <= first_index:
            break


def _checkpoint_matches(archive: Archive, parent: State, state: State) -> bool:
    """Check the checkpoint that the step from `parent` to `state` reaches or passes, if any."""
    version = get_checkpoint_version(state.version)
    expected_digest = (state if version == state.version else parent).policy_digest
    return version <= parent.version or archive.policies.read_checkpoint(version).digest == expected_digest


def _state_matches(stored_state: State, state: State) -> bool:
    """Release 0.6.0 stores no `exclusion_labels`, and could commit a NaN, whose encodings alone are equal."""
    expected_states = [state]
    if state.rollout:
        shares = tuple(replace(share, exclusion_labels=None) for share in state.rollout.label_shares)
        expected_states.append(replace(state, rollout=replace(state.rollout, label_shares=shares)))
    encode = msgspec.msgpack.encode
    return any(stored_state == s or encode(stored_state) == encode(s) for s in expected_states)


def _sum_decisions(keys: Keys, entry_indexes: npt.ArrayLike) -> int:
    """Return a checksum, modulo 2**64, that is independent of the order of the decisions."""
    terms = (keys.astype(np.uint64) + np.uint64(1)) * _KEY_MULTIPLIER
    return int(((terms ^ terms >> np.uint64(32)) * (2 * np.asarray(entry_indexes, np.uint64) + 1)).sum())


def _find_partition_mismatch(archive: Archive, partition_index: int, state: State, decision_sum: int) -> str:
    """Compare a sealed partition with the `state` after it, and with the sum of its manifests' terms."""
    partition, pages = archive.partitions.get_partition(partition_index), archive.decisions.pages
    if astuple(partition)[:4] != (state.head_index, state.head_hash, state.version, state.round_index):
        return "partitions"
    partition_count, range_page_count = archive.partitions.read_summary()
    for agent_index in range(0, range_page_count << RANGE_PAGE_SHIFT, AGENT_BATCH_SIZE):
        agents = agent_index, agent_index + AGENT_BATCH_SIZE
        keys, entry_indexes = pages.read_decisions(partition_index, *agents)
        decision_sum -= _sum_decisions(keys, entry_indexes)
        if partition_index >= partition_count - 2:
            ranges = pages.read_ranges(*agents, range_page_count)
            if partition_index < partition_count - 1 and not are_in_ranges(ranges, keys).all():
                return "sequence_ranges"
    return "decision_pages" if decision_sum % 2**64 else ""


def _find_admin_mismatch(archive: Archive) -> str:
    agents, entries = _ExpectedAgents(), archive.entries
    archive.agents.verify_agents()
    for record_id in range(count_admin_entries(archive.state)) if archive.has_indexes else ():
        agents.add_entry(decode_entry(entries.read_admin_entry(entries.admin_index.read_record(record_id))))
    for entry in () if archive.has_indexes else archive.iterate_entries(1, archive.head_index):
        agents.add_entry(entry)
    return "" if agents.matches_table(archive) else "agents"


def _find_log_mismatch(archive: Archive) -> str:
    execute, snapshot = archive.connection.execute, archive.partitions.read_snapshot()
    end, state = archive.entries.read_pruned_end(), snapshot.state if snapshot else None
    rounds = execute("SELECT * FROM rounds WHERE round_index >= ? ORDER BY 1", (end.round_index,))
    versions = execute("SELECT * FROM versions WHERE version > ? ORDER BY 1", (end.version,))
    partition_index, decision_sum = snapshot.partition_count if snapshot else 0, 0
    partition_count = archive.partitions.read_summary().partition_count
    for data in archive.entries.iterate_encoded_entries(end.head_index + 1, archive.head_index):
        entry = decode_entry(data)
        parent, state = state, apply_entry(state, entry, hash_entry(data))
        if entry.step is not None and versions.fetchone() != (entry.step.version, entry.index):
            return "versions"
        if parent is not None and not _checkpoint_matches(archive, parent, state):
            return "checkpoints"
        if isinstance(entry.body, Round) and rounds.fetchone() != (entry.body.round_index, entry.index):
            return "rounds"
        if isinstance(entry.body, Round) and partition_index < partition_count:
            decision_sum += _sum_decisions(ManifestIndex(entry).keys, [entry.index])
            if state.round_index == archive.partitions.get_partition(partition_index).round_index:
                if table := _find_partition_mismatch(archive, partition_index, state, decision_sum):
                    return table
                partition_index, decision_sum = partition_index + 1, 0
    checks = {
        "state": state is not None and _state_matches(archive.state, state),
        "versions": versions.fetchone() is None,
        "rounds": rounds.fetchone() is None,
        "partitions": partition_index == partition_count,
    }
    return next((table for table, is_intact in checks.items() if not is_intact), "")


def find_any_mismatch(archive: Archive) -> str:
    """Check the derived tables against all entries that the archive holds.

    Returns:
        The name of a table that contradicts the entries, or an empty string.
    """
    if archive.has_indexes:
        archive.policies.verify_pinned_versions()
    if snapshot := archive.partitions.read_snapshot():
        archive.partitions.list_partitions(snapshot.partition_count)
        archive.entries.pinned_rounds.read_records(*snapshot.pinned_rounds)
        for version in snapshot.pinned_versions:
            archive.get_coefficients(version)
        checkpoint = archive.policies.read_checkpoint(get_checkpoint_version(snapshot.state.version))
        if checkpoint.digest != snapshot.checkpoint_digest:
            return "checkpoints"
    return _find_log_mismatch(archive) or _find_admin_mismatch(archive)
