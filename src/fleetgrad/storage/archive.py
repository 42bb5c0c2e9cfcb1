"""One replica's permanent copy of the log, with the indexes that answer agents.

One process writes it. Others open it read-only and call `refresh`. Use an instance from one thread at a time.
"""

import sqlite3
from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from fleetgrad.coordinator.committed import AgentRecord
from fleetgrad.coordinator.entries import (
    GENESIS_PARENT_HASH,
    ChainError,
    Device,
    Enrolment,
    Entry,
    Revocation,
    Round,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.manifest import Decision, ManifestRecord, decode_manifest_table
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.archive_schema import open_database
from fleetgrad.storage.policy_store import PolicyStore

__all__ = ["Archive", "ChainError"]

_CACHED_MANIFEST_COUNT = 128
_ENTRY_BATCH_SIZE = 64


def _to_json(value: Any) -> str:
    return msgspec.json.encode(value, order="sorted").decode()


class _ManifestIndex:
    """Finds a key in one round's sorted manifest."""

    def __init__(self, entry: Entry) -> None:
        assert isinstance(entry.body, Round)
        self._version = entry.step.version if entry.step else 0
        self._table = decode_manifest_table(entry.body.manifest)
        self._keys = self._table["agent_index"].astype(np.int64) << 32 | self._table["sequence"]

    def get_decision(self, agent_index: int, sequence: int) -> Decision:
        record = ManifestRecord._make(self._table.item(self._keys.searchsorted(agent_index << 32 | sequence)))
        code = OutcomeCode(record.code)
        return Decision(record.digest, code, self._version if code == OutcomeCode.APPLIED else 0)


class Archive:
    def __init__(self, path: Path, read_only: bool = False) -> None:
        self.connection = open_database(path, read_only)
        """For read-only queries and online backup. See `archive_schema` for the tables."""
        self._state: State | None = None
        self._policy_store: PolicyStore | None = None
        self._get_manifest_index = lru_cache(_CACHED_MANIFEST_COUNT)(self._read_manifest_index)
        self.refresh()

    def close(self) -> None:
        self.connection.close()

    def _query(self, statement: str, *parameters: Any) -> list[Any]:
        # Fetching every row ends the read transaction, which would otherwise pin an old snapshot.
        return self.connection.execute(statement, parameters).fetchall()

    def refresh(self) -> bool:
        """Load the writer's latest state. Return True if it is newer."""
        rows = self._query("SELECT data FROM state WHERE head_index > ?", self.head_index)
        if rows:
            self._state = msgspec.msgpack.decode(rows[0][0], type=State)
        return bool(rows)

    @property
    def state(self) -> State:
        if self._state is None:
            raise FleetgradError("the archive is empty: it has no genesis entry yet")
        return self._state

    @property
    def head_index(self) -> int:
        return self._state.head_index if self._state else 0

    @property
    def head_hash(self) -> bytes:
        return self._state.head_hash if self._state else GENESIS_PARENT_HASH

    @property
    def _policies(self) -> PolicyStore:
        if self._policy_store is None:
            self._policy_store = PolicyStore(self.connection, self.state.spec)
        return self._policy_store

    def append_entries(self, entries: Sequence[bytes]) -> None:
        """Verify and apply `entries` in one synced transaction. On any error, none of them is applied."""
        if not entries:
            return
        original_state = self._state
        try:
            with self.connection:
                self.connection.execute("BEGIN IMMEDIATE")
                for data in entries:
                    self._append_entry(data)
                self.connection.execute(
                    "INSERT OR REPLACE INTO state VALUES (1, ?, ?)",
                    (self.head_index, msgspec.msgpack.encode(self._state)),
                )
        except BaseException:
            self._state, self._policy_store = original_state, None
            raise

    def _append_entry(self, data: bytes) -> None:
        entry = decode_entry(data)
        next_state = apply_entry(self._state, entry, hash_entry(data))
        self.connection.execute("INSERT INTO entries VALUES (?, ?)", (entry.index, data))
        if entry.step is not None:
            self._policies.add_version(self.state.version, entry.step, entry.index)
        match entry.body:
            case Round() as body:
                self._add_round(entry.index, body)
            case Enrolment(devices=devices):
                self._add_devices(devices)
            case Revocation(agent_indexes=agent_indexes):
                self._query(
                    "UPDATE agents SET is_revoked = 1 WHERE agent_index IN (SELECT value FROM json_each(?))",
                    _to_json(agent_indexes),
                )
        self._state = next_state

    def _add_round(self, entry_index: int, body: Round) -> None:
        self.connection.execute("INSERT INTO rounds VALUES (?, ?)", (body.round_index, entry_index))
        table = decode_manifest_table(body.manifest)
        keys = table["agent_index"].astype(np.int64) << 32 | table["sequence"]
        try:
            self._query(
                "INSERT INTO decisions SELECT value >> 32, value & 0xFFFFFFFF, ? FROM json_each(?)",
                entry_index,
                _to_json(keys.tolist()),
            )
        except sqlite3.IntegrityError as error:
            raise ChainError(f"entry index={entry_index} decides a submission for the second time") from error

    def _add_devices(self, devices: list[Device]) -> None:
        self.connection.executemany(
            "INSERT INTO agents (agent_id, name, public_key, labels_json) VALUES (?, ?, ?, ?) "
            "ON CONFLICT (agent_id) DO UPDATE SET public_key = excluded.public_key, "
            "labels_json = excluded.labels_json WHERE name = excluded.name",
            [(compute_agent_id(d.name), d.name, d.public_key, _to_json(d.labels)) for d in devices],
        )

    def read_entries(self, first_index: int, max_count: int) -> list[bytes]:
        statement = "SELECT data FROM entries WHERE entry_index >= ? ORDER BY entry_index LIMIT ?"
        return [data for (data,) in self._query(statement, first_index, max_count)]

    def iterate_entries(self, first_index: int, last_index: int) -> Iterator[Entry]:
        for index in range(first_index, last_index + 1, _ENTRY_BATCH_SIZE):
            yield from map(
                decode_entry, self.read_entries(index, min(_ENTRY_BATCH_SIZE, last_index - index + 1))
            )

    def iterate_rounds(self, first_round: int) -> Iterator[Round]:
        statement = "SELECT data FROM rounds JOIN entries USING (entry_index) WHERE round_index = ?"
        for round_index in range(first_round, self.state.round_index):
            body = decode_entry(self._query(statement, round_index)[0][0]).body
            assert isinstance(body, Round)
            yield body

    def has_version(self, version: int) -> bool:
        return self._policies.has_version(version)

    def get_coefficients(self, version: int) -> Coefficients:
        """Raises InputError if `version` does not exist."""
        return self._policies.get_coefficients(version)

    def find_agent(self, agent_id: int) -> AgentRecord | None:
        statement = (
            "SELECT agent_index, name, public_key, labels_json, is_revoked FROM agents WHERE agent_id = ?"
        )
        for agent_index, name, public_key, labels_json, is_revoked in self._query(statement, agent_id):
            return AgentRecord(agent_index, name, public_key, labels_json, bool(is_revoked))
        return None

    def find_revoked(self, agent_indexes: Collection[int]) -> set[int]:
        statement = (
            "SELECT agent_index FROM agents INDEXED BY revoked_agents "
            "WHERE is_revoked AND agent_index IN (SELECT value FROM json_each(?))"
        )
        return {index for (index,) in self._query(statement, _to_json(list(agent_indexes)))}

    def _read_manifest_index(self, entry_index: int) -> _ManifestIndex:
        return _ManifestIndex(next(self.iterate_entries(entry_index, entry_index)))

    def find_decision(self, agent_index: int, sequence: int) -> Decision | None:
        statement = "SELECT entry_index FROM decisions WHERE agent_index = ? AND sequence = ?"
        for (entry_index,) in self._query(statement, agent_index, sequence):
            return self._get_manifest_index(entry_index).get_decision(agent_index, sequence)
        return None

    def find_decided_keys(self, keys: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        statement = (
            "SELECT agent_index, sequence FROM json_each(?) CROSS JOIN decisions "
            "ON agent_index = value >> 32 AND sequence = value & 0xFFFFFFFF"
        )
        return set(self._query(statement, _to_json([index << 32 | sequence for index, sequence in keys])))

    def get_highest_sequence(self, agent_index: int) -> int:
        statement = "SELECT max(sequence) FROM decisions WHERE agent_index = ?"
        return self._query(statement, agent_index)[0][0] or 0
