"""The traffic of an agent whose disk does not record it.

Invariant: a token bucket, which is empty at each boot, limits the bytes that the saved meter lacks. Its
capacity and its refill in an hour and a round trip add up to the budget that the saved meter leaves. So the
budget holds however often the device restarts. If the disk recovers within a boot, the meter gets those
bytes. See journal/decisions/budget-across-restarts.md.
"""

import math

from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.agent.meter import HOUR_SECONDS, ByteMeter
from fleetgrad.agent.store import StateStore

MIN_FETCH_COUNT = 3
"""A lost fetch keeps its reservation, which must not prevent one from the next replica."""
_CAPACITY_SHARE, _MAX_CAPACITY_SHARE = 0.2, 0.5


class UnsavedAllowance:
    def __init__(
        self,
        meter: ByteMeter,
        byte_budget: int,
        fetch_bytes: int,
        boot_store: StateStore | None,
        boot_time: float,
    ) -> None:
        """`boot_store` carries the bucket to the next process. No process has used it before `boot_time`."""
        self.is_active = False
        self._meter = meter
        self.byte_budget = byte_budget
        self._capacity = min(
            max(_CAPACITY_SHARE * byte_budget, MIN_FETCH_COUNT * fetch_bytes),
            _MAX_CAPACITY_SHARE * byte_budget,
        )
        self._bytes_per_second = (byte_budget - self._capacity) / (HOUR_SECONDS + MAX_ROUND_TRIP_SECONDS)
        self._boot_store = boot_store
        self._boot_time = boot_time
        self._saved_bytes: int | None = None
        """The meter's `process_bytes` at the last successful save."""
        self._max_bytes = 0.0
        """The limit on the meter's `process_bytes` and `reserved_bytes` together."""
        self._update_time, self._budget_share = 0.0, 0.0
        document = (boot_store and boot_store.read("allowance")) or {}
        self._earlier_bytes: list[tuple[float, int]] = document.get("unsaved_bytes", [])
        """(time, count) of the earlier processes of this boot, until `meter` has them."""
        self._unsaved_bytes = list(self._earlier_bytes)
        """The same for every process of this boot, until the saved meter has them."""
        self._listed_bytes = 0
        """The meter's `process_bytes` that are saved or in `_unsaved_bytes`."""

    def get_spare_bytes(self, now: float) -> float:
        if not self.is_active:
            return math.inf
        meter = self._meter
        self._max_bytes += self._budget_share * self._bytes_per_second * (now - self._update_time)
        unsaved_bytes = meter.process_bytes - (self._saved_bytes or 0)
        saved_bytes = max(
            meter.get_committed_bytes(now) - meter.reserved_bytes - unsaved_bytes,
            meter.sum_restored_reservations(now - HOUR_SECONDS),
        )
        self._update_time, self._budget_share = now, max(1 - saved_bytes / self.byte_budget, 0)
        self._max_bytes = min(self._max_bytes, meter.process_bytes + self._budget_share * self._capacity)
        return self._max_bytes - meter.process_bytes - meter.reserved_bytes

    def compute_refill_bytes(self, seconds: float) -> float:
        return self._budget_share * self._bytes_per_second * seconds

    def record_save(self, is_saved: bool, now: float) -> None:
        """Call it after each attempt to save the meter."""
        new_bytes, self._listed_bytes = (
            self._meter.process_bytes - self._listed_bytes,
            self._meter.process_bytes,
        )
        if is_saved:
            self.is_active, self._saved_bytes = False, self._meter.process_bytes
            if self._unsaved_bytes and not self._earlier_bytes:
                self._unsaved_bytes = []
                self._write_bucket(0, now)
            while self._earlier_bytes:
                time, byte_count = self._earlier_bytes.pop()
                self._meter.record_earlier_bytes(byte_count, time)
            return
        self._unsaved_bytes = [item for item in self._unsaved_bytes if item[0] >= now - HOUR_SECONDS]
        self._unsaved_bytes += [(now, new_bytes)] if new_bytes else []
        if not self.is_active:
            self.is_active, self._update_time = True, now
            has_saved = self._saved_bytes is not None
            self._max_bytes = (self._saved_bytes or 0) + (
                self._capacity if has_saved else self._take_credit(now)
            )
        self._write_bucket(self.get_spare_bytes(now), now)

    def _take_credit(self, now: float) -> float:
        """Return what the bucket has gained since the boot or the last process, unless that could recur."""
        document = (self._boot_store and self._boot_store.read("allowance")) or {}
        self.get_spare_bytes(now)
        seconds = now - document.get("time", self._boot_time)
        credit = document.get("spare_bytes", 0) + self._budget_share * self._bytes_per_second * seconds
        return float(credit if self._write_bucket(0, now) else min(credit, 0))

    def _write_bucket(self, spare_bytes: float, now: float) -> bool:
        if self._boot_store is None:
            return False
        reservations = [(now + MAX_ROUND_TRIP_SECONDS, self._meter.reserved_bytes)] * self.is_active
        document = {
            "time": now,
            "spare_bytes": spare_bytes,
            "unsaved_bytes": self._unsaved_bytes + reservations,
        }
        try:
            self._boot_store.write("allowance", document)
        except OSError:
            return False
        return True
