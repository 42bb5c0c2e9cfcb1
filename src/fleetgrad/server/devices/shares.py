"""Finding the shares of many devices at once, and the step at which a ramp moves each of them.

`coordinator.rollout` decides every share. It is called once for each group of devices whose labels select
the same shares and ramps, and only for a command or an enrolment. Until the next command, a device's share
depends on one ramp and is monotonic, so the device enters or leaves the rollout at no more than one step.
"""

from collections.abc import Iterable, Sequence
from functools import reduce
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.coordinator.entries import LabelShare, Rollout
from fleetgrad.coordinator.rollout import (
    compute_threshold_limit,
    find_current_share,
    find_share,
    list_label_conditions,
)
from fleetgrad.server.devices.columns import Column
from fleetgrad.server.devices.labels import HashIndex, hash_label

STEP_BITS = 8
"""A step key is a ramp's slot, followed by a step index of this many bits."""
_GROUP_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class ShareMatch(NamedTuple):
    share_indexes: IntArray
    is_in_rollout: BoolArray
    step_keys: Column
    """Of the step that reverses `is_in_rollout`, or 0."""


class _Schedule(NamedTuple):
    first_key: int
    limits: Column
    """The threshold limit at that step and each later one. A constant share has one."""


def list_shares(rollout: Rollout | None) -> list[LabelShare]:
    """Return the shares by `share_index`."""
    return [find_share(rollout, {}), *(rollout.label_shares if rollout else ())]


def _compute_limits(fractions: Iterable[float]) -> Column:
    return np.array([min(compute_threshold_limit(fraction), 2**64 - 1) for fraction in fractions], np.uint64)


def _select_share(rollout: Rollout, labels: dict[str, str]) -> Rollout:
    """Return a rollout that is equal for a device with `labels`, and whose search takes constant time."""
    return replace(rollout, label_shares=(find_share(rollout, labels),))


def _count_unchanged_steps(limits: Column, thresholds: Column) -> IntArray:
    """Return for how many of the monotonic `limits` each device is on its side of the first."""
    if limits[0] < limits[-1]:
        return limits.searchsorted(thresholds, "right")
    return np.asarray(len(limits) - limits[::-1].searchsorted(thresholds, "right"))


class _LabelSets:
    """Numbers some sets of labels from 1, and finds those that each device has."""

    def __init__(self, label_sets: Iterable[dict[str, str]]) -> None:
        sets = dict.fromkeys(frozenset(labels.items()) for labels in label_sets)
        self._numbers = {labels: number for number, labels in enumerate(sets, 1)}
        self.labels = list(frozenset[tuple[str, str]]().union(*sets))
        hashes = np.array([0, *map(hash_label, self.labels)], np.uint64)
        self._label_index = HashIndex(hashes[1:])
        self._set_index = HashIndex([sum(map(hash_label, labels)) % 2**64 for labels in sets])
        self._hashes_by_keys = [
            hashes * np.array([False, *(key in keys for key, _ in self.labels)])
            for keys in {frozenset(dict(labels)) for labels in sets}
        ]

    def compute_ranks(self, label_sets: Sequence[dict[str, str]]) -> IntArray:
        """Return, by number, the first index in `label_sets`, or its length."""
        ranks = np.full(len(self._numbers) + 1, len(label_sets))
        for index, labels in reversed(list(enumerate(label_sets))):
            ranks[self._numbers[frozenset(labels.items())]] = index
        return ranks

    def find_labels(self, label_hashes: list[Column]) -> list[IntArray]:
        """Return 1 plus each label's index in `labels`, or 0. Columns without any of them are omitted."""
        columns = map(self._label_index.find_numbers, label_hashes if self.labels else ())
        return [numbers for numbers in columns if numbers.any()]

    def find_sets(self, label_numbers: list[IntArray], row_count: int) -> list[IntArray]:
        """Return columns that together have the number of every set that each device has."""
        zeros = np.zeros(row_count, np.uint64)
        return [
            self._set_index.find_numbers(sum(map(hashes.take, label_numbers if hashes.any() else ()), zeros))
            for hashes in self._hashes_by_keys
        ]


class ShareMatcher:
    """It stays valid through the steps of the ramps. A ramp's slot is its index in `ramp_ids`."""

    def __init__(self, rollout: Rollout | None, ramp_ids: Sequence[bytes]) -> None:
        self._rollout, self._ramp_ids = rollout, ramp_ids
        shares, (command_labels, share_lists) = list_shares(rollout), list_label_conditions(rollout)
        self._share_limits = _compute_limits(share.fraction for share in shares)
        self._sets = _LabelSets([{}, *command_labels, *(labels for s in share_lists for labels in s)])
        self._share_ranks = list(map(self._sets.compute_ranks, share_lists))
        self._is_command = self._sets.compute_ranks(command_labels) < len(command_labels)
        self._schedules: dict[int, _Schedule] = {}

    def _compute_schedule(self, rollout: Rollout, labels: dict[str, str]) -> _Schedule:
        def find_fraction(ramp_index: int, step_index: int) -> float:
            ramps = list(rollout.ramps)
            ramps[ramp_index] = replace(ramps[ramp_index], step_index=step_index)
            return find_current_share(replace(rollout, ramps=tuple(ramps)), labels).fraction

        rollout = _select_share(rollout, labels)
        fraction = find_current_share(rollout, labels).fraction
        if fraction == find_share(rollout, labels).fraction:
            return _Schedule(0, _compute_limits([fraction]))
        ramps = (replace(r, origin=r.origin and _select_share(r.origin, labels)) for r in rollout.ramps)
        rollout = replace(rollout, ramps=tuple(ramps))
        for index, ramp in enumerate(rollout.ramps):
            if ramp.progress < 1 and find_fraction(index, ramp.step_count) != fraction:
                fractions = (find_fraction(index, i) for i in range(ramp.step_index, ramp.step_count + 1))
                first_key = self._ramp_ids.index(ramp.ramp_id) << STEP_BITS | ramp.step_index
                return _Schedule(first_key, _compute_limits(fractions))
        return _Schedule(0, _compute_limits([fraction]))

    def match_devices(self, label_hashes: list[Column], thresholds: Column) -> ShareMatch:
        """The result is as of the rollout that the constructor got."""
        label_numbers = self._sets.find_labels(label_hashes)
        set_numbers = self._sets.find_sets(label_numbers, len(thresholds))
        first_ranks = (reduce(np.minimum, map(r.take, set_numbers)) for r in self._share_ranks)
        share_indexes = next(first_ranks) + 1
        share_indexes *= share_indexes < len(self._share_limits)
        is_in_rollout = thresholds < self._share_limits.take(share_indexes)  # once every ramp has ended
        step_keys = np.zeros(len(thresholds), np.uint16)
        if not (self._rollout and self._rollout.ramps):
            return ShareMatch(share_indexes, is_in_rollout, step_keys)
        groups = share_indexes.astype(np.uint64)
        for numbers in (*first_ranks, *(n * self._is_command.take(n) for n in set_numbers)):
            groups = (groups ^ groups >> np.uint64(32)) * _GROUP_MULTIPLIER + numbers.astype(np.uint64)
        order = groups.argsort(kind="stable")
        for rows in np.split(order, 1 + np.flatnonzero(np.diff(groups[order]))):
            if (group := int(groups[rows[0]])) not in self._schedules:
                labels = dict(self._sets.labels[n[rows[0]] - 1] for n in label_numbers if n[rows[0]])
                self._schedules[group] = self._compute_schedule(self._rollout, labels)
            first_key, limits = self._schedules[group]
            moved_rows = rows[(thresholds[rows] < limits[0]) != is_in_rollout[rows]]
            is_in_rollout[moved_rows] ^= True
            step_keys[moved_rows] = first_key + _count_unchanged_steps(limits, thresholds[moved_rows])
        return ShareMatch(share_indexes, is_in_rollout, step_keys)
