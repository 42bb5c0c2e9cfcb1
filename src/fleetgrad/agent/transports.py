"""Carrying sealed messages over UDP or HTTP. A failure that is not `Undelivered` is a lost datagram."""

import contextlib
import http.client
import logging
import queue
import select
import socket
import threading
import time
from collections import deque
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from fleetgrad.agent.channel import (
    HTTP_IPV4_OVERHEAD,
    HTTP_IPV6_OVERHEAD,
    UDP_IPV4_OVERHEAD,
    UDP_IPV6_OVERHEAD,
    Overhead,
    Transmission,
)
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.agent.undelivered import Undelivered, open_udp_socket, read_undelivered
from fleetgrad.protocol.codec import EXCHANGE_PATH, DecodeError, split_datagrams
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, MAX_PARTS_PER_REQUEST

_ADDRESS_LIFETIME_SECONDS = 3600.0
_FIRST_RETRANSMISSION_SECONDS = 6.0
_RETRANSMITTED_HEADER_SIZE = 240
_MAX_RESPONSE_SIZE = MAX_PARTS_PER_REQUEST * (2 + MAX_DATAGRAM_SIZE)

logger = logging.getLogger(__name__)


class Transport(Protocol):
    overhead: Overhead

    def send_request(self, transmission: Transmission) -> None:
        """Start the exchange, without waiting for its replies."""

    def receive_reply(self, timeout_seconds: float) -> bytes | Undelivered | None:
        """Return one datagram or failure from any replica, or None by the timeout or earlier."""

    def take_retransmitted_bytes(self) -> int:
        """Return an estimate of the traffic since the last call that `overhead` does not cover."""

    def close(self) -> None: ...


def _may_use_ipv6(replicas: Sequence[ReplicaAddress]) -> bool:
    return not all(replica.host.replace(".", "").isdecimal() for replica in replicas)


class _Endpoint(NamedTuple):
    family: socket.AddressFamily
    address: tuple[Any, ...]
    expiry_time: float


class UdpTransport:
    """The sockets are not connected, so they keep working when the modem gets another address."""

    def __init__(self, replicas: Sequence[ReplicaAddress]) -> None:
        self.overhead = UDP_IPV6_OVERHEAD if _may_use_ipv6(replicas) else UDP_IPV4_OVERHEAD
        self._replicas = replicas
        self._endpoints: dict[int, _Endpoint] = {}
        self._sockets: dict[tuple[int, socket.AddressFamily], socket.socket] = {}
        self._undelivered: deque[Undelivered] = deque()

    def send_request(self, transmission: Transmission) -> None:
        replica_index, datagram = transmission
        try:
            family, address, _ = self._resolve_endpoint(replica_index)
            if (replica_index, family) not in self._sockets:
                self._sockets[replica_index, family] = open_udp_socket(family)
            udp_socket = self._sockets[replica_index, family]
            self._undelivered += read_undelivered(udp_socket)  # a queued error would fail this send
            udp_socket.sendto(datagram, address)
        except OSError as error:
            logger.info("cannot send to %s: %s", self._replicas[replica_index], error)

    def receive_reply(self, timeout_seconds: float) -> bytes | Undelivered | None:
        if self._undelivered:
            return self._undelivered.popleft()
        for udp_socket in select.select(list(self._sockets.values()), [], [], timeout_seconds)[0]:
            self._undelivered += read_undelivered(udp_socket)
            with contextlib.suppress(OSError):
                datagram, address = udp_socket.recvfrom(MAX_DATAGRAM_SIZE)
                # Datagrams from other hosts must not use up the agent's budget.
                if any(address[:2] == endpoint.address[:2] for endpoint in self._endpoints.values()):
                    return datagram
        return self._undelivered.popleft() if self._undelivered else None

    def take_retransmitted_bytes(self) -> int:
        return 0

    def close(self) -> None:
        for udp_socket in self._sockets.values():
            udp_socket.close()

    def _resolve_endpoint(self, replica_index: int) -> _Endpoint:
        endpoint, replica = self._endpoints.get(replica_index), self._replicas[replica_index]
        if endpoint is None or endpoint.expiry_time < time.monotonic():
            family, *_, address = socket.getaddrinfo(replica.host, replica.udp_port, type=socket.SOCK_DGRAM)[
                0
            ]
            endpoint = _Endpoint(family, address, time.monotonic() + _ADDRESS_LIFETIME_SECONDS)
            self._endpoints[replica_index] = endpoint
        return endpoint


class HttpTransport:
    """One connection and thread per exchange: the gateway or a NAT drops an idle one within a window."""

    def __init__(self, replicas: Sequence[ReplicaAddress]) -> None:
        self.overhead = HTTP_IPV6_OVERHEAD if _may_use_ipv6(replicas) else HTTP_IPV4_OVERHEAD
        self._replicas = replicas
        self._replies: queue.SimpleQueue[bytes | Undelivered] = queue.SimpleQueue()
        self._retransmitted_sizes: queue.SimpleQueue[int] = queue.SimpleQueue()

    def send_request(self, transmission: Transmission) -> None:
        threading.Thread(target=self._run_exchange, args=transmission, daemon=True).start()

    def receive_reply(self, timeout_seconds: float) -> bytes | Undelivered | None:
        try:
            return self._replies.get(timeout=timeout_seconds)
        except queue.Empty:
            return None

    def take_retransmitted_bytes(self) -> int:
        return sum(self._retransmitted_sizes.get() for _ in range(self._retransmitted_sizes.qsize()))

    def close(self) -> None:
        """Exchanges in flight end by themselves."""

    def _run_exchange(self, replica_index: int, datagram: bytes) -> None:
        replica, start_time, replies = self._replicas[replica_index], time.monotonic(), []
        try:
            replies = split_datagrams(_post_request(replica, datagram))
        except ConnectionRefusedError:
            self._replies.put(Undelivered(datagram))
        except (OSError, http.client.HTTPException, DecodeError) as error:
            logger.info("no reply from %s: %r", replica, error)
        # TCP hides its retransmissions. Its timer doubles, so count one each time that the duration doubles.
        retransmission_count = int(
            (time.monotonic() - start_time) / _FIRST_RETRANSMISSION_SECONDS
        ).bit_length()
        exchange_size = len(datagram) + sum(map(len, replies)) + _RETRANSMITTED_HEADER_SIZE
        self._retransmitted_sizes.put(retransmission_count * exchange_size)
        for reply in replies:
            self._replies.put(reply)


def _post_request(replica: ReplicaAddress, datagram: bytes) -> bytes:
    host = f"[{replica.host}]" if ":" in replica.host else replica.host
    # HTTPConnection would add a header, and send the body in a segment of its own.
    header = f"POST {EXCHANGE_PATH} HTTP/1.1\r\nHost: {host}:{replica.http_port}\r\n"
    header += f"Content-Length: {len(datagram)}\r\n\r\n"
    with socket.create_connection((replica.host, replica.http_port), MAX_ROUND_TRIP_SECONDS) as connection:
        connection.sendall(header.encode() + datagram)
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            if response.status != http.HTTPStatus.OK:
                raise http.client.HTTPException(f"status={response.status}")
            return response.read(_MAX_RESPONSE_SIZE)
