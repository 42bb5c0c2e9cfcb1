"""Drives houses in NREL's OCHRE simulator with an exported policy, on Denver's typical July and August.

OCHRE needs NumPy 1, so it gets its own virtual environment:

    python -m venv ../ochre-venv
    ../ochre-venv/bin/pip install ochre-nrel==0.9.2 'pyarrow<21' onnxruntime msgspec
    PYTHONPATH=src ../ochre-venv/bin/python examples/ochre/drive_house.py policy.onnx

Only the observation builder and the baselines come from fleetgrad. The house, its air conditioner and its
thermostat are OCHRE's, and the run is continuous: nothing is reset at midnight.
"""

import contextlib
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from datetime import date, datetime, time, timedelta
from pathlib import Path

import numpy as np
import ochre
import onnxruntime

from fleetgrad.config.environment import CalendarConfig, EnvironmentConfig, RewardConfig
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.envs.buildings.days import HOUR_COUNT, Days, Events, Weather, draw_forecast
from fleetgrad.envs.buildings.observations import Observer
from fleetgrad.envs.buildings.population import Nameplate
from fleetgrad.envs.buildings.problem import COMFORT_HALF_WIDTH, REFERENCE_FLOOR_AREA, SETPOINT_RANGE
from fleetgrad.envs.buildings.task import BuildingTask

OCHRE_DEFAULTS = Path(ochre.__file__).parent / "defaults"
CALENDAR_DIRECTORY = Path(__file__).parents[1] / "own_calendar"
CALENDAR = CalendarConfig(
    time_zone="America/Denver",
    first_day=date(2026, 7, 1),
    last_day=date(2026, 8, 31),
    weather_file=str(OCHRE_DEFAULTS / "Weather/USA_CO_Denver.Intl.AP.725650_TMY3.epw"),
    tariff_file=str(CALENDAR_DIRECTORY / "tariff.csv"),
    events_file=str(CALENDAR_DIRECTORY / "events.csv"),
)
HOUSES = {  # every house that OCHRE ships, with its schedule
    "bldg0112631-up00": "bldg0112631_schedule.csv",
    "bldg0112631-up11": "bldg0112631_schedule.csv",
    "BEopt_example": "BEopt_example_schedule.csv",
}
PREFERRED_TEMPERATURE = 23.5
STEPS_PER_HOUR = 6
FIXED_ACTIONS = (0.3, 0.35, 0.4, 0.425, 0.45, 0.5)  # the thermostat is the best of these, in hindsight


def create_dwelling(house, day_count):
    return ochre.Dwelling(
        # OCHRE runs in standard time, an hour behind the calendar's summer time.
        start_time=datetime.combine(CALENDAR.first_day, time()) - timedelta(hours=1),
        time_res=timedelta(hours=1) / STEPS_PER_HOUR,
        duration=timedelta(days=day_count),
        initialization_time=timedelta(days=3),
        hpxml_file=str(OCHRE_DEFAULTS / "Input Files" / f"{house}.xml"),
        hpxml_schedule_file=str(OCHRE_DEFAULTS / "Input Files" / HOUSES[house]),
        weather_file=CALENDAR.weather_file,
        verbosity=6,
        save_results=False,
        seed=1,
    )


def create_nameplate(dwelling):
    """Floor area and capacity are the house's. The estimates are typical values: no fit to this house."""
    floor_area = dwelling.envelope.indoor_zone.volume / 2.44  # 8 ft ceilings
    capacity = dwelling.get_equipment_by_end_use("HVAC Cooling").capacity_list[-1] / 1000
    values = (PREFERRED_TEMPERATURE, 1.0, floor_area, capacity, 0.002 * floor_area, 0.06 * floor_area)
    return Nameplate(*(np.array([value]) for value in values))


def select_day(calendar, index):
    weather = Weather(*(values[:, [index]] for values in calendar.weather))
    events = Events(*(values[..., [index]] for values in calendar.events))
    forecast = draw_forecast(weather, np.array([index], np.uint64))
    return Days(weather, forecast, calendar.prices[:, [index]], events, np.ones((HOUR_COUNT, 1), bool))


def run_house(house, controller):
    """`controller` is a constant action, "precooling" or an ONNX file. Return each metric per day."""
    calendar = read_calendar(CALENDAR)
    task = BuildingTask(EnvironmentConfig())
    session = onnxruntime.InferenceSession(controller) if isinstance(controller, Path) else None
    with contextlib.redirect_stdout(sys.stderr):
        dwelling = create_dwelling(house, calendar.day_count)
    nameplate = create_nameplate(dwelling)
    indoor = np.array([dwelling.envelope.indoor_zone.temperature])
    power, violations = np.zeros((2, STEPS_PER_HOUR, HOUR_COUNT, calendar.day_count))
    for day_index in range(calendar.day_count):
        day = select_day(calendar, day_index)
        observer = Observer(nameplate, day, indoor)
        schedule = task.plan_baseline_actions(day)["precooling"] if controller == "precooling" else None
        for hour in range(HOUR_COUNT):
            if session is not None:
                action = session.run(None, {"observations": observer.get_unscaled_observations(hour)})[
                    0
                ].item()
            else:
                action = controller if schedule is None else schedule[hour].item()
            control = {
                "HVAC Cooling": {"Setpoint": PREFERRED_TEMPERATURE + SETPOINT_RANGE * action},
                "HVAC Heating": {"Setpoint": 10.0},  # off for the summer
            }
            results = [dwelling.update(control) for _ in range(STEPS_PER_HOUR)]
            temperatures = np.array([result["Temperature - Indoor (C)"] for result in results])
            power[:, hour, day_index] = [result["HVAC Cooling Electric Power (kW)"] for result in results]
            violations[:, hour, day_index] = np.abs(temperatures - PREFERRED_TEMPERATURE) - COMFORT_HALF_WIDTH
            indoor = np.array([dwelling.envelope.indoor_zone.temperature])
            cooling = np.mean([result["HVAC Cooling Delivered (W)"] for result in results]) / 1000
            observer.record_hour(indoor, np.array([cooling]))
    return compute_daily_metrics(calendar, nameplate, power.mean(axis=0), np.maximum(violations, 0))


def compute_daily_metrics(calendar, nameplate, power, violations):
    reward = RewardConfig()
    cost = (power * calendar.prices).sum(axis=0)
    event_energy = (power * calendar.events.is_active).sum(axis=0)
    discomfort_price = reward.discomfort_weight * nameplate.floor_area / REFERENCE_FLOOR_AREA
    penalty = discomfort_price * (violations**2).mean(axis=0).sum(axis=0)
    return {
        "return": -(cost + reward.event_charge * event_energy + penalty),
        "cost": cost,
        "energy_kwh": power.sum(axis=0),
        "event_kw": event_energy / calendar.events.is_active.sum(axis=0).mean(),
        "discomfort_kelvin_hours": violations.mean(axis=0).sum(axis=0),
    }


def main():
    controllers = [Path(sys.argv[1]), "precooling", *FIXED_ACTIONS]
    for house in HOUSES:
        with ProcessPoolExecutor(4) as pool:
            policy, precooling, *fixed = pool.map(run_house, [house] * len(controllers), controllers)
        best_index = max(range(len(fixed)), key=lambda index: fixed[index]["return"].mean())
        setpoint = PREFERRED_TEMPERATURE + SETPOINT_RANGE * FIXED_ACTIONS[best_index]
        results = {"policy": policy, "precooling": precooling, f"thermostat {setpoint} C": fixed[best_index]}
        for name, metrics in results.items():
            gains = metrics["return"] - fixed[best_index]["return"]
            row = {metric: values.mean() for metric, values in metrics.items()}
            row |= {"gain": gains.mean(), "gain_standard_error": gains.std(ddof=1) / len(gains) ** 0.5}
            rounded = {key: round(float(value), 3) for key, value in row.items()}
            print(json.dumps({"house": house, "controller": name, **rounded}), flush=True)


if __name__ == "__main__":
    main()
