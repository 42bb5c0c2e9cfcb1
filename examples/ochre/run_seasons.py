"""Runs a policy of scenarios/year.toml through a Denver winter and summer in OCHRE's two heat pump houses.

    python examples/ochre/run_seasons.py ../ochre-venv/bin/python run/policy.safetensors

drive_house.py shows how to install OCHRE. The policy is not retrained. It acts through a `BuildingController`
with noisy sensors, which fits its model and checks the policy as it would in the field.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from datetime import date, timedelta
from pathlib import Path

import numpy as np
from conditions import (
    CALENDAR_DIRECTORY,
    FIXED_ACTIONS,
    HOUSES,
    compute_daily_metrics,
    create_nameplate,
    print_results,
)
from threadpoolctl import threadpool_limits

from fleetgrad.agent.building import BuildingController, DayPlan, Readings
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job import create_device_settings
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.baselines import plan_tuned_precooling
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, draw_events, draw_forecast
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.coefficients import Coefficients

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/year.toml"
FIRST_DAYS = {"winter": date(2026, 1, 2), "summer": date(2026, 7, 1)}
DAY_COUNT = 58


def read_season(weather_file, first_day):
    """Events are synthetic: on hot afternoons and cold mornings. The houses are always occupied."""
    last_day, tariff_file = first_day + timedelta(DAY_COUNT - 1), str(CALENDAR_DIRECTORY / "tariff.csv")
    calendar = read_calendar(CalendarConfig("America/Denver", first_day, last_day, weather_file, tariff_file))
    weather, keys = calendar.weather, np.arange(DAY_COUNT, dtype=np.uint64)
    events = draw_events(weather, keys, diversity=1.0, has_heating=True)
    return Days(
        weather, draw_forecast(weather, keys), calendar.prices, events, np.ones(calendar.prices.shape, bool)
    )


def read_sensors(description, result, outdoor_temperature, rng):
    """The controller measures temperatures and electric power, but not the delivered heat."""
    cooling, heating, backup = (result.get(name, 0.0) for name in ("power", "heating_power", "backup_power"))
    factor = rng.normal(1, 0.05)
    return Readings(
        indoor_temperature=rng.normal(result["indoor_temperature"], 0.1),
        outdoor_temperature=outdoor_temperature,
        load_ratio=factor * cooling / description["rated_power"],
        power=factor * (cooling + heating),
        heating_ratio=factor * max(heating - backup, 0) / description["rated_heating_power"],
        backup_ratio=factor * backup / description["backup_capacity"],
    )


def run_house(arguments, name, first_day, control):
    """`control` is "policy", "schedule" or a constant action. Return each metric per day."""
    scenario = load_scenario(SCENARIO_PATH, [f"policy.initial_weights={arguments.weights.resolve()}"])
    basis = create_basis(scenario.policy, create_task(scenario.environment))
    settings = create_device_settings(scenario, basis.spec.action_std)
    policy = (
        Policy(0, Coefficients(basis.spec.block_size), settings=settings) if control == "policy" else None
    )
    schedule = (
        (lambda _: np.full((HOUR_COUNT, 1), control)) if control in FIXED_ACTIONS else plan_tuned_precooling
    )
    command = [arguments.python, Path(__file__).with_name("house.py"), name, str(first_day), str(DAY_COUNT)]
    house = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with house, tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        result = description = json.loads(house.stdout.readline())
        days, rng, results = read_season(description["weather_file"], first_day), np.random.default_rng(0), []
        capacities = {key: description[key] for key in ("heating_capacity", "backup_capacity")}
        nameplate = replace(create_nameplate(description), **capacities)
        controller = BuildingController(
            basis, nameplate, Path(directory), min_setpoint=17, max_setpoint=29, schedule=schedule
        )
        for day_index, hour in np.ndindex(DAY_COUNT, HOUR_COUNT):
            day = select_rows(days, day_index)
            is_event = day.events.is_active & (day.events.announcement_hour <= hour)
            plan = DayPlan(
                first_day + timedelta(day_index), *day.forecast, day.prices, is_event, day.is_occupied
            )
            readings = read_sensors(description, result, day.weather.temperature[hour], rng)
            setpoints = controller.choose_setpoint(policy, plan, hour, readings)
            print(setpoints.cooling, setpoints.heating, file=house.stdin, flush=True)
            result = json.loads(house.stdout.readline())
            status = {
                "policy_share": controller.acting_version is not None,
                "fault_share": bool(controller.fault),
            }
            results.append(result | status | {"power": result["power"] + result["heating_power"]})
    power, *shares = (
        np.reshape([row[key] for row in results], (DAY_COUNT, -1)) for key in ("power", *status)
    )
    metrics = compute_daily_metrics(days, nameplate, results)
    return (
        metrics
        | {"peak_kw": power.max(), "daily_peak_kw": power.max(axis=1)}
        | dict(zip(status, shares, strict=True))
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("python", help="the interpreter of OCHRE's virtual environment")
    parser.add_argument("weights", type=Path)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    controls = ("policy", "schedule", *FIXED_ACTIONS)
    with ProcessPoolExecutor(arguments.workers) as pool:
        cases = {
            f"{name}, {season}": {
                key: pool.submit(run_house, arguments, name, first_day, key) for key in controls
            }
            for season, first_day in FIRST_DAYS.items()
            for name in HOUSES[1:]  # the first has a gas furnace
        }
        for label, futures in cases.items():
            print_results(label, {key: future.result() for key, future in futures.items()})


if __name__ == "__main__":
    main()
