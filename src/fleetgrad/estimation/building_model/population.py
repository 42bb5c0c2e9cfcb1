"""Building types, and the random buildings drawn from them."""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.errors import InputError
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
DEFAULT_BACKUP_DROOP = 1.1  # K, which is 2 °F
NO_LOCKOUT, DUAL_FUEL_LOCKOUT = -100.0, -4.0  # °C outdoors: the defaults without a furnace and with one


@dataclass(frozen=True)
class Nameplate:
    """What a controller knows about its building. Each field has shape (rows,)."""

    preferred_temperature: FloatArray  # °C, the centre of the comfort band
    comfort_priority: FloatArray  # the occupants' multiplier on the discomfort weight
    floor_area: FloatArray  # m²
    cooling_capacity: FloatArray  # kW of heat at 35 °C outdoors
    estimated_heat_loss: FloatArray  # kW/K
    estimated_capacitance: FloatArray  # kWh/K
    heating_capacity: FloatArray | None = None  # kW of heat at 8 °C outdoors; None if the fleet only cools
    backup_capacity: FloatArray | None = None  # kW of resistance heating
    # The fields of homes. All are None for equipment that holds its setpoint exactly.
    furnace_capacity: FloatArray | None = None  # kW of heat
    fuel_price: FloatArray | None = None  # currency units per kWh of the furnace's heat
    backup_droop: FloatArray | None = None  # K below the setpoint at which a heat pump's second stage starts
    lockout_temperature: FloatArray | None = None  # °C outdoors, below which the heat pump does not run

    @property
    def is_home(self) -> bool:
        return self.backup_droop is not None

    @property
    def needs_home_model(self) -> bool:
        lacks_equipment = any(
            np.any(values == 0) for values in (self.cooling_capacity, self.heating_capacity)
        )
        fields = (self.furnace_capacity, self.backup_droop, self.lockout_temperature)
        return lacks_equipment or any(values is not None for values in fields)

    @property
    def has_staged_backup(self) -> BoolArray:
        assert self.heating_capacity is not None and self.backup_capacity is not None
        return (self.heating_capacity > 0) & (self.backup_capacity > 0)

    @property
    def total_heating_capacity(self) -> FloatArray:
        """Of a home."""
        total: FloatArray = np.array(
            [self.heating_capacity, self.backup_capacity, self.furnace_capacity]
        ).sum(0)
        return total

    @property
    def reference_capacity(self) -> FloatArray:
        """The unit of load ratios: the cooling capacity, or else half of all heating capacity."""
        if not self.is_home:
            return self.cooling_capacity
        return np.where(self.cooling_capacity > 0, self.cooling_capacity, self.total_heating_capacity / 2)


def complete_home_nameplate(nameplate: Nameplate) -> Nameplate:
    """Return `nameplate` with every field. A capacity of None is absent equipment."""
    has_furnace = np.greater(0 if nameplate.furnace_capacity is None else nameplate.furnace_capacity, 0)
    lockout = np.where(has_furnace, DUAL_FUEL_LOCKOUT, NO_LOCKOUT)
    defaults = {"backup_droop": DEFAULT_BACKUP_DROOP, "lockout_temperature": lockout}
    fields = {
        name: np.full_like(nameplate.floor_area, defaults.get(name, 0)) if values is None else values
        for name, values in vars(nameplate).items()
    }
    completed = replace(nameplate, **fields)
    for is_invalid, message in (
        (completed.reference_capacity == 0, "every capacity is 0"),
        (has_furnace & (fields["fuel_price"] == 0), "furnace_capacity needs a fuel_price above 0"),
        (has_furnace & (fields["backup_capacity"] > 0), "furnace_capacity conflicts with backup_capacity"),
    ):
        if is_invalid.any():
            raise InputError(f"nameplate {is_invalid.argmax() + 1} of {len(is_invalid)}: {message}")
    return completed


class HomeParameters(NamedTuple):
    """What a home's model has beyond `BuildingParameters`. Each array has shape (rows,)."""

    droop: FloatArray  # K; 0 without a heat pump
    cooling_output: FloatArray  # delivered over rated
    heating_output: FloatArray  # the same for the heat pump's heating
    ground_conductance: FloatArray  # kW/K
    cooling_offset: FloatArray  # K between the mean temperature and the setpoint
    heating_offset: FloatArray
    constant_gain: FloatArray  # kW
    sine_gain: FloatArray  # kW, with a period of one day
    cosine_gain: FloatArray


@dataclass(frozen=True)
class BuildingParameters:
    """True or fitted parameters, with the units of `BuildingType`. Each array has shape (rows,)."""

    nameplate: Nameplate
    interior_capacitance: FloatArray
    envelope_capacitance: FloatArray
    coupling_resistance: FloatArray
    envelope_resistance: FloatArray
    ventilation_resistance: FloatArray
    solar_aperture: FloatArray
    occupied_gain: FloatArray
    carnot_fraction: FloatArray
    lift_sensitivity: float
    """1 if efficiency follows the outdoor temperature, 0 if it is constant."""
    home: HomeParameters | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class Buildings(BuildingParameters):
    """Simulated buildings: true parameters, types and the occupants' habits."""

    type_indexes: IntArray
    vacancy_start_hour: FloatArray
    vacancy_hours: FloatArray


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
