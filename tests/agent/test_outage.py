"""Submitting through an outage of every replica, and through block rotations."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from fleetgrad.agent.submitter import select_blocks
from fleetgrad.coordinator.entries import OperatorPause
from fleetgrad.protocol.messages import OutcomeCode, RefusalReason, get_active_block
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World


def run_until_before_slot(world, controller, lead_seconds):
    world.run_for(HOUR)
    slot_round = next(r for r in controller.replies[-1][1].schedule.slot_rounds if 30 * r > world.now + 60)
    world.run_for(30 * (slot_round + 1) - lead_seconds - world.now)


def list_submission_times(controller, start_time):
    return [time for time, request in controller.requests if request.submission and time >= start_time]


@pytest.mark.parametrize("delay_seconds", [0.05, 2, 15])
def test_submission_is_repeated_while_its_round_waits_for_rows(delay_seconds):
    world = World(SMALL_SPEC, min_window_rounds=24)
    controller = Controller(world, delay_seconds=delay_seconds, jitter=0)
    run_until_before_slot(world, controller, 60)
    close_time, world.dead_replicas = world.now + 60, {0, 1, 2}
    world.run_for(60 + 24 - delay_seconds)
    arrival_offsets = [t + delay_seconds - close_time for t in list_submission_times(controller, 0)]
    for start in (0, 8, 16):
        assert any(start - 1 <= offset < start + 8 for offset in arrival_offsets)


def test_repeats_respect_a_refusal():
    world = World(SMALL_SPEC, min_window_rounds=24)
    controller = Controller(world)
    run_until_before_slot(world, controller, 25)
    start_time, world.refusal_reason = world.now, RefusalReason.OVERLOADED
    world.run_for(30)
    assert list_submission_times(controller, start_time) == []


@pytest.mark.parametrize("delay_seconds", [0.5, 200, 600])
def test_rotation_shorter_than_the_lag_limit_costs_no_slot(delay_seconds):
    world = World(SMALL_SPEC, rotation_versions=10)
    controller = Controller(world, delay_seconds=delay_seconds)
    world.run_for(4 * HOUR)
    outcome_counts = controller.count_outcomes()
    assert outcome_counts[OutcomeCode.APPLIED] >= max(35, 0.95 * outcome_counts.total())


def test_slow_link_has_the_active_block_while_three_of_eight_rounds_pause():
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=600)
    for cycle_index in range(80):
        if cycle_index == 20:
            warm_up_counts = controller.count_outcomes()
        for reason, round_count in [("maintenance", 3), ("", 5)]:
            world.commit_entry(OperatorPause(reason))
            world.run_for(30 * round_count)
    outcome_counts = controller.count_outcomes() - warm_up_counts
    assert outcome_counts[OutcomeCode.APPLIED] >= max(35, 0.95 * outcome_counts.total())


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("max_version_lag", [20, 60])
def test_submission_has_the_active_block_however_many_rounds_pause(is_paused, max_version_lag):
    schedule = SimpleNamespace(rotation_versions=30, window_rounds=12, max_version_lag=max_version_lag)
    for base_version in range(30, 60):
        for lag in range(min(max_version_lag, 30) + 1):
            expected = {
                get_active_block(base_version + n, 30, SMALL_SPEC.block_count) for n in range(lag + 1)
            }
            assert expected <= set(select_blocks(SMALL_SPEC, schedule, base_version, lag, is_paused))


def test_agent_that_connects_while_its_round_waits_for_rows_submits_at_once():
    world = World(SMALL_SPEC, min_window_rounds=1, max_window_rounds=1)
    world.run_for(31)
    for gateway in world.gateways:
        gateway.round_close_time = world.now - 0.1
    controller = Controller(world, delay_seconds=0.05)
    assert world.run_until(lambda: list_submission_times(controller, 0), 28, 0.1) < 2


def test_agent_whose_first_reply_is_late_for_the_close_still_submits():
    world = World(SMALL_SPEC, min_window_rounds=1, max_window_rounds=1)
    world.run_for(50)
    controller = Controller(world, delay_seconds=4, jitter=0)
    assert world.run_until(lambda: list_submission_times(controller, 0), 60, 0.1) < 9.5


def pause_slow_link(pause_rounds):
    """Return the controller, and the time at which the pause began."""
    world = World(SMALL_SPEC, rotation_versions=60)
    controller = Controller(world, delay_seconds=600, jitter=0)
    world.run_for(2 * HOUR)
    start_time = world.now
    world.commit_entry(OperatorPause("maintenance"))
    world.run_for(30 * pause_rounds)
    world.commit_entry(OperatorPause(""))
    world.run_for(HOUR)
    return controller, start_time


def test_slow_link_keeps_submitting_after_a_pause_that_is_shorter_than_its_round_trip():
    """bound-3: an agent that waited for the end of the pause left 40 rounds of slots unused."""
    controller, start_time = pause_slow_link(38)
    first_times = {r.submission.sequence: time for time, r in reversed(controller.requests) if r.submission}
    times = sorted(time for time in first_times.values() if time > start_time)
    assert max(later - earlier for earlier, later in pairwise(times)) < 30 * 24


def test_slow_link_stops_submitting_in_a_long_pause():
    controller, start_time = pause_slow_link(480)
    first_times = {r.submission.sequence: time for time, r in reversed(controller.requests) if r.submission}
    assert not any(1.5 * HOUR < time - start_time < 4 * HOUR for time in first_times.values())
    assert max(first_times.values()) > start_time + 4 * HOUR
