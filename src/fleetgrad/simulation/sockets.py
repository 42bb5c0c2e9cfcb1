"""Carrying the requests of many agents over the shipped transports, in one event loop."""

import asyncio
import contextlib
import time
import zlib
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Literal

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.agent.transports import HttpTransport, Transport, UdpTransport
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce

_UDP_TRANSPORT_COUNT = 8  # several source ports, so that the kernel spreads the agents over gateway workers
_SOCKET_BUFFER_BYTES = 2**22
_HTTP_POLL_SECONDS = 0.005

Receive = Callable[[bytes | Undelivered], None]


class SharedTransport:
    def __init__(
        self, transports: Sequence[Transport], replicas: Sequence[ReplicaAddress], time_scale: float
    ) -> None:
        self._replicas = tuple(replicas)
        self._transports = transports
        self._lifetime_seconds = MAX_ROUND_TRIP_SECONDS / time_scale
        self._receivers: OrderedDict[bytes, tuple[float, Receive]] = OrderedDict()

    def register_replica(self, replica: ReplicaAddress) -> int:
        """Return the `replica_index` for `send`. Agents learn new addresses, each at its own time."""
        if replica not in self._replicas:
            self._replicas += (replica,)
            for transport in self._transports:
                transport.set_replicas(self._replicas)
        return self._replicas.index(replica)

    def send(self, agent_name: str, transmission: Transmission, receive: Receive) -> None:
        """Send a request, and call `receive` with each reply to it, or with its failure if that is known."""
        now = time.monotonic()
        while self._receivers and next(iter(self._receivers.values()))[0] < now:
            self._receivers.popitem(last=False)
        self._receivers[read_own_nonce(transmission.datagram)] = (now + self._lifetime_seconds, receive)
        transport = self._transports[zlib.crc32(agent_name.encode()) % len(self._transports)]
        transport.send_request(transmission)
        if transport.has_reply:  # the send took an error from the socket, which is then no longer readable
            asyncio.get_running_loop().call_soon(self.dispatch_replies, transport)

    def dispatch_replies(self, transport: Transport) -> None:
        """Deliver what `transport` has already received."""
        while transport.has_reply and (reply := transport.receive_reply(0)) is not None:
            nonce = (
                read_own_nonce(reply.datagram)
                if isinstance(reply, Undelivered)
                else read_request_nonce(reply)
            )
            if receiver := self._receivers.get(nonce):
                receiver[1](reply)


def _read_udp_replies(shared: SharedTransport, transport: UdpTransport) -> None:
    transport.read_sockets(0)
    shared.dispatch_replies(transport)


async def _poll_http_replies(shared: SharedTransport, transport: HttpTransport) -> None:
    while True:
        shared.dispatch_replies(transport)
        transport.take_retransmitted_bytes()
        await asyncio.sleep(_HTTP_POLL_SECONDS)


@contextlib.asynccontextmanager
async def open_shared_transport(
    kind: Literal["udp", "http"], replicas: Sequence[ReplicaAddress], time_scale: float
) -> AsyncIterator[SharedTransport]:
    loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as stack:
        if kind == "http":
            http_transport = HttpTransport(replicas)
            stack.callback(http_transport.close)
            shared = SharedTransport([http_transport], replicas, time_scale)
            stack.callback(loop.create_task(_poll_http_replies(shared, http_transport)).cancel)
        else:
            transports = [UdpTransport(replicas, _SOCKET_BUFFER_BYTES) for _ in range(_UDP_TRANSPORT_COUNT)]
            shared = SharedTransport(transports, replicas, time_scale)
            for transport in transports:
                stack.callback(transport.close)
                # The loop watches the selector, never a socket: libuv crashes on a queued ICMP error.
                loop.add_reader(transport.selector, _read_udp_replies, shared, transport)
                stack.callback(loop.remove_reader, transport.selector)
        yield shared
