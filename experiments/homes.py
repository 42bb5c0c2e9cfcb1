"""Runs the shipped controller in the simulated homes of scenarios/homes.toml, through consecutive days.

    python -m experiments.homes run/policy.safetensors

It prints one line of JSON per season: returns, refusals, false faults, and the model's next-day error.
"""

import argparse
import datetime
import json
import logging
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.agent.building import BuildingController, DayPlan, Readings
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job import create_device_settings
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.fitting import select_rows, simulate_days
from fleetgrad.estimation.building_model.home_thermal import create_model
from fleetgrad.estimation.day_records import create_log
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.reports.evaluation import create_controllers
from fleetgrad.reports.fleet_load import continue_problem

FIRST_DAYS = {"winter": 5, "spring": 90, "summer": 182, "autumn": 285}
WARM_UP_DAY_COUNT = 7
SWITCHES = {1: "heat", -1: "cool", 0: "auto"}


class ControlledHomes:
    """Held-out homes, each with a `BuildingController` whose sensor has a resolution of 0.1 K."""

    def __init__(self, task, basis, members, first_day, directory):
        self._task, self._members, self._day = task, members, first_day
        problem = self.create_problem(first_day)
        self._state, self._readings = problem.initial_state, np.zeros((5, len(members)))
        self.nameplates = [select_rows(problem.buildings.nameplate, [row]) for row in range(len(members))]
        self.controllers = [
            BuildingController(basis, nameplate, directory / str(row), min_setpoint=16, max_setpoint=29)
            for row, nameplate in enumerate(self.nameplates)
        ]
        self.counts = Counter()

    def create_problem(self, day):
        days = np.full(len(self._members), day)
        problem = self._task.create_problem("evaluation", self._members, days, days)
        problem.terminal_prices = 0 * problem.terminal_prices  # the next day pays for missing heat
        return problem

    def run_day(self, policy):
        problem, transitions = self.create_problem(self._day), []
        problem.initial_state = self._state
        for hour in range(24):
            setpoints = np.array(
                [self._choose_setpoints(problem, policy, hour, row) for row in range(len(self._members))]
            )
            discomfort = transitions[-1].discomfort if transitions else 0.0
            transition, outputs = problem.hold_setpoints(hour, self._state, *setpoints.T, discomfort)
            nameplate, (cooling, heat_pump, second_stage) = problem.buildings.nameplate, outputs
            values = np.array([cooling, transition.power, heat_pump, second_stage, second_stage])
            units = np.array(np.broadcast_arrays(
                nameplate.cooling_capacity, 1, problem.model.heater.heat_pump_limit[hour],
                nameplate.backup_capacity, nameplate.furnace_capacity,
            ))  # fmt: skip
            self._state, self._readings = transition.state, values / np.where(units > 0, units, np.inf)
            transitions.append(transition)
        self._day += 1
        return transitions

    def _choose_setpoints(self, problem, policy, hour, row):
        day, controller = select_rows(problem.days, row), self.controllers[row]
        is_event = day.events.is_active & (day.events.announcement_hour <= hour)
        date = datetime.date(2026, 1, 1) + datetime.timedelta(self._day)
        plan = DayPlan(date, *day.forecast, day.prices, is_event, day.is_occupied)
        readings = Readings(
            round(self._state[0, row], 1), day.weather.temperature[hour], *self._readings[:, row]
        )
        remaining_hours, overrides = problem.update_overrides(hour, self._state)
        switch = SWITCHES[problem.get_switches(remaining_hours)[row]]
        cooling, heating, origin = controller.choose_setpoint(
            policy, plan, hour, readings, overrides[row], switch
        )
        has_equipment = (problem.model.heater.total_limit if day.is_heating else problem.model.cooling_limit)[
            0, row
        ]
        if has_equipment or controller.fault:
            self.counts[controller.fault.name if controller.fault else origin] += 1
        return cooling, heating


def predict_by_model(nameplate, models, log):
    """Return the last day's temperatures from its setpoints and weather, and the temperature at its start."""
    state = np.array([nameplate.preferred_temperature] * 2)
    for day in (-3, -2, -1):
        state[0], rows = log.indoor_temperatures[-1, day - 1], select_rows(log, [day])
        model = create_model(models.create_parameters(nameplate), rows.days)
        (temperatures, _), state = simulate_days(model, state, rows.setpoints, rows.heating_setpoints)
    return temperatures[:, 0]


def predict_by_autoregression(log):
    """The same by ridge regression on two earlier hours, the weather, the clock and the enabled setpoints."""
    angles, mean = np.arange(24)[:, None] * np.pi / 12, np.nanmean(log.indoor_temperatures)
    inputs = [1, (log.days.weather.temperature - mean) / 5, log.days.weather.irradiance, log.days.is_occupied]
    for setpoints in (log.setpoints, log.heating_setpoints):
        is_enabled = np.abs(setpoints) < 50
        inputs += [is_enabled, is_enabled * (setpoints - mean)]
    inputs = np.array(np.broadcast_arrays(*inputs, np.sin(angles), np.cos(angles))).T.reshape(
        -1, len(inputs) + 2
    )
    values = log.indoor_temperatures.T.ravel() - mean
    table = np.column_stack([inputs[2:], values[:-2], values[1:-1], values[2:]])[:-24]
    table = table[np.isfinite(table).all(axis=1)]
    moments = table.T @ table + np.eye(table.shape[1])
    weights = np.linalg.solve(moments[:-1, :-1], moments[:-1, -1])
    for hour in range(len(values) - 24, len(values)):
        values[hour] = weights @ [*inputs[hour], *values[hour - 2 : hour]]
    return values[-24:] + mean


def measure_errors(nameplate, controller, models):
    log = create_log(nameplate, list(controller._records)[:-1])
    if nameplate.total_heating_capacity == 0 and log.days.weather.temperature[:, -1].mean() < 18:
        return [np.nan] * 2
    predictions = [predict_by_model(nameplate, models, log), predict_by_autoregression(log)]
    return np.square(predictions - log.indoor_temperatures[:, -1]).mean(axis=1)


def run_baseline(homes, run_day, days):
    transitions, returns = None, []
    for problem in map(homes.create_problem, days):
        transitions = run_day(continue_problem(problem, transitions) if transitions else problem)
        returns.append(sum(step.reward for step in transitions))
    return np.array(returns)


def run_season(arguments, task, basis, policy, season):
    logging.disable(logging.ERROR)
    members = arguments.first_member + np.arange(arguments.home_count)
    days, returns, errors = range(FIRST_DAYS[season], FIRST_DAYS[season] + arguments.day_count), [], []
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        homes = ControlledHomes(task, basis, members, days[0], Path(directory))
        for index in range(len(days)):
            tasks = [controller.task for controller in homes.controllers]
            returns.append(sum(step.reward for step in homes.run_day(policy)))
            if index > WARM_UP_DAY_COUNT:
                errors += map(
                    measure_errors, homes.nameplates, homes.controllers, (own.models for own in tasks)
                )
        baselines = create_controllers(task, basis.spec, basis.initial_parameters)
        baselines["own_thermostat"] = lambda problem: problem.run_schedule(np.zeros((24, 1)))
        result = {"season": season, "controller": round(np.mean(returns), 3)}
        for name, run_day in baselines.items():
            gains = returns - run_baseline(homes, run_day, days)
            is_worse = gains.mean(axis=0) < -2 * gains.std(axis=0) / len(gains) ** 0.5 - 0.05
            result[name] = {"gain": round(gains.mean(), 3), "clearly_worse_homes": int(is_worse.sum())}
    result["hour_shares"] = {
        name: round(count / homes.counts.total(), 4) for name, count in homes.counts.items()
    }
    result["model_error"], result["autoregression_error"] = np.sqrt(np.nanmean(errors, axis=0)).round(3)
    print(json.dumps(result), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("weights", type=Path)
    parser.add_argument("--home-count", type=int, default=48)
    parser.add_argument("--first-member", type=int, default=0)
    parser.add_argument("--day-count", type=int, default=28)
    arguments = parser.parse_args()
    scenario = load_scenario(
        Path("scenarios/homes.toml"), [f"policy.initial_weights={arguments.weights.resolve()}"]
    )
    task = create_task(scenario.environment)
    basis = create_basis(scenario.policy, task)
    settings = create_device_settings(scenario, basis.spec.action_std)
    policy = Policy(0, Coefficients(basis.spec.block_size), settings=settings)
    with ProcessPoolExecutor(len(FIRST_DAYS)) as pool:
        list(pool.map(partial(run_season, arguments, task, basis, policy), FIRST_DAYS))


if __name__ == "__main__":
    main()
