import asyncio

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer
from msgspec.structs import replace

from fleetgrad.server.learner import candidates
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import Worker


def test_pull_after_an_early_pull_transfers_only_later_arrivals(tmp_path, monkeypatch):
    worker, transferred_counts = Worker(tmp_path / "archive.sqlite"), []
    state, fetch_candidates = worker.coordinator.state, candidates.fetch_candidates

    async def count_candidates(*arguments):
        transferred_counts.append(len((response := await fetch_candidates(*arguments))[0]))
        return response

    async def submit_and_pull(collector, state, is_early):
        replies = worker.send_request(submission=worker.client.create_submission())
        await await_condition(lambda: replies)
        return [row.sequence for row in await collector.collect_candidates(state, is_early=is_early)]

    async def run_test():
        application = web.Application()
        application.add_routes(worker.service.list_peer_routes())
        async with (
            worker.run_service(),
            run_in_background(worker.confirm_heads()),
            LocalServer(application) as server,
            aiohttp.ClientSession() as session,
        ):
            collector, other = (
                candidates.CandidateCollector(session, lambda: [str(server.make_url(""))]) for _ in range(2)
            )
            assert await submit_and_pull(collector, state, is_early=True) == [1]
            assert await submit_and_pull(collector, state, is_early=False) == [1, 2]
            await collector.collect_candidates(state, is_early=True)
            # The worker forgets that pull, as it would at a restart.
            await submit_and_pull(other, state, is_early=True)
            assert {row.sequence for row in await collector.collect_candidates(state)} == {1, 2, 3}
            assert await submit_and_pull(other, replace(state, round_index=1), is_early=False) == [1, 2, 3, 4]

    monkeypatch.setattr(candidates, "fetch_candidates", count_candidates)
    monkeypatch.setattr(candidates, "DEFAULT_WAIT_SECONDS", candidates.MAX_WAIT_SECONDS)
    asyncio.run(run_test())
    assert transferred_counts == [1, 1, 2, 3, 3, 4]
