"""Calls into the firmware's source and listener. Their failures must not keep the agent from a stop."""

import logging
from collections.abc import Callable
from typing import Any, TypeVar

from fleetgrad.agent.listener import AgentListener

Result = TypeVar("Result")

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
