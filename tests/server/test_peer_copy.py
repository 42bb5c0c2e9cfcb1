"""A replica sends its archive file only to a peer that can read its format."""

import asyncio
import contextlib

import pytest
from aiohttp import test_utils, web

from fleetgrad.server.archiver.client import FILE_PATH
from fleetgrad.server.archiver.peer_copy import ArchiveFileServer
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
