"""Names of time zones in an export.

Invariant: text outside the table never supplies a zone. If it names another zone than the one in which the
times would be read, the file is refused until its format sets `time_zone`.
"""

import re
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

ZONE_WORD = r"(?:utc|gmt|(?:a[kecw]|nz|sa|[aecmphbijkn])[sdp]t|[cew]es?t|[ecmp]t|mes?z|msk|hkt|sgt|brt|wib)"
REGION = "(?:pacific|mountain|central|eastern|atlantic)"
_OFFSET = r"(?:utc|gmt) ?([+\u2212\u2013-]) ?(\d\d?):?(\d\d)?"
EXPLICIT_ZONE = (
    rf"\b(?:(?i:{_OFFSET}|utc|gmt|zulu|universal time|greenwich mean|central european|{REGION} (?:\w+ )?time"
    r"|standard time)|(?-i:(?:A[KECW]|NZ|SA|[AECMPHBIJKN])[SD]T|[ECMP]PT|[CE]ES?T|MES?Z|MSK|HKT|SGT|BRT|WIB"
    r"|(?:Africa|America|Asia|Atlantic|Australia|Canada|Etc|Europe|Indian|Pacific|US)/[\w/+-]+))\b"
)
"""A zone in any context, unlike CT or West. Polars evaluates it too, and has no lookaround."""
_ANY_ZONE = rf"{EXPLICIT_ZONE}|(?i:\b(?:{ZONE_WORD}|{REGION})\b)"
_BARE_OFFSET = r"(?i)(?<![\w:/])(?<!\d )(?<!utc )(?<!gmt )([+\u2212\u2013-]\d\d:?\d\d)\b(?![:/.-]\d)"
_ZONE_SETTING = r"(?i)\b(?:time.?zone|tz|time offset)\"?\s*[:=,;\t][\s\",;]*+(?!.*local)([^\",;\t]*\w)"
_CONJUNCTION = r"(?i)(?:[ ,/&()-]|\b(?:or|and|in winter|in summer)\b)*"

ZoneNames = tuple[str, ...]
"""Adjacent names, which describe one zone: `EST/EDT`, or `America/New_York (EST)`."""


def _find_zones(text: str, pattern: str) -> set[ZoneNames]:
    zones, end = list[ZoneNames](), 0
    for match in re.finditer(pattern, text):
        is_adjacent = zones and re.fullmatch(_CONJUNCTION, text[end : match.start()])
        zones.append(
            (*(zones.pop() if is_adjacent and match[0].lower() != "standard time" else ()), match[0])
        )
        end = match.end()
    return set(zones)


def find_header_zones(header: str) -> set[ZoneNames]:
    text = header if re.search(r"[a-z]/[A-Z]", header) else header.replace("_", " ")  # as in America/New_York
    text = re.sub(r"(?i)(?<=\w)(?=(utc|gmt)(?![a-z]))", " ", text)  # as in HourUTC
    return _find_zones(re.sub(_BARE_OFFSET, r" UTC\1", text), _ANY_ZONE)


def find_outside_zones(title: str, footer: str) -> set[ZoneNames]:
    """A customer's name, an address and a footer's timestamp name no zone of the rows.

    A line about times may use a short form. An unknown value after "Time zone:" matches no zone.
    """
    zones: set[ZoneNames] = set()
    footer = re.sub(rf"(:\d\d|\d ?[AP]M) ?\(?{EXPLICIT_ZONE}", "", footer)
    for line in f"{title}\n{footer}".splitlines():
        if re.search(r"(?i)\b(times|timestamps|time.?zone|tz|time offset)\b", line):
            zones |= find_header_zones(line) or {(value,) for value in re.findall(_ZONE_SETTING, line)}
        elif not re.match(r"(?i)\W*(\w+ )?(name|address|number)\b", line):
            zones |= _find_zones(line, EXPLICIT_ZONE)
    return zones


def has_zone_name(time: datetime, name: str) -> bool:
    """Whether `name` describes the zone of the aware `time`, at that time."""
    text, abbreviation = re.sub("^me(s?)z$", r"ce\1t", name.lower()), str(time.tzname()).lower()
    if match := re.fullmatch(_OFFSET, text):
        offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        return time.utcoffset() == (offset if match[1] == "+" else -offset)
    if "/" in name:
        try:
            return time.utcoffset() == time.replace(tzinfo=ZoneInfo(name)).utcoffset()
        except (ZoneInfoNotFoundError, ValueError, OSError):
            return False
    if text == "standard time":
        return not time.dst()
    if text == "central european":
        return abbreviation in ("cet", "cest")
    if re.fullmatch(rf"{REGION}.*|[ecmp]p?t", text):
        seasons = "s" if "standard" in text else "d" if "daylight" in text else "sd"
        return re.fullmatch(f"{text[0]}[{seasons}]t", abbreviation) is not None
    is_utc = re.match("utc|gmt|zulu|universal|greenwich", text)
    return not time.utcoffset() if is_utc else text == abbreviation


def is_in_zone(time: datetime, names: ZoneNames) -> bool:
    """Whether one of `names` describes the zone of `time` at that time, and each does in some season."""
    times = (time, time.replace(month=1, day=1), time.replace(month=7, day=1))
    return any(has_zone_name(time, name) for name in names) and all(
        any(has_zone_name(value, name) for value in times) for name in names
    )
