"""One replica's copy of the log, with the indexes that answer agents. A snapshot may replace old rounds.

One process writes it. Others open it read-only and call `refresh_state`. An instance is not thread-safe.
A read returns what the log holds or raises `DamagedArchiveError`, even if a row changes on disk.
"""

import contextlib
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from fleetgrad.coordinator.committed import AgentRecord
from fleetgrad.coordinator.entries import (
    GENESIS_PARENT_HASH,
    ChainError,
    Enrolment,
    Entry,
    Revocation,
    Rollback,
    Rollout,
    RolloutEntry,
    Round,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.manifest import Decision
from fleetgrad.coordinator.rollout import may_lack_exclusion_labels
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.storage.admin_index import count_admin_entries
from fleetgrad.storage.agent_store import AgentStore
from fleetgrad.storage.archive_database import ArchiveDatabase, DamagedArchiveError
from fleetgrad.storage.decision_store import DecisionStore
from fleetgrad.storage.entry_store import EntryStore
from fleetgrad.storage.history import HistorySource
from fleetgrad.storage.partition_store import PartitionStore, PartitionSummary
from fleetgrad.storage.policy_store import PolicyStore
from fleetgrad.storage.quarantine_store import QuarantineStore

__all__ = ["Archive", "ChainError", "DamagedArchiveError"]

_MAX_CACHED_KEY_COUNT = 100_000


class Archive:
    def __init__(self, path: Path, read_only: bool = False, reports_damage: bool = False) -> None:
        """With `reports_damage`, a failed check makes the replica's archiver verify and repair `path`."""
        database = ArchiveDatabase(path, read_only, reports_damage)
        self.path, self._database = path, database
        self.connection = database.connection
        """For transactions, online backup and unverified queries. See `archive_schema` for the tables."""
        self.hold_transaction, self.report_damage = database.hold_transaction, database.report_damage
        self.has_indexes = database.has_indexes
        self.partitions = PartitionStore(database)
        self.entries = EntryStore(database, self.partitions)
        self.agents = AgentStore(database)
        self.defers_agents = False
        """If set, entries do not change `agents`, and `agent_bulk_load.load_agents` must follow."""
        self.decisions = DecisionStore(database, self.entries, self.partitions)
        self._quarantine = QuarantineStore(self.entries)
        self._policy_store: PolicyStore | None = None
        self._public_keys: tuple[int, dict[int, bytes]] = 0, {}
        """The head index, and the keys that were read at it."""
        try:
            self.refresh_state()
            if self.connection.in_transaction:
                self._complete_migration()
            self._recover_exclusion_labels()
        except BaseException:
            self.connection.close()
            raise

    def _complete_migration(self) -> None:
        """Fill the tables of format 4 from the entries, and commit the change of the schema."""
        self.partitions.write_summary(PartitionSummary())
        admin_count = version = 0
        for data in self.entries.iterate_encoded_entries(1, self.head_index):
            entry, entry_hash = decode_entry(data), hash_entry(data)
            version = entry.step.version if entry.step else version
            if isinstance(entry.body, Round):
                self.decisions.add_round(entry, entry_hash, version)
            else:
                self.entries.add_admin_record(admin_count, entry, entry_hash, version)
                self.policies.pin_rollback(entry)
                admin_count += 1
        self.connection.commit()

    def _recover_exclusion_labels(self) -> None:
        """Release 0.6.0 omits them from the state that it stores, but keeps the entry unchanged."""
        state = self.entries.state
        if state and state.rollout and may_lack_exclusion_labels(state.rollout):
            entry = next(self.iterate_admin_entries(*get_args(RolloutEntry)), None)
            if entry and isinstance(entry.body, Rollout):
                self.entries.state = replace(state, rollout=entry.body)

    def close(self) -> None:
        """The caches are in reference cycles, which an old process collects only rarely."""
        self.connection.close()
        self.decisions.clear_caches()
        if self._policy_store:
            self._policy_store.clear_caches()

    def refresh_state(self) -> bool:
        """Load the writer's latest state. Return True if it is newer."""
        return self.entries.refresh_state()

    @property
    def state(self) -> State:
        if self.entries.state is None:
            raise FleetgradError("the archive is empty: it has no genesis entry yet")
        return self.entries.state

    @property
    def head_index(self) -> int:
        return self.entries.state.head_index if self.entries.state else 0

    @property
    def head_hash(self) -> bytes:
        return self.entries.state.head_hash if self.entries.state else GENESIS_PARENT_HASH

    @property
    def first_index(self) -> int:
        """From this index on, the archive holds every entry."""
        return self.entries.read_pruned_end().head_index + 1

    @property
    def first_round(self) -> int:
        return self.entries.read_pruned_end().round_index

    @property
    def policies(self) -> PolicyStore:
        if self._policy_store is None:
            self._policy_store = PolicyStore(self._database, self.entries, self.partitions, self.state.spec)
        return self._policy_store

    @contextlib.contextmanager
    def write_transaction(self) -> Iterator[None]:
        """Sync the context's changes. On any error, the file and this instance keep none of them."""
        original_state = self.entries.state
        try:
            with self.connection:
                self.connection.execute("BEGIN IMMEDIATE")
                yield
        except BaseException:
            self.entries.state, self._policy_store = original_state, None
            self.partitions.clear_caches()
            self.decisions.clear_caches()
            raise

    def append_entries(self, entries: Sequence[bytes]) -> None:
        """Verify and apply `entries` in one transaction."""
        if entries:
            with self.write_transaction():
                for data in entries:
                    self._append_entry(data)
                self.entries.save_state()

    def _append_entry(self, data: bytes) -> None:
        entry, entry_hash = decode_entry(data), hash_entry(data)
        next_state = apply_entry(self.entries.state, entry, entry_hash)
        if entry.step is not None:
            self.policies.add_version(self.state.version, entry, entry.step)
        self.entries.add_entry(entry, data)
        if isinstance(entry.body, Round):
            self.decisions.add_round(entry, entry_hash, next_state.version)
        else:
            self.index_admin_entry(
                count_admin_entries(self.entries.state), entry, entry_hash, next_state.version
            )
        self.entries.state = next_state

    def index_admin_entry(self, record_id: int, entry: Entry, entry_hash: bytes, version: int) -> None:
        self.entries.add_admin_record(record_id, entry, entry_hash, version)
        if self.defers_agents:
            return
        match entry.body:
            case Enrolment(devices=devices):
                self.agents.add_devices(devices)
            case Revocation(agent_indexes=agent_indexes):
                self.agents.revoke_agents(agent_indexes)

    def read_entries(self, first_index: int, max_count: int) -> list[bytes]:
        return self.entries.read_entries(first_index, max_count)

    def find_hash(self, index: int) -> bytes | None:
        return self.entries.find_hash(index)

    def iterate_entries(self, first_index: int, last_index: int) -> Iterator[Entry]:
        return map(decode_entry, self.entries.iterate_encoded_entries(first_index, last_index))

    def iterate_admin_entries(self, *body_types: type) -> Iterator[Entry]:
        return self.entries.iterate_admin_entries(*body_types)

    def iterate_rounds(self, first_round: int) -> Iterator[Round]:
        for round_index in range(first_round, self.state.round_index):
            body = self.entries.read_round_entry(round_index).body
            assert isinstance(body, Round)
            yield body

    def has_version(self, version: int) -> bool:
        return self.policies.has_version(version)

    def get_coefficients(self, version: int) -> Coefficients:
        """Raises InputError if `version` does not exist."""
        return self.policies.get_coefficients(version)

    def find_agent(self, agent_id: int) -> AgentRecord | None:
        return self.agents.find_agents("agent_id", [agent_id]).get(agent_id)

    def count_enrolled_agents(self) -> int:
        return self.agents.count_agents()[0]

    def find_public_keys(self, agent_indexes: Collection[int]) -> dict[int, bytes]:
        """The keys are cached until the head changes, so a round's early pull reads them for its close."""
        if self._public_keys[0] != self.head_index or len(self._public_keys[1]) > _MAX_CACHED_KEY_COUNT:
            self._public_keys = self.head_index, {}
        keys = self._public_keys[1]
        records = self.agents.find_agents("agent_index", sorted(i for i in agent_indexes if i not in keys))
        keys.update({agent_index: record.public_key for agent_index, record in records.items()})
        return {agent_index: keys[agent_index] for agent_index in agent_indexes if agent_index in keys}

    def find_revoked(self, agent_indexes: Collection[int]) -> set[int]:
        return self.agents.find_revoked(agent_indexes)

    def list_quarantined(self) -> frozenset[int]:
        return self._quarantine.list_quarantined(self.state.quarantine_index)

    def find_decision(self, agent_index: int, sequence: int) -> Decision | None:
        return self.decisions.find_decision(agent_index, sequence)

    def find_decided_keys(self, keys: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        return self.decisions.find_decided_keys(keys)

    def is_cached_lookup(self, agent_index: int, sequence: int) -> bool:
        return self.decisions.is_cached_lookup(agent_index, sequence)

    def iterate_used_ranges(self, agent_index: int) -> Iterator[tuple[int, int]]:
        return self.decisions.iterate_used_ranges(agent_index)

    def find_rollback_version(self) -> int:
        """Return the version that the last rollback or restore created, or 0."""
        return next((entry.step.version for entry in self.iterate_admin_entries(Rollback) if entry.step), 0)


def open_replica_archive(
    path: Path, page_cache_mib: int = 8, history: HistorySource | None = None
) -> Archive:
    """Open the archive as a reader that belongs to its replica.

    Each commit empties a reader's page cache, so a larger one would only grow with the archive.
    """
    archive = Archive(path, read_only=True, reports_damage=True)
    archive.connection.execute(f"PRAGMA cache_size = -{page_cache_mib * 1024}")
    archive.entries.history.source = history
    return archive
