"""The column names and units of interval meter exports, and the layouts of utilities' own exports."""

import re

from msgspec.structs import replace

from fleetgrad.config.columns import TIME_PATTERNS, Schema
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.tables import normalize_name
from fleetgrad.config.units import KWH_PER_UNIT, Units, create_suffix_pattern


class MeterFormat(FileFormat, frozen=True):
    unit: str = ""
    """Wh, kWh or MWh per interval, or the mean power in W, kW or MW, if the file does not state it."""


EXPORT_WORDS = ("export", "generation")
"""In a row's unit or direction, these mark energy that is sent to the grid."""
EXPORT_COLUMN = re.compile(
    rf"((?!import|consumption|usage|without|net_of|excl|minus|less|after).)*({'|'.join(EXPORT_WORDS)})"
)
"""Matches the start of `net_export_kwh`, but not of `import_minus_export_kwh`."""
MONEY_COLUMN = re.compile(r"^(?!(.*_)?(?<!per_)[km]?wh?(_|$))(.*_)?(costs?|credits?|charges)(_|$)")
"""Such a column has no energy unit. It is ignored, because the report computes costs from the tariff."""


def create_units(interval_hours: float) -> Units:
    """A reading is an energy, or the interval's mean power. The other words do not scale it."""
    return (
        {word: ("energy", factor) for word, factor in KWH_PER_UNIT.items()}
        | {word[:-1]: ("energy", factor * interval_hours) for word, factor in KWH_PER_UNIT.items()}
        | dict.fromkeys(("active", "consumption", "import", "interval", "surplus", *EXPORT_WORDS), ("", 1.0))
    )


_UNIT_SUFFIX = create_suffix_pattern(create_units(1))
METER_SCHEMA = Schema(
    TIME_PATTERNS
    | {
        "meter": "name|(meter|device)(_name|_id)?",
        "energy": f"(energy|usage|consumption|import|power|demand|value|[km]?wh?){_UNIT_SUFFIX}",
        "export": f"export{_UNIT_SUFFIX}",
        "unit": "units?|uom",
        "direction": "consumption_(surplus)?generation",
    },
    (("start", "end"), ("energy",)),
    "the --format file",
)
_FORMATS_BY_PATTERN = {
    # Green Button of PG&E and of SDG&E, Smart Meter Texas, ESB Networks and UK Power Networks.
    "start_time.*electric_usage": MeterFormat(ignored_columns=("NOTES",), is_day_first=False),
    "start_time_duration_consumption_generation_net": MeterFormat(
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
    text = normalize_name("".join(line[:1000] for line in first_lines))
    known = next((value for key, value in _FORMATS_BY_PATTERN.items() if re.search(key, text)), MeterFormat())
    names = {role: normalize_name(header) for role, header in known.columns.items()}
    used_names = set(map(normalize_name, given.columns.values()))
    columns = {role: name for role, name in names.items() if name in text and name not in used_names}
    return replace(
        given,
        columns=columns | given.columns,
        ignored_columns=known.ignored_columns + given.ignored_columns,
        unit=given.unit or known.unit,
        time_zone=given.time_zone or known.time_zone,
        is_day_first=known.is_day_first if given.is_day_first is None else given.is_day_first,
    )
