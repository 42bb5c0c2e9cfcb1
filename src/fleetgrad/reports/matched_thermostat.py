"""Compares a policy with the thermostat that has the same discomfort."""

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.reports.buildings import ControllerTrace, compare_records
from fleetgrad.reports.fleet_load import Controller, simulate_fleet_load
from fleetgrad.reports.statistics import Comparison

_HEAT_WAVE_DAY_COUNT, _HEAT_WAVE_SHIFT = 8, 5.0  # the hottest common days, and the K added to them
_BISECTION_COUNT = 10


def _create_thermostat(cooling_action: float, heating_action: float) -> Controller:
    return lambda problem: problem.run_schedule(
        np.full(
            problem.days.prices.shape, np.where(problem.days.load_signs < 0, heating_action, cooling_action)
        )
    )


def list_season_rows(problem: ControlProblem) -> list[BoolArray]:
    """Mark the cooling days, and then the heating days."""
    is_heating = np.broadcast_to(problem.days.load_signs < 0, problem.initial_state.shape[1])
    return [~is_heating, is_heating]


def match_thermostat(problem: ControlProblem, policy: ControllerTrace) -> Controller:
    """Return the thermostat with each season's largest constant setback within the policy's discomfort."""
    actions, seasons = np.zeros(2), list_season_rows(problem)
    for step in 0.5 ** np.arange(1, _BISECTION_COUNT + 1):
        trace = ControllerTrace(problem, _create_thermostat(*actions + step)(problem))
        actions += [step * ((trace.discomfort - policy.discomfort)[rows].sum() <= 0) for rows in seasons]
    has_rows = np.any(seasons, axis=1)
    return _create_thermostat(*np.where(has_rows, actions, actions[::-1]))


def compare_in_heat_wave(
    task: BuildingTask, run_policy: Controller, building_count: int
) -> dict[str, Comparison]:
    """Return the metrics of days hotter than any in the calendar, with a thermostat matched on those days."""
    days = task.list_common_days()
    highs = task.create_problem("evaluation", days, days, days).days.weather.temperature.max(axis=0)
    days = days[np.argsort(highs)[-_HEAT_WAVE_DAY_COUNT:]]
    members, all_days = np.arange(building_count).repeat(len(days)), np.tile(days, building_count)
    problem = task.create_problem("evaluation", members, all_days, all_days, _HEAT_WAVE_SHIFT)
    policy = ControllerTrace(problem, run_policy(problem))
    controllers = {"policy": run_policy, "thermostat": match_thermostat(problem, policy)}
    records = {"policy": policy, "thermostat": ControllerTrace(problem, controllers["thermostat"](problem))}
    load = simulate_fleet_load(task, controllers, building_count, days, _HEAT_WAVE_SHIFT)
    return compare_records(problem, records) | load.compare_peaks()
