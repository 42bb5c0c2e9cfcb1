"""Flag and status columns. Invariant: a column that may switch rows off is applied or refused."""

import re
from collections.abc import Iterable

from fleetgrad.config.tables import Table
from fleetgrad.errors import InputError

TRUE = r"1|1[.,]0+|true|t|yes|y|x|on|ja|oui|wahr"
FALSE = r"0|0[.,]0+|false|f|no|n|off|nein|non|falsch"
INACTIVE_STATUS = (
    r"cancel|withdrawn|called off|postponed|rescinded|aborted|superseded|not (called|dispatched)|do not use"
    r"|^\s*(inactive|disabled|deleted|void(ed)?|draft|expired|invalid|skip(ped)?"
    r"|(test|no)[ _]event|test|opt.*out)\s*$"
)
"""Polars evaluates it too, and has no lookaround."""
_ENABLING_NAME = re.compile(
    r"(.*_|is)?(status|active|enabled?|valid|included?|selected|approved|enroll?ed|participat\w+|in_use"
    r"|in_service)"
)
_DISABLING_NAME = re.compile(
    r"(.*_|is)?(inactive|disabled?|deleted|removed|retired|decommissioned|void|invalid|excluded?|skip|ignored?"
    r"|draft|test(_?event)?|cancell?ed|opt(ed)?_?out)"
)


def is_switch_column(name: str, texts: Iterable[str]) -> bool:
    """Whether the normalized `name` is that of a flag or a status, and a value does not mean "on"."""
    pattern = f"|{FALSE}" if _DISABLING_NAME.fullmatch(name) else f"{TRUE}|active|enabled|enroll?ed|ok"
    is_switch = _DISABLING_NAME.fullmatch(name) or _ENABLING_NAME.fullmatch(name)
    values = set(texts) if is_switch else set()
    return any(values) and not all(re.fullmatch(pattern, text, re.IGNORECASE) for text in values)


def is_varying_flag(texts: Iterable[str]) -> bool:
    values = set(map(str.casefold, texts))
    return len(values) > 1 and all(re.fullmatch(f"|{TRUE}|{FALSE}", text) for text in values)


def refuse_switch_columns(table: Table, is_selection: bool = False) -> None:
    """For a file without `select`. The rows of a selection, as of devices to revoke, may share any status."""
    for name, texts in table.columns.items():
        is_switch = is_switch_column(name, texts)
        if (is_switch and len(set(texts)) > 1) or (is_varying_flag(texts) if is_selection else is_switch):
            raise InputError(
                f"{table.path}: the column {name} may switch rows off, but every row would be used; "
                "delete the rows that do not apply, and the column"
            )
