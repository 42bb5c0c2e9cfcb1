"""The byte meter ages while the agent does not run, but not by a wrong wall clock."""

import pytest

from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_lease import may_act


def run_sessions(device, session_count, uptime_seconds, period_seconds):
    """Return whether each session received a reply. Each ends with a power cut."""
    results = []
    for _ in range(session_count):
        device.stop_agent()
        device.world.run_for(period_seconds - uptime_seconds)
        reply_count = len(device.replies + device.poll_replies)
        device.start_agent()
        device.world.run_for(uptime_seconds)
        results.append(len(device.replies + device.poll_replies) > reply_count)
    return results


@pytest.mark.parametrize(("uptime_seconds", "period_seconds"), [(10, HOUR), (60, 900), (60, 70), (20, 20)])
def test_every_short_session_reaches_the_cluster(uptime_seconds, period_seconds):
    world = World(SMALL_SPEC, round_seconds=300)
    device = Controller(world, get_unix_time=lambda: world.now)
    device.has_gradients = False
    assert all(run_sessions(device, 100, uptime_seconds, period_seconds))
    assert may_act(device)
    world.commit_entry(create_rollout(0.0))
    run_sessions(device, 1, uptime_seconds, period_seconds)
    assert not may_act(device)


FULL_METER = pytest.mark.xfail(strict=True, reason="budget-1: unanswered sessions fill a small budget")


@pytest.mark.parametrize("byte_budget", [300_000, pytest.param(30_000, marks=FULL_METER)])
def test_short_sessions_resume_after_an_outage(byte_budget):
    world = World(SMALL_SPEC, round_seconds=300)
    device = Controller(world, get_unix_time=lambda: world.now, byte_budget=byte_budget)
    run_sessions(device, 2, 10, HOUR)
    world.dead_replicas = {0, 1, 2}
    run_sessions(device, 50, 10, HOUR)
    world.dead_replicas = set()
    results = run_sessions(device, 5, 10, HOUR)
    assert results[0] and all(results[2:])  # no round confirms the outage, whose reservations last 85 minutes
    assert device.agent.policy.version >= world.version - 1


@pytest.mark.parametrize("session_count", [100, 150, 400])
def test_long_outage_delays_short_sessions_by_less_than_a_day(session_count):
    """budget-1."""
    world = World(SMALL_SPEC, round_seconds=3000)
    device = Controller(world, get_unix_time=lambda: world.now)
    run_sessions(device, 2, 10, HOUR)
    world.dead_replicas = {0, 1, 2}
    run_sessions(device, session_count, 10, HOUR)
    world.dead_replicas = set()
    assert all(run_sessions(device, 24, 10, HOUR)[-5:]) and may_act(device)


@pytest.mark.parametrize("clock_step_seconds", [0, -HOUR, 900, 2 * HOUR])
def test_budget_holds_if_the_wall_clock_jumps_at_each_restart(clock_step_seconds):
    world, offset = World(), 0
    device = Controller(world, get_unix_time=lambda: world.now + offset)
    for _ in range(6):
        world.change_blocks(100)
        run_sessions(device, 1, 300, 600)
        offset += clock_step_seconds
    assert 200_000 < device.compute_max_hourly_bytes() <= 300_000


def test_short_sessions_without_a_wall_clock_receive_a_stop_within_an_hour_of_uptime():
    world = World(SMALL_SPEC, round_seconds=300)
    device = Controller(world, get_unix_time=lambda: 0)
    device.has_gradients = False
    run_sessions(device, 1, 60, 70)
    world.dead_replicas = {0, 1, 2}
    run_sessions(device, 40, 60, 70)
    world.dead_replicas = set()
    world.commit_entry(create_rollout(0.0))
    run_sessions(device, 60, 60, 70)
    assert any(not getattr(reply, "may_act", True) for _, reply in device.replies)


@pytest.mark.parametrize("steps_at_restart", [True, False])
def test_correction_of_an_earlier_clock_does_not_reset_the_meter(steps_at_restart):
    world, offset = World(SMALL_SPEC, round_seconds=300), 0
    device = Controller(world, get_unix_time=lambda: world.now + offset)
    for _ in range(3):
        run_sessions(device, 1, 310, 310)
        assert device.agent.get_metered_bytes(device.get_clock_time()) >= device.sum_bytes() > 0
        device.agent.save_state(device.get_clock_time())
        offset = -2 * HOUR
        if steps_at_restart:
            device.start_agent()
        device.agent.save_state(device.get_clock_time())
        offset = 0


def test_correction_of_an_earlier_clock_allows_no_fetch_beyond_the_budget():
    world, offset = World(), 0
    world.change_blocks(40)
    device = Controller(world, get_unix_time=lambda: world.now + offset, byte_budget=30_000)
    for _ in range(60):
        run_sessions(device, 1, 10, 10)
        offset = -2 * HOUR
        device.start_agent()
        device.agent.save_state(device.get_clock_time())
        offset = 0
    assert device.compute_max_hourly_bytes() <= 30_000


@pytest.mark.parametrize(("loss", "delay_seconds"), [(0.0, 0.5), (1.0, 0.5), (0.0, 20)])
def test_full_budget_holds_if_the_clock_steps_forward_at_each_restart(loss, delay_seconds):
    world, offset = World(), 0
    world.change_blocks(200)
    device = Controller(world, get_unix_time=lambda: world.now + offset, byte_budget=30_000)
    world.run_for(2900)
    device.loss, device.delay_seconds = loss, delay_seconds
    for _ in range(60):
        offset += 2 * HOUR
        run_sessions(device, 1, 10, 10)
    assert device.compute_max_hourly_bytes() <= 30_000


def test_long_rounds_do_not_confirm_a_step_of_the_wall_clock():
    world, offset = World(round_seconds=3 * HOUR), 0
    world.change_blocks(100)
    device = Controller(world, get_unix_time=lambda: world.now + offset, byte_budget=10_000)
    for _ in range(6):
        run_sessions(device, 1, 60, 70)
        offset += 2 * HOUR
    assert 5000 < device.compute_max_hourly_bytes() <= 10_000


def test_long_rounds_confirm_a_downtime_within_one_round():
    world = World(round_seconds=12 * HOUR)
    world.change_blocks(100)
    device = Controller(world, get_unix_time=lambda: world.now, byte_budget=10_000)
    run_sessions(device, 5, 60, 2 * HOUR)
    assert device.compute_max_hourly_bytes() <= 10_000 < device.sum_bytes() / 2
