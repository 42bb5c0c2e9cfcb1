"""The one grammar for the units of prices and meter readings.

    price   = [currency | subunit | subunit with its currency] [per energy]
    reading = energy | power | energy per duration

Invariant: a unit comes only from an option, the column's header or a unit column. A word outside the grammar
refuses the file, unless the option is set. Only an option may have a factor, as in `0.1 kWh`.
A title or footer can only refuse a unit that the table does not state.
"""

import logging
import math
import re
import unicodedata
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.tables import Table
from fleetgrad.errors import InputError

MAX_ASSUMED_MEDIAN = 2
"""A unit with a second meaning has its usual one only if the median magnitude is below this."""

_CURRENCY = (
    "aed|amd|ars|aud|azn|bam|bdt|bgn|bhd|brl|byn|cad|chf|clp|cny|cop|crc|czk|dkk|dop|dzd|egp|eur|gbp|gel|ghs|hkd"
    "|huf|idr|ils|inr|iqd|isk|jmd|jod|jpy|kes|krw|kwd|kzt|lkr|mad|mdl|mkd|mxn|myr|ngn|nok|npr|nzd|omr|pen|php|pkr"
    "|pln|qar|rmb|ron|rsd|rub|sar|sek|sgd|thb|tnd|try|twd|uah|usd|uyu|uzs|vnd|zar|dollars?|euros?|pounds?|yen|yuan"
    r"|kr|fr|ft|tl|rm|rs|lei|zł|kč|(?:us|au?|ca?|nz|hk|nt|[rs])?\$|[£¥€₹₩₽₺₪₱₫₴₦฿円元]"
)
_HUNDREDTH = (
    "¢|c|cts?|cents?|centen|centimes?|c[eé]ntimos?|centavos?|snt|sen|p|pence|[øöo]re|gr|grosz[ey]?|rp|rappen"
    "|paise|kuruş|bani"
)
_SUBUNIT = f"{_HUNDREDTH}|mills?"
_ENERGY = "[kmg]?wh?|[kmg]j"
_KILO_FACTORS = {"": 1e-3, "k": 1.0, "m": 1e3, "g": 1e6}
_HOURS = {"s": 1 / 3600, "min": 1 / 60, "minute": 1 / 60, "hh": 0.5, "h": 1, "hr": 1, "hour": 1, "day": 24}
_DURATION = rf"(\d*)({'|'.join(_HOURS)})s?"
_NEUTRAL = (
    "in|of|per|price|rate|cost|tariff|spot|unit|(in|ex)[ck]?l?|including|excluding|with|without|vat|gst|tax|net"
    "|ttc|ht|brutto|netto|mwst|mva|moms|btw|iva"
    "|gross|energy|power|usage|average|avg|mean|total|active|consumption|import|interval|surplus|export|generation"
)
_UNIT_WORD = f"{_CURRENCY}|{_SUBUNIT}|{_ENERGY}"
_FACTOR = r"\d+(\.\d+)?"
_HEADER_FACTOR = re.compile(
    r"(?i)(?<![^\W\d])(?:[x\u00d7*/÷]|times|in) ?'?(?:10+\b|0[.,]\d|1e)|\b10+ ?[x\u00d7*](?!\w)"
    r"|\b(?:ten|hundred|thousand|million)(?:th)?s\b"
)
_SCALE = rf"x?{_FACTOR}|[kmx]|kilo|milli|mega|(ten|hundred|thousand|million)(th)?s?"
_STATED_UNIT = re.compile(r"(?<![/\d])(?<![/\d] )(?<!per )\b[km]?wh\b")
"""In a title: an energy unit that is no quantity and no denominator."""
_UNRELATED_LINE = re.compile(r"\W*(\w+ )?(name|customer|address|total|holder)\b")
_TITLE_SUBUNIT = re.compile(
    rf"(?i)¢|\b(cents?|pence|centimes?|[øö]re|rappen|paise"
    rf"|(in|prices?|units?|currency) ({_SUBUNIT})|({_SUBUNIT}) per (unit|{_ENERGY}))\b"
)
_FINAL_UNIT = re.compile(rf"(?:\bin|\b(?:units?|uom)\W|\(|^\W*meter\b.*[,;\t])[\s:,;=]*({_ENERGY})\W*$")
"""In any title line: a unit that ends it, as in `Customer usage in Wh`, `Demand (kW)` or `UOM,kW`."""
UNIT_SUFFIX = (
    rf"(_({_UNIT_WORD}|\d+min|in|active|consumption|import|interval|surplus|export|generation))*"
    rf"(\(\)|(_(?!credit|cost|charge)[^\W_]+)?_(per_\w+|({_ENERGY})(_(?!credit|cost|charge)\w+)?))?"
)
"""Matches a known or unknown unit at the end of a name from `list_spellings`."""

logger = logging.getLogger(__name__)


def _abbreviate_units(text: str) -> str:
    for prefix, symbol in (("kilo", "k"), ("mega", "M"), ("milli", "m"), ("giga", "G"), ("", "")):
        text = re.sub(rf"(?i)\b{prefix}{'[ -]?' * bool(prefix)}watt(s\b)?", f"{symbol}W", text)
    return re.sub(r"(?i)\b([kmg]?w)[ ·⋅*.-]?(?:h|hours?|hrs?|stunden?|heures?)\b", r"\1h", text)


def _split_words(text: str, is_name: bool = False) -> list[str]:
    """Return the words, with one symbol for each unit. In a name, `C EUR` may be tariff C in euros."""
    text = re.sub(r"\bGB[pXx]\b|\bZAc\b", "pence", unicodedata.normalize("NFKC", text).replace("_", " "))
    text = _abbreviate_units(text)
    text = re.sub(r"(?i)/|\b(?:pro|pr|par|por|je)\b", " per ", re.sub(r"(?i)\bppkwh\b", "p/kWh", text))
    text = re.sub(r"(?i)\b(\d+)[ -](?=(min|minute|h|hour)s?\b)", r"\1", re.sub("(?i)half.hour", "hh", text))
    text = re.sub(r"\bc\$(?=.*W)", "¢", text)  # a header in lowercase may have had the Canadian C$
    currency, gap = f"(?:{_CURRENCY}|us|ca|au|nz)", "(?:[ -](?=cent|pence))?" if is_name else "[ -]?"
    text = re.sub(
        rf"(?i)(?<!\w)(?:{currency}{gap})?({_SUBUNIT})(?:(?!\$){gap}{currency})?(?![\w$])", r" \1 ", text
    )
    return re.findall(r"\d+\.\d+|\b[A-Z]{1,2}\$|[^\W_]+|[^\w\s.,:()\[\]-]", text)


def is_scaled_unit(text: str) -> bool:
    """Whether a cell is only a subunit or an energy. `CT` may be a state, and `C` a tariff's name."""
    is_name = text.isupper() and len(text) <= 2 and not text.endswith("J")
    words = _split_words(text)
    return not is_name and len(words) == 1 and bool(re.fullmatch(f"(?i){_SUBUNIT}|[kmg](wh|j)", words[0]))


@dataclass
class _Unit:
    interval_hours: float | None
    """Of a reading. None for a price."""
    factors: dict[str, float] = field(default_factory=dict)
    """By dimension: currency, energy or scale. A value is multiplied by each."""
    problem: str = ""
    is_assumed: bool = False
    """Rp is also the rupiah, and `mwh` may have been `mWh`."""

    def add_factor(self, dimension: str, factor: float) -> None:
        if not math.isclose(self.factors.setdefault(dimension, factor), factor):
            self.problem = "the stated units disagree"

    def _add_energy(self, word: str, hours: float | None) -> None:
        """`hours` is the duration in a unit such as kWh/h."""
        symbol = word.lower().lstrip("kmg")
        is_milli = word in ("mW", "mWh", "mJ")
        kwh = 1e-6 if is_milli else _KILO_FACTORS[word.lower().removesuffix(symbol)]
        kwh /= 3600 if symbol == "j" else 1
        if self.interval_hours is None:
            is_valid, factor = not is_milli and hours == (1 if symbol == "w" else None), 1 / kwh
        else:  # kW/h is a misspelling of either kWh or kW
            is_valid = symbol != "w" or hours is None or hours == self.interval_hours == 1
            factor = kwh * self.interval_hours / (hours or (1 if symbol == "w" else self.interval_hours))
            self.is_assumed |= word[0] in "mM" and not is_milli and symbol != "j"
        self.add_factor("energy", factor)
        if not is_valid:
            self.problem = f"unknown or ambiguous unit {word + '/h' * (hours == 1)!r}"

    def add_words(self, words: list[str], is_option: bool = False) -> "_Unit":
        words, is_price = list(words), self.interval_hours is None
        if is_price and (
            match := re.search(rf"(?i)(?<!per )\b({_ENERGY}) per ({_CURRENCY})", " ".join(words))
        ):
            self.problem = f"unknown unit {match[0]!r}"
        is_denominator = False
        while words:
            text = (word := words.pop(0)).casefold()
            is_denominator |= text == "per"
            if re.fullmatch(_ENERGY, text):
                hours = _parse_hours(words[1]) if len(words) > 1 and words[0].lower() == "per" else None
                self._add_energy(word, hours)
                del words[: 2 * bool(hours)]
            elif is_price and text == "unit" and is_denominator:
                self.add_factor("energy", 1)
            elif is_price and re.fullmatch(f"{_CURRENCY}|{_SUBUNIT}", text):
                is_hundredth = re.fullmatch(_HUNDREDTH, text)
                self.add_factor("currency", 0.01 if is_hundredth else 0.001 if "mill" in text else 1)
                self.is_assumed |= text == "rp"
            elif is_option and re.fullmatch(_FACTOR, text) and float(text):
                self.add_factor("scale", 1 / float(text) if is_denominator else float(text))
            elif not re.fullmatch(_NEUTRAL, text) and (is_price or _parse_hours(text) != self.interval_hours):
                self.problem = f"unknown unit {word!r}"
        return self

    def add_header(self, header: str) -> "_Unit":
        """The unit is in brackets, or runs from its first word to the end. The words before it are a name."""
        parts = re.split(r"[(\[](.*?)[)\]]", header)
        for text in parts[1::2]:
            self.add_words(_split_words(text))
        if match := _HEADER_FACTOR.search(name := " ".join(parts[::2])):
            self.problem = f"unknown unit {match[0]!r}"
        words = _split_words(name, is_name=True)
        is_unit = [bool(re.fullmatch(f"{_UNIT_WORD}|per", word.casefold())) for word in words]
        if sum(is_unit) == 1 and re.fullmatch("(?i)c|ct|p|gr", word := words[is_unit.index(True)]):
            if "currency" in self.factors:  # as in `Tariff C (EUR/kWh)`
                return self
            if word.isupper():
                self.problem = f"unknown or ambiguous unit {word!r}"
        index = [*is_unit, True].index(True)
        self.add_words(words[index:])
        if 0 < index < len(words):
            lacks_currency = self.interval_hours is None and "currency" not in self.factors
            is_between = index > 1 and words[index - 1].isalpha() and words[index - 2].lower() == "price"
            if lacks_currency or is_between or re.fullmatch(_SCALE, words[index - 1].lower()):
                self.add_words(words[index - 1 : index])
        return self


def _parse_hours(word: str) -> float | None:
    match = re.fullmatch(_DURATION, word.lower())
    return int(match[1] or 1) * _HOURS[match[2]] if match else None


def _list_title_units(text: str) -> dict[tuple[str, ...], set[str]]:
    """Return the units by the other words of their line. The empty key has those that any line states."""
    units_by_words = defaultdict[tuple[str, ...], set[str]](set)
    for line in _abbreviate_units(text).lower().splitlines():
        units_by_words[()].update(_FINAL_UNIT.findall(line[:1000]))
        words = [] if _UNRELATED_LINE.match(line) else re.findall(r"[^\W\d_]+", line)
        if units := {word for word in words if re.fullmatch(_ENERGY, word)}:
            units_by_words[tuple(word for word in words if word not in units)] |= units
            units_by_words[()].update(_STATED_UNIT.findall(line))
    return units_by_words


def _refuse_different_title_units(table: Table) -> None:
    """One option cannot be right if the title of a joined table has another unit than an earlier one."""
    first_units = _list_title_units(table.title)
    for words, later_units in _list_title_units(table.footer).items():
        if len(units := first_units[words] | later_units) > max(len(first_units[words]), 1) and (
            first_units[words] or not words
        ):
            raise InputError(
                f"{table.path}: the titles of the joined tables name different units, {sorted(units)}; "
                "join only files with equal units, or state the unit in the header"
            )


def read_unit_factors(
    table: Table, columns: list[str], option: tuple[str, str], interval_hours: float | None = None
) -> tuple[FloatArray, bool]:
    """Return (each row's factor to kWh or to a price per kWh, whether `MAX_ASSUMED_MEDIAN` applies).

    `columns` are the values' and then any unit columns. `option` is (key, value). Prices have no
    `interval_hours`. The option replaces the file's unit, except where rows state different known units.
    """
    (column, *unit_columns), (key, value) = columns, option
    example = "EUR/MWh, cents/kWh or 0.001 KWD/kWh" if interval_hours is None else "kWh, W or 0.1 kWh"
    given = _Unit(interval_hours).add_words(_split_words(value), is_option=True)
    if given.problem:
        raise InputError(f"{table.path}: {key} is {value!r}: {given.problem}; expected one such as {example}")
    rows = [tuple(table.columns[name][i] for name in unit_columns) for i in range(len(table.line_numbers))]
    units = {texts: _Unit(interval_hours).add_header(table.headers[column]) for texts in dict.fromkeys(rows)}
    for texts, unit in units.items():
        unit.problem *= not value
        for text in texts:  # EUR in a currency column does not contradict cents
            if not (re.fullmatch(_CURRENCY, text.casefold()) and "currency" in unit.factors):
                unit.add_words(_split_words(text))
    is_mixed = len({math.prod(unit.factors.values()) for unit in units.values() if unit.factors}) > 1
    has_one_text = len({str(texts).casefold() for texts in units if any(texts)}) <= 1
    if table.is_joined and value and not any("energy" in unit.factors for unit in units.values()):
        _refuse_different_title_units(table)
    has_subunit_row = any(unit.factors.get("currency", 1) != 1 for unit in units.values())
    title_words = [] if interval_hours else _split_words(f"{table.title}\n{table.footer}")
    has_subunit_title = bool(_TITLE_SUBUNIT.search(" ".join(title_words)))
    factors, is_assumed = {}, False
    for texts, unit in units.items():
        stated = given.factors | unit.factors if is_mixed else unit.factors | given.factors
        problem = "" if value and has_one_text else unit.problem
        if "energy" not in stated and (interval_hours or any("energy" in u.factors for u in units.values())):
            problem = problem or "no energy unit, such as kWh or MWh, is stated"
        if "energy" not in stated and re.search("(?i)mwh|megawatt", table.title + table.footer):
            problem = problem or "a title or footer names MWh, but the table states no energy unit"
        if "currency" not in stated and has_subunit_row:
            problem = problem or "no currency is stated, but other rows have a subunit"
        if problem:
            advice = f"set {key} to a unit such as {example}"
            advice += "" if has_one_text else ", and keep the rows of one unit with `select`"
            problem = f"{problem} (header {table.headers[column]!r}); {advice}"
            raise table.create_error(rows.index(texts), [*unit_columns, column][0], problem)
        if stated != stated | unit.factors:
            logger.warning("%s: %s is %r, which replaces the other unit in the file", table.path, key, value)
        factors[texts] = math.prod(stated.values())
        may_be_subunit = has_subunit_title and "currency" not in stated
        is_assumed |= "energy" not in stated or ((unit.is_assumed or may_be_subunit) and not value)
    return np.array([factors[texts] for texts in rows]), is_assumed
