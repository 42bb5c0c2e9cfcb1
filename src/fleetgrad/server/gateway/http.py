"""The HTTP transport: `POST /v1/exchange` with one sealed request. The envelope replaces TLS."""

import asyncio
import logging
import math
import resource
import socket
import time
from collections import OrderedDict
from typing import cast

from aiohttp import hdrs, web

from fleetgrad.protocol.codec import EXCHANGE_PATH, join_datagrams
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE
from fleetgrad.server.gateway.admission import Receive
from fleetgrad.server.sockets import bind_socket, unmap_host

MAX_CONNECTION_COUNT = 20_000
IDLE_TIMEOUT_SECONDS = 120.0
"""How long a connection may take to deliver a whole request."""
MIN_EVICTED_EXCHANGE_SECONDS = 5.0
"""An exchange that has lasted longer waits for its outcome, which its device can also query."""
_RESERVED_FILE_COUNT = 256
_MAX_HEADER_BYTES = 1024
_MAX_HEADER_COUNT = 32

# aiohttp logs a traceback for each malformed request, so any host could fill the disk.
_PROTOCOL_LOGGER = logging.Logger("disabled", logging.CRITICAL + 1)


def raise_connection_limit() -> int:
    """Raise the process's file limit as far as needed and allowed. Return the connections that fit it."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    file_count = MAX_CONNECTION_COUNT + _RESERVED_FILE_COUNT
    if hard_limit != resource.RLIM_INFINITY:
        file_count = min(file_count, hard_limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, file_count), hard_limit))
    return file_count - _RESERVED_FILE_COUNT


class _RefusingProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        response = b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
        cast(asyncio.WriteTransport, transport).write(response)
        transport.close()


async def _remove_optional_headers(request: web.Request, response: web.StreamResponse) -> None:
    """They would cost about 110 bytes of the agent's budget per exchange."""
    for name in (hdrs.SERVER, hdrs.DATE, hdrs.CONTENT_TYPE):
        response.headers.popall(name, None)


class HttpListener:
    """At the connection limit, the connection that has been idle or waiting for the longest time is closed.

    So no peer can keep agents from their stops by holding connections.
    """

    def __init__(
        self, receive: Receive, max_connection_count: int, idle_timeout_seconds: float = IDLE_TIMEOUT_SECONDS
    ) -> None:
        self._receive = receive
        self._max_connection_count = max_connection_count
        self._idle_timeout_seconds = idle_timeout_seconds
        self._idle_since: OrderedDict[web.RequestHandler, float] = OrderedDict()
        self._waiting_since: OrderedDict[web.RequestHandler, float] = OrderedDict()

    async def serve_connections(self, host: str, port: int) -> None:
        application = web.Application(client_max_size=MAX_DATAGRAM_SIZE + 1)
        application.router.add_post(EXCHANGE_PATH, self._serve_exchange)
        application.on_response_prepare.append(_remove_optional_headers)
        runner = web.AppRunner(
            application,
            handler_cancellation=True,
            shutdown_timeout=0.1,
            access_log=None,
            logger=_PROTOCOL_LOGGER,
            auto_decompress=False,
            max_line_size=_MAX_HEADER_BYTES,
            max_field_size=_MAX_HEADER_BYTES,
            max_headers=_MAX_HEADER_COUNT,
        )
        await runner.setup()
        listener = await asyncio.get_running_loop().create_server(
            lambda: self._accept_connection(runner),
            sock=bind_socket(host, port, is_shared=True),
            backlog=socket.SOMAXCONN,
        )
        try:
            while True:
                await asyncio.sleep(min(self._idle_timeout_seconds, 1.0))
                self._close_expired_connections()
        finally:
            listener.close()
            await runner.cleanup()

    def _accept_connection(self, runner: web.AppRunner) -> asyncio.BaseProtocol:
        if len(self._idle_since) + len(self._waiting_since) >= self._max_connection_count:
            idle_time = next(iter(self._idle_since.values()), math.inf)
            waiting_time = next(iter(self._waiting_since.values()), math.inf)
            # An idle connection may be a new one, whose request is about to arrive.
            if waiting_time <= min(idle_time, time.monotonic() - MIN_EVICTED_EXCHANGE_SECONDS):
                self._waiting_since.popitem(last=False)[0].force_close()
            elif self._idle_since:
                self._idle_since.popitem(last=False)[0].force_close()
            else:
                return _RefusingProtocol()
        assert runner.server is not None
        connection = runner.server()
        self._idle_since[connection] = time.monotonic()
        return connection

    def _close_expired_connections(self) -> None:
        now = time.monotonic()
        for connection, idle_since in list(self._idle_since.items()):
            is_closed = connection.transport is None and now - idle_since > 1.0
            if is_closed or now - idle_since > self._idle_timeout_seconds:
                connection.force_close()
                del self._idle_since[connection]

    async def _serve_exchange(self, request: web.Request) -> web.Response:
        datagram = await request.read()
        replies: asyncio.Future[list[bytes]] = asyncio.get_running_loop().create_future()

        def send_replies(datagrams: list[bytes]) -> None:
            if not replies.done():  # it is cancelled once the agent disconnects
                replies.set_result(datagrams)

        self._idle_since.pop(request.protocol, None)
        self._waiting_since[request.protocol] = time.monotonic()
        try:
            self._receive(datagram, unmap_host(request.remote or ""), send_replies, True)
            datagrams = await replies
        finally:
            if self._waiting_since.pop(request.protocol, None) is not None:  # otherwise it was evicted
                self._idle_since[request.protocol] = time.monotonic()
        return web.Response(body=join_datagrams(datagrams), status=200 if datagrams else 403)
