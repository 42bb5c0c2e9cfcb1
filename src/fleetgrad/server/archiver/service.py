"""The only writer of a replica's archive. It follows the commit log, and repairs gaps from peers."""

import asyncio
import bisect
import contextlib
import itertools
import logging
import math
import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.archiver.client import (
    ENTRIES_PATH,
    FILE_PATH,
    STATUS_PATH,
    ArchiverClient,
    ArchiveStatus,
    create_peer_clients,
)
from fleetgrad.server.archiver.peer_copy import ArchiveFileServer
from fleetgrad.server.archiver.sources import find_source_peers
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.connections import create_document_response, create_local_etcd_client
from fleetgrad.server.pacing import extend_if_starved
from fleetgrad.server.replica_history import create_replica_history
from fleetgrad.server.timeline import log_phase
from fleetgrad.storage.archive import Archive, ChainError
from fleetgrad.storage.archive_database import DamagedArchiveError, detect_damage
from fleetgrad.storage.archive_schema import get_format_version
from fleetgrad.storage.commit_log import MAX_ENTRY_BYTES, CommitLog, CorruptLogError, EtcdError, TrimmedError
from fleetgrad.storage.snapshot import PrunedHistoryError

Result = TypeVar("Result")

_BATCH_ENTRY_COUNT = 64
_BATCH_BYTES = 2 * MAX_ENTRY_BYTES
"""Bounds a response to a peer."""
_TRANSACTION_BYTES = MAX_ENTRY_BYTES * 3 // 8
_POLL_SECONDS = 0.25
_EARLY_NOTIFICATION_SECONDS = 0.02
_MIN_RETRY_SECONDS = 1.0
_MAX_RETRY_SECONDS = 30.0
_SLOW_ACCESS_SECONDS = 60.0

logger = logging.getLogger(__name__)


def _split_entries(entries: list[bytes]) -> Iterator[list[bytes]]:
    """Readers see a transaction only at its end, so each large entry gets its own."""
    batch, byte_count = [], 0
    for number, entry in enumerate(entries, 1):
        batch.append(entry)
        byte_count += len(entry)
        if byte_count >= _TRANSACTION_BYTES or number == len(entries):
            yield batch
            batch, byte_count = [], 0


class BlockedArchiveError(DamagedArchiveError):
    """The archive cannot take the next entry, for a cause that no verification finds."""


class OutdatedArchiveError(BlockedArchiveError):
    """The peers have pruned the entries that this archive needs next, so a peer's copy replaces it."""


class Archiver:
    def __init__(self, config: ReplicaConfig, session: aiohttp.ClientSession, archive: Archive) -> None:
        self.log = CommitLog(create_local_etcd_client(config, session))
        self._session = session
        self.status = ArchiveStatus(
            archive.head_index,
            archive.head_hash,
            0,
            config.archive_path.stat().st_ino,
            format_version=get_format_version(archive.state.log_format if archive.head_index else 1),
            first_index=archive.first_index,
            membership=archive.state.membership if archive.head_index else None,
        )
        self.state = archive.entries.state
        self.on_append: Callable[[], None] = lambda: None
        self._access_start_time = math.inf
        self._config = config
        self._rejected_index = 0
        self._retry_seconds = _MIN_RETRY_SECONDS
        self._archive = archive
        archive.entries.history.source = history = create_replica_history(config)
        self._history_reader = ArchiveReader(config.archive_path, history)
        self._archive_lock = asyncio.Lock()
        self._executor = ThreadPoolExecutor(1, "archive")
        """A cancelled call releases the lock, but still uses the connection."""
        self.file_server = ArchiveFileServer(config.archive_path, self._archive_lock)
        self._head_changed = asyncio.Event()
        self._damage: DamagedArchiveError | None = None

    @property
    def config(self) -> ReplicaConfig:
        return self._config.apply_membership(self.status.membership)

    @property
    def peers(self) -> list[ArchiverClient]:
        return create_peer_clients(self.config, self._session)

    @property
    def is_blocked(self) -> bool:
        """True while one read or write of the archive takes unusually long."""
        return time.monotonic() - self._access_start_time > _SLOW_ACCESS_SECONDS

    async def mark_damaged(self) -> None:
        """Prepare to follow the log again after a cancellation, which may have interrupted an append."""
        await self._append_entries([])
        self.status = replace(self.status, is_damaged=True)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(STATUS_PATH, self._handle_status),
            web.get(FILE_PATH, self.file_server.handle_request),
            web.get(ENTRIES_PATH + "/{first_index:[1-9][0-9]{0,17}}", self._handle_entries),
        ]

    async def _handle_status(self, _: web.Request) -> web.Response:
        return create_document_response(self.status)

    async def _handle_entries(self, request: web.Request) -> web.Response:
        first_index = int(request.match_info["first_index"])
        try:
            if first_index < self.status.first_index:
                entries = await self._history_reader.run_query(
                    Archive.read_entries, first_index, _BATCH_ENTRY_COUNT
                )
            else:
                entries = await self._use_archive(
                    lambda: self._archive.read_entries(first_index, _BATCH_ENTRY_COUNT)
                )
        except PrunedHistoryError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        except DamagedArchiveError as error:
            self._damage = error
            raise web.HTTPInternalServerError(text=str(error)) from error
        entry_count = bisect.bisect(list(itertools.accumulate(map(len, entries))), _BATCH_BYTES)
        return create_document_response(entries[: max(entry_count, 1)])

    async def _use_archive(self, function: Callable[[], Result]) -> Result:
        """Run `function` in a thread, so that a slow disk does not delay status requests."""
        async with self._archive_lock:
            self._access_start_time = time.monotonic()
            try:
                with detect_damage():
                    return await asyncio.wrap_future(self._executor.submit(function))
            finally:
                self._access_start_time = math.inf

    async def change_archive(self, function: Callable[[Archive], Result]) -> Result:
        """Run a transaction that adds no entry."""
        result, first_index = await self._use_archive(
            lambda: (function(self._archive), self._archive.first_index)
        )
        self.status = replace(self.status, first_index=first_index)
        return result

    async def watch_log(self) -> NoReturn:
        """Wake `follow_log` at each append. Polling alone would be correct, but slower."""
        while True:
            with contextlib.suppress(EtcdError):
                async for _ in self.log.watch_head():
                    self._head_changed.set()
            await asyncio.sleep(_POLL_SECONDS)

    async def follow_log(self) -> NoReturn:
        """Apply committed entries forever. Raises `DamagedArchiveError`."""
        retry_seconds = math.inf
        while self._damage is None or self.status.is_damaged:
            is_notified, head_index = self._head_changed.is_set(), self.status.head_index
            self._head_changed.clear()
            try:
                await self._catch_up()
            except ChainError as error:
                await self._handle_rejection(error)
            except PrunedHistoryError as error:
                self._report_error(
                    f"cannot apply the rollback at index={self.status.head_index + 1}: {error}"
                )
                await asyncio.sleep(_MIN_RETRY_SECONDS)
            except sqlite3.OperationalError as error:
                if (
                    error.sqlite_errorcode == sqlite3.SQLITE_READONLY
                ):  # no read checks the header's write version
                    raise BlockedArchiveError(f"the archive is not writable: {error}") from error
                self._report_error(
                    f"cannot write the archive at head_index={self.status.head_index}: {error}"
                )
                await asyncio.sleep(_MIN_RETRY_SECONDS)
            if self.status.head_index > head_index:
                retry_seconds = math.inf
            else:  # On a busy machine, etcd's notification of a write can precede the write's visibility.
                retry_seconds = _EARLY_NOTIFICATION_SECONDS if is_notified else 2 * retry_seconds
            with contextlib.suppress(TimeoutError):
                # Python 3.11's `wait_for` can lose a cancellation.
                async with asyncio.timeout(min(retry_seconds, extend_if_starved(_POLL_SECONDS))):
                    await self._head_changed.wait()
        raise self._damage

    def _report_error(self, message: str) -> None:
        logger.error("%s", message)
        self.status = replace(self.status, error=message)

    async def _catch_up(self) -> None:
        try:
            await self._copy_from_log()
        except (EtcdError, TrimmedError) as error:
            self.status = replace(self.status, error=f"cannot read the log: {error}")
            if isinstance(error, CorruptLogError):
                self.status = replace(self.status, corrupt_read_time=time.monotonic())
            await self._copy_from_peers()
        else:
            self.status = replace(self.status, error="")

    async def _handle_rejection(self, error: ChainError) -> None:
        """Raise `DamagedArchiveError` if this archive is at fault. Otherwise stop before the entry.

        Skipping it would fork the state: a newer release may have written and applied it. One peer that has
        applied it proves nothing, since the entry may come from that peer's damaged archive.
        """
        index = self.status.head_index + 1
        self._report_error(
            f"cannot apply the entry at index={index}: {error}; upgrade this replica if a newer release "
            "wrote it, otherwise restore the cluster from an archive (docs/recovery.md)"
        )
        statuses = await asyncio.gather(*(peer.fetch_status() for peer in self.peers))
        applied_count = sum(bool(s and s.head_index >= index and not s.has_later_format) for s in statuses)
        if applied_count >= self.config.majority_count:
            raise BlockedArchiveError(f"a majority of archives applied what this one rejects: {error}")
        if self._rejected_index != index:
            self._rejected_index, self._retry_seconds = index, _MIN_RETRY_SECONDS
            await asyncio.to_thread(verify_archive, self._config.archive_path)
        await asyncio.sleep(self._retry_seconds)
        self._retry_seconds = min(2 * self._retry_seconds, _MAX_RETRY_SECONDS)

    async def _copy_from_log(self) -> None:
        while entries := await self.log.read_entries(self.status.head_index + 1, _BATCH_ENTRY_COUNT):
            for batch in _split_entries(entries):
                await self._append_entries(batch)
        self._record_trim_index((await self.log.read_bounds()).trim_index)

    def _record_trim_index(self, trim_index: int) -> None:
        self.status = replace(self.status, trim_index=max(self.status.trim_index, trim_index))

    async def _copy_from_peers(self) -> None:
        """Archives hold only committed entries, so any peer is a safe source, with or without a quorum."""
        peers = await find_source_peers(self._config, self._session, self.status.membership)
        statuses = await asyncio.gather(*(peer.fetch_status() for peer in peers))
        first_indexes = [s.first_index for s in statuses if s and s.head_index > self.status.head_index]
        if min(first_indexes, default=1) > self.status.head_index + 1:
            raise OutdatedArchiveError(
                f"the archive ends at index={self.status.head_index}, and the peers have pruned the rounds "
                f"before index={min(first_indexes)}"
            )
        for peer, status in zip(peers, statuses, strict=True):
            if status is None:
                continue
            self._record_trim_index(status.trim_index)
            while status.first_index - 1 <= self.status.head_index < status.head_index:
                entries = await peer.fetch_entries(self.status.head_index + 1)
                if not entries:
                    break
                await self._append_entries(entries)

    def _write_entries(self, entries: Sequence[bytes]) -> None:
        with log_phase("write_archive", -1, entry_bytes=sum(map(len, entries))) as fields:
            self._archive.append_entries(entries)
            if state := self._archive.entries.state:
                fields["round_index"] = state.round_index - 1

    async def _append_entries(self, entries: Sequence[bytes]) -> None:
        """Apply `entries` up to the first invalid one, for which `ChainError` is raised."""
        try:
            await self._use_archive(lambda: self._write_entries(entries))
        except (sqlite3.OperationalError, PrunedHistoryError):
            raise
        except Exception as error:  # An invalid entry can fail in any decoder or table constraint.
            if len(entries) == 1:
                if isinstance(error, MemoryError):  # it says nothing about the entry
                    raise
                raise ChainError(str(error)) from error
            for entry in entries:
                await self._append_entries([entry])
        self.status = replace(
            self.status, head_index=self._archive.head_index, head_hash=self._archive.head_hash
        )
        self.state = self._archive.entries.state
        if self.state:
            format_version = get_format_version(self.state.log_format)
            self.status = replace(
                self.status, membership=self.state.membership, format_version=format_version
            )
        self.on_append()
