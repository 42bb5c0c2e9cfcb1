"""Ending the TCP connections that a partition has left silent.

etcd 3.5 keeps such a connection until the kernel's next retransmission, up to two minutes later.
"""

import contextlib
import ctypes
import errno
import functools
import logging
import os
import socket
import stat
import struct
from collections.abc import Collection, Iterator

import aiohttp

from fleetgrad.storage.etcd_client import REQUEST_TIMEOUT_SECONDS

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""System calls of Linux 5.6. Some builds of Python wrap the first, and none the second."""
_LINGER_WITHOUT_TIMEOUT = struct.pack("ii", 1, 0)
_BYTES_RECEIVED = struct.Struct("128xQ")
"""The field `tcpi_bytes_received` of Linux's `tcp_info`."""
_KEEPALIVE_SECONDS = 1
_POOL_IDLE_SECONDS = 5

logger = logging.getLogger(__name__)


def create_expiring_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    """Return a socket that retransmits data only for `REQUEST_TIMEOUT_SECONDS`, even if its process dies.

    etcd's membership changes are unconditional, so one that arrives after a partition could remove a voter.
    A partition also ends the socket while it is idle in a pool, so that no later request times out on it.
    """
    connection = socket.socket(*address_info[:3])
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * REQUEST_TIMEOUT_SECONDS))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _POOL_IDLE_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, round(REQUEST_TIMEOUT_SECONDS))
    return connection


@functools.cache
def _warn_once_if_refused(error_number: int) -> None:
    """Other errors mean that the descriptor or the process has just ended."""
    if error_number in (errno.EPERM, errno.EACCES, errno.ENOSYS):
        logger.warning(
            "cannot access etcd's sockets through pidfd_open and pidfd_getfd: %s; "
            "recovery from a partition can take two minutes longer",
            os.strerror(error_number),
        )


def _iterate_connections(pid: int) -> Iterator[socket.socket]:
    """Yield a duplicate of each TCP socket. If the system forbids that, only recovery is slower."""
    call_kernel = ctypes.CDLL(None, use_errno=True).syscall
    with contextlib.suppress(OSError), contextlib.ExitStack() as resources:
        process_descriptor = call_kernel(_PIDFD_OPEN, pid, 0)
        if process_descriptor < 0:
            _warn_once_if_refused(ctypes.get_errno())
            return
        resources.callback(os.close, process_descriptor)
        for name in os.listdir(f"/proc/{pid}/fd"):
            if (descriptor := call_kernel(_PIDFD_GETFD, process_descriptor, int(name), 0)) < 0:
                _warn_once_if_refused(ctypes.get_errno())
            elif not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                os.close(descriptor)
            else:
                with socket.socket(fileno=descriptor) as duplicate:
                    if duplicate.proto == socket.IPPROTO_TCP:
                        yield duplicate


def reset_connections_at_exit(pid: int) -> None:
    """A FIN does not end a peer's blocked write, so it would accept no stream until its retransmission."""
    for connection in _iterate_connections(pid):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_WITHOUT_TIMEOUT)


def reset_connections(pid: int, inodes: Collection[int]) -> None:
    """End the connections whose sockets have `inodes`. Raft tolerates the loss of any message."""
    for connection in _iterate_connections(pid):
        with contextlib.suppress(OSError):  # It has ended already.
            if os.fstat(connection.fileno()).st_ino in inodes:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_WITHOUT_TIMEOUT)
                connection.shutdown(socket.SHUT_RDWR)


def _uses_port(connection: socket.socket, ports: Collection[int]) -> bool:
    return connection.getpeername()[1] in ports or connection.getsockname()[1] in ports


def count_received_bytes(pid: int, ports: Collection[int]) -> dict[int, int]:
    """Return the bytes that each connection from or to `ports` has received, by its socket's inode."""
    byte_counts = {}
    for connection in _iterate_connections(pid):
        with contextlib.suppress(OSError):  # It listens, or is not connected.
            if _uses_port(connection, ports):
                info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_RECEIVED.size)
                byte_counts[os.fstat(connection.fileno()).st_ino] = _BYTES_RECEIVED.unpack(info)[0]
    return byte_counts


def list_outbound_inodes(pid: int, ports: Collection[int]) -> set[int]:
    """Return the socket inode of each connection to `ports`."""
    inodes = set()
    for connection in _iterate_connections(pid):
        with contextlib.suppress(OSError):  # It listens, or is not connected.
            if connection.getpeername()[1] in ports:
                inodes.add(os.fstat(connection.fileno()).st_ino)
    return inodes


def set_connection_timeouts(pid: int, ports: Collection[int], timeout_ms: int) -> None:
    """Make the kernel end each connection from or to `ports` once its other host is silent for `timeout_ms`.

    The other host's kernel answers the keepalive probes, so an idle or slow process is not affected.
    """
    for connection in _iterate_connections(pid):
        with contextlib.suppress(OSError):  # It listens, or is not connected.
            if _uses_port(connection, ports):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in (socket.TCP_KEEPINTVL, socket.TCP_KEEPIDLE):
                    if connection.getsockopt(socket.IPPROTO_TCP, option) != _KEEPALIVE_SECONDS:
                        connection.setsockopt(socket.IPPROTO_TCP, option, _KEEPALIVE_SECONDS)
