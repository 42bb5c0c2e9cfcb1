"""Requests that the network reports as undeliverable, for example because no process listens on the port.

Linux queues each ICMP error on the socket, with the start of the datagram that caused it. See ip(7).
On other systems the agent waits for the request's timeout.
"""

import contextlib
import socket
import sys
from typing import NamedTuple

from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE

_RECEIVE_ERRORS_OPTIONS = {
    socket.AF_INET: (socket.IPPROTO_IP, 11),  # IP_RECVERR
    socket.AF_INET6: (socket.IPPROTO_IPV6, 25),  # IPV6_RECVERR
}


class Undelivered(NamedTuple):
    datagram: bytes
    """The request, which ICMP may have truncated after its header."""


def open_udp_socket(family: socket.AddressFamily) -> socket.socket:
    """Return a non-blocking socket that queues ICMP errors.

    Use it for one replica only: while an error is queued, the next send fails, whatever its destination.
    """
    udp_socket = socket.socket(family, socket.SOCK_DGRAM)
    udp_socket.setblocking(False)
    if sys.platform == "linux":
        udp_socket.setsockopt(*_RECEIVE_ERRORS_OPTIONS[family], 1)
    return udp_socket


def read_undelivered(udp_socket: socket.socket) -> list[Undelivered]:
    """Empty the socket's error queue."""
    requests = []
    with contextlib.suppress(BlockingIOError):
        while sys.platform == "linux":
            requests.append(Undelivered(udp_socket.recv(MAX_DATAGRAM_SIZE, socket.MSG_ERRQUEUE)))
    return requests
