"""The learner's heartbeat allows a whole round only while its work can keep the GIL."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from fleetgrad.server.heartbeat import HANG_TIMEOUT_SECONDS
from fleetgrad.server.learner import __main__ as learner_main
from fleetgrad.server.learner import worker as worker_module


def test_long_timeout_is_sent_before_a_preparation_and_ends_with_it(monkeypatch):
    heartbeats, may_finish = [], threading.Event()
    worker_type = worker_module.StepWorker
    monkeypatch.setattr(worker_module, "open_replica_archive", Mock())
    monkeypatch.setattr(worker_type, "_prepare_step", lambda _: may_finish.wait(30))
    worker = worker_type(Mock(), Mock(), Mock())

    async def check_heartbeats(create_heartbeat):
        assert create_heartbeat().timeout_seconds == HANG_TIMEOUT_SECONDS
        worker.start_preparation(Mock())
        assert [heartbeat.timeout_seconds for heartbeat in (*heartbeats, create_heartbeat())] == [3600] * 2
        may_finish.set()
        await worker._preparation
        assert create_heartbeat().timeout_seconds == HANG_TIMEOUT_SECONDS
        raise EOFError  # ends the learner

    mocked_names = "ArchiveFollower", "exit_at_replacement", "open_secrets", "PendingMirror"
    replacements = {name: Mock() for name in (*mocked_names, "create_replica_history")} | {
        "wait_for_current_key": AsyncMock(),
        "create_session": Mock(return_value=AsyncMock(**{"__aexit__.return_value": False})),
        "JobLearner": Mock(return_value=Mock(is_loading=False, load_or_exit=asyncio.Event().wait)),
        "StepWorker": Mock(return_value=worker),
        "get_step_timeout_seconds": Mock(return_value=3600),
        "send_heartbeat": heartbeats.append,
        "send_heartbeats": check_heartbeats,
    }
    for name, replacement in replacements.items():
        monkeypatch.setattr(learner_main, name, replacement)
    with pytest.raises(ExceptionGroup) as errors:
        asyncio.run(learner_main.serve_learner(Mock()))
    assert errors.value.split(EOFError)[1] is None
