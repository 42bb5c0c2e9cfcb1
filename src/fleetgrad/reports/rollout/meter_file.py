"""Reading a utility's interval meter export, which has one row per meter and interval.

Arrow splits the file into dictionary-encoded columns. The strict cell readers then see each distinct text
once, so that tens of millions of rows cost no Python call per row.
"""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import csv

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.columns import TIME_PATTERNS, Roles, Schema, find_value
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.intervals import HOUR_SECONDS, TimeColumns
from fleetgrad.config.tables import (
    Table,
    find_header,
    normalize_name,
    normalize_spaces,
    translate_read_errors,
)
from fleetgrad.config.units import KWH_PER_UNIT, Units, create_suffix_pattern, read_unit_factors
from fleetgrad.errors import InputError

MAX_FILE_BYTES = 16 * 2**30
MAX_READING_COUNT = 2**29
"""Meters times intervals."""
_MAX_READING_KWH = 1e6
_MISSING_PATTERN = re.compile("|-|#?n/?a|nan|null", re.IGNORECASE)


def _create_units(interval_hours: float) -> Units:
    """A reading is an energy, or the interval's mean power."""
    energies = {word: ("energy", factor) for word, factor in KWH_PER_UNIT.items()}
    return energies | {
        word[:-1]: ("energy", factor * interval_hours) for word, factor in KWH_PER_UNIT.items()
    }


_SCHEMA = Schema(
    TIME_PATTERNS
    | {
        "meter": "name|(meter|device)(_name|_id)?",
        "energy": "(energy|usage|consumption|power|demand|value|[km]?wh?)"
        + create_suffix_pattern(_create_units(1)),
        "unit": "units?|uom",
    },
    (("meter",), ("start", "end"), ("energy",)),
    "the --format file",
)


class MeterFormat(FileFormat, frozen=True):
    unit: str = ""
    """Wh, kWh or MWh per interval, or the mean power in W, kW or MW, if the file does not state it."""


@dataclass(frozen=True)
class MeterReadings:
    names: list[str]
    starts: FloatArray
    """The Unix time of each interval, ascending."""
    interval_seconds: float
    energy_kwh: FloatArray
    """Shape (meters, intervals). NaN marks a missing reading."""


class _EncodedFile:
    """Each column as its distinct texts, and each row's index into them."""

    def __init__(self, path: Path, file_format: FileFormat) -> None:
        self._path = path
        with translate_read_errors(path), path.open(encoding="utf-8-sig") as lines:
            if (size := path.stat().st_size) > MAX_FILE_BYTES:
                raise InputError(f"{path}: size={size} bytes exceeds the limit of {MAX_FILE_BYTES}")
            header_line, self._delimiter, headers = find_header(
                path, lines, *_SCHEMA.describe_header(file_format)
            )
        self._headers = {normalize_name(header): header for header in headers}
        table = self._split_columns(header_line, len(headers))
        self.texts: dict[str, list[str]] = {}
        self._codes: dict[str, IntArray] = {}
        for name, column in zip(map(normalize_name, headers), table.columns, strict=True):
            if name:
                encoded = column.combine_chunks()
                self.texts[name] = [normalize_spaces(text).strip() for text in encoded.dictionary.to_pylist()]
                self._codes[name] = encoded.indices.to_numpy()
        self.line_numbers = np.arange(header_line + 1, header_line + 1 + table.num_rows, dtype=np.int32)
        self._select_rows(file_format)

    def _split_columns(self, header_line: int, column_count: int) -> Any:
        names = [str(index) for index in range(column_count)]
        try:
            return csv.read_csv(
                self._path,
                csv.ReadOptions(skip_rows=header_line, column_names=names, block_size=2**24),
                csv.ParseOptions(
                    delimiter=self._delimiter,
                    ignore_empty_lines=False,  # keeps the line numbers
                    invalid_row_handler=lambda row: (
                        "error" if row.text.strip(" " + self._delimiter) else "skip"
                    ),
                ),
                csv.ConvertOptions(column_types=dict.fromkeys(names, pa.dictionary(pa.int32(), pa.string()))),
            )
        except pa.ArrowException as error:
            raise InputError(
                f"{self._path}: cannot read the rows below line {header_line}: {error}"
            ) from error

    def _select_rows(self, file_format: FileFormat) -> None:
        """Drop empty rows, repeated headers and the rows that `select` excludes."""
        is_kept = np.zeros(len(self.line_numbers), np.bool_)
        for name, texts in self.texts.items():
            if not is_kept.all():
                is_kept |= np.array([text not in ("", self._headers[name]) for text in texts])[
                    self._codes[name]
                ]
        for header, value in file_format.select.items():
            name = normalize_name(header)
            is_kept &= np.isin(self._codes[name], find_value(self._path, header, self.texts[name], value))
        if not is_kept.any():
            raise InputError(f"{self._path}: no rows below the header")
        if not is_kept.all():
            self.line_numbers = self.line_numbers[is_kept]
            for name, texts in self.texts.items():
                encoded = pa.array(self._codes[name][is_kept]).dictionary_encode()
                self._codes[name] = encoded.indices.to_numpy()
                self.texts[name] = [texts[code] for code in encoded.dictionary.to_pylist()]

    def find_distinct_rows(self, roles: Roles, *selected_roles: str) -> tuple[Table, IntArray]:
        """Return the distinct combinations of some columns, and each row's index into them."""
        names = [roles[role] for role in selected_roles if role in roles]
        codes = self._codes[names[0]]
        for name in names[1:]:
            if len(self.texts[name]) > 1:
                pairs = codes.astype(np.int64) * len(self.texts[name]) + self._codes[name]
                codes = pa.array(pairs).dictionary_encode().indices.to_numpy()
        # Arrow numbers the values in order of their first appearance.
        running_maximum = np.maximum.accumulate(codes)
        rows = np.searchsorted(running_maximum, np.arange(running_maximum[-1] + 1, dtype=codes.dtype))
        columns = {
            name: [self.texts[name][code] for code in self._codes[name][rows].tolist()] for name in names
        }
        return Table(
            self._path, self._delimiter, columns, self.line_numbers[rows].tolist(), self._headers
        ), codes


def _parse_starts(table: Table, times: TimeColumns) -> tuple[FloatArray, float]:
    """Return each row's start, and their common duration. A local time without one meaning becomes NaN."""
    intervals = times.parse_intervals()
    is_exact = ~(intervals.is_skipped | intervals.is_repeated)
    starts = intervals.starts[is_exact]
    durations = np.diff(np.unique(starts)) if intervals.ends is None else intervals.ends[is_exact] - starts
    duration = float(durations.min(initial=np.inf))
    if HOUR_SECONDS % duration:
        raise InputError(
            f"{table.path}: the intervals last {duration:g} s; expected an hour or a divisor of it"
        )
    is_irregular = (starts - starts[0]) % duration != 0
    is_irregular |= intervals.ends is not None and durations != duration
    for index in np.flatnonzero(is_exact)[is_irregular].tolist():
        raise table.create_error(index, times.column, f"expected intervals of {duration:g} s for every meter")
    return np.where(is_exact, intervals.starts, np.nan), duration


def _parse_energies(table: Table, roles: Roles, unit: str, interval_seconds: float) -> FloatArray:
    column = roles["energy"]
    rows = [index for index, text in enumerate(table.columns[column]) if not _MISSING_PATTERN.fullmatch(text)]
    present = table.select_rows(rows)
    unit_columns, units = (
        [roles["unit"]] if "unit" in roles else [],
        _create_units(interval_seconds / HOUR_SECONDS),
    )
    factors = read_unit_factors(present, column, unit_columns, units, ("unit", unit), is_energy_required=True)
    energies = np.full(len(table.line_numbers), np.nan)
    energies[rows] = np.array(present.parse_numbers(column)) * factors
    for index in np.flatnonzero(np.abs(energies) > _MAX_READING_KWH).tolist():
        raise table.create_error(index, column, f"expected at most {_MAX_READING_KWH:g} kWh per interval")
    return energies.astype(np.float32)


def _refuse_other_series(path: Path, readings: MeterReadings) -> None:
    """Refuse cumulative registers, and meters with longer intervals. Either would scale a meter's energy."""
    later, earlier = readings.energy_kwh[:, 1:], readings.energy_kwh[:, :-1]
    is_present = ~np.isnan(readings.energy_kwh)
    is_adjacent = np.diff(readings.starts) == readings.interval_seconds
    has_neighbours = (is_present[:, 1:] & is_present[:, :-1] & is_adjacent).any(axis=1)
    for is_refused, problem in (
        (
            ((later > earlier).sum(axis=1) >= 20) & ~(later < earlier).any(axis=1),
            "only rise, like a register",
        ),
        ((is_present.sum(axis=1) >= 20) & ~has_neighbours, "have longer intervals than other meters"),
    ):
        for index in np.flatnonzero(is_refused).tolist():
            raise InputError(
                f"{path}: the readings of meter={readings.names[index]!r} {problem}; "
                f"expected the energy of each interval of {readings.interval_seconds:g} s"
            )


def read_meter_file(path: Path, time_zone: str, file_format: MeterFormat) -> MeterReadings:
    """The hour that daylight saving repeats is left out, unless its times have UTC offsets."""
    file = _EncodedFile(path, file_format)
    roles = _SCHEMA.assign_roles(path, file.texts, file_format)
    _SCHEMA.refuse_unread_columns(path, file.texts, roles, file_format)
    time_table, time_codes = file.find_distinct_rows(roles, *TIME_PATTERNS)
    row_starts, interval_seconds = _parse_starts(
        time_table, TimeColumns(time_table, roles, time_zone, file_format)
    )
    starts, interval_indexes = np.unique(row_starts, return_inverse=True)  # NaN is last
    meter_table, meter_codes = file.find_distinct_rows(roles, "meter")
    names, meter_indexes = np.unique(
        np.array(meter_table.columns[roles["meter"]], object), return_inverse=True
    )
    if len(names) * len(starts) > MAX_READING_COUNT:
        raise InputError(
            f"{path}: {len(names)} meters times {len(starts)} intervals exceed {MAX_READING_COUNT}"
        )
    energy_table, energy_codes = file.find_distinct_rows(roles, "energy", "unit")
    energies = _parse_energies(energy_table, roles, file_format.unit, interval_seconds)[energy_codes]

    cells = (meter_indexes * len(starts)).astype(np.int32)[meter_codes]
    cells += interval_indexes.astype(np.int32)[time_codes]
    matrix = np.full(len(names) * len(starts), np.nan, np.float32)
    matrix[cells] = energies
    is_replaced = (matrix[cells] != energies) & ~np.isnan(energies) & ~np.isnan(row_starts)[time_codes]
    if is_replaced.any():
        raise InputError(
            f"{path}, line {file.line_numbers[is_replaced.argmax()]}: another row has a different reading "
            f"for this meter and interval; keep one channel with `select` in {_SCHEMA.format_key}"
        )
    count = np.count_nonzero(~np.isnan(starts))
    readings = MeterReadings(
        names.tolist(), starts[:count], interval_seconds, matrix.reshape(len(names), -1)[:, :count]
    )
    _refuse_other_series(path, readings)
    return readings
