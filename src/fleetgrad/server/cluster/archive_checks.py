"""Detecting a damaged archive."""

import contextlib
import sqlite3
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import ChainError, decode_entry, hash_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.server.cluster.archive_tables import find_any_mismatch, find_recent_mismatch
from fleetgrad.storage.archive import Archive

BATCH_ENTRY_COUNT = 64


class DamagedArchiveError(FleetgradError):
    """The archive's content is wrong. A full or failing disk raises `sqlite3.OperationalError` instead."""


@contextlib.contextmanager
def detect_damage() -> Iterator[None]:
    """Convert the errors that corrupt content causes into `DamagedArchiveError`."""
    try:
        yield
    except (sqlite3.DatabaseError, msgspec.DecodeError, UnicodeDecodeError) as error:
        # Invalid text has no error code, and a changed schema has the generic one.
        error_code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
        if isinstance(error, sqlite3.OperationalError) and error_code != sqlite3.SQLITE_ERROR:
            raise
        raise DamagedArchiveError(f"the archive is unreadable: {error}") from error


def read_verified_entries(archive: Archive, first_index: int) -> list[bytes]:
    """Return one batch of entries, each verified against the hash in its successor or in the state."""
    entry_count = min(BATCH_ENTRY_COUNT, archive.head_index - first_index + 1)
    if entry_count <= 0:
        return []
    stored_count = min(entry_count + 1, archive.head_index - first_index + 1)
    entries = archive.read_entries(first_index, stored_count)
    try:
        expected_hashes = [decode_entry(entry).parent_hash for entry in entries[1:]] + [archive.head_hash]
    except ChainError as error:
        raise DamagedArchiveError(f"after first_index={first_index}: {error}") from error
    hashes = [hash_entry(entry) for entry in entries[:entry_count]]
    if len(entries) != stored_count or hashes != expected_hashes[:entry_count]:
        raise DamagedArchiveError(f"the hash chain is broken in the batch at first_index={first_index}")
    return entries[:entry_count]


def _iterate_verified_entries(archive: Archive) -> Iterator[bytes]:
    for first_index in range(1, archive.head_index + 1, BATCH_ENTRY_COUNT):
        yield from read_verified_entries(archive, first_index)


def _find_damage(archive: Archive, is_complete: bool) -> str:
    if is_complete:
        ((result,),) = archive.connection.execute("PRAGMA quick_check(1)").fetchall()
        if result != "ok":
            return f"SQLite reports: {result}"
    if archive.head_index == 0:
        return "it has entries but no state" if archive.read_entries(1, 1) else ""
    try:
        read_verified_entries(archive, archive.head_index)
        table = find_recent_mismatch(archive)
        if is_complete and not table:
            table = find_any_mismatch(archive, _iterate_verified_entries(archive))
    except (ChainError, ValueError, TypeError, LookupError, zlib.error) as error:  # decoding changed rows
        return f"{type(error).__name__}: {error}"
    return table and f"table={table} contradicts the entries"


def verify_archive(path: Path, is_complete: bool = True) -> None:
    """Check one snapshot of the archive. Raises `DamagedArchiveError`.

    Args:
        is_complete: Check the file's structure, the hash chain and all derived tables. If False, check only
            what the next commits depend on.
    """
    with detect_damage(), contextlib.closing(Archive(path, read_only=True)) as archive:
        archive.connection.execute("BEGIN")
        archive.refresh()
        if damage := _find_damage(archive, is_complete):
            raise DamagedArchiveError(f"the archive {path} is damaged: {damage}")
