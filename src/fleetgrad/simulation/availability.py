"""Availability models: when each controller is online."""

import math
import random
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Protocol

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.errors import InputError
from fleetgrad.simulation.plugins import create_plugin


class AvailabilityModel(Protocol):
    """Its factory is called with the fraction of controllers that should be online, then its options."""

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        """Yield the (start, end) fleet seconds of each period online, in order."""


@dataclass(frozen=True)
class Churn:
    """Exponentially distributed periods online and offline, in the steady state from time zero."""

    online_fraction: float
    mean_session_hours: float = 2.0

    def __post_init__(self) -> None:
        if not 0.001 <= self.mean_session_hours <= 1e9:
            raise InputError(
                f"fleet.availability_options: mean_session_hours={self.mean_session_hours}; "
                "expected 0.001 to 1e9"
            )

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        if self.online_fraction >= 1:
            yield 0.0, math.inf
            return
        online_rate = 1 / (3600 * self.mean_session_hours)
        offline_rate = online_rate * self.online_fraction / (1 - self.online_fraction)
        start = 0.0 if rng.random() < self.online_fraction else rng.expovariate(offline_rate)
        while True:
            end = start + rng.expovariate(online_rate)
            yield start, end
            start = end + rng.expovariate(offline_rate)


@dataclass(frozen=True)
class _ValidatedAvailability:
    """Refuses sessions that are out of order, and drops the time before the run."""

    name: str
    model: AvailabilityModel

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        previous_end = -math.inf
        for start, end in self.model.iterate_sessions(member_index, rng):
            if not previous_end <= start <= end:
                raise InputError(
                    f"fleet.availability_model={self.name!r}: member_index={member_index} has the session "
                    f"({start}, {end}) after one with end={previous_end}; expected sessions in order"
                )
            previous_end = end
            if end > 0:
                yield max(start, 0.0), end


def create_availability_model(config: FleetConfig) -> AvailabilityModel:
    """Return the model of the controllers that are not always online."""
    online_fraction = (config.online_count - config.adversary_count) / (
        config.enrolled_count - config.adversary_count
    )
    model: AvailabilityModel = create_plugin(
        "fleet.availability_model",
        config.availability_model,
        {"churn": Churn},
        config.availability_options,
        online_fraction,
    )
    return _ValidatedAvailability(config.availability_model, model)
