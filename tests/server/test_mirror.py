import asyncio

import aiohttp
import pytest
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
from tests.server.test_outdated_gateway import copy_submission
from tests.storage.logs import commit_round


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


@pytest.mark.parametrize("is_polled_after_rotation", [False, True])
@pytest.mark.parametrize("has_next_block", [False, True])
def test_submission_of_a_failed_replica_outlasts_a_rotation_of_the_block(
    tmp_path, has_next_block, is_polled_after_rotation
):
    """record-4 (0.8.0). The worker is gone before the rotation."""
    worker = Worker(tmp_path / "archive.sqlite")
    coordinator = worker.coordinator
    for _ in range(coordinator.state.config.rotation_versions - 1):
        commit_round(coordinator)
    copy = mirror.PendingMirror(coordinator.archive, SERVER_PRIVATE_KEY)
    submission = worker.client.create_submission()
    submission.gradients[1] = worker.client.create_submission(-1.0).gradients[1]
    next_gradient = submission.gradients[1] if has_next_block else submission.gradients.pop(1)
    assert submission.gradients[0] != next_gradient
    asyncio.run(copy_submission(worker, submission, copy))
    assert [c.gradient for c in copy.list_candidates(coordinator.state)] == [submission.gradients[0]]
    commit_round(coordinator)
    if is_polled_after_rotation:
        copy.add_candidates(1, [])
    assert [c.gradient for c in copy.list_candidates(coordinator.state)] == [next_gradient] * has_next_block
