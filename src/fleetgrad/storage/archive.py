"""One replica's permanent copy of the log, with the indexes that answer agents.

One process writes it. Others open it read-only and call `refresh_state`. An instance is not thread-safe.
A read returns what the log holds or raises `DamagedArchiveError`, even if a row changes on disk.
"""

from collections.abc import Collection, Generator, Iterator, Sequence
from pathlib import Path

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
    Round,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.manifest import Decision
from fleetgrad.coordinator.rollout import may_lack_exclusion_labels
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.storage.agent_store import AgentStore
from fleetgrad.storage.archive_database import ArchiveDatabase, DamagedArchiveError
from fleetgrad.storage.decision_store import DecisionStore
from fleetgrad.storage.entry_store import EntryStore
from fleetgrad.storage.policy_store import PolicyStore
from fleetgrad.storage.quarantine_store import QuarantineStore

__all__ = ["Archive", "ChainError", "DamagedArchiveError"]


class Archive:
    def __init__(self, path: Path, read_only: bool = False, reports_damage: bool = False) -> None:
        """With `reports_damage`, a failed check makes the replica's archiver verify and repair `path`."""
        database = ArchiveDatabase(path, read_only, reports_damage)
        self._database = database
        self.connection = database.connection
        """For transactions, online backup and unverified queries. See `archive_schema` for the tables."""
        self.entries = EntryStore(database)
        self.agents = AgentStore(database)
        self.decisions = DecisionStore(database, self.entries)
        self._quarantine = QuarantineStore(self.entries)
        self._policy_store: PolicyStore | None = None
        self.refresh_state()
        self._recover_exclusion_labels()

    def _recover_exclusion_labels(self) -> None:
        """Release 0.6.0 omits them from the state that it stores, but keeps the entry unchanged."""
        state = self.entries.state
        if state and state.rollout and may_lack_exclusion_labels(state.rollout):
            rollouts = (e.body for e in self.iterate_admin_entries() if isinstance(e.body, Rollout))
            self.entries.state = replace(state, rollout=next(rollouts, state.rollout))

    def close(self) -> None:
        self.connection.close()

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
    def policies(self) -> PolicyStore:
        if self._policy_store is None:
            self._policy_store = PolicyStore(self._database, self.entries, self.state.spec)
        return self._policy_store

    def append_entries(self, entries: Sequence[bytes]) -> None:
        """Verify and apply `entries` in one synced transaction. On any error, none of them is applied."""
        if not entries:
            return
        original_state = self.entries.state
        try:
            with self.connection:
                self.connection.execute("BEGIN IMMEDIATE")
                for data in entries:
                    self._append_entry(data)
                self.entries.save_state()
        except BaseException:
            self.entries.state, self._policy_store = original_state, None
            raise

    def _append_entry(self, data: bytes) -> None:
        entry = decode_entry(data)
        next_state = apply_entry(self.entries.state, entry, hash_entry(data))
        if entry.step is not None:
            self.policies.add_version(self.state.version, entry, entry.step)
        self.entries.add_entry(entry, data)
        match entry.body:
            case Round():
                self.decisions.add_round(entry)
            case Enrolment(devices=devices):
                self.agents.add_devices(devices)
            case Revocation(agent_indexes=agent_indexes):
                self.agents.revoke_agents(agent_indexes)
        self.entries.state = next_state

    def read_entries(self, first_index: int, max_count: int) -> list[bytes]:
        return self.entries.read_entries(first_index, max_count)

    def iterate_entries(self, first_index: int, last_index: int) -> Iterator[Entry]:
        return map(decode_entry, self.entries.iterate_encoded_entries(first_index, last_index))

    def iterate_admin_entries(self) -> Iterator[Entry]:
        return self.entries.iterate_admin_entries()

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
        records = self.agents.find_agents("agent_index", sorted(agent_indexes))
        return {agent_index: record.public_key for agent_index, record in records.items()}

    def find_revoked(self, agent_indexes: Collection[int]) -> set[int]:
        return self.agents.find_revoked(agent_indexes)

    def list_quarantined(self) -> frozenset[int]:
        return self._quarantine.list_quarantined(self.state.quarantine_index)

    def find_decision(self, agent_index: int, sequence: int) -> Decision | None:
        return self.decisions.find_decision(agent_index, sequence)

    def find_decided_keys(self, keys: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        return self.decisions.find_decided_keys(keys)

    def iterate_sequences(self, agent_index: int) -> Generator[int, None, None]:
        return self.decisions.iterate_sequences(agent_index)

    def find_rollback_version(self) -> int:
        """Return the version that the last rollback or restore created, or 0. It reads the admin entries."""
        bodies = (entry.body for entry in self.entries.iterate_admin_entries())
        return next((body.step.version for body in bodies if isinstance(body, Rollback)), 0)


def open_replica_archive(path: Path, page_cache_mib: int = 8) -> Archive:
    """Open the archive as a reader that belongs to its replica.

    Each commit empties a reader's page cache, so a larger one would only grow with the archive.
    """
    archive = Archive(path, read_only=True, reports_damage=True)
    archive.connection.execute(f"PRAGMA cache_size = -{page_cache_mib * 1024}")
    return archive
