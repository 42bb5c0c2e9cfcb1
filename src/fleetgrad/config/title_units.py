"""The phrases of a file's title that state a unit, and what each unit applies to."""

import calendar
import re
from enum import IntEnum


class UnitScope(IntEnum):
    OTHER_AMOUNT = 0
    """A number stands next to the unit, as in a standing charge."""
    AMBIGUOUS = 1
    ROWS = 2


_HUNDREDTH_NAMES = (
    "cent cents centen eurocent eurocents centimes céntimos centavos pence øre öre rappen paise"
)
HUNDREDTHS = f"¢ c ct cts eurct usc snt sen gr p ore rp {_HUNDREDTH_NAMES}".split()
_PER = r" ?(?:/|per\b|an?\b) ?"
_FOREIGN_PER = r"(?:pro|pr\.?|par|por|je)"
_PERIOD = r"(?:day|week|fortnight|month|quarter|year|annum|bill|billing|d|wk|mo|mth|yr)\b"
_OTHER_DENOMINATOR = rf"{_PER}(?!unit|[km]?wh)\w+"
_HUNDREDTH = rf"(?<![a-z])(?:{'|'.join(HUNDREDTHS)})"
_SUBUNIT = (
    rf"(?:(?:euro|us|usd|eur)[ -])?(?:¢|(?:{'|'.join(_HUNDREDTH_NAMES.split())}|GBX|(?-i:GBp))\b)"
    rf"(?!(?:{_OTHER_DENOMINATOR})?{_PER}{_PERIOD})"
)
_UNIT_PATTERN = re.compile(
    rf"(?:{_HUNDREDTH}(?<!\b\w) (?:€ |(?=€|d'euro)))?\S{{1,10}}(?: ?(?:/|per) ?| {_FOREIGN_PER} )[km]?wh\b"
    rf"|{_HUNDREDTH} ?(?:/|per) ?unit\b"
    rf"|(?:\b(?:in|as|units?|uom|currency)\W{{1,3}}(?:{_SUBUNIT}|[km]?wh\b)"
    rf"|(?:\b(?:prices?|rates?|tariffs?)\W{{1,3}}|[(\[]){_SUBUNIT})(?: ?(?:/|per) ?[km]?wh\b)?|\bm?wh\b",
    re.IGNORECASE,
)
_INFORMAL_PATTERN = re.compile(rf"(?i)^as\b|unit$| {_FOREIGN_PER} ")
"""These phrases apply to the rows only after `_PRICE_LABEL_PATTERN`."""
_PRICE_LABEL_PATTERN = re.compile(
    r"(?i)\W*((unit )?(prices?|rates?)|(arbeits)?preise?|priser)?( (shown|in|i))*\W*"
)
_YEAR = r"20[1-9]\d\b"
_MONTH = rf"\b(?!(?-i:may))(?:{'|'.join([*calendar.month_name[1:], *calendar.month_abbr[1:]])}|sept)\b"
_DAY = r"(?<![\d.])\d\d?(?:st|nd|rd|th)?\b(?!\.\d)"
_NON_AMOUNT_PATTERN = re.compile(
    "|".join(
        [
            rf"{_DAY}\.?[ -]{_MONTH}|{_MONTH}\.? {_DAY}",
            r"\b\d+([./-])\d\d?\1\d+",  # a date
            rf"\b(?:\d\d?[/-])?{_YEAR}(?:[/-]\d\d\b)?",
            r"\d+(?::\d\d)+",  # a time
            r"\d+[ -]?(?:min|minute|hour)s?\b",
            r"\d+(?:[.,]\d+)? ?%",
            r"\b[a-z]{1,3}\d\d?[a-z]*\b",  # a code, such as DK1 or FY27
        ]
    ),
    re.IGNORECASE,
)


def abbreviate_energy_units(text: str) -> str:
    text = re.sub(r"(?i)\b([km]w)[/-]h\b", r"\1h", re.sub(r"(?i)\bppkwh\b", "p/kWh", text))
    return re.sub(
        r"(?i)\b(?:(?:(k)(?:ilo)?|(m)(?:ega)?)[ -]?)?w(?:att)?[ ·-]?(?:hours?|hrs?|stunden?|heures?)\b",
        r"\1\2wh",
        text,
    )


def _classify_phrase(prefix: str, phrase: str, suffix: str) -> UnitScope:
    """`prefix` and `suffix` are the rest of the line of `phrase`."""
    suffix = _NON_AMOUNT_PATTERN.sub("_", suffix)
    if (
        re.search(r"(?<![\d/-])(?!(19|20)\d\d\b)\d+ ?\Z", _NON_AMOUNT_PATTERN.sub("_", prefix))
        or re.search(r"\d", phrase)
        or re.fullmatch(r"\W*\d+([.,]\d+)?\W*", suffix)
    ):
        return UnitScope.OTHER_AMOUNT
    if (
        re.search(r"\d", suffix)
        or re.match(r"(?i)[(\[](?!.*wh)", phrase)  # "(cents)" can follow any charge
        or phrase.lower() in ("wh", "mwh")
        or (_INFORMAL_PATTERN.search(phrase) and not _PRICE_LABEL_PATTERN.fullmatch(prefix))
        or re.search(r"(?i)\b(feed.?in|export (rate|tariff)s?)\b", prefix)
        or (not phrase.lower().endswith("wh") and re.match(f"(?i){_OTHER_DENOMINATOR}", suffix))
    ):
        return UnitScope.AMBIGUOUS
    return UnitScope.ROWS


def find_title_units(title: str) -> dict[str, UnitScope]:
    text, scopes = abbreviate_energy_units(title), dict[str, UnitScope]()
    for match in _UNIT_PATTERN.finditer(text):
        prefix, suffix = text[: match.start()].split("\n")[-1], text[match.end() :].split("\n")[0]
        phrase, scope = re.sub(r"\d", " ", match[0]), _classify_phrase(prefix, match[0], suffix)
        scopes[phrase] = max(scope, scopes.get(phrase, scope))
    return scopes
