"""The byte budget over any sliding hour."""

import heapq
import math

from fleetgrad.agent.store import Document

HOUR_SECONDS = 3600.0
_BUCKET_SECONDS = 10


class ByteMeter:
    """Counts bytes of the last hour, and bytes reserved for replies that may still arrive.

    A request is sent only if it and all that it may cause fit. Every byte of any hour was then either
    counted or reserved at the last transmission in that hour, so the budget holds whatever the delays are.
    """

    def __init__(self) -> None:
        self.reserved_bytes = 0
        self._buckets: dict[int, int] = {}
        """Bytes by the end time of their bucket."""
        self._releases: list[tuple[float, int]] = []
        """A heap of (time, reserved bytes that are released then)."""

    def reserve_until(self, byte_count: int, time: float) -> None:
        self.reserved_bytes += byte_count
        heapq.heappush(self._releases, (time, byte_count))

    def record_bytes(self, byte_count: int, time: float) -> None:
        end_time = math.ceil(time / _BUCKET_SECONDS) * _BUCKET_SECONDS
        self._buckets[end_time] = self._buckets.get(end_time, 0) + byte_count

    def get_committed_bytes(self, now: float) -> int:
        while self._releases and self._releases[0][0] <= now:
            self.reserved_bytes -= heapq.heappop(self._releases)[1]
        start_time = now - HOUR_SECONDS
        while self._buckets and (oldest_time := min(self._buckets)) < start_time:
            del self._buckets[oldest_time]
        return sum(self._buckets.values()) + self.reserved_bytes

    def sum_recent_bytes(self, seconds: float, now: float) -> int:
        start_time, end_time = now - seconds, now + _BUCKET_SECONDS
        buckets = self._buckets.copy()  # another thread may be recording
        return sum([count for time, count in buckets.items() if start_time <= time <= end_time])

    def sum_restored_bytes(self, now: float) -> int:
        """Return the bytes of the replies to earlier processes that may still arrive."""
        return sum([count for time, count in self._buckets.items() if time > now + _BUCKET_SECONDS])

    def to_document(self, now: float) -> Document:
        ages = [[math.floor(now - time), byte_count] for time, byte_count in self._buckets.items()]
        return {"ages": ages, "reserved_bytes": self.reserved_bytes}

    def restore(self, document: Document, now: float, last_reply_time: float) -> None:
        """Resume as if no time had passed, since no clock can be trusted across a restart.

        Reserved bytes count as used, because replies to the previous process may arrive unseen until
        `last_reply_time`.
        """
        for age, byte_count in document["ages"]:
            self.record_bytes(byte_count, now - age)
        self.record_bytes(document["reserved_bytes"], last_reply_time)
