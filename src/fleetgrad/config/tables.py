"""The one reader for users' CSV files. An error names the file, the line, the column and the value.

It accepts commas, semicolons, tabs or vertical bars, any letter case and spacing in the header, rows above
the header, empty rows and repeated headers. The encoding is UTF-8, with or without a byte order mark.
"""

import csv
import io
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeVar

from fleetgrad.config import cells
from fleetgrad.errors import InputError

MAX_FILE_BYTES = 512 * 2**20
MAX_HEADER_LINE = 50
DELIMITERS = ",;\t|"
SPACES = "[\u00a0\u2000-\u200a\u202f\u205f\u3000]"
"""Non-breaking and other typographic spaces, which are read as U+0020."""

Value = TypeVar("Value")
Row = tuple[int, list[str]]
"""(number of the first line, cells)."""


@dataclass(frozen=True)
class Table:
    """Text cells by column, without surrounding whitespace."""

    path: Path
    delimiter: str
    columns: dict[str, list[str]]
    """Every named column, in file order. Names are in lower case with underscores: `Agent ID` is agent_id."""
    line_numbers: list[int]
    headers: dict[str, str]
    """Each column's header as the file spells it."""
    title: str = ""
    """The text above the header."""
    unnamed_texts: frozenset[str] = frozenset()
    """The cells of the columns without a header."""
    title_rows: dict[int, dict[str, str]] = field(default_factory=dict)
    """By line number, each non-empty line above the header, as the cells that it would have as a row."""
    short_rows: dict[int, list[str]] = field(default_factory=dict)
    """By line number, the columns that a row ends before. Their cells are empty."""

    def refuse_rows_above_header(self, is_data_row: Callable[[dict[str, str]], bool]) -> None:
        """Sorting a file moves its header below some rows, which must not be skipped as a title."""
        for line_number, row in self.title_rows.items():
            if is_data_row(row):
                raise InputError(
                    f"{self.path}, line {line_number}: {self.delimiter.join(row.values())[:80]!r} looks like "
                    "a data row above the header; move the header to the first line, or delete the title"
                )

    def create_error(self, row_index: int, column: str, problem: str) -> InputError:
        value = self.columns[column][row_index]
        return InputError(f"{self.path}, line {self.line_numbers[row_index]}, {column}={value!r}: {problem}")

    def select_rows(self, row_indexes: Iterable[int]) -> "Table":
        indexes = list(row_indexes)
        columns = {name: [texts[index] for index in indexes] for name, texts in self.columns.items()}
        return replace(self, columns=columns, line_numbers=[self.line_numbers[index] for index in indexes])

    def parse_column(self, column: str, parse: Callable[[list[str]], list[Value]]) -> list[Value]:
        try:
            return parse(self.columns[column])
        except cells.CellError as error:
            raise self.create_error(error.args[0], column, error.args[1]) from error

    def parse_numbers(self, column: str) -> list[float]:
        return self.parse_column(column, lambda texts: cells.parse_numbers(texts, self.delimiter == ","))


def normalize_name(text: str) -> str:
    return re.sub(r"[\W_]+", "_", unicodedata.normalize("NFC", text).casefold()).strip("_")


@contextmanager
def open_text(path: Path, max_bytes: int, encoding: str = "utf-8-sig") -> Iterator[io.TextIOWrapper]:
    try:
        if (size := path.stat().st_size) > max_bytes:
            raise InputError(f"{path}: size={size} bytes exceeds the limit of {max_bytes}")
        with path.open(encoding=encoding) as file:
            yield file
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: not UTF-8 text ({error}); save the file as CSV UTF-8") from error
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def read_lines(path: Path, encoding: str = "utf-8-sig") -> list[str]:
    with open_text(path, MAX_FILE_BYTES, encoding) as file:
        return [line if line.isascii() else re.sub(SPACES, " ", line) for line in file]


def split_rows(path: Path, lines: list[str], delimiter: str, first_line: int) -> Iterator[Row]:
    """Yield the rows from `first_line` on that are not empty."""
    reader = csv.reader(lines[first_line - 1 :], delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = first_line
    try:
        for row in reader:
            if "".join(row).strip():
                yield line_number, row
            line_number = first_line + reader.line_num
    except csv.Error as error:
        raise InputError(f"{path}, line {line_number}: invalid quoting or field size ({error})") from error


def _split_line(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True), [])


def _split_title(lines: list[str], delimiter: str, names: list[str]) -> dict[int, dict[str, str]]:
    rows = ([cell.strip() for cell in _split_line(line, delimiter)] + [""] * len(names) for line in lines)
    return {number: dict(zip(names, row, strict=False)) for number, row in enumerate(rows, 1) if any(row)}


def find_header(
    path: Path, lines: list[str], required_columns: Sequence[str], advice: str = ""
) -> tuple[Table, list[str], int]:
    """Return (a table without rows, each field's name, line) of the first line with every required column.

    `required_columns` are regular expressions for normalized names. `advice` describes them in the error.
    """
    closest: tuple[int, int, list[str]] = (0, 0, [])
    for line_number, line in enumerate(lines[:MAX_HEADER_LINE], 1):
        for delimiter in sorted(DELIMITERS, key=line.count, reverse=True):
            row = _split_line(line, delimiter)
            names = list(filter(None, map(normalize_name, row)))
            if len({cell.rstrip().endswith(":") for cell in row if cell.strip()}) > 1:
                break  # a title such as `Name:,Device export`
            match_count = sum(any(re.fullmatch(key, name) for name in names) for key in required_columns)
            if match_count == len(required_columns):
                for name in (name for name in names if names.count(name) > 1):
                    raise InputError(f"{path}, line {line_number}: column {name!r} appears more than once")
                headers = {normalize_name(cell): cell.strip() for cell in row}
                title_lines, names = lines[: line_number - 1], list(map(normalize_name, row))
                title_rows = _split_title(title_lines, delimiter, names)
                table = Table(path, delimiter, {}, [], headers, "".join(title_lines), title_rows=title_rows)
                return table, names, line_number
            closest = max(closest, (match_count, len(names), names), key=lambda candidate: candidate[:2])
    raise InputError(
        f"{path}: the first {MAX_HEADER_LINE} lines have no header with the columns "
        f"{advice or ', '.join(required_columns)}; the closest line has {', '.join(closest[2])[:400]!r}"
    )


def read_table(path: Path, required_columns: Sequence[str], advice: str = "") -> Table:
    """Read the rows below the header that `find_header` finds."""
    lines = read_lines(path)
    header, names, header_line = find_header(path, lines, required_columns, advice)
    width = max(index for index, name in enumerate(names) if name) + 1
    key = header.headers[next(name for name in names if re.fullmatch(required_columns[0], name))]
    key_spellings = {key, key.lower(), key.upper(), key.title(), normalize_name(key)}

    # One flat list, because a list per row makes the garbage collector the bottleneck on large files.
    values: list[str] = []
    line_numbers, short_rows = [], {}
    for line_number, row in split_rows(path, lines, header.delimiter, header_line + 1):
        if not key_spellings.isdisjoint(map(str.rstrip, row)):
            if list(map(normalize_name, row[:width])) == names[:width] and not "".join(row[width:]).strip():
                continue
            raise InputError(
                f"{path}, line {line_number}: a header that differs from line {header_line}; "
                "delete any title rows, and keep one table per file"
            )
        if len(row) != width:
            if "".join(row[width:]).strip():
                raise InputError(
                    f"{path}, line {line_number}: {len(row)} fields, but the header has {width}; "
                    f"quote any value that contains {header.delimiter!r}"
                )
            if len(row) < width:
                short_rows[line_number] = names[len(row) : width]
            row = (row + [""] * width)[:width]
        values += row
        line_numbers.append(line_number)
    columns = {name: list(map(str.strip, values[index::width])) for index, name in enumerate(names) if name}
    unnamed = frozenset(cell for index in range(width) if not names[index] for cell in values[index::width])
    return replace(
        header, columns=columns, line_numbers=line_numbers, unnamed_texts=unnamed, short_rows=short_rows
    )
