import asyncio
import time

import pytest

from fleetgrad.server import pacing
from fleetgrad.server.pacing import HOLD_SECONDS, SchedulerTotals, StarvationDetector


class Machine:
    """A virtual clock and scheduler."""

    def __init__(self):
        self.time = self.idle_seconds = 0.0
        self.totals = SchedulerTotals(0.0, 0)
        self.detector = StarvationDetector(
            lambda: self.totals, lambda: {0: self.idle_seconds}, lambda: self.time
        )

    def run_second(self, wait_share, latency_seconds, idle_share=0.0):
        self.time += 1
        self.idle_seconds += idle_share
        self.totals = SchedulerTotals(
            self.totals.run_queue_seconds + wait_share,
            self.totals.time_slice_count + round(wait_share / latency_seconds),
        )
        return self.detector.detect_starvation()


@pytest.fixture
def starved_machine(monkeypatch):
    machine = Machine()
    assert [machine.run_second(0.95, 0.03) for _ in range(3)] == [False, False, True]
    monkeypatch.setattr(pacing, "detector", machine.detector)
    return machine


@pytest.mark.parametrize(
    ("wait_share", "latency_seconds"),
    [(0.5, 0.003), (0.05, 0.025), (0.0, 1.0)],
    ids=["saturated_beside_one_busy_process", "idle_with_few_long_waits", "stopped_by_a_signal"],
)
def test_process_that_gets_its_cpu_time_is_not_starved(wait_share, latency_seconds):
    machine = Machine()
    assert not any(machine.run_second(wait_share, latency_seconds) for _ in range(100))


def test_short_bursts_of_load_are_no_starvation():
    machine = Machine()
    assert not any(machine.run_second(0.9, 0.03 if second % 3 else 0.002) for second in range(100))


def test_starvation_outlasts_its_long_waits_for_the_hold_time_while_no_core_is_idle(starved_machine):
    results = [starved_machine.run_second(0.1, 0.005) for _ in range(100)]
    assert results == [second < HOLD_SECONDS for second in range(1, 101)]


def test_idle_core_ends_the_starvation_at_the_next_sample(starved_machine):
    assert not starved_machine.run_second(0.1, 0.005, idle_share=0.5)


def test_idle_time_before_a_starvation_does_not_end_it(starved_machine):
    assert not any(starved_machine.run_second(0.0, 1.0, idle_share=1.0) for _ in range(10))
    assert all([starved_machine.run_second(0.95, 0.03) for _ in range(100)][2:])


@pytest.mark.parametrize("seconds", [0.0, 0.005, 0.15, 5.0])
def test_interval_is_extended_only_while_starved_and_by_a_bounded_time(starved_machine, seconds):
    extended_seconds = pacing.extend_if_starved(seconds, max_extension_seconds=0.2)
    assert seconds < extended_seconds <= seconds + 0.2 or seconds == extended_seconds == 0
    starved_machine.run_second(0.0, 1.0, idle_share=1.0)
    assert pacing.extend_if_starved(seconds) == seconds


def test_timeout_of_a_starved_process_expires_after_twice_its_time(starved_machine):
    async def wait_forever():
        async with pacing.extend_timeout_if_starved(0.05):
            await asyncio.Event().wait()

    start_time = time.monotonic()
    with pytest.raises(TimeoutError):
        asyncio.run(wait_forever())
    assert time.monotonic() - start_time > 0.099


def test_missing_scheduler_statistics_count_as_no_wait():
    assert pacing.read_scheduler_totals("missing") == (0.0, 0)
