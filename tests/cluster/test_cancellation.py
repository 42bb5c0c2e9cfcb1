"""A task that is cancelled just as its request times out must end, or a replica would ignore SIGTERM."""

import asyncio
import contextlib
import time

import aiohttp
import pytest

from fleetgrad.server.connections import fetch_document
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError

TIMEOUT_SECONDS = 0.5


async def request_document(session, url):
    await fetch_document(session, url, int, TIMEOUT_SECONDS)


async def request_etcd_status(session, url):
    with contextlib.suppress(EtcdError):
        await EtcdClient(session, url).call("maintenance/status", {}, dict, TIMEOUT_SECONDS)


@pytest.mark.parametrize("send_request", [request_document, request_etcd_status])
def test_cancellation_is_not_taken_for_a_timeout(send_request):
    async def cancel_at_timeout():
        async def starve_event_loop(reader, writer):
            await reader.read(1)
            time.sleep(TIMEOUT_SECONDS)  # The timeout and the cancellation now fall in one iteration.
            asyncio.get_running_loop().call_soon(request.cancel)
            await asyncio.wait([request])
            writer.close()

        server = await asyncio.start_server(starve_event_loop, "127.0.0.1", 0)
        async with server, aiohttp.ClientSession() as session:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            request = asyncio.create_task(send_request(session, url))
            await asyncio.wait([request])
            return request.cancelled()

    assert asyncio.run(cancel_at_timeout())
