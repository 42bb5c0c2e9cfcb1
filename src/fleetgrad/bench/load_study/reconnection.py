"""A reconnection storm, and the latencies that its clients recorded."""

import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from fleetgrad.simulation.history.events import PolicyInstalled, ReplyReceived, RequestSent
from fleetgrad.simulation.history.files import list_history_files, read_client_history


@dataclass(frozen=True)
class ReplacedFleet:
    """An availability model. At `storm_seconds` everyone leaves, and as many others connect at once.

    That is the worst reconnection: no gateway has their keys, and they have no cookie and no policy.
    """

    online_fraction: float
    storm_seconds: float

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        draw = rng.random()
        if draw < self.online_fraction:
            yield 0.0, self.storm_seconds
        elif draw < 2 * self.online_fraction:
            yield self.storm_seconds, math.inf


@dataclass
class ClientTimings:
    fetches: list[tuple[float, float]] = field(default_factory=list)
    """The (Unix time of the request, seconds to the first part) of each fetch that was served."""
    fetches_with_retries: list[tuple[float, float]] = field(default_factory=list)
    """The same, from an agent's first unserved request. Infinite if no later request was served."""
    unserved_fetch_times: list[float] = field(default_factory=list)
    """Of the requests that were refused or got no reply."""
    first_request_times: dict[str, float] = field(default_factory=dict)
    first_policy_times: dict[str, float] = field(default_factory=dict)


def read_client_timings(history_directory: Path) -> ClientTimings:
    timings = ClientTimings()
    for path in list_history_files([history_directory]):
        fetch_times: dict[tuple[str, int], float] = {}
        first_attempt_times: dict[str, float] = {}
        for event in read_client_history(path).events:
            if isinstance(event, RequestSent):
                timings.first_request_times.setdefault(event.agent, event.time)
                if event.target_version is not None:
                    fetch_times[event.agent, event.counter] = event.time
                    first_attempt_times.setdefault(event.agent, event.time)
            elif isinstance(event, PolicyInstalled):
                timings.first_policy_times.setdefault(event.agent, event.time)
            elif isinstance(event, ReplyReceived) and (
                sent_time := fetch_times.pop((event.agent, event.counter), None)
            ):
                timings.fetches.append((sent_time, event.time - sent_time))
                if first_time := first_attempt_times.pop(event.agent, None):
                    timings.fetches_with_retries.append((first_time, event.time - first_time))
        timings.unserved_fetch_times += fetch_times.values()
        timings.fetches_with_retries += [
            (first_time, math.inf) for first_time in first_attempt_times.values()
        ]
    return timings
