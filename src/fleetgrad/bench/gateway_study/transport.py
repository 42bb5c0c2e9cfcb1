"""Sending sealed requests in bursts, with no work in between that would make the generator the bottleneck."""

import contextlib
import selectors
import socket
from collections.abc import Sequence

from fleetgrad.bench.gateway_study.devices import Attempt
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE

_SOCKET_COUNT = 64
_BUFFER_BYTES = 4 << 20
_CHUNK_SIZE = 64
_CHUNK_INTERVAL_SECONDS = 0.001
_LOSS_TIMEOUT_SECONDS = 1.0
_LAST_PART_TIMEOUT_SECONDS = 0.01


class BurstTransport(contextlib.ExitStack):
    def __init__(self, address: tuple[str, int]) -> None:
        super().__init__()
        self._selector = self.enter_context(selectors.DefaultSelector())
        self._sockets = [
            self.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(_SOCKET_COUNT)
        ]
        for udp_socket in self._sockets:
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
            udp_socket.connect(address)
            self._selector.register(udp_socket, selectors.EVENT_READ, udp_socket)

    def exchange_burst(self, attempts: Sequence[Attempt]) -> None:
        """Send `attempts`, which may repeat, and fill in their replies until each honest one has one."""
        attempts_by_nonce = {read_own_nonce(attempt.datagram): attempt for attempt in attempts}
        awaited_nonces = {n for n, attempt in attempts_by_nonce.items() if not attempt.operation.is_hostile}

        def receive_replies(timeout_seconds: float) -> bool:
            events = self._selector.select(timeout_seconds)
            for key, _ in events:
                with contextlib.suppress(BlockingIOError):
                    while True:
                        datagram = key.data.recv(MAX_DATAGRAM_SIZE, socket.MSG_DONTWAIT)
                        if attempt := attempts_by_nonce.get(nonce := read_request_nonce(datagram)):
                            attempt.replies.append(datagram)
                            awaited_nonces.discard(nonce)
            return bool(events)

        for start in range(0, len(attempts), _CHUNK_SIZE):
            for attempt in attempts[start : start + _CHUNK_SIZE]:
                self._sockets[attempt.operation.device.agent_index % _SOCKET_COUNT].send(attempt.datagram)
            receive_replies(_CHUNK_INTERVAL_SECONDS)
        while receive_replies(_LOSS_TIMEOUT_SECONDS if awaited_nonces else _LAST_PART_TIMEOUT_SECONDS):
            pass
