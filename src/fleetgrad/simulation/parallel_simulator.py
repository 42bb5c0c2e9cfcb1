"""The learner's simulator, with copies in other processes that compute its prefetched calls."""

import pickle
from collections.abc import Hashable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleetgrad.arrays import FloatArray
from fleetgrad.config.scenario import Scenario
from fleetgrad.learning.simulator import EpisodeCall, GradientCall, MemberBatch, SampledEpisodes, Simulator
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.workers import ClaimCounter, WorkerPool

_MAX_RESULT_COUNT = 128
"""More than the calls of two steps."""


class SimulatorWorker:
    def __init__(self, scenario: Scenario, claims: ClaimCounter) -> None:
        trainer = Trainer(scenario)
        self._simulator, self._claims = Simulator(scenario.learning, trainer.basis, trainer.task), claims

    def run_calls(self, calls_path: Path, first_number: int) -> dict[int, object]:
        """Compete with the other workers for the pickled calls. Return this one's results by index."""
        results = {}
        for index, (method_name, arguments) in enumerate(pickle.loads(calls_path.read_bytes())):
            if self._claims.claim_number(first_number + index):
                with suppress(FloatingPointError):  # the learner repeats the call, and handles the error
                    results[index] = getattr(self._simulator, method_name)(*arguments)
        return results

    def clear_episodes(self) -> None:
        self._simulator.clear_episodes()


class ParallelSimulator(Simulator):
    """`pool` holds `SimulatorWorker`s. They read the calls from `calls_path` at once, unlike from pipes."""

    def __init__(self, trainer: Trainer, pool: WorkerPool, calls_path: Path) -> None:
        super().__init__(trainer.scenario.learning, trainer.basis, trainer.task)
        self._pool, self._calls_path = pool, calls_path
        self._call_count = 0
        self._running_calls: dict[Hashable, tuple[str, tuple[Any, ...]]] = {}
        self._results: dict[Hashable, tuple[Any, object]] = {}
        """Least recently requested first. Each keeps its call alive, because a key may hold an `id`."""

    def prefetch_results(
        self, gradient_calls: Sequence[GradientCall], episode_calls: Sequence[EpisodeCall] = ()
    ) -> None:
        self._receive_results()
        calls: dict[Hashable, tuple[str, tuple[Any, ...]]] = {
            **{_get_gradient_key(*call): ("estimate_gradients", call) for call in gradient_calls},
            **{call: ("get_episodes", call) for call in episode_calls},
        }
        for key, call in sorted(calls.items(), key=lambda item: _is_short(*item[1])):
            if key in self._results:
                self._results[key] = self._results.pop(key)
            else:
                self._running_calls[key] = call
        if self._running_calls:
            self._calls_path.unlink(missing_ok=True)  # ext4 flushes a file that is truncated and rewritten
            self._calls_path.write_bytes(pickle.dumps(list(self._running_calls.values())))
            self._pool.start_call("run_calls", self._calls_path, self._call_count)
            self._call_count += len(self._running_calls)

    def estimate_gradients(self, parameters: FloatArray, block_index: int, batch: MemberBatch) -> FloatArray:
        rows: FloatArray | None = self._find_result(_get_gradient_key(parameters, block_index, batch))
        return super().estimate_gradients(parameters, block_index, batch) if rows is None else rows

    def get_episodes(self, coefficients: Coefficients, seed: int) -> SampledEpisodes:
        return self._find_result((coefficients, seed)) or super().get_episodes(coefficients, seed)

    def clear_episodes(self) -> None:
        super().clear_episodes()
        self._receive_results()
        self._results = {}
        self._pool.start_call("clear_episodes")
        self._pool.wait_for_results()

    def _find_result(self, key: Hashable) -> Any:
        if key in self._running_calls:
            self._receive_results()
        return self._results[key][0] if key in self._results else None

    def _receive_results(self) -> None:
        calls, self._running_calls = list(self._running_calls.items()), {}
        for share in self._pool.wait_for_results() if calls else ():
            self._results |= {calls[index][0]: (result, calls[index]) for index, result in share.items()}
        self._results = dict(list(self._results.items())[-_MAX_RESULT_COUNT:])


def _get_gradient_key(parameters: FloatArray, block_index: int, batch: MemberBatch) -> Hashable:
    return id(parameters), block_index, batch.member_indexes.tobytes(), batch.seed


def _is_short(method_name: str, arguments: tuple[Any, ...]) -> bool:
    """Short calls go last, where they even out the workers' loads."""
    return method_name == "estimate_gradients" and len(arguments[-1].member_indexes) < 8
