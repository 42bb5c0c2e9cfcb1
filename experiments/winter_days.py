"""Screens a policy of scenarios/homes.toml on training homes and days, so that tuning sees no held-out day.

    python -m experiments.winter_days run/policy.safetensors environment.reward.peak_charge=12

It prints changes from the matched thermostat in percent. The season's peak is one hour, so it also prints
the fleet peaks of the coldest days. journal/decisions/winter.md has the results.
"""

import argparse
import json
from pathlib import Path

import numpy as np

from experiments.home_weights import select_training_days
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_basis
from fleetgrad.reports.buildings import ControllerTrace, compare_records
from fleetgrad.reports.evaluation import create_controllers
from fleetgrad.reports.fleet_load import simulate_fleet_load
from fleetgrad.reports.matched_thermostat import match_thermostat

INDEXES = np.arange(12_000)
COLD_DAY_COUNT, BUILDING_COUNT = 12, 500


def measure_changes(task, run_policy):
    problem = task.create_problem("fleet", INDEXES, INDEXES)
    policy = ControllerTrace(problem, run_policy(problem))
    controllers = {"policy": run_policy, "thermostat": match_thermostat(problem, policy)}
    records = {"policy": policy, "thermostat": ControllerTrace(problem, controllers["thermostat"](problem))}
    metrics = compare_records(problem, records, problem.days.is_heating)
    changes = {
        name: metrics[name].differences["policy"].value / metrics[name].estimates["thermostat"].value
        for name in ("cost", "event_kw")
    }
    days = task.calendar.list_day_indexes("fleet")
    days = days[np.argsort(task.calendar.weather.temperature.min(axis=0)[days])[:COLD_DAY_COUNT]]
    power = simulate_fleet_load(task, controllers, BUILDING_COUNT, days).power
    peaks, thermostat_peaks = (values.mean(axis=0, dtype=float).max(axis=1) for values in power.values())
    changes["mean_cold_day_peak"] = peaks.mean() / thermostat_peaks.mean() - 1
    changes["cold_day_peaks"] = peaks / thermostat_peaks - 1
    return {name: np.round(100 * values, 1).tolist() for name, values in changes.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("weights", type=Path)
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    overrides = [f"policy.initial_weights={arguments.weights.resolve()}", *arguments.overrides]
    scenario = load_scenario(Path("scenarios/homes.toml"), overrides)
    task = create_task(scenario.environment)
    basis = create_basis(scenario.policy, task)
    run_policy = create_controllers(task, basis.spec, basis.initial_parameters)["policy"]
    print(json.dumps(measure_changes(select_training_days(task), run_policy)))


if __name__ == "__main__":
    main()
