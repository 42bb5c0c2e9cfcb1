"""Which meters each event called, and their power while they were called.

Invariant: a meter's reading counts in `event_kw` only if events that called its device cover the interval.
A column of the events file that may select devices or events is applied, or makes the metric unreliable.
"""

import re
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.switches import FALSE, TRUE
from fleetgrad.config.tables import normalize_name
from fleetgrad.envs.buildings.calendar import is_within_calendar, resample_calendar
from fleetgrad.envs.buildings.event_rows import DEVICE_COLUMN, TARGET_COLUMN
from fleetgrad.envs.buildings.event_texts import describe_unexplained_text, find_unexplained_text
from fleetgrad.reports.rollout.calendars import CommittedCalendar

LabelHistory = Mapping[str, Sequence[tuple[float, Mapping[str, str]]]]
"""By meter, the (Unix time, labels) of each enrolment of its device, oldest first. `name` is one label."""

_ALL_DEVICES = re.compile(
    r"|all(_(device|meter|agent|ven|resource|site|building|customer|participant|region|zone|area|district"
    r"|territorie|group|cohort|feeder|substation|circuit|type)s)?|any|both|(system|fleet)(_?wide)?"
)
"""Any other noun, as in `all hospitals`, may select devices."""


class EventCalls(NamedTuple):
    is_called: BoolArray
    """With shape (the file's meters, event intervals)."""
    problem: str
    """Why `is_called` may include other meters, or an empty string."""
    warnings: list[str]
    called_names: frozenset[str] | None
    """The devices that any event called, with or without a meter. None if the events called every device."""


def _split_targets(text: str) -> set[str]:
    """A cell has one value or a list. The result is empty if it calls every device."""
    values = {normalize_name(part) for part in [text, *re.split("[,;|/&+]| and ", text)]}
    return set() if _ALL_DEVICES.fullmatch(normalize_name(text)) else values - {""}


class _Targets:
    def __init__(self, history: LabelHistory, names: list[str]) -> None:
        self._changes = [history.get(name) or [(0, {"name": name})] for name in names]
        self._times = sorted({time for changes in self._changes for time, _ in changes[1:]})
        labels = {label for changes in history.values() for _, items in changes for label in items.items()}
        self._values = {"name": set(map(normalize_name, [*names, *history]))}
        for key, value in labels:
            self._values.setdefault(key, set()).add(normalize_name(value))
        self._label_words = {
            word
            for key, value in labels
            if key != "name" and not re.fullmatch(rf".?.?|\d+|{TRUE}|{FALSE}", word := normalize_name(value))
        }
        self._names, self._indexes = names, dict[tuple[str, int], dict[str, list[int]]]()
        self.problem, self.unknown_targets = "", set[str]()

    def _group_meters(self, key: str, unix_time: float) -> dict[str, list[int]]:
        """Return the meters' indexes by the value that their label had at `unix_time`."""
        if (cache_key := (key, bisect_right(self._times, unix_time))) not in self._indexes:
            groups = self._indexes[cache_key] = {}
            for index, changes in enumerate(self._changes):
                labels = next((items for time, items in changes[::-1] if time <= unix_time), changes[0][1])
                for value in {labels.get(key, ""), self._names[index] if key == "name" else ""}:
                    groups.setdefault(normalize_name(value), []).append(index)
        return self._indexes[cache_key]

    def _mentions_label(self, value: str) -> bool:
        """Whether a label's value is among the words of `value`, as in `north only`."""
        words = value.split("_")
        phrases = {"_".join(words[start : start + n]) for start in range(len(words)) for n in range(1, 5)}
        return any({phrase, phrase.removesuffix("s")} & self._label_words for phrase in phrases)

    def _find_key(self, column: str, values: set[str], is_ignored: bool) -> str | None:
        """Return the label by which a column with these `values` selects devices, if it does."""
        stem = re.sub(r"^(target|event)_|_?(id|name)s?$|_(no|nr|number|code)s?$|s$", "", column)
        candidates = [column, stem, "name" if DEVICE_COLUMN.fullmatch(column) else ""]
        if key := next((key for key in candidates if values & self._values.get(key, set())), None):
            return key
        words = {value for value in values if not value.isdecimal()}
        has_label_values = any(len(words & known) > len(words) / 2 for known in self._values.values())
        is_target = TARGET_COLUMN.fullmatch(column) and len(values) > (column not in self._values)
        if has_label_values or (not is_ignored and (is_target or any(map(self._mentions_label, words)))):
            self.problem = (
                f"the events' column {column} may select devices, but no label of that name has its values. "
                "Give the column a label's name and values, or delete it, and pass --scenario"
            )
        return None

    def find_calls(
        self, committed: CommittedCalendar, starts: FloatArray, duration: float
    ) -> BoolArray | bool:
        file_format, events = committed.config.events_format, committed.calendar.event_records
        ignored_names = set(map(normalize_name, file_format.ignored_columns))
        selected_names = set(map(normalize_name, file_format.select))
        if not events:
            if names := (ignored_names | selected_names) & self._values.keys():
                self.problem = f"release 0.7.0 did not store the events' column {min(names)}; pass --scenario"
            return True
        keys = {}
        for column in events[0].cells:
            values = set[str]().union(*map(_split_targets, {event.cells[column] for event in events}))
            if key := self._find_key(column, values, column in ignored_names):
                keys[column] = key
            elif column not in ignored_names | selected_names and not TARGET_COLUMN.fullmatch(column):
                text = find_unexplained_text(column, [event.cells[column] for event in events])
                if text is not None:
                    self.problem = f"{describe_unexplained_text(column, text)}, and pass --scenario"
        if not keys:
            return True
        seconds = np.zeros((len(self._names), len(starts)), np.float32)
        for event in events:
            overlaps = np.minimum(starts + duration, event.end) - np.maximum(starts, event.start)
            if not len(indexes := np.flatnonzero(overlaps > 0)):
                continue
            meters = np.arange(len(self._names))
            for column, key in keys.items():
                if values := _split_targets(event.cells[column]):
                    groups = self._group_meters(key, event.start)
                    meters = meters[np.isin(meters, [i for value in values for i in groups.get(value, ())])]
                    if values.isdisjoint(self._values[key]):
                        self.unknown_targets.add(f"{column}={event.cells[column]!r}")
            seconds[np.ix_(meters, indexes)] += overlaps[indexes]
        return seconds >= duration


def find_event_calls(
    calendars: Sequence[CommittedCalendar],
    starts: FloatArray,
    duration: float,
    labels: LabelHistory,
    meter_names: list[str],
    device_names: Iterable[str],
) -> EventCalls:
    """`starts` are those of the event intervals. The last calendar with an event in one decides it."""
    names = list(dict.fromkeys([*meter_names, *device_names]))
    targets, is_called = _Targets(labels, names), np.ones((len(names), len(starts)), np.bool_)
    is_pending = np.ones(len(starts), np.bool_)
    for committed in reversed(calendars):
        config, calendar, end_time = committed
        indexes = np.flatnonzero(is_pending & (starts < end_time) & is_within_calendar(config, starts))
        fractions = (
            resample_calendar(config, calendar, starts[indexes], duration)[1] if len(indexes) else None
        )
        if fractions is not None and len(indexes := indexes[fractions == 1]):
            is_called[:, indexes] = targets.find_calls(committed, starts[indexes], duration)
            is_pending[indexes] = False
    unknown = sorted(targets.unknown_targets)
    warnings = [f"event_kw leaves out the events with {', '.join(unknown[:5])}, which no device has"]
    called_names = None if is_called.all() else frozenset(compress(names, is_called.sum(axis=1)))
    return EventCalls(
        is_called[: len(meter_names)], targets.problem, warnings if unknown else [], called_names
    )


def _compute_row_means(values: FloatArray, is_included: BoolArray) -> FloatArray:
    counts = is_included.sum(axis=1)
    means: FloatArray = np.where(is_included, values, 0).sum(axis=1) / np.where(counts, counts, np.nan)
    return means


def compute_called_power(
    power: FloatArray, is_called: BoolArray, is_acting: BoolArray, profiles: FloatArray, hours: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return each meter's (mean power in its own events or NaN, centred covariate).

    `power` and `is_called` have shape (meters, event intervals). The control group's mean in a meter's
    intervals is replaced by its mean over all called meters, so that events on different days add no noise.
    """
    is_used = is_called & ~np.isnan(power)
    control = power[~is_acting].T
    levels = _compute_row_means(_compute_row_means(control, ~np.isnan(control)), is_used)
    covariates = _compute_row_means(profiles[:, hours], is_used)
    outcomes = _compute_row_means(power, is_used) - levels + np.nanmean(levels)
    return outcomes, np.nan_to_num(covariates - np.nanmean(covariates))
