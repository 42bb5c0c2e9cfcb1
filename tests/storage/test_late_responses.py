import asyncio
import contextlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from fleetgrad.server.connections import fetch_document
from fleetgrad.storage import late_responses
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, build_get

QUERIES = {
    "document": lambda session, url: fetch_document(session, url, int, 0.01),
    "status": lambda session, url: EtcdClient(session, url).get_status(0.01),
    "range": lambda session, url: EtcdClient(session, url).read_local(build_get(b"key"), 0.01),
}


@pytest.mark.parametrize("send_query", QUERIES.values(), ids=QUERIES)
def test_query_receives_its_response_after_the_timeout(send_query):
    async def run_query():
        has_timed_out, has_response = asyncio.Event(), asyncio.Event()

        async def serve_request(request):
            await has_timed_out.wait()
            return web.Response()

        async def record_response(*_):
            has_response.set()

        trace = aiohttp.TraceConfig()
        trace.on_request_end.append(record_response)
        async with (
            RawTestServer(serve_request) as server,
            aiohttp.ClientSession(trace_configs=[trace]) as session,
        ):
            with contextlib.suppress(EtcdError):
                assert await send_query(session, f"http://{server.host}:{server.port}") is None
            has_timed_out.set()
            assert await asyncio.wait_for(has_response.wait(), 5)

    asyncio.run(run_query())


@pytest.mark.parametrize("is_caller_cancelled", [False, True])
def test_unanswered_request_ends(monkeypatch, is_caller_cancelled):
    monkeypatch.setattr(late_responses, "_LATE_RESPONSE_SECONDS", 60 if is_caller_cancelled else 0.01)

    async def run_request():
        requests = asyncio.Queue()

        async def send_request():
            requests.put_nowait(asyncio.current_task())
            await asyncio.Event().wait()

        caller = asyncio.create_task(
            late_responses.wait_for_response(send_request, 60 if is_caller_cancelled else 0.01)
        )
        request = await requests.get()
        if is_caller_cancelled:
            caller.cancel()
        with pytest.raises(asyncio.CancelledError if is_caller_cancelled else TimeoutError):
            await caller
        await asyncio.wait([request], timeout=5)
        assert request.cancelled()

    asyncio.run(run_request())
