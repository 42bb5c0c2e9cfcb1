"""Open bugs of the agent."""

import copy
import errno
import itertools

import pytest

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollout import create_rollout
from tests.agent import test_lease
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_budget import restart_with_unanswered_fetches_on_a_full_disk
from tests.agent.test_lease import FailingStore, may_act


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outlier-4: two refusals use the credit")
def test_changing_address_does_not_delay_the_policy_on_a_read_only_disk():
    world, hosts = World(SMALL_SPEC), map(str, itertools.count())
    device = Controller(world, store=FailingStore(), byte_budget=30_000)
    device.store.error_number = errno.EROFS
    device.get_source_host = lambda: next(hosts)
    world.run_for(60)
    assert may_act(device)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followup-5: reservations block the credit")
def test_restored_reservations_do_not_delay_the_first_fetch_on_a_full_disk():
    device = restart_with_unanswered_fetches_on_a_full_disk()
    device.world.run_for(1)
    assert device.requests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-18a: nothing recorded the traffic")
def test_budget_holds_if_a_full_disk_recovers_at_a_reboot():
    world = World()
    world.change_blocks(200)
    device = Controller(world, store=FailingStore(), byte_budget=60_000)
    device.store.error_number = errno.ENOSPC
    world.run_for(HOUR)
    device.store.error_number = 0
    device.start_agent()
    world.run_for(HOUR)
    assert device.compute_max_hourly_bytes() <= 60_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="review-14 (0.8.0): a boot has no credit")
@pytest.mark.parametrize("byte_budget", [10_000, 300_000])
def test_device_acts_within_60_seconds_on_a_read_only_disk(byte_budget):
    test_lease.test_stop_arrives_after_a_start_on_a_read_only_disk(byte_budget, 60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="review-14 (0.8.0): a boot has no credit")
@pytest.mark.parametrize("has_saved_state", [False, True])
def test_boots_of_600_seconds_on_a_full_disk_use_a_quarter_of_a_small_budget(has_saved_state):
    world = World()
    device = Controller(world, store=FailingStore(), byte_budget=30_000)
    if has_saved_state:
        world.run_until(lambda: may_act(device), 60)
    world.change_blocks(100)
    device.store.error_number = errno.ENOSPC
    while world.now < HOUR:
        device.start_agent()
        world.run_for(600)
    assert device.sum_bytes() > 30_000 / 4


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="recorded-8a: no disk or log has the revocation"
)
def test_revocation_on_a_read_only_disk_outlasts_a_reboot_and_a_fork():
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore())
    world.run_until(lambda: may_act(device), 60)
    device.store.error_number = errno.EROFS
    world.commit_entry(Revocation([device.agent_index]))
    world.run_until(lambda: not may_act(device), HOUR)
    rebooted = Controller(World(SMALL_SPEC), store=device.store)
    rebooted.world.run_for(HOUR)
    assert not may_act(rebooted)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="lease-5: the snapshot has the lease and clock")
def test_memory_snapshot_does_not_undo_a_stop():
    device = Controller(world := World(SMALL_SPEC))
    world.run_until(lambda: may_act(device), 60)
    snapshot, snapshot_time = copy.deepcopy(device.agent, {id(device): device}), device.get_clock_time()
    world.commit_entry(create_rollout(0.0))
    world.run_until(lambda: not may_act(device), HOUR)
    snapshot.poll(snapshot_time + 1, False)
    assert not snapshot.get_policy(snapshot_time + 1).may_act
