"""A building's pair of setpoints, from an action, an override or the occupant's own thermostat."""

import math
from typing import Literal, NamedTuple

import numpy as np

from fleetgrad.agent.thermostat import Origin
from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import Days
from fleetgrad.estimation.building_model.home_problem import limit_recovery
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import (
    MIN_DEADBAND,
    SETPOINT_RANGE,
    compute_setpoints,
)

Switch = Literal["auto", "heat", "cool", "off"]


class Setpoints(NamedTuple):
    """In °C. Cool above `cooling` and heat below `heating`, which is None if the fleet only cools."""

    cooling: float
    heating: float | None
    origin: Origin


class SetpointRules:
    """Needs no forecast, clock or model, so it has an answer whatever else has failed."""

    def __init__(
        self,
        nameplate: Nameplate,
        min_setpoint: float,
        max_setpoint: float,
        own_setpoints: tuple[float, float] | None,
    ) -> None:
        self._nameplate = nameplate
        self._preferred = preferred = nameplate.preferred_temperature.item()
        self._has_heating = nameplate.heating_capacity is not None
        self._deadband = deadband = MIN_DEADBAND * self._has_heating
        if not -math.inf < min_setpoint + deadband <= preferred <= max_setpoint - deadband < math.inf:
            raise InputError(
                f"min_setpoint={min_setpoint} and max_setpoint={max_setpoint} must be at least {deadband} K "
                f"below and above nameplate.preferred_temperature={preferred}"
            )
        if own_setpoints and not (
            min_setpoint <= own_setpoints[0] <= own_setpoints[1] - deadband <= max_setpoint - deadband
        ):
            raise InputError(
                f"own_setpoints={own_setpoints} must be (heating, cooling), at least {deadband} K apart, "
                f"from min_setpoint={min_setpoint} to max_setpoint={max_setpoint}"
            )
        self._min_setpoint, self._max_setpoint = float(min_setpoint), float(max_setpoint)
        self._own_setpoints = own_setpoints

    def get_action_range(self, is_heating: bool) -> tuple[float, float]:
        """Return the lowest and the highest action whose setpoints are within the comfort limits."""
        low, high = self._min_setpoint - self._preferred, self._max_setpoint - self._preferred
        low, high = (-high, -low) if is_heating else (low, high)
        return (low + self._deadband) / SETPOINT_RANGE, high / SETPOINT_RANGE

    def convert_action(self, action: float, is_heating: bool, origin: Origin) -> Setpoints:
        """Return the setpoints of `action` within the comfort limits."""
        if not math.isfinite(action):
            raise ValueError(f"action={action} is not finite")
        low, high = self.get_action_range(is_heating)
        limited_action = min(max(action, low), high)
        cooling, heating = compute_setpoints(
            np.array(self._preferred),
            np.array(is_heating) if self._has_heating else None,
            np.array(limited_action),
        )
        return Setpoints(
            min(cooling.item(), self._max_setpoint),
            None if heating is None else max(heating.item(), self._min_setpoint),
            origin if low < action < high else "comfort_limit",
        )

    def limit_recovery(
        self, setpoints: Setpoints, indoor_temperature: float, previous_setpoint: float
    ) -> Setpoints:
        """Return `setpoints` with a heating setpoint that does not start a home's resistance heater."""
        if not self._nameplate.is_home:
            return setpoints
        values = np.array([[setpoints.heating], [previous_setpoint], [indoor_temperature]])
        return setpoints._replace(
            heating=max(limit_recovery(self._nameplate, *values).item(), self._min_setpoint)
        )

    def compute_backup_setpoint(self, setpoints: Setpoints) -> float | None:
        """Return the indoor temperature below which `limit_recovery` expects the resistance heater to run."""
        droop = self._nameplate.backup_droop
        if droop is None or setpoints.heating is None or not self._nameplate.has_staged_backup:
            return None
        return setpoints.heating - float(droop.item())

    def get_own_setpoints(self, is_heating: bool) -> Setpoints:
        if self._own_setpoints is None:
            return self.convert_action(0.0, is_heating, "fallback")
        heating, cooling = self._own_setpoints
        return Setpoints(cooling, heating if self._has_heating else None, "fallback")

    def plan_own_actions(self, days: Days) -> FloatArray:
        """The occupant's own thermostat as a `Schedule`."""
        heating, cooling = self._own_setpoints or (self._preferred, self._preferred)
        offsets = np.where(days.load_signs < 0, self._preferred - heating, cooling - self._preferred)
        return np.full(days.prices.shape, offsets / SETPOINT_RANGE)

    def convert_override(self, temperature: float, is_heating: bool | None) -> Setpoints:
        """An override sets one mode's setpoint. If `is_heating` is None, both setpoints bracket it."""
        cooling, heating, _ = self.get_own_setpoints(bool(is_heating))
        if heating is None:
            return Setpoints(temperature, None, "occupant")
        if is_heating is None:
            return Setpoints(temperature + MIN_DEADBAND, temperature - MIN_DEADBAND, "occupant")
        if is_heating:
            return Setpoints(max(cooling, temperature + 2 * MIN_DEADBAND), temperature, "occupant")
        return Setpoints(temperature, min(heating, temperature - 2 * MIN_DEADBAND), "occupant")

    def apply_interlock(
        self, setpoints: Setpoints, is_heating: bool, indoor_temperature: float, previous: tuple[float, float]
    ) -> Setpoints:
        """Return the setpoints to apply next, such that the change does not start the opposite equipment.

        After pre-cooling, for example, the heating setpoint rises only as fast as the building warms.
        `previous` is (cooling, heating). The comfort limits replace a NaN in it.
        """
        cooling, heating, origin = setpoints
        if heating is None:
            return setpoints
        if is_heating:
            start = self._max_setpoint if math.isnan(previous[0]) else previous[0]
            cooling = max(cooling, float(np.fmin(start, indoor_temperature + MIN_DEADBAND)))
        else:
            start = self._min_setpoint if math.isnan(previous[1]) else previous[1]
            heating = min(heating, float(np.fmax(start, indoor_temperature - MIN_DEADBAND)))
        if origin != "occupant":
            cooling, heating = min(cooling, self._max_setpoint), max(heating, self._min_setpoint)
        return Setpoints(cooling, heating, origin)
