"""The one reader for users' CSV files. An error names the file, the line, the column and the value.

It accepts commas, semicolons, tabs or vertical bars, any letter case and spacing in the header, rows above
the header, empty rows and repeated headers. The encoding is UTF-8, with or without a byte order mark.
"""

import csv
import io
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime, time, tzinfo
from itertools import islice
from pathlib import Path
from typing import TypeVar

from fleetgrad.config import cells
from fleetgrad.errors import InputError

MAX_FILE_BYTES = 512 * 2**20
MAX_HEADER_LINE = 50
_DELIMITERS = ",;\t|"

Value = TypeVar("Value")


@dataclass(frozen=True)
class Table:
    """Text cells by column, without surrounding whitespace."""

    path: Path
    delimiter: str
    columns: dict[str, list[str]]
    """Every named column, in file order. Names are in lower case with underscores: `Agent ID` is agent_id."""
    line_numbers: list[int]

    def create_error(self, row_index: int, column: str, problem: str) -> InputError:
        value = self.columns[column][row_index]
        return InputError(f"{self.path}, line {self.line_numbers[row_index]}, {column}={value!r}: {problem}")

    def _parse_column(self, column: str, parse: Callable[[list[str]], list[Value]]) -> list[Value]:
        try:
            return parse(self.columns[column])
        except cells.CellError as error:
            raise self.create_error(error.row_index, column, error.problem) from error

    def parse_integers(self, column: str) -> list[int]:
        return self._parse_column(column, cells.parse_integers)

    def parse_numbers(self, column: str) -> list[float]:
        return self._parse_column(column, lambda texts: cells.parse_numbers(texts, self.delimiter == ","))

    def parse_times_of_day(self, column: str) -> list[time]:
        return self._parse_column(column, cells.parse_times_of_day)

    def parse_timestamps(self, column: str, time_zone: tzinfo) -> list[datetime]:
        """Return UTC times. A value without an offset is a local time in `time_zone`."""
        return self._parse_column(column, lambda texts: cells.parse_timestamps(texts, time_zone))


def _normalize_name(text: str) -> str:
    return re.sub(r"[\W_]+", "_", text.casefold()).strip("_")


def _read_text(path: Path) -> str:
    try:
        size = path.stat().st_size
        if size > MAX_FILE_BYTES:
            raise InputError(f"{path}: size={size} bytes exceeds the limit of {MAX_FILE_BYTES}")
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: not UTF-8 text ({error}); save the file as CSV UTF-8") from error
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def _split_rows(
    path: Path, lines: Iterator[str], delimiter: str, first_line: int
) -> Iterator[tuple[int, list[str]]]:
    """Yield (number of the row's first line, cells)."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = first_line
    try:
        for row in reader:
            yield line_number, row
            line_number = first_line + reader.line_num
    except csv.Error as error:
        raise InputError(f"{path}, line {line_number}: invalid quoting or field size ({error})") from error


def _find_header(
    path: Path, lines: Iterator[str], required_columns: Sequence[str]
) -> tuple[int, str, list[str]]:
    """Consume `lines` up to the first that names every required column. Return (line, delimiter, names)."""
    closest: list[str] = []
    required = set(required_columns)
    for line_number, line in enumerate(islice(lines, MAX_HEADER_LINE), 1):
        for delimiter in sorted(_DELIMITERS, key=line.count, reverse=True):
            row = next(
                csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True), []
            )
            names = [_normalize_name(cell) for cell in row]
            if required.issubset(names):
                return line_number, delimiter, names
            closest = max(closest, names, key=lambda found: (len(required.intersection(found)), any(found)))
    raise InputError(
        f"{path}: no header with the columns {', '.join(required_columns)} in the first {MAX_HEADER_LINE} "
        f"lines; the closest line has {', '.join(closest)[:200]!r}"
    )


def read_table(path: Path, required_columns: Sequence[str]) -> Table:
    """Read the rows below the header, which is the first line that names all of `required_columns`."""
    lines = io.StringIO(_read_text(path))
    header_line, delimiter, names = _find_header(path, lines, required_columns)
    for name in filter(None, names):
        if names.count(name) > 1:
            raise InputError(f"{path}, line {header_line}: column {name!r} appears more than once")
    width = max(index for index, name in enumerate(names) if name) + 1
    key_index = names.index(required_columns[0])
    key_initials = (required_columns[0][0], required_columns[0][0].upper())

    # One flat list, because a list per row makes the garbage collector the bottleneck on large files.
    values: list[str] = []
    line_numbers = []
    for line_number, row in _split_rows(path, lines, delimiter, header_line + 1):
        if not "".join(row).strip():
            continue
        if len(row) != width:
            if "".join(row[width:]).strip():
                raise InputError(
                    f"{path}, line {line_number}: {len(row)} fields, but the header has {width}; "
                    f"quote any value that contains {delimiter!r}"
                )
            row = (row + [""] * width)[:width]
        if row[key_index].startswith(key_initials) and list(map(_normalize_name, row)) == names[:width]:
            continue
        values += row
        line_numbers.append(line_number)
    columns = {name: list(map(str.strip, values[index::width])) for index, name in enumerate(names) if name}
    return Table(path, delimiter, columns, line_numbers)
