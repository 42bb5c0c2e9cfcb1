"""Queries on an archive's database, and the reporting of damage that they find."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.archive_schema import SCHEMA_FORMAT_VERSION, open_database
from fleetgrad.storage.cancellation import check_cancellation

_JSON_ENCODER = msgspec.json.Encoder(order="sorted")
_DAMAGE_ERROR_NAMES = (
    "SQLITE_ERROR",
    "SQLITE_IOERR_READ",
    "SQLITE_IOERR_SHORT_READ",
    "SQLITE_IOERR_CORRUPTFS",
)


class DamagedArchiveError(FleetgradError, sqlite3.DatabaseError):
    """The archive is wrong or unreadable. A failed write raises `sqlite3.OperationalError` instead."""


def encode_json(value: Any) -> str:
    """Return `value` as a text column, or as the argument of SQLite's `json_each`."""
    return _JSON_ENCODER.encode(value).decode()


def get_damage_report_path(archive_path: Path) -> Path:
    """A reader creates this file to make the archiver verify the archive at once."""
    return archive_path.with_name("damage-report")


def _is_caused_by_content(error: Exception) -> bool:
    # Invalid text has no error code, and a changed schema has the generic one.
    if isinstance(error, sqlite3.OperationalError):
        return getattr(error, "sqlite_errorname", "SQLITE_ERROR") in _DAMAGE_ERROR_NAMES
    return not isinstance(error, DamagedArchiveError | sqlite3.ProgrammingError)


@contextlib.contextmanager
def detect_damage() -> Iterator[None]:
    """Convert the errors that corrupt content causes into `DamagedArchiveError`."""
    try:
        yield
    except (sqlite3.DatabaseError, msgspec.DecodeError, UnicodeDecodeError) as error:
        if not _is_caused_by_content(error):
            raise
        raise DamagedArchiveError(f"the archive is unreadable: {error}") from error


class ArchiveDatabase:
    """Outside a transaction each statement has its own snapshot, so one statement must read both copies."""

    def __init__(self, path: Path, read_only: bool, reports_damage: bool) -> None:
        self._report_path = get_damage_report_path(path) if reports_damage else None
        try:
            self.connection, format_version = open_database(path, read_only)
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            self._raise_converted_error(error)
        self.has_indexes = format_version >= SCHEMA_FORMAT_VERSION or not read_only
        """False for a reader of an earlier format, which derives the indexes from the entries."""

    @contextlib.contextmanager
    def hold_transaction(self) -> Iterator[None]:
        """Give the reads of the context one snapshot of the database."""
        if self.connection.in_transaction:
            yield
            return
        with self.connection:
            self.connection.execute("BEGIN")
            yield

    def fetch_rows(self, statement: str, *parameters: Any) -> list[Any]:
        check_cancellation()
        # Fetching every row ends the read transaction, which would otherwise pin an old snapshot.
        try:
            return self.connection.execute(statement, parameters).fetchall()
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            self._raise_converted_error(error)

    def _raise_converted_error(self, error: Exception) -> NoReturn:
        if _is_caused_by_content(error):
            raise self.report_damage(str(error)) from error
        raise error

    def report_damage(self, description: str) -> DamagedArchiveError:
        """Return the error that the caller raises."""
        if self._report_path is not None:
            with contextlib.suppress(OSError):  # The daily verification finds the damage too.
                self._report_path.touch()
        return DamagedArchiveError(f"the archive is damaged: {description}")
