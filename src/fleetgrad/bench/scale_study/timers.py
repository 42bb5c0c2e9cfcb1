"""A timer wheel, whose cost for each timer does not grow with millions of others."""

from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any

Timer = tuple[Callable[[Any, float], None], Any]


class TimerWheel:
    """A timer runs in the first tick that starts after its time, and never earlier."""

    def __init__(self, tick_seconds: float) -> None:
        self._tick_seconds = tick_seconds
        self._tick = 0
        self._due: deque[Timer] = deque()
        self._later: defaultdict[int, deque[Timer]] = defaultdict(deque)

    def add_timer(self, time: float, callback: Callable[[Any, float], None], argument: Any) -> None:
        tick = int(time / self._tick_seconds) + 1 if time > 0 else 0
        (self._later[tick] if tick > self._tick else self._due).append((callback, argument))

    def run_due_timers(self, now: float, max_count: int) -> float:
        """Call up to `max_count` timers with `now`. Return how late the first remaining one is, or 0."""
        for _ in range(max_count):
            while not self._due:
                if (self._tick + 1) * self._tick_seconds > now:
                    return 0.0
                self._tick += 1
                self._due = self._later.pop(self._tick, self._due)
            callback, argument = self._due.popleft()
            callback(argument, now)
        return now - self._tick * self._tick_seconds
