"""The buildings of the learner's simulator: the operator's ranges and nameplates, with no building types."""

from collections.abc import Callable
from dataclasses import replace
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.building_types import compute_design_load
from fleetgrad.envs.ranges import Ranges, override_ranges
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.building_model.population import Buildings, Nameplate
from fleetgrad.estimation.hashing import Keys, draw_uniform

_LOG_UNIFORM_RANGES: Ranges = {
    "floor_area": (60, 350),  # m²
    "interior_capacitance": (5, 25),  # Wh/K per m² of floor
    "envelope_capacitance": (25, 250),
    "coupling_conductance": (3, 30),  # W/K per m² of floor
    "envelope_conductance": (0.3, 5),
    "ventilation_conductance": (0.15, 2),
    "solar_aperture": (0.003, 0.09),  # m² per m² of floor
    "occupied_gain": (2, 20),  # W per m² of floor
    "sizing_factor": (0.7, 1.8),  # cooling capacity over the design load
    "heating_capacity_ratio": (0.85, 1.2),  # over the cooling capacity
    "carnot_fraction": (0.3, 0.55),
    "comfort_priority": (0.25, 4),
    "nameplate_error": (0.7, 1.4),  # an estimate over the true value
}
_UNIFORM_RANGES: Ranges = {
    "preferred_temperature": (21, 26),  # °C
    "backup_temperature_difference": (20, 40),  # K that the resistance heater can maintain alone
    "vacancy_start_hour": (0, 24),
    "vacancy_hours": (-6, 16),  # a building with a negative draw is always occupied
    # By default no draw is positive, so members have the calendar's tariff and events until calibrated.
    "other_tariff_probability": (-2, 0),  # that a random time-of-use plan replaces the tariff file
    "other_event_probability": (-2, 0),  # that a day has random events in place of the file's
}
_LIMITS: Ranges = {
    "carnot_fraction": (0.1, 0.9),
    "heating_capacity_ratio": (0.3, 3),
    "nameplate_error": (0.2, 5),
    "preferred_temperature": (15, 30),
    "backup_temperature_difference": (1, 100),
    "vacancy_start_hour": (-12, 36),
    "vacancy_hours": (-24, 23),
    "other_tariff_probability": (-8, 8),
    "other_event_probability": (-8, 8),
}
"""Of calibrated values. The other ranges have the default of `envs.ranges`."""
_NAMEPLATE_SHARE = 0.5
"""The other members cover buildings that the file omits or misstates."""
_NAMEPLATE_STREAM = 10

ValueSource = Callable[[int], dict[str, FloatArray]]
"""Maps a stream to the members' values of every range. Different streams are independent."""


class BuildingStock:
    extra_ranges: ClassVar[Ranges] = {}
    """Ranges that a subclass replaces, or adds as uniform ones."""
    limits: ClassVar[Ranges] = _LIMITS
    log_uniform_names = frozenset(_LOG_UNIFORM_RANGES)

    def __init__(self, range_overrides: Ranges, nameplates: Nameplate | None, has_heating: bool) -> None:
        self.ranges = override_ranges(
            {**_LOG_UNIFORM_RANGES, **_UNIFORM_RANGES, **self.extra_ranges}, range_overrides
        )
        for name, (low, _) in self.ranges.items():
            if name in (*_LOG_UNIFORM_RANGES, "output_ratio", "temperature_swing") and low <= 0:
                raise InputError(f"environment.simulator.ranges.{name} starts at {low}; expected above 0")
        self._nameplates, self._has_heating = nameplates, has_heating

    def draw_values(self, member_keys: Keys, stream: int) -> dict[str, FloatArray]:
        fractions = (draw_uniform(member_keys, len(self.ranges), stream) + 1) / 2
        return {
            name: low * (high / low) ** fraction
            if name in _LOG_UNIFORM_RANGES
            else low + (high - low) * fraction
            for (name, (low, high)), fraction in zip(self.ranges.items(), fractions, strict=True)
        }

    def _equip_buildings(self, nameplate: Nameplate, values: dict[str, FloatArray], keys: Keys) -> Nameplate:
        return nameplate

    def draw_buildings(self, member_keys: Keys, draw_values: ValueSource) -> Buildings:
        """Draw each parameter independently, then fit a share of the buildings to random nameplates."""
        values = draw_values(0)
        errors = values["nameplate_error"], draw_values(_NAMEPLATE_STREAM)["nameplate_error"]
        area = values["floor_area"]
        interior, envelope, gain = (
            area * values[name] / 1000
            for name in ("interior_capacitance", "envelope_capacitance", "occupied_gain")
        )
        coupling, conduction, ventilation = (
            1000 / (area * values[f"{name}_conductance"]) for name in ("coupling", "envelope", "ventilation")
        )
        aperture, heat_loss = area * values["solar_aperture"], 1 / ventilation + 1 / (coupling + conduction)
        capacity = compute_design_load(heat_loss, aperture, gain) * values["sizing_factor"]
        backup_capacity = heat_loss * np.maximum(values["backup_temperature_difference"], 0)
        buildings = Buildings(
            nameplate=Nameplate(
                preferred_temperature=values["preferred_temperature"],
                comfort_priority=values["comfort_priority"],
                floor_area=area,
                cooling_capacity=capacity,
                estimated_heat_loss=heat_loss * errors[0],
                estimated_capacitance=(interior + envelope) * errors[1],
                heating_capacity=capacity * values["heating_capacity_ratio"] if self._has_heating else None,
                backup_capacity=backup_capacity if self._has_heating else None,
            ),
            type_indexes=np.zeros(len(area), np.int64),
            interior_capacitance=interior,
            envelope_capacitance=envelope,
            coupling_resistance=coupling,
            envelope_resistance=conduction,
            ventilation_resistance=ventilation,
            solar_aperture=aperture,
            occupied_gain=gain,
            carnot_fraction=values["carnot_fraction"],
            vacancy_start_hour=values["vacancy_start_hour"] % 24,
            vacancy_hours=values["vacancy_hours"],
            lift_sensitivity=1.0,
        )
        buildings = replace(
            buildings, nameplate=self._equip_buildings(buildings.nameplate, values, member_keys)
        )
        if self._nameplates is None:
            return buildings
        nameplate = _substitute_nameplates(buildings.nameplate, self._nameplates, member_keys)
        return _scale_to_nameplate(buildings, nameplate)


def _substitute_nameplates(drawn: Nameplate, listed: Nameplate, member_keys: Keys) -> Nameplate:
    chances, fractions = (draw_uniform(member_keys, 2, _NAMEPLATE_STREAM + 1) + 1) / 2
    selected = select_rows(listed, (fractions * len(listed.floor_area)).astype(np.int64))
    size_ratio = selected.reference_capacity / drawn.reference_capacity
    fields = {}
    for name, values in vars(drawn).items():
        if values is not None:
            listed_values = getattr(selected, name)
            substitutes = values * size_ratio if listed_values is None else listed_values
            fields[name] = np.where(chances < _NAMEPLATE_SHARE, substitutes, values)
    return Nameplate(**fields)


def _scale_to_nameplate(buildings: Buildings, nameplate: Nameplate) -> Buildings:
    """Return buildings for which `nameplate` has the same relative errors as their own."""
    drawn = buildings.nameplate
    capacitance_ratio = nameplate.estimated_capacitance / drawn.estimated_capacitance
    loss_ratio = nameplate.estimated_heat_loss / drawn.estimated_heat_loss
    area_ratio = nameplate.floor_area / drawn.floor_area
    # Equipment that is large for its heat loss is evidence of large gains.
    gain_ratio = area_ratio**0.5 * nameplate.reference_capacity / drawn.reference_capacity / loss_ratio**0.5
    wall_resistance = (buildings.coupling_resistance + buildings.envelope_resistance) / loss_ratio
    share = buildings.coupling_resistance / (buildings.coupling_resistance + buildings.envelope_resistance)
    coupling = np.minimum(
        buildings.coupling_resistance / area_ratio, np.maximum(share, 0.5) * wall_resistance
    )
    return replace(
        buildings,
        nameplate=nameplate,
        interior_capacitance=buildings.interior_capacitance * capacitance_ratio,
        envelope_capacitance=buildings.envelope_capacitance * capacitance_ratio,
        coupling_resistance=coupling,
        envelope_resistance=wall_resistance - coupling,
        ventilation_resistance=buildings.ventilation_resistance / loss_ratio,
        solar_aperture=buildings.solar_aperture * gain_ratio,
        occupied_gain=buildings.occupied_gain * gain_ratio,
    )
