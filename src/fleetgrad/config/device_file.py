"""Telling the devices in a device file from its comments and footers, because enrolment is permanent."""

import re
from collections import Counter
from functools import cached_property

from fleetgrad.config.tables import Table

_TOTAL_PATTERN = re.compile(r"(.* )?(sub-?)?totals?([ :][\d :(),.]*)?|(sum|count):?", re.IGNORECASE)
_COMMENT_PATTERN = re.compile(
    r"^([#;*(\[©]|//|--|==|__)|:( |$)|^(exported|generated|printed|created|page \d+|end of)( |$)"
    r"|^(end|eof|confidential|notes?|\W+)$|^(\d+|total|number of) (devices?|rows?|records?)\b",
    re.IGNORECASE,
)
_TITLE_WORD_PATTERN = re.compile(
    r"(?<!\S)(devices|agents|controllers|thermostats|list|export|report|inventory|enroll?ment|title)(?!\S)",
    re.IGNORECASE,
)
_KEY_PATTERN = re.compile(r"[\w+/=]{44,64}")
_MAX_FOOTER_ROW_COUNT = 3


def _get_shape(name: str) -> tuple[bool, bool]:
    """Return whether a name has (several words, a digit)."""
    return " " in name, any(map(str.isdigit, name))


class DeviceRows:
    """Checks the rows that have neither a public key nor an enrolled name, which would prove a device."""

    def __init__(self, table: Table) -> None:
        self._table = table
        self._names = table.columns["name"]
        self._other_columns = [texts for column, texts in table.columns.items() if column != "name"]

    @cached_property
    def _usual_shape(self) -> tuple[bool, bool]:
        return Counter(map(_get_shape, self._names)).most_common(1)[0][0]

    @cached_property
    def _are_most_rows_filled(self) -> bool:
        return 2 * sum(map(any, zip(*self._other_columns, strict=True))) >= len(self._names)

    def _is_in_footer(self, row_index: int) -> bool:
        """Whether the row is among the last few, below the file's first empty row."""
        lines = self._table.line_numbers
        body_end = max(len(lines) - _MAX_FOOTER_ROW_COUNT - 1, 0)
        return lines[body_end] - lines[0] == body_end and lines[row_index] - lines[0] > row_index

    def _count_differences(self, name: str, has_only_name: bool) -> int:
        signs = (
            _get_shape(name) != self._usual_shape,
            has_only_name and self._are_most_rows_filled,
            has_only_name and name.count(" ") >= 2,
        )
        return sum(signs)

    def _is_unlike_other_rows(self, row_index: int) -> bool:
        has_only_name = not any(texts[row_index] for texts in self._other_columns)
        return (
            self._count_differences(self._names[row_index], has_only_name) + self._is_in_footer(row_index)
            >= 2
        )

    def may_be_device(self, title_row: dict[str, str]) -> bool:
        """Whether a line above the header has a public key, or is not evidently a title."""
        name, texts = title_row["name"], list(filter(None, title_row.values()))
        if _KEY_PATTERN.fullmatch(title_row.get("public_key", "")):
            return True
        if not name or name == "sep=" or _COMMENT_PATTERN.search(name) or texts[0].endswith(":"):
            return False
        return self._count_differences(name, len(texts) == 1) + bool(_TITLE_WORD_PATTERN.search(name)) < 2

    def find_problem(self, row_index: int) -> str:
        """Return why the row is not a device, or an empty string."""
        name = self._names[row_index]
        is_total = _TOTAL_PATTERN.fullmatch(name)
        if is_total or _COMMENT_PATTERN.search(name) or self._is_unlike_other_rows(row_index):
            kind = "a total row" if is_total else "a comment or a footer"
            return f"this looks like {kind}; delete it, or give its public_key if it is a device"
        return ""
