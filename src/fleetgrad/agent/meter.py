"""The byte budget over any sliding hour."""

from collections import deque

from fleetgrad.agent.store import Document

HOUR_SECONDS = 3600.0


class ByteMeter:
    """Counts bytes of the last hour, and bytes reserved for replies that may still arrive.

    A request is sent only if it and its largest possible reply fit. Every byte of any hour was then either
    counted or reserved at the last transmission in that hour, so the budget holds whatever the delays are.
    """

    def __init__(self) -> None:
        self.reserved_bytes = 0
        self._records: deque[tuple[float, int]] = deque()
        self._hour_bytes = 0

    def record(self, byte_count: int, now: float) -> None:
        self._records.append((now, byte_count))
        self._hour_bytes += byte_count

    def get_committed_bytes(self, now: float) -> int:
        while self._records and self._records[0][0] < now - HOUR_SECONDS:
            self._hour_bytes -= self._records.popleft()[1]
        return self._hour_bytes + self.reserved_bytes

    def sum_bytes_since(self, start_time: float) -> int:
        total = 0
        for record_time, byte_count in reversed(self._records):
            if record_time < start_time:
                break
            total += byte_count
        return total

    def to_document(self, now: float) -> Document:
        ages = [[round(now - record_time, 1), byte_count] for record_time, byte_count in self._records]
        return {"ages": ages, "reserved_bytes": self.reserved_bytes}

    def restore(self, document: Document, now: float) -> None:
        """Resume as if no time had passed, since no clock can be trusted across a restart."""
        for age, byte_count in document["ages"]:
            self.record(byte_count, now - age)
        self.record(document["reserved_bytes"], now)
