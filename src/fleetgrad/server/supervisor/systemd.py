"""The supervisor's heartbeats and its readiness, which its systemd unit expects (sd_notify(3))."""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable

import aiohttp

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.supervisor.reports import ReplicaReport, ReplicaState

_INTERVAL_SECONDS = 1.0
_STARTING_MESSAGE = b"EXTEND_TIMEOUT_USEC=60000000\nWATCHDOG=1"
"""A rejoin, or the wait for a quorum, may take any time. A start times out only if the supervisor hangs."""
_READY_MESSAGE = b"READY=1\nWATCHDOG=1"

logger = logging.getLogger(__name__)


async def check_readiness(
    config: ReplicaConfig, session: aiohttp.ClientSession, report: ReplicaReport
) -> bool:
    """Return whether the replica votes and, unless it is storage-only, serves devices."""
    if report.state is not ReplicaState.READY or report.is_storage_only:
        return report.state is ReplicaState.READY
    url = config.format_local_url(config.address.metrics_port).replace("https:", "http:", 1)
    try:
        async with asyncio.timeout(_INTERVAL_SECONDS), session.get(f"{url}/readyz") as response:
            return response.ok
    except (aiohttp.ClientError, OSError):
        return False


async def notify_systemd(socket_path: str, check_is_ready: Callable[[], Awaitable[bool]]) -> None:
    """`socket_path` is the value of `NOTIFY_SOCKET`. It is empty unless systemd expects notifications."""
    address = "\0" + socket_path[1:] if socket_path.startswith("@") else socket_path
    is_ready = False
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
        while address:
            is_ready = is_ready or await check_is_ready()
            try:
                sender.sendto(_READY_MESSAGE if is_ready else _STARTING_MESSAGE, address)
            except OSError as error:
                logger.warning("cannot notify systemd at socket_path=%s: %s", socket_path, error)
            await asyncio.sleep(_INTERVAL_SECONDS)
