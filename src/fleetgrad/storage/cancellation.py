"""Ending a query that runs in another thread, once nobody waits for its result."""

import threading
from contextvars import ContextVar

CANCELLATION = ContextVar[threading.Event | None]("cancellation", default=None)
"""Of the query that the current thread runs."""


class QueryCancelledError(BaseException):
    """As with `asyncio.CancelledError`, no handler of a query's errors may catch it."""


def check_cancellation() -> None:
    if (is_cancelled := CANCELLATION.get()) and is_cancelled.is_set():
        raise QueryCancelledError
