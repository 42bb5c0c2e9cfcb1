"""Open bugs of the agent."""

import errno

import pytest

from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_lease import FailingStore, may_act, restart_offline


@pytest.mark.xfail(strict=True, reason="recorded-8: a disk that refused every write has no trace of the stop")
def test_stop_outlasts_a_disk_that_recovers_only_at_the_restart():
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), get_unix_time=lambda: world.now)
    world.run_until(lambda: may_act(device), 60)
    device.store.error_number = errno.EROFS
    world.commit_entry(create_rollout(0.0))
    world.run_until(lambda: not may_act(device), HOUR)
    device.store.error_number = 0
    restart_offline(device)
    assert not may_act(device)


@pytest.mark.xfail(strict=True, reason="recorded-18: each start on a full disk gets the budget of 3 minutes")
def test_budget_holds_through_a_restart_every_minute_on_a_full_disk():
    world = World()
    world.change_blocks(40)
    device = Controller(world, store=FailingStore(), byte_budget=30_000)
    device.store.error_number = errno.ENOSPC
    for _ in range(60):
        world.run_for(60)
        device.start_agent()
    assert device.compute_max_hourly_bytes() <= 30_000
