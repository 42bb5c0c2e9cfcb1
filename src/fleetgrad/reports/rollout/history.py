"""Each device's arm over time, and the stages into which the changes of the share divide a rollout."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple, Protocol

import numpy as np

from fleetgrad.config.intervals import HOUR_SECONDS
from fleetgrad.reports.rollout.randomization import BALANCE_TAIL_PROBABILITY, compute_tail_probability

SETTLING_SECONDS = HOUR_SECONDS
"""An online device learns of a new arm within this time."""
MIN_STAGE_FRACTION = 0.1
"""Of the devices with a random arm. A change of fewer devices' share starts no stage."""
MIN_BATCH_SIZE = 20
"""A command that selects fewer devices may select individuals, as a label for each customer does."""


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

    @property
    def ramp_steps(self) -> Sequence[tuple[float, float]]:
        """The (Unix time, fraction) from `unix_time` on, if the change has a ramp."""

    @property
    def switch_time(self) -> float:
        """Of the ramp's step from which `may_act` holds, if the opposite held before it."""

    @property
    def is_stopped(self) -> bool:
        """In a comparison of two policies: whether the device runs neither."""


class DerivedArm(NamedTuple):
    unix_time: float
    may_act: bool
    fraction: float
    is_relabelled: bool = False
    is_revoked: bool = False
    ramp_steps: Sequence[tuple[float, float]] = ()
    switch_time: float = -math.inf
    is_stopped: bool = False


ArmHistory = Mapping[str, Sequence[ArmAssignment]]
"""Each device's changes by name, oldest first."""


def is_random(arm: ArmAssignment) -> bool:
    return bool(0 < arm.fraction < 1)


def find_first_random_time(changes: Sequence[ArmAssignment]) -> float:
    """Return from when the device's threshold can have affected it. That includes a ramp from 0 to 1."""
    return next(change.unix_time for change in changes if is_random(change) or change.ramp_steps)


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
                    DerivedArm(
                        arm.unix_time,
                        arm.may_act,
                        arm.fraction * (arm.unix_time < unix_time),
                        switch_time=arm.switch_time,
                        is_stopped=arm.is_stopped,
                    )
                    for arm in result[name]
                ]
    return result


def list_stage_times(history: ArmHistory, end: float) -> list[float]:
    """Return the ascending start times of the stages before `end`. The first is minus infinity.

    An enrolment starts no stage, nor does a ramp's step. Nor do devices that leave because of their arm,
    until half have left. A ramp that starts a stage also starts one when it ends.
    """
    changes_by_time = defaultdict[float, list[tuple[str, ArmAssignment | None, ArmAssignment]]](list)
    for name, device_changes in history.items():
        changes = list_changes(device_changes, end)
        for index, change in enumerate(changes):
            changes_by_time[change.unix_time].append((name, changes[index - 1] if index else None, change))
    stage_times, ramp_end_times = [-math.inf], set[float]()
    random_count, assigned_names, departure_count = 0, set[str](), 0
    for unix_time, items in sorted(changes_by_time.items()):
        departed_arms = [old for _, old, new in items if old and is_random(old) and not is_random(new)]
        is_exclusion = len(departed_arms) > MIN_STAGE_FRACTION * random_count and is_random_sample(
            departed_arms
        )
        random_count += sum(is_random(new) - bool(old and is_random(old)) for _, old, new in items)
        new_names = [
            name for name, old, new in items if old and is_random(new) and new.switch_time != unix_time
        ]
        assigned_names.update(new_names)
        departure_count += len(departed_arms)
        is_assignment = new_names and (
            len(assigned_names) > MIN_STAGE_FRACTION * random_count
            or unix_time < stage_times[-1] + SETTLING_SECONDS
        )
        if is_assignment or is_exclusion or departure_count > random_count:
            stage_times.append(unix_time)
            assigned_names, departure_count = set(), 0
            end_times = [new.ramp_steps[-1][0] for _, _, new in items if new.ramp_steps and is_random(new)]
            if len(end_times) > MIN_STAGE_FRACTION * random_count:
                ramp_end_times.add(max(end_times))
    return sorted({*stage_times, *(time for time in ramp_end_times if time < end)})


def omit_switching_devices(history: ArmHistory, start: float, end: float) -> ArmHistory:
    """Return `history` for a period that begins during a ramp, without the devices that the ramp switches.

    Their thresholds select them, which are random. The others get the probability of acting among themselves.
    That needs both arms, and a command that no arm has influenced. Any other ramp counts as its result.
    """
    indexes = {name: sum(c.unix_time <= start for c in changes) - 1 for name, changes in history.items()}
    arms = {
        name: arm
        for name, index in indexes.items()
        if index >= 0 and (arm := history[name][index]).ramp_steps and arm.ramp_steps[-1][0] > start
        if not arm.is_relabelled
    }
    result, command_sizes = dict(history), Counter(arm.unix_time for arm in arms.values())
    for name, arm in arms.items():
        low, high = sorted(
            arm.ramp_steps[bisect_right(arm.ramp_steps, time, key=itemgetter(0)) - 1][1]
            for time in (start, end)
        )
        has_both_arms = low > 0 and high < 1
        if command_sizes[arm.unix_time] < MIN_BATCH_SIZE or not (has_both_arms or is_random(arm)):
            continue
        if has_both_arms and start < arm.switch_time <= end:
            del result[name]
            continue
        may_act = arm.may_act == (arm.switch_time <= start)
        fraction = low / (low + (1 - high)) if has_both_arms else 0.0
        changes, index = history[name], indexes[name]
        constant_arm = DerivedArm(arm.unix_time, may_act, fraction, ramp_steps=arm.ramp_steps)
        result[name] = [*changes[:index], constant_arm, *changes[index + 1 :]]
    return result
