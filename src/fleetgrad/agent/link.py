"""Round-trip estimation, backoff and the choice of replica."""

import random

from fleetgrad.agent.store import Document
from fleetgrad.protocol.messages import EMPTY_COOKIE

MAX_ROUND_TRIP_SECONDS = 1500.0
"""Two delays of 600 s, with margin. A reply that takes longer is ignored."""
_INITIAL_TIMEOUT_SECONDS = 4.0
_TIMEOUT_MARGIN_SECONDS = 1.5
_MAX_BACKOFF_SECONDS = 240.0


class Link:
    def __init__(self, replica_count: int, rng: random.Random) -> None:
        self.replica_index = rng.randrange(replica_count)
        self.cookie = EMPTY_COOKIE
        self.round_trip_seconds: float | None = None
        self.resume_time = float("-inf")
        """Nothing is sent before this time."""
        self.unvalidated_count = 0
        """Consecutive replies for which the cookie did not match the agent's address."""
        self._replica_count = replica_count
        self._rng = rng
        self._deviation_seconds = 0.0
        self._failure_count = 0

    @property
    def slow_round_trip_seconds(self) -> float:
        """A round trip that is rarely exceeded."""
        return min((self.round_trip_seconds or 0.0) + 2 * self._deviation_seconds, MAX_ROUND_TRIP_SECONDS)

    @property
    def timeout_seconds(self) -> float:
        if self.round_trip_seconds is None:
            return min(_INITIAL_TIMEOUT_SECONDS * 3.0 ** min(self._failure_count, 8), MAX_ROUND_TRIP_SECONDS)
        timeout_seconds = self.round_trip_seconds + 4 * self._deviation_seconds + _TIMEOUT_MARGIN_SECONDS
        return min(timeout_seconds, MAX_ROUND_TRIP_SECONDS)

    def record_round_trip(self, seconds: float) -> None:
        """Smooth as TCP does. Every request has its own nonce, so late replies are valid samples."""
        if self.round_trip_seconds is None:
            self.round_trip_seconds, self._deviation_seconds = seconds, seconds / 8
            return
        deviation_seconds = 0.75 * self._deviation_seconds + 0.25 * abs(seconds - self.round_trip_seconds)
        self.round_trip_seconds += 0.25 * (seconds - self.round_trip_seconds)
        self._deviation_seconds = max(deviation_seconds, self.round_trip_seconds / 16)

    def record_success(self, now: float) -> None:
        self._failure_count = 0
        self.resume_time = min(self.resume_time, now)

    def record_failure(self, replica_index: int, now: float, wait_seconds: float = 0.0) -> None:
        """Leave a replica that timed out or refused. After two failures in a row, back off with jitter."""
        if replica_index != self.replica_index:
            return  # the request left before the last switch
        if self._replica_count > 1:
            self.replica_index = (
                replica_index + self._rng.randrange(1, self._replica_count)
            ) % self._replica_count
        if self._failure_count:
            backoff_seconds = min(3.0 ** min(self._failure_count, 8), _MAX_BACKOFF_SECONDS)
            wait_seconds = max(wait_seconds, backoff_seconds * self._rng.uniform(0.5, 1.0))
        self._failure_count += 1
        self.resume_time = max(self.resume_time, now + wait_seconds)

    def to_document(self) -> Document:
        return {"cookie": self.cookie.hex(), "round_trip_seconds": self.round_trip_seconds}

    def restore(self, document: Document) -> None:
        self.cookie = bytes.fromhex(document["cookie"])
        if document["round_trip_seconds"] is not None:
            self.record_round_trip(document["round_trip_seconds"])
