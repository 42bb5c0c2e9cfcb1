"""Reading an operator's CSV file of nameplates, which has one row per building."""

from dataclasses import MISSING, fields
from pathlib import Path

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.tables import Table, read_table
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.population import Nameplate

_RANGES = {
    "preferred_temperature": (10, 35, "°C"),
    "comfort_priority": (0.01, 100, "times the discomfort weight"),
    "floor_area": (5, 100_000, "m²"),
    "cooling_capacity": (0, 2000, "kW"),
    "estimated_heat_loss": (0.001, 20, "kW/K"),
    "estimated_capacitance": (0.1, 10_000, "kWh/K"),
    "heating_capacity": (0, 2000, "kW"),
    "backup_capacity": (0, 2000, "kW"),
    "furnace_capacity": (0, 2000, "kW"),
    "fuel_price": (0, 1e6, "currency units per kWh"),
    "backup_droop": (0.1, 10, "K"),
    "lockout_temperature": (-100, 15, "°C"),
}
"""(lowest, highest, unit). A house's values in °F, Btu/h, W/K or kJ/K lie outside them."""


def _parse_field(table: Table, name: str) -> FloatArray:
    values, (low, high, unit) = np.array(table.parse_numbers(name)), _RANGES[name]
    for index in np.flatnonzero((values < low) | (values > high)).tolist():
        raise table.create_error(index, name, f"expected {low} to {high} {unit}")
    return values


def read_nameplates(path: Path) -> Nameplate:
    """Return arrays with one element per row. Columns that name no field, such as `name`, are ignored.

    The heating fields are both None without a `heating_capacity` column. `backup_capacity` defaults to 0.
    """
    table = read_table(path, [field.name for field in fields(Nameplate) if field.default is MISSING])
    if not table.line_numbers:
        raise InputError(f"{path}: no rows below the header")
    for column in table.columns.keys() - _RANGES.keys():
        for name in filter(column.startswith, _RANGES.keys() - table.columns.keys()):
            raise InputError(f"{path}: rename the column {column} to {name}, in {_RANGES[name][2]}")
    arrays = {name: _parse_field(table, name) for name in _RANGES if name in table.columns}
    if "heating_capacity" in arrays:
        arrays.setdefault("backup_capacity", np.zeros(len(table.line_numbers)))
    elif "backup_capacity" in arrays:
        raise InputError(f"{path}: the column backup_capacity needs a column heating_capacity")
    return Nameplate(**arrays)
