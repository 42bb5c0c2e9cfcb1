"""The time zones that a header, a title or a cell of an export states."""

import re
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

ZONE_WORD = r"(?:utc|gmt|(?:a[kecw]|nz|[aecmphbijk])[sdp]t|[cew]es?t|[ecmp]t|mes?z)"
REGION = "(?:pacific|mountain|central|eastern)"
_OFFSET = r"(?:utc|gmt) ?([+\u2212\u2013-]) ?(\d\d?):?(\d\d)?"
EXPLICIT_ZONE = (
    rf"\b(?:(?i:{_OFFSET}|utc|gmt|zulu|universal time|greenwich mean|central european|{REGION} (?:\w+ )?time"
    r"|standard time)|(?-i:(?:A[KECW]|NZ|[AECMPHBIJK])[SD]T|[ECMP]PT|[CE]ES?T|MES?Z"
    r"|(?:Africa|America|Asia|Atlantic|Australia|Canada|Etc|Europe|Indian|Pacific|US)/[\w/+-]+))\b"
)
"""A zone in any context, unlike CT or West. Polars evaluates it too, and has no lookaround."""
_BARE_OFFSET = r"(?i)(?<![\w:/])(?<!\d )(?<!utc )(?<!gmt )([+\u2212\u2013-]\d\d:?\d\d)\b(?![:/.-]\d)"
_ZONE_SETTING = r"(?i)\b(?:time.?zone|tz|time offset)\"?\s*[:=,;\t][\s\",;]*([^\",;\t]*\w)"


def find_header_zones(header: str) -> set[str]:
    text = header if re.search(r"[a-z]/[A-Z]", header) else header.replace("_", " ")  # as in America/New_York
    text = re.sub(r"(?i)(?<=\w)(?=utc|gmt)", " ", text)  # as in HourUTC
    text = re.sub(_BARE_OFFSET, r" UTC\1", text)
    return {match[0] for match in re.finditer(rf"{EXPLICIT_ZONE}|(?i:\b(?:{ZONE_WORD}|{REGION})\b)", text)}


def find_title_zones(title: str) -> set[str]:
    """A customer's name and address state no zone. A line about times may use a short form.

    An unknown value after "Time zone:" is returned as it is, and matches no zone.
    """
    zones: set[str] = set()
    # In "(UTC-05:00) Eastern Time", the offset is that of standard time, and the name is the zone.
    title = re.sub(rf"(?i)\({_OFFSET}\) (?={REGION} time)", "", title)
    title = re.sub(rf"(?i)\b({REGION}(?: time)?) \([+-][\d:]+/[+-][\d:]+\)", r"\1", title)
    for line in title.splitlines():
        if re.search(r"(?i)\b(times|timestamps|time.?zone|tz|time offset)\b", line):
            values = [value for value in re.findall(_ZONE_SETTING, line) if "local" not in value.lower()]
            zones |= find_header_zones(line) or set(values)
        elif not re.match(r"(?i)\W*(\w+ )?(name|address)\b", line):
            zones |= {match[0] for match in re.finditer(EXPLICIT_ZONE, line)}
    return zones


def is_in_zone(time: datetime, zone: str) -> bool:
    """Whether the aware `time` is written in `zone`, which `find_header_zones` or `find_title_zones` gave."""
    text, abbreviation = zone.lower(), str(time.tzname()).lower()
    if match := re.fullmatch(_OFFSET, text):
        sign, hours, minutes = match.groups("0")
        return time.utcoffset() == timedelta(hours=int(hours), minutes=int(minutes)) * (
            1 if sign == "+" else -1
        )
    if "/" in zone:
        try:
            return time.utcoffset() == time.replace(tzinfo=ZoneInfo(zone)).utcoffset()
        except (ZoneInfoNotFoundError, ValueError, OSError):
            return False
    if text == "standard time":
        return not time.dst()
    if text == "central european":
        return abbreviation in ("cet", "cest")
    if re.fullmatch(rf"{REGION}.*|[ecmp]p?t", text):
        seasons = "s" if "standard" in text else "d" if "daylight" in text else "sd"
        return re.fullmatch(f"{text[0]}[{seasons}]t", abbreviation) is not None
    return (
        not time.utcoffset() if re.match("utc|gmt|zulu|universal|greenwich", text) else text == abbreviation
    )


def find_seasonal_pairs(text: str, time: datetime) -> set[str]:
    """Return both abbreviations of the zone of `time` if `text` has them as a pair, such as EST/EDT."""
    first, second = (str(time.replace(month=month, day=1).tzname()) for month in (1, 7))
    pairs = (map(re.escape, pair) for pair in ((first, second), (second, first)))
    pattern = "|".join("(?: in winter| in summer)? ?(?:[/&-]|or|and) ?".join(pair) for pair in pairs)
    return {first, second} if re.search(rf"(?i)\b(?:{pattern})\b", text) else set()
