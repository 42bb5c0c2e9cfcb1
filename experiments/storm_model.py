"""The storm of the third cluster as a queueing model at 1/200 of its size, with the agent's own `Link`.

    python experiments/storm_model.py

Two of five replicas are silent. Each other one admits first contacts from a bounded queue at the measured
rate, and later requests cost nothing. See journal/decisions/overload.md.
"""

import heapq
import itertools
import random
from collections import deque

from fleetgrad.agent.link import Link

DEVICE_COUNT, QUEUE_SIZE, ADMISSIONS_PER_SECOND = 15_000, 500, 52
REPORT_SECONDS = (60, 90, 120, 150, 180, 220, 400)


class JitteredTimeouts(Link):
    @property
    def timeout_seconds(self) -> float:
        return super().timeout_seconds * self._rng.uniform(0.5, 1.5)


class ConstantTimeouts(Link):
    @property
    def timeout_seconds(self) -> float:
        is_early = self.round_trip_seconds is None and self._timeout_count < 8
        return (
            (4, 12, 12, 12, 12, 108, 324, 972)[self._timeout_count] if is_early else super().timeout_seconds
        )


class DoubledBackoff(Link):
    def record_failure(self, now: float, is_undelivered: bool = False) -> None:
        super().record_failure(now, is_undelivered)
        if self._failure_count > 1:
            self.resume_time = now + min(2.0**self._failure_count, 240) * self._rng.uniform(0.5, 1)


def run_storm(
    link_type: type[Link], has_round_trip: bool, uses_late_reply: bool, is_lifo: bool
) -> list[float]:
    rng, numbers = random.Random(0), itertools.count()
    links = [link_type(5, rng) for _ in range(DEVICE_COUNT)]
    for link in links * has_round_trip:
        link.record_round_trip(
            max(20 ** rng.random() if rng.random() < 0.9 else 20 * 60 ** rng.random(), 0.1)
        )
    events = [(8 * rng.random(), next(numbers), "send", index) for index in range(DEVICE_COUNT)]
    events += [(0.0, next(numbers), "admit", index) for index in range(3)]
    heapq.heapify(events)
    queues, sessions, served_times = [deque() for _ in range(3)], set(), {}
    while (event := heapq.heappop(events))[0] < REPORT_SECONDS[-1]:
        now, _, kind, index = event
        if kind == "admit":
            heapq.heappush(events, (now + 1 / ADMISSIONS_PER_SECOND, next(numbers), kind, index))
            if queue := queues[index]:
                device_index, timeout_time = queue.pop() if is_lifo else queue.popleft()
                sessions.add((device_index, index))
                if uses_late_reply or now < timeout_time:
                    served_times.setdefault(device_index, now)
        elif index in served_times:
            continue
        elif kind == "timeout":
            links[index].record_failure(now)
            heapq.heappush(events, (max(links[index].resume_time, now), next(numbers), "send", index))
        elif (index, replica_index := links[index].replica_index) in sessions:
            served_times[index] = now
        else:
            heapq.heappush(
                events, (timeout_time := now + links[index].timeout_seconds, next(numbers), "timeout", index)
            )
            if replica_index < 3 and (is_lifo or len(queues[replica_index]) < QUEUE_SIZE):
                queues[replica_index].append((index, timeout_time))
                if len(queues[replica_index]) > QUEUE_SIZE:
                    queues[replica_index].popleft()
    return [round(sum(t <= s for t in served_times.values()) / DEVICE_COUNT, 2) for s in REPORT_SECONDS]


if __name__ == "__main__":
    print("link, has_round_trip, uses_late_reply, is_lifo: the share served after", REPORT_SECONDS)
    for has_round_trip in (False, True):
        for link_type, uses_late_reply, is_lifo in (
            (Link, False, False),
            (Link, False, True),
            (Link, True, False),
            (Link, True, True),
            (JitteredTimeouts, True, True),
            (ConstantTimeouts, True, True),
            (DoubledBackoff, True, True),
        ):
            arguments = has_round_trip, uses_late_reply, is_lifo
            print(link_type.__name__, *arguments, run_storm(link_type, *arguments))
