"""Choosing the period and the devices of a comparison from each device's arm over time."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.intervals import HOUR_SECONDS
from fleetgrad.errors import InputError

_SETTLING_SECONDS = HOUR_SECONDS
"""An online device learns of a new arm within this time."""
_MIN_PERIOD_HOURS = 12
_ASSIGNED_FRACTION = 0.9
"""A period starts when this share of its devices have their arm, so late enrolments do not shorten it."""


class ArmAssignment(Protocol):
    """A device's arm from `unix_time` until its next change. Its first change is its enrolment."""

    @property
    def unix_time(self) -> float: ...

    @property
    def may_act(self) -> bool: ...

    @property
    def fraction(self) -> float:
        """The probability with which the device was assigned to act."""


ArmHistory = Mapping[str, Sequence[ArmAssignment]]
"""Each device's changes by name, oldest first."""


@dataclass(frozen=True)
class Experiment:
    """A period in which the selected meters kept their randomly assigned arms. Times are Unix times."""

    start: float
    end: float
    baseline_end: float
    """No selected meter had a random arm before this, so earlier readings do not depend on the arms."""
    meter_indexes: IntArray
    is_acting: BoolArray
    fractions: FloatArray
    absent_arms: Sequence[ArmAssignment] = ()
    """Of the devices that had a random arm for the whole period, but are not among the meters."""


def _find_current_arm(changes: Sequence[ArmAssignment], end: float) -> ArmAssignment | None:
    """Return the change that began the arm which the device has just before `end`."""
    current = None
    for change in changes:
        is_new = current is None or (change.may_act, change.fraction) != (current.may_act, current.fraction)
        if change.unix_time < end and is_new:
            current = change
    return current


def _is_random_since(arm: ArmAssignment, start: float) -> bool:
    return 0 < arm.fraction < 1 and arm.unix_time + _SETTLING_SECONDS <= start


def find_experiment(history: ArmHistory, names: list[str], first_time: float, end: float) -> Experiment:
    """Return the latest stage of the rollout between `first_time` and `end` that has a control group."""
    if history.keys().isdisjoint(names):
        raise InputError(
            f"no meter has the name of an enrolled device; the first meter is {names[0]!r}. "
            "Pass --meter-names, a CSV file with the columns name and meter"
        )
    while end > first_time:
        arms = {
            i: arm for i, name in enumerate(names) if (arm := _find_current_arm(history.get(name, ()), end))
        }
        randomized = {index: arm for index, arm in arms.items() if 0 < arm.fraction < 1}
        times = [arm.unix_time for arm in (randomized or arms).values()] or [first_time]
        assigned_time = float(np.quantile(times, _ASSIGNED_FRACTION if randomized else 1, method="lower"))
        start = max(assigned_time + _SETTLING_SECONDS, first_time)
        if randomized and end - start >= _MIN_PERIOD_HOURS * HOUR_SECONDS:
            selected = {index: arm for index, arm in arms.items() if _is_random_since(arm, start)}
            changes = (change for index in selected for change in history[names[index]])
            absent_arms = (_find_current_arm(history[name], end) for name in history.keys() - names)
            return Experiment(
                start,
                end,
                min(change.unix_time for change in changes if 0 < change.fraction < 1),
                np.array(list(selected)),
                np.array([arm.may_act for arm in selected.values()]),
                np.array([arm.fraction for arm in selected.values()]),
                [arm for arm in absent_arms if arm and _is_random_since(arm, start)],
            )
        stage_times = (change.unix_time for index in arms for change in history[names[index]][1:])
        end = assigned_time if randomized else max((t for t in stage_times if t < end), default=first_time)
    raise InputError(
        f"the readings have no {_MIN_PERIOD_HOURS} hours with a control group; "
        "it exists while the fraction of `fleetgrad rollout set` is above 0 and below 1"
    )
