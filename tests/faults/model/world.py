"""Virtual time, seeded randomness and an unreliable network."""

import heapq
import itertools
import random
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

from fleetgrad.protocol.messages import LEASE_SECONDS

ROUND_SECONDS = 30.0

Message = TypeVar("Message")


class FaultRates(NamedTuple):
    """Probabilities per message or operation. All are zero once the faults have healed."""

    loss: float = 0.0
    duplication: float = 0.0
    long_delay: float = 0.0
    rival_learner: float = 0.0
    filtering: float = 0.0


class World:
    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        self.now = 0.0
        self.lease_seconds = 3 * ROUND_SECONDS if seed % 3 == 0 else LEASE_SECONDS
        """A short lease expires within a schedule, and the real one outlasts its restarts."""
        self.rates = FaultRates()
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._event_numbers = itertools.count()

    def get_time(self) -> float:
        return self.now

    def draw_event(self, probability: float) -> bool:
        return self.rng.random() < probability

    def call_after(self, delay_seconds: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._events, (self.now + delay_seconds, next(self._event_numbers), callback))

    def call_soon(self, callback: Callable[[], object]) -> None:
        """Call after a latency, which is occasionally several rounds: a process pause or a slow link."""
        max_seconds = 4 * ROUND_SECONDS if self.draw_event(self.rates.long_delay) else 0.3
        self.call_after(max_seconds * self.rng.random(), callback)

    def send_datagram(self, datagram: Message, deliver: Callable[[Message], object]) -> None:
        """Deliver zero, one or two copies. A second copy may be a replay of minutes later."""
        if not self.draw_event(self.rates.loss):
            self.call_soon(partial(deliver, datagram))
        if self.draw_event(self.rates.duplication):
            self.call_after(10 * ROUND_SECONDS * self.rng.random() ** 4, partial(deliver, datagram))

    def run_until(self, end_time: float) -> None:
        while self._events and self._events[0][0] <= end_time:
            self.now, _, callback = heapq.heappop(self._events)
            callback()
        self.now = end_time
