"""Detecting a damaged archive."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import ChainError, decode_entry, hash_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.storage.archive import Archive

BATCH_ENTRY_COUNT = 64


class DamagedArchiveError(FleetgradError):
    """The archive's content is wrong. A full or failing disk raises `sqlite3.OperationalError` instead."""


@contextlib.contextmanager
def detect_damage() -> Iterator[None]:
    """Convert the errors that corrupt content causes into `DamagedArchiveError`."""
    try:
        yield
    except sqlite3.OperationalError:
        raise
    except (sqlite3.DatabaseError, msgspec.DecodeError, UnicodeDecodeError) as error:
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


def verify_archive(path: Path) -> None:
    """Check the database's structure and the whole hash chain. Raises `DamagedArchiveError`."""
    with detect_damage(), contextlib.closing(Archive(path, read_only=True)) as archive:
        ((result,),) = archive.connection.execute("PRAGMA quick_check(1)").fetchall()
        if result != "ok":
            raise DamagedArchiveError(f"the archive fails SQLite's check: {result}")
        for first_index in range(1, archive.head_index + 1, BATCH_ENTRY_COUNT):
            read_verified_entries(archive, first_index)
