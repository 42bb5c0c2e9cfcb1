"""The entries of an archive, its state, and the indexes by round and by version. Every read is verified.

The state has a checksum and holds the last entry's hash. Each other entry's hash is in its successor. A row
of an index is compared with the entry to which it points.
"""

import bisect
import zlib
from collections.abc import Iterator

import msgspec

from fleetgrad.coordinator.entries import Entry, Round, decode_entry, hash_entry
from fleetgrad.coordinator.state import State
from fleetgrad.storage.archive_database import ArchiveDatabase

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
    def __init__(self, database: ArchiveDatabase) -> None:
        self._database = database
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

    def add_entry(self, entry: Entry, data: bytes) -> None:
        execute = self._database.connection.execute
        execute("INSERT INTO entries VALUES (?, ?)", (entry.index, data))
        if entry.step is not None:
            execute("INSERT INTO versions VALUES (?, ?)", (entry.step.version, entry.index))
        if isinstance(entry.body, Round):
            execute("INSERT INTO rounds VALUES (?, ?)", (entry.body.round_index, entry.index))

    def save_state(self) -> None:
        assert self.state is not None
        execute, data = self._database.connection.execute, msgspec.msgpack.encode(self.state)
        execute("INSERT OR REPLACE INTO state VALUES (1, ?, ?)", (self.state.head_index, data))
        execute("INSERT OR REPLACE INTO state_checksums VALUES (1, ?)", (zlib.crc32(data),))

    def read_entries(self, first_index: int, max_count: int) -> list[bytes]:
        """Return the encoded entries from `first_index` on, which may be newer than `state`."""
        first_index, head = max(first_index, GENESIS_INDEX), self.state
        if head is None or first_index + max_count - 1 > head.head_index:
            head = self._read_newer_state() or head
        if head is None or first_index > head.head_index:
            return []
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
        statement = "SELECT entry_index FROM rounds WHERE round_index = ?"
        for (index,) in self._database.fetch_rows(statement, round_index):
            entry = self.read_entry(index)
            if isinstance(entry.body, Round) and entry.body.round_index == round_index:
                return entry
        raise self._database.report_damage(f"table=rounds contradicts round_index={round_index}")

    def _find_first_round(self, end_round: int, offset: int) -> int:
        """Bisect for the first round whose entry index is its round index plus `offset`."""
        statement = "SELECT 1 FROM rounds WHERE round_index = ? AND entry_index = round_index + ?"
        return bisect.bisect_left(
            range(end_round), 1, key=lambda index: len(self._database.fetch_rows(statement, index, offset))
        )

    def iterate_admin_entries(self) -> Iterator[Entry]:
        """Yield the entries that are not rounds, newest first, without scanning the rounds between them."""
        assert self.state is not None
        end_round, end_index = self.state.round_index, self.state.head_index + 1
        while end_index > GENESIS_INDEX:
            offset = end_index - end_round
            first_round = self._find_first_round(end_round, offset)
            entry = self.read_entry(first_round + offset - 1)
            is_adjacent = first_round == end_round or (
                self.read_round_entry(first_round).index == entry.index + 1
            )
            if isinstance(entry.body, Round) or not is_adjacent:
                raise self._database.report_damage(f"table=rounds contradicts index={entry.index}")
            yield entry
            end_round, end_index = first_round, entry.index

    def find_version_entry(self, version: int) -> Entry | None:
        """Return the entry that created `version`, or None if the log has no such version."""
        if version == 0:
            return self.read_entry(GENESIS_INDEX)
        if not 0 < version < 2**63:
            return None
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
        entry = self.find_version_entry(max_version) or self.find_version_entry(
            self._verify_version_gap(max_version)
        )
        assert entry is not None
        return entry

    def find_version_at(self, entry_index: int) -> int:
        """Return the latest version after the entry at `entry_index`."""
        statement = "SELECT version FROM versions WHERE entry_index <= ? ORDER BY version DESC LIMIT 1"
        for (version,) in self._database.fetch_rows(statement, entry_index):
            self.find_version_entry(version)  # verifies the row
            return int(version)
        return 0

    def _verify_version_gap(self, version: int) -> int:
        """Verify that a restore skipped `version`, and return the version before the gap."""
        [gap] = self._database.fetch_rows(
            "SELECT (SELECT coalesce(max(version), 0) FROM versions WHERE version < ?), "
            "(SELECT min(version) FROM versions WHERE version > ?)",
            version,
            version,
        )
        if gap not in self._version_gaps:
            before, after = self.find_version_entry(gap[0]), gap[1] and self.find_version_entry(gap[1])
            if not (before and after) or any(
                decode_entry(data).step
                for data in self.iterate_encoded_entries(before.index + 1, after.index - 1)
            ):
                raise self._database.report_damage(f"table=versions lacks version={version}")
            self._version_gaps.add(gap)
        return int(gap[0])
