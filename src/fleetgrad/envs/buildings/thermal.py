"""The 3R2C network and the heat pump.

    C_i dT_i/dt = (T_e - T_i) / R_ie + (T_o - T_i) / R_io + gains + 0.4 solar - cooling
    C_e dT_e/dt = (T_i - T_e) / R_ie + (T_o - T_e) / R_eo + 0.6 solar

Inputs are constant within an hour, so the hourly update is exact for any time constant.
"""

from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.days import Days
from fleetgrad.envs.buildings.population import BuildingParameters

INTERIOR_SOLAR_SHARE = 0.4
VACANT_GAIN_SHARE = 0.3
_RATING_TEMPERATURE = 35.0  # °C
_EVAPORATOR_TEMPERATURE = 8.0  # °C
_CONDENSER_APPROACH = 12.0  # K above outdoors
_MINIMUM_LIFT = 20.0  # K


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

    def advance_state(
        self, hour: int, state: FloatArray, setpoints: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Cool at the constant power that reaches the setpoint at the end of the hour, within capacity.

        Return the next state and that power.
        """
        state = self.transition[:, 0] * state[0] + self.transition[:, 1] * state[1] + self.forcing[hour]
        demand = (state[0] - setpoints) / self.cooling_response[0]
        cooling = np.minimum(np.maximum(demand, 0.0), self.cooling_limit[hour])
        state -= self.cooling_response * cooling
        return state, cooling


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
    )
