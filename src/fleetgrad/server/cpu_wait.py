"""Distinguishing a process that gets no CPU time from one that hangs."""

import contextlib
import time

import psutil

_MAX_SAMPLE_SECONDS = 5.0


class CpuWaitMeter:
    """Samples the threads' states. A hung process sleeps, is stopped, or uses CPU time."""

    def __init__(self) -> None:
        self._sample_time = time.monotonic()
        self._cpu_seconds = 0.0

    def measure_wait_seconds(self, pid: int) -> float:
        """Estimate for how long the process has waited for a CPU since the last call."""
        previous_time, self._sample_time = self._sample_time, time.monotonic()
        with contextlib.suppress(psutil.NoSuchProcess):  # a thread has just ended
            process = psutil.Process(pid)
            previous_seconds, self._cpu_seconds = self._cpu_seconds, sum(process.cpu_times()[:2])
            if any(
                psutil.Process(thread.id).status() == psutil.STATUS_RUNNING for thread in process.threads()
            ):
                sample_seconds = min(self._sample_time - previous_time, _MAX_SAMPLE_SECONDS)
                return max(sample_seconds - max(self._cpu_seconds - previous_seconds, 0.0), 0.0)
        return 0.0
