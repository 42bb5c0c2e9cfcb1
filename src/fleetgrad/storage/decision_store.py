"""The index from a submission's key to the manifest that decided it, in space that does not grow with age.

Invariant: a key that the log has decided is never reported as undecided. It is in at least one of:

- the open partition, which each process builds in memory from the manifests;
- the pages of the last sealed partition;
- the used ranges: for each agent, at most `MAX_RANGE_COUNT` ranges of sequence numbers. They take the keys of
  the last sealed partition during the second half of the open one, and never lose a key.

A key in a used range whose decision is pruned, or that was never decided, is expired: no round may decide it.
The ranges are a function of the log, so all replicas agree on which keys may still be decided. Release 0.7.0
has no ranges, so no key is expired while `State.log_format` is 1.
"""

import math
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import chain

import numpy as np
import numpy.typing as npt

from fleetgrad.coordinator.entries import ChainError, Entry, Round
from fleetgrad.coordinator.manifest import EXPIRED_DECISION, Decision, ManifestRecord, decode_manifest_table
from fleetgrad.coordinator.state import State
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.decision_pages import RANGE_PAGE_SHIFT, DecisionPages
from fleetgrad.storage.entry_store import EntryStore
from fleetgrad.storage.key_pages import SEQUENCE_MASK, Keys, KeyTable, are_in_ranges, merge_tables
from fleetgrad.storage.partition_store import PartitionStore, PartitionSummary
from fleetgrad.storage.snapshot import Partition

PARTITION_ROUND_COUNT = 1024
PARTITION_KEY_COUNT = 1 << 22
"""A partition ends with the round that reaches either count. Both are part of log format 2."""
AGENT_BATCH_SIZE = 64 << RANGE_PAGE_SHIFT
_MAX_SEARCHED_PARTITION_COUNT = 128
"""Bounds the cost of a device's query if no history is pruned. It is 45 days of rounds of 30 s."""
_CACHED_MANIFEST_COUNT = 128


class ManifestIndex:
    """Finds a key, which is `agent_index << 32 | sequence`, in an entry's sorted manifest."""

    def __init__(self, entry: Entry) -> None:
        assert isinstance(entry.body, Round)
        self.version = entry.step.version if entry.step else 0
        self._table = decode_manifest_table(entry.body.manifest)
        self.keys: Keys = self._table["agent_index"].astype(np.int64) << 32 | self._table["sequence"]

    def find_record(self, key: int) -> ManifestRecord | None:
        row_index = self.keys.searchsorted(key)
        if row_index == len(self.keys) or self.keys[row_index] != key:
            return None
        return ManifestRecord._make(self._table.item(row_index))


class OpenPartition:
    """The decisions after the last sealed partition, in tables whose sizes fall geometrically."""

    def __init__(self, summary: PartitionSummary, first_round: int) -> None:
        self.summary = summary
        self.first_round = self.end_round = first_round
        self.key_count = 0
        self.tables: list[KeyTable] = []
        """Their values are entry indexes."""

    def add_round(self, entry_index: int, keys: Keys) -> None:
        """An exception, such as `MemoryError`, changes nothing: the assignment follows all allocations."""
        kept, tables = self.tables.copy(), [KeyTable(keys, np.full(len(keys), entry_index, np.uint32))]
        while kept and len(kept[-1].keys) <= 2 * sum(len(table.keys) for table in tables):
            tables.append(kept.pop())
        kept.append(merge_tables(tables))
        self.tables, self.end_round, self.key_count = kept, self.end_round + 1, self.key_count + len(keys)

    @property
    def filled_fraction(self) -> float:
        """Exact, since both limits are powers of 2."""
        round_fraction = (self.end_round - self.first_round) / PARTITION_ROUND_COUNT
        return min(max(round_fraction, self.key_count / PARTITION_KEY_COUNT), 1)

    def count_extended_pages(self) -> int:
        """Return how many pages of the used ranges have the keys of the last sealed partition."""
        return math.ceil(max(2 * self.filled_fraction - 1, 0) * self.summary.range_page_count)


class _HighestSequences:
    """Each agent's highest decided sequence number, or 0. A new submission thus needs no read."""

    def __init__(self) -> None:
        self._sequences = np.zeros(2, np.uint32)
        """The last element stays 0, and stands for all further agents."""

    def add_keys(self, sorted_keys: Keys) -> None:
        if len(sorted_keys):
            agent_indexes = sorted_keys >> 32
            if (size := int(agent_indexes[-1]) + 2) > len(self._sequences):
                self._sequences = np.pad(self._sequences, (0, size + size // 4 - len(self._sequences)))
            is_last = np.append(agent_indexes[1:] != agent_indexes[:-1], True)
            agent_indexes, sequences = agent_indexes[is_last], sorted_keys[is_last] & SEQUENCE_MASK
            self._sequences[agent_indexes] = np.maximum(self._sequences[agent_indexes], sequences)

    def get_sequence(self, agent_index: int) -> int:
        return int(self._sequences[min(agent_index, len(self._sequences) - 1)])

    def may_be_used(self, keys: Keys) -> npt.NDArray[np.bool_]:
        return np.asarray(keys & SEQUENCE_MASK <= self._sequences.take(keys >> 32, mode="clip"))


class DecisionStore:
    """Lookups reflect the state of `entries`, or a longer prefix of the log."""

    def __init__(self, database: ArchiveDatabase, entries: EntryStore, partitions: PartitionStore) -> None:
        self._database = database
        self._entries = entries
        self._partitions = partitions
        self.pages = DecisionPages(database, partitions)
        self._get_manifest = lru_cache(_CACHED_MANIFEST_COUNT)(self._read_manifest)
        self._last_manifest: ManifestIndex | None = None
        """Of the last decision that was found. A round's acknowledgements then need no search."""
        self._open: OpenPartition | None = None
        self._highest: _HighestSequences | None = None
        """Covers the rounds before `_open.end_round`."""
        self._highest_state: State | None = None
        self.range_index = 0
        """The used ranges come from a snapshot whose writer had applied the entries through this index."""

    def clear_caches(self) -> None:
        self._get_manifest.cache_clear()
        self._last_manifest = self._open = self._highest = None

    def _follow_rounds(self, end_round: int | None = None) -> OpenPartition:
        """Add the rounds before `end_round`, by default all. The caller must hold a transaction."""
        summary, partition = self._partitions.read_summary(), self._open
        if partition is None or partition.summary != summary:
            sealed = self._partitions.get_partition(summary.partition_count - 1)
            if partition is None or sealed.round_index - partition.end_round > PARTITION_ROUND_COUNT // 2:
                self._highest = None
            elif self._highest:
                for round_index in range(partition.end_round, sealed.round_index):
                    self._highest.add_keys(ManifestIndex(self._entries.read_round_entry(round_index)).keys)
            self._open = partition = OpenPartition(summary, sealed.round_index)
        if end_round is None:
            head = self._entries.read_head_state()
            end_round = head.round_index if head else 0
        for round_index in range(partition.end_round, end_round):
            entry = self._entries.read_round_entry(round_index)
            self._add_keys(partition, entry.index, ManifestIndex(entry).keys)
        return partition

    def _add_keys(self, partition: OpenPartition, entry_index: int, keys: Keys) -> None:
        """After an exception the call is repeated. Only `_highest` tolerates that, so it comes first."""
        if self._highest:
            self._highest.add_keys(keys)
        partition.add_round(entry_index, keys)

    def _load_highest_sequences(self, partition: OpenPartition) -> _HighestSequences:
        if self._highest is None:
            highest = _HighestSequences()
            partition_count, page_count = partition.summary
            for agent_index in reversed(range(0, page_count << RANGE_PAGE_SHIFT, AGENT_BATCH_SIZE)):
                agents = agent_index, agent_index + AGENT_BATCH_SIZE
                first_keys, lengths = self.pages.read_ranges(*agents, page_count)
                highest.add_keys(first_keys + lengths)
                if partition_count > self._count_pruned_partitions():
                    highest.add_keys(self.pages.read_decisions(partition_count - 1, *agents).keys)
            for table in partition.tables:
                highest.add_keys(table.keys)
            self._highest = highest
        return self._highest

    def get_highest_sequences(self) -> _HighestSequences:
        """The first call reads the used ranges and two partitions."""
        if self._highest is None or self._highest_state is not self._entries.state:
            with self._database.hold_transaction():
                self._load_highest_sequences(self._follow_rounds())
            self._highest_state = self._entries.state
        assert self._highest is not None
        return self._highest

    def _count_pruned_partitions(self) -> int:
        snapshot = self._partitions.read_snapshot()
        return snapshot.partition_count if snapshot else 0

    def add_round(self, entry: Entry, entry_hash: bytes, version: int) -> None:
        """Index the next round, after which `version` is the latest, inside the caller's transaction."""
        assert isinstance(entry.body, Round)
        partition, keys = self._follow_rounds(entry.body.round_index), ManifestIndex(entry).keys
        is_new = entry.index > self.range_index
        if is_new:
            used_keys = keys[self._load_highest_sequences(partition).may_be_used(keys)].tolist()
            if (keys[1:] <= keys[:-1]).any() or any(self._find_entry_index(partition, k) for k in used_keys):
                raise ChainError(f"entry index={entry.index} decides a submission for the second time")
        first_page = partition.count_extended_pages()
        self._add_keys(partition, entry.index, keys)
        end_page, sealed_count = partition.count_extended_pages(), partition.summary.partition_count
        if is_new and end_page > first_page and sealed_count > self._count_pruned_partitions():
            self.pages.extend_ranges(sealed_count - 1, first_page, end_page)
        if partition.filled_fraction == 1:
            sealed = Partition(entry.index, entry_hash, version, partition.end_round)
            self.pages.seal_partition(sealed, merge_tables(partition.tables))

    def _read_ranges(self, partition: OpenPartition, agent_index: int) -> KeyTable:
        return self.pages.read_ranges(agent_index, agent_index + 1, partition.summary.range_page_count)

    def _is_in_ranges(self, partition: OpenPartition, key: int) -> bool:
        return bool(are_in_ranges(self._read_ranges(partition, key >> 32), np.array([key]))[0])

    def _iterate_recent_tables(self, partition: OpenPartition, agent_index: int) -> Iterator[KeyTable]:
        """Yield tables with all of the agent's decisions that the used ranges may lack, newest first."""
        yield from reversed(partition.tables)
        if (sealed_count := partition.summary.partition_count) > self._count_pruned_partitions():
            yield self.pages.read_decisions(sealed_count - 1, agent_index, agent_index + 1)

    def _iterate_older_tables(
        self, partition: OpenPartition, agent_index: int, is_limited: bool
    ) -> Iterator[KeyTable]:
        """A limited search still reaches every decision of a submission that is not stale."""
        sealed_count, state = partition.summary.partition_count, self._entries.state
        for index in reversed(range(self._count_pruned_partitions(), sealed_count - 1)):
            is_beyond_limit = is_limited and sealed_count - index > _MAX_SEARCHED_PARTITION_COUNT
            if (
                is_beyond_limit
                and state
                and self._partitions.get_partition(index).version < state.min_base_version
            ):
                return
            yield self.pages.read_decisions(index, agent_index, agent_index + 1)

    @property
    def _expires_keys(self) -> bool:
        return self._entries.state is not None and self._entries.state.log_format > 1

    def _find_recent_entry_index(self, partition: OpenPartition, key: int) -> int:
        tables = self._iterate_recent_tables(partition, key >> 32)
        return next(filter(None, (table.find_value(key) for table in tables)), 0)

    def _find_entry_index(self, partition: OpenPartition, key: int) -> int:
        """Return 0 if the key is undecided or expired."""
        entry_index = self._find_recent_entry_index(partition, key)
        if entry_index or not self._is_in_ranges(partition, key):
            return entry_index
        tables = self._iterate_older_tables(partition, key >> 32, self._expires_keys)
        return next(filter(None, (table.find_value(key) for table in tables)), 0)

    def _read_manifest(self, entry_index: int) -> ManifestIndex:
        entry = self._entries.read_entry(entry_index)
        if not isinstance(entry.body, Round):
            raise self._database.report_damage(f"table=decision_pages points to entry_index={entry_index}")
        return ManifestIndex(entry)

    def _get_record(self, key: int, entry_index: int) -> ManifestRecord:
        record = self._get_manifest(entry_index).find_record(key)
        if record is None:
            raise self._database.report_damage(f"table=decision_pages contradicts entry_index={entry_index}")
        return record

    def is_cached_lookup(self, agent_index: int, sequence: int) -> bool:
        """Return False if `find_decision` may have to search the pages of sealed partitions."""
        if sequence > self.get_highest_sequences().get_sequence(agent_index):
            return True
        assert self._open is not None
        key, is_first_partition = agent_index << 32 | sequence, not self._open.summary.partition_count
        return is_first_partition or any(table.find_value(key) for table in reversed(self._open.tables))

    def find_decision(self, agent_index: int, sequence: int) -> Decision | None:
        key, manifest = agent_index << 32 | sequence, self._last_manifest
        if manifest is None or (record := manifest.find_record(key)) is None:
            if sequence > self.get_highest_sequences().get_sequence(agent_index):
                return None
            with self._database.hold_transaction():
                partition = self._follow_rounds()
                if not (entry_index := self._find_entry_index(partition, key)):
                    return (
                        EXPIRED_DECISION
                        if self._expires_keys and self._is_in_ranges(partition, key)
                        else None
                    )
                record = self._get_record(key, entry_index)
                self._last_manifest = manifest = self._get_manifest(entry_index)
        version = manifest.version if record.code == OutcomeCode.APPLIED else 0
        return Decision(record.digest, OutcomeCode(record.code), version)

    def find_decided_keys(self, keys: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        """The result includes the expired keys."""
        packed_keys = np.fromiter((index << 32 | sequence for index, sequence in keys), np.int64, len(keys))
        used_keys = packed_keys[self.get_highest_sequences().may_be_used(packed_keys)]
        if not len(used_keys):
            return set()
        with self._database.hold_transaction():
            partition, is_open = self._follow_rounds(), np.zeros(len(used_keys), bool)
            for table in partition.tables:
                if len(table.keys):
                    is_open |= table.keys.take(table.keys.searchsorted(used_keys), mode="clip") == used_keys
            decided_keys = [key for key in used_keys[~is_open].tolist() if self._is_decided(partition, key)]
        return {(key >> 32, key & SEQUENCE_MASK) for key in chain(used_keys[is_open].tolist(), decided_keys)}

    def _is_decided(self, partition: OpenPartition, key: int) -> bool:
        if self._expires_keys:
            return bool(self._find_recent_entry_index(partition, key)) or self._is_in_ranges(partition, key)
        return bool(self._find_entry_index(partition, key))

    def iterate_used_ranges(self, agent_index: int) -> Iterator[tuple[int, int]]:
        """Yield (last, first) of ranges that cover the agent's decided and expired numbers, descending."""
        if highest_sequence := self.get_highest_sequences().get_sequence(agent_index):
            yield highest_sequence, highest_sequence
            with self._database.hold_transaction():
                partition = self._follow_rounds()
                first_keys, lengths = self._read_ranges(partition, agent_index)
                tables = self._iterate_recent_tables(partition, agent_index)
                keys = np.concatenate(
                    [t.select_agents(agent_index, agent_index + 1).keys for t in tables] or [first_keys]
                )
            last_sequences = np.append(first_keys + lengths, keys) & SEQUENCE_MASK
            first_sequences = np.append(first_keys, keys) & SEQUENCE_MASK
            yield from sorted(
                zip(last_sequences.tolist(), first_sequences.tolist(), strict=True), reverse=True
            )

    def list_records(self, agent_index: int, max_count: int) -> list[tuple[int, ManifestRecord]]:
        """Return the agent's last decisions that are not pruned, with their entry indexes, highest first."""
        with self._database.hold_transaction():
            partition, decisions = self._follow_rounds(), list[tuple[int, int]]()
            tables = self._iterate_recent_tables(partition, agent_index)
            if len(self._read_ranges(partition, agent_index).keys):
                tables = chain(tables, self._iterate_older_tables(partition, agent_index, is_limited=False))
            for table_count, table in enumerate(tables, 1):
                keys, entry_indexes = table.select_agents(agent_index, agent_index + 1)
                decisions += zip(keys.tolist(), entry_indexes.tolist(), strict=True)
                if len(decisions) >= max_count and table_count > len(partition.tables):
                    break
            decisions.sort(reverse=True)
            return [(index, self._get_record(key, index)) for key, index in decisions[:max_count]]
