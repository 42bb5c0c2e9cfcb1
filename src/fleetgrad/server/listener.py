"""Accepting connections, of which hosts without credentials can hold only a bounded number."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import NoReturn

MAX_ANONYMOUS_CONNECTION_COUNT = 128
"""Of one port. A connection is anonymous until its TLS handshake ends, and always on a port without TLS."""
_ACCEPT_RETRY_SECONDS = 0.1


async def accept_connections(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.Protocol],
    ssl_context: ssl.SSLContext | None,
) -> NoReturn:
    """At the limit, close the oldest anonymous connection, so that idle ones cannot exclude a new client."""
    loop = asyncio.get_running_loop()
    anonymous_sockets: list[socket.socket] = []

    async def start_protocol(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(create_protocol, connection, ssl=ssl_context)
        if ssl_context and connection in anonymous_sockets:
            anonymous_sockets.remove(connection)

    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
            except OSError:  # the client has reset the connection, or no descriptor is free
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                continue
            anonymous_sockets[:] = [*(s for s in anonymous_sockets if s.fileno() >= 0), connection]
            if len(anonymous_sockets) > MAX_ANONYMOUS_CONNECTION_COUNT:
                with contextlib.suppress(
                    OSError
                ):  # its transport then reads the end of the stream, and closes it
                    anonymous_sockets.pop(0).shutdown(socket.SHUT_RDWR)
            tasks.create_task(start_protocol(connection))
            await asyncio.sleep(0)
