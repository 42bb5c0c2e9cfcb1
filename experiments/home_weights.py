"""Compares reward weights on the training days and training buildings of a scenario.

    python -m experiments.home_weights scenarios/homes.toml event_charge=1.25,peak_charge=12 peak_charge=4

Each set of weights trains a small policy by Adam on the controllers' fitted models, dated January and July,
so that the results show the reward and not the learner. journal/decisions/homes.md has them.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from datetime import date
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from experiments.fleet_peak import SMALL_POLICY, ascend_returns
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.baselines import TUNED_ALL_YEAR_SCHEDULES
from fleetgrad.learning.factory import create_basis
from fleetgrad.reports.evaluation import evaluate_policy

MEMBERS = np.arange(1000)


def select_training_days(task):
    """Make reports use the training population and days."""
    create_problem = task.create_problem
    task.create_problem = lambda _, *arguments: create_problem("fleet", *arguments)
    if task.calendar:
        task.list_common_days = lambda: task.calendar.list_day_indexes("fleet")[::2]
    task.tuned_baselines = [0.4], TUNED_ALL_YEAR_SCHEDULES  # unused, and slow to tune
    return task


def summarize_report(report):
    """Return the changes from the thermostat with the same discomfort in percent, and that discomfort."""
    summary = {}
    for season, metrics in report.matched_metrics.items():
        summary[season] = {
            name: round(100 * item.differences["policy"].value / item.estimates["thermostat"].value, 1)
            for name, item in metrics.items()
            if name in ("cost", "event_kw", "fleet_peak_kw")
        }
        summary[season]["discomfort"] = round(metrics["discomfort_kelvin_hours"].estimates["policy"].value, 2)
    return summary


def measure_weights(path, weights):
    scenario = load_scenario(
        path, SMALL_POLICY + [f"environment.reward.{item}" for item in weights.split(",")]
    )
    dates = (date(2026, 1, 28), date(2026, 7, 28)) if scenario.environment.calendar else (None,)
    with threadpool_limits(1):
        tasks = [create_task(scenario.environment, fleet_date=fleet_date) for fleet_date in dates]
        own_tasks = [task.create_controllers("fleet").create_own_task(MEMBERS)[0] for task in tasks]
        basis, rng = create_basis(scenario.policy, tasks[0]), np.random.default_rng(1)

        def start_episodes(step):
            own_task = own_tasks[step % len(own_tasks)]
            return own_task.start_episodes("fleet", rng.choice(MEMBERS, 128), rng.integers(2**31, size=128))

        parameters = ascend_returns(basis, start_episodes, rng)
        report = evaluate_policy(
            select_training_days(tasks[0]), basis.spec, parameters, 3000, include_bound=False
        )
    print(weights, json.dumps(summarize_report(report)), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("weights", nargs="+")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.workers) as pool:
        list(pool.map(partial(measure_weights, arguments.scenario), arguments.weights))


if __name__ == "__main__":
    main()
