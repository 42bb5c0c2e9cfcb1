"""Verifying a whole archive, at once or in steps. Reads verify only the rows that they use."""

import contextlib
import logging
import os
import threading
import zlib
from collections.abc import Iterator
from concurrent.futures import wait
from pathlib import Path
from typing import BinaryIO

from fleetgrad.coordinator.entries import ChainError
from fleetgrad.process_pool import ProcessPool, ProcessPoolError
from fleetgrad.server.archiver.derived_tables import find_any_mismatch, verify_recent_rows
from fleetgrad.server.files import sync_path
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import DamagedArchiveError, detect_damage, get_damage_report_path
from fleetgrad.storage.cancellation import CANCELLATION, QueryCancelledError

_LARGE_ARCHIVE_BYTES = 30_000_000
_INSTRUCTIONS_PER_CANCELLATION_CHECK = 10_000
_SCRUB_STEP_BYTES = 4 << 20
_SCRUB_STEP_ENTRY_COUNT = 1024
_SCRUB_BATCH_ENTRY_COUNT = 4
_CHILD_NICENESS = 10
"""On a busy core, the child gets a tenth of the time. Its read transaction lets the write-ahead log grow."""
_CHILD_TIMEOUT_SECONDS = 6 * 3600.0
_CANCELLATION_POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


def is_large_archive(path: Path) -> bool:
    """Such an archive is verified completely only after the replica serves. Each read verifies its rows."""
    return path.stat().st_size >= _LARGE_ARCHIVE_BYTES


def _find_damage(archive: Archive, is_complete: bool) -> str:
    try:
        table = ""
        if archive.head_index:
            verify_recent_rows(archive)
        if is_complete:
            ((result,),) = archive.connection.execute("PRAGMA integrity_check(1)").fetchall()
            if result != "ok":
                return f"SQLite reports: {result}"
            table = find_any_mismatch(archive) if archive.head_index else ""
    except (ChainError, ValueError, TypeError, LookupError, zlib.error) as error:  # decoding changed rows
        return f"{type(error).__name__}: {error}"
    return table and f"table={table} contradicts the entries"


def verify_archive(path: Path, is_complete: bool = True, is_cancelled: threading.Event | None = None) -> None:
    """Check one snapshot of the archive. Raises `DamagedArchiveError`.

    Args:
        is_complete: Check the file's structure, the hash chain and all derived tables, which finds whatever
            a read can find. If False, check only what the next commits depend on.
        is_cancelled: Ends the check with `sqlite3.OperationalError` in a long statement, and with
            `QueryCancelledError` between short ones.
    """
    with (
        detect_damage(),
        contextlib.closing(Archive(path, read_only=True)) as archive,
        contextlib.ExitStack() as stack,
    ):
        if is_cancelled:
            stack.callback(CANCELLATION.reset, CANCELLATION.set(is_cancelled))
            archive.connection.set_progress_handler(is_cancelled.is_set, _INSTRUCTIONS_PER_CANCELLATION_CHECK)
        archive.connection.execute("BEGIN")
        archive.refresh_state()
        if damage := _find_damage(archive, is_complete):
            raise DamagedArchiveError(f"the archive {path} is damaged: {damage}")


def _lower_priority() -> None:
    os.nice(_CHILD_NICENESS)


def _is_child_stopped(pid: int) -> bool:
    try:
        return os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT) is not None
    except ChildProcessError:  # it has exited
        return False


def verify_archive_in_background(path: Path, is_cancelled: threading.Event) -> None:
    """Like a complete `verify_archive`, but a child process at a low priority checks a large archive.

    In a thread, the check would hold the GIL for minutes, which the archiver needs for each new entry.
    The caller handles no damage report meanwhile, so a report or a stopped child also cancels the check.
    """
    if is_large_archive(path):
        try:
            pool = ProcessPool(1, _CHILD_TIMEOUT_SECONDS, _lower_priority)
            with contextlib.closing(pool):
                result = pool.submit_call(verify_archive, path)
                [child], report_path = pool.list_processes(), get_damage_report_path(path)
                while not wait([result], _CANCELLATION_POLL_SECONDS).done:
                    if is_cancelled.is_set() or report_path.exists() or _is_child_stopped(child.pid):
                        raise QueryCancelledError
                return result.result()
        except ProcessPoolError as error:
            logger.warning("verifying the archive without a child process: %s", error)
    return verify_archive(path, True, is_cancelled)


def scrub_entries(path: Path, first_index: int) -> int:
    """Check a bounded part of the hash chain from `first_index` on. Raises `DamagedArchiveError`.

    Each process reads an entry about once and then uses its caches, so no request may ever read it again.

    Returns:
        The `first_index` of the next step, which is 0 after the head.
    """
    with detect_damage(), contextlib.closing(Archive(path, read_only=True)) as archive:
        archive.connection.execute("BEGIN")
        archive.refresh_state()
        index = max(first_index, archive.first_index)
        end_index, byte_count = index + _SCRUB_STEP_ENTRY_COUNT, 0
        while entries := archive.read_entries(index, _SCRUB_BATCH_ENTRY_COUNT):
            index, byte_count = index + len(entries), byte_count + sum(map(len, entries))
            if index >= end_index or byte_count >= _SCRUB_STEP_BYTES:
                break
        return index if index <= archive.head_index else 0


def remove_database(path: Path) -> None:
    """Also remove its write-ahead log, which SQLite would apply to the next file of that name."""
    for suffix in ("-wal", "-shm", ""):
        path.with_name(path.name + suffix).unlink(missing_ok=True)


@contextlib.contextmanager
def receive_archive_file(path: Path, defers_verification: bool = False) -> Iterator[BinaryIO]:
    """Yield a file for a copy of an archive, which becomes the absent `path` if it is intact."""
    staging_path = path.with_name(f"{path.name}.partial")
    remove_database(staging_path)
    try:
        staging_path.touch(0o600)
        with staging_path.open("wb") as file:
            yield file
        verify_archive(staging_path, not (defers_verification and is_large_archive(staging_path)))
        sync_path(staging_path)
        staging_path.rename(path)
        sync_path(path.parent)
    finally:
        remove_database(staging_path)
