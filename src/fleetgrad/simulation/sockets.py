"""Carrying the requests of many agents over the sockets of one process."""

import asyncio
import contextlib
import socket
import time
import zlib
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from typing import Literal, Protocol

import aiohttp

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.agent.undelivered import Undelivered, open_udp_socket, read_undelivered
from fleetgrad.config.replica import format_url
from fleetgrad.protocol.codec import EXCHANGE_PATH, DecodeError, split_datagrams
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce

_SOCKETS_PER_REPLICA = 8  # several source ports, so that the kernel spreads the agents over gateway workers
_SOCKET_BUFFER_BYTES = 2**22
_HTTP_TIMEOUT = aiohttp.ClientTimeout(total=30)

Receive = Callable[[bytes | Undelivered], None]


class SharedTransport(Protocol):
    def send(self, agent_name: str, transmission: Transmission, receive: Receive) -> None:
        """Send a request, and call `receive` with each reply to it, or with its failure if that is known."""


class _SocketReader(asyncio.DatagramProtocol):
    def __init__(self, udp_socket: socket.socket, receive: Receive) -> None:
        self._socket, self._receive = udp_socket, receive

    def datagram_received(self, data: bytes, address: object) -> None:
        self._receive(data)

    def error_received(self, error: Exception) -> None:
        for undelivered in read_undelivered(self._socket):
            self._receive(undelivered)


class _UdpTransport:
    def __init__(self, time_scale: float) -> None:
        self.sockets: list[list[socket.socket]] = []
        self._lifetime_seconds = MAX_ROUND_TRIP_SECONDS / time_scale
        self._receivers: OrderedDict[bytes, tuple[float, Receive]] = OrderedDict()

    def send(self, agent_name: str, transmission: Transmission, receive: Receive) -> None:
        now = time.monotonic()
        while self._receivers and next(iter(self._receivers.values()))[0] < now:
            self._receivers.popitem(last=False)
        self._receivers[read_own_nonce(transmission.datagram)] = (now + self._lifetime_seconds, receive)
        socket_index = zlib.crc32(agent_name.encode()) % _SOCKETS_PER_REPLICA
        udp_socket = self.sockets[transmission.replica_index][socket_index]
        try:
            udp_socket.send(transmission.datagram)
        except OSError:
            # The send took the error of an earlier request, which the event loop will now not report.
            if earlier_requests := read_undelivered(udp_socket):
                for undelivered in (*earlier_requests, Undelivered(transmission.datagram)):
                    asyncio.get_running_loop().call_soon(self.dispatch_reply, undelivered)

    def dispatch_reply(self, reply: bytes | Undelivered) -> None:
        nonce = (
            read_own_nonce(reply.datagram) if isinstance(reply, Undelivered) else read_request_nonce(reply)
        )
        if receiver := self._receivers.get(nonce):
            receiver[1](reply)


class _HttpTransport:
    def __init__(self, session: aiohttp.ClientSession, replicas: Sequence[ReplicaAddress]) -> None:
        self.tasks: set[asyncio.Task[None]] = set()
        self._session = session
        self._urls = [
            format_url(replica.host, replica.http_port, "http") + EXCHANGE_PATH for replica in replicas
        ]

    def send(self, agent_name: str, transmission: Transmission, receive: Receive) -> None:
        task = asyncio.create_task(self._exchange(transmission, receive))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def _exchange(self, transmission: Transmission, receive: Receive) -> None:
        try:
            async with self._session.post(
                self._urls[transmission.replica_index], data=transmission.datagram
            ) as response:
                response.raise_for_status()
                for datagram in split_datagrams(await response.read()):
                    receive(datagram)
        except aiohttp.ClientConnectorError:
            receive(Undelivered(transmission.datagram))
        except (aiohttp.ClientError, TimeoutError, DecodeError):
            return


@contextlib.asynccontextmanager
async def open_shared_transport(
    kind: Literal["udp", "http"], replicas: Sequence[ReplicaAddress], time_scale: float
) -> AsyncIterator[SharedTransport]:
    if kind == "http":
        connector = aiohttp.TCPConnector(limit=0, limit_per_host=128, force_close=True)
        async with aiohttp.ClientSession(connector=connector, timeout=_HTTP_TIMEOUT) as session:
            http_transport = _HttpTransport(session, replicas)
            try:
                yield http_transport
            finally:
                for task in list(http_transport.tasks):
                    task.cancel()
        return
    udp_transport, loop = _UdpTransport(time_scale), asyncio.get_running_loop()
    with contextlib.ExitStack() as stack:
        for replica in replicas:
            (family, *_, address), *_ = await loop.getaddrinfo(
                replica.host, replica.udp_port, type=socket.SOCK_DGRAM
            )
            udp_transport.sockets.append([open_udp_socket(family) for _ in range(_SOCKETS_PER_REPLICA)])
            for udp_socket in udp_transport.sockets[-1]:
                udp_socket.connect(address)
                for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
                    udp_socket.setsockopt(socket.SOL_SOCKET, option, _SOCKET_BUFFER_BYTES)
                endpoint, _ = await loop.create_datagram_endpoint(
                    partial(_SocketReader, udp_socket, udp_transport.dispatch_reply), sock=udp_socket
                )
                stack.callback(endpoint.close)
        yield udp_transport
