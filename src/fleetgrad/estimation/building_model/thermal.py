"""The 3R2C network and the heat pump.

    C_i dT_i/dt = (T_e - T_i) / R_ie + (T_o - T_i) / R_io + gains + 0.4 solar - cooling
    C_e dT_e/dt = (T_i - T_e) / R_ie + (T_o - T_e) / R_eo + 0.6 solar

Negative cooling is heating. Inputs are constant within an hour, so the hourly update is exact.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import Days
from fleetgrad.estimation.building_model.population import BuildingParameters, Nameplate

INTERIOR_SOLAR_SHARE = 0.4
VACANT_GAIN_SHARE = 0.3
_RATING_TEMPERATURE = 35.0  # °C
_EVAPORATOR_TEMPERATURE = 8.0  # °C
_CONDENSER_APPROACH = 12.0  # K above outdoors
_MINIMUM_LIFT = 20.0  # K
NOMINAL_CARNOT_FRACTION = 0.42
_HEATING_RATING_TEMPERATURE = 8.0  # °C
_HEATING_CAPACITY_SLOPE = 0.02  # per K outdoors
_SUPPLY_TEMPERATURE = 45.0  # °C
_MIN_CURVE_LIFT, _MAX_CURVE_LIFT = 15.0, 60.0  # K, the range for which the heating curve was published


class Heater(NamedTuple):
    """The heat pump in reverse, and the resistance heater that supplies what it cannot. Shape (24, rows)."""

    heat_pump_limit: FloatArray  # kW of heat
    total_limit: FloatArray
    coefficient_of_performance: FloatArray
    backup_power_ratio: FloatArray | float = 1.0  # electricity per heat, which is low for a furnace


@dataclass(frozen=True)
class ThermalModel:
    """next_state = transition @ state + forcing[hour] - cooling_response * cooling.

    The state is the (interior, envelope) temperature in °C. Cooling is in kW of heat.
    """

    transition: FloatArray  # (2, 2, rows)
    forcing: FloatArray  # (24, 2, rows)
    cooling_response: FloatArray  # (2, rows)
    capacitances: FloatArray  # (2, rows), kWh/K
    cooling_limit: FloatArray  # (24, rows)
    coefficient_of_performance: FloatArray  # (24, rows)
    heater: Heater | None

    def compute_free_state(self, hour: int, state: FloatArray) -> FloatArray:
        """Return the state after an hour without cooling or heating."""
        free: FloatArray = self.transition[:, 0] * state[0] + self.transition[:, 1] * state[1]
        free += self.forcing[hour]
        return free

    def advance_state(
        self, hour: int, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray | None = None
    ) -> tuple[FloatArray, FloatArray]:
        """Cool or heat at the constant rate that ends the hour between the setpoints, within capacity.

        Return the next state and the cooling. `heating_setpoints` must not exceed the cooling `setpoints`.
        """
        state = self.compute_free_state(hour, state)
        demand = (state[0] - setpoints) / self.cooling_response[0]
        cooling = np.minimum(np.maximum(demand, 0.0), self.cooling_limit[hour])
        if self.heater and heating_setpoints is not None:
            demand = (heating_setpoints - state[0]) / self.cooling_response[0]
            cooling -= np.minimum(np.maximum(demand, 0.0), self.heater.total_limit[hour])
        state -= self.cooling_response * cooling
        return state, cooling

    def compute_power(self, cooling: FloatArray, hour: int | slice = slice(None)) -> FloatArray:
        """Return the electric power in kW, of one hour or of the whole day."""
        power: FloatArray = cooling / self.coefficient_of_performance[hour]
        if self.heater:
            backup = np.maximum(-cooling - self.heater.heat_pump_limit[hour], 0.0)
            heat_pump_power = -(cooling + backup) / self.heater.coefficient_of_performance[hour]
            power = np.maximum(power, backup * self.heater.backup_power_ratio + heat_pump_power)
        return power

    def compute_power_slopes(self, cooling: FloatArray, hour: int | slice = slice(None)) -> FloatArray:
        """Return the derivative of `compute_power` with respect to `cooling`."""
        slopes: FloatArray = 1 / self.coefficient_of_performance[hour]
        if self.heater:
            slopes = np.where(cooling < 0, -1 / self.heater.coefficient_of_performance[hour], slopes)
            is_backup = -cooling > self.heater.heat_pump_limit[hour]
            slopes = np.where(is_backup, -self.heater.backup_power_ratio, slopes)
        return slopes

    def compute_steady_cooling(self, interior_temperature: FloatArray) -> FloatArray:
        """Return the cooling that would hold `interior_temperature` if each hour's weather lasted."""
        (interior_decay, from_envelope), (from_interior, envelope_decay) = self.transition
        weight = from_envelope / (1 - envelope_decay)
        drift = (interior_decay - 1 + weight * from_interior) * interior_temperature
        response = self.cooling_response[0] + weight * self.cooling_response[1]
        cooling: FloatArray = (drift + self.forcing[:, 0] + weight * self.forcing[:, 1]) / response
        return cooling


def compute_heating_limit(nameplate: Nameplate, outdoor_temperature: FloatArray) -> FloatArray:
    """Return the heat pump's heating capacity in kW."""
    assert nameplate.heating_capacity is not None
    factors = 1 + _HEATING_CAPACITY_SLOPE * (outdoor_temperature - _HEATING_RATING_TEMPERATURE)
    limit: FloatArray = nameplate.heating_capacity * np.maximum(factors, 0.2)
    return limit


def _create_heater(buildings: BuildingParameters, outdoor: FloatArray) -> Heater:
    """The efficiency is the air-source curve of Staffell et al. (2012), scaled by the unit's quality.

    Beyond the curve's range, it is inversely proportional to the lift, as the Carnot limit is.
    """
    outdoor = _HEATING_RATING_TEMPERATURE + buildings.lift_sensitivity * (
        outdoor - _HEATING_RATING_TEMPERATURE
    )
    lift = np.maximum(_SUPPLY_TEMPERATURE - outdoor, _MIN_CURVE_LIFT)
    curve_lift = np.minimum(lift, _MAX_CURVE_LIFT)
    efficiency = (6.81 + curve_lift * (0.00063 * curve_lift - 0.121)) * (curve_lift / lift)
    efficiency *= buildings.carnot_fraction / NOMINAL_CARNOT_FRACTION
    limit, backup = compute_heating_limit(buildings.nameplate, outdoor), buildings.nameplate.backup_capacity
    return Heater(limit, limit if backup is None else limit + backup, np.maximum(efficiency, 1.0))


def _discretize(system: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return exp(A) and its integral over one hour for 2x2 matrices A, by Sylvester's formula."""
    half_trace = (system[0, 0] + system[1, 1]) / 2
    half_gap = np.sqrt(((system[0, 0] - system[1, 1]) / 2) ** 2 + system[0, 1] * system[1, 0])
    slow, fast = half_trace + half_gap, half_trace - half_gap
    identity = np.eye(2)[:, :, None]
    slow_projector = (system - fast * identity) / (2 * half_gap)
    fast_projector = identity - slow_projector
    return (
        np.exp(slow) * slow_projector + np.exp(fast) * fast_projector,
        np.expm1(slow) / slow * slow_projector + np.expm1(fast) / fast * fast_projector,
    )


def create_thermal_model(buildings: BuildingParameters, days: Days) -> ThermalModel:
    capacitances = np.array([buildings.interior_capacitance, buildings.envelope_capacitance])
    coupling = 1 / buildings.coupling_resistance
    ventilation = 1 / buildings.ventilation_resistance
    conduction = 1 / buildings.envelope_resistance
    conductances = np.array([[-coupling - ventilation, coupling], [coupling, -coupling - conduction]])
    transition, integral = _discretize(conductances / capacitances[:, None])
    heat_response = integral / capacitances

    outdoor = days.weather.temperature
    solar = buildings.solar_aperture * days.weather.irradiance
    gains = buildings.occupied_gain * np.where(days.is_occupied, 1.0, VACANT_GAIN_SHARE)
    interior_heat = ventilation * outdoor + INTERIOR_SOLAR_SHARE * solar + gains
    envelope_heat = conduction * outdoor + (1 - INTERIOR_SOLAR_SHARE) * solar

    excess = buildings.lift_sensitivity * (outdoor - _RATING_TEMPERATURE)
    lift = _RATING_TEMPERATURE + excess + _CONDENSER_APPROACH - _EVAPORATOR_TEMPERATURE
    carnot_limit = (_EVAPORATOR_TEMPERATURE + 273.15) / np.maximum(lift, _MINIMUM_LIFT)
    return ThermalModel(
        transition=transition,
        forcing=heat_response[:, 0] * interior_heat[:, None] + heat_response[:, 1] * envelope_heat[:, None],
        cooling_response=heat_response[:, 0],
        capacitances=capacitances,
        cooling_limit=buildings.nameplate.cooling_capacity * (1 - 0.01 * excess),
        coefficient_of_performance=buildings.carnot_fraction * carnot_limit,
        heater=None if days.is_heating is None else _create_heater(buildings, outdoor),
    )
