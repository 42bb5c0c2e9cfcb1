"""Synthetic building types, and the random buildings drawn from them."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.population import Buildings, Nameplate
from fleetgrad.estimation.hashing import Keys, draw_uniform


class BuildingType(NamedTuple):
    share: float
    floor_area: float  # m²
    interior_capacitance: float  # kWh/K
    envelope_capacitance: float  # kWh/K
    coupling_resistance: float  # K/kW, interior to envelope
    envelope_resistance: float  # K/kW, envelope to outdoors
    ventilation_resistance: float  # K/kW, interior to outdoors
    solar_aperture: float  # m²
    occupied_gain: float  # kW
    sizing_factor: float  # cooling capacity over design load
    vacancy_probability: float
    vacancy_start_hour: float
    vacancy_hours: float


BUILDING_TYPES = {
    "modern_house": BuildingType(0.22, 160, 2.0, 16.4, 0.53, 13.3, 24.4, 3.0, 0.7, 1.4, 0.5, 8, 9),
    "older_house": BuildingType(0.23, 170, 2.4, 14.0, 0.60, 1.8, 5.6, 4.5, 0.7, 1.3, 0.4, 8, 9),
    "timber_house": BuildingType(0.25, 150, 1.4, 6.0, 0.90, 3.0, 6.0, 4.0, 0.7, 1.3, 0.5, 8, 9),
    "apartment": BuildingType(0.15, 80, 0.9, 8.0, 1.00, 12.0, 16.0, 2.5, 0.5, 1.4, 0.6, 8, 10),
    "small_office": BuildingType(0.10, 250, 3.0, 18.0, 0.45, 3.0, 5.0, 6.0, 3.0, 1.2, 1.0, 18, 14),
    # The unusual minority: honest buildings whose gradients differ from the majority's.
    "glazed_studio": BuildingType(0.025, 110, 0.9, 4.0, 1.10, 5.0, 6.0, 7.0, 0.7, 0.8, 1.0, 20, 13),
    "night_workshop": BuildingType(0.025, 260, 3.5, 45.0, 0.20, 2.0, 6.0, 1.0, 3.5, 1.5, 1.0, 7, 13),
}
UNUSUAL_SHARE = 0.05
_TYPE_TABLE = np.array(list(BUILDING_TYPES.values())).T
_CUMULATIVE_SHARES = np.cumsum(_TYPE_TABLE[0])[:-1]

_DESIGN_TEMPERATURE_DIFFERENCE = 12.0  # K
_DESIGN_IRRADIANCE = 0.7  # kW/m²
_BACKUP_TEMPERATURE_DIFFERENCE = 30.0  # K that the resistance heater can maintain alone


def compute_design_load(heat_loss: FloatArray, solar_aperture: FloatArray, gain: FloatArray) -> FloatArray:
    """Return the cooling load of a hot afternoon, in kW."""
    return heat_loss * _DESIGN_TEMPERATURE_DIFFERENCE + solar_aperture * _DESIGN_IRRADIANCE + gain


def draw_buildings(
    member_keys: Keys, mismatch: float, diversity: float, has_heating: bool = False
) -> Buildings:
    """Draw one building per key: a type, a size, then an independent factor on each parameter.

    With `mismatch` above 0 the model omits the unusual types, underestimates how well the envelope stores
    cooling, overestimates ventilation and treats efficiency as constant. The nameplate is unbiased, so
    the observations keep the fleet's range.
    """
    draws = draw_uniform(member_keys, 18) * diversity
    type_quantiles = (draws[0] + 1) / 2 * (1 - UNUSUAL_SHARE * min(mismatch, 1))
    type_indexes = np.searchsorted(_CUMULATIVE_SHARES, type_quantiles)
    typical = BuildingType(*_TYPE_TABLE[:, type_indexes])
    factors = np.exp(0.3 * draws)
    size = factors[1]

    interior_capacitance = typical.interior_capacitance * size * factors[2]
    envelope_capacitance = typical.envelope_capacitance * size * factors[3]
    coupling_resistance = typical.coupling_resistance / size * factors[4]
    envelope_resistance = typical.envelope_resistance / size * factors[5]
    ventilation_resistance = typical.ventilation_resistance / size * factors[6]
    solar_aperture = typical.solar_aperture * size * factors[7]
    occupied_gain = typical.occupied_gain * size * factors[8]
    heat_loss = 1 / ventilation_resistance + 1 / (coupling_resistance + envelope_resistance)
    design_load = compute_design_load(heat_loss, solar_aperture, occupied_gain)
    is_vacated = (draws[9] + 1) / 2 < typical.vacancy_probability
    cooling_capacity = design_load * typical.sizing_factor * (1 + 0.15 * draws[11])
    return Buildings(
        nameplate=Nameplate(
            preferred_temperature=23.5 + draws[10],
            comfort_priority=4.0 ** draws[17],
            floor_area=typical.floor_area * size,
            cooling_capacity=cooling_capacity,
            estimated_heat_loss=heat_loss * factors[12],
            estimated_capacitance=(interior_capacitance + envelope_capacitance) * factors[13],
            heating_capacity=cooling_capacity if has_heating else None,
            backup_capacity=heat_loss * _BACKUP_TEMPERATURE_DIFFERENCE if has_heating else None,
        ),
        type_indexes=type_indexes,
        interior_capacitance=interior_capacitance * 0.6**mismatch,
        envelope_capacitance=envelope_capacitance,
        coupling_resistance=coupling_resistance * 4.0**mismatch,
        envelope_resistance=envelope_resistance,
        ventilation_resistance=ventilation_resistance * 0.6**mismatch,
        solar_aperture=solar_aperture * 0.7**mismatch,
        occupied_gain=occupied_gain,
        carnot_fraction=0.42 + 0.08 * draws[14],
        vacancy_start_hour=typical.vacancy_start_hour + draws[15],
        vacancy_hours=(typical.vacancy_hours + 1.5 * draws[16]) * is_vacated,
        lift_sensitivity=max(1 - mismatch, 0),
    )
