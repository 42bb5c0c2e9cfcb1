"""The coefficients of every version, rebuilt from the nearest checkpoint and the steps after it."""

import sqlite3
from collections import OrderedDict
from functools import lru_cache

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import ChainError, Step, decode_entry
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update, encode_update

_CHECKPOINT_INTERVAL = 16
_CACHED_VERSION_COUNT = 256
_CACHED_BLOCK_COUNT = 2048


def _get_checkpoint_version(version: int) -> int:
    """The state at this number, whether or not it is a version, is in the checkpoints table."""
    return version - version % _CHECKPOINT_INTERVAL


class PolicyStore:
    def __init__(self, connection: sqlite3.Connection, spec: PolicySpec) -> None:
        self._connection = connection
        self._spec = spec
        self._cache: OrderedDict[int, Coefficients] = OrderedDict()
        self._get_block = lru_cache(_CACHED_BLOCK_COUNT)(self._read_block)

    def has_version(self, version: int) -> bool:
        if version == 0 or version in self._cache:
            return True
        query = "SELECT 1 FROM versions WHERE version = ?"
        return 0 < version < 2**63 and bool(self._connection.execute(query, (version,)).fetchall())

    def get_coefficients(self, version: int) -> Coefficients:
        if version in self._cache:
            self._cache.move_to_end(version)
            return self._cache[version]
        if not self.has_version(version):
            raise InputError(f"version={version} does not exist")
        start_version = _get_checkpoint_version(version)
        if version - 1 in self._cache:
            start_version = version - 1
        coefficients = self._cache.get(start_version) or self._read_checkpoint(start_version)
        rows = self._connection.execute(
            "SELECT data FROM versions JOIN entries USING (entry_index) "
            "WHERE version > ? AND version <= ? ORDER BY version",
            (start_version, version),
        ).fetchall()
        for (data,) in rows:
            step = decode_entry(data).step
            assert step is not None
            coefficients = self._apply_step(coefficients, step)
        self._store_in_cache(version, coefficients)
        return coefficients

    def add_version(self, parent_version: int, step: Step, entry_index: int) -> None:
        """Record `step` inside the caller's transaction, with a checkpoint if it reaches or passes one."""
        parent = self.get_coefficients(parent_version)
        coefficients = self._apply_step(parent, step)
        self._connection.execute("INSERT INTO versions VALUES (?, ?)", (step.version, entry_index))
        checkpoint_version = _get_checkpoint_version(step.version)
        if checkpoint_version > parent_version:
            checkpoint = coefficients if checkpoint_version == step.version else parent
            previous_version = _get_checkpoint_version(parent_version)
            previous = self._cache.get(previous_version) or self._read_checkpoint(previous_version)
            self._connection.executemany(
                "INSERT INTO checkpoints VALUES (?, ?, ?)",
                [
                    (index, checkpoint_version, encode_update({index: checkpoint.get_block(index)}))
                    for index in checkpoint.compute_deltas_from(previous)
                ],
            )
        self._store_in_cache(step.version, coefficients)

    def _store_in_cache(self, version: int, coefficients: Coefficients) -> None:
        self._cache[version] = coefficients
        if len(self._cache) > _CACHED_VERSION_COUNT:
            self._cache.popitem(last=False)

    def _decode_update(self, data: bytes) -> dict[int, IntArray]:
        return decode_update(data, self._spec.block_size, self._spec.block_count)

    def _apply_step(self, parent: Coefficients, step: Step) -> Coefficients:
        coefficients = parent.add_deltas(self._decode_update(step.update))
        if coefficients.digest != step.policy_digest:
            raise ChainError(f"the coefficients of version={step.version} do not match its policy_digest")
        return coefficients

    def _read_block(self, block_index: int, checkpoint_version: int) -> Coefficients:
        query = "SELECT data FROM checkpoints WHERE block_index = ? AND version = ?"
        [(data,)] = self._connection.execute(query, (block_index, checkpoint_version)).fetchall()
        return Coefficients(self._spec.block_size).add_deltas(self._decode_update(data))

    def _read_checkpoint(self, checkpoint_version: int) -> Coefficients:
        rows = self._connection.execute(
            "WITH RECURSIVE blocks(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM blocks WHERE i + 1 < ?) "
            "SELECT i, (SELECT max(version) FROM checkpoints WHERE block_index = i AND version <= ?) "
            "FROM blocks",
            (self._spec.block_count, checkpoint_version),
        ).fetchall()
        blocks = [self._get_block(index, version) for index, version in rows if version is not None]
        return Coefficients(self._spec.block_size).replace_blocks(blocks)
