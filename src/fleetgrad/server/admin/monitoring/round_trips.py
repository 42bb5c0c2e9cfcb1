"""The network's round-trip time to another replica, and whether the election timeout allows for it."""

import asyncio
import contextlib
import math
import socket
import struct

ROUND_TRIPS_PER_ELECTION_TIMEOUT = 5
_ROUND_TRIP_MICROSECONDS = struct.Struct("68xI")
"""The field `tcpi_rtt` of Linux's `tcp_info`."""


async def measure_round_trip_seconds(host: str, port: int, timeout_seconds: float) -> float | None:
    """Return None if the port accepts no connection. The kernel measures it, so CPU load adds nothing."""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(timeout_seconds):
            transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
        with contextlib.closing(transport):
            info = transport.get_extra_info("socket").getsockopt(
                socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIP_MICROSECONDS.size
            )
            return float(_ROUND_TRIP_MICROSECONDS.unpack(info)[0]) / 1e6
    return None


def describe_slow_link(source_name: str, round_trip_seconds: float | None, election_timeout_ms: int) -> str:
    required_ms = math.ceil(1000 * ROUND_TRIPS_PER_ELECTION_TIMEOUT * (round_trip_seconds or 0))
    if required_ms <= election_timeout_ms:
        return ""
    return (
        f"round_trip_seconds={round_trip_seconds:.3f} from {source_name} is too long for "
        f"election_timeout_ms={election_timeout_ms}, so one failure can stop all service; "
        f"set at least {required_ms} on every replica"
    )
