"""A table whose update was interrupted answers no query, whatever the exception was."""

import asyncio

import pytest

from fleetgrad.server.admin import api
from fleetgrad.server.devices.permissions import Permissions
from tests.server.test_stop_isolation import TIMEOUT_SECONDS, process  # noqa: F401


@pytest.mark.parametrize("error", [MemoryError(), RuntimeError("can't start new thread"), OSError("full")])
def test_table_is_reopened_after_an_entry_that_failed_halfway(process, monkeypatch, error):  # noqa: F811
    """halfway-1."""

    def count_devices():
        query = process.devices.run_query(lambda _, view: view.permissions.log.device_count, False)
        return asyncio.run_coroutine_threadsafe(query, process.loop).result(TIMEOUT_SECONDS)

    def fail_halfway(permissions, archive, entry):
        permissions.log.device_count -= 1
        raise error

    assert count_devices() == 3
    process.cluster.intercept = lambda request, answer: answer(request)
    process.cluster.run_command("training", "pause", "--reason", "test")
    with monkeypatch.context() as patches:
        patches.setattr(Permissions, "apply_entry", fail_halfway)
        with pytest.raises((api.UnavailableError, type(error))):
            count_devices()
    assert count_devices() == 3
