"""A simulator that computes its announced calls concurrently. No result depends on the announcements."""

from collections.abc import Callable, Hashable, Sequence
from typing import Any, NamedTuple, Protocol

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.learning.linearization import Linearization
from fleetgrad.learning.simulator import EpisodeCall, GradientCall, MemberBatch, SampledEpisodes, Simulator
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients

_MAX_RESULT_COUNT = 64
"""More than the calls of a step."""


class SimulatorCall(NamedTuple):
    method_name: str
    arguments: tuple[Any, ...]

    def compute_result(self, simulator: Simulator) -> object:
        return getattr(simulator, self.method_name)(*self.arguments)


class CallRunner(Protocol):
    """Runs calls on other instances of `Simulator`."""

    def start_calls(self, calls: list[SimulatorCall]) -> list[Callable[[], Any]]:
        """Return for each call a function that waits for its result, or raises its exception."""

    def clear_episodes(self) -> None: ...


class PrefetchingSimulator(Simulator):
    def __init__(self, config: LearningConfig, basis: BlockBasis, task: Task, runner: CallRunner) -> None:
        super().__init__(config, basis, task)
        self._runner = runner
        self._results: dict[Hashable, tuple[Callable[[], Any], SimulatorCall]] = {}
        """Least recently announced first. Each keeps its call alive, because a key may hold an `id`."""

    def prefetch_results(
        self,
        gradient_calls: Sequence[GradientCall],
        episode_calls: Sequence[EpisodeCall] = (),
        linearization_calls: Sequence[GradientCall] = (),
    ) -> None:
        calls: dict[Hashable, SimulatorCall] = {}
        for name, batch_calls in (
            ("linearize_batch", linearization_calls),
            ("estimate_gradients", gradient_calls),
        ):
            calls |= {_get_batch_key(name, *call): SimulatorCall(name, call) for call in batch_calls}
        # The shortest calls go last, where they even out the loads.
        calls |= {call: SimulatorCall("get_episodes", call) for call in episode_calls}
        new_calls = {key: call for key, call in calls.items() if key not in self._results}
        waits = self._runner.start_calls(list(new_calls.values())) if new_calls else []
        self._results |= {key: (wait, calls[key]) for key, wait in zip(new_calls, waits, strict=True)}
        self._results |= {key: self._results.pop(key) for key in calls}
        self._results = dict(list(self._results.items())[-_MAX_RESULT_COUNT:])

    def estimate_gradients(self, parameters: FloatArray, block_index: int, batch: MemberBatch) -> FloatArray:
        result = self._results.pop(_get_batch_key("estimate_gradients", parameters, block_index, batch), None)
        return (
            self._wait_for_result(result[0])
            if result
            else super().estimate_gradients(parameters, block_index, batch)
        )

    def linearize_batch(
        self, parameters: FloatArray, block_index: int, batch: MemberBatch
    ) -> Linearization | None:
        result = self._results.pop(_get_batch_key("linearize_batch", parameters, block_index, batch), None)
        return (
            self._wait_for_result(result[0])
            if result
            else super().linearize_batch(parameters, block_index, batch)
        )

    def get_episodes(
        self, coefficients: Coefficients, seed: int, calibration: bytes = b""
    ) -> SampledEpisodes:
        call = (coefficients, seed, calibration)
        result = self._results.get(call)  # an anchor's result serves several steps
        return self._wait_for_result(result[0]) if result else super().get_episodes(*call)

    def _wait_for_result(self, wait: Callable[[], Any]) -> Any:
        try:
            return wait()
        except Exception:
            self._results = {}  # the cause may pass, and has probably failed the other calls too
            raise

    def clear_episodes(self) -> None:
        super().clear_episodes()
        self._results = {}
        self._runner.clear_episodes()


def _get_batch_key(
    method_name: str, parameters: FloatArray, block_index: int, batch: MemberBatch
) -> Hashable:
    return method_name, id(parameters), block_index, batch.member_indexes.tobytes(), batch.seed
