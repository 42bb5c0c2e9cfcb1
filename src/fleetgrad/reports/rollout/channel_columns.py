"""Unread columns of a meter file that may state each row's channel or direction, in any words."""

import re
from collections.abc import Iterable

import polars as pl

_ANNOTATION_NAME = re.compile(r"(.*_)?(notes?|comments?|remarks?|reason|program|period|event)")
_MAX_CHANNEL_COUNT = 8
"""Of one meter. A column with more values, or with under three rows for each, numbers the rows."""


def find_channel_columns(rows: pl.LazyFrame, meter_name: str, names: Iterable[str]) -> list[str]:
    """Return those of `names` in which the rows of one meter alternate among a few values."""
    if not (candidates := [name for name in names if not _ANNOTATION_NAME.fullmatch(name)]):
        return []
    value_counts = pl.col(candidates).approx_n_unique()
    counts = rows.group_by(meter_name).agg(value_counts, pl.len().alias("#rows")).collect(engine="streaming")
    is_channel = pl.col(candidates).is_between(2, pl.min_horizontal(_MAX_CHANNEL_COUNT, pl.col("#rows") / 3))
    return [column.name for column in counts.select(is_channel.any()) if column.item()]
