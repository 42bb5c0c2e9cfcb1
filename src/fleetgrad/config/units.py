"""Units of prices and meter readings, as a setting, a header or a cell states them."""

import calendar
import math
import re
import unicodedata
from collections.abc import Mapping

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.tables import Table

Units = Mapping[str, tuple[str, float]]
"""The (dimension, factor) of each unit word. A value is multiplied by one factor per dimension."""

KWH_PER_UNIT = {"wh": 1e-3, "kwh": 1.0, "mwh": 1e3}
_CURRENCIES = "$ £ € ¥ ₹ ₩ usd eur gbp cad aud nzd chf jpy dkk nok sek pln czk inr dollar dollars euro euros"
_HUNDREDTH_NAMES = "cent cents eurocent eurocents centimes centavos pence øre öre rappen paise"
_HUNDREDTHS = f"¢ c ct cts p ore rp {_HUNDREDTH_NAMES}"
PRICE_UNITS: Units = (
    dict.fromkeys(_CURRENCIES.split(), ("currency", 1.0))
    | dict.fromkeys(_HUNDREDTHS.split(), ("currency", 0.01))
    | {"mills": ("currency", 0.001)}
    | {word: ("energy", 1 / factor) for word, factor in KWH_PER_UNIT.items()}
)
_PER = r" ?(?:/|per\b|an?\b) ?"
_PERIOD = r"(?:day|week|fortnight|month|quarter|year|annum|bill|billing|d|wk|mo|mth|yr)\b"
_SUBUNIT = (
    rf"(?:(?:euro|us|usd|eur)[ -])?(?:¢|(?:{'|'.join(_HUNDREDTH_NAMES.split())}|GBX|(?-i:GBp))\b)"
    rf"(?!(?:{_PER}(?!unit|[km]?wh)\w+)?{_PER}{_PERIOD})"
)
_TITLE_UNIT_PATTERN = re.compile(
    r"\S{1,10} ?(?:/|per) ?[km]?wh\b"
    rf"|(?:\b(?:in|units?|uom|currency)\W{{1,3}}(?:{_SUBUNIT}|[km]?wh\b)"
    rf"|(?:\b(?:prices?|rates?|tariffs?)\W{{1,3}}|[(\[]){_SUBUNIT})(?: ?(?:/|per) ?[km]?wh\b)?",
    re.IGNORECASE,
)
_YEAR = r"20[1-9]\d\b"
_MONTH = rf"\b(?:{'|'.join([*calendar.month_name[1:], *calendar.month_abbr[1:]])}|sept)\b"
_DAY = r"(?<![\d.])\d\d?(?:st|nd|rd|th)?\b"
_NON_AMOUNT_PATTERN = re.compile(
    rf"{_DAY} {_MONTH}|{_MONTH} {_DAY}(?=,? {_YEAR})|[\d.]+ ?%|\b[a-z]{{1,2}}\d\b", re.IGNORECASE
)
"""A day with a month's name, a percentage, or a code such as DK1."""
_FOLLOWING_AMOUNT = (
    rf"[)\]]? ?[:=] *(?!{_YEAR})\d"
    rf"|.*?(?<!\d)(?<!\d[:./-])(?!{_YEAR})\d+(?:\.\d+)?(?![:./-]?\d|[ -]?(?:min|minute|hour)s?\b)"
)
"""A number after a colon, or a later one on the line that is not a year, a date, a time or a duration."""


def create_suffix_pattern(units: Units) -> str:
    """Return a regular expression for the unit at the end of a normalized column name."""
    return f"(_(in|per|{'|'.join(filter(str.isalpha, units))}))*"


def _abbreviate_energy_units(text: str) -> str:
    text = re.sub(r"(?i)\b([km]w)/h\b", r"\1h", text)
    return re.sub(
        r"(?i)\b(?:(?:(k)(?:ilo)?|(m)(?:ega)?)[ -]?)?w(?:att)?[ ·-]?h(?:ours?|rs?)\b", r"\1\2wh", text
    )


def find_title_units(title: str) -> dict[str, bool]:
    """Return the phrases of `title` that state a unit, and whether each may belong to another amount."""
    text, phrases = _abbreviate_energy_units(title), dict[str, bool]()
    for match in _TITLE_UNIT_PATTERN.finditer(text):
        suffix = text[match.end() :]
        has_amount = (
            re.search(r"(?<![\d/-])(?!(19|20)\d\d\b)\d+ ?\Z", text[: match.start()])
            or re.search(r"(?i)\d|^[(\[](?!.*wh)", match[0])  # "(cents)" can follow any charge
            or re.match(_FOLLOWING_AMOUNT, _NON_AMOUNT_PATTERN.sub("", suffix))
            or (not match[0].lower().endswith("wh") and re.match(rf"(?i){_PER}(?!unit|[km]?wh)\w", suffix))
        )
        phrase = re.sub(r"\d", " ", match[0])
        phrases[phrase] = phrases.get(phrase, True) and bool(has_amount)
    return phrases


def _split_words(text: str) -> list[str]:
    text = re.sub(r"\bGB[pXx]\b", "pence", text)  # only the letter case tells GBp from GBP
    text = re.sub(r"(?i)\b(?:euro|us|usd|eur)[ -](?=cents?\b)", "", _abbreviate_energy_units(text))
    words = re.findall(r"[^\W_]+|[^\w\s/()\[\].,:*#-]", unicodedata.normalize("NFKC", text).casefold())
    return [word for word in words if word not in ("in", "per")]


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
    phrases = find_title_units(table.title)
    stated = " ".join([header, *(phrase for phrase, has_amount in phrases.items() if not has_amount)])
    amount_words = _split_words(" ".join(phrase for phrase, has_amount in phrases.items() if has_amount))
    common_words = _split_words(setting[1]) + [word for word in _split_words(stated) if word in units]
    rows = [tuple(table.columns[name][i] for name in unit_columns) for i in range(len(table.line_numbers))]
    factors = dict.fromkeys(rows, 1.0)
    for texts in factors:
        try:
            words = common_words + _split_words(" ".join(texts))
            words += _select_implied_words(amount_words, words, units)
            factors[texts] = _combine_factors(words, units, is_energy_required or "" in texts)
        except ValueError as error:
            problem = f"{error} (header {header!r}, {setting[0]}={setting[1]!r})"
            raise table.create_error(rows.index(texts), [*unit_columns, column][0], problem) from error
    return np.array([factors[texts] for texts in rows])
