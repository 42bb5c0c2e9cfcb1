"""A replica sends its archive file only to a peer that can read its format. A busy one delays no copy."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import ClientSession, test_utils, web

from fleetgrad.server.archiver.client import FILE_PATH, ArchiveStatus
from fleetgrad.server.archiver.peer_copy import ArchiveFileServer, copy_archive_from_peer
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import ARCHIVE_FORMAT_VERSION


@pytest.mark.parametrize(
    ("parameters", "expected_status"),
    [
        ({}, 406),
        ({"max_format_version": ARCHIVE_FORMAT_VERSION - 1}, 406),
        ({"max_format_version": ARCHIVE_FORMAT_VERSION}, 200),
    ],
)
def test_earlier_release_is_refused_so_that_it_tries_another_source(tmp_path, parameters, expected_status):
    path = tmp_path / "archive.sqlite"

    async def request_file():
        application = web.Application()
        application.router.add_get(FILE_PATH, ArchiveFileServer(path, asyncio.Lock()).handle_request)
        async with test_utils.TestClient(test_utils.TestServer(application)) as client:
            response = await client.get(FILE_PATH, params=parameters)
            return response.status, (await response.read()).startswith(b"SQLite")

    with contextlib.closing(Archive(path)):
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
