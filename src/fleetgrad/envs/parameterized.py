"""Runs the simulator of any task with ranges on parameters that the caller chooses.

A task without `parameter_source` runs as a shallow copy, in which both ends of each range are the chosen
value. Its code need not accept values outside its ranges, so an exception there is no fault of the simulator.
"""

import contextlib
import enum
import inspect
from collections.abc import Mapping
from functools import partial
from typing import cast

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.joined_episodes import EpisodePart, join_episodes
from fleetgrad.envs.ranges import (
    ParameterSource,
    create_within_ranges,
    get_simulator_ranges,
    is_within_ranges,
)
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import EpisodeBatch, EpisodeSource, Population

_EpisodeArguments = tuple[Population, IntArray, IntArray]
_TRIAL_MEMBERS = np.array([0, 0, 1, 2, 2, 2, 1])
_TRIAL_ARGUMENTS: _EpisodeArguments = "simulator", _TRIAL_MEMBERS, np.arange(len(_TRIAL_MEMBERS))


class ParameterSupport(enum.Enum):
    """How a task accepts the parameters of its members."""

    NONE = enum.auto()
    SCALARS = enum.auto()
    """Ranges with equal ends. Each member needs a batch of its own."""
    ARRAYS = enum.auto()
    """Ranges whose ends are arrays with one value per row."""
    SOURCE = enum.auto()
    """The attribute `parameter_source`."""


class ParameterizedTask:
    def __init__(self, task: EpisodeSource, parameter_source: ParameterSource) -> None:
        self._task, self._parameter_source = task, parameter_source
        self._support = get_parameter_support(task)
        self.horizon, self.has_derivatives = task.horizon, getattr(task, "has_derivatives", False)

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> EpisodeBatch:
        arguments = population, member_indexes, episode_seeds
        if self._support is ParameterSupport.SOURCE:
            return _copy_task(self._task, parameter_source=self._parameter_source).start_episodes(*arguments)
        columns = self._parameter_source(member_indexes)
        start_members = partial(self._start_members, arguments, columns)
        if self._support is ParameterSupport.ARRAYS:
            with contextlib.suppress(Exception):  # `start_members` raises it again if it is a fault
                batch = _start_with_values(self._task, arguments, columns)
                return join_episodes(
                    [EpisodePart(batch, np.arange(len(member_indexes)), True)], start_members
                )
        return join_episodes(start_members())

    def _start_members(
        self, arguments: _EpisodeArguments, columns: dict[str, FloatArray]
    ) -> list[EpisodePart]:
        (population, member_indexes, episode_seeds), ranges = arguments, get_simulator_ranges(self._task)
        parts = []
        for rows in np.split(np.arange(len(member_indexes)), np.flatnonzero(np.diff(member_indexes)) + 1):
            values = {name: float(column[rows[0]]) for name, column in columns.items()}
            start = partial(
                _start_with_values, self._task, (population, member_indexes[rows], episode_seeds[rows])
            )
            batch = create_within_ranges(start, values, ranges)
            parts.append(EpisodePart(batch, rows, may_fail=not is_within_ranges(values, ranges)))
        return parts


def _start_with_values(
    task: EpisodeSource, arguments: _EpisodeArguments, values: Mapping[str, float | FloatArray]
) -> EpisodeBatch:
    ranges = {name: (value, value) for name, value in values.items()}
    return _copy_task(task, simulator_ranges=ranges).start_episodes(*arguments)


def _copy_task(task: EpisodeSource, **attributes: object) -> EpisodeSource:
    """Unlike `copy.copy` and `setattr`, this accepts frozen dataclasses and wrappers with `__getattr__`."""
    duplicate = object.__new__(type(task))
    vars(duplicate).update(vars(task) | attributes)
    return duplicate


def get_parameter_support(task: object) -> ParameterSupport:
    """The first call for a task without `parameter_source` runs a few episodes, and caches the result."""
    ranges = inspect.getattr_static(task, "simulator_ranges", None)
    if not (ranges and isinstance(ranges, Mapping) and hasattr(task, "__dict__")):
        return ParameterSupport.NONE  # a copy cannot replace a property
    if hasattr(type(task), "parameter_source"):
        return ParameterSupport.SOURCE
    if "_parameter_support" not in vars(task):
        with np.errstate(all="ignore"):
            vars(task)["_parameter_support"] = _measure_parameter_support(cast(Task, task))
    return cast(ParameterSupport, vars(task)["_parameter_support"])


def _measure_parameter_support(task: Task) -> ParameterSupport:
    """Arrays are supported if they give each row the same episode as its member's scalars."""
    rng, member_count = np.random.default_rng(0), _TRIAL_MEMBERS.max() + 1
    columns = {
        name: rng.uniform(*bounds, member_count) for name, bounds in get_simulator_ranges(task).items()
    }
    scalar_records = []
    try:
        for member in range(member_count):
            values = {name: float(column[member]) for name, column in columns.items()}
            scalar_records.append(_record_episodes(task, _start_with_values(task, _TRIAL_ARGUMENTS, values)))
        expected = np.array(scalar_records)[_TRIAL_MEMBERS, np.arange(len(_TRIAL_MEMBERS))]
    except Exception:  # a task's code can raise anything
        _record_episodes(
            task, task.start_episodes(*_TRIAL_ARGUMENTS)
        )  # raises if the ranges are not the cause
        return ParameterSupport.NONE
    if not np.isfinite(expected).all(axis=1).any():
        return ParameterSupport.NONE
    with contextlib.suppress(Exception):
        arrays = {name: column[_TRIAL_MEMBERS] for name, column in columns.items()}
        actual = _record_episodes(task, _start_with_values(task, _TRIAL_ARGUMENTS, arrays))
        if np.allclose(actual, expected, rtol=1e-4, atol=1e-6, equal_nan=True):
            return ParameterSupport.ARRAYS
    return ParameterSupport.SCALARS


def _record_episodes(task: Task, batch: EpisodeBatch) -> FloatArray:
    """Return each row's observations and rewards under fixed random actions, and zeros after its end."""
    rng, row_count = np.random.default_rng(0), len(_TRIAL_MEMBERS)
    part = EpisodePart(batch, np.arange(row_count), may_fail=False)
    records: list[FloatArray] = []
    finished = np.zeros(row_count, bool)
    for _ in range(task.horizon):
        records.append(np.where(finished[:, None], 0, part.observations))
        rewards, finished = part.step(
            rng.integers(task.action_size, size=row_count)
            if task.action_kind == "discrete"
            else rng.uniform(-1, 1, (row_count, task.action_size))
        )
        records.append(rewards[:, None])
    return np.hstack(records)
