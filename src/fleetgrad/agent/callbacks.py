"""Calls into the firmware's source and listener. Their failures must not keep the agent from a stop."""

import queue
import threading
from collections import deque
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.loggers import get_logger

Result = TypeVar("Result")

_CLOSE_TIMEOUT_SECONDS = 10.0
_REQUIRED_METHOD_NAMES = {"record_outcome", "record_permission"}

logger = get_logger(__name__)


class CallbackGuard:
    def __init__(self, agent_name: str) -> None:
        self._agent_name = agent_name
        self._failing_names: set[str] = set()

    def run_callback(self, name: str, callback: Callable[[], Result], default: Result) -> Result:
        """Return the result of `callback`, or `default` if it raises. Consecutive failures log once."""
        try:
            result = callback()
        except BaseException:  # SystemExit would end the worker's thread without a message
            if name not in self._failing_names:
                logger.exception("%s of agent name=%r failed, and continues", name, self._agent_name)
            self._failing_names.add(name)
            return default
        self._failing_names.discard(name)
        return result

    def wrap_listener(self, listener: AgentListener, worker: "CallbackWorker[None]") -> AgentListener:
        def wrap_method(name: str) -> Callable[..., None]:
            def call_method(*arguments: Any) -> None:
                worker.start_callback(
                    lambda: self.run_callback(
                        f"listener.{name}", lambda: getattr(listener, name)(*arguments), None
                    ),
                    is_required=name in _REQUIRED_METHOD_NAMES,
                )

            return call_method

        wrapper = AgentListener()
        for name in vars(AgentListener):
            if not name.startswith("_"):
                setattr(wrapper, name, wrap_method(name))
        return wrapper


class CallbackWorker(Generic[Result]):
    """Runs callbacks in order in a daemon thread, so that one that blocks does not block its caller."""

    def __init__(self, name: str, timeout_seconds: float, max_pending_count: int = 1) -> None:
        self._timeout_seconds, self._max_pending_count = timeout_seconds, max_pending_count
        self._callbacks: queue.SimpleQueue[Callable[[], Result | None] | None] = queue.SimpleQueue()
        self._results: deque[Result] = deque(maxlen=1)
        self._pending_count = 0
        self._required_count = 0
        """The number of pending callbacks up to and including the last one with `is_required`."""
        self._condition = threading.Condition()
        self._name = name
        self._thread: threading.Thread | None = None

    def start_thread(self) -> None:
        """Until this call, callbacks are only queued, so the process may fork."""
        if self._thread is None:
            self._thread = threading.Thread(target=self._run_callbacks, name=self._name, daemon=True)
            with self._condition:
                self._thread.start()
                self._wait_for_single_callback()

    def start_callback(self, callback: Callable[[], Result | None], is_required: bool = False) -> None:
        """Queue `callback`, and wait for it if it is the only one.

        Beyond `max_pending_count` it is skipped, unless `is_required`.
        """
        with self._condition:
            if is_required or self._pending_count < self._max_pending_count:
                self._pending_count += 1
                if is_required:
                    self._required_count = self._pending_count
                self._callbacks.put(callback)
                if self._thread:
                    self._wait_for_single_callback()

    def _wait_for_single_callback(self) -> None:
        if self._pending_count == 1 and not self._condition.wait(self._timeout_seconds):
            logger.warning(
                "%s exceeds timeout_seconds=%g; calls beyond max_pending_count=%d may be skipped",
                self._name,
                self._timeout_seconds,
                self._max_pending_count,
            )

    def has_required_callbacks(self) -> bool:
        return self._required_count > 0

    def take_result(self) -> Result | None:
        return self._results.pop() if self._results else None

    def close(self) -> None:
        self._callbacks.put(None)
        if self._thread and self._thread.is_alive():
            self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _run_callbacks(self) -> None:
        while callback := self._callbacks.get():
            if (result := callback()) is not None:
                self._results.append(result)
            with self._condition:
                self._pending_count -= 1
                self._required_count = max(self._required_count - 1, 0)
                self._condition.notify()
