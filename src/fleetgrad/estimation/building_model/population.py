"""The nameplate and the thermal parameters of buildings."""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.errors import InputError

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
    swing: FloatArray  # K: cycling keeps the temperature uniformly within this distance of its mean


@dataclass(frozen=True)
class BuildingParameters:
    """True or fitted parameters. Each array has shape (rows,)."""

    nameplate: Nameplate
    interior_capacitance: FloatArray  # kWh/K
    envelope_capacitance: FloatArray  # kWh/K
    coupling_resistance: FloatArray  # K/kW, interior to envelope
    envelope_resistance: FloatArray  # K/kW, envelope to outdoors
    ventilation_resistance: FloatArray  # K/kW, interior to outdoors
    solar_aperture: FloatArray  # m²
    occupied_gain: FloatArray  # kW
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
