"""Hostile clients on real sockets: load that is far heavier than an honest agent's, and single probes."""

import contextlib
import itertools
import random
import select
import selectors
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Self

from benchmarks.testbed.hostile_client import HostileClient
from fleetgrad.agent.identity import Identity
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, Refusal, RefusalReason, Reply
from fleetgrad.simulation.history.recorder import HistoryRecorder

_MAX_BURST_SECONDS = 0.1


class _Connection(NamedTuple):
    client: HostileClient
    socket: socket.socket


class ClientGroup:
    """Clients with one socket each, and one history file. Use it from one thread at a time."""

    def __init__(self, identities: list[Identity], history_path: Path) -> None:
        self._rng = random.Random(identities[0].private_key)
        self._addresses = [(socket.gethostbyname(r.host), r.udp_port) for r in identities[0].replicas]
        self._recorder = HistoryRecorder(history_path)
        self._connections = [
            _Connection(
                HostileClient(identity, self._recorder, self._rng), socket.socket(type=socket.SOCK_DGRAM)
            )
            for identity in identities
        ]
        # Probes rotate through the clients, so that none of them reaches its rate limit.
        self._probe_connections = itertools.cycle(self._connections)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for connection in self._connections:
            connection.socket.close()
        self._recorder.close()

    def send_load(self, requests_per_second: float, should_stop: Callable[[], bool]) -> None:
        """Send hostile requests to random replicas. The n-th client sends 1/n as many as the first."""
        weights = list(itertools.accumulate(1 / rank for rank in range(1, len(self._connections) + 1)))
        with selectors.DefaultSelector() as selector:
            for connection in self._connections:
                selector.register(connection.socket, selectors.EVENT_READ, connection)
            send_time = time.monotonic()
            while not should_stop():
                now = time.monotonic()
                send_time = max(send_time, now - _MAX_BURST_SECONDS)
                while send_time <= now:
                    send_time += 1 / requests_per_second
                    [(client, udp_socket)] = self._rng.choices(self._connections, cum_weights=weights)
                    udp_socket.sendto(client.create_hostile_request(), self._rng.choice(self._addresses))
                for key, _ in selector.select(send_time - time.monotonic()):
                    self._drain_socket(key.data)

    def _drain_socket(self, connection: _Connection) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                connection.client.receive_reply(
                    connection.socket.recv(MAX_DATAGRAM_SIZE, socket.MSG_DONTWAIT)
                )

    def _wait_for_reply(self, connection: _Connection, timeout_seconds: float) -> Reply | Refusal | None:
        """A late reply to an earlier request, possibly from another replica, is only recorded."""
        deadline = time.monotonic() + timeout_seconds
        while select.select([connection.socket], [], [], max(deadline - time.monotonic(), 0))[0]:
            reply = connection.client.receive_reply(datagram := connection.socket.recv(MAX_DATAGRAM_SIZE))
            if connection.client.is_reply_to_last_request(datagram):
                return reply
        return None

    def request_head(self, replica_index: int, timeout_seconds: float) -> Reply | Refusal | None:
        """Ask one replica for the latest version. Return None if it stays silent."""
        client, udp_socket = connection = next(self._probe_connections)
        for _ in range(2):  # the first answer may only supply the address cookie
            udp_socket.sendto(client.create_head_request(), self._addresses[replica_index])
            reply = self._wait_for_reply(connection, timeout_seconds)
            if not (isinstance(reply, Refusal) and reply.reason == RefusalReason.ADDRESS_UNVALIDATED):
                break
        return reply
