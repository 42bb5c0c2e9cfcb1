"""Binding a replica's listening sockets."""

import socket

from fleetgrad.config.replica import WILDCARD_HOSTS
from fleetgrad.errors import FleetgradError

LOOPBACK_HOST = "127.0.0.1"


def bind_socket(
    host: str, port: int, kind: socket.SocketKind = socket.SOCK_STREAM, is_shared: bool = False
) -> socket.socket:
    """Return a non-blocking socket. As in etcd, either wildcard `host` accepts both IPv4 and IPv6.

    Args:
        is_shared: Other processes bind the same port, and the kernel assigns each flow to one of them.
    """
    if host in WILDCARD_HOSTS:
        host = "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=kind)[0]
        listener = socket.socket(family, kind)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT if is_shared else socket.SO_REUSEADDR, 1)
        if family == socket.AF_INET6:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        listener.bind(address)
    except OSError as error:
        raise FleetgradError(f"cannot listen on {host} port={port}: {error}") from error
    listener.setblocking(False)
    return listener


def unmap_host(host: str) -> str:
    """Return a client's address in the form that an IPv4 socket would report, if it has one."""
    return host.removeprefix("::ffff:")
