"""Units of prices and meter readings, as a setting, a header or a cell states them."""

import math
import re
import unicodedata
from collections.abc import Mapping

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.tables import Table
from fleetgrad.config.title_units import HUNDREDTHS, UnitScope, abbreviate_energy_units, find_title_units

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
    return {units[word][0] for word in words if word in units} == dict(units.values()).keys()


def _has_energy_unit(words: list[str]) -> bool:
    return not KWH_PER_UNIT.keys().isdisjoint(words)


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


def _select_implied_words(amount_words: list[str], stated_words: list[str], units: Units) -> list[str]:
    """The unit of an amount in a title, such as a standing charge, need not be that of the rows."""
    dimensions = {units[word][0] for word in stated_words if word in units}
    words = [word for word in amount_words if word in units and units[word][0] not in dimensions]
    if any(units[word][1] != 1 for word in words):
        raise ValueError(f"the title states {' '.join(words)} for another amount; state the rows' unit")
    return words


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
    scopes = find_title_units(table.title)
    title_words = {
        scope: _find_unit_words(" ".join(phrase for phrase in scopes if scopes[phrase] == scope), units)
        for scope in UnitScope
    }
    column_words = _split_words(setting[1]) + _find_unit_words(header, units)
    amount_words = title_words[UnitScope.AMBIGUOUS] + title_words[UnitScope.OTHER_AMOUNT]
    # Only a complete unit of the column shows that an ambiguous phrase is about another amount.
    ambiguous_words = [] if _is_complete_unit(column_words, units) else title_words[UnitScope.AMBIGUOUS]
    rows = [tuple(table.columns[name][i] for name in unit_columns) for i in range(len(table.line_numbers))]
    factors = dict.fromkeys(rows, 1.0)
    for texts in factors:
        try:
            words = column_words + title_words[UnitScope.ROWS]
            cells = [_split_words(text) for text in texts]
            # A cell with only a currency does not show whether the prices are in its subunit.
            words += [word for cell in cells if _has_energy_unit(cell) for word in cell]
            words += _select_implied_words(amount_words, words, units) + ambiguous_words
            words += [word for cell in cells if not _has_energy_unit(cell) for word in cell]
            factors[texts] = _combine_factors(words, units, is_energy_required or "" in texts)
        except ValueError as error:
            problem = f"{error} (header {header!r}, {setting[0]}={setting[1]!r})"
            raise table.create_error(rows.index(texts), [*unit_columns, column][0], problem) from error
    return np.array([factors[texts] for texts in rows])
