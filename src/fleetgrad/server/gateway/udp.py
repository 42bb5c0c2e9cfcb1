"""The datagram transport. A reply that does not fit the send buffer is lost, like any other datagram."""

import asyncio
import contextlib
import socket
from functools import partial
from typing import Any

from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE
from fleetgrad.server.gateway.sockets import Receive, bind_shared_socket

BUFFER_BYTES = 16 << 20
"""Room for several thousand agents that retry at once. Linux caps it at net.core.rmem_max."""
_DATAGRAMS_PER_ITERATION = 256


async def serve_udp(host: str, port: int, receive: Receive) -> None:
    loop = asyncio.get_running_loop()
    failure: asyncio.Future[None] = loop.create_future()

    def send_replies(address: Any, datagrams: list[bytes]) -> None:
        with contextlib.suppress(OSError):
            for datagram in datagrams:
                udp_socket.sendto(datagram, address)

    def read_datagrams() -> None:
        try:
            for _ in range(_DATAGRAMS_PER_ITERATION):
                # The extra byte distinguishes an oversized datagram from a full one.
                datagram, address = udp_socket.recvfrom(MAX_DATAGRAM_SIZE + 1)
                receive(datagram, address[0], partial(send_replies, address), False)
        except BlockingIOError:
            pass
        except Exception as error:
            loop.remove_reader(udp_socket.fileno())
            failure.set_exception(error)

    with bind_shared_socket(host, port, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        loop.add_reader(udp_socket.fileno(), read_datagrams)
        try:
            await failure
        finally:
            loop.remove_reader(udp_socket.fileno())
