"""Carrying the requests of many agents over the sockets of one process."""

import asyncio
import contextlib
import socket
import time
import zlib
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Literal, Protocol

import aiohttp

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.config.replica import format_url
from fleetgrad.protocol.codec import EXCHANGE_PATH, DecodeError, split_datagrams
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce

_SOCKETS_PER_REPLICA = 8  # several source ports, so that the kernel spreads the agents over gateway workers
_RECEIVE_BUFFER_BYTES = 2**22
_HTTP_TIMEOUT = aiohttp.ClientTimeout(total=30)

Receive = Callable[[bytes], None]


class SharedTransport(Protocol):
    def send(self, agent_name: str, transmission: Transmission, receive: Receive) -> None:
        """Send a request, and call `receive` with each reply to it. A failure is the same as a loss."""


class _UdpTransport(asyncio.DatagramProtocol):
    def __init__(self, time_scale: float) -> None:
        self.sockets: list[list[asyncio.DatagramTransport]] = []
        self._lifetime_seconds = MAX_ROUND_TRIP_SECONDS / time_scale
        self._receivers: OrderedDict[bytes, tuple[float, Receive]] = OrderedDict()

    def send(self, agent_name: str, transmission: Transmission, receive: Receive) -> None:
        now = time.monotonic()
        while self._receivers and next(iter(self._receivers.values()))[0] < now:
            self._receivers.popitem(last=False)
        self._receivers[read_own_nonce(transmission.datagram)] = (now + self._lifetime_seconds, receive)
        socket_index = zlib.crc32(agent_name.encode()) % _SOCKETS_PER_REPLICA
        self.sockets[transmission.replica_index][socket_index].sendto(transmission.datagram)

    def datagram_received(self, data: bytes, address: object) -> None:
        if receiver := self._receivers.get(read_request_nonce(data)):
            receiver[1](data)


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
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, DecodeError):
            async with self._session.post(
                self._urls[transmission.replica_index], data=transmission.datagram
            ) as response:
                response.raise_for_status()
                for datagram in split_datagrams(await response.read()):
                    receive(datagram)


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
    udp_transport = _UdpTransport(time_scale)
    with contextlib.ExitStack() as stack:
        for replica in replicas:
            udp_transport.sockets.append([])
            for _ in range(_SOCKETS_PER_REPLICA):
                endpoint, _ = await asyncio.get_running_loop().create_datagram_endpoint(
                    lambda: udp_transport, remote_addr=(replica.host, replica.udp_port)
                )
                stack.callback(endpoint.close)
                endpoint.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES
                )
                udp_transport.sockets[-1].append(endpoint)
        yield udp_transport
