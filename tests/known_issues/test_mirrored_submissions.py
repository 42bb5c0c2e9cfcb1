"""Open bugs of the learners' copy of the pending submissions."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer

from fleetgrad.server.learner.mirror import PendingMirror
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Coordinator
from tests.coordinator.key_harness import add_root, replace_key
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import Worker
from tests.storage.logs import commit_round


async def copy_submission(worker, submission, mirror):
    """Give `submission` to the gateway of `worker`, and let `mirror` poll it once."""
    application = web.Application()
    application.add_routes(worker.service.list_peer_routes())
    async with (
        worker.run_service(),
        LocalServer(application) as server,
        aiohttp.ClientSession() as session,
        run_in_background(worker.confirm_heads()),
    ):
        worker.send_request(submission=submission)
        await await_condition(lambda: worker.replies)
        async with run_in_background(mirror.poll_gateway(session, str(server.make_url("")))):
            await await_condition(lambda: mirror.is_reachable)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="record-3 (0.8.0): a poll names no server key")
def test_submission_under_a_replaced_server_key_is_not_applied(tmp_path):
    outdated_worker, coordinator = Worker(tmp_path / "archive.sqlite"), Coordinator(log_format=2)
    coordinator.gateways = []
    add_root(coordinator.archive, coordinator.commit, SERVER_PRIVATE_KEY)
    private_key = replace_key(coordinator.archive, coordinator.commit, SERVER_PRIVATE_KEY)
    mirror = PendingMirror(coordinator.archive, private_key)
    asyncio.run(copy_submission(outdated_worker, outdated_worker.client.create_submission(), mirror))
    assert coordinator.close_round(mirror.list_candidates(coordinator.state)).step is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="record-4 (0.8.0): the mirror has one block")
def test_submission_of_a_failed_replica_outlasts_a_rotation_of_the_block(tmp_path):
    worker = Worker(tmp_path / "archive.sqlite")
    coordinator = worker.coordinator
    for _ in range(coordinator.state.config.rotation_versions - 1):
        commit_round(coordinator)
    mirror = PendingMirror(coordinator.archive, SERVER_PRIVATE_KEY)
    asyncio.run(copy_submission(worker, worker.client.create_submission(), mirror))
    if not mirror.list_candidates(coordinator.state):
        pytest.fail("the mirror lacks the submission before the rotation")
    commit_round(coordinator)
    assert len(mirror.list_candidates(coordinator.state)) == 1
