"""The datagram transport. A reply that does not fit the send buffer is lost, like any other datagram."""

import asyncio
import socket
from collections.abc import Awaitable, Callable

from fleetgrad.coordinator.batches import Rows
from fleetgrad.native.datagrams import PackedReplies, ReceiveBuffer
from fleetgrad.server.pacing import wait_for_next_poll
from fleetgrad.server.sockets import bind_socket

BUFFER_BYTES = 16 << 20
"""Room for several thousand agents that retry at once. Linux caps it at net.core.rmem_max."""
MAX_BATCH_SIZE = 1024
_MIN_COLLECTION_SECONDS, _MAX_COLLECTION_SECONDS = 0.002, 0.02
"""The pause after the socket is drained, so that datagrams share the cost of the next read."""
_BURST_BYTES_PER_SECOND = 400e6
"""The pause ends before this rate fills the buffer. Linux charges 0.8 to 2.3 KB for each datagram."""
_MAX_EXTENSION_SECONDS = 0.04
_MAX_UNREAD_BYTES = 128 << 10
_SO_MEMINFO = 55
"""Linux's value. Its first field is the memory of the socket's unread datagrams."""
_IP_PKTINFO = 8
"""Linux's value. The `socket` module has it only from Python 3.12."""

ReceiveBatch = Callable[[list[bytes], Rows, Rows], Awaitable[None]]
"""Takes (datagrams, routes, hosts). While it waits, the kernel drops what the socket's buffer cannot hold."""


class UdpListener:
    def __init__(self, host: str, port: int) -> None:
        self._socket = udp_socket = bind_socket(host, port, socket.SOCK_DGRAM, is_shared=True)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        if udp_socket.family == socket.AF_INET:
            udp_socket.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        else:  # it covers IPv4 peers too, as mapped addresses
            udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
        self._buffer = ReceiveBuffer(MAX_BATCH_SIZE)

    def close(self) -> None:
        self._socket.close()

    def transmit_replies(self, replies: PackedReplies, routes: Rows) -> None:
        replies.send_datagrams(self._socket.fileno(), routes)

    async def _wait_until_readable(self) -> None:
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._socket.fileno(), is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(self._socket.fileno())

    def read_datagrams(self) -> tuple[list[bytes], Rows, Rows]:
        """The next call overwrites the routes and hosts."""
        return self._buffer.receive_datagrams(self._socket.fileno())

    def _has_few_datagrams(self, max_bytes: float) -> bool:
        try:
            return 0 < self._socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO) <= max_bytes
        except OSError:  # gVisor lacks the option
            return False

    async def serve_datagrams(
        self, receive: ReceiveBatch, is_read_scheduled: Callable[[], bool] = lambda: False
    ) -> None:
        """While `is_read_scheduled`, a few datagrams are left for the caller of `read_datagrams`."""
        buffer_bytes = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        fill_seconds, max_unread_bytes = (
            buffer_bytes / _BURST_BYTES_PER_SECOND,
            min(buffer_bytes / 8, _MAX_UNREAD_BYTES),
        )
        pause_seconds = min(max(fill_seconds, _MIN_COLLECTION_SECONDS), _MAX_COLLECTION_SECONDS)
        while True:
            if is_read_scheduled() and self._has_few_datagrams(max_unread_bytes):
                await wait_for_next_poll(pause_seconds, _MAX_EXTENSION_SECONDS)
                continue
            datagrams, routes, hosts = self.read_datagrams()
            if datagrams:
                await receive(datagrams, routes, hosts)
                await wait_for_next_poll(
                    pause_seconds if len(datagrams) < MAX_BATCH_SIZE else 0, _MAX_EXTENSION_SECONDS
                )
            else:
                await self._wait_until_readable()
