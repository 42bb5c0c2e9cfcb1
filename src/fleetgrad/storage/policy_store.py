"""The coefficients of every version, rebuilt from the nearest checkpoint and the steps after it."""

import contextlib
from collections import OrderedDict
from functools import cached_property, lru_cache

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import ChainError, Entry, Genesis, Step
from fleetgrad.coordinator.updates import RECENT_VERSION_COUNT
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Block, Coefficients, create_block
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update, encode_update
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.entry_store import GENESIS_INDEX, EntryStore

_CHECKPOINT_INTERVAL = 16
_CACHED_OLD_VERSION_COUNT = 4
"""Recent versions share nearly all blocks. Each old one can hold a whole policy of its own."""
_CACHED_BLOCK_COUNT = 2048


def get_checkpoint_version(version: int) -> int:
    """The state at this number, whether or not it is a version, is in the checkpoints table."""
    return version - version % _CHECKPOINT_INTERVAL


class PolicyStore:
    """Every version that it returns matches the policy digest in its entry."""

    def __init__(self, database: ArchiveDatabase, entries: EntryStore, spec: PolicySpec) -> None:
        self._database = database
        self._entries = entries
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
        return version == 0 or bool(self._find_in_cache(version) or self._entries.find_version_entry(version))

    def get_coefficients(self, version: int) -> Coefficients:
        if coefficients := self._find_in_cache(version):
            return coefficients
        entry = self._entries.find_version_entry(version)
        if entry is None:
            raise InputError(f"version={version} does not exist")
        start_version = get_checkpoint_version(version)
        if self._find_in_cache(version - 1):
            start_version = version - 1
        coefficients = self._find_in_cache(start_version) or self.read_checkpoint(start_version)
        for step_version in range(start_version + 1, version + 1):
            step_entry = entry if step_version == version else self._entries.find_version_entry(step_version)
            if step_entry and step_entry.step:
                coefficients = step_entry.apply_step(coefficients, self._spec, self.get_coefficients)
        expected = entry.step.policy_digest if entry.step else self._initial_coefficients.digest
        if coefficients.digest != expected:
            raise self._database.report_damage(f"table=checkpoints contradicts version={version}")
        self._store_in_cache(version, coefficients)
        return coefficients

    def add_version(self, parent_version: int, entry: Entry, step: Step) -> None:
        """Record `step` inside the caller's transaction, with a checkpoint if it reaches or passes one."""
        parent = self.get_coefficients(parent_version)
        coefficients = entry.apply_step(parent, self._spec, self.get_coefficients)
        if coefficients.digest != step.policy_digest:
            raise ChainError(f"the coefficients of version={step.version} do not match its policy_digest")
        checkpoint_version = get_checkpoint_version(step.version)
        if checkpoint_version > parent_version:
            checkpoint = coefficients if checkpoint_version == step.version else parent
            previous_version = get_checkpoint_version(parent_version)
            previous = self._find_in_cache(previous_version) or self.read_checkpoint(previous_version)
            self._database.connection.executemany(
                "INSERT INTO checkpoints VALUES (?, ?, ?)",
                [
                    (index, checkpoint_version, encode_update({index: checkpoint.get_block(index)}))
                    for index in checkpoint.compute_deltas_from(previous)
                ],
            )
        self._store_in_cache(step.version, coefficients)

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
        initial = {i: create_block(i, values) for i, values in self._initial_coefficients.blocks.items()}
        blocks = [initial.get(i) if version is None else self._get_block(i, version) for i, version in rows]
        return Coefficients(self._spec.block_size, blocks)
