"""The slowest clocks of the last lease period. See journal/skew-1-corrected-clock-ends-gaps.md.

Log entries and reports keep the times that a slow clock gave them. Leases therefore expire by that clock
even after its correction, until each lease that it may have dated has ended.
"""

import math
from collections.abc import Callable, Iterable

from fleetgrad.protocol.messages import LEASE_SECONDS
from fleetgrad.server.gateway.peer_api import ClockSample

_RETENTION_SECONDS = LEASE_SECONDS + 60.0
"""A clock can remain slow from its last sample until the next collection."""


class ClockHistory:
    def __init__(self, get_monotonic_time: Callable[[], float]) -> None:
        self._get_monotonic_time = get_monotonic_time
        self._offsets: list[tuple[int, float]] = []
        """(Unix time minus monotonic time, monotonic expiry time). Both ascend."""

    def record_time(self, unix_time: float) -> None:
        self.add_samples([ClockSample(unix_time, _RETENTION_SECONDS)], self._get_monotonic_time())

    def add_samples(self, samples: Iterable[ClockSample], monotonic_time: float) -> None:
        """`samples` must date from `monotonic_time` or later, or each exchange would prolong them."""
        offsets = self._offsets + [
            (math.ceil(sample.unix_time - monotonic_time), monotonic_time + sample.remaining_seconds)
            for sample in samples
        ]
        retained_offsets, min_expiry_time = [], monotonic_time
        for offset, expiry_time in dict(sorted(offsets)).items():
            if expiry_time > min_expiry_time:
                retained_offsets.append((offset, expiry_time))
                min_expiry_time = expiry_time
        self._offsets = retained_offsets  # one assignment, because queries read it in other threads

    def list_samples(self) -> list[ClockSample]:
        now = self._get_monotonic_time()
        return [ClockSample(now + offset, expiry - now) for offset, expiry in self._offsets if expiry > now]
