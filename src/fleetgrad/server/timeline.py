"""Log lines that time each phase of a round, for `benchmarks/round_timeline.py`."""

import contextlib
import logging
import os
import time
from collections.abc import Iterator
from pathlib import Path

IS_ENABLED = os.environ.get("FLEETGRAD_TIMELINE") == "1"
"""Off by default, since a round's 15 KB of lines would displace other messages from the rotated log. Set the
variable for a replica to find which process delays its rounds (journal/decisions/round-timeline.md)."""

_SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")

logger = logging.getLogger(__name__)


def _read_run_queue_seconds() -> float:
    """Return for how long this thread has waited for a core, or 0 if the kernel does not count that."""
    try:
        return int(_SCHEDULER_STATISTICS_PATH.read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0


@contextlib.contextmanager
def log_phase(phase: str, round_index: int, **fields: object) -> Iterator[dict[str, object]]:
    """Yield the line's fields, which the caller may change. A phase that raises an exception has no line.

    The CPU and run queue times are the calling thread's, so on an event loop they include its other tasks.
    """
    fields = {"phase": phase, "round_index": round_index, **fields}
    if not IS_ENABLED:
        yield fields
        return
    start_time, cpu_seconds, run_queue_seconds = time.time(), time.thread_time(), _read_run_queue_seconds()
    yield fields
    times = {
        "start_time": start_time,
        "end_time": time.time(),
        "cpu_seconds": time.thread_time() - cpu_seconds,
        "run_queue_seconds": _read_run_queue_seconds() - run_queue_seconds,
    }
    logger.info("ended a phase", extra={"fields": fields | {k: round(v, 5) for k, v in times.items()}})
