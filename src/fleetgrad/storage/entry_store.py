"""The entries of an archive, its state, and the indexes by round and by version. Every read is verified.

The state has a checksum and holds the last entry's hash. Each other entry's hash is in its successor. A row
of an index is compared with the entry to which it points. Rounds up to the snapshot come from `history`.
"""

import math
import zlib
from collections.abc import Iterator

import msgspec

from fleetgrad.coordinator.entries import Entry, Round, decode_entry, hash_entry
from fleetgrad.coordinator.state import State
from fleetgrad.storage.admin_index import AdminIndex, AdminRecord, create_admin_record
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.archive_schema import raise_format_version
from fleetgrad.storage.history import PrunedHistory
from fleetgrad.storage.partition_store import PartitionStore
from fleetgrad.storage.record_table import RecordTable
from fleetgrad.storage.snapshot import Partition

GENESIS_INDEX = 1
_BATCH_SIZE = 64
_STATE_QUERY = (
    "SELECT head_index, CAST(data AS BLOB), (SELECT checksum FROM state_checksums) "
    "FROM state WHERE head_index > ?"
)
_MISSING_STATE_QUERY = (
    "SELECT 1 FROM entries WHERE NOT EXISTS (SELECT 1 FROM state WHERE head_index > 0) LIMIT 1"
)


class _Link(msgspec.Struct, array_like=True):
    """The first fields of an `Entry`."""

    index: int
    parent_hash: bytes


_LINK_DECODER = msgspec.msgpack.Decoder(_Link)


def _decode_link(data: bytes) -> _Link | None:
    try:
        return _LINK_DECODER.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, RecursionError):
        return None


class EntryStore:
    def __init__(self, database: ArchiveDatabase, partitions: PartitionStore) -> None:
        self._database = database
        self._partitions = partitions
        self.admin_index = AdminIndex(database)
        self.pinned_rounds = RecordTable(database, "pinned_rounds", bytes)
        self.history = PrunedHistory(partitions)
        self._version_gaps: set[tuple[int, int]] = set()
        self.state: State | None = None
        """As of the last `refresh_state`. A writer sets it after each entry."""

    def _read_newer_state(self) -> State | None:
        known_index = self.state.head_index if self.state else 0
        for head_index, data, checksum in self._database.fetch_rows(_STATE_QUERY, known_index):
            if zlib.crc32(data or b"") == checksum:
                state = msgspec.msgpack.decode(data, type=State)
                if state.head_index == head_index:
                    return state
            raise self._database.report_damage(f"table=state fails its checksum at head_index={head_index}")
        if self.state is None and self._database.fetch_rows(_MISSING_STATE_QUERY):
            raise self._database.report_damage("it has entries but no state")
        return None

    def refresh_state(self) -> bool:
        state = self._read_newer_state()
        self.state = state or self.state
        return state is not None

    def read_head_state(self) -> State | None:
        """Return the latest state, without changing `state`."""
        return self._read_newer_state() or self.state

    def read_pruned_end(self) -> Partition:
        """Return the last pruned partition, or else the start of the log."""
        snapshot = self._partitions.read_snapshot()
        return self._partitions.get_partition(snapshot.partition_count - 1 if snapshot else -1)

    def add_admin_record(self, record_id: int, entry: Entry, entry_hash: bytes, version: int) -> None:
        self.admin_index.write_record(record_id, create_admin_record(entry, entry_hash, version))

    def add_entry(self, entry: Entry, data: bytes, is_pruned: bool = False) -> None:
        execute = self._database.connection.execute
        execute("INSERT INTO entries VALUES (?, ?)", (entry.index, data))
        if is_pruned:
            return
        if entry.step is not None:
            execute("INSERT INTO versions VALUES (?, ?)", (entry.step.version, entry.index))
        if isinstance(entry.body, Round):
            execute("INSERT INTO rounds VALUES (?, ?)", (entry.body.round_index, entry.index))

    def save_state(self) -> None:
        assert self.state is not None
        execute, data = self._database.connection.execute, msgspec.msgpack.encode(self.state)
        execute("INSERT OR REPLACE INTO state VALUES (1, ?, ?)", (self.state.head_index, data))
        execute("INSERT OR REPLACE INTO state_checksums VALUES (1, ?)", (zlib.crc32(data),))
        raise_format_version(self._database.connection, self.state.log_format)

    def read_entries(self, first_index: int, max_count: int) -> list[bytes]:
        """Return the encoded entries from `first_index` on, which may be newer than `state`."""
        first_index, head = max(first_index, GENESIS_INDEX), self.state
        if head is None or first_index + max_count - 1 > head.head_index:
            head = self._read_newer_state() or head
        if head is None or first_index > head.head_index:
            return []
        pruned_indexes = range(
            first_index, min(first_index + max_count, self.read_pruned_end().head_index + 1)
        )
        if pruned_indexes:
            entries = [self._read_pruned_entry(index, head) for index in pruned_indexes]
            remaining_count = max_count - len(entries)
            return entries + (
                self.read_entries(pruned_indexes.stop, remaining_count) if remaining_count else []
            )
        last_index = min(first_index + max_count, head.head_index)  # the successor, if there is one
        statement = "SELECT CAST(data AS BLOB) FROM entries WHERE entry_index BETWEEN ? AND ? ORDER BY rowid"
        rows = [data or b"" for (data,) in self._database.fetch_rows(statement, first_index, last_index)]
        if len(rows) != last_index - first_index + 1:
            raise self._database.report_damage(
                f"an entry from index={first_index} to {last_index} is missing"
            )
        links = [*map(_decode_link, rows[1:]), _Link(head.head_index + 1, head.head_hash)]
        for index, (data, link) in enumerate(zip(rows[:max_count], links, strict=False), first_index):
            if link != _Link(index + 1, hash_entry(data)):
                raise self._database.report_damage(f"the hash chain is broken at index={index}")
        return rows[:max_count]

    def _read_pruned_entry(self, index: int, head: State) -> bytes:
        record = self.admin_index.find_record(index, head)
        return self.read_admin_entry(record) if record else self.history.read_entry(index)

    def read_admin_entry(self, record: AdminRecord) -> bytes:
        statement = "SELECT CAST(data AS BLOB) FROM entries WHERE entry_index = ?"
        for (data,) in self._database.fetch_rows(statement, record.entry_index):
            if hash_entry(data or b"") == record.entry_hash:
                return bytes(data)
        raise self._database.report_damage(f"the hash chain is broken at index={record.entry_index}")

    def read_entry_size(self, record: AdminRecord) -> int:
        """It reads no content, so the result is not verified."""
        statement = "SELECT total(length(data)) FROM entries WHERE entry_index = ?"
        return int(self._database.fetch_rows(statement, record.entry_index)[0][0])

    def find_hash(self, index: int) -> bytes | None:
        """Return the hash of the entry at `index`, unless it precedes the last pruned one."""
        end = self.read_pruned_end()
        if index <= end.head_index:
            return end.head_hash if index == end.head_index else None
        return hash_entry(self.read_entries(index, 1)[0])

    def iterate_encoded_entries(self, first_index: int, last_index: int) -> Iterator[bytes]:
        for index in range(first_index, last_index + 1, _BATCH_SIZE):
            yield from self.read_entries(index, min(_BATCH_SIZE, last_index - index + 1))

    def read_entry(self, index: int) -> Entry:
        """Return an entry that exists according to another table."""
        for data in self.read_entries(index, 1) if isinstance(index, int) and index > 0 else ():
            return decode_entry(data)
        raise self._database.report_damage(f"a table points to entry_index={index!r}, which does not exist")

    def read_round_entry(self, round_index: int) -> Entry:
        """Return the entry of a closed round."""
        snapshot = self._partitions.read_snapshot()
        if snapshot and round_index in range(*snapshot.pinned_rounds):
            return decode_entry(self.pinned_rounds.read_record(round_index))
        if snapshot and 0 <= round_index < snapshot.state.round_index:
            entries = self.history.iterate_from_round(round_index)
            return next(e for e in entries if isinstance(e.body, Round) and e.body.round_index == round_index)
        statement = "SELECT entry_index FROM rounds WHERE round_index = ?"
        for (index,) in self._database.fetch_rows(statement, round_index):
            entry = self.read_entry(index)
            if isinstance(entry.body, Round) and entry.body.round_index == round_index:
                return entry
        raise self._database.report_damage(f"table=rounds contradicts round_index={round_index}")

    def iterate_admin_entries(self, *body_types: type, max_index: float = math.inf) -> Iterator[Entry]:
        """Yield the entries that are not rounds, newest first. No entry that fails a condition is read."""
        assert self.state is not None
        body_types = body_types or (object,)
        if not self._database.has_indexes:
            entries = self._scan_admin_entries(self.state)
            return (e for e in entries if isinstance(e.body, body_types) and e.index <= max_index)
        records = self.admin_index.iterate_records(self.state)
        records = (r for r in records if r.entry_index <= max_index and r.has_body_type(body_types))
        return map(decode_entry, map(self.read_admin_entry, records))

    def _scan_admin_entries(self, state: State) -> Iterator[Entry]:
        rows = self._database.fetch_rows(
            "SELECT entry_index FROM entries WHERE entry_index <= ? "
            "AND entry_index NOT IN (SELECT entry_index FROM rounds) ORDER BY entry_index DESC",
            state.head_index,
        )
        for (index,) in rows:
            entry = self.read_entry(index)
            if isinstance(entry.body, Round) or len(rows) != state.head_index - state.round_index:
                raise self._database.report_damage(f"table=rounds contradicts {index=}")
            yield entry

    def find_version_entry(self, version: int) -> Entry | None:
        """Return the entry that created `version`, or None if the log has no such version."""
        if version == 0:
            return self.read_entry(GENESIS_INDEX)
        if not 0 < version < 2**63:
            return None
        if version <= self.read_pruned_end().version:
            old_entry = self.history.find_latest_version_entry(version)
            return old_entry if old_entry and old_entry.step and old_entry.step.version == version else None
        statement = "SELECT entry_index FROM versions WHERE version = ?"
        for (index,) in self._database.fetch_rows(statement, version):
            entry = self.read_entry(index)
            if entry.step is None or entry.step.version != version:
                raise self._database.report_damage(f"table=versions contradicts version={version}")
            return entry
        if self.state is not None and version <= self.state.version:
            self._verify_version_gap(version)
        return None

    def find_latest_version_entry(self, max_version: int) -> Entry:
        """Return the entry of the highest version that does not exceed `max_version`."""
        assert self.state is not None
        max_version = min(max_version, self.state.version)
        if 0 < max_version <= self.read_pruned_end().version:
            return self.history.find_latest_version_entry(max_version) or self.read_entry(GENESIS_INDEX)
        entry = self.find_version_entry(max_version) or self.find_version_entry(
            self._verify_version_gap(max_version)
        )
        assert entry is not None
        return entry

    def find_version_at(self, entry_index: int) -> int:
        """Return the latest version after the entry at `entry_index`."""
        end = self.read_pruned_end()
        if 0 < entry_index < end.head_index:
            assert self.state is not None
            record = self.admin_index.find_record(entry_index, self.state)
            return record.version if record else self.history.find_version_at(entry_index)
        statement = (
            "SELECT max(version) FROM versions WHERE version > ? AND entry_index <= ? UNION ALL "
            "SELECT min(version) FROM versions WHERE version > ? AND entry_index > ?"
        )
        [(version,), (next_version,)] = self._database.fetch_rows(statement, *[end.version, entry_index] * 2)
        assert self.state is not None
        # The rows are verified: they point to entries on both sides, and no version lies between them.
        for stored_version in filter(None, (version, next_version)):
            self.find_version_entry(stored_version)
        version, end_version = version or end.version, next_version or self.state.version + 1
        if version + 1 < end_version and self._verify_version_gap(end_version - 1) != version:
            raise self._database.report_damage(f"table=versions contradicts {entry_index=}")
        return int(version) if entry_index else 0

    def _verify_version_gap(self, version: int) -> int:
        """Verify that a restore skipped `version`, and return the version before the gap."""
        end = self.read_pruned_end()
        [gap] = self._database.fetch_rows(
            "SELECT (SELECT max(coalesce(max(version), 0), ?) FROM versions WHERE version < ?), "
            "(SELECT min(version) FROM versions WHERE version > ?)",
            end.version,
            version,
            version,
        )
        if gap not in self._version_gaps:
            before = self.find_version_entry(gap[0]) if gap[0] > end.version else None
            after = gap[1] and self.find_version_entry(gap[1])
            first_index = (before.index if before else end.head_index) + 1
            if not after or any(
                decode_entry(data).step for data in self.iterate_encoded_entries(first_index, after.index - 1)
            ):
                raise self._database.report_damage(f"table=versions lacks version={version}")
            self._version_gaps.add(gap)
        return int(gap[0])

    def delete_pruned_rounds(self, max_count: int) -> int:
        """Delete rounds that the snapshot replaces, inside the caller's transaction. Return their count."""
        end, execute = self.read_pruned_end(), self._database.connection.execute
        statement = "SELECT round_index, entry_index FROM rounds WHERE round_index < ? ORDER BY 1 LIMIT ?"
        rows = self._database.fetch_rows(statement, end.round_index, max_count)
        for round_index, index in rows:
            assert self.state is not None
            if index > end.head_index or self.admin_index.find_record(index, self.state):
                raise self._database.report_damage(f"table=rounds contradicts {round_index=}")
            execute("DELETE FROM entries WHERE entry_index = ?", (index,))
            execute("DELETE FROM rounds WHERE round_index = ?", (round_index,))
        execute("DELETE FROM versions WHERE version <= ?", (end.version,))
        return len(rows)
