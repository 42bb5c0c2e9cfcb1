"""Reading an operator's CSV file of nameplates, which has one row per building."""

import logging
import re
from dataclasses import MISSING, fields
from pathlib import Path

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.cells import WHOLE_NUMBER
from fleetgrad.config.switches import refuse_switch_columns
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
_OTHER_UNIT = re.compile(
    r"(?<![a-z])(ft\^?[2²]|sq(uare)?[. _-]*f(ee|oo)?t\.?|(ton(ne)?s?|(k|mm?)?btu"
    r"|therms?|kcal|[km]j|m?wh|m?w/k|mw|watts?)"
    r"( ?(/|per)? ?(h|hr|hour|k))?|mbh|(°|deg(rees)?) ?f|fahrenheit|cents|pence)(?![a-z])",
    re.IGNORECASE,
)
_UNIT_COLUMN = re.compile(
    r"(.*_)?(units?|uom)(_of_\w+|_system)?|units?_(.*_)?(area|capacity|temperature|price)"
)
_EXPECTED_UNIT_OR_ID = re.compile(r"|°?c|celsius|m²|sq ?m|kwh?(/k)?|k|si|metric|.*[0-9].*", re.IGNORECASE)
"""A column named `unit` may also number apartments or devices."""

logger = logging.getLogger(__name__)


def _refuse_other_units(table: Table) -> None:
    """Values in ft² or tons lie within `_RANGES`, so only the file's statement of the unit reveals them."""
    problem = "nameplates are read in m², kW and °C; convert the values, and delete the other unit"
    if match := _OTHER_UNIT.search(table.title):
        logger.warning(
            "%s: the title mentions %r, but nameplates are read in m², kW and °C", table.path, match[0]
        )
    for text in filter(_OTHER_UNIT.fullmatch, sorted(map(str.strip, table.unnamed_texts))):
        raise InputError(f"{table.path}: a column without a header states the unit {text!r}, but {problem}")
    for column in (column for column in table.columns if column not in _RANGES):
        texts = table.columns[column]
        others = [
            text for text in texts if _OTHER_UNIT.fullmatch(text) or not _EXPECTED_UNIT_OR_ID.fullmatch(text)
        ]
        if others and (_UNIT_COLUMN.fullmatch(column) or all(map(_OTHER_UNIT.fullmatch, others))):
            raise table.create_error(texts.index(others[0]), column, problem)


def _parse_field(table: Table, name: str) -> FloatArray:
    values, (low, high, unit) = np.array(table.parse_numbers(name)), _RANGES[name]
    for index in np.flatnonzero((values < low) | (values > high)).tolist():
        raise table.create_error(index, name, f"expected {low} to {high} {unit}")
    return values


def read_nameplates(path: Path) -> Nameplate:
    """Return arrays with one element per row. Columns that name no field, such as `name`, are ignored.

    The heating fields are both None without a `heating_capacity` column. `backup_capacity` defaults to 0.
    """
    required_names = [field.name for field in fields(Nameplate) if field.default is MISSING]

    def count_numbers(row: dict[str, str]) -> int:
        return sum(re.match(WHOLE_NUMBER, row[name]) is not None for name in required_names)

    table = read_table(path, required_names, may_be_row=lambda _, row: count_numbers(row) > 1)
    table.refuse_rows_above_header(lambda row: count_numbers(row) == len(required_names))
    refuse_switch_columns(table)
    _refuse_other_units(table)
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
