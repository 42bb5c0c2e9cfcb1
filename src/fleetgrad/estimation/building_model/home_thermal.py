"""A home's equipment: a heat pump, and a second stage that starts at a droop below the setpoint.

The second stage is a resistance heater or a furnace. Without a heat pump, it holds the setpoint itself.
Outputs are in rated kW, which is what a thermostat's run times measure.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Days
from fleetgrad.estimation.building_model.population import BuildingParameters, HomeParameters, Nameplate
from fleetgrad.estimation.building_model.thermal import (
    Heater,
    ThermalModel,
    compute_heating_limit,
    create_thermal_model,
)

GROUND_TEMPERATURE = 15.0  # °C
BLOWER_POWER_RATIO = 0.02  # kW of electricity per kW of a furnace's heat
_LOCKOUT_DROOP_SHARE = 0.5
"""While the heat pump is locked out, some thermostats keep the droop and others drop it."""
_DAY_ANGLES = HOURS * (2 * np.pi / HOUR_COUNT)


class StageOutputs(NamedTuple):
    """One hour's delivered heat flows in kW, none of them negative."""

    state: FloatArray
    cooling: FloatArray
    heat_pump: FloatArray
    second_stage: FloatArray
    start_demand: FloatArray
    """What the second stage supplies if the hour starts more than the droop below the setpoint."""


@dataclass(frozen=True)
class HomeModel(ThermalModel):
    heater: Heater
    home: HomeParameters

    def run_stages(
        self, hour: int, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray
    ) -> StageOutputs:
        home, heater, response = self.home, self.heater, self.cooling_response[0]
        free = self.compute_free_state(hour, state)
        cooling_demand = (free[0] - setpoints - home.cooling_offset) / response
        cooling = np.minimum(np.maximum(cooling_demand, 0), home.cooling_output * self.cooling_limit[hour])
        target = heating_setpoints + home.heating_offset
        demand = np.maximum((target - free[0]) / response, 0)
        limit = home.heating_output * heater.heat_pump_limit[hour]
        droop = home.droop * np.where(limit > 0, 1, _LOCKOUT_DROOP_SHARE)
        start_demand = (target - droop - state[0]) / response
        second_stage = np.minimum(
            np.maximum(np.maximum(start_demand, demand - droop / response - limit), 0),
            np.minimum(demand, heater.total_limit[hour] - heater.heat_pump_limit[hour]),
        )
        heat_pump = np.minimum(demand - second_stage, limit)
        free += self.cooling_response * (heat_pump + second_stage - cooling)
        return StageOutputs(free, cooling, heat_pump, second_stage, start_demand)

    def convert_outputs(self, outputs: StageOutputs) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the cooling, the heat pump's heating and the second stage's, in rated kW."""
        home = self.home
        return (
            outputs.cooling / home.cooling_output,
            outputs.heat_pump / home.heating_output,
            outputs.second_stage,
        )

    def run_hour(
        self, hour: int, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray
    ) -> tuple[FloatArray, tuple[FloatArray, FloatArray, FloatArray]]:
        """Return the next state and the result of `convert_outputs`."""
        outputs = self.run_stages(hour, state, setpoints, heating_setpoints)
        return outputs.state, self.convert_outputs(outputs)

    def advance_state(
        self, hour: int, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray | None = None
    ) -> tuple[FloatArray, FloatArray]:
        assert heating_setpoints is not None
        state, (cooling, heat_pump, second_stage) = self.run_hour(hour, state, setpoints, heating_setpoints)
        return state, cooling - heat_pump - second_stage

    def compute_steady_cooling(self, interior_temperature: FloatArray) -> FloatArray:
        delivered, home = super().compute_steady_cooling(interior_temperature), self.home
        heat_pump = np.clip(-delivered / home.heating_output, 0, self.heater.heat_pump_limit)
        return np.where(
            delivered > 0, delivered / home.cooling_output, delivered - heat_pump * (1 - home.heating_output)
        )

    def compute_stage_power(
        self, hour: int, cooling: FloatArray, heat_pump: FloatArray, second_stage: FloatArray
    ) -> FloatArray:
        power: FloatArray = (
            cooling / self.coefficient_of_performance[hour]
            + heat_pump / self.heater.coefficient_of_performance[hour]
            + second_stage * self.heater.backup_power_ratio
        )
        return power


def compute_available_heating(nameplate: Nameplate, outdoor_temperature: FloatArray) -> FloatArray:
    """Return the heat pump's heating capacity in kW, which is 0 while it is locked out."""
    limit, lockout = compute_heating_limit(nameplate, outdoor_temperature), nameplate.lockout_temperature
    return limit if lockout is None else np.where(outdoor_temperature < lockout, 0, limit)


def compute_other_gains(home: HomeParameters) -> FloatArray:
    gains: FloatArray = (
        home.constant_gain + home.sine_gain * np.sin(_DAY_ANGLES) + home.cosine_gain * np.cos(_DAY_ANGLES)
    )
    return gains


def create_model(buildings: BuildingParameters, days: Days) -> ThermalModel:
    """Return a `HomeModel` for homes, and otherwise a model with ideal equipment."""
    home, furnace_capacity = buildings.home, buildings.nameplate.furnace_capacity
    if home is None or furnace_capacity is None:
        return create_thermal_model(buildings, days)
    # Conduction to the ground equals as much ventilation, plus a gain that follows the outdoor temperature.
    resistance = 1 / (1 / buildings.ventilation_resistance + home.ground_conductance)
    model = create_thermal_model(replace(buildings, ventilation_resistance=resistance), days)
    gains = compute_other_gains(home) + home.ground_conductance * (
        GROUND_TEMPERATURE - days.weather.temperature
    )
    assert model.heater is not None
    heat_pump_limit = compute_available_heating(buildings.nameplate, days.weather.temperature)
    heater = model.heater._replace(
        heat_pump_limit=heat_pump_limit,
        total_limit=model.heater.total_limit
        - model.heater.heat_pump_limit
        + heat_pump_limit
        + furnace_capacity,
        backup_power_ratio=np.where(furnace_capacity > 0, BLOWER_POWER_RATIO, 1.0),
    )
    model = replace(model, forcing=model.forcing + model.cooling_response * gains[:, None], heater=heater)
    return HomeModel(**vars(model), home=home)
