"""The homes of the learner's simulator: buildings and equipment from the operator's ranges and nameplates."""

from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.stock import BuildingStock, ValueSource
from fleetgrad.envs.ranges import Ranges
from fleetgrad.estimation.building_model.population import (
    DEFAULT_BACKUP_DROOP,
    NO_LOCKOUT,
    Buildings,
    HomeParameters,
    Nameplate,
)
from fleetgrad.estimation.hashing import Keys, draw_uniform

_HOME_RANGES: Ranges = {
    "interior_capacitance": (6, 25),
    "envelope_capacitance": (18, 110),
    "coupling_conductance": (6, 28),
    "envelope_conductance": (0.4, 2.2),
    "ventilation_conductance": (0.3, 1.5),
    "solar_aperture": (0.01, 0.045),
    "occupied_gain": (2, 12),
    "sizing_factor": (1.05, 1.8),
    "preferred_temperature": (20.5, 24.5),  # °C
    "backup_temperature_difference": (20, 45),  # K that the second stage can maintain alone
    "heat_pump_probability": (0.6, 0.9),  # of a home without a furnace
    "furnace_probability": (0.2, 0.4),
    "resistance_probability": (0.8, 0.9),  # of a home without a furnace
    "cooling_probability": (0.7, 0.9),  # of a home that heats without a heat pump
    "fuel_price": (0.02, 0.14),  # currency units per kWh of heat
    "backup_droop": (0.8, 2.0),  # K
    "lockout_temperature": (-15, 4),  # °C outdoors, of a heat pump beside a furnace
    "thermostat_offset": (-0.4, 0.4),  # K between the mean temperature and the setpoint
    "temperature_swing": (0.35, 1.05),  # K to either side of the mean
    "output_ratio": (0.75, 1.1),  # a compressor's delivered over its rated output
    "ground_conductance": (0, 0.5),  # W/K per m² of floor
    "droop_share": (0.35, 0.9),  # the mean K below the setpoint while the second stage cycles, over the droop
    "dual_fuel_probability": (0.1, 0.4),  # of a heat pump in a home with a furnace
    "daytime_routine_probability": (0.75, 0.75),  # of a home that is vacant in working hours or never
    "work_start_hour": (6, 10),
    "work_hours": (5.5, 11.5),
}
_HOME_LIMITS: Ranges = {
    **BuildingStock.limits,
    **{name: (0, 1) for name in _HOME_RANGES if name.endswith(("_probability", "_share"))},
    "backup_droop": (0.2, 5),
    "lockout_temperature": (-30, 15),
    "thermostat_offset": (-2, 2),
    "temperature_swing": (0.1, 3),
    "output_ratio": (0.3, 1.5),
    "work_start_hour": (0, 24),
    "work_hours": (0, 23),
}
_COMMUTER_SHARE = 0.55  # of the homes with a daytime routine
_MIN_ONLY_STAGE_DIFFERENCE = 40.0  # K that a heater without a heat pump can maintain
_EQUIPMENT_STREAM = 15


def _draw_vacancy(values: dict[str, FloatArray], keys: Keys) -> tuple[FloatArray, FloatArray]:
    """Return the start hour and the duration. Without a daytime routine, they are those of any building."""
    routine_chances, commuter_chances = (draw_uniform(keys, 2, _EQUIPMENT_STREAM + 2) + 1) / 2
    start_hours, durations = np.where(
        routine_chances < values["daytime_routine_probability"],
        (values["work_start_hour"], values["work_hours"] * (commuter_chances < _COMMUTER_SHARE)),
        (values["vacancy_start_hour"], values["vacancy_hours"]),
    )
    return start_hours % 24, durations


class HomeStock(BuildingStock):
    extra_ranges, limits = _HOME_RANGES, _HOME_LIMITS

    def _equip_buildings(self, nameplate: Nameplate, values: dict[str, FloatArray], keys: Keys) -> Nameplate:
        names = ("heat_pump", "furnace", "resistance", "cooling", "dual_fuel")
        *chances, droop_chances = (draw_uniform(keys, len(names) + 1, _EQUIPMENT_STREAM) + 1) / 2
        has_heat_pump, has_furnace, has_resistance, has_cooling, is_dual_fuel = (
            chance < values[f"{name}_probability"] for name, chance in zip(names, chances, strict=True)
        )
        has_heat_pump = np.where(has_furnace, is_dual_fuel, has_heat_pump)
        has_cooling |= has_heat_pump | ~(has_furnace | has_resistance)
        assert nameplate.heating_capacity is not None and nameplate.backup_capacity is not None
        min_capacity = _MIN_ONLY_STAGE_DIFFERENCE * nameplate.estimated_heat_loss * ~has_heat_pump
        capacity = np.maximum(nameplate.backup_capacity, min_capacity)
        return replace(
            nameplate,
            cooling_capacity=nameplate.cooling_capacity * has_cooling,
            heating_capacity=nameplate.heating_capacity * has_heat_pump,
            backup_capacity=capacity * (has_resistance & ~has_furnace),
            furnace_capacity=capacity * has_furnace,
            fuel_price=values["fuel_price"] * has_furnace,
            lockout_temperature=np.where(has_furnace, values["lockout_temperature"], NO_LOCKOUT),
            # Half of the installers leave the default, whatever the thermostat does.
            backup_droop=np.where(droop_chances < 0.5, DEFAULT_BACKUP_DROOP, values["backup_droop"]),
        )

    def draw_buildings(self, member_keys: Keys, draw_values: ValueSource) -> Buildings:
        buildings = super().draw_buildings(member_keys, draw_values)
        values, others = draw_values(0), draw_values(_EQUIPMENT_STREAM + 1)
        nameplate, zeros = buildings.nameplate, np.zeros(len(member_keys))
        assert nameplate.heating_capacity is not None
        home = HomeParameters(
            droop=values["backup_droop"] * values["droop_share"] * (nameplate.heating_capacity > 0),
            cooling_output=values["output_ratio"],
            heating_output=others["output_ratio"],
            ground_conductance=values["ground_conductance"] * nameplate.floor_area / 1000,
            cooling_offset=values["thermostat_offset"],
            heating_offset=others["thermostat_offset"],
            constant_gain=zeros,
            sine_gain=zeros,
            cosine_gain=zeros,
            swing=values["temperature_swing"],
        )
        start_hours, durations = _draw_vacancy(values, member_keys)
        return replace(buildings, home=home, vacancy_start_hour=start_hours, vacancy_hours=durations)
