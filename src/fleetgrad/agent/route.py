"""Choosing among the IPv4 and IPv6 addresses of one replica.

A controller cannot tell which family works: its network may lose either one silently. So until an address
has answered, and whenever it stops answering, each request goes to two addresses. The first reply decides.
"""

import contextlib
import errno
import math
import socket
import threading
import time
from collections import OrderedDict
from dataclasses import dataclass
from typing import Any, NamedTuple

_ADDRESS_LIFETIME_SECONDS = 3600.0
_MIN_ADDRESS_LIFETIME_SECONDS = 300.0
"""For a replica that does not answer, which may have moved."""
_LOOKUP_RETRY_FACTOR = 1000
"""Times the duration of a failed lookup. Without a route it fails at once, and repeating it sends nothing."""
_SILENCE_MARGIN_SECONDS = 3.0
_MAX_RACE_COUNT = 64
_NO_ROUTE_ERRORS = (errno.ENETUNREACH, errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)


class Endpoint(NamedTuple):
    family: socket.AddressFamily
    address: tuple[Any, ...]

    def is_routable(self) -> bool:
        """Ask the kernel's routing table. Connecting a UDP socket sends nothing."""
        try:
            with socket.socket(self.family, socket.SOCK_DGRAM) as udp_socket:
                udp_socket.connect(self.address)
        except OSError as error:
            return error.errno not in _NO_ROUTE_ERRORS
        return True


@dataclass
class _Race:
    """One request that went to two addresses."""

    start_time: float
    has_undelivered_copy: bool = False
    is_answered: bool = False


class Route:
    """Any thread may call its methods. A request is identified by its nonce."""

    def __init__(self, host: str, port: int) -> None:
        self.host, self._port = host, port
        self._lock = threading.Lock()
        self._endpoints: list[Endpoint] = []
        """The preferred one, then the alternatives in the order in which they are tried."""
        self._resolution_time = -math.inf
        self._lookup_retry_time: float | None = None
        """Set while the host has no address because its lookups fail."""
        self._races: OrderedDict[bytes, _Race] = OrderedDict()
        self._round_trip_seconds = 0.0
        self._reply_deadline = -math.inf
        """From this time on, the preferred address counts as silent."""

    def choose_endpoints(self, nonce: bytes) -> list[Endpoint]:
        """Return the one or two destinations of a request. Raises OSError if the host has never resolved."""
        with self._lock:
            now = time.monotonic()
            is_silent = now >= self._reply_deadline
            lifetime_seconds = _MIN_ADDRESS_LIFETIME_SECONDS if is_silent else _ADDRESS_LIFETIME_SECONDS
            if now >= self._resolution_time + lifetime_seconds:
                self._resolve_host()
                self._resolution_time = now
            deadline = now + 2 * self._round_trip_seconds + _SILENCE_MARGIN_SECONDS
            self._reply_deadline = min(self._reply_deadline, deadline)
            endpoints = self._endpoints[: 2 if is_silent else 1]
            if len(endpoints) == 2:
                self._endpoints.append(self._endpoints.pop(1))
                self._races[nonce] = _Race(now)
                if len(self._races) > _MAX_RACE_COUNT:
                    self._races.popitem(last=False)
            return endpoints

    def is_routable(self) -> bool:
        """Return False if the host does not resolve or the device has no route to it, as without a modem."""
        with self._lock:
            if self._lookup_retry_time is not None and time.monotonic() >= self._lookup_retry_time:
                with contextlib.suppress(OSError):
                    self._resolve_host()
            if self._lookup_retry_time is not None:
                return False
            if not self._endpoints or any(endpoint.is_routable() for endpoint in self._endpoints):
                return True
            if (now := time.monotonic()) >= self._resolution_time + _MIN_ADDRESS_LIFETIME_SECONDS:
                self._resolution_time = now
                with contextlib.suppress(OSError):
                    self._resolve_host()
            return False

    def record_reply(self, nonce: bytes, address: tuple[Any, ...]) -> bool:
        """Return False if `address` is not one of the replica's."""
        with self._lock:
            if not any(endpoint.address[:2] == address[:2] for endpoint in self._endpoints):
                return False
            self._reply_deadline = math.inf
            if (race := self._races.get(nonce)) and not race.is_answered:
                race.is_answered = True
                self._round_trip_seconds = time.monotonic() - race.start_time
                self._endpoints.sort(key=lambda endpoint: endpoint.address[:2] != address[:2])
            return True

    def record_undelivered(self, nonce: bytes) -> bool:
        """Return True unless another copy of the request may still be answered."""
        with self._lock:
            race = self._races.get(nonce)
            if race is not None and not race.has_undelivered_copy:
                race.has_undelivered_copy = True
                return False
            self._reply_deadline = -math.inf
            return True

    def _resolve_host(self) -> None:
        start_time = time.monotonic()
        try:
            records = socket.getaddrinfo(self.host, self._port, type=socket.SOCK_DGRAM)
        except OSError:
            if not self._endpoints:
                now = time.monotonic()
                delay_seconds = min(_LOOKUP_RETRY_FACTOR * (now - start_time), _MIN_ADDRESS_LIFETIME_SECONDS)
                self._lookup_retry_time = now + delay_seconds
                raise
            return  # the known addresses probably outlast an outage of DNS
        self._lookup_retry_time = None
        endpoints = list(dict.fromkeys(Endpoint(family, address) for family, *_, address in records))
        preferred = next((known for known in self._endpoints[:1] if known in endpoints), endpoints[0])
        self._endpoints = sorted(endpoints, key=lambda e: (e != preferred, e.family == preferred.family))
