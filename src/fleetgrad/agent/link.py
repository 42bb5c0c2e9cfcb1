"""Round-trip estimation, backoff and the choice of replica."""

import math
import random

MAX_ROUND_TRIP_SECONDS = 1500.0
"""Two delays of 600 s, with margin. A reply that takes longer is ignored."""
_INITIAL_TIMEOUT_SECONDS = 4.0
_TIMEOUT_MARGIN_SECONDS = 1.5
_FIRST_RETRY_SPREAD_SECONDS = 8.0
_MAX_BACKOFF_SECONDS = 240.0
HEDGE_DELAY_SECONDS = 0.5
"""On a fast link, an unanswered fetch then goes to a second replica.

See journal/decisions/silent-failover.md.
"""
_MAX_QUEUEING_SECONDS = 15.0
"""What a reconnection storm can add to a sample."""
_SLOW_ROUND_TRIP_SECONDS = 300.0
_VERY_SLOW_ROUND_TRIP_SECONDS = 600.0
_FAILURE_COUNT_FOR_OUTAGE = 3
_PROVISIONAL_SAMPLE_COUNT = 3
"""The first samples may include the queues of a reconnection storm. A much lower one replaces them."""


class Link:
    def __init__(self, replica_count: int, rng: random.Random) -> None:
        self._rng = rng
        self.set_replica_count(replica_count)
        self.round_trip_seconds: float | None = None
        self.deviation_seconds = 0.0
        self.resume_time = float("-inf")
        """Nothing is sent before this time."""
        self.refusal_end_time = float("-inf")
        """The part of `resume_time` that a gateway demanded. The rest is the agent's own backoff."""
        self.first_failure_time = math.inf
        """When the current series of failures began."""
        self._failure_count = self._timeout_count = self._sample_count = 0
        self._recent_samples: tuple[float, ...] = ()

    def set_replica_count(self, count: int) -> None:
        """The random choice spreads a fleet over added replicas."""
        self.replica_count, self.replica_index = count, self._rng.randrange(count)
        self._stride = self._rng.choice([n for n in range(1, count + 1) if math.gcd(n, count) == 1])
        """A step that visits every replica before it repeats one."""

    @property
    def has_outage(self) -> bool:
        """True while only small probes are worth their bytes."""
        return self._failure_count >= _FAILURE_COUNT_FOR_OUTAGE

    @property
    def is_slow(self) -> bool:
        """True if saving a round trip is worth padded and repeated requests."""
        return (self.round_trip_seconds or 0.0) >= _SLOW_ROUND_TRIP_SECONDS

    @property
    def is_very_slow(self) -> bool:
        """True if a round trip is so large a share of a session that it is worth doubling a download."""
        return (self.round_trip_seconds or 0.0) >= _VERY_SLOW_ROUND_TRIP_SECONDS

    @property
    def has_other_replica(self) -> bool:
        return self.replica_count > 1

    @property
    def may_be_fast(self) -> bool:
        """True if a reply can be expected within `HEDGE_DELAY_SECONDS`. Queues only lengthen a sample."""
        is_provisional = self._sample_count <= _PROVISIONAL_SAMPLE_COUNT
        max_seconds = _MAX_QUEUEING_SECONDS if is_provisional else 0.7 * HEDGE_DELAY_SECONDS
        return not self._failure_count and min(self._recent_samples, default=math.inf) < max_seconds

    @property
    def timeout_seconds(self) -> float:
        if self.round_trip_seconds is None:
            return min(_INITIAL_TIMEOUT_SECONDS * 3.0 ** min(self._timeout_count, 8), MAX_ROUND_TRIP_SECONDS)
        timeout_seconds = self.round_trip_seconds + 4 * self.deviation_seconds + _TIMEOUT_MARGIN_SECONDS
        return min(timeout_seconds, MAX_ROUND_TRIP_SECONDS)

    def record_round_trip(self, seconds: float) -> None:
        """Smooth as TCP does. Every request has its own nonce, so late replies are valid samples."""
        is_provisional = self._sample_count <= _PROVISIONAL_SAMPLE_COUNT
        self._sample_count += 1
        self._recent_samples = (*self._recent_samples[-_PROVISIONAL_SAMPLE_COUNT:], seconds)
        if self.round_trip_seconds is None or (is_provisional and seconds < self.round_trip_seconds / 4):
            self.round_trip_seconds, self.deviation_seconds = seconds, seconds / 12
            return
        deviation_seconds = 0.75 * self.deviation_seconds + 0.25 * abs(seconds - self.round_trip_seconds)
        self.round_trip_seconds += 0.25 * (seconds - self.round_trip_seconds)
        self.deviation_seconds = max(deviation_seconds, self.round_trip_seconds / 16)

    def record_success(self, replica_index: int, now: float) -> None:
        if self._failure_count:
            self.replica_index, self._failure_count = replica_index, 0
        self.resume_time, self.refusal_end_time = min(self.resume_time, now), min(self.refusal_end_time, now)
        self.first_failure_time = math.inf

    def record_failure(self, now: float, is_undelivered: bool = False) -> None:
        """Leave the replica. From the second consecutive failure, also back off with jitter."""
        self.first_failure_time = min(self.first_failure_time, now)
        if self.has_other_replica:
            self.replica_index = self.get_next_replica_index()
            if self.round_trip_seconds is None and not self._failure_count:
                # Agents that started together must not all time out into the next replica together.
                self._back_off_until(now + self._rng.uniform(0, _FIRST_RETRY_SPREAD_SECONDS))
        if self._failure_count:
            backoff_seconds = min(3.0 ** min(self._failure_count, 8), _MAX_BACKOFF_SECONDS)
            self._back_off_until(now + backoff_seconds * self._rng.uniform(0.5, 1.0))
        self._failure_count += 1
        self._timeout_count += not is_undelivered  # an early error does not suggest a slow link

    def suspend_until(self, time: float) -> None:
        self.refusal_end_time = max(self.refusal_end_time, time)
        self._back_off_until(time)

    def _back_off_until(self, time: float) -> None:
        self.resume_time = max(self.resume_time, time)

    def get_next_replica_index(self, failed_index: int | None = None) -> int:
        """Return the replica to use if the one at `failed_index`, by default the current one, fails."""
        index = self.replica_index if failed_index is None else failed_index
        return (index + self._stride) % self.replica_count
