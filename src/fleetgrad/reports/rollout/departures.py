"""Devices that lost their random arm, by a revocation or a label with a share of 0 or 1.

Occupants leave if the policy harms them. Without them, the acting group would look better than it is, so they
stay in their assigned group (intention to treat).
"""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import groupby, pairwise
from operator import attrgetter
from statistics import mode
from typing import NamedTuple

from fleetgrad.reports.rollout.history import (
    MIN_STAGE_FRACTION,
    SETTLING_SECONDS,
    ArmAssignment,
    ArmHistory,
    DerivedArm,
    is_random,
    is_random_sample,
    list_changes,
)

_MIN_BATCH_SIZE = 20
"""Devices that left by one command are tested on their own if there are this many."""
_SMALL_SAMPLE_TAIL_PROBABILITY = 0.05
_MIN_EXCLUSION_SIZE = 5
"""The arms of fewer devices cannot show that a command selected them regardless of their arm."""


class _Departure(NamedTuple):
    name: str
    arm: ArmAssignment
    unix_time: float


def _group_by_command(departures: Iterable[_Departure]) -> list[list[_Departure]]:
    get_time = attrgetter("unix_time")
    return [list(batch) for _, batch in groupby(sorted(departures, key=get_time), get_time)]


def _has_excess_acting(arms: Sequence[ArmAssignment]) -> bool:
    return sum(arm.may_act for arm in arms) > math.ceil(sum(arm.fraction for arm in arms))


def _select_possible_attrition(departures: Sequence[_Departure], meter_count: int) -> Iterator[_Departure]:
    """Yield all but evident exclusions. Unrelated departures can hide harmed homes from a test of counts."""
    settled = (item for item in departures if item.unix_time >= item.arm.unix_time + SETTLING_SECONDS)
    for batch in _group_by_command(settled):
        arms = [departure.arm for departure in batch]
        if len(arms) >= _MIN_BATCH_SIZE and len(arms) > MIN_STAGE_FRACTION * (meter_count + len(arms)):
            is_exclusion = is_random_sample(arms)
        else:
            is_exclusion = (
                len(arms) >= _MIN_EXCLUSION_SIZE
                and not _has_excess_acting(arms)
                and is_random_sample(arms, _SMALL_SAMPLE_TAIL_PROBABILITY)
            )
        if not is_exclusion:
            yield from batch


def _select_arm_dependent(departures: Sequence[_Departure]) -> Iterator[_Departure]:
    """Yield the departures that may be due to the arm. An exclusion of all hospitals, for example, is not."""
    batch_sizes = Counter(departure.unix_time for departure in departures)
    batches, individuals = defaultdict[float | None, list[_Departure]](list), []
    for departure in departures:
        if batch_sizes[departure.unix_time] >= _MIN_BATCH_SIZE:
            batches[departure.unix_time].append(departure)
        elif departure.unix_time < departure.arm.unix_time + SETTLING_SECONDS:
            batches[None].append(departure)
        else:
            individuals.append(departure)
    for batch in batches.values():
        if not is_random_sample([departure.arm for departure in batch]):
            yield from batch
    arms = [departure.arm for departure in individuals]
    if all(arm.may_act for arm in arms) or not is_random_sample(arms, _SMALL_SAMPLE_TAIL_PROBABILITY):
        yield from individuals


def _draw_arm(departure: _Departure, changes: Sequence[ArmAssignment], fraction: float) -> ArmAssignment:
    """A device acts while the share exceeds its uniform random threshold, which its earlier arms bound."""
    low = max((arm.fraction for arm in changes if is_random(arm) and not arm.may_act), default=0.0)
    high = min((arm.fraction for arm in changes if is_random(arm) and arm.may_act), default=1.0)
    threshold = random.Random(departure.name).uniform(low, high)
    return DerivedArm(departure.arm.unix_time, threshold < fraction, fraction)


def assign_departed_devices(
    history: ArmHistory, arms: Mapping[str, ArmAssignment], meter_names: Collection[str]
) -> dict[str, ArmAssignment]:
    """Return the arms that devices would have, had they not left because of an earlier arm.

    `history` ends at the start of the period, and `arms` are the random ones at that time.
    """
    departures, later_fractions = {}, defaultdict[float, list[float]](list)
    for name, changes in history.items():
        if name in arms:
            for change in changes:
                later_fractions[change.fraction].append(arms[name].fraction)
        elif changes and not is_random(changes[-1]):
            for old, new in pairwise(changes):
                if is_random(old):
                    departures[name] = _Departure(name, old, new.unix_time)
    fractions = {fraction: mode(sorted(values)) for fraction, values in later_fractions.items()}
    metered = [departures[name] for name in meter_names if name in departures]
    retained = [
        *_select_arm_dependent(list(departures.values())),
        *_select_possible_attrition(metered, sum(name in arms for name in meter_names)),
    ]
    return {
        departure.name: _draw_arm(departure, history[departure.name], fractions[departure.arm.fraction])
        for departure in retained
        if departure.arm.fraction in fractions
    }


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
        if len(batch) >= _MIN_BATCH_SIZE and not may_be_attrition and is_random_sample(arms):
            names |= batch_names
    return names


def compute_departed_share(
    changes: Sequence[ArmAssignment], may_act: bool, start: float, end: float
) -> float:
    """Return the share of the time from `start` to `end` in which `changes` differ from `may_act`."""
    times = [min(max(change.unix_time, start), end) for change in changes]
    spans = zip(changes, pairwise([*times, end]), strict=True)
    return sum(last - first for change, (first, last) in spans if change.may_act != may_act) / (end - start)
