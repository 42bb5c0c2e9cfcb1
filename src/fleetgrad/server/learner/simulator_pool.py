"""Child processes that run the learner's simulator. Its many short NumPy calls do not scale in threads."""

import logging
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import cache, partial
from typing import Any

from fleetgrad.arrays import count_threads
from fleetgrad.learning.prefetch import SimulatorCall
from fleetgrad.learning.simulator import Simulator
from fleetgrad.process_pool import ProcessPool, ProcessPoolError
from fleetgrad.server.supervisor.processes import create_parent_death_hook

_TIMEOUT_SECONDS = 600.0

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

    def start_calls(self, calls: list[SimulatorCall]) -> list[Callable[[], Any]]:
        if self.is_enabled and self._process_count > 1:
            self._executor = self._executor or self._spawner.submit(self._start_processes)
            try:
                if self._executor.done():
                    pool = self._executor.result()
                    return [
                        partial(
                            self._wait_for_result,
                            self._executor,
                            call,
                            pool.submit_call(_compute_result, call),
                        )
                        for call in calls
                    ]
            except ProcessPoolError as error:
                self._discard_pool(self._executor, error)
        return [cache(partial(call.compute_result, self._simulator)) for call in calls]

    def clear_episodes(self) -> None:
        self._simulator.clear_episodes()

    def _start_processes(self) -> ProcessPool:
        initialize = partial(_start_child, self._create_simulator, os.getpid())
        pool = ProcessPool(self._process_count, _TIMEOUT_SECONDS, initialize)
        wait([pool.submit_call(os.getpid) for _ in range(self._process_count)])
        return pool

    def _discard_pool(self, executor: Future[ProcessPool], error: ProcessPoolError) -> None:
        if self._executor is executor:
            logger.warning("restarting the simulator's processes: %s", error)
            self._executor = None
            if not executor.exception():
                executor.result().close()

    def _wait_for_result(
        self, executor: Future[ProcessPool], call: SimulatorCall, future: Future[object]
    ) -> object:
        try:
            return future.result()
        except ProcessPoolError as error:
            self._discard_pool(executor, error)
        return call.compute_result(self._simulator)


def _start_child(create_simulator: Callable[[], Simulator], parent_pid: int) -> None:
    global _child_simulator
    create_parent_death_hook(parent_pid)()
    _child_simulator = create_simulator()


def _compute_result(call: SimulatorCall) -> object:
    _child_simulator.clear_episodes()  # the parent caches results, and discards them after a fault
    return call.compute_result(_child_simulator)
