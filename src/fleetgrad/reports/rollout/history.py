"""Each device's arm over time, and the stages into which the changes of the share divide a rollout."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple, Protocol

import numpy as np

from fleetgrad.config.intervals import HOUR_SECONDS
from fleetgrad.reports.rollout.randomization import BALANCE_TAIL_PROBABILITY, compute_tail_probability

SETTLING_SECONDS = HOUR_SECONDS
"""An online device learns of a new arm within this time."""
MIN_STAGE_FRACTION = 0.1
"""Of the devices with a random arm. A change of fewer devices' share starts no stage."""


class ArmAssignment(Protocol):
    """A device's arm from `unix_time` until its next change. Its first change is its enrolment."""

    @property
    def unix_time(self) -> float: ...

    @property
    def may_act(self) -> bool: ...

    @property
    def fraction(self) -> float:
        """The probability with which the device was assigned to act. It is 0 after a revocation."""

    @property
    def is_relabelled(self) -> bool:
        """Whether `fraction` is due to a change of labels after the device's first random arm."""

    @property
    def is_revoked(self) -> bool: ...


class DerivedArm(NamedTuple):
    unix_time: float
    may_act: bool
    fraction: float
    is_relabelled: bool = False
    is_revoked: bool = False


ArmHistory = Mapping[str, Sequence[ArmAssignment]]
"""Each device's changes by name, oldest first."""


def is_random(arm: ArmAssignment) -> bool:
    return bool(0 < arm.fraction < 1)


def is_random_sample(
    arms: Sequence[ArmAssignment], min_probability: float = BALANCE_TAIL_PROBABILITY
) -> bool:
    """Return whether chance explains how many of `arms` act."""
    fractions = np.array([arm.fraction for arm in arms])
    return compute_tail_probability(sum(arm.may_act for arm in arms), fractions) > min_probability


def list_changes(changes: Sequence[ArmAssignment], end: float) -> list[ArmAssignment]:
    """Return those before `end` that differ from their predecessor in the arm or the fraction."""
    result: list[ArmAssignment] = []
    for change in changes:
        is_new = not result or (change.may_act, change.fraction) != (result[-1].may_act, result[-1].fraction)
        if change.unix_time < end and is_new:
            result.append(change)
    return result


def mark_nonrandom_arms(history: ArmHistory) -> ArmHistory:
    """Set the fraction to 0 for devices that got another share because of their arm, as after complaints."""
    batches = defaultdict[float, dict[str, ArmAssignment]](dict)
    for name, changes in history.items():
        for old, new in pairwise(changes):
            if is_random(old) and is_random(new) and old.fraction != new.fraction:
                batches[new.unix_time][name] = old
    enrolment_times, result = np.array([changes[0].unix_time for changes in history.values()]), dict(history)
    for unix_time, arms in batches.items():
        is_minority = 2 * len(arms) < np.count_nonzero(enrolment_times <= unix_time)
        if is_minority and not is_random_sample(list(arms.values()), min_probability=0):
            for name in arms:
                result[name] = [
                    DerivedArm(arm.unix_time, arm.may_act, arm.fraction * (arm.unix_time < unix_time))
                    for arm in result[name]
                ]
    return result


def list_stage_times(history: ArmHistory, end: float) -> list[float]:
    """Return the ascending start times of the stages before `end`. The first is minus infinity.

    An enrolment starts no stage. Nor do devices that leave because of their arm, until half have left.
    """
    changes_by_time = defaultdict[float, list[tuple[ArmAssignment | None, ArmAssignment]]](list)
    for device_changes in history.values():
        changes = list_changes(device_changes, end)
        for index, change in enumerate(changes):
            changes_by_time[change.unix_time].append((changes[index - 1] if index else None, change))
    stage_times, random_count, assigned_count, departure_count = [-math.inf], 0, 0, 0
    for unix_time, pairs in sorted(changes_by_time.items()):
        departed_arms = [old for old, new in pairs if old and is_random(old) and not is_random(new)]
        is_exclusion = len(departed_arms) > MIN_STAGE_FRACTION * random_count and is_random_sample(
            departed_arms
        )
        random_count += sum(is_random(new) - bool(old and is_random(old)) for old, new in pairs)
        new_count = sum(is_random(new) for old, new in pairs if old)
        assigned_count, departure_count = assigned_count + new_count, departure_count + len(departed_arms)
        is_assignment = new_count and (
            assigned_count > MIN_STAGE_FRACTION * random_count
            or unix_time < stage_times[-1] + SETTLING_SECONDS
        )
        if is_assignment or is_exclusion or departure_count > random_count:
            stage_times.append(unix_time)
            assigned_count = departure_count = 0
    return stage_times
