"""Carrying sealed messages over UDP or HTTP. A failure that is not `Undelivered` is a lost datagram."""

import contextlib
import http.client
import queue
import selectors
import socket
import time
from collections import deque
from collections.abc import Sequence
from typing import Protocol

from fleetgrad.agent.channel import (
    HTTP_IPV4_OVERHEAD,
    HTTP_IPV6_OVERHEAD,
    UDP_IPV4_OVERHEAD,
    UDP_IPV6_OVERHEAD,
    Overhead,
    Transmission,
    get_icmp_error_size,
)
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.route import Endpoint, Route
from fleetgrad.agent.undelivered import Undelivered, open_udp_socket, read_undelivered
from fleetgrad.protocol.codec import DecodeError, split_datagrams
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE

_MAX_READ_COUNT = 64
_FIRST_RETRANSMISSION_SECONDS = 6.0
_RETRANSMITTED_HEADER_SIZE = 240

logger = get_logger(__name__)


class Transport(Protocol):
    overhead: Overhead
    routes: list[Route]

    @property
    def has_reply(self) -> bool:
        """True if `receive_reply` has a result without reading from the network."""

    def set_replicas(self, replicas: Sequence[ReplicaAddress]) -> None:
        """Replace `routes` and `overhead`. The exchanges with the replicas that stay continue."""

    def start_threads(self) -> None:
        """Start the threads that the first `send_request` would otherwise start."""

    def send_request(self, transmission: Transmission) -> None:
        """Start the exchange, without waiting for its replies."""

    def receive_reply(self, timeout_seconds: float) -> bytes | Undelivered | None:
        """Return one datagram or failure from any replica, or None by the timeout or earlier."""

    def take_retransmitted_bytes(self) -> int:
        """Return an estimate of the traffic since the last call that `overhead` does not cover."""

    def close(self) -> None: ...


def _may_use_ipv6(replicas: Sequence[ReplicaAddress]) -> bool:
    return not all(replica.host.replace(".", "").isdecimal() for replica in replicas)


class UdpTransport:
    """The sockets are not connected, so they keep working when the modem gets another address."""

    def __init__(self, replicas: Sequence[ReplicaAddress], buffer_bytes: int | None = None) -> None:
        """`buffer_bytes` replaces the system's size of the sockets' buffers."""
        self.selector = selectors.DefaultSelector()
        self._buffer_bytes = buffer_bytes
        self._routes: dict[ReplicaAddress, Route] = {}
        self._sockets: dict[tuple[Route, socket.AddressFamily], socket.socket] = {}
        self._replies: deque[bytes | Undelivered] = deque()
        self._duplicate_bytes = 0
        self.set_replicas(replicas)

    def set_replicas(self, replicas: Sequence[ReplicaAddress]) -> None:
        self.overhead = UDP_IPV6_OVERHEAD if _may_use_ipv6(replicas) else UDP_IPV4_OVERHEAD
        self._routes = {r: self._routes.get(r) or Route(r.host, r.udp_port) for r in replicas}
        self.routes = [self._routes[replica] for replica in replicas]
        for key in [key for key in self._sockets if key[0] not in self.routes]:
            with self._sockets.pop(key) as udp_socket:
                self.selector.unregister(udp_socket)

    @property
    def has_reply(self) -> bool:
        return bool(self._replies)

    def start_threads(self) -> None:
        """UDP exchanges run in the caller's thread."""

    def send_request(self, transmission: Transmission) -> None:
        route, datagram = self.routes[transmission.replica_index], transmission.datagram
        sent_count = 0
        for family, address in _choose_endpoints(route, datagram):
            try:
                udp_socket = self._get_socket(route, family)
                self._read_errors(route, udp_socket)  # a queued error would fail this send
                udp_socket.sendto(datagram, address)
                sent_count += 1
            except OSError as error:
                route.record_undelivered(read_own_nonce(datagram))
                logger.info("cannot send to address=%s: %s", address, error)
        if sent_count > 1:
            self._duplicate_bytes += len(datagram) + self.overhead.per_datagram

    def receive_reply(self, timeout_seconds: float) -> bytes | Undelivered | None:
        if not self._replies:
            self.read_sockets(timeout_seconds)
        return self._replies.popleft() if self._replies else None

    def read_sockets(self, timeout_seconds: float) -> None:
        """Wait until a socket is readable, and keep what has arrived for `receive_reply`."""
        for key, _ in self.selector.select(timeout_seconds):
            route, udp_socket = key.data
            self._read_errors(route, udp_socket)
            with contextlib.suppress(OSError):
                for _ in range(_MAX_READ_COUNT):
                    datagram, address = udp_socket.recvfrom(MAX_DATAGRAM_SIZE)
                    # Datagrams from other hosts must not use up the agent's budget.
                    if route.record_reply(read_request_nonce(datagram), address):
                        self._replies.append(datagram)

    def take_retransmitted_bytes(self) -> int:
        byte_count, self._duplicate_bytes = self._duplicate_bytes, 0
        return byte_count

    def close(self) -> None:
        self.selector.close()
        for udp_socket in self._sockets.values():
            udp_socket.close()

    def _get_socket(self, route: Route, family: socket.AddressFamily) -> socket.socket:
        udp_socket = self._sockets.get((route, family))
        if udp_socket is None:
            udp_socket = self._sockets[route, family] = open_udp_socket(family)
            self.selector.register(udp_socket, selectors.EVENT_READ, (route, udp_socket))
            if self._buffer_bytes is not None:
                for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
                    udp_socket.setsockopt(socket.SOL_SOCKET, option, self._buffer_bytes)
        return udp_socket

    def _read_errors(self, route: Route, udp_socket: socket.socket) -> None:
        for undelivered in read_undelivered(udp_socket):
            if route.record_undelivered(read_own_nonce(undelivered.datagram)):
                self._replies.append(undelivered)
            else:
                self._duplicate_bytes += get_icmp_error_size(undelivered.datagram, self.overhead)


class HttpTransport:
    """One connection per exchange: the gateway or a NAT drops an idle one within a window."""

    def __init__(self, replicas: Sequence[ReplicaAddress]) -> None:
        from fleetgrad.agent.http_client import HttpClient  # asyncio would add 2 MB to an agent over UDP

        self.set_replicas(replicas)
        self._replies: queue.SimpleQueue[bytes | Undelivered] = queue.SimpleQueue()
        self._retransmitted_sizes: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._client = HttpClient()

    def set_replicas(self, replicas: Sequence[ReplicaAddress]) -> None:
        self.overhead = HTTP_IPV6_OVERHEAD if _may_use_ipv6(replicas) else HTTP_IPV4_OVERHEAD
        self._replicas = replicas
        self.routes = [Route(replica.host, replica.http_port) for replica in replicas]

    @property
    def has_reply(self) -> bool:
        return not self._replies.empty()

    def start_threads(self) -> None:
        self._client.start_event_loop()

    def send_request(self, transmission: Transmission) -> None:
        replica_index, datagram = transmission
        replica, route = self._replicas[replica_index], self.routes[replica_index]
        endpoints = _choose_endpoints(route, datagram)
        for endpoint in endpoints:
            self._client.start_task(self._run_exchange(replica, route, datagram, endpoint))
        if len(endpoints) > 1:
            self._retransmitted_sizes.put(len(datagram) + sum(self.overhead))

    def receive_reply(self, timeout_seconds: float) -> bytes | Undelivered | None:
        try:
            return self._replies.get(timeout=timeout_seconds)
        except queue.Empty:
            return None

    def take_retransmitted_bytes(self) -> int:
        return sum(self._retransmitted_sizes.get() for _ in range(self._retransmitted_sizes.qsize()))

    def close(self) -> None:
        self._client.close()

    async def _run_exchange(
        self, replica: ReplicaAddress, route: Route, datagram: bytes, endpoint: Endpoint
    ) -> None:
        nonce = read_own_nonce(datagram)
        start_time, replies = time.monotonic(), []
        try:
            body = await self._client.post_request(replica, endpoint, datagram)
            replies = split_datagrams(body)
            route.record_reply(nonce, endpoint.address)
        except (OSError, http.client.HTTPException, DecodeError) as error:
            logger.info("no reply from address=%s: %r", endpoint.address, error)
            if route.record_undelivered(nonce) and isinstance(error, ConnectionRefusedError):
                self._replies.put(Undelivered(datagram))
        except Exception:  # no caller reads the task's result
            logger.exception("the HTTP exchange with address=%s failed", endpoint.address)
        # TCP hides its retransmissions. Its timer doubles, so count one each time that the duration doubles.
        retransmission_count = int(
            (time.monotonic() - start_time) / _FIRST_RETRANSMISSION_SECONDS
        ).bit_length()
        exchange_size = len(datagram) + sum(map(len, replies)) + _RETRANSMITTED_HEADER_SIZE
        self._retransmitted_sizes.put(retransmission_count * exchange_size)
        for reply in replies:
            self._replies.put(reply)


def _choose_endpoints(route: Route, datagram: bytes) -> list[Endpoint]:
    try:
        return route.choose_endpoints(read_own_nonce(datagram))
    except OSError as error:
        logger.info("cannot resolve host=%s: %s", route.host, error)
        return []
