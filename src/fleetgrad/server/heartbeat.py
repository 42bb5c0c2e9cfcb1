"""The datagrams by which a process shows its supervisor that its event loop runs."""

import asyncio
import contextlib
import os
import socket
import time
from collections.abc import Callable
from typing import NoReturn

import msgspec

from fleetgrad.server.cpu_wait import CpuWaitMeter

DESCRIPTOR_VARIABLE = "FLEETGRAD_HEARTBEAT_DESCRIPTOR"
HANG_TIMEOUT_SECONDS = 30.0

_INTERVAL_SECONDS = 0.5
_MAX_SAMPLE_SECONDS = 1.0
"""A longer gap between two polls means that the supervisor was paused, probably with its children."""
_MAX_DATAGRAM_BYTES = 1 << 18


class Heartbeat(msgspec.Struct, frozen=True):
    timeout_seconds: float = HANG_TIMEOUT_SECONDS
    """The supervisor kills the process if no other heartbeat follows within this time."""
    problem: str = ""
    """Why the process cannot do its work, for `cluster status`."""


def send_heartbeat(heartbeat: Heartbeat) -> None:
    with contextlib.suppress(BlockingIOError):  # the supervisor is paused
        os.write(int(os.environ[DESCRIPTOR_VARIABLE]), msgspec.msgpack.encode(heartbeat))


async def send_heartbeats(create_heartbeat: Callable[[], Heartbeat | None] = Heartbeat) -> NoReturn:
    """`create_heartbeat` returns None while the process makes no progress although its event loop runs."""
    while True:
        if heartbeat := create_heartbeat():
            send_heartbeat(heartbeat)
        await asyncio.sleep(_INTERVAL_SECONDS)


class HeartbeatMonitor:
    """The supervisor's side, for the successive processes of one name."""

    def __init__(self) -> None:
        self._receiver, self.sender = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.reset_state(HANG_TIMEOUT_SECONDS)

    def reset_state(self, start_timeout_seconds: float) -> None:
        """Call it before a process starts."""
        self._receive_datagrams()
        self.heartbeat = Heartbeat(start_timeout_seconds)
        self.heartbeat_count = 0
        self.silent_seconds = 0.0
        """Since the last heartbeat, without the time in which the process waited for a CPU."""
        self._poll_time = time.monotonic()
        self._wait_meter = CpuWaitMeter()

    def _receive_datagrams(self) -> list[bytes]:
        datagrams = []
        with contextlib.suppress(BlockingIOError):
            while True:
                datagrams.append(self._receiver.recv(_MAX_DATAGRAM_BYTES))
        return datagrams

    def poll_process(self, pid: int) -> None:
        previous_time, self._poll_time = self._poll_time, time.monotonic()
        if datagrams := self._receive_datagrams():
            self.heartbeat = msgspec.msgpack.decode(datagrams[-1], type=Heartbeat)
            self.heartbeat_count += len(datagrams)
            self.silent_seconds = 0.0
            return
        sample_seconds = min(self._poll_time - previous_time, _MAX_SAMPLE_SECONDS)
        if self.silent_seconds > 2 * _INTERVAL_SECONDS:
            sample_seconds = max(sample_seconds - self._wait_meter.measure_wait_seconds(pid), 0.0)
        self.silent_seconds += sample_seconds
