"""Which rows of an events file are events. Invariant: a flag or a status is applied or refused."""

import re
from pathlib import Path

from fleetgrad.config.columns import TIME_PATTERNS, TIME_SUFFIX, Roles, Schema
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.switches import FALSE, TRUE, is_varying_flag
from fleetgrad.config.tables import Table, normalize_name

DEVICE_COLUMN = re.compile(
    r"(target_)?(device|meter|agent|ven|resource|target|site|building|home)(_?(id|name))?s?"
)
TARGET_COLUMN = re.compile(
    rf"(.*_)?(region|zone|area|district|territory|group|cohort|feeder|substation|circuit)"
    rf"(_?(id|name|no|nr|number|code))?s?|{DEVICE_COLUMN.pattern}"
)
"""The usual names of a column that says which devices an event calls."""
_SCHEMA = Schema(
    TIME_PATTERNS
    | {
        "announced": f"(announced|announcement|notified|notification){TIME_SUFFIX}",
        "status": "(event_?)?(status|state)|(is_?)?(active|enabled|called)|is_(dr_)?event|(dr_|event_)+flag",
        "cancelled": f"(is_?)?cancell?(ed|ation){TIME_SUFFIX}",
    },
    (("start",), ("end",)),
    "environment.calendar.events_format",
    has_direction=False,
    stored_names=TARGET_COLUMN.pattern,
)
_CANCELLED_STATUS = re.compile(f"(?i)cancell?ed|withdrawn|inactive|disabled|deleted|{FALSE}")
_ACTIVE_STATUS = re.compile(
    f"(?i)|far|near|active|called|completed?|confirmed|dispatched|scheduled|enabled|{TRUE}"
)
_NO_EVENT = re.compile(f"(?i){FALSE}|none|normal|non.?event|baseline|control|forecast|proposed|tentative")
_FREE_TEXT_NAME = re.compile(r".*(id|index|number|notes?|comments?|remarks?|priority)")


def _refuse_flag_columns(table: Table, roles: Roles, file_format: FileFormat) -> None:
    """In a series of adjacent rows, any column with a few values may mark the events, in any words."""
    starts, ends = (table.columns[roles[role]] for role in ("start", "end"))
    is_series = 2 * sum(map(set(ends).__contains__, starts)) > len(starts)

    def is_flag(name: str) -> bool:
        values = set(table.columns[name])
        if is_series and 1 < len(values) <= len(starts) / 3 and not TARGET_COLUMN.fullmatch(name):
            return True
        has_flags = is_varying_flag(values) or any(map(_NO_EVENT.fullmatch, values))
        return has_flags and not _FREE_TEXT_NAME.fullmatch(name)

    names = _SCHEMA.list_unread_columns(table.columns, roles, file_format)
    _SCHEMA.refuse_unread_columns(table.path, list(filter(is_flag, names)), file_format)


def _find_cancelled_rows(table: Table, roles: Roles, file_format: FileFormat) -> set[int]:
    flags = table.columns.get(roles.get("cancelled", ""), ())
    indexes = {index for index, text in enumerate(flags) if re.fullmatch(f"(?i){TRUE}|cancell?ed", text)}
    if "status" in roles and roles["status"] not in map(normalize_name, file_format.select):
        statuses = table.columns[roles["status"]]
        is_flag = is_varying_flag(statuses)  # then an empty cell may mean either
        for index, text in enumerate(statuses):
            if _CANCELLED_STATUS.fullmatch(text):
                indexes.add(index)
            elif not _ACTIVE_STATUS.fullmatch(text) or (is_flag and not text):
                problem = (
                    "expected active, completed, scheduled, cancelled, 1 or 0, or `select` in events_format"
                )
                raise table.create_error(index, roles["status"], problem)
    return indexes


def read_event_rows(path: Path, file_format: FileFormat) -> tuple[Table, Roles, int]:
    """Return (the rows that no flag or status switches off, the roles, the count of the other rows)."""
    table, roles = _SCHEMA.read_rows(path, file_format)
    cancelled_indexes = _find_cancelled_rows(table, roles, file_format)
    names = [name for role, name in roles.items() if role in TIME_PATTERNS]
    names += [name for name in table.columns if name.endswith("id") or TARGET_COLUMN.fullmatch(name)]
    keys = list(zip(*(table.columns[name] for name in names), strict=True))
    cancelled_lines = {keys[index]: table.line_numbers[index] for index in cancelled_indexes}
    indexes = [index for index in range(len(keys)) if index not in cancelled_indexes]
    for index in (index for index in indexes if keys[index] in cancelled_lines):
        problem = f"line {cancelled_lines[keys[index]]} cancels the same event; keep only its latest row"
        raise table.create_error(index, roles["start"], problem)
    table = table.select_rows(indexes)
    _refuse_flag_columns(table, roles, file_format)
    return table, roles, len(cancelled_indexes)
