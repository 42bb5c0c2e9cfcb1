"""The simulated homes. Their parameters are plausible, and are not fitted to measured buildings."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.envs.buildings.building_types import compute_design_load
from fleetgrad.estimation.building_model.population import (
    DEFAULT_BACKUP_DROOP,
    DUAL_FUEL_LOCKOUT,
    NO_LOCKOUT,
    Buildings,
    HomeParameters,
    Nameplate,
)
from fleetgrad.estimation.hashing import Keys, draw_uniform


class Equipment(NamedTuple):
    share: float
    has_cooling: float
    has_heat_pump: float
    has_resistance_heater: float
    has_furnace: float


EQUIPMENT_TYPES = {
    "heat_pump_with_backup": Equipment(0.45, 1, 1, 1, 0),
    "furnace_with_cooling": Equipment(0.30, 1, 0, 0, 1),
    "heat_pump": Equipment(0.05, 1, 1, 0, 0),
    "dual_fuel": Equipment(0.05, 1, 1, 0, 1),
    "resistance_with_cooling": Equipment(0.05, 1, 0, 1, 0),
    "furnace_only": Equipment(0.03, 0, 0, 0, 1),
    "resistance_only": Equipment(0.02, 0, 0, 1, 0),
    "cooling_only": Equipment(0.05, 1, 0, 0, 0),
}
_EQUIPMENT_TABLE = np.array(list(EQUIPMENT_TYPES.values())).T


@dataclass(frozen=True)
class Homes(Buildings):
    """The interior is the air and light furnishings. Partitions and floors are a third node, the mass."""

    mass_capacitance: FloatArray  # kWh/K
    mass_conductance: FloatArray  # kW/K to the interior
    hysteresis: FloatArray  # K to either side of the setpoint
    is_latching: BoolArray
    """The second stage runs until the setpoint is reached, not just until the room is within the droop."""
    has_manual_switch: BoolArray
    override_deviation: FloatArray
    """The occupants override at this many K from their preferred temperature."""


def draw_homes(member_keys: Keys) -> Homes:
    fractions = iter((draw_uniform(member_keys, 40) + 1) / 2)

    def draw_linear(low: float, high: float) -> FloatArray:
        values: FloatArray = low + (high - low) * next(fractions)
        return values

    def draw_geometric(low: float, high: float) -> FloatArray:
        return np.exp(draw_linear(np.log(low), np.log(high)))

    type_indexes = np.searchsorted(np.cumsum(_EQUIPMENT_TABLE[0])[:-1], draw_linear(0, 1))
    equipment = Equipment(*_EQUIPMENT_TABLE[:, type_indexes])
    area, leakiness = draw_geometric(90, 260), draw_geometric(0.6, 1.5)
    scale = area / 1000  # from W or Wh per m² to kW or kWh
    interior, mass, envelope = (scale * draw_geometric(*limits) for limits in ((6, 14), (15, 50), (12, 50)))
    ventilation, conduction = (
        scale * leakiness * draw_geometric(*limits) for limits in ((0.6, 1), (0.6, 1.2))
    )
    coupling, ground = scale * draw_geometric(4, 8), scale * draw_geometric(0.05, 0.4)
    aperture, gain = area * draw_geometric(0.012, 0.035), scale * draw_geometric(3, 7)
    heat_loss = ventilation + 1 / (1 / coupling + 1 / conduction)
    capacity = compute_design_load(heat_loss, aperture, gain) * draw_geometric(1.05, 1.6)
    heater_capacity = heat_loss * np.where(equipment.has_heat_pump, draw_linear(25, 45), draw_linear(40, 60))
    has_second_stage = equipment.has_resistance_heater + equipment.has_furnace
    is_vacated, gain_angle = draw_linear(0, 1) < 0.5, draw_linear(-1.9, -0.7)
    return Homes(
        nameplate=Nameplate(
            preferred_temperature=draw_linear(21.5, 23.5),
            comfort_priority=draw_geometric(0.25, 4),
            floor_area=area,
            cooling_capacity=capacity * equipment.has_cooling,
            estimated_heat_loss=heat_loss * draw_geometric(0.7, 1.4),
            estimated_capacitance=(interior + mass + envelope) * draw_geometric(0.7, 1.4),
            heating_capacity=capacity * equipment.has_heat_pump * np.where(has_second_stage, 1, 1.6),
            backup_capacity=heater_capacity * equipment.has_resistance_heater,
            furnace_capacity=heater_capacity * equipment.has_furnace,
            fuel_price=draw_linear(0.04, 0.08) * equipment.has_furnace,
            backup_droop=np.full(len(area), DEFAULT_BACKUP_DROOP),
            lockout_temperature=np.where(equipment.has_furnace, DUAL_FUEL_LOCKOUT, NO_LOCKOUT),
        ),
        type_indexes=type_indexes,
        interior_capacitance=interior,
        envelope_capacitance=envelope,
        coupling_resistance=1 / coupling,
        envelope_resistance=1 / conduction,
        ventilation_resistance=1 / ventilation,
        solar_aperture=aperture,
        occupied_gain=gain,
        carnot_fraction=draw_linear(0.36, 0.52),
        lift_sensitivity=1.0,
        home=HomeParameters(
            droop=draw_geometric(0.9, 1.7) * equipment.has_heat_pump,
            cooling_output=draw_linear(0.8, 1.05),
            heating_output=draw_linear(0.85, 1.1),
            ground_conductance=ground,
            cooling_offset=draw_linear(-0.2, 0.3),
            heating_offset=draw_linear(-0.3, 0.2),
            constant_gain=scale * draw_linear(0, 1.5),
            sine_gain=0.3 * gain * np.sin(gain_angle),
            cosine_gain=0.3 * gain * np.cos(gain_angle),
            swing=np.full(len(area), 0.5),
        ),
        vacancy_start_hour=draw_linear(7, 9),
        vacancy_hours=draw_linear(7.5, 10.5) * is_vacated,
        mass_capacitance=mass,
        mass_conductance=scale * draw_geometric(8, 16),
        hysteresis=draw_linear(0.2, 0.55),
        is_latching=draw_linear(0, 1) < 0.3,
        has_manual_switch=draw_linear(0, 1) < 0.5,
        override_deviation=draw_linear(3.5, 7),
    )
