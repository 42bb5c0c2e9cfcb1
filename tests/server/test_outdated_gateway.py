"""No learner takes submissions from a gateway that has missed a replacement of the server key (record-3)."""

import asyncio
import contextlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer

from fleetgrad.coordinator.commit import PullCandidates, commit_round, resume_commit
from fleetgrad.server.learner.candidates import MAX_WAIT_SECONDS, CandidateCollector
from fleetgrad.server.learner.mirror import PendingMirror
from tests.coordinator.harness import SERVER_PRIVATE_KEY, SLOTS, Coordinator
from tests.coordinator.key_harness import add_root, replace_key
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import Worker


@contextlib.asynccontextmanager
async def serve_submission(worker, submission):
    """Yield a session and the URL of the gateway of `worker`, which holds `submission`."""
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
        yield session, str(server.make_url(""))


async def copy_submission(worker, submission, mirror):
    async with (
        serve_submission(worker, submission) as (session, url),
        run_in_background(mirror.poll_gateway(session, url)),
    ):
        await await_condition(lambda: mirror.is_reachable)


async def pull_submission(worker, submission, state):
    async with serve_submission(worker, submission) as (session, url):
        collector = CandidateCollector(session, lambda: [url])
        candidates = await collector.collect_candidates(state)
        return candidates + await collector.collect_late_candidates(MAX_WAIT_SECONDS)


@pytest.mark.parametrize("uses_mirror", [False, True])
@pytest.mark.parametrize("replaces_key", [False, True])
def test_submission_is_applied_only_under_the_current_server_key(tmp_path, uses_mirror, replaces_key):
    worker, coordinator = Worker(tmp_path / "archive.sqlite"), Coordinator(log_format=2)
    coordinator.gateways, private_key = [], SERVER_PRIVATE_KEY
    add_root(coordinator.archive, coordinator.commit, private_key)
    if replaces_key:
        private_key = replace_key(coordinator.archive, coordinator.commit, private_key)
    submission = worker.client.create_submission()
    if uses_mirror:
        mirror = PendingMirror(coordinator.archive, private_key)
        asyncio.run(copy_submission(worker, submission, mirror))
        candidates = mirror.list_candidates(coordinator.state)
    else:
        candidates = asyncio.run(pull_submission(worker, submission, coordinator.state))
    assert (coordinator.close_round(candidates).step is None) == replaces_key


def test_replacement_ends_the_mirror_and_the_attempt_that_precede_it():
    coordinator = Coordinator(log_format=2)
    archive, client = coordinator.archive, coordinator.clients[0]
    add_root(archive, coordinator.commit, SERVER_PRIVATE_KEY)
    client.submit(client.create_submission())
    candidates, mirror = coordinator.list_candidates(), PendingMirror(archive, SERVER_PRIVATE_KEY)
    mirror.add_candidates(archive.state.active_block, candidates)
    assert mirror.list_candidates(archive.state)
    attempt = commit_round(archive, coordinator.learner, SLOTS)
    assert isinstance(resume_commit(attempt, None), PullCandidates)
    coordinator.gateways = []
    replace_key(archive, coordinator.commit, SERVER_PRIVATE_KEY)
    assert (mirror.list_candidates(archive.state), resume_commit(attempt, candidates)) == ([], None)
