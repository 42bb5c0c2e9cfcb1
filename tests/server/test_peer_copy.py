"""A replica sends its archive file only to a peer that can read its format. A busy one delays no copy."""

import asyncio
import contextlib
import socket
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import ClientSession, test_utils, web

from fleetgrad.server.archiver import peer_copy
from fleetgrad.server.archiver.client import FILE_PATH, ArchiveStatus
from fleetgrad.server.archiver.peer_copy import ArchiveFileServer, copy_archive_from_peer
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import ARCHIVE_FORMAT_VERSION, raise_format_version


@pytest.mark.parametrize(
    ("log_format", "parameters", "expected_status"),
    [
        (3, {}, 406),
        (3, {"max_format_version": ARCHIVE_FORMAT_VERSION - 1}, 406),
        (3, {"max_format_version": ARCHIVE_FORMAT_VERSION}, 200),
        (2, {}, 406),
        (2, {"max_format_version": 3}, 406),
        (2, {"max_format_version": 4}, 200),
    ],
)
def test_earlier_release_is_refused_so_that_it_tries_another_source(
    tmp_path, log_format, parameters, expected_status
):
    path = tmp_path / "archive.sqlite"

    async def request_file():
        application = web.Application()
        application.router.add_get(FILE_PATH, ArchiveFileServer(path, asyncio.Lock()).handle_request)
        async with test_utils.TestClient(test_utils.TestServer(application)) as client:
            response = await client.get(FILE_PATH, params=parameters)
            return response.status, (await response.read()).startswith(b"SQLite")

    with contextlib.closing(Archive(path)) as archive:
        raise_format_version(archive.connection, log_format)
        assert asyncio.run(request_file()) == (expected_status, expected_status == 200)


def test_busy_peer_does_not_delay_the_copy_from_an_idle_one(tmp_path):
    source_path, copy_path = tmp_path / "source.sqlite", tmp_path / "copy.sqlite"

    async def copy_archive():
        application = web.Application()
        application.router.add_get(f"/busy{FILE_PATH}", AsyncMock(side_effect=web.HTTPServiceUnavailable))
        application.router.add_get(
            f"/idle{FILE_PATH}", ArchiveFileServer(source_path, asyncio.Lock()).handle_request
        )
        fetch_status = AsyncMock(return_value=ArchiveStatus(0, b"", 0))
        async with test_utils.TestServer(application) as server, ClientSession() as session:
            peers = [
                Mock(url=str(server.make_url(path)), fetch_status=fetch_status) for path in ("/busy", "/idle")
            ]
            await asyncio.wait_for(copy_archive_from_peer(session, peers, copy_path, min_head_index=0), 30)

    with contextlib.closing(Archive(source_path)):
        asyncio.run(copy_archive())
        assert copy_path.stat().st_size == source_path.stat().st_size


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("is_stalled", [False, True])
def test_copy_ends_early_only_if_the_receiver_makes_no_progress(
    tmp_path, monkeypatch, is_stalled, is_forwarded
):
    """The slow receiver takes less than a chunk in twice the timeout. Forwarding is members-4 (0.8.0)."""
    monkeypatch.setattr(peer_copy, "STALL_TIMEOUT_SECONDS", 2.0)
    path = tmp_path / "archive.sqlite"

    has_ended = asyncio.Event()

    async def handle_request(request):
        try:
            return await ArchiveFileServer(path, asyncio.Lock()).handle_request(request)
        finally:
            has_ended.set()

    async def forward_file(request):
        async with ClientSession() as session:
            return await peer_copy.forward_archive_file(session, f"http://{request.host}", request)

    async def receive_file():
        application, loop = web.Application(), asyncio.get_running_loop()
        application.router.add_get(FILE_PATH, handle_request)
        application.router.add_get("/forwarded", forward_file)
        target = "/forwarded" if is_forwarded else peer_copy._FILE_TARGET
        async with test_utils.TestServer(application) as server, asyncio.timeout(60):
            with socket.socket() as receiver:
                receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                receiver.setblocking(False)
                await loop.sock_connect(receiver, (server.host, server.port))
                header = f"GET {target} HTTP/1.0\r\nHost: {server.host}:{server.port}\r\n\r\n"
                await loop.sock_sendall(receiver, header.encode())
                if is_stalled:
                    await has_ended.wait()
                byte_count, slow_end_time = 0, loop.time() + (0 if is_stalled else 4)
                with contextlib.suppress(ConnectionResetError):
                    while data := await loop.sock_recv(receiver, 1 << 16):
                        byte_count += len(data)
                        await asyncio.sleep(0.05 if loop.time() < slow_end_time else 0)
                return byte_count

    byte_count = 96_000_000 if is_forwarded else 12_000_000  # more than the sockets' buffers
    with contextlib.closing(Archive(path)) as archive:
        archive.connection.executescript(f"CREATE TABLE padding AS SELECT zeroblob({byte_count})")
        assert (asyncio.run(receive_file()) < byte_count) == is_stalled
