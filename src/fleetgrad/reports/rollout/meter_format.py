"""The column names and units of interval meter exports, and the layouts of utilities' own exports."""

import re
from typing import Literal

from msgspec.structs import replace

from fleetgrad.config.columns import TIME_PATTERNS, Schema
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.tables import DELIMITERS, normalize_name
from fleetgrad.config.units import UNIT_SUFFIX


class MeterFormat(FileFormat, frozen=True):
    unit: str = ""
    """An energy per interval, such as Wh, or a mean power. It replaces the unit that the file states."""
    import_sign: Literal["positive", "negative"] | None = None
    """Of imported energy. If None, it is positive, and readings that contradict that refuse the file."""


EXPORT_WORDS = ("export", "generation")
"""In a row's unit or direction, these mark energy that is sent to the grid."""
DIRECTION = re.compile(rf"(?i)((active|consumption|import|interval|surplus|{'|'.join(EXPORT_WORDS)})[\W_]*)+")
EXPORT_COLUMN = re.compile(
    rf"((?!import|consumption|usage|without|net_of|excl|minus|less|after).)*({'|'.join(EXPORT_WORDS)})"
)
"""Matches the start of `net_export_kwh`, but not of `import_minus_export_kwh`."""
MONEY_COLUMN = re.compile(r"^(?!(.*_)?(?<!per_)[km]?wh?(_|$))(.*_)?(costs?|credits?|charges)(_|$)")
"""Such a column has no energy unit. It is ignored, because the report computes costs from the tariff."""

METER_SCHEMA = Schema(
    TIME_PATTERNS
    | {
        "meter": "name|(meter|device)(_name|_id)?",
        "energy": f"(energy|usage|consumption|import|power|demand|value|[km]?wh?){UNIT_SUFFIX}",
        "export": f"export{UNIT_SUFFIX}",
        "unit": "units?|uom",
        "direction": "consumption_(surplus)?generation",
    },
    (("start", "end"), ("energy",)),
    "the --format file",
)
_FORMATS_BY_COLUMNS = {
    # Green Button of PG&E and of SDG&E, Smart Meter Texas, ESB Networks and UK Power Networks.
    "type date start_time": MeterFormat(ignored_columns=("NOTES",), is_day_first=False),
    "start_time duration consumption generation net": MeterFormat(
        {"energy": "Consumption", "export": "Generation"},
        ignored_columns=("Meter Number", "Duration", "Net"),
        is_day_first=False,
        unit="kWh",
    ),
    "usage_start_time": MeterFormat(
        {"meter": "ESIID", "date": "USAGE_DATE", "start": "USAGE_START_TIME", "end": "USAGE_END_TIME"},
        ignored_columns=("REVISION_DATE", "ESTIMATED_ACTUAL"),
        is_day_first=False,
    ),
    "read_date_and_end_time": MeterFormat(
        {"meter": "MPRN", "end": "Read Date and End Time", "energy": "Read Value", "unit": "Read Type"},
        ignored_columns=("Meter Serial Number",),
        is_day_first=True,
    ),
    "kwh_hh_per_half_hour": MeterFormat(
        {"meter": "LCLid", "end": "DateTime", "energy": "KWH/hh (per half hour)"},
        ignored_columns=("stdorToU", "Acorn", "Acorn_grouped"),
        time_zone="UTC",
    ),
}


def complete_format(given: MeterFormat, first_lines: list[str]) -> MeterFormat:
    """Add the settings of the utility whose header is in `first_lines`. The `given` ones take precedence."""
    rows = [set(map(normalize_name, re.split(f"[{DELIMITERS}]", line[:1000]))) for line in first_lines]
    layouts = ((set(key.split()), value) for key, value in _FORMATS_BY_COLUMNS.items())
    matches = ((row, value) for key, value in layouts for row in rows if key < row and len(row - {""}) > 2)
    header, known = next(matches, (set(), MeterFormat()))
    names = {role: normalize_name(header) for role, header in known.columns.items()}
    used_names = set(map(normalize_name, given.columns.values()))
    columns = {role: name for role, name in names.items() if name in header and name not in used_names}
    has_other_unit = any("uom" in row and row - {"", "uom", "kwh"} for row in rows)
    return replace(
        given,
        columns=columns | given.columns,
        ignored_columns=known.ignored_columns + given.ignored_columns,
        unit=given.unit or ("" if has_other_unit else known.unit),
        time_zone=given.time_zone or known.time_zone,
        is_day_first=known.is_day_first if given.is_day_first is None else given.is_day_first,
    )
