"""What the simulated controllers experienced, measured at their links and not by their own meters."""

from collections import Counter, deque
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

    def add(self, other: "FleetStatistics") -> None:
        self.byte_count += other.byte_count
        self.request_count += other.request_count
        self.online_seconds += other.online_seconds
        self.max_bytes_in_any_hour = max(self.max_bytes_in_any_hour, other.max_bytes_in_any_hour)
        self.outcome_counts += other.outcome_counts
