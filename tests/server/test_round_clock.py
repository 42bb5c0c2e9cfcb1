import pytest
from msgspec.structs import replace

from fleetgrad.server.round_clock import RoundClock
from tests.coordinator.harness import Coordinator

UNIX_TIME = 1_800_000_000.0


@pytest.fixture
def state():
    return replace(Coordinator().state, round_unix_time=UNIX_TIME, next_close_seconds=30.0)


@pytest.mark.parametrize(
    ("elapsed_seconds", "expected_seconds"), [(10, 20), (95, -65), (10**6, 0), (-(10**6), 30)]
)
def test_restart_uses_the_timestamp_only_if_it_is_plausible(state, elapsed_seconds, expected_seconds):
    assert RoundClock(state, 500.0, UNIX_TIME + elapsed_seconds).close_time == 500 + expected_seconds


def test_observed_round_ignores_the_wall_clock_and_follows_time_scale(state):
    state = replace(state, config=replace(state.config, time_scale=60))
    clock = RoundClock(state, 0.0, UNIX_TIME)
    clock.observe_state(replace(state, round_index=1, next_close_seconds=24.0), 7.0, UNIX_TIME + 10**6)
    assert clock.close_time == pytest.approx(7.4)


def test_entry_that_arrives_late_does_not_move_the_close(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    state = replace(state, round_index=1, round_unix_time=UNIX_TIME + 31, next_close_seconds=29.0)
    clock.observe_state(state, 45.0, UNIX_TIME + 45)
    assert clock.close_time == 60


@pytest.mark.parametrize("offset_seconds", [-20, 0, 20])
def test_offset_of_the_wall_clock_does_not_move_the_close_or_outlast_a_new_schedule(state, offset_seconds):
    clock, close_times = RoundClock(state, 0.0, UNIX_TIME), []
    for index, (now, close_time) in enumerate([(31, 60), (80, 90), (125, 125), (126, 155)], 1):
        state = replace(
            state, round_index=index, round_unix_time=UNIX_TIME + now, next_close_seconds=close_time - now
        )
        clock.observe_state(state, now, UNIX_TIME + now + offset_seconds)
        close_times.append(clock.close_time)
    assert close_times == [60, 90, 120 if offset_seconds > 0 else 125, 155]


def test_admin_entry_does_not_move_the_close(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    clock.observe_state(replace(state, head_index=9), 12.0, UNIX_TIME + 12)
    assert clock.close_time == 30


def test_shorter_configured_round_takes_effect_in_the_open_round(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    clock.observe_state(replace(state, config=replace(state.config, round_seconds=2)), 1.0, UNIX_TIME)
    assert clock.close_time == 3


def test_step_and_commit_latency_do_not_accumulate(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    for round_index in range(1, 101):
        now = clock.close_time + 0.8
        close_time = clock.choose_next_close_time(state, clock.close_time, now)
        clock.set_close_time(round_index, close_time)
        state = replace(state, round_index=round_index, next_close_seconds=close_time - now)
        clock.observe_state(state, now + 0.1, UNIX_TIME)
    assert clock.close_time == 101 * 30


def test_short_outage_keeps_the_schedule(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    close_times = []
    for round_index in (1, 2, 3):
        clock.set_close_time(round_index, clock.choose_next_close_time(state, 100.0, 100.0))
        close_times.append(clock.close_time)
    assert close_times == [60, 90, 120]


def test_early_close_after_a_pause_does_not_shift_the_schedule(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    assert clock.get_earliest_close_time(state) == 30
    assert clock.get_earliest_close_time(replace(state, pause_reason="too_few_agents: 0")) == pytest.approx(
        24
    )
    assert clock.choose_next_close_time(state, 24.0, 25.0) == 60
    clock.observe_state(replace(state, round_index=1, next_close_seconds=35.0), 25.0, UNIX_TIME)
    assert clock.close_time == pytest.approx(60)


def test_long_outage_is_followed_by_a_whole_round(state):
    assert RoundClock(state, 0.0, UNIX_TIME).choose_next_close_time(state, 999.0, 1000.0) == 1030


@pytest.mark.parametrize("step_seconds", [29, 30, 31, 45, 100])
def test_round_period_is_the_longer_of_round_seconds_and_the_step(state, step_seconds):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    for round_index in range(1, 11):
        start_time = clock.close_time
        clock.set_close_time(
            round_index, clock.choose_next_close_time(state, start_time, start_time + step_seconds)
        )
    assert clock.close_time == 30 + 10 * max(30, step_seconds)


def test_rounds_after_an_overrun_do_not_catch_up(state):
    clock = RoundClock(state, 0.0, UNIX_TIME)
    clock.set_close_time(1, clock.choose_next_close_time(state, 30.0, 200.0))
    assert (clock.close_time, clock.choose_next_close_time(state, 200.0, 201.0)) == (200, 230)


def test_shorter_configured_round_also_applies_after_a_restart(state):
    state = replace(state, config=replace(state.config, round_seconds=2))
    assert RoundClock(state, 0.0, UNIX_TIME).close_time == 2
