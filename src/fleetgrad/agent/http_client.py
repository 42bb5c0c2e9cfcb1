"""Concurrent HTTP requests in one thread, because the process may later be at its task limit."""

import asyncio
import contextlib
import http.client
import io
import socket
import threading
from collections.abc import Coroutine
from typing import Any, cast

from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.agent.route import Endpoint
from fleetgrad.protocol.codec import EXCHANGE_PATH
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, MAX_PARTS_PER_REQUEST

_MAX_RESPONSE_SIZE = MAX_PARTS_PER_REQUEST * (2 + MAX_DATAGRAM_SIZE)
_MAX_RECEIVED_SIZE = _MAX_RESPONSE_SIZE + 2**16
"""With the headers and a proxy's chunked encoding."""


class HttpClient:
    def __init__(self) -> None:
        self._loop: asyncio.AbstractEventLoop | None = None

    def start_event_loop(self) -> asyncio.AbstractEventLoop:
        """Start the loop and its thread at the first call. A fork preserves neither."""
        if self._loop:
            return self._loop
        runner = asyncio.Runner(loop_factory=asyncio.SelectorEventLoop)
        loop = runner.get_loop()
        try:
            threading.Thread(target=_run_event_loop, args=[runner], name="agent HTTP", daemon=True).start()
        except RuntimeError:  # the process is at its task limit
            loop.close()
            raise
        self._loop = loop
        return loop

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` in the client's thread, where it can await `post_request`."""
        asyncio.run_coroutine_threadsafe(coroutine, self.start_event_loop())

    def close(self) -> None:
        """Cancel the tasks, without waiting for the thread."""
        if self._loop:
            with contextlib.suppress(RuntimeError):  # the loop is already closed
                self._loop.call_soon_threadsafe(self._loop.stop)

    async def post_request(self, replica: ReplicaAddress, endpoint: Endpoint, datagram: bytes) -> bytes:
        host = f"[{replica.host}]" if ":" in replica.host else replica.host
        # HTTPConnection would add a header, and send the body in a segment of its own.
        header = f"POST {EXCHANGE_PATH} HTTP/1.1\r\nHost: {host}:{replica.http_port}\r\n"
        header += f"Content-Length: {len(datagram)}\r\n\r\n"
        loop, received = asyncio.get_running_loop(), b""
        async with asyncio.timeout(MAX_ROUND_TRIP_SECONDS):
            with socket.socket(endpoint.family) as connection:
                connection.setblocking(False)
                await loop.sock_connect(connection, endpoint.address)
                await loop.sock_sendall(connection, header.encode() + datagram)
                while len(received) < _MAX_RECEIVED_SIZE:
                    received += (segment := await loop.sock_recv(connection, _MAX_RECEIVED_SIZE))
                    with contextlib.suppress(_IncompleteResponseError):
                        return _ResponseBuffer(received, is_at_eof=not segment).parse_body()
        raise http.client.HTTPException(f"the response exceeds max_size={_MAX_RECEIVED_SIZE}")


def _run_event_loop(runner: asyncio.Runner) -> None:
    with runner:
        runner.get_loop().run_forever()


class _IncompleteResponseError(Exception):
    """The parser needs bytes that have not arrived yet."""


class _ResponseBuffer(io.BytesIO):
    """The bytes received so far, as a socket for `HTTPResponse`, which cannot read a non-blocking one."""

    def __init__(self, received: bytes, is_at_eof: bool) -> None:
        super().__init__(received)
        self._is_at_eof = is_at_eof

    def makefile(self, mode: str) -> io.BufferedIOBase:
        return io.BufferedReader(self)

    def readinto(self, buffer: Any) -> int:
        if not (byte_count := super().readinto(buffer)) and not self._is_at_eof:
            raise _IncompleteResponseError
        return byte_count

    def parse_body(self) -> bytes:
        with http.client.HTTPResponse(cast(socket.socket, self)) as response:
            response.begin()
            while response.status < http.HTTPStatus.OK:  # `begin` skips only the interim status 100
                response.headers = None  # type: ignore[assignment]
                response.begin()
            if response.status != http.HTTPStatus.OK:
                raise http.client.HTTPException(f"status={response.status}")
            body = response.read(_MAX_RESPONSE_SIZE)
            if response.length:
                raise http.client.IncompleteRead(body, response.length)
            return body
