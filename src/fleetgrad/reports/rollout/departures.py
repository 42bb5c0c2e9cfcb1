"""Devices that lost their random arm, by a revocation or a label with a share of 0 or 1.

Occupants leave if the policy harms them. Without them, the acting group would look better than it is, so a
device whose departure an arm can have influenced is compared in its assigned arm (intention to treat).
"""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import groupby, pairwise, takewhile
from operator import attrgetter
from statistics import mode
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.reports.rollout.history import (
    MIN_BATCH_SIZE,
    SETTLING_SECONDS,
    ArmAssignment,
    ArmHistory,
    DerivedArm,
    find_first_random_time,
    is_random,
    is_random_sample,
    list_changes,
)
from fleetgrad.reports.rollout.randomization import BALANCE_TAIL_PROBABILITY


class AssignedArms(NamedTuple):
    group_arms: dict[str, ArmAssignment]
    """Of the devices in the report's groups."""
    reference_arms: dict[str, ArmAssignment]
    """The arms that devices would have without a label share whose selection an arm can have influenced."""


class _Departure(NamedTuple):
    name: str
    arm: ArmAssignment
    unix_time: float


def _group_by_command(departures: Iterable[_Departure]) -> list[list[_Departure]]:
    get_time = attrgetter("unix_time")
    return [list(batch) for _, batch in groupby(sorted(departures, key=get_time), get_time)]


def _has_excess_acting(arms: Sequence[ArmAssignment]) -> bool:
    return sum(arm.may_act for arm in arms) > math.ceil(sum(arm.fraction for arm in arms))


def _draw_arm(departure: _Departure, changes: Sequence[ArmAssignment], fraction: float) -> ArmAssignment:
    """A device acts while the share exceeds its uniform random threshold, which its earlier arms bound."""
    low = max((arm.fraction for arm in changes if is_random(arm) and not arm.may_act), default=0.0)
    high = min((arm.fraction for arm in changes if is_random(arm) and arm.may_act), default=1.0)
    threshold = random.Random(departure.name).uniform(low, high)
    return DerivedArm(departure.arm.unix_time, threshold < fraction, fraction)


def _find_departure(name: str, changes: Sequence[ArmAssignment]) -> _Departure | None:
    """Return the last change that ended the device's random arm or, if it has one, lowered its share."""
    for old, new in reversed(list(pairwise(changes))):
        if is_random(old) and (not is_random(changes[-1]) or changes[-1].fraction < old.fraction):
            return _Departure(name, old, new.unix_time)
    return None


def _map_fractions(history: ArmHistory, names: Iterable[str]) -> dict[float, float]:
    """Map each earlier fraction of `names` to the most common last fraction of the devices that had it.

    A device can leave at any step of a ramp, so the steps' fractions are mapped too.
    """
    last_fractions, step_fractions = defaultdict[float, list[float]](list), dict[float, float]()
    ramps: dict[int, tuple[Sequence[tuple[float, float]], list[float]]] = {}  # devices share their steps
    for name in names:
        for change in history[name]:
            last_fractions[change.fraction].append(history[name][-1].fraction)
            if steps := change.ramp_steps:
                ramps.setdefault(id(steps), (steps, []))[1].append(history[name][-1].fraction)
    for steps, values in sorted(ramps.values(), key=lambda ramp: len(ramp[1])):
        step_fractions |= dict.fromkeys((fraction for _, fraction in steps), mode(sorted(values)))
    return step_fractions | {fraction: mode(sorted(values)) for fraction, values in last_fractions.items()}


def _is_balanced(batch: Sequence[_Departure]) -> bool:
    """The test of a small batch has little power, and keeping it dilutes little, so its level is higher."""
    return is_random_sample([item.arm for item in batch], max(1 / len(batch), BALANCE_TAIL_PROBABILITY))


class _Cause(NamedTuple):
    """Departures with equal values are tested together."""

    is_metered: bool
    is_revoked: bool
    is_predetermined: bool
    """The devices were selected before any arm of theirs took effect, or in bulk by labels from that time."""
    bulk_command_time: float | None


def assign_departed_devices(
    history: ArmHistory, arms: Mapping[str, ArmAssignment], meter_names: Collection[str]
) -> AssignedArms:
    """Return the arms that devices would have, had they not left because of an earlier arm.

    `history` ends at the start of the period, and `arms` are the random ones at that time.
    """
    metered_names, result = set(meter_names), AssignedArms({}, {})
    fractions = _map_fractions(history, arms) | _map_fractions(history, arms.keys() & metered_names)
    departures = [item for name, changes in history.items() if (item := _find_departure(name, changes))]
    command_sizes = Counter(history[item.name][-1].unix_time for item in departures)
    batches, drawn_arms = defaultdict[_Cause, list[_Departure]](list), {}
    for item in departures:
        changes = history[item.name]
        if (fraction := fractions.get(item.arm.fraction)) is None:
            continue
        if is_random(last := changes[-1]) and last.fraction >= fraction:
            continue
        drawn_arms[item.name] = _draw_arm(item, changes, fraction)
        is_bulk = command_sizes[last.unix_time] >= MIN_BATCH_SIZE
        is_predetermined = last.unix_time < find_first_random_time(changes) + SETTLING_SECONDS or (
            is_bulk and not last.is_relabelled and not last.is_revoked
        )
        if not is_random(last):
            command_time = last.unix_time if is_bulk else None
            cause = _Cause(item.name in metered_names, last.is_revoked, is_predetermined, command_time)
            batches[cause].append(item)
        elif not is_predetermined:
            result.reference_arms[item.name] = drawn_arms[item.name]
    for cause, batch in batches.items():
        if cause.is_predetermined and is_random_sample([item.arm for item in batch]):
            continue
        batch_arms = {item.name: drawn_arms[item.name] for item in batch}
        # Most of those that would act now never did.
        precedes_stage = sum(batch_arms[item.name].fraction - 2 * item.arm.fraction for item in batch) > 0
        is_attrition = cause.is_metered and cause.is_revoked and not precedes_stage
        is_exclusion = not is_attrition and _is_balanced(batch)
        (result.reference_arms if is_exclusion else result.group_arms).update(batch_arms)
    return result


def find_reassigned_devices(history: ArmHistory, start: float, end: float) -> set[str]:
    """Return those that one command gave another share between `start` and `end`, regardless of their arm."""
    departures, raised_names, names = [], set[str](), set[str]()
    for name, changes in history.items():
        pairs = [(old, new) for old, new in pairwise(list_changes(changes, end)) if new.unix_time >= start]
        for old, new in pairs[:1]:
            if is_random(old) and is_random(new):
                departures.append(_Departure(name, old, new.unix_time))
            if new.fraction > old.fraction:
                raised_names.add(name)
    for batch in _group_by_command(departures):
        arms, batch_names = [item.arm for item in batch], {item.name for item in batch}
        may_be_attrition = not batch_names <= raised_names and _has_excess_acting(arms)
        if len(batch) >= MIN_BATCH_SIZE and not may_be_attrition and is_random_sample(arms):
            names |= batch_names
    return names


def find_departure_time(changes: Sequence[ArmAssignment], fraction: float, end: float) -> float:
    """Return the time from which the share differs from `fraction` until `end`, or infinity."""
    last_changes = takewhile(lambda change: change.fraction != fraction, reversed(list_changes(changes, end)))
    return min((change.unix_time for change in last_changes), default=math.inf)


TimeWeights = tuple[FloatArray, FloatArray]
"""(rising Unix times, the share of the total weight before each). The share is linear between them."""


def iterate_departed_spans(
    changes: Sequence[ArmAssignment], may_act: bool
) -> Iterator[tuple[float, float, bool]]:
    """Yield (start, end, is_stopped) for each time in which the device was not in the arm `may_act`."""
    end_times = [*(change.unix_time for change in changes[1:]), math.inf]
    for change, end in zip(changes, end_times, strict=True):
        switch_time = min(max(change.switch_time, change.unix_time), end)
        if change.may_act != may_act or change.is_stopped:
            yield switch_time, end, change.is_stopped
        elif switch_time > change.unix_time:
            yield change.unix_time, switch_time, False


def compute_departed_shares(
    changes: Sequence[ArmAssignment], may_act: bool, weights: TimeWeights
) -> tuple[float, float]:
    """Return the shares of `weights` in which the device (was not in the arm `may_act`, was stopped)."""
    departed_share = stopped_share = 0.0
    for start, end, is_stopped in iterate_departed_spans(changes, may_act):
        first, last = np.interp([start, end], *weights).tolist()
        departed_share += last - first
        stopped_share += (last - first) * is_stopped
    return departed_share, stopped_share
