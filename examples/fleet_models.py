"""A link model and an availability model. From this directory:

    fleetgrad simulate ../scenarios/small.toml \\
        --set fleet.link_model=fleet_models:TwoCarriers \\
        --set fleet.availability_model=fleet_models:RegionalOutage
"""

import math
from dataclasses import dataclass


@dataclass
class TwoCarriers:
    """One controller in ten is on a slow, lossy carrier."""

    slow_delay_seconds: float = 45.0

    def create_link(self, member_index, rng):
        is_slow = member_index % 10 == 0
        delay_seconds, loss_probability = (self.slow_delay_seconds, 0.1) if is_slow else (1.0, 0.01)

        def sample_delays(now):
            return [] if rng.random() < loss_probability else [delay_seconds * rng.uniform(0.8, 1.2)]

        return sample_delays


@dataclass
class RegionalOutage:
    """The controllers that are online stay online, except that nine in ten lose the network for a while."""

    online_fraction: float
    start_hours: float = 0.4
    end_hours: float = 0.6

    def iterate_sessions(self, member_index, rng):
        if rng.random() >= self.online_fraction:
            return
        if member_index % 10 == 0:
            yield 0.0, math.inf
        else:
            yield 0.0, 3600 * self.start_hours
            yield 3600 * self.end_hours, math.inf
