"""Choosing the period and the devices of a comparison from each device's arm over time."""

from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime, time, timedelta, tzinfo
from functools import cached_property
from itertools import compress

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.intervals import DAY_SECONDS, HOUR_SECONDS
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.departures import (
    AssignedArms,
    assign_departed_devices,
    compute_departed_shares,
    find_departure_time,
    find_reassigned_devices,
)
from fleetgrad.reports.rollout.history import (
    SETTLING_SECONDS,
    ArmAssignment,
    ArmHistory,
    find_first_random_time,
    is_random,
    list_changes,
    list_stage_times,
    mark_nonrandom_arms,
    omit_switching_devices,
)

_MIN_PERIOD_HOURS = 12


@dataclass(frozen=True)
class Experiment:
    """A period, and the meters that had a randomly assigned arm at its start. Times are Unix times."""

    start: float
    end: float
    baseline_end: float
    """No selected meter had a random arm before this, so earlier readings do not depend on the arms."""
    meter_indexes: IntArray
    is_acting: BoolArray
    fractions: FloatArray
    histories: Sequence[Sequence[ArmAssignment]]
    """The arms of each meter's device over time."""
    absent_arms: Mapping[str, ArmAssignment] = field(default_factory=dict)
    """Of the devices that have an assigned arm, but are not among the meters."""
    reference: "Experiment | None" = None
    """The same period without the exclusions that an arm can have influenced, if there are any."""
    unmetered_names: Collection[str] = ()
    """The devices of `assigned_arms` that left and have no meter."""
    assigned_arms: Mapping[str, ArmAssignment] = field(default_factory=dict)
    """Of all devices, with or without a meter, and also those of `reference`."""

    def compute_unmetered_shares(self, names: Container[str] | None = None) -> tuple[float, ...]:
        """Return the share of `unmetered_names` in the (acting, control) devices of `names`, or of all."""

        def sum_weights(candidates: Iterable[str]) -> list[float]:
            arms = [self.assigned_arms[name] for name in candidates if names is None or name in names]
            return [
                sum(1 / arm.fraction for arm in arms if arm.may_act),
                sum(1 / (1 - arm.fraction) for arm in arms if not arm.may_act),
            ]

        if not any(weights := sum_weights(self.unmetered_names)):
            return 0, 0
        return tuple(
            w / max(total, 1) for w, total in zip(weights, sum_weights(self.assigned_arms), strict=True)
        )

    @property
    def meter_weights(self) -> FloatArray:
        """The inverse probability of each meter's arm, with which it counts in its group."""
        weights: FloatArray = 1 / np.where(self.is_acting, self.fractions, 1 - self.fractions)
        return weights

    @cached_property
    def period_shares(self) -> FloatArray:
        """For each meter: (`departed_shares`, its part in which the device ran neither of two policies)."""
        weights = np.array([self.start, self.end]), np.array([0.0, 1.0])
        devices = zip(self.histories, self.is_acting.tolist(), strict=True)
        return np.array([compute_departed_shares(*device, weights) for device in devices]).reshape(-1, 2)

    @property
    def departed_shares(self) -> FloatArray:
        """The share of the period in which each meter's device was not in its assigned arm."""
        return self.period_shares[:, 0]

    @property
    def departure_times(self) -> FloatArray:
        """From this time on, the device's share differs from that in `fractions`. Infinity if it does not."""
        devices = zip(self.histories, self.fractions.tolist(), strict=True)
        return np.array([find_departure_time(*device, self.end) for device in devices])

    def select_meters(self, is_selected: BoolArray) -> "Experiment":
        return replace(
            self,
            meter_indexes=self.meter_indexes[is_selected],
            is_acting=self.is_acting[is_selected],
            fractions=self.fractions[is_selected],
            histories=list(compress(self.histories, is_selected)),
        )

    def trim_to_days(self, time_zone: tzinfo) -> "Experiment":
        """Keep the whole local days, if there are any. A part of a day has only one side of a load shift."""
        first_date = datetime.fromtimestamp(self.start - 1, time_zone).date() + timedelta(days=1)
        dates = first_date, datetime.fromtimestamp(self.end, time_zone).date()
        start, end = (datetime.combine(date, time(), time_zone).timestamp() for date in dates)
        return replace(self, start=start, end=end) if start < end else self


def _choose_start(history: ArmHistory, names: list[str], earliest_start: float, end: float) -> float | None:
    """Return the start that gives the most meter-hours, since a device that is assigned later is left out."""
    times = []
    for name in names:
        changes = list_changes(history.get(name, ()), end)
        first_index = max(sum(change.unix_time < earliest_start for change in changes) - 1, 0)
        if arm := next(filter(is_random, changes[first_index:]), None):
            times.append(max(arm.unix_time + SETTLING_SECONDS, earliest_start))
    starts = np.sort([start for start in times if end - start >= _MIN_PERIOD_HOURS * HOUR_SECONDS])
    return float(starts[np.argmax((1 + np.arange(len(starts))) * (end - starts))]) if len(starts) else None


def _assign_arms(history: ArmHistory, names: list[str], start: float, end: float) -> AssignedArms:
    """Return the groups at `start`. No later change that depends on a device's arm affects them."""
    arms = {
        name: arm
        for name, changes in history.items()
        for arm in list_changes(changes, start)[-1:]
        if is_random(arm) and arm.unix_time + SETTLING_SECONDS <= start
    }
    earlier_history = {name: [c for c in changes if c.unix_time < start] for name, changes in history.items()}
    departed_arms, reference_arms = assign_departed_devices(earlier_history, arms, names)
    arms |= departed_arms
    # A command of the last day may follow the end of the period's whole days.
    for name in find_reassigned_devices(history, start, end - DAY_SECONDS) & arms.keys():
        reference_arms.setdefault(name, arms.pop(name))
    return AssignedArms(arms, reference_arms)


def _create_experiment(
    history: ArmHistory, names: list[str], arms: Mapping[str, ArmAssignment], start: float, end: float
) -> Experiment:
    absent_arms = dict(arms)
    selected = {index: absent_arms.pop(name) for index, name in enumerate(names) if name in arms}
    histories = [history[names[index]] for index in selected]
    return Experiment(
        start,
        end,
        min(map(find_first_random_time, histories)),
        np.array(list(selected)),
        np.array([arm.may_act for arm in selected.values()]),
        np.array([arm.fraction for arm in selected.values()]),
        histories,
        absent_arms,
    )


def _find_stage_experiment(
    history: ArmHistory, names: list[str], earliest_start: float, end: float
) -> Experiment | None:
    if (start := _choose_start(history, names, earliest_start, end)) is None:
        return None
    arms, reference_arms = _assign_arms(history, names, start, end)
    if arms.keys().isdisjoint(names):
        return None
    all_arms = arms | reference_arms
    unmetered_names = [
        name
        for name in all_arms.keys() - names
        if list_changes(history[name], end)[-1].fraction < all_arms[name].fraction
    ]
    experiment = _create_experiment(history, names, arms, start, end)
    experiment = replace(experiment, unmetered_names=unmetered_names, assigned_arms=all_arms)
    if reference_arms.keys().isdisjoint(names):
        return experiment
    return replace(experiment, reference=_create_experiment(history, names, all_arms, start, end))


def find_experiment(
    history: ArmHistory,
    names: list[str],
    first_time: float,
    end: float,
    promotion_times: Sequence[float] = (),
) -> Experiment:
    """Return the latest stage of the rollout between `first_time` and `end` that has a control group.

    At each of `promotion_times`, the control group's policy changes, which starts a stage.
    """
    if history.keys().isdisjoint(names):
        raise InputError(
            f"no meter has the name of an enrolled device; the first meter is {names[0]!r}. "
            "Pass --meter-names, a CSV file with the columns name and meter"
        )
    history = mark_nonrandom_arms(history)
    metered_history = {name: history[name] for name in names if name in history}
    has_ramp = any(c.ramp_steps and c.ramp_steps[-1][0] > first_time for h in history.values() for c in h)
    stage_times = {*list_stage_times(history, end), *list_stage_times(metered_history, end)}
    stage_times.update(unix_time for unix_time in promotion_times if unix_time < end)
    for stage_time in sorted(stage_times, reverse=True):
        earliest_start = max(stage_time + SETTLING_SECONDS, first_time)
        stage_history = omit_switching_devices(history, earliest_start - SETTLING_SECONDS, end)
        if experiment := _find_stage_experiment(stage_history, names, earliest_start, end):
            return experiment
        if (end := stage_time) <= first_time:
            break
    raise InputError(
        f"the readings have no {_MIN_PERIOD_HOURS} hours with a control group; "
        "it exists while the fraction of `fleetgrad rollout set` is above 0 and below 1"
        + ". During a ramp, only the devices that it does not switch are compared"
        * has_ramp
    )
