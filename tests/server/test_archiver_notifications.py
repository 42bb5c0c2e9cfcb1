import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleetgrad.coordinator.entries import ChainError
from fleetgrad.server.archiver import service
from tests.server.harness import await_condition, run_in_background


@pytest.mark.parametrize("stale_read_count", [0, 1, 3])
def test_entry_that_is_visible_only_after_its_notification_does_not_wait_for_the_next_poll(
    monkeypatch, stale_read_count
):
    head_indexes = iter([1] * stale_read_count + [2])

    async def catch_up():
        archiver.status.head_index = next(head_indexes)

    async def run_test():
        archiver._head_changed.set()
        async with run_in_background(service.Archiver.follow_log(archiver)):
            await await_condition(lambda: archiver.status.head_index == 2)

    monkeypatch.setattr(service, "_POLL_SECONDS", 3600)
    archiver = SimpleNamespace(
        status=SimpleNamespace(head_index=1), _damage=None, _head_changed=asyncio.Event(), _catch_up=catch_up
    )
    asyncio.run(run_test())


@pytest.mark.parametrize(("error", "expected"), [(MemoryError, MemoryError), (ValueError, ChainError)])
def test_failed_allocation_is_no_invalid_entry(error, expected):
    """halfway-2."""
    archiver = SimpleNamespace(_use_archive=AsyncMock(side_effect=error))
    with pytest.raises(expected):
        asyncio.run(service.Archiver._append_entries(archiver, [b"entry"]))
