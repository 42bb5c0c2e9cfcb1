"""A wall thermostat with relays: hysteresis, minimum run times and a second heating stage."""

import math
from dataclasses import dataclass
from typing import NamedTuple


@dataclass(frozen=True)
class ThermostatSettings:
    differential: float = 0.56
    """K between starting and stopping, centred on the setpoint."""
    min_run_minutes: float = 6
    min_off_minutes: float = 6
    backup_droop: float = 1.11
    """K below the setpoint at which the second stage starts."""
    backup_stop_droop: float = 0.28
    """K below the setpoint at which it stops. With -`differential` / 2, it completes the cycle."""
    backup_delay_minutes: float = math.inf
    """The second stage also starts once the first has run for this long."""
    backup_lockout_temperature: float = math.inf
    """°C outdoors above which the second stage never runs."""
    sensor_lag_minutes: float = 4


class Relays(NamedTuple):
    cooling: bool = False
    heating: bool = False
    backup: bool = False


class Thermostat:
    def __init__(self, settings: ThermostatSettings, step_minutes: float, temperature: float) -> None:
        self._settings, self._step_minutes = settings, step_minutes
        self._relays, self._minutes_in_state = Relays(), math.inf
        self.temperature = temperature
        """The sensor's value in °C."""

    def measure_temperature(self, air_temperature: float) -> None:
        weight = self._step_minutes / (self._step_minutes + self._settings.sensor_lag_minutes)
        self.temperature += weight * (air_temperature - self.temperature)

    def update_relays(
        self, heating_setpoint: float, cooling_setpoint: float, outdoor_temperature: float
    ) -> Relays:
        """Return the relays for the next step."""
        settings, (is_cooling, is_heating, is_backup) = self._settings, self._relays
        deficit, excess = heating_setpoint - self.temperature, self.temperature - cooling_setpoint
        margin, was_running = settings.differential / 2, is_cooling or is_heating
        if was_running and self._minutes_in_state >= settings.min_run_minutes:
            is_cooling, is_heating = is_cooling and excess > -margin, is_heating and deficit > -margin
        elif not was_running and self._minutes_in_state >= settings.min_off_minutes:
            is_cooling, is_heating = excess > margin, deficit > margin
        if was_running != (is_cooling or is_heating):
            self._minutes_in_state = 0
        is_backup |= (
            deficit > settings.backup_droop or self._minutes_in_state >= settings.backup_delay_minutes
        )
        is_backup &= (
            is_heating
            and deficit > settings.backup_stop_droop
            and outdoor_temperature <= settings.backup_lockout_temperature
        )
        self._minutes_in_state += self._step_minutes
        self._relays = Relays(is_cooling, is_heating, is_backup)
        return self._relays
