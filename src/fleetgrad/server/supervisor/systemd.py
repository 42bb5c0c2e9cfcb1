"""The supervisor's own heartbeats, which `WatchdogSec` of its systemd unit expects (sd_notify(3))."""

import asyncio
import logging
import socket

_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def notify_systemd(socket_path: str) -> None:
    """`socket_path` is the value of `NOTIFY_SOCKET`. It is empty unless systemd expects notifications."""
    address = "\0" + socket_path[1:] if socket_path.startswith("@") else socket_path
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
        while address:
            try:
                sender.sendto(b"READY=1\nWATCHDOG=1", address)
            except OSError as error:
                logger.warning("cannot notify systemd at socket_path=%s: %s", socket_path, error)
            await asyncio.sleep(_INTERVAL_SECONDS)
