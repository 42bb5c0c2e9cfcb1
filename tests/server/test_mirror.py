import asyncio

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.coordinator.entries import FormatUpgrade
from fleetgrad.coordinator.pending import PendingSubmissions
from fleetgrad.protocol.messages import Submission
from fleetgrad.server.learner import mirror
from tests.coordinator.harness import SERVER_PRIVATE_KEY
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import Worker


def has_odd_index(agent_indexes):
    return agent_indexes % 2 == 1


@given(st.lists(st.sampled_from(["poll", "restart", "rotate"]) | st.integers(1, 6)))
def test_polls_transfer_each_sampled_submission_once_for_each_block(events):
    pending, cursor, block_index, polled_block_index, copies = PendingSubmissions(), "", 0, 0, []
    for sequence, event in enumerate([*events, "poll"]):
        if event == "poll":
            copies, polled_block_index = copies if block_index == polled_block_index else [], block_index
            candidates, cursor = pending.list_new_candidates(block_index, has_odd_index, cursor)
            copies += candidates
            assert len(set(copies)) == len(copies)
            assert set(copies) >= set(pending.list_candidates(block_index, has_odd_index))
            assert all(candidate.agent_index % 2 for candidate in copies)
        elif event == "restart":
            pending = PendingSubmissions()
        elif event == "rotate":
            block_index = 1 - block_index
        else:
            pending.add(event, Submission(sequence, 0, {0: b"a", 1: b"b"}), b"digest", b"key", False)


def test_mirror_of_large_rounds_follows_a_gateway_and_transfers_each_submission_once(tmp_path, monkeypatch):
    worker, transferred = Worker(tmp_path / "archive.sqlite"), []
    worker.coordinator.commit(FormatUpgrade(2))
    copy = mirror.PendingMirror(worker.coordinator.archive, SERVER_PRIVATE_KEY)
    state, fetch_candidates = worker.coordinator.state, mirror.fetch_candidates

    async def record_candidates(*arguments):
        candidates, cursor = await fetch_candidates(*arguments)
        transferred.extend(candidates)
        return candidates, cursor

    async def run_test():
        application = web.Application()
        application.add_routes(worker.service.list_peer_routes())
        async with (
            worker.run_service(),
            LocalServer(application) as server,
            aiohttp.ClientSession() as session,
            run_in_background(worker.confirm_heads(), copy.poll_gateway(session, str(server.make_url("")))),
        ):
            for count in (1, 2):
                worker.send_request(submission=worker.client.create_submission())
                await await_condition(lambda count=count: len(copy.list_candidates(state)) == count)

    monkeypatch.setattr(mirror, "fetch_candidates", record_candidates)
    monkeypatch.setattr(mirror, "estimate_round_size", lambda state: 3000)
    asyncio.run(run_test())
    assert [candidate.sequence for candidate in transferred] == [1, 2]
    assert copy.list_candidates(state, pulled=transferred[:1]) == transferred[1:]
