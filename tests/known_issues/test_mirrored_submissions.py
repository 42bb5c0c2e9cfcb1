"""Open bugs of the learners' copy of the pending submissions."""

import asyncio

import pytest

from fleetgrad.server.learner.mirror import PendingMirror
from tests.coordinator.harness import SERVER_PRIVATE_KEY
from tests.server.test_gateway_service import Worker
from tests.server.test_outdated_gateway import copy_submission
from tests.storage.logs import commit_round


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
