"""Replacing an archive's old rounds with a snapshot.

Invariant: a round leaves an archive only after this process has read it back from the repository, found the
archive's bytes, and read back a snapshot that covers it. `prepare_snapshot` does that without changing the
archive, `commit_snapshot` is one transaction, and `delete_pruned_rows` deletes only what a committed snapshot
replaces. So an interruption at any point loses nothing.
"""

from fleetgrad.coordinator.entries import Genesis, Reconfiguration, decode_entry, hash_entry
from fleetgrad.coordinator.population import read_forecast
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.learning.referenced_versions import list_referenced_versions
from fleetgrad.repository.snapshots import SnapshotWriter, store_policy
from fleetgrad.storage import decision_store
from fleetgrad.storage.admin_index import count_admin_entries
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.policy_store import get_checkpoint_version
from fleetgrad.storage.repository_history import RepositoryHistory
from fleetgrad.storage.snapshot import PrunedHistoryError, Snapshot
from fleetgrad.storage.snapshot_parts import (
    PreparedSnapshot,
    collect_pinned_data,
    encode_policy,
    upload_snapshot,
)

_SECONDS_PER_DAY = 86_400
_MAX_PARTITIONS_PER_SNAPSHOT = 64
_DELETED_ROUND_COUNT = 128
_DELETED_PAGE_COUNT = 1024
"""Both bound a transaction, for which the next entry waits."""


def _find_round_before(archive: Archive, seconds: float) -> float:
    """Return the latest round since whose start the rounds have lasted `seconds` of fleet time, or below 0.

    Each round counts with its own `round_seconds`, so no later setting or clock step changes its age.
    """
    end_round, admin_count = archive.state.round_index, count_admin_entries(archive.state)
    for offset, record in enumerate(archive.entries.admin_index.iterate_records(archive.state)):
        if record.has_body_type((Genesis, Reconfiguration)):
            body = decode_entry(archive.entries.read_admin_entry(record)).body
            assert isinstance(body, Genesis | Reconfiguration)
            # The round that is open at a reconfiguration keeps its earlier length.
            first_round = record.entry_index - (admin_count - offset) + isinstance(body, Reconfiguration)
            round_count = max(end_round - first_round, 0)
            if round_count * body.config.round_seconds >= seconds:
                return end_round - seconds / body.config.round_seconds
            end_round, seconds = end_round - round_count, seconds - round_count * body.config.round_seconds
    return -1


def find_expired_partitions(archive: Archive, retention_days: float) -> range:
    """Return the partitions that the next snapshot can replace.

    Whatever `retention_days` is, the archive keeps the rounds that the next commits read, the decisions of
    the submissions that are not stale, and the last sealed partition, whose keys the used ranges may lack.
    """
    state, snapshot = archive.state, archive.partitions.read_snapshot()
    end_round = min(
        _find_round_before(archive, retention_days * _SECONDS_PER_DAY),
        state.first_open_round - decision_store.PARTITION_ROUND_COUNT,  # a pause can hold rows for ever
    )
    first_index = snapshot.partition_count if snapshot else 0
    end_index = archive.partitions.find_partition(
        lambda partition: partition.round_index > end_round or partition.version >= state.min_base_version
    )
    sealed_count = archive.partitions.read_summary().partition_count
    return range(first_index, min(end_index, sealed_count - 1, first_index + _MAX_PARTITIONS_PER_SNAPSHOT))


def prepare_snapshot(
    archive: Archive, history: RepositoryHistory, writer: SnapshotWriter, partition_indexes: range
) -> PreparedSnapshot:
    """Verify that the repository has the partitions, and give it their snapshot. `archive` is only read."""
    previous_snapshot = archive.partitions.read_snapshot()
    state: State | None = previous_snapshot.state if previous_snapshot else None
    checkpoint_digest = previous_snapshot.checkpoint_digest if previous_snapshot else b""
    for partition_index in partition_indexes:
        previous, partition = map(archive.partitions.get_partition, (partition_index - 1, partition_index))
        local_entries = archive.entries.iterate_encoded_entries(previous.head_index + 1, partition.head_index)
        for data, local_data in zip(
            history.download_entries(previous, partition), local_entries, strict=True
        ):
            parent, state = state, apply_entry(state, decode_entry(data), hash_entry(data))
            if data != local_data:
                raise PrunedHistoryError(f"the repository has another entry at index={state.head_index}")
            if parent is None or get_checkpoint_version(state.version) > parent.version:
                is_checkpoint = get_checkpoint_version(state.version) == state.version
                checkpoint_digest = (state if is_checkpoint or parent is None else parent).policy_digest
        store_policy(writer.repository, partition.head_index, encode_policy(archive, partition.version))
    assert state is not None
    head = archive.state
    needed_versions = list_referenced_versions(head.optimizer_state, head.version)
    needed_versions |= {head.stable_policy.version} if head.stable_policy else set()
    versions = {version for version in needed_versions if 0 < version < state.version}
    pinned_versions = (*filter(archive.has_version, sorted(versions)), state.version)
    first_round, end_round = read_forecast(archive).reference_rounds
    pinned_rounds = first_round, min(end_round, state.round_index)
    snapshot = Snapshot(state, partition_indexes.stop, pinned_versions, checkpoint_digest, pinned_rounds)
    prepared = collect_pinned_data(archive, snapshot)
    upload_snapshot(archive, writer, prepared)
    return prepared


def commit_snapshot(archive: Archive, prepared: PreparedSnapshot) -> None:
    """From here on, readers take the snapshot's rounds from the repository."""
    with archive.write_transaction():
        archive.policies.pin_versions(prepared.policies)
        for round_index, data in prepared.rounds.items():
            archive.entries.pinned_rounds.write_record(round_index, data)
        archive.partitions.write_snapshot(prepared.snapshot)


def delete_pruned_rows(archive: Archive) -> bool:
    """Delete some of the rows that the snapshot replaces. Return whether any may remain."""
    if (snapshot := archive.partitions.read_snapshot()) is None:
        return False
    with archive.write_transaction():
        if archive.decisions.pages.delete_pages(snapshot.partition_count, _DELETED_PAGE_COUNT):
            return True
        if archive.entries.delete_pruned_rounds(_DELETED_ROUND_COUNT):
            return True
        archive.policies.delete_pruned_versions()
        pins = archive.entries.pinned_rounds
        pins.delete_records(set(pins.list_ids()) - set(range(*snapshot.pinned_rounds)))
        return False
