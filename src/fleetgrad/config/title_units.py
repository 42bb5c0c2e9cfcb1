"""The phrases of a file's title that state a unit, and whether each is the unit of the rows."""

import calendar
import re

_HUNDREDTH_NAMES = (
    "cent cents centen eurocent eurocents centimes céntimos centavos pence øre öre rappen paise"
)
HUNDREDTHS = f"¢ c ct cts eurct usc snt sen gr p ore rp {_HUNDREDTH_NAMES}".split()
_PER = r" ?(?:/|per\b|an?\b) ?"
_FOREIGN_PER = r"(?:pro|pr\.?|par|por|je)"
_PERIOD = (
    r"(?:day|week|fortnight|month|quarter|year|annum|bill|billing|d|wk|mo|mth|yr)\b"
    r"(?=[^\w\n]*(?!20[1-9]\d\b|\d\d?:\d\d)\d)"  # only an amount shows a standing charge
)
_POWER_NAME = r"(?:(k)ilo|(m)ega)?watt"
_INCLUSION = r"(?:(?:in|ex)[ck]\w*|ex|with|without|before|after|plus|less|net|netto|brutto|ttc|ht)"
_TAX_QUALIFIER = rf"(?i: {_INCLUSION}\b[a-z. ]*(?:/|\b(?:per|{_FOREIGN_PER}) ))"
_OTHER_CHARGE = r"\b(?:levy|levies|surcharges?|rebates?)\b"
_CUSTOMER_LABEL = r"(?im)^\W*(?:(?:(?:customer|account|service|site|billing) )?(?:name|address)|customer)\b"
_CUSTOMER_FIELD = rf"{_CUSTOMER_LABEL}[^\w\n]*[^,;\t\n]*"
_OTHER_DENOMINATOR = rf"{_PER}(?!unit|[km]?wh)\w+"
_HUNDREDTH = rf"(?<![a-z])(?:{'|'.join(HUNDREDTHS)})"
_SUBUNIT = rf"(?:(?:euro|us|usd|eur)[ -])?(?:¢|(?:{'|'.join(_HUNDREDTH_NAMES.split())}|GBX|(?-i:GBp))\b)"
_UNIT_PATTERN = re.compile(
    rf"\S{{1,10}}(?: ?(?:/|per) ?| {_FOREIGN_PER} )[km]?wh\b"
    rf"|{_HUNDREDTH} ?(?:/|per) ?unit\b"
    rf"|(?:\b(?:in|as|units?|uom|currency)\W{{1,3}}(?:{_SUBUNIT}|[km]?wh\b)"
    rf"|\b(?:prices?|rates?|tariffs?)\W{{1,3}}{_SUBUNIT}"
    rf"|[(\[]{_SUBUNIT}(?!(?:{_OTHER_DENOMINATOR})?{_PER}{_PERIOD}))(?: ?(?:/|per) ?[km]?wh\b)?|\bm?wh\b",
    re.IGNORECASE,
)
_DOUBTFUL_PATTERN = re.compile(
    rf"(?<![Pp]er )\b(?!(?<!\()[A-Z]{{1,2}}\b(?!{_TAX_QUALIFIER}))"
    rf"(?i:{'|'.join(HUNDREDTHS)})(?=\.? .{{0,24}}(?i:[km]wh))"
    r"|(?<!\d )\bkW\b"
    r"|(?i:(?:\b(?:in|units?|uom|measure)\W{1,3}|[(\[])[km]w"
    r"|(?:\b(?:in |(?:units?|uom)[^\w ]\W?)|[(\[])w)\b"
)
"""A detached subunit, as in "ct brutto/kWh" but not "Tariff C", or a power that is stated as a unit."""
_EXPLICIT_PATTERN = re.compile(r"(?i)(?:/|per) ?[km]?wh$|^in (?:cents|pence)$")
_PRICE_LABELS = "prices?|rates?|(?:arbeits)?preise?|priser"
_METER_LABELS = "data|meter|readings|energy|usage|consumption"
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
    text = re.sub(
        r"(?i)\b(?:(?:(k)(?:ilo)?|(m)(?:ega)?)[ -]?)?w(?:att)?[ ·-]?(?:hours?|hrs?|stunden?|heures?)\b",
        r"\1\2wh",
        text,
    )
    return re.sub(rf"(?i)(?<=\bin ){_POWER_NAME}s\b", r"\1\2w", text)


def is_customer_line(line: str) -> bool:
    return re.match(rf'{_CUSTOMER_LABEL}(?: (?:line )?\d)?[" ]*[:,;|\t]', line) is not None


def find_meter_units(title: str) -> list[str]:
    """Return the lowercase symbol of each energy or power in `title`, except in a name or an address."""
    text = abbreviate_energy_units(re.sub(_CUSTOMER_FIELD, "", title)).lower()
    return re.findall(r"(?<![^\W_])[km]?wh?(?![^\W_])", re.sub(rf"\b{_POWER_NAME}s?\b", r"\1\2w", text))


def _applies_to_rows(prefix: str, phrase: str, suffix: str, labels: str) -> bool:
    """`prefix` and `suffix` are the rest of the line. A `phrase` that is not explicit needs `labels`."""
    has_label = re.fullmatch(rf"(?i)(?:\W|\b(?:{labels}|all|unit|values|are|shown|in|i)\b)*", prefix)
    return bool(_EXPLICIT_PATTERN.search(phrase) or has_label) and not (
        re.search(r"(?<![\d/-])\d+ ?\Z", _NON_AMOUNT_PATTERN.sub("_", prefix))
        or re.search(r"\d", phrase + _NON_AMOUNT_PATTERN.sub("_", suffix))
        or re.match(r"(?i)[(\[](?!.*wh)", phrase)  # "(cents)" can follow any charge
        or phrase.lower() in ("wh", "mwh")
        or re.search(r"(?i)\b(feed.?in|export (rate|tariff)s?)\b", prefix)
        or re.match(
            rf"(?i)(?!.*\b({labels})\b|.*\w\W+{_INCLUSION}\b.*{_OTHER_CHARGE}).*{_OTHER_CHARGE}", prefix
        )
        or re.match(r"(?i)\W*(is |are )?(not included|excluded)\W*$", suffix)
        or (not phrase.lower().endswith("wh") and re.match(f"(?i){_OTHER_DENOMINATOR}", suffix))
    )


def find_title_units(title: str, is_price: bool) -> dict[str, bool]:
    """Return the phrases of `title` that state a unit, and whether each evidently applies to the rows."""
    text, labels = abbreviate_energy_units(title), _PRICE_LABELS if is_price else _METER_LABELS
    phrases = dict.fromkeys(_DOUBTFUL_PATTERN.findall(text), False)
    for match in _UNIT_PATTERN.finditer(text):
        prefix, suffix = text[: match.start()].split("\n")[-1], text[match.end() :].split("\n")[0]
        phrase = re.sub(r"\d", " ", match[0])
        phrases[phrase] = phrases.get(phrase, False) or _applies_to_rows(prefix, match[0], suffix, labels)
    return phrases
