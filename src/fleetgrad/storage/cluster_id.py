"""The ID of a cluster: the random `commit_id` of the genesis or restore entry with which it began.

So every archive names its cluster, including those of releases that stored no ID.
"""

import contextlib
import sqlite3
from pathlib import Path

from fleetgrad.coordinator.entries import Entry, Genesis, Rollback, decode_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.storage.archive import Archive

_READ_ERRORS = (FleetgradError, sqlite3.Error, ValueError, TypeError)


def _begins_cluster(entry: Entry) -> bool:
    return entry.is_restore or isinstance(entry.body, Genesis)


def read_cluster_id(archive_path: Path) -> str:
    """Return an empty string if the archive is absent, empty or unreadable."""
    with (
        contextlib.suppress(*_READ_ERRORS),
        contextlib.closing(Archive(archive_path, read_only=True)) as archive,
    ):
        if archive.head_index:
            return next(
                filter(_begins_cluster, archive.iterate_admin_entries(Genesis, Rollback))
            ).commit_id.hex()
    return ""


def read_initial_cluster_id(archive_path: Path) -> str:
    """Return the ID if the file, without its write-ahead log, is a cluster's initial archive, or else ""."""
    address = f"{archive_path.resolve().as_uri()}?mode=ro&immutable=1"
    with (
        contextlib.suppress(*_READ_ERRORS),
        contextlib.closing(sqlite3.connect(address, uri=True)) as connection,
    ):
        [(data,)] = connection.execute("SELECT data FROM entries ORDER BY entry_index DESC LIMIT 1")
        if _begins_cluster(entry := decode_entry(data)):
            return entry.commit_id.hex()
    return ""
