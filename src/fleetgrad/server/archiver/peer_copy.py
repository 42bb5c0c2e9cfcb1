"""Filling an empty disk with a copy of a peer's archive file, far faster than applying its entries."""

import asyncio
import contextlib
import logging
import os
import socket
import sqlite3
import threading
from collections import deque
from collections.abc import Sequence
from http import HTTPStatus
from pathlib import Path

import aiohttp
from aiohttp import web

from fleetgrad.server.archiver.client import (
    DOWNLOAD_TIMEOUT,
    FILE_PATH,
    STALL_TIMEOUT_SECONDS,
    ArchiverClient,
)
from fleetgrad.server.archiver.verification import receive_archive_file, remove_database
from fleetgrad.storage.archive import DamagedArchiveError
from fleetgrad.storage.archive_schema import ARCHIVE_FORMAT_VERSION

_FILE_TARGET = f"{FILE_PATH}?max_format_version={ARCHIVE_FORMAT_VERSION}"
"""A peer with a later format refuses the request."""
_FORWARDED_PARAMETER = "is_forwarded"
"""The forwarder reads in bursts, between which its window is zero. It times its own client instead."""
_CHUNK_BYTES = 4 << 20
_RETRY_SECONDS = 2.0
_MAX_ATTEMPT_COUNT = 300

logger = logging.getLogger(__name__)


def _set_stall_timeout(request: web.Request) -> None:
    """Only the kernel sees the receiver's progress: on a slow link, one write can wait for minutes."""
    if connection := request.get_extra_info("socket"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * STALL_TIMEOUT_SECONDS))


class ArchiveFileServer:
    """Streams the live database file, without a temporary copy and without stopping the writer.

    A checkpoint never copies pages beyond the snapshot of an open read transaction into the database file.
    So a transaction that starts right after a complete checkpoint keeps the file whole and unchanged.
    """

    def __init__(self, path: Path, write_lock: asyncio.Lock) -> None:
        self._path = path
        self._write_lock = write_lock
        self.is_blocked = threading.Event()
        """Set when a read transaction prevents a copy. The periodic verification then gives way."""
        # Never closed: closing any descriptor of the file would release this process's SQLite locks on it.
        self._descriptor = os.open(path, os.O_RDONLY)

    def _freeze_file(self, connection: sqlite3.Connection) -> bool:
        ((is_busy, _, _),) = connection.execute("PRAGMA wal_checkpoint(FULL)").fetchall()
        connection.execute("BEGIN")
        connection.execute("SELECT head_index FROM state").fetchall()
        return not is_busy

    async def handle_request(self, request: web.Request) -> web.StreamResponse:
        connection = sqlite3.connect(self._path, timeout=0.5, isolation_level=None, check_same_thread=False)
        with contextlib.closing(connection):
            async with self._write_lock:
                if not await asyncio.to_thread(self._freeze_file, connection):
                    self.is_blocked.set()
                    raise web.HTTPServiceUnavailable(text="a long read transaction blocks the checkpoint")
            [(format_version,)] = connection.execute("PRAGMA user_version").fetchall()
            if int(request.query.get("max_format_version", 0)) < format_version:
                raise web.HTTPNotAcceptable(text=f"the archive has {format_version=}")
            response = web.StreamResponse()
            response.content_length = file_bytes = os.fstat(self._descriptor).st_size
            await response.prepare(request)
            try:
                if _FORWARDED_PARAMETER not in request.query:
                    _set_stall_timeout(request)
                for offset in range(0, file_bytes, _CHUNK_BYTES):
                    chunk = await asyncio.to_thread(os.pread, self._descriptor, _CHUNK_BYTES, offset)
                    await response.write(chunk)
            except OSError as error:
                logger.warning("stopped sending the archive to %s: %r", request.remote, error)
                response.force_close()
            return response


async def forward_archive_file(
    session: aiohttp.ClientSession, archiver_url: str, request: web.Request
) -> web.StreamResponse:
    """Answer `request` with the archiver's file, for a client that cannot reach the archiver's port."""
    response = web.StreamResponse()
    try:
        async with session.get(
            f"{archiver_url}{_FILE_TARGET}&{_FORWARDED_PARAMETER}=1",
            timeout=DOWNLOAD_TIMEOUT,
            raise_for_status=True,
        ) as source:
            response.content_length = source.content_length
            await response.prepare(request)
            _set_stall_timeout(request)
            async for chunk in source.content.iter_any():
                await response.write(chunk)
    except (aiohttp.ClientError, OSError) as error:
        if not response.prepared:
            raise web.HTTPServiceUnavailable(text=f"the archiver cannot send its file: {error}") from error
        response.force_close()
    return response


async def _download_file(
    session: aiohttp.ClientSession, url: str, path: Path, defers_verification: bool
) -> None:
    async with session.get(url, timeout=DOWNLOAD_TIMEOUT, raise_for_status=True) as response:
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(receive_archive_file(path, defers_verification))
            async for chunk in response.content.iter_any():
                file.write(chunk)
            await asyncio.to_thread(stack.pop_all().close)  # the verification must not delay heartbeats


def _is_peer_busy(error: Exception) -> bool:
    """Waiting for a peer that verifies its archive is still far faster than applying its entries."""
    return isinstance(error, aiohttp.ClientResponseError) and error.status == HTTPStatus.SERVICE_UNAVAILABLE


async def copy_archive_from_peer(
    session: aiohttp.ClientSession,
    peers: Sequence[ArchiverClient],
    path: Path,
    min_head_index: int = 1,
    defers_verification: bool = False,
) -> None:
    """Create the absent archive at `path` from the first peer that delivers an intact one, if any does."""
    remove_database(path)
    statuses = await asyncio.gather(*(peer.fetch_status() for peer in peers))
    attempts = deque(
        (peer.url, status.head_index, 1)
        for peer, status in zip(peers, statuses, strict=True)
        if status
        and status.head_index >= min_head_index
        and not (status.has_later_format or status.is_damaged)
    )
    while attempts:
        url, head_index, attempt_count = attempts.popleft()
        if attempt_count == 1:
            logger.info("copying the archive of %s at head_index=%d", url, head_index)
        else:
            await asyncio.sleep(_RETRY_SECONDS / (len(attempts) + 1))
        try:
            await _download_file(session, url + _FILE_TARGET, path, defers_verification)
            return
        except (aiohttp.ClientError, OSError, sqlite3.OperationalError, DamagedArchiveError) as error:
            if _is_peer_busy(error) and attempt_count < _MAX_ATTEMPT_COUNT:
                attempts.append((url, head_index, attempt_count + 1))
            else:
                logger.warning("cannot copy the archive of %s: %s", url, error)
