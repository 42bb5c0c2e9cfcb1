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
    first_request_times: dict[str, float] = field(default_factory=dict)
    first_policy_times: dict[str, float] = field(default_factory=dict)


def read_client_timings(history_directory: Path) -> ClientTimings:
    timings = ClientTimings()
    for path in list_history_files([history_directory]):
        fetch_times: dict[tuple[str, int], float] = {}
        for event in read_client_history(path).events:
            if isinstance(event, RequestSent):
                timings.first_request_times.setdefault(event.agent, event.time)
                if event.target_version is not None:
                    fetch_times[event.agent, event.counter] = event.time
            elif isinstance(event, PolicyInstalled):
                timings.first_policy_times.setdefault(event.agent, event.time)
            elif isinstance(event, ReplyReceived) and (
                sent := fetch_times.pop((event.agent, event.counter), None)
            ):
                timings.fetches.append((sent, event.time - sent))
    return timings
