"""A device that acts always sends requests, whatever its byte budget has left (firmware-4 of 0.8.0)."""

import bisect
import random

import pytest

from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_lease import may_act


def restart_with_full_reservations():
    device = Controller(World(SMALL_SPEC, round_seconds=10), delay_seconds=600, seed=226)
    device.world.run_for(2220)
    device.restart_process()
    device.world.run_for(1)
    assert may_act(device)
    return device


def test_device_that_resumes_its_lease_on_a_slow_link_obeys_a_stop():
    device = restart_with_full_reservations()
    device.world.commit_entry(create_rollout(0.0))
    device.world.run_for(300 + 2 * 600)
    assert not may_act(device)


def test_restored_reservations_do_not_interrupt_the_lease():
    device = restart_with_full_reservations()
    for _ in range(60):
        device.world.run_for(60)
        assert may_act(device)


@pytest.mark.parametrize("restarts", [False, True])
def test_lease_ends_while_the_budget_forbids_a_poll(restarts):
    world = World(SMALL_SPEC)
    device = Controller(world)
    world.run_for(600)
    assert may_act(device)
    device.agent.record_extra_bytes(300_000, device.get_clock_time())
    device.agent.save_state(device.get_clock_time())
    if restarts:
        device.restart_process()
    world.run_for(1 if restarts else 315)
    assert not may_act(device)
    device.restart_process()
    device.agent.poll(device.get_clock_time(), is_online=False)
    assert not may_act(device)
    world.run_until(lambda: may_act(device), 2 * HOUR, 10)


@pytest.mark.parametrize(("delay_seconds", "byte_budget"), [(0.5, 30_000), (450, 100_000), (600, 300_000)])
@pytest.mark.parametrize("seed", range(2))
def test_acting_device_has_sent_a_recent_request_through_restarts(delay_seconds, byte_budget, seed):
    world, rng = World(SMALL_SPEC, round_seconds=10), random.Random(seed)
    device = Controller(world, delay_seconds=delay_seconds, seed=seed, byte_budget=byte_budget)
    world.run_until(lambda: may_act(device), HOUR, 10)
    acting_times = []
    for _ in range(4):
        world.dead_replicas = rng.choice([set(), {0, 1, 2}])
        for seconds in [5] * rng.choice([0, 60]) + [50] * rng.randint(10, 20):
            if seconds == 5 or rng.random() < 0.1:
                device.restart_process()
            world.run_for(seconds)
            acting_times += [world.now] * may_act(device)
    request_times = sorted(time for time, _ in device.requests + device.polls)
    assert max(t - request_times[bisect.bisect_right(request_times, t) - 1] for t in acting_times) <= 410
    assert device.compute_max_hourly_bytes() <= byte_budget
