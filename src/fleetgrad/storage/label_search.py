"""SQL conditions that hold for every spelling of a label, and for few other labels."""

import re
import unicodedata
from typing import NamedTuple

from fleetgrad.config.labels import Label
from fleetgrad.storage.archive_database import encode_json

_VARIABLE_KEY_PATTERN = re.compile(r"^|$|ss|.?[^\0-\x7f]|[\W_]", re.IGNORECASE)


class Condition(NamedTuple):
    text: str
    parameters: list[str]


def join_conditions(operator: str, conditions: list[Condition]) -> Condition:
    return Condition(
        f"({f' {operator} '.join(condition.text for condition in conditions) or 1})",
        [parameter for condition in conditions for parameter in condition.parameters],
    )


def _create_glob(text: str) -> str:
    """SQLite's LIKE ignores the letter case of ASCII only."""

    def replace_character(match: re.Match[str]) -> str:
        if (folded := match[0].casefold()) == "ss":
            return "*"
        cases = {match[0], folded, folded.upper(), folded.title(), "ς" * (folded == "\u03c3")}
        characters = "".join(sorted(case for case in cases if len(case) == 1))
        return f"[{characters}]" if len(characters) > 1 or characters in "*?[" else characters

    return re.sub("[sS]{2}|.", replace_character, text)


def _list_forms(value: str) -> list[str]:
    return sorted({value, unicodedata.normalize("NFC", value), unicodedata.normalize("NFD", value)})


def match_json_member(label: Label) -> Condition:
    """For a row of `json_each(labels_json)`."""
    key, value = label
    key_condition = Condition("key LIKE ?", [re.sub("%+", "%", _VARIABLE_KEY_PATTERN.sub("%", key))])
    values = [Condition("value GLOB ?", [_create_glob(form)]) for form in _list_forms(value)]
    return join_conditions("AND", [key_condition, join_conditions("OR", values)])


def match_agent(label: Label) -> Condition:
    """For a row of `agents`. The test of the text is much faster than parsing it."""
    globs = [f"*:{_create_glob(encode_json(form))}*" for form in _list_forms(label[1])]
    text = join_conditions("OR", [Condition("labels_json GLOB ?", [glob]) for glob in globs])
    exact, member = match_exact_label(label), match_json_member(label)
    return Condition(
        f"CASE WHEN NOT {text.text} THEN 0 WHEN {exact.text} THEN 1 "
        f"ELSE EXISTS (SELECT 1 FROM json_each(labels_json) WHERE {member.text}) END",
        text.parameters + exact.parameters + member.parameters,
    )


def match_exact_label(label: Label) -> Condition:
    """For a row of `agents`. It parses no JSON, and holds only for that spelling."""
    member = ":".join(map(encode_json, label))
    return join_conditions("OR", [Condition("instr(labels_json, ?)", [start + member]) for start in "{,"])
