"""Opening the archive's SQLite database."""

import sqlite3
from pathlib import Path

from fleetgrad.errors import FleetgradError

ARCHIVE_FORMAT_VERSION = 1
IN_MEMORY = Path(":memory:")

_SCHEMA = f"""
BEGIN IMMEDIATE;
-- The log itself. Every other table can be rebuilt from it.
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
    agent_id INTEGER NOT NULL UNIQUE,
    name TEXT NOT NULL,
    public_key BLOB NOT NULL,
    labels_json TEXT NOT NULL,
    is_revoked INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX revoked_agents ON agents (agent_index) WHERE is_revoked;
-- The entry whose manifest decided each key. The primary key makes a second decision impossible.
CREATE TABLE decisions (
    agent_index INTEGER, sequence INTEGER, entry_index INTEGER NOT NULL, PRIMARY KEY (agent_index, sequence)
) WITHOUT ROWID;
PRAGMA user_version = {ARCHIVE_FORMAT_VERSION};
COMMIT;
"""


class ArchiveFormatError(FleetgradError):
    """The database is not an archive that this release can read."""


def open_database(path: Path, read_only: bool) -> sqlite3.Connection:
    """Return a connection in autocommit mode. A writer creates the schema in an empty database."""
    address = f"{path.resolve().as_uri()}?mode=ro" if read_only else str(path)
    connection = sqlite3.connect(address, uri=read_only, isolation_level=None, check_same_thread=False)
    try:
        connection.execute("PRAGMA cache_size = -32768")
        format_version = connection.execute("PRAGMA user_version").fetchone()[0]
        if format_version != ARCHIVE_FORMAT_VERSION and (format_version != 0 or read_only):
            raise ArchiveFormatError(
                f"{path} has archive format {format_version}; this release reads {ARCHIVE_FORMAT_VERSION}"
            )
        if not read_only:
            connection.execute("PRAGMA journal_mode = WAL")
            connection.execute("PRAGMA synchronous = FULL")  # in WAL mode, NORMAL does not sync each commit
            connection.execute("PRAGMA journal_size_limit = 67108864")
        if format_version == 0:
            connection.executescript(_SCHEMA)
    except BaseException:
        connection.close()
        raise
    return connection
