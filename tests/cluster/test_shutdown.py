"""Nothing may use a client session after its process has closed it."""

import asyncio
import gc

import aiohttp
import pytest
from aiohttp import web

from fleetgrad.server import connections
from fleetgrad.server.connections import serve_routes
from fleetgrad.storage.etcd_client import EtcdClient
from tests.server.harness import await_condition, find_free_port


def test_handler_of_a_disconnected_client_ends_with_its_server():
    async def stop_server():
        calls, port = [], find_free_port()

        async def wait_forever(request):
            calls.append((request, asyncio.current_task()))
            await asyncio.Event().wait()

        async with serve_routes("127.0.0.1", port, [web.get("/", wait_forever)], None):
            _, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"GET / HTTP/1.1\r\nHost: replica\r\n\r\n")
            await await_condition(lambda: calls)
            [(request, task)] = calls
            writer.close()
            await await_condition(lambda: request.transport is None)
            assert not task.done()
        assert task.done()

    asyncio.run(stop_server())


def test_failed_attempt_of_a_cancelled_caller_logs_nothing(caplog):
    async def close_session_first():
        async with aiohttp.ClientSession() as session:
            client = EtcdClient(session, f"http://127.0.0.1:{find_free_port()}")
        caller = asyncio.create_task(client.read_confirmed(timeout_seconds=5))
        asyncio.get_running_loop().call_soon(caller.cancel)
        await asyncio.wait([caller])
        assert caller.cancelled()

    asyncio.run(close_session_first())
    gc.collect()
    assert "never retrieved" not in caplog.text


def test_unexpected_error_of_an_attempt_reaches_the_caller_and_is_not_taken_for_a_lost_quorum():
    async def use_closed_session():
        async with aiohttp.ClientSession() as session:
            client = EtcdClient(session, f"http://127.0.0.1:{find_free_port()}")
        await client.read_confirmed(timeout_seconds=5)

    with pytest.raises(RuntimeError, match="Session is closed"):
        asyncio.run(use_closed_session())


def test_failed_status_request_of_a_cancelled_caller_logs_nothing(caplog):
    async def cancel_caller():
        client, is_closed = EtcdClient(None, ""), asyncio.Event()

        async def get_status(timeout_seconds):
            await is_closed.wait()
            raise RuntimeError("Session is closed")

        client.get_status = get_status
        caller = asyncio.create_task(client._fetch_leader_term())
        await await_condition(lambda: client._requests)
        caller.cancel()
        await asyncio.wait([caller])
        is_closed.set()
        await await_condition(lambda: not client._requests)

    asyncio.run(cancel_caller())
    gc.collect()
    assert "never retrieved" not in caplog.text


def test_failed_accept_task_ends_its_server_with_the_error(monkeypatch):
    """review-13 (0.8.0)."""

    async def accept_connections(*arguments):
        raise MemoryError("accept")

    async def serve_forever():
        async with serve_routes("127.0.0.1", find_free_port(), [], None):
            await asyncio.sleep(30)
            pytest.fail("the server outlived its accept task")

    monkeypatch.setattr(connections, "accept_connections", accept_connections)
    with pytest.raises(MemoryError, match="accept"):
        asyncio.run(serve_forever())
