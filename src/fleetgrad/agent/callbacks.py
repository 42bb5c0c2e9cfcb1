"""Calls into the firmware's source and listener. Their failures must not keep the agent from a stop."""

import logging
import queue
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from fleetgrad.agent.listener import AgentListener

Result = TypeVar("Result")

_CLOSE_TIMEOUT_SECONDS = 10.0

logger = logging.getLogger(__name__)


class CallbackGuard:
    def __init__(self, agent_name: str) -> None:
        self._agent_name = agent_name
        self._failing_names: set[str] = set()

    def run_callback(self, name: str, callback: Callable[[], Result], default: Result) -> Result:
        """Return the result of `callback`, or `default` if it raises. Consecutive failures log once."""
        try:
            result = callback()
        except KeyboardInterrupt:
            raise
        except BaseException:  # SystemExit would end the agent's thread without a message
            if name not in self._failing_names:
                logger.exception("%s of agent name=%r failed, and continues", name, self._agent_name)
            self._failing_names.add(name)
            return default
        self._failing_names.discard(name)
        return result

    def wrap_listener(self, listener: AgentListener) -> AgentListener:
        def wrap_method(name: str) -> Callable[..., None]:
            def call_method(*arguments: Any) -> None:
                self.run_callback(f"listener.{name}", lambda: getattr(listener, name)(*arguments), None)

            return call_method

        wrapper = AgentListener()
        for name in vars(AgentListener):
            if not name.startswith("_"):
                setattr(wrapper, name, wrap_method(name))
        return wrapper


class CallbackWorker(Generic[Result]):
    """Runs one callback at a time in a daemon thread, so that one that blocks does not block its caller."""

    def __init__(self, name: str) -> None:
        self._callbacks: queue.SimpleQueue[Callable[[], Result | None] | None] = queue.SimpleQueue()
        self._results: queue.SimpleQueue[Result | None] = queue.SimpleQueue()
        self._is_idle = threading.Event()
        self._is_idle.set()
        self._thread = threading.Thread(target=self._run_callbacks, name=name, daemon=True)

    def start_callback(self, callback: Callable[[], Result | None], timeout_seconds: float) -> None:
        """Wait at most `timeout_seconds` for `callback`. Skip it if an earlier one is still running."""
        if self._thread.ident is None:
            self._thread.start()
        if self._is_idle.is_set():
            self._is_idle.clear()
            self._callbacks.put(callback)
            self._is_idle.wait(timeout_seconds)

    def take_result(self) -> Result | None:
        return None if self._results.empty() else self._results.get()

    def close(self) -> None:
        self._callbacks.put(None)
        if self._thread.is_alive():
            self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _run_callbacks(self) -> None:
        while callback := self._callbacks.get():
            self._results.put(callback())
            self._is_idle.set()
