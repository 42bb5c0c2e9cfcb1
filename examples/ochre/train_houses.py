"""Trains a policy for OCHRE's houses with the shipped controller and a live cluster, and tests it later on.

    python examples/ochre/train_houses.py ../ochre-venv/bin/python

drive_house.py shows how to install OCHRE. Each house has a `BuildingController` with noisy sensors. The
cluster trains after each of 14 June days, and then stops; the results are those of July and August. A
controller submits under several device names, as a street of such houses would.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from pathlib import Path

import numpy as np
from conditions import (
    FIRST_TEST_DAY,
    FIXED_ACTIONS,
    HOUSES,
    LAST_DAY,
    PREFERRED_TEMPERATURE,
    compute_daily_metrics,
    create_nameplate,
    print_results,
    read_days,
)
from threadpoolctl import threadpool_limits

from fleetgrad.agent.building import BuildingController, DayPlan, Readings
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.bench.controllers.fleet import SmallFleet, create_small_fleet_config
from fleetgrad.config.learning import LearningConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.estimation.building_model.baselines import (
    create_precooling_planner,
    plan_tuned_precooling,
    tune_precooling,
)
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE
from fleetgrad.policy.basis import BlockBasis

TRAINING_DAY_COUNT = 14
FIRST_DAY = FIRST_TEST_DAY - timedelta(days=TRAINING_DAY_COUNT)
DAY_COUNT = (LAST_DAY - FIRST_DAY).days + 1
DEVICES_PER_HOUSE = 12
ROUNDS_PER_DAY = 20  # a real day has 2,880
JOB = JobConfig(
    learning=LearningConfig(episodes_per_gradient=4),
    coordinator=create_small_fleet_config(round_seconds=1.5, min_window_rounds=1),
)
BYTE_BUDGET = 480 * 300_000  # slots are 480 times as frequent as in murrow.toml


class HouseProcess(subprocess.Popen):
    """Runs house.py in OCHRE's interpreter."""

    def __init__(self, python, name):
        command = [python, Path(__file__).with_name("house.py"), name, str(FIRST_DAY), str(DAY_COUNT)]
        super().__init__(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._description = json.loads(self.stdout.readline())
        self._rng, self._results = np.random.default_rng(0), []
        self.days = read_days(self._description["weather_file"], FIRST_DAY)
        self.nameplate = create_nameplate(self._description)

    def run_hour(self, setpoint):
        print(setpoint, file=self.stdin, flush=True)
        self._results.append(json.loads(self.stdout.readline()))

    def run_day(self, controller, policy):
        """The controller measures temperatures and electric power, but not the delivered cooling."""
        day_index = len(self._results) // HOUR_COUNT
        day = select_rows(self.days, day_index)
        for hour in range(HOUR_COUNT):
            is_event = day.events.is_active & (day.events.announcement_hour <= hour)
            plan = DayPlan(
                FIRST_DAY + timedelta(day_index), *day.forecast, day.prices, is_event, day.is_occupied
            )
            result = self._results[-1] if self._results else self._description
            power = result.get("power", 0.0) * self._rng.normal(1, 0.05)
            readings = Readings(
                indoor_temperature=self._rng.normal(result["indoor_temperature"], 0.1),
                outdoor_temperature=day.weather.temperature[hour],
                load_ratio=power / self._description["rated_power"],
                power=power,
            )
            self.run_hour(controller.choose_setpoint(policy, plan, hour, readings).cooling)

    def compute_test_metrics(self):
        metrics = compute_daily_metrics(self.days, self.nameplate, self._results)
        return {name: values[TRAINING_DAY_COUNT:] for name, values in metrics.items()}


def run_schedule(python, name, schedule):
    with HouseProcess(python, name) as house:
        actions = schedule(house.days) if callable(schedule) else np.full(house.days.prices.shape, schedule)
        for action in actions.T.ravel():
            house.run_hour(PREFERRED_TEMPERATURE + SETPOINT_RANGE * action)
        return house.compute_test_metrics()


def run_agent(identity, directory, basis, controller):
    """Submit gradients for a day's rounds, and return the latest policy."""
    options = {"byte_budget": BYTE_BUDGET, "compute_seconds": 0.5}
    with AgentRuntime(identity, directory / identity.name, basis, controller, **options) as runtime:
        time.sleep(ROUNDS_PER_DAY * JOB.coordinator.round_seconds)
        return runtime.policy


def train_policy(houses, directory):
    """Alternate between the houses and their agents. Return the controllers and the last policy."""
    with LocalCluster(directory / "cluster", JOB) as cluster:
        fleet, controllers, agents, policy = SmallFleet(cluster.layout.directory, directory), [], [], None
        fleet.client.set_rollout(1.0)
        for name, house in zip(HOUSES, houses, strict=True):
            identities = [fleet.enrol_identity(f"{name}-{index}") for index in range(DEVICES_PER_HOUSE)]
            basis = BlockBasis(identities[0].spec)
            controllers.append(
                BuildingController(basis, house.nameplate, directory / name, min_setpoint=19, max_setpoint=29)
            )
            agents += [(identity, directory, basis, controllers[-1]) for identity in identities]
        for day in range(TRAINING_DAY_COUNT):
            for house, controller in zip(houses, controllers, strict=True):
                house.run_day(controller, policy)
            with ThreadPoolExecutor(len(agents)) as pool:
                policy, *_ = pool.map(lambda agent: run_agent(*agent), agents)
            states = [(controller.fault.name, controller.acting_version) for controller in controllers]
            print(f"{day=} version={policy and policy.version} (fault, acting)={states}", file=sys.stderr)
        return controllers, policy


def run_baselines(python, name, controller):
    """The house's own schedule is tuned on its controller's last model and days."""
    tuned = tune_precooling(controller.task.create_problem(np.arange(512)))
    schedules = {
        "precooling": plan_tuned_precooling,
        "precooling tuned for the house": lambda days: create_precooling_planner(days)(tuned),
        **{action: action for action in FIXED_ACTIONS},
    }
    with ThreadPoolExecutor(4) as pool:
        results = pool.map(partial(run_schedule, python, name), schedules.values())
        return dict(zip(schedules, results, strict=True))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("python", help="the interpreter of OCHRE's virtual environment")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack, threadpool_limits(1):
        houses = [stack.enter_context(HouseProcess(arguments.python, name)) for name in HOUSES]
        controllers, policy = train_policy(houses, Path(directory))
        for name, house, controller in zip(HOUSES, houses, controllers, strict=True):
            for _ in range(TRAINING_DAY_COUNT, DAY_COUNT):
                house.run_day(controller, policy)
            baselines = run_baselines(arguments.python, name, controller)
            print_results(name, {"policy": house.compute_test_metrics(), **baselines})


if __name__ == "__main__":
    main()
