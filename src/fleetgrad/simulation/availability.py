"""Availability models: when each controller is online."""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Protocol

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.scenario import MAX_HOURS, FleetConfig, NetworkOutage
from fleetgrad.errors import InputError
from fleetgrad.simulation.plugins import create_plugin

_MAX_RUN_SECONDS = 3600 * MAX_HOURS
_DAY_SECONDS = 86_400
_DAY_GRID_SECONDS = np.linspace(0, _DAY_SECONDS, 289)


class AvailabilityModel(Protocol):
    """Its factory is called with the fraction of controllers that should be online, then its options."""

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        """Yield the (start, end) fleet seconds of each period online, in order."""


def _check_session_hours(hours: float) -> None:
    if not 0.001 <= hours <= 1e9:
        raise InputError(f"fleet.availability_options: mean_session_hours={hours}; expected 0.001 to 1e9")


@dataclass(frozen=True)
class Churn:
    """Exponentially distributed periods online and offline, in the steady state from time zero."""

    online_fraction: float
    mean_session_hours: float = 2.0

    def __post_init__(self) -> None:
        _check_session_hours(self.mean_session_hours)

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


class DailyCycle:
    """Churn whose rates make the whole online count, with those always online, a sinusoid around its mean."""

    def __init__(
        self,
        always_online_ratio: float,
        online_fraction: float,
        mean_session_hours: float = 2.0,
        peak_to_trough_ratio: float = 4.0,
        peak_hour: float = 6.0,
    ) -> None:
        """`always_online_ratio` is the number of controllers that are always online per other controller."""
        _check_session_hours(mean_session_hours)
        relative_amplitude = (peak_to_trough_ratio - 1) / (abs(peak_to_trough_ratio) + 1)
        amplitude = relative_amplitude * (online_fraction + always_online_ratio)
        if not (0 <= amplitude < min(online_fraction, 1 - online_fraction) and 0 <= peak_hour <= 24):
            raise InputError(
                f"fleet.availability_options: peak_hour={peak_hour} must be 0 to 24, and "
                f"peak_to_trough_ratio={peak_to_trough_ratio} at least 1, with a peak below "
                "fleet.enrolled_count and a trough above the count of adversaries"
            )
        frequency = 2 * math.pi / _DAY_SECONDS
        angles = frequency * (_DAY_GRID_SECONDS[:-1] - 3600 * peak_hour)
        fractions = online_fraction + amplitude * np.cos(angles)
        slopes = -amplitude * frequency * np.sin(angles)
        departure_rates = np.maximum(1 / (3600 * mean_session_hours), -slopes / fractions)
        arrival_rates = np.maximum(slopes + departure_rates * fractions, 0) / (1 - fractions)
        self._initial_fraction = float(fractions[0])
        self._departure_hazards, self._arrival_hazards = (
            np.append(0, np.cumsum(rates * _DAY_GRID_SECONDS[1]))
            for rates in (departure_rates, arrival_rates)
        )

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        is_online = rng.random() < self._initial_fraction
        start = 0.0 if is_online else _draw_event_time(self._arrival_hazards, 0.0, rng)
        while True:
            end = _draw_event_time(self._departure_hazards, start, rng)
            yield start, end
            start = _draw_event_time(self._arrival_hazards, end, rng)


def _draw_event_time(cumulative_hazards: FloatArray, start_time: float, rng: random.Random) -> float:
    """Return the next event of a Poisson process, given the integral of its rate over one day."""
    day_count, seconds = divmod(start_time, _DAY_SECONDS)
    hazard = float(np.interp(seconds, _DAY_GRID_SECONDS, cumulative_hazards)) + rng.expovariate(1)
    further_day_count, hazard = divmod(hazard, float(cumulative_hazards[-1]))
    seconds = float(np.interp(hazard, cumulative_hazards, _DAY_GRID_SECONDS))
    return max((day_count + further_day_count) * _DAY_SECONDS + seconds, start_time)


@dataclass(frozen=True)
class _InterruptedAvailability:
    model: AvailabilityModel
    outage: NetworkOutage

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        outage = self.outage
        outage_rng = random.Random(f"{member_index} {outage.start_hours}")  # `rng` gives the same sessions
        is_affected = outage_rng.random() < outage.fraction
        outage_start = 3600 * (outage.start_hours + outage_rng.random() * outage.ramp_hours)
        outage_end = 3600 * (outage.start_hours + outage.duration_hours)
        for start, end in self.model.iterate_sessions(member_index, rng):
            if not (is_affected and max(start, outage_start) < min(end, outage_end)):
                yield start, end
                continue
            if start < outage_start:
                yield start, outage_start
            if outage_end > _MAX_RUN_SECONDS:
                return
            if outage_end < end:
                yield outage_end, end


@dataclass(frozen=True)
class ValidatedAvailability:
    """Refuses sessions that are out of order, and drops the time before the run."""

    setting: str
    """The scenario's key and value that name `model`."""
    model: AvailabilityModel

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        previous_end = -math.inf
        for start, end in self.model.iterate_sessions(member_index, rng):
            if not previous_end <= start <= end:
                raise InputError(
                    f"{self.setting}: member_index={member_index} has the session "
                    f"({start}, {end}) after one with end={previous_end}; expected sessions in order"
                )
            previous_end = end
            if end > 0:
                yield max(start, 0.0), end


def create_availability_model(config: FleetConfig, always_online_count: int = 0) -> AvailabilityModel:
    """Return the model of the other controllers. `always_online_count` is at least the adversary count."""
    intermittent_count = config.enrolled_count - max(always_online_count, config.adversary_count)
    online_fraction = (config.online_count - config.adversary_count) / intermittent_count
    built_ins: dict[str, Callable[..., AvailabilityModel]] = {
        "churn": Churn,
        "daily": partial(DailyCycle, config.adversary_count / intermittent_count),
    }
    model: AvailabilityModel = create_plugin(
        "fleet.availability_model",
        config.availability_model,
        built_ins,
        config.availability_options,
        online_fraction,
    )
    model = ValidatedAvailability(f"fleet.availability_model={config.availability_model!r}", model)
    for outage in config.network_outages:
        model = _InterruptedAvailability(model, outage)
    return model
