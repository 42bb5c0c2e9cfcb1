"""A UDP relay on loopback that delays and drops datagrams in real time."""

import random
import sched
import selectors
import socket
import threading
from typing import Self

from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE

_STOP_CHECK_INTERVAL_SECONDS = 0.2
_LOOPBACK_HOST = "127.0.0.1"


class DelayRelay:
    """Forwards datagrams from `port` to `target_port` and back, with one source port per client."""

    def __init__(self, target_port: int, delay_seconds: float, loss_probability: float, seed: int) -> None:
        self.forwarded_count = self.dropped_count = 0
        self._target_address = (_LOOPBACK_HOST, target_port)
        self._delay_seconds = delay_seconds
        self._loss_probability = loss_probability
        self._rng = random.Random(seed)
        self._selector = selectors.DefaultSelector()
        self._scheduler = sched.scheduler()
        self._listener = self._open_socket(client_address=None)
        self._upstream_sockets: dict[tuple[str, int], socket.socket] = {}
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._relay_datagrams, daemon=True)
        self.port: int = self._listener.getsockname()[1]

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping.set()
        self._thread.join()
        for udp_socket in (self._listener, *self._upstream_sockets.values()):
            udp_socket.close()
        self._selector.close()

    def _open_socket(self, client_address: tuple[str, int] | None) -> socket.socket:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind((_LOOPBACK_HOST, 0))
        self._selector.register(udp_socket, selectors.EVENT_READ, (udp_socket, client_address))
        return udp_socket

    def _relay_datagrams(self) -> None:
        while not self._is_stopping.is_set():
            timeout_seconds = self._scheduler.run(blocking=False) or _STOP_CHECK_INTERVAL_SECONDS
            for key, _ in self._selector.select(min(timeout_seconds, _STOP_CHECK_INTERVAL_SECONDS)):
                self._accept_datagram(*key.data)

    def _accept_datagram(self, udp_socket: socket.socket, client_address: tuple[str, int] | None) -> None:
        datagram, source_address = udp_socket.recvfrom(MAX_DATAGRAM_SIZE)
        if self._rng.random() < self._loss_probability:
            self.dropped_count += 1
            return
        self.forwarded_count += 1
        if client_address is not None:
            send, address = self._listener.sendto, client_address
        else:
            if source_address not in self._upstream_sockets:
                self._upstream_sockets[source_address] = self._open_socket(source_address)
            send, address = self._upstream_sockets[source_address].sendto, self._target_address
        self._scheduler.enter(self._delay_seconds, 0, send, (datagram, address))
