"""Log lines that time each phase of a round, for `benchmarks/round_timeline.py`."""

import contextlib
import logging
import os
import time
from collections.abc import Iterator

from fleetgrad.server.pacing import read_scheduler_totals

IS_ENABLED = os.environ.get("FLEETGRAD_TIMELINE") == "1"
"""Off by default, since a round's 15 KB of lines would displace other messages from the rotated log. Set the
variable for a replica to find which process delays its rounds (journal/decisions/round-timeline.md)."""

logger = logging.getLogger(__name__)


def _read_run_queue_seconds() -> float:
    return read_scheduler_totals("thread-self").run_queue_seconds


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
