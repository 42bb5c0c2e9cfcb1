"""`python -m fleetgrad.server.archiver --config FILE`, started by the supervisor."""

import asyncio
import contextlib
import logging
import os
import shutil
import signal
import sqlite3
import threading
import time
from pathlib import Path
from typing import NoReturn

import aiohttp
import uvloop

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.errors import FleetgradError
from fleetgrad.server.archiver.client import DAMAGED_ARCHIVE_EXIT_CODE, get_replacement_path
from fleetgrad.server.archiver.initial_log import download_initial_archive
from fleetgrad.server.archiver.key_copy import KeyCopier
from fleetgrad.server.archiver.maintenance import maintain_etcd
from fleetgrad.server.archiver.peer_copy import copy_archive_from_peer
from fleetgrad.server.archiver.retention import complete_repository, prune_archive
from fleetgrad.server.archiver.service import Archiver, BlockedArchiveError, OutdatedArchiveError
from fleetgrad.server.archiver.sources import find_source_peers
from fleetgrad.server.archiver.upload import UploadService
from fleetgrad.server.archiver.verification import (
    is_large_archive,
    scrub_entries,
    verify_archive,
    verify_archive_in_background,
)
from fleetgrad.server.connections import create_session, serve_internal_routes
from fleetgrad.server.files import sync_path
from fleetgrad.server.heartbeat import Heartbeat, send_heartbeats
from fleetgrad.server.runtime import configure_logging, create_argument_parser
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import DamagedArchiveError, detect_damage, get_damage_report_path
from fleetgrad.storage.archive_schema import lacks_checksums
from fleetgrad.storage.cancellation import QueryCancelledError

_LARGE_ARCHIVE_DELAY_SECONDS = 30.0
_VERIFICATION_INTERVAL_SECONDS = 86_400.0
_SCRUB_INTERVAL_SECONDS = 10.0
_REPORT_POLL_SECONDS = 0.25
_PEER_WAIT_SECONDS = 5.0
"""For how long a damaged archive stays out of use while no peer has an intact one. They may be starting."""
_MAX_COPY_RETRY_SECONDS = 15.0
_DOWNLOAD_RETRY_SECONDS = 1.0
_VERIFICATION_IDLE_RATIO = 10
"""After a failed verification, the next one waits for this multiple of its duration."""

logger = logging.getLogger(__name__)


def _get_config_path() -> Path:
    return Path(create_argument_parser(__doc__).parse_args().config)


class _Scrubber:
    """Reads the entries in a cycle, so that damage to one is found long before the daily verification."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._next_index = 0
        self._due_time = time.monotonic() + _SCRUB_INTERVAL_SECONDS

    async def find_damage(self) -> bool:
        """Run one step if it is due."""
        if time.monotonic() < self._due_time:
            return False
        try:
            self._next_index = await asyncio.to_thread(scrub_entries, self._path, self._next_index)
        except DamagedArchiveError as error:
            logger.warning("the scrub failed, so the archive is verified: %s", error)
            return True
        except sqlite3.OperationalError as error:
            logger.warning("cannot scrub the archive from index=%d: %s", self._next_index, error)
        finally:
            self._due_time = time.monotonic() + _SCRUB_INTERVAL_SECONDS
        return False


async def _verify_periodically(
    path: Path, first_delay_seconds: float, blocks_copy: threading.Event
) -> NoReturn:
    """Also verify when a reader or the scrub reports damage.

    The report alone does not discard the archive: a defect in the readers would discard every copy.
    """
    report_path, due_time = get_damage_report_path(path), time.monotonic() + first_delay_seconds
    scrubber = _Scrubber(path)
    while True:
        await asyncio.sleep(_REPORT_POLL_SECONDS)
        if is_reported := report_path.exists():
            logger.warning("a reader found a damaged row; verifying the archive")
            report_path.unlink()
        elif not (is_reported := await scrubber.find_damage()) and time.monotonic() < due_time:
            continue
        blocks_copy.clear()
        try:
            if is_reported:
                await asyncio.to_thread(verify_archive, path)
            else:
                await asyncio.to_thread(verify_archive_in_background, path, blocks_copy)
            due_time = time.monotonic() + _VERIFICATION_INTERVAL_SECONDS
        except (sqlite3.OperationalError, QueryCancelledError) as error:
            if isinstance(error, sqlite3.Error) and error.sqlite_errorcode != sqlite3.SQLITE_INTERRUPT:
                raise
            due_time = time.monotonic() + _LARGE_ARCHIVE_DELAY_SECONDS


def _get_first_cause(error: BaseException) -> BaseException:
    return _get_first_cause(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


async def _wait_until_intact(path: Path) -> None:
    """A read error looks like damage, but can end."""
    duration_seconds = 0.0
    while True:
        await asyncio.sleep(_PEER_WAIT_SECONDS + _VERIFICATION_IDLE_RATIO * duration_seconds)
        start_time = time.monotonic()
        with contextlib.suppress(FleetgradError, sqlite3.Error, OSError):
            return await asyncio.to_thread(verify_archive, path)
        duration_seconds = time.monotonic() - start_time


async def _serve_archive(config: ReplicaConfig, archiver: Archiver) -> None:
    uploads, keys = UploadService(config, archiver), KeyCopier(archiver, _get_config_path())
    routes = archiver.list_routes() + uploads.list_routes() + keys.list_routes()
    async with (
        serve_internal_routes(config, config.address.archiver_port, routes),
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(archiver.watch_log())
        tasks.create_task(archiver.follow_log())
        tasks.create_task(maintain_etcd(config, archiver))
        tasks.create_task(uploads.run_uploads())
        tasks.create_task(keys.copy_keys())
        tasks.create_task(prune_archive(config, archiver))
        tasks.create_task(complete_repository(config, archiver))


async def _serve_damaged_archive(config: ReplicaConfig, archiver: Archiver) -> None:
    """Every read verifies its rows, so the replica can still serve what the damage has not affected."""
    try:
        await archiver.mark_damaged()
        await _serve_archive(config, archiver)
    except* DamagedArchiveError as errors:
        logger.error("cannot use the damaged archive: %s", _get_first_cause(errors))


def _open_archive(path: Path) -> Archive:
    """Shrink a file that is mostly free, as after the first pruning of a long history. SQLite never does."""
    archive = Archive(path)
    with detect_damage(), contextlib.suppress(sqlite3.OperationalError):  # a full disk changes nothing
        statement = "SELECT 2 * freelist_count > page_count FROM pragma_freelist_count, pragma_page_count"
        if is_large_archive(path) and archive.connection.execute(statement).fetchall() == [(1,)]:
            archive.connection.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")
    return archive


class _ArchiverProcess:
    def __init__(self, config: ReplicaConfig, session: aiohttp.ClientSession) -> None:
        self._config = config
        self._session = session
        self._archiver: Archiver | None = None
        self._has_reliable_checksums = True
        self._is_outdated = False
        self._problem = ""

    def create_heartbeat(self) -> Heartbeat | None:
        return None if self._archiver and self._archiver.is_blocked else Heartbeat(problem=self._problem)

    async def run_until_repaired(self) -> int:
        """Return the exit code once a damaged archive is intact again, or a peer's copy can replace it."""
        path = self._config.archive_path
        shutil.rmtree(get_replacement_path(self._config).parent, ignore_errors=True)
        path.parent.mkdir(parents=True, exist_ok=True)
        sync_path(self._config.data_path)
        await self._obtain_archive()
        try:
            await self._serve_intact_archive()
        except* DamagedArchiveError as errors:
            self._is_outdated = errors.split(OutdatedArchiveError)[1] is None
            is_blocked = errors.subgroup(BlockedArchiveError) is not None
            self._problem = f"{_get_first_cause(errors)}; it is kept until a peer delivers an intact copy"
        logger.error("%s", self._problem)
        replacement = asyncio.create_task(self._wait_for_replacement())
        if not is_blocked:
            verification = asyncio.create_task(_wait_until_intact(path))
            await asyncio.wait([replacement, verification], return_when=asyncio.FIRST_COMPLETED)
            if not replacement.done():
                await verification
                logger.warning("the archive passes its verification again; restarting the archiver")
                return 0
        await replacement
        return DAMAGED_ARCHIVE_EXIT_CODE

    async def _obtain_archive(self) -> None:
        """If the archive is still absent afterwards, it starts empty until a peer has entries."""
        config, path = self._config, self._config.archive_path
        while not path.exists():
            peers = await find_source_peers(config, self._session, None)
            await copy_archive_from_peer(self._session, peers, path, defers_verification=True)
            try:
                if not path.exists():
                    await asyncio.to_thread(download_initial_archive, config)
                break
            except FleetgradError as error:
                self._problem = f"the archive is missing, and no peer has one: {error}"
                await asyncio.sleep(_DOWNLOAD_RETRY_SECONDS)
        self._problem = ""

    async def _serve_intact_archive(self) -> None:
        path = self._config.archive_path
        # A migration derives the checksums from the rows, so until a verification they prove nothing.
        is_migrated = await asyncio.to_thread(lacks_checksums, path)
        self._has_reliable_checksums = not is_migrated
        self._archiver = Archiver(self._config, self._session, await asyncio.to_thread(_open_archive, path))
        is_complete = is_migrated or not is_large_archive(path)
        await asyncio.to_thread(verify_archive, path, is_complete)
        self._has_reliable_checksums = True
        delay_seconds = _VERIFICATION_INTERVAL_SECONDS if is_complete else _LARGE_ARCHIVE_DELAY_SECONDS
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_serve_archive(self._config, self._archiver))
            tasks.create_task(
                _verify_periodically(path, delay_seconds, self._archiver.file_server.is_blocked)
            )

    async def _wait_for_replacement(self) -> None:
        """A copy must pass the check that this archive failed, so a cause that all share discards none."""
        path = get_replacement_path(self._config)
        path.parent.mkdir(parents=True)
        min_head_index = max(self._archiver.status.head_index if self._archiver else 0, 1)
        usable_archiver = self._archiver if self._has_reliable_checksums else None
        resume_time, retry_seconds = time.monotonic() + _PEER_WAIT_SECONDS, 0.25
        service: asyncio.Task[None] | None = None
        async with asyncio.TaskGroup() as tasks:
            while True:
                start_time = time.monotonic()
                membership = self._archiver.status.membership if self._archiver else None
                peers = await find_source_peers(self._config, self._session, membership)
                await copy_archive_from_peer(self._session, peers, path, min_head_index, self._is_outdated)
                if path.exists():
                    break
                if usable_archiver and (not service or service.done()) and time.monotonic() > resume_time:
                    service = tasks.create_task(_serve_damaged_archive(self._config, usable_archiver))
                await asyncio.sleep(retry_seconds + time.monotonic() - start_time)
                retry_seconds = min(1.5 * retry_seconds, _MAX_COPY_RETRY_SECONDS)
            if service:
                service.cancel()


async def _run_until_failure(config: ReplicaConfig) -> NoReturn:
    """Exit without joining the verification thread. Every write is a transaction, so any exit is safe."""
    try:
        async with create_session(config) as session, asyncio.TaskGroup() as tasks:
            process = _ArchiverProcess(config, session)
            tasks.create_task(send_heartbeats(process.create_heartbeat))
            os._exit(await process.run_until_repaired())
    except* Exception:
        logger.exception("the archiver failed")
    os._exit(1)


def main() -> None:
    config = load_replica_config(_get_config_path())
    configure_logging(config.name, "archiver")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    uvloop.run(_run_until_failure(config))


if __name__ == "__main__":
    main()
