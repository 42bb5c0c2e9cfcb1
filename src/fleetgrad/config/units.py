"""Units of prices and meter readings, as a setting, a header or a cell states them."""

import math
import re
import unicodedata
from collections.abc import Mapping

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.tables import Table
from fleetgrad.config.title_units import (
    HUNDREDTHS,
    abbreviate_energy_units,
    find_meter_units,
    find_title_units,
)

Units = Mapping[str, tuple[str, float]]
"""The (dimension, factor) of each unit word. A value is multiplied by one factor per dimension."""

KWH_PER_UNIT = {"wh": 1e-3, "kwh": 1.0, "mwh": 1e3}
_CURRENCIES = "$ £ € ¥ ₹ ₩ usd eur gbp cad aud nzd chf jpy dkk nok sek pln czk inr dollar dollars euro euros"
PRICE_UNITS: Units = (
    dict.fromkeys(_CURRENCIES.split(), ("currency", 1.0))
    | dict.fromkeys(HUNDREDTHS, ("currency", 0.01))
    | {"mills": ("currency", 0.001)}
    | {word: ("energy", 1 / factor) for word, factor in KWH_PER_UNIT.items()}
)


def create_suffix_pattern(units: Units) -> str:
    """Return a regular expression for the unit at the end of a normalized column name."""
    return f"(_(in|per|{'|'.join(filter(str.isalpha, units))}))*"


def _split_words(text: str) -> list[str]:
    text = re.sub(r"\bGB[pXx]\b", "pence", text)  # only the letter case tells GBp from GBP
    text = re.sub(r"(?i)\b(?:euro|us|usd|eur)[ -](?=cents?\b)", "", abbreviate_energy_units(text))
    words = re.findall(r"[^\W_]+|[^\w\s/()\[\].,:*#-]", unicodedata.normalize("NFKC", text).casefold())
    return [word for word in words if word not in ("in", "per")]


def _find_unit_words(text: str, units: Units) -> list[str]:
    return [word for word in _split_words(text) if word in units]


def _is_complete_unit(words: list[str], units: Units) -> bool:
    required_dimensions = dict(units.values()).keys() & {"currency", "energy"}
    return required_dimensions <= {units[word][0] for word in words if word in units}


def _combine_factors(words: list[str], units: Units, is_energy_required: bool) -> float:
    factors: dict[str, float] = {}
    for word in words:
        if word not in units:
            raise ValueError(f"unknown unit {word!r}; expected words among {' '.join(units)}")
        dimension, factor = units[word]
        if factors.setdefault(dimension, factor) != factor:
            raise ValueError(f"the stated units disagree: {' '.join(words)}")
    if is_energy_required and "energy" not in factors:
        raise ValueError("no energy unit, such as kWh or MWh, is stated")
    return math.prod(factors.values())


def _refuse_other_units(other_words: list[str], row_words: list[str], units: Units) -> None:
    """A unit in a title may be that of the rows or of another amount, so it must not change the result."""
    factors = dict(units[word] for word in row_words)
    if words := [word for word in other_words if units[word][1] != factors.get(units[word][0], 1)]:
        raise ValueError(f"the title states {words[0]}, possibly for another amount; state the rows' unit")


def read_unit_factors(
    table: Table,
    column: str,
    unit_columns: list[str],
    units: Units,
    setting: tuple[str, str],
    is_energy_required: bool = True,
) -> FloatArray:
    """Return each row's factor. The (key, value) `setting`, title, header and `unit_columns` must agree."""
    header = table.headers[column]
    is_price = "currency" in dict(units.values())
    phrases = find_title_units(table.title, is_price)
    title_words = _find_unit_words(" ".join(phrase for phrase in phrases if phrases[phrase]), units)
    other_words = _find_unit_words(" ".join(phrase for phrase in phrases if not phrases[phrase]), units)
    if not is_price:  # any energy or power in the title may be the unit of the readings
        other_words += _find_unit_words(" ".join(find_meter_units(table.title)), units)
    column_words = _split_words(setting[1]) + _find_unit_words(header, units)
    rows = [tuple(table.columns[name][i] for name in unit_columns) for i in range(len(table.line_numbers))]
    factors = dict.fromkeys(rows, 1.0)
    for texts in factors:
        try:
            cells = [_split_words(text) for text in texts]
            words = column_words + title_words + [word for cell in cells for word in cell]
            factors[texts] = _combine_factors(words, units, is_energy_required or "" in texts)
            if not any(_is_complete_unit(unit_words, units) for unit_words in (column_words, *cells)):
                _refuse_other_units(other_words, words, units)
        except ValueError as error:
            problem = f"{error} (header {header!r}, {setting[0]}={setting[1]!r})"
            raise table.create_error(rows.index(texts), [*unit_columns, column][0], problem) from error
    return np.array([factors[texts] for texts in rows])
