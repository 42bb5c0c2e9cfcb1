"""What the simulated controllers experienced, measured at their links and not by their own meters."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from fleetgrad.agent.meter import HOUR_SECONDS


class TrafficWindow:
    """One controller's bytes in the last hour."""

    __slots__ = ("_byte_count", "_packets")

    def __init__(self) -> None:
        self._packets: deque[tuple[float, int]] = deque()
        self._byte_count = 0

    def add_packet(self, byte_count: int, now: float) -> int:
        """Return the bytes of the hour that ends with this packet."""
        self._packets.append((now, byte_count))
        self._byte_count += byte_count
        while self._packets[0][0] < now - HOUR_SECONDS:
            self._byte_count -= self._packets.popleft()[1]
        return self._byte_count


@dataclass
class FleetStatistics:
    """Traffic counts honest controllers only."""

    byte_count: int = 0
    request_count: int = 0
    online_seconds: float = 0.0
    max_bytes_in_any_hour: int = 0
    outcome_counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    """By (group, outcome). The groups are "honest", "adversary", "slow_link" and each building type."""
    online_seconds_by_group: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))

    def add_online_time(self, groups: Sequence[str], seconds: float) -> None:
        self.online_seconds += seconds if "honest" in groups else 0
        for group in groups:
            self.online_seconds_by_group[group] += seconds

    @classmethod
    def sum_parts(cls, parts: Iterable["FleetStatistics"]) -> "FleetStatistics":
        total = cls()
        for part in sorted(parts, key=lambda part: part.online_seconds):  # a fixed order of rounding
            total.byte_count += part.byte_count
            total.request_count += part.request_count
            total.online_seconds += part.online_seconds
            total.max_bytes_in_any_hour = max(total.max_bytes_in_any_hour, part.max_bytes_in_any_hour)
            total.outcome_counts += part.outcome_counts
            for group, seconds in part.online_seconds_by_group.items():
                total.online_seconds_by_group[group] += seconds
        return total
