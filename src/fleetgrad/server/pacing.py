"""Slowing a process's periodic work while it gets almost no CPU time (journal/decisions/cpu-starvation.md).

The scheduler divides a core equally among the runnable threads. A starved replica's polling loops are always
runnable, so they would leave the learning step a few percent of it. Late heartbeats would also make every
standby compute that step. So a starved process polls less often, and suspects others later.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import NamedTuple

import psutil

SAMPLE_SECONDS = 1.0
MIN_WAIT_SHARE = 0.35
MIN_LATENCY_SECONDS = 0.006
"""The mean wait for a time slice. It is under 4 ms beside one busy process, whatever this process's load."""
MIN_SAMPLE_COUNT = 3
"""Consecutive ones. The start of a few processes on a busy machine often fills one."""
HOLD_SECONDS = 30.0
"""Polling less often shortens the wait, so only an idle core shows sooner that the starvation has ended."""
_MIN_IDLE_CORE_COUNT = 0.1
_INTERVAL_FACTOR = 20
MAX_EXTENSION_SECONDS = 2.0
MAX_REQUEST_DELAY_SECONDS = 0.2
"""The extension of an interval for which a device's request waits."""
MAX_OBSERVATION_DELAY_SECONDS = 1.0
"""The extension of the supervisor's interval. Its watchdogs need several observations in 5 s."""

logger = logging.getLogger(__name__)


class SchedulerTotals(NamedTuple):
    """Of one thread, since its start."""

    run_queue_seconds: float
    time_slice_count: int


def read_scheduler_totals(task_name: str = "self") -> SchedulerTotals:
    """Return those of the main thread or of `thread-self`, or zeros if the kernel does not count them."""
    try:
        _, nanoseconds, time_slice_count = map(int, Path(f"/proc/{task_name}/schedstat").read_bytes().split())
    except OSError:
        return SchedulerTotals(0.0, 0)
    return SchedulerTotals(nanoseconds / 1e9, time_slice_count)


def _read_idle_seconds() -> dict[int, float]:
    """Return the total of each core that this process may use."""
    cores = os.sched_getaffinity(0)
    return {i: t.idle + t.iowait for i, t in enumerate(psutil.cpu_times(percpu=True)) if i in cores}


class StarvationDetector:
    def __init__(
        self,
        read_totals: Callable[[], SchedulerTotals] = read_scheduler_totals,
        read_idle_seconds: Callable[[], dict[int, float]] = _read_idle_seconds,
        read_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._read_totals, self._read_idle_seconds, self._read_time = (
            read_totals,
            read_idle_seconds,
            read_time,
        )
        self._sample = read_time(), read_totals()
        self._idle_seconds: dict[int, float] = {}
        self._sample_count = 0
        """Of the latest samples that all had long waits."""
        self._end_time = -math.inf
        self._is_starved = False

    def detect_starvation(self) -> bool:
        now, (previous_time, previous) = self._read_time(), self._sample
        if (seconds := now - previous_time) < SAMPLE_SECONDS:
            return self._is_starved
        self._sample = now, (totals := self._read_totals())
        wait_seconds = totals.run_queue_seconds - previous.run_queue_seconds
        latency_seconds = wait_seconds / max(totals.time_slice_count - previous.time_slice_count, 1)
        has_long_waits = latency_seconds > MIN_LATENCY_SECONDS and wait_seconds > MIN_WAIT_SHARE * seconds
        self._sample_count = self._sample_count + 1 if has_long_waits else 0
        if self._sample_count >= (1 if self._is_starved else MIN_SAMPLE_COUNT):
            self._end_time = now + HOLD_SECONDS
        if now < self._end_time and self._measure_idle_seconds() > _MIN_IDLE_CORE_COUNT * seconds:
            self._end_time = -math.inf
        if self._is_starved != (now < self._end_time):
            self._is_starved = now < self._end_time
            if self._is_starved:
                logger.warning("polling less often: the mean wait for a CPU is %.3f s", latency_seconds)
            else:
                logger.info("polling at the usual intervals again")
        return self._is_starved

    def _measure_idle_seconds(self) -> float:
        """Return the cores' idle time since the previous sample, or 0 if the process was not starved then."""
        previous, self._idle_seconds = self._idle_seconds, self._read_idle_seconds()
        return self._is_starved * sum(s - previous.get(core, s) for core, s in self._idle_seconds.items())


detector = StarvationDetector()


def detect_starvation() -> bool:
    """Return whether this process's main thread has recently spent much of its time in the run queue."""
    return detector.detect_starvation()


def extend_if_starved(seconds: float, max_extension_seconds: float = MAX_EXTENSION_SECONDS) -> float:
    """Return the polling interval, or failure detector's timeout, that now applies instead of `seconds`."""
    return (
        min(_INTERVAL_FACTOR * seconds, seconds + max_extension_seconds) if detect_starvation() else seconds
    )


async def wait_for_next_poll(seconds: float, max_extension_seconds: float = MAX_EXTENSION_SECONDS) -> None:
    await asyncio.sleep(extend_if_starved(seconds, max_extension_seconds))


@contextlib.asynccontextmanager
async def extend_timeout_if_starved(seconds: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but twice as long if the process is starved after `seconds`."""
    loop = asyncio.get_running_loop()
    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(
            seconds, lambda: timeout.reschedule(loop.time() + (seconds if detect_starvation() else 0))
        )
        try:
            yield
        finally:
            timer.cancel()
