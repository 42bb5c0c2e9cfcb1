"""One process of generated devices, on UDP sockets and the real clock."""

import contextlib
import gc
import select
import socket
import time
from array import array
from collections.abc import Sequence

from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.bench.scale_study.devices import FleetSettings, GeneratedFleet
from fleetgrad.bench.scale_study.measurements import Measurements
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE

_SOCKET_COUNT = 127
"""A replica assigns each source port to one worker. It is prime, so that every shard uses all sockets."""
_BUFFER_BYTES = 4 << 20
_TICK_SECONDS = 0.005
_TIMERS_PER_ITERATION = 256
"""Replies are read between these batches."""


class GeneratorWorker:
    def __init__(
        self,
        settings: FleetSettings,
        replicas: Sequence[ReplicaAddress],
        device_indexes: range,
        online_count: int,
        has_storm: bool,
    ) -> None:
        gc.disable()  # a collection would scan every device; ended sessions leave no cycles
        self._time_scale, self._start_time = settings.time_scale, 0.0
        self._poller, self._sockets = select.epoll(), dict[int, socket.socket]()
        sockets_by_family: dict[int, list[socket.socket]] = {}
        self._routes = []
        for replica in replicas:
            family, *_, address = socket.getaddrinfo(replica.host, replica.udp_port, type=socket.SOCK_DGRAM)[
                0
            ]
            if family not in sockets_by_family:
                sockets_by_family[family] = [self._open_socket(family) for _ in range(_SOCKET_COUNT)]
            self._routes.append((sockets_by_family[family], address))
        tick_seconds = _TICK_SECONDS * settings.time_scale
        self._fleet = GeneratedFleet(
            settings, device_indexes, online_count, has_storm, self._transmit, tick_seconds
        )

    def _open_socket(self, family: int) -> socket.socket:
        udp_socket = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
        self._poller.register(udp_socket, select.EPOLLIN)
        self._sockets[udp_socket.fileno()] = udp_socket
        return udp_socket

    def _transmit(self, device_index: int, replica_index: int, datagram: bytes) -> None:
        sockets, address = self._routes[replica_index]
        try:
            sockets[device_index % _SOCKET_COUNT].sendto(datagram, address)
        except OSError:  # a full buffer or an unreachable host loses the datagram
            self._fleet.measurements.counts["unsent"] += 1

    def _get_time(self) -> float:
        return (time.monotonic() - self._start_time) * self._time_scale

    def start_clock(self, start_time: float) -> None:
        """`start_time` is on the system's monotonic clock."""
        self._start_time = start_time

    def connect_next_group(self, start_time: float, ramp_seconds: float) -> None:
        self._fleet.connect_next_group(start_time, ramp_seconds)

    def run_until(self, end_time: float) -> Measurements:
        """Return the measurements since the last call."""
        fleet, previous_time = self._fleet, self._get_time()
        sample_seconds = 10 * _TICK_SECONDS * self._time_scale
        while (now := self._get_time()) < end_time:
            lateness_seconds = fleet.timers.run_due_timers(now, _TIMERS_PER_ITERATION)
            if now >= previous_time + sample_seconds:
                fleet.measurements.lateness_seconds.append(
                    max(lateness_seconds, now - previous_time - sample_seconds)
                )
                previous_time = now
            for descriptor, _ in self._poller.poll(0 if lateness_seconds else _TICK_SECONDS / 2):
                with contextlib.suppress(BlockingIOError):
                    while True:
                        datagram = self._sockets[descriptor].recv(MAX_DATAGRAM_SIZE)
                        fleet.receive_datagram(datagram, self._get_time())
        measurements, fleet.measurements = fleet.measurements, Measurements()
        return measurements

    def end_sessions(self) -> "array[float]":
        return self._fleet.end_sessions(self._get_time())
