"""The lines of a meter file that are not readings: footers, and the titles and headers of joined tables."""

import re
from dataclasses import replace

import polars as pl

from fleetgrad.config.cells import TIME_PREFIX, WHOLE_NUMBER, WHOLE_TIME
from fleetgrad.config.columns import Roles
from fleetgrad.config.tables import DELIMITERS, Table, normalize_name
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.meter_format import METER_SCHEMA


def create_row_filter(sample: pl.DataFrame, roles: Roles) -> pl.Expr | None:
    """Return which lines are rows, if `sample` has both rows and other text.

    A row has a time and a number. A damaged one is recognized by its meter, and gets its error later.
    """
    time = pl.col(roles.get("start") or roles["end"]).fill_null("").str
    energy = pl.col(roles["energy"]).fill_null("").str
    is_row = time.contains(TIME_PREFIX) & energy.contains(WHOLE_NUMBER)
    if len(rows := sample.filter(is_row)) in (0, len(sample)):
        return None
    if "meter" in roles:
        is_row |= pl.col(roles["meter"]).fill_null("").is_in(rows[roles["meter"]].drop_nulls().to_list())
    may_be_number = energy.contains(r"^\W*(\d|$)") & ~energy.contains(WHOLE_TIME)
    is_row |= time.contains(WHOLE_TIME) & (may_be_number | ("meter" not in roles))
    return is_row if len(sample.filter(is_row)) < len(sample) else None


def read_outside_text(rows: pl.LazyFrame, header: Table, names: list[str], roles: Roles) -> Table:
    """Return `header` with the distinct later titles and footers. Refuse a header that differs from it.

    `rows` has `#line` and the cells of each line below `header`, whose fields have the `names`.
    """
    time_name, cells, lines = roles.get("start") or roles["end"], pl.exclude("#line"), []
    header_patterns = (
        re.compile("|".join([time_name, METER_SCHEMA.patterns["start"], METER_SCHEMA.patterns["end"]])),
        re.compile("|".join([roles["energy"], METER_SCHEMA.patterns["energy"]])),
    )
    has_unit = pl.col(roles["energy"]).fill_null("").str.contains(r"(?i)^\W*[km]?wh?\W*$")  # Meter,7001,Wh
    rows = rows.filter(~pl.col(time_name).fill_null("").str.contains(TIME_PREFIX) | has_unit)
    rows = rows.group_by(cells).agg(pl.col("#line").min()).select("#line", cells.fill_null(""))
    for line_number, *texts in rows.sort("#line").collect(engine="streaming").iter_rows():
        if (row_names := list(map(normalize_name, texts))) == [*names, ""]:
            header = replace(header, is_joined=True)
            continue
        lines.append(header.delimiter.join(filter(None, texts)))
        parts = set(map(normalize_name, re.split(f"[{DELIMITERS}]", lines[-1])))
        shared_count = sum(name == other != "" for name, other in zip(names, row_names, strict=False))
        is_header = shared_count > 1 or all(any(map(pattern.fullmatch, parts)) for pattern in header_patterns)
        if is_header and not re.match(TIME_PREFIX, texts[names.index(time_name)]):
            raise InputError(
                f"{header.path}, line {line_number}: the header differs from the first table's; "
                "join only files with equal columns, delimiters, time zones and units"
            )
    return replace(header, footer="\n".join(lines))
