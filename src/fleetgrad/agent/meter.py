"""The byte budget over any sliding hour."""

import heapq
import math

from fleetgrad.agent.store import Document

HOUR_SECONDS = 3600.0
_BUCKET_SECONDS = 10
_MIN_DOWNTIME_SECONDS = 1.0


class ByteMeter:
    """Counts bytes of the last hour, and bytes reserved for replies that may still arrive.

    A request is sent only if it and all that it may cause fit. Every byte of any hour was then either
    counted or reserved at the last transmission in that hour, so the budget holds whatever the delays are.
    """

    def __init__(self) -> None:
        self.reserved_bytes = 0
        self.process_bytes = 0
        """The bytes that this process has recorded."""
        self._buckets: dict[float, int] = {}
        """Bytes by the end time of their bucket."""
        self._releases: list[tuple[float, int]] = []
        """A heap of (time, reserved bytes that are released then)."""
        self._restored_reservations: list[tuple[float, int]] = []
        """(time of the last possible reply, bytes) of earlier processes. `_buckets` has them too."""
        self.aged_meter: ByteMeter | None = None
        """The same counts, aged by downtime that only the wall clock has shown so far."""
        self.follows_unanswered_process = False
        """True until a reply arrives, if the previous process got none."""

    def reserve_until(self, byte_count: int, time: float) -> None:
        self.reserved_bytes += byte_count
        heapq.heappush(self._releases, (time, byte_count))

    def record_bytes(self, byte_count: int, time: float) -> None:
        self.process_bytes += byte_count
        self.record_earlier_bytes(byte_count, time)

    def record_earlier_bytes(self, byte_count: int, time: float) -> None:
        """Count bytes in the budget, but not in `process_bytes`."""
        if self.aged_meter:
            self.aged_meter.record_earlier_bytes(byte_count, time)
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

    def sum_restored_reservations(self, start_time: float) -> int:
        """Return the reservations of earlier processes whose replies can arrive after `start_time`."""
        return sum([count for time, count in self._restored_reservations if time > start_time])

    def get_last_reservation_time(self) -> float:
        """Return the time of the last possible reply to an earlier process."""
        return max([time for time, count in self._restored_reservations if count], default=-math.inf)

    def to_document(self, now: float) -> Document:
        self.get_committed_bytes(now)  # drops expired buckets and reservations
        ages = [[math.floor(now - time), byte_count] for time, byte_count in self._buckets.items()]
        restored_ages = [
            [math.floor(now - time), byte_count]
            for time, byte_count in self._restored_reservations
            if time > now - HOUR_SECONDS and byte_count
        ]
        document: Document = {"ages": ages, "restored_ages": restored_ages}
        reservation = {"reserved_bytes": self.reserved_bytes}
        if self.aged_meter:
            document["aged_meter"] = self.aged_meter.to_document(now) | reservation
        return document | reservation

    def restore(
        self, document: Document, now: float, last_reply_time: float, downtime_seconds: float = 0.0
    ) -> None:
        """Resume as if no time had passed, since no clock can be trusted across a restart.

        Reserved bytes count as used, because replies to the previous process may arrive unseen until
        `last_reply_time`.
        """
        for age, byte_count in document["ages"]:  # rounding up to a bucket again would reduce the age
            self._buckets[now - age] = self._buckets.get(now - age, 0) + byte_count
        self.record_bytes(document["reserved_bytes"], last_reply_time)
        self.process_bytes = 0
        self._restored_reservations = [(now - age, count) for age, count in document.get("restored_ages", [])]
        self._restored_reservations.append((last_reply_time, document["reserved_bytes"]))
        self.follows_unanswered_process = "aged_meter" in document
        if downtime_seconds >= _MIN_DOWNTIME_SECONDS or self.follows_unanswered_process:
            self.aged_meter = ByteMeter()
            aged_document = document.get("aged_meter", document)
            self.aged_meter.restore(aged_document, now - downtime_seconds, last_reply_time - downtime_seconds)

    def resolve_downtime(self, is_confirmed: bool) -> None:
        """Adopt the counts of `aged_meter` if `is_confirmed`, and discard it."""
        aged_meter, self.aged_meter = self.aged_meter, None
        self.follows_unanswered_process = False
        if aged_meter and is_confirmed:
            self._buckets = aged_meter._buckets
            self._restored_reservations = aged_meter._restored_reservations
