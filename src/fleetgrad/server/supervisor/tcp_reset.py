"""Making a child's exit reset its TCP connections.

After a partition, a peer's etcd may be blocked in a write to such a connection. A FIN does not end that
write, so the peer would accept no new stream until its next retransmission.
"""

import contextlib
import ctypes
import logging
import os
import socket
import struct

import psutil

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""System calls of Linux 5.6. Some builds of Python wrap the first, and none the second."""
_LINGER_WITHOUT_TIMEOUT = struct.pack("ii", 1, 0)

logger = logging.getLogger(__name__)


def reset_connections_at_exit(pid: int) -> None:
    """If the system forbids access to the child's sockets, only recovery is slower."""
    call_kernel = ctypes.CDLL(None, use_errno=True).syscall
    with contextlib.suppress(OSError, psutil.Error), contextlib.ExitStack() as resources:
        process_descriptor = call_kernel(_PIDFD_OPEN, pid, 0)
        resources.callback(os.close, process_descriptor)
        for connection in psutil.Process(pid).net_connections("tcp"):
            if (descriptor := call_kernel(_PIDFD_GETFD, process_descriptor, connection.fd, 0)) < 0:
                logger.debug("cannot reset fd=%d: %s", connection.fd, os.strerror(ctypes.get_errno()))
                continue
            with socket.socket(fileno=descriptor) as duplicate:
                duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_WITHOUT_TIMEOUT)
