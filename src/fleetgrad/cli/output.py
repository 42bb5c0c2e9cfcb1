"""Options and output shared by all commands."""

import os
import sys
from collections.abc import Mapping, Sequence
from typing import Annotated, Any, TextIO

import msgspec
import typer
from rich.box import SIMPLE_HEAD
from rich.console import Console
from rich.control import escape_control_codes
from rich.segment import Segment, Segments
from rich.table import Column, Table
from rich.text import Text

_MAX_WRAPPED_ROW_COUNT = 300
"""Rich takes about 1 ms for each row, and a version can have thousands of submissions."""

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON document on standard output.")]


_json_stream: TextIO | None = None


def reserve_standard_output() -> None:
    """Send all output but that of `print_result` to standard error, also an environment's or a child's."""
    global _json_stream
    _json_stream = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())


def create_application(help_text: str | None = None) -> typer.Typer:
    return typer.Typer(help=help_text, add_completion=False, pretty_exceptions_enable=False)


def _format_value(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"
    if isinstance(value, Mapping):
        return ", ".join(f"{key}={_format_value(item)}" for key, item in value.items())
    if isinstance(value, list | tuple):
        return ", ".join(_format_value(item) for item in value)
    return "" if value is None else str(value)


def _format_long_table(rows: Sequence[Mapping[str, Any]], title: str | None) -> Segments:
    """Each row is one line, however narrow the terminal is."""
    lines = [list(rows[0]), *([_format_value(row.get(column)) for column in rows[0]] for row in rows)]
    lines = [[escape_control_codes(cell) for cell in line] for line in lines]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    texts = [" ".join(map(str.ljust, line, widths)).rstrip() for line in lines]
    return Segments([Segment("\n".join([*filter(None, [title]), *texts, ""]))])


def _create_row_table(rows: Sequence[Mapping[str, Any]], title: str | None = None) -> Table | Segments:
    if len(rows) > _MAX_WRAPPED_ROW_COUNT:
        return _format_long_table(rows, title)
    columns = (Column(name, overflow="fold") for name in rows[0])
    # Without borders or padding, the evaluation table fits a terminal of 80 columns.
    table = Table(*columns, title=title, title_justify="left", box=SIMPLE_HEAD, padding=0, show_edge=False)
    for row in rows:
        table.add_row(*(Text(_format_value(row.get(column))) for column in rows[0]))
    return table


def print_result(result: Any, as_json: bool) -> None:
    """Print a mapping, struct or dataclass, or a list of them, as JSON or as tables."""
    document = msgspec.to_builtins(result)
    if as_json:
        print(msgspec.json.encode(document).decode(), file=_json_stream, flush=True)
        return
    console = Console()
    if not isinstance(document, Mapping):
        console.print(_create_row_table(document) if document else "no results", crop=False)
        return
    fields = Table.grid(Column(no_wrap=True), Column(overflow="fold"), padding=(0, 2))
    row_tables = []
    for name, value in document.items():
        if isinstance(value, list | tuple) and value and isinstance(value[0], Mapping):
            row_tables.append(_create_row_table(value, name))
        else:
            fields.add_row(Text(name, style="bold"), Text(_format_value(value)))
    console.print(fields)
    for table in row_tables:
        console.print("", table, crop=False)
