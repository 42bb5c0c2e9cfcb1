"""Devices that lost their random arm, by a revocation or a label with a share of 0 or 1.

Occupants leave if the policy harms them. Without them, the acting group would look better than it is, so they
stay in their assigned group (intention to treat).
"""

import random
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from statistics import mode
from typing import NamedTuple

from fleetgrad.reports.rollout.history import (
    SETTLING_SECONDS,
    ArmAssignment,
    ArmHistory,
    DerivedArm,
    is_random,
    is_random_sample,
)

_MIN_BATCH_SIZE = 20
"""Devices that left by one command are tested on their own if there are this many."""
_SMALL_SAMPLE_TAIL_PROBABILITY = 0.05


class _Departure(NamedTuple):
    name: str
    arm: ArmAssignment
    unix_time: float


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
    history: ArmHistory, arms: Mapping[str, ArmAssignment]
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
    return {
        departure.name: _draw_arm(departure, history[departure.name], fractions[departure.arm.fraction])
        for departure in _select_arm_dependent(list(departures.values()))
        if departure.arm.fraction in fractions
    }


def compute_departed_share(
    changes: Sequence[ArmAssignment], may_act: bool, start: float, end: float
) -> float:
    """Return the share of the time from `start` to `end` in which `changes` differ from `may_act`."""
    times = [min(max(change.unix_time, start), end) for change in changes]
    spans = zip(changes, pairwise([*times, end]), strict=True)
    return sum(last - first for change, (first, last) in spans if change.may_act != may_act) / (end - start)
