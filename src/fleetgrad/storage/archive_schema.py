"""Opening the archive's SQLite database."""

import contextlib
import sqlite3
import zlib
from pathlib import Path

from fleetgrad.errors import FleetgradError

ARCHIVE_FORMAT_VERSION = 5
"""Raise it in every release that adds an entry or a field. An earlier release leaves an archive of a later
format untouched, but takes an entry that it cannot read for damage. Format 3 has the tables of format 2."""
SCHEMA_FORMAT_VERSION = 4
"""The first format with the current tables. An archive keeps it while release 0.8.0 can read its log."""
IN_MEMORY = Path(":memory:")

AGENT_CHECKSUM_TEXT = (
    "agents.agent_index || ' ' || agents.agent_id || quote(name) || quote(public_key) || quote(labels_json)"
)
AGENT_CHECKSUM = f"crc32(CAST({AGENT_CHECKSUM_TEXT} AS BLOB))"


def compute_agent_checksum(index: int, agent_id: int, name: str, public_key: bytes, labels_json: str) -> int:
    """Return `AGENT_CHECKSUM` of a row whose texts have no null character."""
    name, labels_json = name.replace("'", "''"), labels_json.replace("'", "''")
    return zlib.crc32(f"{index} {agent_id}'{name}'X'{public_key.hex().upper()}''{labels_json}'".encode())


AGENT_ID_INDEXES = {
    f"{table}_by_id": f"CREATE UNIQUE INDEX {table}_by_id ON {table} (agent_id);"
    for table in ("agents", "agent_checksums")
}
"""A bulk load drops them. An archive that a release before 0.9.0 created has constraints instead."""

_FORMAT_1_SCHEMA = f"""
-- The log itself, without the rounds that the snapshot replaces.
CREATE TABLE entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE state (id INTEGER PRIMARY KEY CHECK (id = 1), head_index INTEGER NOT NULL, data BLOB NOT NULL);
CREATE TABLE rounds (round_index INTEGER PRIMARY KEY, entry_index INTEGER NOT NULL);
CREATE TABLE versions (version INTEGER PRIMARY KEY, entry_index INTEGER NOT NULL);
-- At a checkpoint version, each block that changed since the previous checkpoint.
CREATE TABLE checkpoints (
    block_index INTEGER, version INTEGER, data BLOB NOT NULL, PRIMARY KEY (block_index, version)
);
CREATE TABLE agents (
    agent_index INTEGER PRIMARY KEY,
    agent_id INTEGER NOT NULL,
    name TEXT NOT NULL,
    public_key BLOB NOT NULL,
    labels_json TEXT NOT NULL,
    is_revoked INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX revoked_agents ON agents (agent_index) WHERE is_revoked;
{AGENT_ID_INDEXES["agents_by_id"]}
"""

# SQLite has no checksums. Format 2 adds these tables, against which reads verify the others, and their
# content as a query on format 1.
_REDUNDANT_TABLES = {
    "state_checksums": ("id INTEGER PRIMARY KEY, checksum INTEGER", "id, crc32(data) AS checksum FROM state"),
    "agent_checksums": (
        "agent_index INTEGER PRIMARY KEY, agent_id INTEGER, checksum INTEGER",
        f"agent_index, agent_id, {AGENT_CHECKSUM} AS checksum FROM agents",
    ),
    "revocations": ("agent_index INTEGER PRIMARY KEY", "agent_index FROM agents WHERE is_revoked"),
}
_FORMAT_2_CHANGES = (
    "".join(
        f"CREATE TABLE {name} ({columns}); INSERT INTO {name} SELECT {query};"
        for name, (columns, query) in _REDUNDANT_TABLES.items()
    )
    + AGENT_ID_INDEXES["agent_checksums_by_id"]
)
_FORMAT_1_VIEWS = "".join(
    f"CREATE TEMP VIEW {name} AS SELECT {query};" for name, (_, query) in _REDUNDANT_TABLES.items()
)

# Format 4 replaces the B-trees of decisions, of which each round changed a page for nearly every row. Its
# tables are those of `record_table`.
_RECORD_TABLES = (
    "admin_entries",
    "partitions",
    "partition_summary",
    "decision_pages",
    "sequence_ranges",
    "pinned_versions",
    "pinned_rounds",
    "snapshot",
)
_FORMAT_4_CHANGES = "DROP TABLE IF EXISTS decisions; DROP TABLE IF EXISTS decision_bitmaps;" + "".join(
    f"CREATE TABLE {name} (id INTEGER PRIMARY KEY, data BLOB NOT NULL);" for name in _RECORD_TABLES
)


class ArchiveFormatError(FleetgradError):
    """The database is not an archive that this release can read."""


def _read_file_format_version(path: Path) -> int:
    """Return 0 for an absent or unreadable archive."""
    with contextlib.suppress(sqlite3.Error), contextlib.closing(_connect(path, read_only=True)) as connection:
        return _read_format_version(connection)
    return 0


def lacks_checksums(path: Path) -> bool:
    """Return whether a writer would derive the checksums from the archive's rows."""
    return _read_file_format_version(path) == 1


def _check_format_version(path: Path, format_version: int) -> None:
    if format_version > ARCHIVE_FORMAT_VERSION:
        raise ArchiveFormatError(
            f"{path} has archive format {format_version}, and this release reads up to "
            f"{ARCHIVE_FORMAT_VERSION}; install the later release that wrote it"
        )


def check_archive_format(path: Path) -> None:
    """Raise ArchiveFormatError if a later release wrote the archive."""
    _check_format_version(path, _read_file_format_version(path))


def get_format_version(log_format: int) -> int:
    return ARCHIVE_FORMAT_VERSION if log_format >= 3 else SCHEMA_FORMAT_VERSION


def raise_format_version(connection: sqlite3.Connection, log_format: int) -> None:
    """Call it in the transaction that stores a state with `log_format`."""
    if connection.execute("PRAGMA user_version").fetchone()[0] < (version := get_format_version(log_format)):
        connection.execute(f"PRAGMA user_version = {version}")
        connection.execute(f"PRAGMA application_id = {version}")


def _connect(path: Path, read_only: bool) -> sqlite3.Connection:
    address = f"{path.resolve().as_uri()}?mode=ro" if read_only else str(path)
    return sqlite3.connect(address, uri=read_only, isolation_level=None, check_same_thread=False)


def _read_format_version(connection: sqlite3.Connection) -> int:
    """The header has no checksum, so a later format that damage could explain needs its second copy."""
    query = "SELECT * FROM pragma_user_version, pragma_application_id"  # one snapshot, also during a write
    format_version, second_copy = map(int, connection.execute(query).fetchall()[0])
    known_versions = range(1, ARCHIVE_FORMAT_VERSION + 1)
    if (format_version, second_copy) in ((1, 5), (4, 5), (5, 4)):  # one flipped bit gives a known format
        raise sqlite3.DatabaseError(f"its header has {format_version=}, but application_id={second_copy}")
    if format_version in (0, *known_versions, second_copy):
        return format_version
    if format_version >> 8 or any((format_version ^ known).bit_count() == 1 for known in known_versions):
        raise sqlite3.DatabaseError(f"its header has format_version={format_version}, which no release wrote")
    return format_version


def open_database(path: Path, read_only: bool) -> tuple[sqlite3.Connection, int]:
    """Return a connection in autocommit mode, and the format that the file had.

    A writer of an earlier format is in a transaction that has changed the schema. The caller fills the new
    tables and commits, so an interrupted migration changes nothing.
    """
    connection = _connect(path, read_only)
    try:
        connection.create_function("crc32", 1, zlib.crc32, deterministic=True)
        connection.execute("PRAGMA cache_size = -32768")
        format_version = _read_format_version(connection)
        _check_format_version(path, format_version)
        if format_version < (1 if read_only else 0):
            raise ArchiveFormatError(f"{path} has archive format {format_version}, so it is not an archive")
        if not read_only:
            connection.execute("PRAGMA journal_mode = WAL")
            connection.execute("PRAGMA synchronous = FULL")  # in WAL mode, NORMAL does not sync each commit
            connection.execute("PRAGMA journal_size_limit = 67108864")
            connection.execute("PRAGMA secure_delete = OFF")  # otherwise pruning writes each page again
        if read_only and format_version == 1:
            connection.executescript(_FORMAT_1_VIEWS)
        elif not read_only and format_version < SCHEMA_FORMAT_VERSION:
            changes = "".join([_FORMAT_1_SCHEMA, _FORMAT_2_CHANGES, "", _FORMAT_4_CHANGES][format_version:])
            connection.executescript(
                f"BEGIN IMMEDIATE; {changes} PRAGMA user_version = {SCHEMA_FORMAT_VERSION}; "
                f"PRAGMA application_id = {SCHEMA_FORMAT_VERSION};"
            )
    except BaseException:
        connection.close()
        raise
    return connection, format_version
