"""Which column of a price, event or meter export has which role.

A column gets its role from the user's `FileFormat`, or from a usual name. A column without a role is refused
unless it evidently does not change the meaning of a row, or the user lists it as ignored.
"""

import json
import logging
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fleetgrad.config.cells import MISSING_TIME, TIME_PREFIX, WHOLE_NUMBER, WHOLE_TIME
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.switches import INACTIVE_STATUS, is_switch_column
from fleetgrad.config.tables import Table, list_spellings, normalize_name, read_table
from fleetgrad.config.units import is_scaled_unit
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
    r"(.*_|event)?(id|index|name|label|notes?|comments?|remarks?|description|reason|source|program|period|event)"
)
_SIGNIFICANT_NAME = re.compile(
    r"(^|_)(units?|uom|days?|hours?|tz|dst|utc|end|state|active|test)(_|$)|date(_|$)|time|week|month|year|season"
    r"|offset|duration|status|cancel|announc|noti[fc]|scal(e|ar|ing)|direction|channel"
    r"|(^|_)(mult|divis|coeff|exponent|constant|[cpv]tr?(_|$))|ratio(?!n)|fa[ck]tor(?!y)|multipl"
)
_TIME_UNIT_OR_STATUS = re.compile(
    rf"(?i){INACTIVE_STATUS}|week(day|end)|[km]wh|¢|\bcents?\b|hour.ending"
    rf"|{EXPLICIT_ZONE}|^\s*(wh|[km]w|watts?|pence|[ep]t|[+-]\d\d:\d\d)\s*$"
    r"|^(\d+[-/.]\d+[-/.]\d+|\d+:\d\d|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(days?)?\b|summer|winter)"
)
SIGNIFICANT_VALUE = re.compile(
    rf"{_TIME_UNIT_OR_STATUS.pattern}|\b(export|generation)|(export|_generation)(_|\s|$)"
)
_SHORT_ZONE = re.compile(rf"(?i)[ecmp][sd]?t|z|{REGION}|[+-][\d:.]+")

logger = logging.getLogger(__name__)


def _is_insignificant(name: str, texts: Iterable[str], has_direction: bool, stored_names: str) -> bool:
    """Whether a column is empty, or is descriptive or constant and names no time, unit or status."""
    values = set(texts)
    if not any(values):
        return True
    pattern = SIGNIFICANT_VALUE if has_direction else _TIME_UNIT_OR_STATUS
    if _SIGNIFICANT_NAME.search(name) or is_switch_column(name, values) or any(map(pattern.search, values)):
        return False
    if len(values) == 1 and is_scaled_unit(min(values)):
        return False
    if "zone" in name and any(map(_SHORT_ZONE.fullmatch, values)):
        return False
    return len(values) == 1 or bool(_DESCRIPTIVE_NAME.fullmatch(name) or re.fullmatch(stored_names, name))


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
    stored_names: str = ""
    """A regular expression for the columns without a role that the caller applies itself."""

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

    def assign_roles(self, table: Table, file_format: FileFormat) -> Roles:
        path, names = table.path, {name: list_spellings(header) for name, header in table.headers.items()}
        roles = {role: normalize_name(header) for role, header in file_format.columns.items()}
        excluded = {*roles.values(), *map(normalize_name, file_format.ignored_columns)}
        for role, pattern in self.patterns.items():
            is_match = re.compile(pattern).fullmatch
            matches = [name for name in names if name not in excluded and any(map(is_match, names[name]))]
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

    def _find_values(self, row: dict[str, str], roles: Roles) -> list[bool]:
        """Return whether `row` has a time or a number, for each of `required_roles`. A data row has all."""
        patterns = {role: TIME_PREFIX if role in TIME_PATTERNS else WHOLE_NUMBER for role in roles}
        return [
            any(role in roles and re.match(patterns[role], row[roles[role]]) for role in group)
            for group in self.required_roles
        ]

    def refuse_rows_above_header(self, table: Table, roles: Roles) -> None:
        table.refuse_rows_above_header(lambda row: all(self._find_values(row, roles)))

    def _may_be_row(self, file_format: FileFormat, table: Table, row: dict[str, str]) -> bool:
        """A truncated or partly empty last row is not a footer, and gets its error."""
        roles = self.assign_roles(table, file_format)
        has_values, time = self._find_values(row, roles), row[roles.get("start") or roles["end"]]
        first_text = next(filter(None, row.values()), "")
        times = (time, row.get(roles.get("date", "#"), ""))
        if all(has_values) or any(re.match(WHOLE_TIME, text) for text in times):
            return True
        if any(re.match(MISSING_TIME, text) for text in times) and sum(map(bool, row.values())) > 1:
            return True
        if any(has_values) and not time and re.match(TIME_PREFIX, first_text):
            return True
        if has_values[-1]:
            logger.warning(
                "%s: the last row %r has no time, and is skipped as a footer", table.path, first_text
            )
        return False

    def list_unread_columns(self, names: Iterable[str], roles: Roles, file_format: FileFormat) -> list[str]:
        known = {*roles.values(), *map(normalize_name, (*file_format.ignored_columns, *file_format.select))}
        return [name for name in names if name and name not in known]

    def refuse_significant_columns(
        self, path: Path, columns: Columns, roles: Roles, file_format: FileFormat
    ) -> None:
        names = [
            name
            for name in self.list_unread_columns(columns, roles, file_format)
            if not _is_insignificant(name, columns[name], self.has_direction, self.stored_names)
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
        """Return the selected rows of a file, and its columns' roles. The caller checks the other columns."""
        table = read_table(path, *self.describe_header(file_format), partial(self._may_be_row, file_format))
        refuse_unnamed_columns(path, table.unnamed_texts)
        for header, values in file_format.list_selections():
            table = table.select_rows(
                find_values(path, header, table.columns[normalize_name(header)], values)
            )
        roles = self.assign_roles(table, file_format)
        self.refuse_rows_above_header(table, roles)
        return table, roles


def refuse_unnamed_columns(path: Path, texts: Iterable[str]) -> None:
    """Refuse the cells of the columns without a header, if one names a time, a unit or a status."""
    for text in filter(SIGNIFICANT_VALUE.search, sorted(texts)):
        raise create_unnamed_column_error(path, text)


def create_unnamed_column_error(path: Path, text: str) -> InputError:
    return InputError(f"{path}: the column with the value {text!r} has no header; name it or delete it")


def find_values(path: Path, header: str, texts: list[str], values: tuple[str, ...]) -> list[int]:
    """Return the indexes in `texts` of the values that `FileFormat.select` has for `header`."""
    selected = set(map(str.casefold, values))
    if not (indexes := [index for index, text in enumerate(texts) if text.casefold() in selected]):
        expected = " or ".join(map(repr, values))
        raise InputError(f"{path}: no row has {header}={expected}; values include {sorted(set(texts))[:10]}")
    return indexes
