"""Timeouts that keep a request's connection open.

A cancelled request closes its connection. The next one then needs a TLS handshake, which triples its round
trips and multiplies its CPU time, so on a slow link or a starved machine it would time out as well.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

Response = TypeVar("Response")

_LATE_RESPONSE_SECONDS = 5.0
_running_requests: set[asyncio.Task[Any]] = set()


def _discard_request(request: asyncio.Task[Any]) -> None:
    _running_requests.discard(request)
    if not request.cancelled():
        request.exception()  # Its caller may have timed out, and asyncio would log an unretrieved error.


async def wait_for_response(
    send_request: Callable[[], Coroutine[Any, Any, Response]], timeout_seconds: float
) -> Response:
    """Return the result of `send_request`, or raise TimeoutError after `timeout_seconds`.

    The request then continues for `_LATE_RESPONSE_SECONDS`, so it must have no side effect.
    """
    request = asyncio.create_task(send_request())
    _running_requests.add(request)
    request.add_done_callback(_discard_request)
    try:
        await asyncio.wait([request], timeout=timeout_seconds)
    except asyncio.CancelledError:
        request.cancel()
        raise
    if request.done():
        return request.result()
    asyncio.get_running_loop().call_later(_LATE_RESPONSE_SECONDS, request.cancel)
    raise TimeoutError(f"no response within timeout_seconds={timeout_seconds}")
