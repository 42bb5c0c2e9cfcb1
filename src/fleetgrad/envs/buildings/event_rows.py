"""Which rows of an events file are events. Invariant: a flag, status or revision is applied or refused."""

import contextlib
import logging
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise, product
from pathlib import Path

from fleetgrad.arrays import FloatArray
from fleetgrad.config.columns import TIME_PATTERNS, TIME_SUFFIX, Roles, Schema, create_unnamed_column_error
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS, refuse_ending_title
from fleetgrad.config.switches import FALSE, TRUE, is_varying_flag
from fleetgrad.config.tables import Table, normalize_name
from fleetgrad.envs.buildings.event_texts import (
    ID_COLUMN,
    NOTE_COLUMN,
    describe_unexplained_text,
    find_unexplained_text,
)
from fleetgrad.errors import InputError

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
        "status": "((oadr|ei)?_?event_?)?(status|state)|(is_?)?(active|enabled|called)"
        "|is_(dr_)?event|(dr_|event_)+flag",
        "cancelled": f"(is_?)?cancell?(ed|ation){TIME_SUFFIX}",
    },
    (("start",), ("end",)),
    "environment.calendar.events_format",
    has_direction=False,
    stored_names=TARGET_COLUMN.pattern,
)
_HOUR_ENDING_SCHEMA = replace(
    _SCHEMA, patterns={**_SCHEMA.patterns, "end": "hour_?ending"}, required_roles=(("date",), ("end",))
)
_CANCELLED_STATUS = re.compile(f"(?i)cancell?ed|withdrawn|inactive|disabled|deleted|(?-i:none|NONE)|{FALSE}")
"""OpenADR's `none` is no event, but Python writes `None` for a missing value."""
_ACTIVE_STATUS = re.compile(
    f"(?i)|far|near|active|called|completed?|confirmed|dispatched|scheduled|upcoming|ended|finished|enabled|{TRUE}"
)
_NO_EVENT = re.compile(f"(?i){FALSE}|none|normal|non.?event|baseline|control|forecast|proposed|tentative")

_EVENT_ID_COLUMN = re.compile(
    r"(.*(event|evt|dispatch|activation|curtailment)|dr|call)_?(u?u?id|number|no|nr|ref|reference|key)"
    r"|u?u?id|mrid"
)
_REVISION_COLUMN = re.compile(r".*(revision|modification|modified|updated|version).*")
_MAX_POSTPONEMENT_SECONDS = 60 * DAY_SECONDS
"""Rows of one ID that are further apart are events of different seasons."""

logger = logging.getLogger(__name__)


def _check_unread_columns(table: Table, roles: Roles, file_format: FileFormat) -> None:
    """Refuse a column that may mark the events. Warn of unexplained text that seems to describe them.

    In a series of adjacent rows, any column with a few values may mark the events.
    """
    starts, ends = (table.columns[roles[role]] for role in ("start", "end"))
    is_series, marking_names = 2 * sum(map(set(ends).__contains__, starts)) > len(starts), []
    for name in _SCHEMA.list_unread_columns(table.columns, roles, file_format):
        texts, is_note = table.columns[name], NOTE_COLUMN.fullmatch(name)
        values, is_target = set(texts), TARGET_COLUMN.fullmatch(name)
        text = None if is_target else find_unexplained_text(name, texts)
        has_classes = len(values) > 1 and ("" in values or len(values) < len(texts))
        has_flags = is_varying_flag(values) or any(map(_NO_EVENT.fullmatch, values))
        if (
            (is_series and 1 < len(values) <= len(texts) / 3 and not is_target)
            or (has_flags and not is_note and not ID_COLUMN.fullmatch(name))
            or (text is not None and has_classes and not (is_note and "status" in roles))
        ):
            marking_names.append(name)
        elif text is not None:
            logger.warning("%s: %s", table.path, describe_unexplained_text(name, text))
    _SCHEMA.refuse_unread_columns(table.path, marking_names, file_format)
    texts = sorted(map(str.strip, table.unnamed_texts))
    text = max(texts) if is_varying_flag(texts) and len(starts) > 2 else find_unexplained_text("note", texts)
    if text is not None:
        raise create_unnamed_column_error(table.path, text)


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


def _group_revisions(table: Table, roles: Roles, file_format: FileFormat) -> Iterator[tuple[str, list[int]]]:
    """Yield an ID's column, and each group of rows that have one event's ID and may call the same devices."""
    names = _SCHEMA.list_unread_columns(table.columns, roles, file_format)
    targets = [table.columns[name] for name in table.columns if TARGET_COLUMN.fullmatch(name)]
    revisions = [table.columns[name] for name in names if _REVISION_COLUMN.fullmatch(name)]
    for name in filter(_EVENT_ID_COLUMN.fullmatch, names):
        events = defaultdict[str, list[int]](list)
        for index, event_id in enumerate(table.columns[name]):
            events[event_id.casefold()].append(index)
        for indexes in (indexes for event_id, indexes in events.items() if event_id and len(indexes) > 1):
            groups = defaultdict[tuple[str, ...], list[int]](list)
            for index in indexes:
                cells = (re.split(r"\s*[,;|]\s*", texts[index].casefold()) for texts in targets)
                for target in product(*cells):
                    groups[target].append(index)
            is_revised = any(len({texts[index] for index in indexes}) > 1 for texts in revisions)
            is_untargeted = any(set(target) <= {"", "all"} for target in groups)
            yield from (
                (name, group) for group in ([indexes] if is_revised or is_untargeted else groups.values())
            )


def _create_revision_error(table: Table, name: str, index: int, other_index: int) -> InputError:
    problem = (
        f"line {table.line_numbers[other_index]} has the same event; keep only its latest revision. If these "
        f'are separate events, add "{name}" to ignored_columns in {_SCHEMA.format_key}'
    )
    return table.create_error(index, name, problem)


def refuse_revisions(
    table: Table, roles: Roles, file_format: FileFormat, starts: FloatArray, ends: FloatArray
) -> None:
    """Rows of one event must be equal, or be its adjacent intervals of up to an hour, in one state."""
    names = [roles[role] for role in ("announced", "cancelled") if role in roles]
    names += filter(
        _REVISION_COLUMN.fullmatch, _SCHEMA.list_unread_columns(table.columns, roles, file_format)
    )
    statuses = table.columns.get(roles.get("status", ""), ())
    for id_name, indexes in _group_revisions(table, roles, file_format):
        for first, second in pairwise(sorted(indexes, key=starts.__getitem__)):
            is_equal = (starts[first], ends[first]) == (starts[second], ends[second])
            is_next_interval = (
                ends[first] == starts[second]
                and max(ends[first] - starts[first], ends[second] - starts[second]) <= HOUR_SECONDS
                and not (statuses and statuses[first] != statuses[second])
            )
            is_same_state = all(table.columns[name][first] == table.columns[name][second] for name in names)
            is_reused_id = starts[second] - ends[first] > _MAX_POSTPONEMENT_SECONDS
            if not (is_reused_id or ((is_equal or is_next_interval) and is_same_state)):
                raise _create_revision_error(table, id_name, second, first)


def _add_hour_starts(table: Table, roles: Roles) -> tuple[Table, Roles]:
    """Each row is the one hour before its end."""
    if "end_date" in roles:
        raise InputError(
            f"{table.path}: with {roles['end']}, each row is one hour; remove the column {roles['end_date']}"
        )
    hours = []
    for index, text in enumerate(table.columns[roles["end"]]):
        if not ((match := re.fullmatch("([0-9]{1,2})(:00)?", text)) and 1 <= int(match[1]) <= 24):
            problem = "expected a whole hour from 1 to 24, or a `start` column"
            raise table.create_error(index, roles["end"], problem)
        hours.append(int(match[1]))
    name = f"{roles['end']} - 1"
    times = {name: [f"{hour - 1}:00" for hour in hours], roles["end"]: [f"{hour}:00" for hour in hours]}
    return replace(table, columns=table.columns | times, headers=table.headers | {name: "start"}), roles | {
        "start": name
    }


def _read_table(path: Path, file_format: FileFormat) -> tuple[Table, Roles]:
    try:
        return _SCHEMA.read_rows(path, file_format)
    except InputError:
        roles: Roles = {}
        with contextlib.suppress(InputError):
            table, roles = _HOUR_ENDING_SCHEMA.read_rows(path, file_format)
        if "start" in roles or not re.match("hour_?ending", roles.get("end", "")):
            raise
    return _add_hour_starts(table, roles)


def read_event_rows(path: Path, file_format: FileFormat) -> tuple[Table, Roles, Table]:
    """Return (the rows that no flag or status switches off, the roles, the other rows)."""
    table, roles = _read_table(path, file_format)
    if "ending" not in roles["end"]:  # hours 17 to 21 would begin at 16:00
        refuse_ending_title(table, roles, file_format)
    cancelled_indexes = _find_cancelled_rows(table, roles, file_format)
    names = [name for role, name in roles.items() if role in TIME_PATTERNS]
    names += [name for name in table.columns if name.endswith("id") or TARGET_COLUMN.fullmatch(name)]
    keys = list(zip(*(table.columns[name] for name in names), strict=True))
    cancelled_lines = {keys[index]: table.line_numbers[index] for index in cancelled_indexes}
    indexes = [index for index in range(len(keys)) if index not in cancelled_indexes]
    for index in (index for index in indexes if keys[index] in cancelled_lines):
        problem = f"line {cancelled_lines[keys[index]]} cancels the same event; keep only its latest row"
        raise table.create_error(index, roles["start"], problem)
    for name, group in _group_revisions(table, roles, file_format):
        if (cancelled := cancelled_indexes.intersection(group)) and (active := set(group) - cancelled):
            raise _create_revision_error(table, name, min(active), min(cancelled))
    table, cancelled_table = table.select_rows(indexes), table.select_rows(sorted(cancelled_indexes))
    _SCHEMA.refuse_significant_columns(path, table.columns, roles, file_format)
    _check_unread_columns(table, roles, file_format)
    return table, roles, cancelled_table
