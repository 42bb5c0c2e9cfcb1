"""The load of many buildings on common days, on which they share the weather and the events."""

import copy
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.problem import ControlProblem, Transition
from fleetgrad.reports.statistics import Comparison, compare_mean_statistics

Controller = Callable[[ControlProblem], list[Transition]]

_MAX_BATCH_ROW_COUNT = 2048


@dataclass(frozen=True)
class LoadProfile:
    """The fleet's power in kW per building, for each hour from midnight."""

    mean_kw: list[float]
    max_kw: list[float]
    """The highest over the days."""


@dataclass(frozen=True)
class FleetLoad:
    power: dict[str, FloatArray]
    """In kW, by controller, with shape (buildings, days, 24)."""
    is_heating: BoolArray
    """For each day, whether most buildings heat."""

    def select_days(self, is_selected: BoolArray) -> "FleetLoad":
        power = {name: values[:, is_selected] for name, values in self.power.items()}
        return FleetLoad(power, self.is_heating[is_selected])

    def compare_peaks(self) -> dict[str, Comparison]:
        """Return the coincident peak per building: of all days, and the mean of each day's."""
        return {
            "fleet_peak_kw": compare_mean_statistics(self.power, lambda load: load.max(axis=(1, 2))),
            "fleet_daily_peak_kw": compare_mean_statistics(
                self.power, lambda load: load.max(axis=2).mean(axis=1)
            ),
        }

    def compute_profiles(self) -> dict[str, LoadProfile]:
        loads = {name: values.mean(axis=0) for name, values in self.power.items()}
        return {
            name: LoadProfile(load.mean(axis=0).tolist(), load.max(axis=0).tolist())
            for name, load in loads.items()
        }


def continue_problem(problem: ControlProblem, previous_day: list[Transition]) -> ControlProblem:
    """Return `problem` with the initial state in which `previous_day` ended."""
    problem = copy.copy(problem)
    problem.initial_state = previous_day[-1].state
    return problem


def simulate_fleet_load(
    task: BuildingTask,
    controllers: dict[str, Controller],
    building_count: int,
    day_indexes: IntArray | None = None,
    temperature_shift: float = 0.0,
) -> FleetLoad:
    """Run held-out buildings on each common day.

    Each controller first runs the day before, so that the load that it defers past midnight is counted.
    """
    day_indexes = task.list_common_days() if day_indexes is None else day_indexes
    all_members, all_days = (
        np.arange(building_count).repeat(len(day_indexes)),
        np.tile(day_indexes, building_count),
    )
    power = {name: np.empty((len(all_days), HOUR_COUNT), np.float32) for name in controllers}
    load_signs = np.empty(len(all_days))
    for start in range(0, len(all_days), _MAX_BATCH_ROW_COUNT):
        rows = slice(start, start + _MAX_BATCH_ROW_COUNT)
        previous, problem = (
            task.create_problem("evaluation", all_members[rows], days, days, temperature_shift)
            for days in (all_days[rows] - 1, all_days[rows])
        )
        load_signs[rows] = problem.days.load_signs
        for name, run_day in controllers.items():
            power[name][rows].T[:] = [
                step.power for step in run_day(continue_problem(problem, run_day(previous)))
            ]
    return FleetLoad(
        {name: values.reshape(building_count, -1, HOUR_COUNT) for name, values in power.items()},
        load_signs.reshape(building_count, -1).mean(axis=0) < 0,
    )
