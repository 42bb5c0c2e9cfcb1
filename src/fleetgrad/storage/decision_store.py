"""The index from a submission's key to the manifest that decided it.

Each key is in both `decisions` and `decision_bitmaps`, and every read compares them. A damaged row therefore
cannot make a decided submission look undecided, which would let it be applied twice.
"""

import sqlite3
from collections.abc import Generator, Sequence
from functools import lru_cache
from itertools import filterfalse, islice

import numpy as np
import numpy.typing as npt

from fleetgrad.coordinator.entries import ChainError, Entry, Round
from fleetgrad.coordinator.manifest import Decision, ManifestRecord, decode_manifest_table
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.archive_database import ArchiveDatabase, DamagedArchiveError, encode_json
from fleetgrad.storage.entry_store import EntryStore

_CACHED_MANIFEST_COUNT = 128
_FIRST_PAGE_SIZE = 8
_SEQUENCE_MASK = 0xFFFFFFFF
_BUCKETS_PER_AGENT = 1 << 26
_LOOKUP_QUERY = (
    "SELECT value, entry_index, coalesce(bitmap >> (value & 63) & 1, 0) AS is_in_bitmap FROM {source} "
    "LEFT JOIN decisions ON agent_index = value >> 32 AND sequence = value & 0xFFFFFFFF "
    "LEFT JOIN decision_bitmaps ON bucket = value >> 6 WHERE entry_index IS NOT NULL OR is_in_bitmap"
)
_ONE_KEY_QUERY = _LOOKUP_QUERY.format(source="(SELECT ? AS value)")
_MANY_KEYS_QUERY = _LOOKUP_QUERY.format(source="json_each(?)")


def _iterate_set_bits(bitmap: int) -> Generator[int, None, None]:
    """Yield the indexes of the set bits of a signed 64-bit integer, highest first."""
    bitmap %= 1 << 64
    while bitmap:
        yield (bit := bitmap.bit_length() - 1)
        bitmap ^= 1 << bit


class ManifestIndex:
    """Finds a key, which is `agent_index << 32 | sequence`, in an entry's sorted manifest."""

    def __init__(self, entry: Entry) -> None:
        assert isinstance(entry.body, Round)
        self.version = entry.step.version if entry.step else 0
        self._table = decode_manifest_table(entry.body.manifest)
        self.keys: npt.NDArray[np.int64] = (
            self._table["agent_index"].astype(np.int64) << 32 | self._table["sequence"]
        )

    def find_record(self, key: int) -> ManifestRecord | None:
        row_index = self.keys.searchsorted(key)
        if row_index == len(self.keys) or self.keys[row_index] != key:
            return None
        return ManifestRecord._make(self._table.item(row_index))


class DecisionStore:
    def __init__(self, database: ArchiveDatabase, entries: EntryStore) -> None:
        self._database = database
        self._entries = entries
        self._get_manifest = lru_cache(_CACHED_MANIFEST_COUNT)(self._read_manifest)
        self._last_manifest: ManifestIndex | None = None
        """Of the last decision that was found. A round's acknowledgements then need no query."""
        self._undecided_state = entries.state
        self._undecided_keys: set[tuple[int, int]] = set()
        """As of `_undecided_state`. A round looks up its keys before the close, after it, and to validate."""

    def add_round(self, entry: Entry) -> None:
        execute, keys = self._database.connection.execute, encode_json(ManifestIndex(entry).keys.tolist())
        try:
            execute(
                "INSERT INTO decisions SELECT value >> 32, value & 0xFFFFFFFF, ? FROM json_each(?)",
                (entry.index, keys),
            )
        except sqlite3.IntegrityError as error:
            raise ChainError(f"entry index={entry.index} decides a submission for the second time") from error
        execute(
            "INSERT INTO decision_bitmaps SELECT value >> 6, 1 << (value & 63) FROM json_each(?) WHERE true "
            "ON CONFLICT (bucket) DO UPDATE SET bitmap = bitmap | excluded.bitmap",
            (keys,),
        )

    def _find_entry_indexes(self, query: str, keys: int | str) -> dict[int, int]:
        entry_indexes = {}
        for key, entry_index, is_in_bitmap in self._database.fetch_rows(query, keys):
            if entry_index is None or not is_in_bitmap:
                raise self._report_damage(key >> 32)
            entry_indexes[key] = entry_index
        return entry_indexes

    def _report_damage(self, agent_index: int) -> DamagedArchiveError:
        return self._database.report_damage(f"table=decisions is inconsistent for agent_index={agent_index}")

    def _read_manifest(self, entry_index: int) -> ManifestIndex:
        entry = self._entries.read_entry(entry_index)
        if not isinstance(entry.body, Round):
            raise self._database.report_damage(f"table=decisions points to entry_index={entry_index}")
        return ManifestIndex(entry)

    def _get_record(self, key: int, entry_index: int) -> ManifestRecord:
        record = self._get_manifest(entry_index).find_record(key)
        if record is None:
            raise self._report_damage(key >> 32)
        return record

    def find_decision(self, agent_index: int, sequence: int) -> Decision | None:
        key, manifest = agent_index << 32 | sequence, self._last_manifest
        if manifest is None or (record := manifest.find_record(key)) is None:
            entry_index = self._find_entry_indexes(_ONE_KEY_QUERY, key).get(key)
            if entry_index is None:
                return None
            record = self._get_record(key, entry_index)
            self._last_manifest = manifest = self._get_manifest(entry_index)
        version = manifest.version if record.code == OutcomeCode.APPLIED else 0
        return Decision(record.digest, OutcomeCode(record.code), version)

    def find_decided_keys(self, keys: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        if self._undecided_state is not self._entries.state:
            self._undecided_state, self._undecided_keys = self._entries.state, set()
        keys = list(filterfalse(self._undecided_keys.__contains__, keys))
        encoded_keys = encode_json([agent_index << 32 | sequence for agent_index, sequence in keys])
        entry_indexes = self._find_entry_indexes(_MANY_KEYS_QUERY, encoded_keys)
        decided_keys = {(key >> 32, key & _SEQUENCE_MASK) for key in entry_indexes}
        self._undecided_keys.update(filterfalse(decided_keys.__contains__, keys))
        return decided_keys

    def _list_newest_decisions(self, agent_index: int, max_count: int) -> list[tuple[int, int]]:
        """Return (sequence, entry_index), highest sequence first."""
        rows = self._database.fetch_rows(
            "SELECT * FROM (SELECT 0, sequence, entry_index FROM decisions WHERE agent_index = ? "
            "ORDER BY sequence DESC LIMIT ?) UNION ALL "
            "SELECT * FROM (SELECT 1, bucket, CAST(bitmap AS INTEGER) FROM decision_bitmaps "
            "WHERE bucket BETWEEN ? AND ? ORDER BY bucket DESC LIMIT ?) ORDER BY 1, 2 DESC",
            agent_index,
            max_count,
            agent_index * _BUCKETS_PER_AGENT,
            (agent_index + 1) * _BUCKETS_PER_AGENT - 1,
            max_count,
        )
        decisions = [(sequence, entry_index) for is_bitmap, sequence, entry_index in rows if not is_bitmap]
        expected_sequences = (
            bucket % _BUCKETS_PER_AGENT << 6 | bit
            for is_bitmap, bucket, bitmap in rows
            if is_bitmap and bitmap
            for bit in _iterate_set_bits(bitmap)
        )
        if [sequence for sequence, _ in decisions] != list(islice(expected_sequences, max_count)):
            raise self._report_damage(agent_index)
        return decisions

    def iterate_sequences(self, agent_index: int) -> Generator[int, None, None]:
        """Yield the agent's decided sequence numbers in descending order."""
        max_count, last_sequence = _FIRST_PAGE_SIZE, _SEQUENCE_MASK + 1
        while True:
            decisions = self._list_newest_decisions(agent_index, max_count)
            yield from [sequence for sequence, _ in decisions if sequence < last_sequence]
            if len(decisions) < max_count:
                return
            max_count, last_sequence = 4 * max_count, min(last_sequence, decisions[-1][0])

    def list_records(self, agent_index: int, max_count: int) -> list[tuple[int, ManifestRecord]]:
        """Return the agent's decisions with their entry indexes, highest sequence first."""
        return [
            (entry_index, self._get_record(agent_index << 32 | sequence, entry_index))
            for sequence, entry_index in self._list_newest_decisions(agent_index, max_count)
        ]
