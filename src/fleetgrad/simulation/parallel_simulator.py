"""Copies of the learner's simulator in other processes, which compute its announced calls."""

import pickle
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

from fleetgrad.config.scenario import Scenario
from fleetgrad.learning.prefetch import SimulatorCall
from fleetgrad.learning.simulator import Simulator
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.workers import ClaimCounter, WorkerPool


class SimulatorWorker:
    def __init__(self, scenario: Scenario, claims: ClaimCounter) -> None:
        trainer = Trainer(scenario)
        self._simulator, self._claims = Simulator(scenario.learning, trainer.basis, trainer.task), claims

    def run_calls(self, calls_path: Path, first_number: int) -> dict[int, object]:
        """Compete with the other workers for the pickled calls. Return this one's results by index."""
        results = {}
        for index, call in enumerate(pickle.loads(calls_path.read_bytes())):
            if self._claims.claim_number(first_number + index):
                try:
                    results[index] = call.compute_result(self._simulator)
                except FloatingPointError as error:
                    results[index] = error
        return results

    def clear_episodes(self) -> None:
        self._simulator.clear_episodes()


class ProcessRunner:
    """`pool` holds `SimulatorWorker`s. They read the calls from `calls_path` at once, unlike from pipes."""

    def __init__(self, pool: WorkerPool, calls_path: Path) -> None:
        self._pool, self._calls_path = pool, calls_path
        self._call_count = 0
        self._wait_for_shares: Callable[[], list[dict[int, object]]] = list

    def start_calls(self, calls: list[SimulatorCall]) -> list[Callable[[], Any]]:
        self._wait_for_shares()
        self._calls_path.unlink(missing_ok=True)  # ext4 flushes a file that is truncated and rewritten
        self._calls_path.write_bytes(pickle.dumps(calls))
        self._pool.start_call("run_calls", self._calls_path, self._call_count)
        self._call_count += len(calls)
        self._wait_for_shares = cache(self._pool.wait_for_results)
        return [partial(_wait_for_result, self._wait_for_shares, index) for index in range(len(calls))]

    def clear_episodes(self) -> None:
        self._wait_for_shares()
        self._pool.start_call("clear_episodes")
        self._pool.wait_for_results()


def _wait_for_result(wait_for_shares: Callable[[], list[dict[int, object]]], index: int) -> object:
    result = next(share[index] for share in wait_for_shares() if index in share)
    if isinstance(result, FloatingPointError):
        raise result
    return result
