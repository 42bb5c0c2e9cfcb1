"""Runs every controller in every case."""

import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from fleetgrad.config.environment import RewardConfig
from fleetgrad.config.scenario import Scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import PrecoolingSchedule, tune_precooling
from fleetgrad.estimation.building_model.days import HOUR_COUNT

from .baselines import (
    THERMOSTAT_OFFSETS,
    get_thermostat_setpoints,
    run_band_edge,
    run_schedule,
    run_thermostat,
)
from .cluster import start_fleet
from .device import Device, run_controller
from .metrics import Metrics, compute_metrics, find_matching_offset
from .plant import Run
from .prediction import compute_squared_errors
from .report import CaseResult
from .study import Case

_TUNING_EPISODE_COUNT = 128


def run_tuned_thermostats(
    case: Case, measure_run: Callable[[Run], Metrics], policy_run: Run
) -> dict[str, Run]:
    """Run two thermostats whose offsets are chosen in hindsight, for this house and each period."""
    grid = [
        measure_run(run_thermostat(case, get_thermostat_setpoints(case, offset)))
        for offset in THERMOSTAT_OFFSETS
    ]
    returns, discomforts = (
        np.array([row[name] for row in grid]) for name in ("return", "discomfort_kelvin_hours")
    )
    targets = measure_run(policy_run)["discomfort_kelvin_hours"]
    best_offsets, matched_offsets = np.empty((2, case.season.day_count))
    for _, days in reversed(case.season.list_period_days()):
        best_offsets[: days.stop] = THERMOSTAT_OFFSETS[returns[:, days].mean(axis=1).argmax()]
        matched_offsets[: days.stop] = find_matching_offset(
            discomforts[:, days].mean(axis=1), targets[days].mean()
        )
    return {
        "best_thermostat": run_thermostat(case, get_thermostat_setpoints(case, best_offsets)),
        "matched_thermostat": run_thermostat(case, get_thermostat_setpoints(case, matched_offsets)),
    }


def evaluate_case(
    case: Case, device: Device, schedule: PrecoolingSchedule, version: int, reward: RewardConfig
) -> CaseResult:
    measure_run = partial(compute_metrics, case, reward, band_edge_run=run_band_edge(case))
    policy_run, log = run_controller(case, device, version, case.season.day_count)
    task = replace(log.tasks[HOUR_COUNT * case.season.training_day_count], reward=reward)
    house_schedule = tune_precooling(task.create_problem(np.arange(_TUNING_EPISODE_COUNT)))
    runs = {
        "own_thermostat": run_thermostat(case, case.house.own_setpoints),
        **run_tuned_thermostats(case, measure_run, policy_run),
        "schedule": run_schedule(case, schedule),
        "house_schedule": run_schedule(case, house_schedule),
        "policy": policy_run,
    }
    print(f"finished {case.name}", file=sys.stderr)
    metrics = {name: measure_run(run) for name, run in runs.items()}
    return CaseResult(case, metrics, log.faults, log.is_policy, compute_squared_errors(case, policy_run, log))


def choose_schedules(cases: list[Case], scenario: Scenario) -> dict[str, PrecoolingSchedule]:
    """Return each season's schedule: that of the study file, or else one tuned on the scenario's fleet."""
    task = create_task(scenario.environment)
    if not getattr(task, "has_heating", False):
        raise InputError("--scenario has no heating; expected a scenario such as scenarios/homes.toml")
    return {
        case.season_name: PrecoolingSchedule(**case.season.schedule)
        if case.season.schedule
        else task.tuned_baselines[1][case.season.is_heating]
        for case in cases
    }


def run_study(
    cases: list[Case], scenario: Scenario, training_version_count: int, pool: Executor
) -> list[CaseResult]:
    schedules = choose_schedules(cases, scenario)
    with tempfile.TemporaryDirectory() as directory, start_fleet(scenario.job, Path(directory)) as fleet:
        devices = [fleet.enrol_device(case.name) for case in cases]
        if training_version_count:
            futures = {
                case.name: pool.submit(
                    run_controller, case, device, fleet.get_version(), case.season.training_day_count
                )
                for case, device in zip(cases, devices, strict=True)
            }
            controllers = {name: future.result()[1].controller for name, future in futures.items()}
            fleet.train_policy(controllers, training_version_count)
        evaluate = partial(evaluate_case, version=fleet.get_version(), reward=scenario.environment.reward)
        return list(pool.map(evaluate, cases, devices, [schedules[case.season_name] for case in cases]))
