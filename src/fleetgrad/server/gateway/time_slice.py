"""Bounding the time for which one kind of work holds a worker's event loop.

A head confirmation needs about five iterations of the loop, and a candidate pull with its TLS handshake
about ten. Each waits for all other work in every iteration (journal/reconnection-storm.md).
"""

import time

SLICE_SECONDS = 0.002


class TimeSlice:
    def __init__(self, seconds: float = SLICE_SECONDS) -> None:
        self._end_time = time.monotonic() + seconds

    @property
    def is_expired(self) -> bool:
        return time.monotonic() >= self._end_time
