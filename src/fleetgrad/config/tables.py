"""The one reader for users' CSV files. An error names the file, the line, the column and the value.

It accepts commas, semicolons, tabs or vertical bars, any letter case and spacing in the header, rows above
the header, footers, empty rows and repeated headers.
The encoding is UTF-8, with or without a byte order mark.
"""

import csv
import io
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from itertools import chain, islice
from pathlib import Path
from typing import TypeVar

from fleetgrad.config import cells
from fleetgrad.errors import InputError

MAX_FILE_BYTES = 512 * 2**20
MAX_STREAMED_FILE_BYTES = 16 * 2**30
MAX_HEADER_LINE = MAX_FOOTER_LINE_COUNT = 50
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
    footer: str = ""
    """The text below the header that belongs to no table."""
    is_joined: bool = False
    """Whether a meter file repeats its header, so that `footer` has the later tables' titles."""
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


def list_spellings(header: str) -> tuple[str, str]:
    """Return the normalized name, and the same with `()` for any last brackets: price_eur and price()."""
    stem, count = re.subn(r"[(\[].*[)\]]\s*$", "", header[:200])
    return normalize_name(header), normalize_name(stem) + "()" * count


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
        return list(_replace_spaces(file))


def _replace_spaces(lines: Iterable[str]) -> Iterator[str]:
    return (line if line.isascii() else re.sub(SPACES, " ", line) for line in lines)


def split_rows(path: Path, lines: Iterable[str], delimiter: str, first_line: int) -> Iterator[Row]:
    """Yield the rows from `first_line` on that are not empty."""
    lines = islice(lines, first_line - 1, None)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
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


def split_cells(line: str, delimiter: str, names: list[str]) -> dict[str, str]:
    """Return the cells that any line would have as a row."""
    return dict(zip(names, [*map(str.strip, _split_line(line, delimiter)), *[""] * len(names)], strict=False))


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
            if len(required_columns) > 1 and any(re.match(cells.WHOLE_TIME, cell) for cell in row):
                break  # a title such as `From,2026-07-01,To,2026-07-31`
            spellings = [name for cell in row for name in list_spellings(cell) if name]
            match_count = sum(any(re.fullmatch(key, name) for name in spellings) for key in required_columns)
            if match_count == len(required_columns):
                for name in (name for name in names if names.count(name) > 1):
                    raise InputError(f"{path}, line {line_number}: column {name!r} appears more than once")
                headers = {normalize_name(cell): cell.strip() for cell in row}
                title_lines, names = lines[: line_number - 1], list(map(normalize_name, row))
                rows = enumerate((split_cells(text, delimiter, names) for text in title_lines), 1)
                title_rows = {number: texts for number, texts in rows if any(texts.values())}
                table = Table(path, delimiter, {}, [], headers, "".join(title_lines), title_rows=title_rows)
                return table, names, line_number
            closest = max(closest, (match_count, len(names), names), key=lambda candidate: candidate[:2])
    raise InputError(
        f"{path}: the first {MAX_HEADER_LINE} lines have no header with the columns "
        f"{advice or ', '.join(required_columns)}; the closest line has {', '.join(closest[2])[:400]!r}"
    )


def read_table(
    path: Path,
    required_columns: Sequence[str],
    advice: str = "",
    may_be_row: Callable[[Table, dict[str, str]], bool] = lambda *_: True,
) -> Table:
    """Read the rows below the header that `find_header` finds, up to the last line that `may_be_row`."""
    lines = read_lines(path)
    header, names, header_line = find_header(path, lines, required_columns, advice)
    numbers = (n for n in range(len(lines), header_line, -1) if lines[n - 1].strip(f"{DELIMITERS} \n"))
    tail = list(islice(numbers, MAX_FOOTER_LINE_COUNT + 1))
    last_lines = chain(
        (n for n in tail if may_be_row(header, split_cells(lines[n - 1], header.delimiter, names))),
        # If no row is readable, the first one gets its error.
        (n for n in tail if re.search(rf"\d.*[{header.delimiter}].*\d", lines[n - 1][:200])),
        tail[:1] if len(tail) > MAX_FOOTER_LINE_COUNT else [header_line],
    )
    last_line, rows = next(last_lines), split_rows(path, lines, header.delimiter, header_line + 1)
    header = replace(header, footer="".join(lines[last_line:]))
    return _collect_rows(header, names, header_line, required_columns[0], rows, last_line)


def iterate_tables(path: Path, required_columns: Sequence[str], line_count: int) -> Iterator[Table]:
    """Read a file without a footer in parts of about `line_count` lines. There is at least one."""
    with open_text(path, MAX_STREAMED_FILE_BYTES) as file:
        lines = _replace_spaces(file)
        first_lines = list(islice(lines, MAX_HEADER_LINE))
        header, names, header_line = find_header(path, first_lines, required_columns)
        rows = split_rows(path, chain(first_lines, lines), header.delimiter, header_line + 1)
        first_row = next(rows, None)
        while True:
            last_line, part = (
                (first_row[0] + line_count, chain([first_row], rows)) if first_row else (0, rows)
            )
            yield _collect_rows(header, names, header_line, required_columns[0], part, last_line)
            if (first_row := next(rows, None)) is None:
                return


def _collect_rows(
    header: Table, names: list[str], header_line: int, key_pattern: str, rows: Iterator[Row], last_line: int
) -> Table:
    """Read `rows` through the first one that starts at or after `last_line`."""
    path = header.path
    width = max(index for index, name in enumerate(names) if name) + 1
    key = header.headers[next(name for name in names if re.fullmatch(key_pattern, name))]
    key_spellings = {key, key.lower(), key.upper(), key.title(), normalize_name(key)}

    # One flat list, because a list per row makes the garbage collector the bottleneck on large files.
    values: list[str] = []
    line_numbers, short_rows, line_number = [], {}, header_line
    while line_number < last_line and (item := next(rows, None)):
        line_number, row = item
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
