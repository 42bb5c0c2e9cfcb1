"""Child processes that run the learner's simulator. Its many short NumPy calls do not scale in threads.

Invariant: a stopped or hung child delays a step by one timeout, which follows the duration of a call in this
process. All unfinished calls then run here.
"""

import logging
import os
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import cache, partial
from typing import Any

from fleetgrad.arrays import count_threads
from fleetgrad.learning.prefetch import SimulatorCall
from fleetgrad.learning.simulator import Simulator
from fleetgrad.process_pool import ProcessPool, ProcessPoolError

_START_TIMEOUT_SECONDS = 600.0
_TIMEOUT_MARGIN_SECONDS, _TIMEOUT_FACTOR = 2.0, 3
"""A child's timeout is the margin, plus the factor times the elapsed time of the longest local call."""

logger = logging.getLogger(__name__)
_child_simulator: Simulator


class SimulatorPool:
    """A `CallRunner`. Calls run in this process while it is disabled, and while children start or fail."""

    def __init__(self, simulator: Simulator, create_simulator: Callable[[], Simulator]) -> None:
        """`create_simulator` must be picklable, and return a copy of `simulator`."""
        self.is_enabled = False
        self._simulator, self._create_simulator = simulator, create_simulator
        self._process_count = count_threads() // 2
        self._spawner = ThreadPoolExecutor(1)
        """The children end with its thread."""
        self._executor: Future[ProcessPool] | None = None
        self._max_call_seconds = 0.0

    def start_calls(self, calls: list[SimulatorCall]) -> list[Callable[[], Any]]:
        if self.is_enabled and self._process_count > 1:
            self._executor = self._executor or self._spawner.submit(self._start_processes)
            try:
                if self._executor.done():
                    pool = self._executor.result()
                    pool.timeout_seconds = _TIMEOUT_MARGIN_SECONDS + _TIMEOUT_FACTOR * self._max_call_seconds
                    wait_for_result = partial(self._wait_for_result, self._executor)
                    return [
                        cache(partial(wait_for_result, call, pool.submit_call(_compute_result, call)))
                        for call in calls
                    ]
            except ProcessPoolError as error:
                self._discard_pool(self._executor, error)
        return [cache(partial(self._compute_local_result, call)) for call in calls]

    def clear_episodes(self) -> None:
        self._simulator.clear_episodes()

    def _start_processes(self) -> ProcessPool:
        initialize = partial(_start_child, self._create_simulator)
        pool = ProcessPool(self._process_count, _START_TIMEOUT_SECONDS, initialize)
        wait([pool.submit_call(os.getpid) for _ in range(self._process_count)])
        return pool

    def _discard_pool(self, executor: Future[ProcessPool], error: ProcessPoolError) -> None:
        if self._executor is executor:
            logger.warning("restarting the simulator's processes: %s", error)
            self._executor = None
            if not executor.exception():
                # In the other thread, because a child that hangs in the kernel cannot be reaped.
                self._spawner.submit(executor.result().close)

    def _wait_for_result(
        self, executor: Future[ProcessPool], call: SimulatorCall, future: Future[object]
    ) -> object:
        try:
            return future.result()
        except ProcessPoolError as error:
            self._discard_pool(executor, error)
        return self._compute_local_result(call)

    def _compute_local_result(self, call: SimulatorCall) -> object:
        start_seconds = time.monotonic()  # a simulator can wait without using CPU time
        result = call.compute_result(self._simulator)
        self._max_call_seconds = max(self._max_call_seconds, time.monotonic() - start_seconds)
        return result


def _start_child(create_simulator: Callable[[], Simulator]) -> None:
    global _child_simulator
    _child_simulator = create_simulator()


def _compute_result(call: SimulatorCall) -> object:
    _child_simulator.clear_episodes()  # the parent caches results, and discards them after a fault
    return call.compute_result(_child_simulator)
