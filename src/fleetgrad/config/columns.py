"""Which column of a price, event or meter export has which role.

A column gets its role from the user's `FileFormat`, or from a usual name. A column without a role is refused
unless it evidently does not change the meaning of a row, or the user lists it as ignored.
"""

import json
import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

from fleetgrad.config.environment import FileFormat
from fleetgrad.config.tables import Table, normalize_name, read_table
from fleetgrad.config.zones import EXPLICIT_ZONE, REGION, ZONE_WORD
from fleetgrad.errors import InputError

Columns = Mapping[str, list[str]]
Roles = dict[str, str]
"""The normalized column name for each role that the file has."""

TIME_SUFFIX = rf"(_at|_on|_?date_?time|_?time|_timestamp)?(_local|_{ZONE_WORD})*"
TIME_PATTERNS = {
    "start": rf"((interval|period|event)_?)?(starts?|begin|(valid_)?from){TIME_SUFFIX}",
    "end": rf"((interval|period|event|hour)_?)?(ends?|ending|stop|(valid_)?(to|until)){TIME_SUFFIX}",
    "date": r"((start|event|delivery)_?)?date",
    "end_date": r"end_?date",
}

_DESCRIPTIVE_NAME = re.compile(
    r"(.*_)?(id|index|name|label|notes?|comments?|remarks?|description|reason|source|program|period|event)"
)
_SIGNIFICANT_NAME = re.compile(
    r"(^|_)(units?|uom|days?|hours?|tz|dst|utc|end|state|active|test)(_|$)|date(_|$)|time|week|month|year|season"
    r"|offset|duration|status|cancel|announc|noti[fc]|multipl|scale|factor|direction|channel"
)
_TIME_UNIT_OR_STATUS = re.compile(
    r"(?i)cancel|withdrawn|called off|postponed|week(day|end)|[km]wh|¢|\bcents?\b|hour.ending"
    rf"|{EXPLICIT_ZONE}|^\s*(wh|[km]w|watts?|pence|[ep]t|[+-]\d\d:\d\d)\s*$"
    r"|^(\d+[-/.]\d+[-/.]\d+|\d+:\d\d|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(days?)?\b|summer|winter)"
)
SIGNIFICANT_VALUE = re.compile(
    rf"{_TIME_UNIT_OR_STATUS.pattern}|\b(export|generation)|(export|_generation)(_|\s|$)"
)
_SHORT_ZONE = re.compile(rf"(?i)[ecmp][sd]?t|z|{REGION}|[+-][\d:.]+")
_TIME_OR_NUMBER = re.compile(r"[^:\d]*\d")
_NUMBER = re.compile(r"[^:\d]*(?!\d+([./-])\d\d?\1\d)\d")


def _is_insignificant(name: str, texts: Iterable[str], has_direction: bool) -> bool:
    """Whether a column is empty, or is descriptive or constant and names no time, unit or status."""
    values = set(texts)
    if not any(values):
        return True
    pattern = SIGNIFICANT_VALUE if has_direction else _TIME_UNIT_OR_STATUS
    if _SIGNIFICANT_NAME.search(name) or any(map(pattern.search, values)):
        return False
    if "zone" in name and any(map(_SHORT_ZONE.fullmatch, values)):
        return False
    return len(values) == 1 or _DESCRIPTIVE_NAME.fullmatch(name) is not None


@dataclass(frozen=True)
class Schema:
    patterns: Mapping[str, str]
    """For each role, a regular expression for its usual normalized names."""
    required_roles: tuple[tuple[str, ...], ...]
    """The file needs one role of each tuple."""
    format_key: str
    """Where the user sets the `FileFormat`, for messages."""
    has_direction: bool = True
    """Whether a row can apply to exported instead of imported energy."""

    def describe_header(self, file_format: FileFormat) -> tuple[list[str], str]:
        """Return the arguments `required_columns` and `advice` of `find_header`."""
        if unknown_roles := file_format.columns.keys() - self.patterns.keys():
            raise InputError(
                f"{self.format_key}: columns has {min(unknown_roles)!r}; expected {', '.join(self.patterns)}"
            )
        headers = [*file_format.columns.values(), *file_format.select]
        groups = [roles for roles in self.required_roles if file_format.columns.keys().isdisjoint(roles)]
        patterns = ["|".join(self.patterns[role] for role in roles) for roles in groups]
        names = ", ".join([*(roles[0] for roles in groups), *headers])
        return (
            [*patterns, *map(normalize_name, headers)],
            f"{names} (to use other headers, set `columns` in {self.format_key})",
        )

    def assign_roles(self, path: Path, names: Collection[str], file_format: FileFormat) -> Roles:
        roles = {role: normalize_name(header) for role, header in file_format.columns.items()}
        excluded = {*roles.values(), *map(normalize_name, file_format.ignored_columns)}
        for role, pattern in self.patterns.items():
            matches = [name for name in names if name not in excluded and re.fullmatch(pattern, name)]
            if role not in roles and matches:
                if len(matches) > 1:
                    raise InputError(
                        f"{path}: each of the columns {', '.join(matches)} could be the {role}; "
                        f"set `columns.{role}` in {self.format_key}"
                    )
                roles[role] = matches[0]
        for group in self.required_roles:
            if roles.keys().isdisjoint(group):
                raise InputError(f"{path}: {self.format_key} leaves no column for the {group[0]}")
        return roles

    def refuse_rows_above_header(self, table: Table, roles: Roles) -> None:
        """A data row has a time or a number in a column of each required role."""

        def has_value(row: dict[str, str], role: str) -> bool:
            pattern = _TIME_OR_NUMBER if role in TIME_PATTERNS else _NUMBER
            return role in roles and pattern.match(row[roles[role]]) is not None

        table.refuse_rows_above_header(
            lambda row: all(any(has_value(row, role) for role in group) for group in self.required_roles)
        )

    def list_unread_columns(self, names: Iterable[str], roles: Roles, file_format: FileFormat) -> list[str]:
        known = {*roles.values(), *map(normalize_name, (*file_format.ignored_columns, *file_format.select))}
        return [name for name in names if name and name not in known]

    def refuse_significant_columns(self, path: Path, unread: Columns, file_format: FileFormat) -> None:
        names = [
            name for name, texts in unread.items() if not _is_insignificant(name, texts, self.has_direction)
        ]
        self.refuse_unread_columns(path, names, file_format)

    def refuse_unread_columns(self, path: Path, names: list[str], file_format: FileFormat) -> None:
        if names:
            ignored = json.dumps([*file_format.ignored_columns, *names], ensure_ascii=False)
            raise InputError(
                f"{path}: unread columns may change the meaning of a row: {', '.join(names)}. In "
                f"{self.format_key}, give each a role in `columns` ({', '.join(self.patterns)}), keep one of "
                f"its values with `select`, or set ignored_columns = {ignored}"
            )

    def read_rows(self, path: Path, file_format: FileFormat) -> tuple[Table, Roles]:
        """Return the selected rows of a file, and its columns' roles."""
        table = read_table(path, *self.describe_header(file_format))
        refuse_unnamed_columns(path, table.unnamed_texts)
        for header, value in file_format.select.items():
            table = table.select_rows(find_value(path, header, table.columns[normalize_name(header)], value))
        roles = self.assign_roles(path, table.columns, file_format)
        self.refuse_rows_above_header(table, roles)
        unread = self.list_unread_columns(table.columns, roles, file_format)
        self.refuse_significant_columns(path, {name: table.columns[name] for name in unread}, file_format)
        return table, roles


def refuse_unnamed_columns(path: Path, texts: Iterable[str]) -> None:
    """Refuse the cells of the columns without a header, if one names a time, a unit or a status."""
    for text in filter(SIGNIFICANT_VALUE.search, sorted(texts)):
        raise InputError(f"{path}: the column with the value {text!r} has no header; name it or delete it")


def find_value(path: Path, header: str, texts: list[str], value: str) -> list[int]:
    """Return the indexes of a value of `FileFormat.select` in `texts`."""
    indexes = [index for index, text in enumerate(texts) if text.casefold() == value.casefold()]
    if not indexes:
        raise InputError(f"{path}: no row has {header}={value!r}; values include {sorted(set(texts))[:10]}")
    return indexes
