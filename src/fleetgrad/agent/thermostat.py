"""Choosing the setpoint, within comfort limits that no policy can override."""

import math
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np

from fleetgrad.errors import InputError
from fleetgrad.policy.heads import SampleArray

Origin = Literal["occupant", "policy", "comfort_limit", "fallback"]
OVERRIDE_RANGE = (4.0, 38.0)
"""In °C. No wall panel goes further, so any other override is a failed reading."""


class Setpoint(NamedTuple):
    temperature: float
    origin: Origin


@dataclass(frozen=True)
class Thermostat:
    """Temperatures are in °C."""

    preferred_temperature: float
    """The setpoint of action 0, and the fallback."""
    min_setpoint: float
    max_setpoint: float
    action_range: float = 5.0
    """The change of the setpoint, in K, for action 1. It is the task's, negated on a heating day."""

    def __post_init__(self) -> None:
        is_ordered = self.min_setpoint <= self.preferred_temperature <= self.max_setpoint
        if not (is_ordered and math.isfinite(self.max_setpoint - self.min_setpoint + self.action_range)):
            raise InputError(f"{self} needs finite min_setpoint <= preferred_temperature <= max_setpoint")

    def choose_setpoint(self, action: SampleArray | None, occupant_setpoint: float | None = None) -> Setpoint:
        """Obey the occupant; otherwise limit `action`, from `Actor.select_action`; otherwise fall back."""
        if occupant_setpoint is not None and OVERRIDE_RANGE[0] <= occupant_setpoint <= OVERRIDE_RANGE[1]:
            return Setpoint(occupant_setpoint, "occupant")
        if action is None or not np.isfinite(action).all():
            return Setpoint(self.preferred_temperature, "fallback")
        temperature = self.preferred_temperature + self.action_range * action.item()
        limited_temperature = min(max(temperature, self.min_setpoint), self.max_setpoint)
        return Setpoint(
            limited_temperature, "policy" if limited_temperature == temperature else "comfort_limit"
        )
