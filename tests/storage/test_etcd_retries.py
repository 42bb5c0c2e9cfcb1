"""Retries must not multiply the load on a member that is slow because it lacks CPU time."""

import asyncio
import contextlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from fleetgrad.storage.etcd_client import EtcdClient


@contextlib.asynccontextmanager
async def open_client(wait_before_response, get_status=None):
    """Yield a client, and the transport of each request that its member has received."""
    transports = []

    async def handle_transaction(request):
        transports.append(request.transport)
        await wait_before_response(len(transports))
        return web.json_response({"header": {"raft_term": 2}})

    async def handle_status(_):
        return web.json_response(await get_status())

    application = web.Application()
    application.add_routes([web.post("/v3/kv/txn", handle_transaction)])
    if get_status:
        application.add_routes([web.post("/v3/maintenance/status", handle_status)])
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


@pytest.mark.parametrize(
    ("leader", "raft_term", "status_seconds", "is_repeated"),
    [
        pytest.param(1, 2, 0, False, id="same leader"),
        pytest.param(1, 2, 0.5, False, id="same leader and a slow status"),
        pytest.param(0, 2, 0, True, id="no leader"),
        pytest.param(1, 3, 0, True, id="new term"),
    ],
)
def test_unanswered_proposal_is_repeated_only_after_a_loss_of_the_leader(
    leader, raft_term, status_seconds, is_repeated
):
    async def count_attempts():
        has_repetition = asyncio.Event()

        async def delay_second_request(request_count):
            if request_count == 2:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(has_repetition.wait(), 20 if is_repeated else 0.9)
            elif request_count > 2:
                has_repetition.set()

        def get_status():
            return asyncio.sleep(status_seconds, {"header": {"raft_term": raft_term}, "leader": leader})

        async with open_client(delay_second_request, get_status) as (client, transports):
            for _ in range(2):
                await client.read_confirmed(timeout_seconds=30)
            return len(transports) - 1

    assert (asyncio.run(count_attempts()) > 1) == is_repeated
