"""Numbers and times as people write them. A column shares one convention, and an ambiguous one is refused."""

import math
import re
import unicodedata
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache, partial

from dateutil import parser as date_parser


class CellError(ValueError):
    """Its arguments are the row's index and the problem."""


def _compile_number_pattern(decimal_mark: str, group_mark: str) -> re.Pattern[str]:
    whole = rf"(?:\d+|[1-9]\d{{0,2}}(?:[{group_mark} '\u2019]\d{{3}})+)"
    return re.compile(rf"[+-]?(?:{whole}(?:[{decimal_mark}]\d*)?|[{decimal_mark}]\d+)(?:[eE][+-]?\d+)?")


_NUMBER_PATTERNS = {".": _compile_number_pattern(".", ","), ",": _compile_number_pattern(",", ".")}
_CURRENCY_PATTERN = re.compile("[$£¥€₹₩]")  # not ¢, which changes the unit
_NUMERIC_DATE_PATTERN = re.compile(r"(?<![\d:./-])(\d{1,2})([./-])(\d{1,2})\2\d{2,4}(?!\d)")
_DATE_AND_TIME_PATTERN = re.compile(r"(\w+[-./ ]\w+[-./, ]+\d+) +(\d\d?:\d\d.*)")
_MERIDIEM = r"(?<![A-Z])([AP])\.? ?M\b\.?"
MERIDIEM_PATTERN = re.compile(_MERIDIEM, re.IGNORECASE)
TIME_OF_DAY_PATTERN = re.compile(
    rf"\d{{1,2}}(?::\d\d){{1,2}}\s*(?:{_MERIDIEM})?|\d{{1,2}}\s*{_MERIDIEM}", re.IGNORECASE
)
_FRACTIONAL_TIME_PATTERN = re.compile(r"\d[ T]\d\d(?::\d\d)?[.,]\d+(?:Z|[+-][\d:]+)?$")
_RANGE_PATTERN = re.compile(
    r"(?<![\dT:])(\d\d?:\d\d(:[\d.]+)?\s*(?:[AP]M)?|\d\d?\s*[AP]M|(?<=\d )\d\d?)\s*[-\u2013]\s*"
    r"(\d\d?):?(\d\d)?(:\d\d)?\s*([AP]M)?$",
    re.IGNORECASE,
)
_MAX_NEGATIVE_OFFSET_HOURS = 12
END_OF_DAY_PATTERN = re.compile(r"(?<![^ T])24(?=:00(?::00)?(?![\d:]))")

# The shapes that tell a row from a title or a footer. Polars evaluates them too, and has no lookaround.
_DATE_WORD = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)[a-z]{0,6}"
TIME_PREFIX = rf"(?i)^\W*(?:(?:{_DATE_WORD}\W+){{0,2}}\d|(?:noon|midnight)$)"
WHOLE_TIME = (
    rf"(?i)^(?:[ -@]|{_DATE_WORD}){{0,30}}(?:\d:\d|\d ?[ap]\.?m\b|\d[-/.][a-z0-9]{{1,9}}[-/.]\d)"
    r"(?:[ -@TZ]|[ap]\.?m){0,40}(?:[a-z]{2,3}[tc]\W?)?$"
)
MISSING_TIME = (
    r"(?i)^(#{3,}|#[a-z/0]{3,6}[!?]?|err:\d+|tb[acd]|n/?a|nat|nan|null|none|unknown|\?+|invalid date)$"
)
"""What a spreadsheet, a program or a person writes in place of a time."""
WHOLE_NUMBER = r"^\W*\d+(?:[\s.,'\u2019]\d{3})*(?:[.,]\d*)?(?:[eE][+-]?\d+)?\W*$"


def _normalize_number(text: str) -> str:
    """Remove currency signs, and turn typographic and accounting negatives into a leading minus."""
    text = _CURRENCY_PATTERN.sub("", unicodedata.normalize("NFKC", text)).replace("\u2212", "-").strip()
    return re.sub(r"^\(\s*(.*?)\s*\)$|^(.*\d)-$|^-\s+(.*)$", r"-\1\2\3", text)


def _convert_number(text: str, decimal_mark: str) -> float | None:
    if not _NUMBER_PATTERNS[decimal_mark].fullmatch(text):
        return None
    value = float(re.sub(rf"[^\deE+{decimal_mark}-]", "", text).replace(",", "."))
    return value if math.isfinite(value) else None


def parse_numbers(texts: list[str], is_comma_separated: bool) -> list[float]:
    """Read a column with the decimal mark that fits all its values."""
    texts = [_normalize_number(text) for text in texts]
    with_point, with_comma = ([_convert_number(text, mark) for text in texts] for mark in ".,")
    if None in with_point and None in with_comma:
        for index, readings in enumerate(zip(with_point, with_comma, strict=True)):
            if readings == (None, None):
                raise CellError(index, "expected a finite number")
        index = max(with_point.index(None), with_comma.index(None))
        raise CellError(index, "the decimal mark differs from that of earlier rows")
    if None not in with_point and None not in with_comma:
        for index, text in enumerate(texts):
            if with_point[index] != with_comma[index] and ("," in text or not is_comma_separated):
                raise CellError(
                    index,
                    f"ambiguous: {with_point[index]} or {with_comma[index]}; "
                    "write it without digit grouping, or with other than three decimals",
                )
    return [value for value in (with_comma if None in with_point else with_point) if value is not None]


def _infer_day_first(texts: list[str], default: bool | None) -> bool:
    """Decide the order of dates such as 01/07/2026 from the values above 12. Dotted dates are day first."""
    dates = [(i, match) for i, match in enumerate(map(_NUMERIC_DATE_PATTERN.search, texts)) if match]
    day_first, month_first = ([i for i, match in dates if int(match[group]) > 12] for group in (1, 3))
    if day_first and month_first:
        raise CellError(max(day_first[0], month_first[0]), "the column mixes day-first and month-first dates")
    if day_first or month_first:
        return bool(day_first)
    for index, match in dates:
        if default is None and match[2] != "." and int(match[1]) != int(match[3]):
            raise CellError(index, "ambiguous order of day and month; write YYYY-MM-DD or set `is_day_first`")
    return default is not False


def _resolve_offset(name: str | None, offset_seconds: int | None) -> int | None:
    if name is not None and offset_seconds is None:
        raise ValueError(f"the time zone abbreviation {name} is ambiguous; write an offset such as -06:00")
    return offset_seconds


@lru_cache(maxsize=4096)
def _parse_timestamp(text: str, is_day_first: bool) -> datetime:
    # dateutil reads UTC+2 in the POSIX sense, as two hours behind UTC.
    text = re.sub(r"\(?(?:UTC|GMT)\s*([+-][\d:]*)\)?", r"\1", unicodedata.normalize("NFKC", text).upper())
    text, midnight_count = END_OF_DAY_PATTERN.subn("00", text)
    if re.fullmatch(r"\d{1,7}([.,]\d*)?", text):
        raise ValueError("a plain number; format the column as a date and time")
    if _FRACTIONAL_TIME_PATTERN.search(text):  # `fromisoformat` would read 16.30 as 16:00:00.3
        raise ValueError("separate hours, minutes and seconds with colons")
    # `fromisoformat` takes any character after the date for the separator, also a digit or an offset's sign.
    text = re.sub(r"^(\d{4}-?\d\d-?\d\d)(?=\d)", r"\1T", text)
    if re.fullmatch(r"\d{4}-\d\d-\d\d(\+\d\d|-0\d|-1[012])(:?\d\d)?", text):
        raise ValueError("a UTC offset without a time; write T or a space before a time")
    try:
        value = datetime.fromisoformat(text)
    except ValueError:
        if (match := _DATE_AND_TIME_PATTERN.fullmatch(text)) and match[1] != "2000-01-01":  # the parts repeat
            day, value = (_parse_timestamp(t, is_day_first) for t in (match[1], f"2000-01-01 {match[2]}"))
            return datetime.combine(day, value.timetz()) + timedelta(days=midnight_count)
        is_day_first &= _NUMERIC_DATE_PATTERN.search(text) is not None
        parse = partial(date_parser.parse, text, dayfirst=is_day_first, tzinfos=_resolve_offset)
        # A field that the text lacks comes from `default`, so two defaults reveal it.
        if (value := parse(default=datetime(2000, 1, 1))) != parse(default=datetime(2004, 3, 3)):
            raise ValueError("the year, month or day is missing") from None
    if (value.utcoffset() or timedelta()) < timedelta(hours=-_MAX_NEGATIVE_OFFSET_HOURS):
        raise ValueError("a range of times, or a UTC offset below -12:00; write one time per cell")
    return value + timedelta(days=midnight_count)


def _refuse_ranges(texts: list[str], values: list[datetime], time_zone: tzinfo) -> None:
    """`08:00-09:00` is a range or a time with a UTC offset. Accept it only if the column shows an offset."""
    offset_hours: dict[int, int] = {}
    problem = "a range of times? Put its end in an `end` column, or write an offset as 2026-07-01T16:00-06:00"
    for index, text in enumerate(texts):
        if match := _RANGE_PATTERN.search(text):
            if match[5] or match[6] or values[index].tzinfo is None:
                raise CellError(index, problem)
            if not match[2]:  # a range does not have seconds in its start only
                offset_hours[index] = int(match[3])
    if not offset_hours:
        return
    times = [values[index] for index in offset_hours]
    is_constant = max(offset_hours.values()) - min(offset_hours.values()) <= 1
    is_local = all(value.utcoffset() == value.astimezone(time_zone).utcoffset() for value in times)
    ends_before_start = any(values[index].hour >= hours for index, hours in offset_hours.items())
    if not (is_constant and ends_before_start and (is_local or len({value.hour for value in times}) > 2)):
        raise CellError(min(offset_hours), problem)


def parse_datetimes(texts: list[str], time_zone: tzinfo, is_day_first: bool | None) -> list[datetime]:
    """Return the times as written: those without a UTC offset are naive."""
    texts = [MERIDIEM_PATTERN.sub(r"\1M", text) for text in texts]
    is_day_first = _infer_day_first(texts, is_day_first)
    values = []
    for index, text in enumerate(texts):
        try:
            values.append(_parse_timestamp(text, is_day_first))
        except (ValueError, OverflowError) as error:
            raise CellError(index, f"expected a date and time such as 2026-07-01 16:00 ({error})") from error
        if not 1900 <= values[-1].year <= 9998:
            raise CellError(index, "expected a year from 1900 to 9998")
    _refuse_ranges(texts, values, time_zone)
    return values


def parse_times_of_day(texts: list[str]) -> list[timedelta]:
    """Return each time since midnight, which is one day for 24:00."""
    for index, text in enumerate(texts):
        if not TIME_OF_DAY_PATTERN.fullmatch(text):
            raise CellError(index, "expected a time of day such as 16:00")
    values = parse_datetimes([f"2000-01-01 {text}" for text in texts], UTC, is_day_first=False)
    return [value - datetime(2000, 1, 1) for value in values]
