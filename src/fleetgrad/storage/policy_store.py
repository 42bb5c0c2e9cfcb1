"""The coefficients of every version, rebuilt from the nearest checkpoint and the steps after it.

A pinned version is stored whole. That is each rollback that omits its update, whose source may be pruned, and
the pruned versions that the snapshot lists. Other pruned versions are rebuilt from the repository.
"""

import contextlib
from collections import OrderedDict
from collections.abc import Callable, Mapping
from functools import cached_property, lru_cache

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import ChainError, Entry, Genesis, LargeRollback, Rollback, Step
from fleetgrad.coordinator.job import join_parts
from fleetgrad.coordinator.updates import RECENT_VERSION_COUNT
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Block, Coefficients, create_block
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update, encode_update
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.entry_store import GENESIS_INDEX, EntryStore
from fleetgrad.storage.partition_store import PartitionStore
from fleetgrad.storage.record_table import RecordTable
from fleetgrad.storage.snapshot import PrunedHistoryError

_CHECKPOINT_INTERVAL = 16
_CACHED_OLD_VERSION_COUNT = 4
"""Recent versions share nearly all blocks. Each old one can hold a whole policy of its own."""
_CACHED_BLOCK_COUNT = 2048


def get_checkpoint_version(version: int) -> int:
    """The state at this number, whether or not it is a version, is in the checkpoints table."""
    return version - version % _CHECKPOINT_INTERVAL


class PolicyStore:
    """Every version that it returns matches the policy digest in its entry."""

    def __init__(
        self, database: ArchiveDatabase, entries: EntryStore, partitions: PartitionStore, spec: PolicySpec
    ) -> None:
        self._database = database
        self._entries = entries
        self._partitions = partitions
        self._pins = RecordTable(database, "pinned_versions", bytes)
        self.get_rollback_source: Callable[[int], Coefficients] = self.get_coefficients
        """An archive without a history source can take pruned versions from elsewhere."""
        self._spec = spec
        self._recent_versions: OrderedDict[int, Coefficients] = OrderedDict()
        self._old_versions: OrderedDict[int, Coefficients] = OrderedDict()
        self._get_block = lru_cache(_CACHED_BLOCK_COUNT)(self._read_block)

    @cached_property
    def _initial_coefficients(self) -> Coefficients:
        genesis = self._entries.read_entry(GENESIS_INDEX).body
        assert isinstance(genesis, Genesis)
        return genesis.decode_coefficients()

    def has_version(self, version: int) -> bool:
        """Without a history source, return False for a pruned version that is not pinned."""
        snapshot = self._partitions.read_snapshot()
        if snapshot and version in snapshot.pinned_versions:
            return True
        if snapshot and 0 < version <= snapshot.state.version and self._entries.history.source is None:
            return False
        return version == 0 or bool(self._find_in_cache(version) or self._entries.find_version_entry(version))

    def get_coefficients(self, version: int) -> Coefficients:
        if coefficients := self._find_in_cache(version):
            return coefficients
        snapshot = self._partitions.read_snapshot()
        if snapshot and version in snapshot.pinned_versions:
            coefficients = self.decode_coefficients(self._pins.read_record(version))
        elif (entry := self._entries.find_version_entry(version)) is None:
            raise InputError(f"version={version} does not exist")
        elif entry.step is None:
            coefficients = self._initial_coefficients
        elif snapshot and version <= snapshot.state.version:
            coefficients = self._rebuild_pruned_version(entry, entry.step)
        else:
            coefficients = self._rebuild_version(entry, entry.step, snapshot.state.version if snapshot else 0)
        self._store_in_cache(version, coefficients)
        return coefficients

    def _apply_step(self, entry: Entry, parent: Coefficients) -> Coefficients:
        if self._database.has_indexes and isinstance(body := entry.body, Rollback) and body.omits_update:
            for data in self._pins.find_records(body.step.version, body.step.version + 1):
                return self.decode_coefficients(data)
        return self._compute_coefficients(entry, parent)

    def _compute_coefficients(self, entry: Entry, parent: Coefficients) -> Coefficients:
        if isinstance(entry.body, LargeRollback):
            return self.decode_coefficients(
                join_parts(self._entries.read_entry, entry.body.part_indexes, b"")
            )
        return entry.apply_step(parent, self._spec, self.get_rollback_source)

    def _rebuild_version(self, entry: Entry, step: Step, pruned_version: int) -> Coefficients:
        version, start_version = step.version, get_checkpoint_version(step.version)
        if self._find_in_cache(version - 1):
            start_version = version - 1
        if start_version < pruned_version:
            start_version, coefficients = pruned_version, self.get_coefficients(pruned_version)
        else:
            coefficients = self._find_in_cache(start_version) or self.read_checkpoint(start_version)
        for step_version in range(start_version + 1, version + 1):
            step_entry = entry if step_version == version else self._entries.find_version_entry(step_version)
            if step_entry and step_entry.step:
                coefficients = self._apply_step(step_entry, coefficients)
        if coefficients.digest != step.policy_digest:
            raise self._database.report_damage(f"table=checkpoints contradicts version={version}")
        return coefficients

    def _rebuild_pruned_version(self, entry: Entry, step: Step) -> Coefficients:
        partition_index = self._partitions.find_partition(lambda p: p.head_index >= entry.index)
        history, previous = self._entries.history, self._partitions.get_partition(partition_index - 1)
        coefficients = self._initial_coefficients
        if previous.version:
            coefficients = self.decode_coefficients(history.get_source(previous).read_policy(previous))
        for step_entry in history.iterate_partition(partition_index):
            if step_entry.step and step_entry.index <= entry.index:
                coefficients = self._apply_step(step_entry, coefficients)
        if coefficients.digest != step.policy_digest:
            raise PrunedHistoryError(f"the repository's policy of version={previous.version} is wrong")
        return coefficients

    def decode_coefficients(self, data: bytes) -> Coefficients:
        return Coefficients(self._spec.block_size).add_deltas(self._decode_update(data))

    def pin_rollback(self, entry: Entry) -> None:
        if isinstance(body := entry.body, Rollback) and body.omits_update:
            self._pins.write_record(
                body.step.version, encode_update(self.get_coefficients(body.step.version).blocks)
            )

    def pin_versions(self, policies: Mapping[int, bytes]) -> None:
        for version, data in policies.items():
            self._pins.write_record(version, data)

    def verify_pinned_versions(self) -> None:
        for version in self._pins.list_ids():
            self._pins.read_record(version)

    def write_checkpoint(
        self, version: int, checkpoint: Coefficients, previous: Coefficients | None = None
    ) -> None:
        """Store the blocks that differ from the `previous` checkpoint, by default from version 0."""
        self._database.connection.executemany(
            "INSERT INTO checkpoints VALUES (?, ?, ?)",
            [
                (index, version, encode_update({index: checkpoint.get_block(index)}))
                for index in checkpoint.compute_deltas_from(previous or self._initial_coefficients)
            ],
        )

    def delete_pruned_versions(self) -> None:
        """Keep the snapshot's pinned versions, and the last checkpoint that does not follow it."""
        if snapshot := self._partitions.read_snapshot():
            old_versions = set(self._pins.list_ids(snapshot.state.version + 1))
            self._pins.delete_records(old_versions - set(snapshot.pinned_versions))
            self._database.connection.execute(
                "DELETE FROM checkpoints WHERE version < (SELECT max(version) FROM checkpoints AS later "
                "WHERE later.block_index = checkpoints.block_index AND later.version <= ?)",
                (snapshot.state.version,),
            )

    def add_version(self, parent_version: int, entry: Entry, step: Step) -> None:
        """Record `step` inside the caller's transaction, with a checkpoint if it reaches or passes one."""
        parent = self.get_coefficients(parent_version)
        coefficients = self._compute_coefficients(entry, parent)
        if coefficients.digest != step.policy_digest:
            raise ChainError(f"the coefficients of version={step.version} do not match its policy_digest")
        checkpoint_version = get_checkpoint_version(step.version)
        if checkpoint_version > parent_version:
            checkpoint = coefficients if checkpoint_version == step.version else parent
            previous_version = get_checkpoint_version(parent_version)
            previous = self._find_in_cache(previous_version) or self.read_checkpoint(previous_version)
            self.write_checkpoint(checkpoint_version, checkpoint, previous)
        self._store_in_cache(step.version, coefficients)
        self.pin_rollback(entry)

    def clear_caches(self) -> None:
        self._recent_versions.clear()
        self._old_versions.clear()
        self._get_block.cache_clear()

    def _find_in_cache(self, version: int) -> Coefficients | None:
        for cache in (self._recent_versions, self._old_versions):
            if version in cache:
                cache.move_to_end(version)
                return cache[version]
        return None

    def _store_in_cache(self, version: int, coefficients: Coefficients) -> None:
        state = self._entries.state
        is_old = state is not None and version <= state.version - RECENT_VERSION_COUNT
        cache = self._old_versions if is_old else self._recent_versions
        cache[version] = coefficients
        if len(cache) > (_CACHED_OLD_VERSION_COUNT if is_old else RECENT_VERSION_COUNT):
            cache.popitem(last=False)

    def _decode_update(self, data: bytes) -> dict[int, IntArray]:
        return decode_update(data, self._spec.block_size, self._spec.block_count)

    def _read_block(self, block_index: int, checkpoint_version: int) -> Block | None:
        query = "SELECT CAST(data AS BLOB) FROM checkpoints WHERE block_index = ? AND version = ?"
        for (data,) in self._database.fetch_rows(query, block_index, checkpoint_version):
            with contextlib.suppress(UpdateDecodeError, KeyError):
                return create_block(block_index, self._decode_update(data or b"")[block_index])
        raise self._database.report_damage(
            f"table=checkpoints has no valid block_index={block_index} at version={checkpoint_version}"
        )

    def read_checkpoint(self, checkpoint_version: int) -> Coefficients:
        """Return the stored coefficients, which the caller verifies."""
        rows = self._database.fetch_rows(
            "WITH RECURSIVE blocks(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM blocks WHERE i + 1 < ?) "
            "SELECT i, (SELECT max(version) FROM checkpoints WHERE block_index = i AND version <= ?) "
            "FROM blocks",
            self._spec.block_count,
            checkpoint_version,
        )
        initial = dict(enumerate(self._initial_coefficients.list_blocks()))
        blocks = [initial.get(i) if version is None else self._get_block(i, version) for i, version in rows]
        return Coefficients(self._spec.block_size, blocks)
