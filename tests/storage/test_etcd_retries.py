"""Retries must not multiply the load on a member that is slow because it lacks CPU time."""

import asyncio
import contextlib

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer

from fleetgrad.storage.etcd_client import EtcdClient


@contextlib.asynccontextmanager
async def open_client(wait_before_response):
    """Yield a client, and the transport of each request that its member has received."""
    transports = []

    async def handle_transaction(request):
        transports.append(request.transport)
        await wait_before_response(len(transports))
        return web.json_response({"header": {}})

    application = web.Application()
    application.add_routes([web.post("/v3/kv/txn", handle_transaction)])
    async with TestServer(application) as server, aiohttp.ClientSession() as session:
        yield EtcdClient(session, str(server.make_url(""))), transports


def test_slow_member_gets_one_attempt_per_transaction_and_keeps_its_connections():
    async def run_transactions():
        async with open_client(lambda _: asyncio.sleep(0.7)) as (client, transports):
            for _ in range(3):
                await client.read_confirmed(timeout_seconds=30)
            request_count = len(transports)
            await client.read_confirmed(timeout_seconds=30)
            assert len(transports) == request_count + 1
            assert not any(transport.is_closing() for transport in transports)

    asyncio.run(run_transactions())


def test_proposal_that_a_dead_leader_lost_is_sent_again():
    async def run_transaction():
        is_finished = asyncio.Event()

        async def lose_first_request(request_count):
            if request_count == 1:
                await is_finished.wait()

        async with open_client(lose_first_request) as (client, transports):
            await client.read_confirmed(timeout_seconds=30)
            is_finished.set()
            assert len(transports) >= 2

    asyncio.run(run_transaction())
