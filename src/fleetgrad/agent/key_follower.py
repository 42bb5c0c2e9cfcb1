"""Following the root's certificates to the newest server key.

Invariant: the generation only rises, and only through a certificate that the provisioned root has signed.
When and where the device asks depends on nothing that a holder of the server key can set for good: it asks
at least every `_CHECK_INTERVAL_SECONDS`, and every other time at a provisioned address.
See journal/decisions/offline-root-key.md.
"""

import math
import os
import random
from dataclasses import replace

from fleetgrad.agent.identity import Identity
from fleetgrad.agent.link import Link
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.store import StateStore
from fleetgrad.protocol.certificates import encode_certificate_request
from fleetgrad.protocol.envelope import NONCE_SIZE

_CHECK_INTERVAL_SECONDS = 3600.0
_SLOW_ROUND_TRIP_SECONDS, _STOP_SECONDS = 60.0, 300.0
"""On a slower link, a silence shows a replaced key too late for a stop. The device then asks twice within
`_STOP_SECONDS` and the one-way delay."""
_SILENT_TIMEOUT_COUNT = 2
"""The cluster ignores a replaced key. One timeout is more often a lost datagram, or one failed replica."""
_MAX_SILENT_INTERVAL_SECONDS = 240.0
_DOCUMENT_NAME = "certificate"

logger = get_logger(__name__)


class KeyFollower:
    """Without a root in `identity`, it never asks, and accepts nothing."""

    def __init__(
        self, identity: Identity, stores: list[StateStore], min_seconds: float, rng: random.Random, now: float
    ) -> None:
        """`min_seconds` is the interval that the byte budget affords during a long silence."""
        self.identity = identity
        """With the newest server key."""
        self._stores = stores
        self._unsaved_stores: list[StateStore] = []
        self._certificate = b""
        self._max_silent_seconds = max(_MAX_SILENT_INTERVAL_SECONDS, min_seconds)
        self._min_seconds, self._check_interval_seconds = min_seconds, _CHECK_INTERVAL_SECONDS
        self._check_time = self._silence_time = math.inf
        self._resume_time = -math.inf
        self._retry_seconds = 0.0
        self._request_count = 0
        if identity.root:
            # Random values need no saved state, and also serve a device that restarts often.
            self._check_time = now + rng.uniform(0, _CHECK_INTERVAL_SECONDS)
            self._request_count = rng.randrange(2**16)
            for store in stores:
                self._adopt_certificate(bytes.fromhex((store.read(_DOCUMENT_NAME) or {}).get("data", "")))
            document = {"data": self._certificate.hex()}
            if self._certificate:
                self._unsaved_stores = [store for store in stores if store.read(_DOCUMENT_NAME) != document]

    @property
    def next_send_time(self) -> float:
        return max(min(self._check_time, self._silence_time), self._resume_time)

    def record_request(self, link: Link, now: float) -> None:
        """Call it for each sealed request."""
        if not self.identity.root:
            return
        if self._silence_time == math.inf:
            self._silence_time = now + _SILENT_TIMEOUT_COUNT * link.timeout_seconds
            self._retry_seconds = link.timeout_seconds
        round_trip_seconds, seconds = link.round_trip_seconds or 0.0, _CHECK_INTERVAL_SECONDS
        if round_trip_seconds > _SLOW_ROUND_TRIP_SECONDS:
            seconds = min(max((_STOP_SECONDS + round_trip_seconds / 2) / 2, self._min_seconds), seconds)
        self._check_interval_seconds, self._check_time = seconds, min(self._check_time, now + seconds)

    def record_reply(self) -> None:
        """Call it for each authentic reply."""
        self._silence_time = math.inf

    def postpone_request(self, time: float) -> None:
        self._resume_time = time

    def create_request(self, now: float) -> tuple[bytes, int]:
        """Return the datagram, and the argument of `AddressBook.choose_certificate_index`."""
        self._check_time, self._request_count = now + self._check_interval_seconds, self._request_count + 1
        if self._silence_time <= now:
            self._silence_time = now + self._retry_seconds
            self._retry_seconds = max(
                min(2 * self._retry_seconds, self._max_silent_seconds), self._retry_seconds
            )
        datagram = encode_certificate_request(self.identity.key_generation, os.urandom(NONCE_SIZE))
        return datagram, self._request_count

    def _adopt_certificate(self, data: bytes) -> bool:
        identity = self.identity
        certificate = identity.root and identity.root.verify_certificate(data, identity.key_generation)
        if certificate:
            generation, public_key, _ = certificate
            self.identity = replace(identity, server_public_key=public_key, key_generation=generation)
            self._certificate = data
        return bool(certificate)

    def accept_certificate(self, data: bytes) -> bool:
        """Return True if `identity` has changed. The signature suffices, whichever request it answers."""
        if not self._adopt_certificate(data):
            return False
        logger.warning("following the server key of key_generation=%d", self.identity.key_generation)
        self._unsaved_stores, self._silence_time = list(self._stores), math.inf
        return True

    def save_certificate(self) -> None:
        """Repeat it with every save of the session, until each store has the certificate."""
        for store in list(self._unsaved_stores):
            try:
                store.write(_DOCUMENT_NAME, {"data": self._certificate.hex()})
            except OSError as error:
                logger.info("cannot save the certificate, which stays in memory: %s", error)
            else:
                self._unsaved_stores.remove(store)
