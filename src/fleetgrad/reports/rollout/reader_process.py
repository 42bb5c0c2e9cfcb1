"""Reading a meter file in a child process, because Polars aborts its process when an allocation fails."""

import multiprocessing
import os
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from pathlib import Path

from fleetgrad.reports.rollout.meter_format import MeterFormat
from fleetgrad.reports.rollout.readings import MeterReadings

_MAX_THREAD_COUNT = 4


def _read_meter_file(path: Path, time_zone: str, file_format: MeterFormat) -> MeterReadings:
    from polars.exceptions import PanicException

    from fleetgrad.reports.rollout.meter_file import read_meter_file

    try:
        return read_meter_file(path, time_zone, file_format)
    except PanicException as error:  # it could not start a thread or map the file, and has printed that
        raise MemoryError from error


def read_in_child_process(path: Path, time_zone: str, file_format: MeterFormat) -> MeterReadings:
    """Return the result of `read_meter_file`, or raise `MemoryError` if its process dies."""
    # Each thread and each malloc arena reserves address space, which a memory limit may count.
    os.environ.setdefault("POLARS_MAX_THREADS", str(min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT)))
    os.environ.setdefault("MALLOC_ARENA_MAX", "1")
    try:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            return executor.submit(_read_meter_file, path, time_zone, file_format).result()
    except BrokenExecutor as error:
        raise MemoryError from error
