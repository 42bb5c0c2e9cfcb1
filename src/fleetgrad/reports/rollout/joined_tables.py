"""Checks that the tables of a joined meter file agree with the first, whose header is used for all."""

import re

import polars as pl

from fleetgrad.config.columns import Roles
from fleetgrad.config.tables import DELIMITERS, Table, normalize_name
from fleetgrad.config.title_units import find_meter_units, find_title_units, is_customer_line
from fleetgrad.config.zones import find_title_zones
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.meter_format import METER_SCHEMA

_TIME_PATTERN = r"^\W*([A-Za-z]{3,9}[.,]* ){0,2}\d"


def _find_statements(title: str, is_unit_in_title: bool) -> set[str]:
    if not is_unit_in_title and "\n" not in title and is_customer_line(title):
        return find_title_zones(title)
    symbols = find_meter_units(title) if is_unit_in_title else []
    return find_title_zones(title) | {*find_title_units(title, is_price=False), *symbols}


def refuse_different_tables(
    rows: pl.LazyFrame, header: Table, names: list[str], roles: Roles, format_unit: str
) -> None:
    """`rows` has `#line` and the cells of each line below `header`, whose fields have the `names`."""
    time_name = roles.get("start") or roles["end"]
    header_patterns = (
        "|".join([time_name, METER_SCHEMA.patterns["start"], METER_SCHEMA.patterns["end"]]),
        "|".join([roles["energy"], METER_SCHEMA.patterns["energy"]]),
    )
    cells = pl.exclude("#line")
    is_unit_in_title = not (
        format_unit or "unit" in roles or find_meter_units(header.headers[roles["energy"]])
    )
    times = pl.col(time_name).fill_null("").str
    rows = rows.filter(
        ~times.contains(_TIME_PATTERN) | times.contains(r"(?i)\b[km]?wh?\b") & is_unit_in_title
    )
    first_statements = _find_statements(header.title, is_unit_in_title)
    for line_number, *texts in (
        rows.group_by(cells)
        .agg(pl.col("#line").min())
        .select("#line", cells.fill_null(""))
        .sort("#line")
        .collect(engine="streaming")
        .iter_rows()
    ):
        row_names = list(map(normalize_name, texts))
        split_names = [normalize_name(part) for text in texts for part in re.split(f"[{DELIMITERS}]", text)]
        is_header = row_names[names.index(roles["energy"])] == roles["energy"] or all(
            any(re.fullmatch(pattern, name) for name in row_names + split_names)
            for pattern in header_patterns
        )
        if row_names == [*names, ""]:
            continue
        if is_header or _find_statements(header.delimiter.join(texts), is_unit_in_title) - first_statements:
            kind = "header" if is_header else "title's time zone or unit"
            raise InputError(
                f"{header.path}, line {line_number}: the {kind} differs from the first table's; "
                "join only files with equal columns, delimiters, time zones and units"
            )
