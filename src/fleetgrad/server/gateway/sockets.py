"""The agents' ports, which all workers of a replica share."""

import socket
from collections.abc import Callable

from fleetgrad.coordinator.gateway import Send
from fleetgrad.errors import FleetgradError

Receive = Callable[[bytes, str, Send, bool], None]
"""Takes (datagram, host, send, has_connection)."""


def bind_shared_socket(host: str, port: int, kind: socket.SocketKind) -> socket.socket:
    """Bind with SO_REUSEPORT: the kernel assigns each flow to one worker."""
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=kind)[0]
        shared_socket = socket.socket(family, kind)
        shared_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        shared_socket.bind(address)
    except OSError as error:
        raise FleetgradError(f"cannot listen on {host} port={port}: {error}") from error
    shared_socket.setblocking(False)
    return shared_socket
