"""A second copy of the byte meter on the disk, for a session that is lost together with the boot store.

Invariant: the copy counts every byte that the saved session counts. It reserves a margin for later traffic,
so it needs a write only when that margin is used up.
"""

import contextlib
import math

from fleetgrad.agent.meter import ByteMeter
from fleetgrad.agent.store import Document, StateStore

_NAME = "meter"
_MARGIN_SHARE = 0.1


class MeterCopy:
    def __init__(self, store: StateStore, meter: ByteMeter, byte_budget: int) -> None:
        self._store = store
        self._meter = meter
        self._margin_bytes = int(_MARGIN_SHARE * byte_budget)
        self._max_bytes = -math.inf
        """Up to which the copy covers the sum of the meter's `process_bytes` and reservations."""
        self._committed_bytes = 0
        """Of the meter at the last write. A copy does not age, so it is replaced once that has fallen."""

    def read_channel(self) -> Document | None:
        return self._store.read(_NAME)

    def save_channel(self, channel: Document, now: float) -> None:
        """`channel` is the result of `Channel.to_document` that the session has."""
        meter, committed_bytes = channel["meter"], self._meter.get_committed_bytes(now)
        byte_count = self._meter.process_bytes + meter["reserved_bytes"]
        if (
            byte_count <= self._max_bytes
            and committed_bytes >= self._committed_bytes - 2 * self._margin_bytes
        ):
            return
        meter = {name: value for name, value in meter.items() if name != "aged_meter"}
        meter["reserved_bytes"] += self._margin_bytes
        with contextlib.suppress(OSError):  # the next save repeats it
            self._store.write(_NAME, channel | {"meter": meter})
            self._max_bytes, self._committed_bytes = byte_count + self._margin_bytes, committed_bytes
