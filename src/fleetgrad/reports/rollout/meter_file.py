"""Reading a utility's interval meter export, which has one row per meter and interval.

Polars splits the file and converts the readings. The strict cell readers then see only the first of the rows
that are alike, so that tens of millions of rows cost no Python call per row.
"""

import re
from collections.abc import Callable
from dataclasses import replace
from functools import reduce
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.columns import TIME_PATTERNS, find_value
from fleetgrad.config.intervals import HOUR_SECONDS, TimeColumns, find_mode
from fleetgrad.config.tables import (
    MAX_HEADER_LINE,
    Table,
    find_header,
    normalize_name,
    normalize_spaces,
    open_text,
)
from fleetgrad.config.units import read_unit_factors
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.meter_format import (
    METER_SCHEMA,
    MeterFormat,
    complete_format,
    create_energy_units,
)
from fleetgrad.reports.rollout.readings import MeterReadings, screen_readings

MAX_FILE_BYTES = 16 * 2**30
MAX_READING_COUNT = 2**29
"""Meters times intervals."""
_GROUPED_PATTERN = r"^\s*[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}\s*$"
_ACCOUNT_LABEL = "Account Number"
"""A Green Button file names its meter in a title row with this label."""

_Expander = Callable[[NDArray[Any]], NDArray[Any]]
"""Turns one value per distinct row into one per row."""


def _convert_numbers(rows: pl.LazyFrame, name: str) -> pl.LazyFrame:
    """Read any mark as a decimal point. The true values of one spelling differ from that by one factor."""
    value, other_text = pl.col(f"#{name}"), pl.col("#other")
    traits = (
        other_text.str.contains(","),
        pl.col(name).str.contains(_GROUPED_PATTERN),
        value == value.floor(),
    )
    spelling = pl.sum_horizontal(trait.cast(pl.UInt8) * 2**index for index, trait in enumerate(traits))
    own_spelling = pl.when(value.is_finite()).then(None).otherwise(other_text).cast(pl.Categorical)
    return (
        rows.with_columns(pl.col(name).cast(pl.Float32, strict=False).alias(f"#{name}"))
        .with_columns(pl.when(value.is_finite()).then(None).otherwise(name).str.strip_chars().alias("#other"))
        .with_columns(value.fill_null(other_text.str.replace(",", ".").cast(pl.Float32, strict=False)))
        .with_columns(
            pl.when(value.is_finite()).then(value).otherwise(1),
            (own_spelling.to_physical() + 2 ** len(traits)).fill_null(spelling).alias(f"#{name} spelling"),
        )
        .drop("#other")
    )


class _MeterFile:
    """The selected rows that have a reading. The names of the frame's derived columns start with `#`."""

    def __init__(self, path: Path, user_format: MeterFormat) -> None:
        with open_text(path, MAX_FILE_BYTES) as file:
            lines, line_end = list(islice(file, MAX_HEADER_LINE)), "\r" if file.newlines == "\r" else "\n"
        self.format = complete_format(user_format, lines)
        self._header, names, line_count = find_header(path, lines, *METER_SCHEMA.describe_header(self.format))
        self.roles = METER_SCHEMA.assign_roles(path, names, self.format)
        rows = pl.scan_csv(
            path.absolute(),
            glob=False,
            has_header=False,
            skip_lines=line_count,
            separator=self._header.delimiter,
            eol_char=line_end,
            schema={name or f"#{index}": pl.String for index, name in enumerate([*names, "#extra"])},
            missing_columns="insert",
            extra_columns="ignore",
        )
        try:
            self.frame = self._collect_rows(self._add_accounts(rows).with_row_index("#line", line_count + 1))
        except pl.exceptions.PolarsError as error:
            cause = str(error).splitlines()[0][:200]
            raise InputError(f"{path}: expected UTF-8, and quotes around whole values ({cause})") from error
        if self.frame.is_empty():
            raise InputError(f"{path}: no rows below the header have a reading")
        for line_number in self.frame["#line"].filter(self.frame["#extra"]).head(1):
            raise InputError(f"{path}, line {line_number}: more than the header's {len(names)} fields")
        for header, value in self.format.select.items():
            table, expand = self.find_distinct_rows([name := normalize_name(header)])
            indexes = find_value(path, header, table.columns[name], value)
            self.frame = self.frame.filter(expand(np.isin(range(len(table.line_numbers)), indexes)))
        unread = METER_SCHEMA.list_unread_columns(names, self.roles, self.format)
        texts = {name: self.find_distinct_rows([name])[0].columns[name] for name in unread}
        METER_SCHEMA.refuse_significant_columns(path, texts, self.format)

    def _add_accounts(self, rows: pl.LazyFrame) -> pl.LazyFrame:
        """Without a meter column, each row belongs to the last account that a title row above it names."""
        if "meter" in self.roles:
            return rows
        if not (first := re.search(rf"(?m)^\W*{_ACCOUNT_LABEL}\W+([\w-]+)", self._header.title)):
            raise InputError(f"{self._header.path}: no meter column; set `columns` in the --format file")
        self.roles["meter"] = "meter"
        accounts = pl.when(pl.nth(0).str.contains(_ACCOUNT_LABEL)).then(pl.nth(1)).str.extract(r"([\w-]+)")
        return rows.with_columns(meter=accounts.forward_fill().fill_null(first[1]))

    def _collect_rows(self, rows: pl.LazyFrame) -> pl.DataFrame:
        """Empty rows, title rows and repeated headers have no reading."""
        numbers = [self.roles[role] for role in ("energy", "export") if role in self.roles]
        missing = rf"(?i)^\s*(|-|#?n/?a|nan|null|{pl.escape_regex(self._header.headers[numbers[0]])})\s*$"
        rows = rows.with_columns(
            pl.col("#extra").str.contains(r"\S"),
            pl.exclude(*numbers, "#extra", "#line").cast(pl.Categorical),
        ).filter(~pl.col(numbers[0]).str.contains(missing))
        rows = rows.with_columns(pl.col(numbers[1:]).fill_null("0"))
        return reduce(_convert_numbers, numbers, rows).collect(engine="streaming")

    def find_distinct_rows(self, names: list[str], *keys: str) -> tuple[Table, _Expander]:
        """Return the columns `names` of the first row with each value of `keys`, or else of `names`."""
        key, *others = ((pl.col(name).to_physical() + 1).fill_null(0) for name in keys or names)
        codes = self.frame.select(pl.col("#line").first().over(key, *others) if others else key).to_series()
        rows = self.frame[indexes := codes.arg_unique()]
        columns = {name: [normalize_spaces(text or "").strip() for text in rows[name]] for name in names}

        def expand(values: NDArray[Any]) -> NDArray[Any]:
            values_by_code = np.zeros(max(codes[indexes]) + 1, values.dtype)
            values_by_code[codes[indexes]] = values
            return pl.Series(values_by_code).gather(codes).to_numpy()

        return replace(self._header, columns=columns, line_numbers=rows["#line"].to_list()), expand

    def parse_energies(self, role: str, interval_seconds: float) -> tuple[FloatArray, BoolArray]:
        """Return each row's net import in kWh, and whether the row is of the export channel."""
        name, *unit_names = (self.roles[key] for key in (role, "unit", "direction") if key in self.roles)
        table, expand = self.find_distinct_rows([name, *unit_names], f"#{name} spelling", *unit_names)
        units, setting = create_energy_units(interval_seconds / HOUR_SECONDS), ("unit", self.format.unit)
        factors = read_unit_factors(table, name, unit_names, units, setting, is_energy_required=True)
        values = self.frame[f"#{name}"].to_numpy()
        examples = values[self.frame["#line"].search_sorted(pl.Series(table.line_numbers, dtype=pl.UInt32))]
        ratios = np.divide(table.parse_numbers(name), examples, np.ones_like(examples), where=examples != 0)
        return values * expand(ratios * factors.astype(np.float32)), expand(factors < 0)


def _parse_starts(table: Table, times: TimeColumns) -> tuple[FloatArray, float]:
    """Return each row's start, and their common duration. A local time without one meaning becomes NaN."""
    intervals = times.parse_intervals()
    is_exact = ~(intervals.is_skipped | intervals.is_repeated)
    starts = intervals.starts[is_exact]
    durations = np.diff(np.unique(starts)) if intervals.ends is None else intervals.ends[is_exact] - starts
    if HOUR_SECONDS % (duration := find_mode(durations)):
        raise InputError(
            f"{table.path}: the intervals last {duration:g} s; expected an hour or a divisor of it"
        )
    is_irregular = starts % duration != find_mode(starts % duration)
    is_irregular |= intervals.ends is not None and durations != duration
    for index in np.flatnonzero(is_exact)[is_irregular].tolist():
        raise table.create_error(index, times.column, f"expected intervals of {duration:g} s for every meter")
    return np.where(is_exact, intervals.starts, np.nan), duration


def read_meter_file(path: Path, time_zone: str, file_format: MeterFormat) -> MeterReadings:
    """The hour that daylight saving repeats is left out, unless its times have UTC offsets."""
    file = _MeterFile(path, file_format)
    roles = file.roles
    table, expand_times = file.find_distinct_rows([roles[role] for role in TIME_PATTERNS if role in roles])
    row_starts, interval_seconds = _parse_starts(table, TimeColumns(table, roles, time_zone, file.format))
    starts, interval_indexes = np.unique(row_starts, return_inverse=True)  # NaN is last
    table, expand_meters = file.find_distinct_rows([roles["meter"]])
    # A leading apostrophe keeps a spreadsheet from rounding a long ID.
    texts = [text.removeprefix("'") for text in table.columns[roles["meter"]]]
    if "" in texts:
        raise table.create_error(texts.index(""), roles["meter"], "expected the meter in every row")
    names, meter_indexes = np.unique(np.array(texts, object), return_inverse=True)
    if (size := len(names) * len(starts)) > MAX_READING_COUNT:
        raise InputError(f"{path}: {len(names)} meters by {len(starts)} intervals exceed {MAX_READING_COUNT}")
    energies, is_export = file.parse_energies("energy", interval_seconds)
    if "export" in roles:
        energies += file.parse_energies("export", interval_seconds)[0]

    cells = expand_meters(meter_indexes.astype(np.int32) * len(starts)).astype(np.intp)
    cells += expand_times(interval_indexes.astype(np.int32))
    cells[is_export] += size
    channels = np.zeros(2 * size, np.float32)
    channels[:size], channels[cells] = np.nan, energies
    for row in np.flatnonzero((channels[cells] != energies) & expand_times(~np.isnan(row_starts)))[
        :1
    ].tolist():
        raise InputError(
            f"{path}, line {file.frame['#line'][row]}: another row has a different reading for this meter "
            "and interval; keep one channel with `select` in the --format file"
        )
    starts = starts[~np.isnan(starts)]
    net_kwh = np.add(*channels.reshape(2, len(names), -1)[..., : len(starts)])
    return screen_readings(MeterReadings(names.tolist(), starts, interval_seconds, net_kwh))
