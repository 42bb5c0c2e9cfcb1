"""The houses, days and metrics of the OCHRE examples. It runs in either virtual environment."""

import json
from datetime import date
from pathlib import Path

import numpy as np

from fleetgrad.config.environment import CalendarConfig, RewardConfig
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, draw_forecast
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, REFERENCE_FLOOR_AREA

CALENDAR_DIRECTORY = Path(__file__).parents[1] / "own_calendar"
HOUSES = ("bldg0112631-up00", "bldg0112631-up11", "BEopt_example")  # every house that OCHRE ships
FIRST_TEST_DAY, LAST_DAY = date(2026, 7, 1), date(2026, 8, 31)
PREFERRED_TEMPERATURE = 23.5
FIXED_ACTIONS = (0.3, 0.35, 0.4, 0.425, 0.45, 0.5)  # the thermostat is the best of these, in hindsight


def read_days(weather_file, first_day):
    """Return one row per day from `first_day` to LAST_DAY. The houses are always occupied."""
    tariff_file, events_file = (str(CALENDAR_DIRECTORY / name) for name in ("tariff.csv", "events.csv"))
    calendar = read_calendar(
        CalendarConfig("America/Denver", first_day, LAST_DAY, weather_file, tariff_file, events_file)
    )
    forecast = draw_forecast(calendar.weather, np.arange(calendar.day_count, dtype=np.uint64))
    is_occupied = np.ones(calendar.prices.shape, bool)
    return Days(calendar.weather, forecast, calendar.prices, calendar.events, is_occupied)


def create_nameplate(description):
    """Floor area and capacity are the house's. The estimates are typical values: no fit to this house."""
    area = description["floor_area"]
    values = (PREFERRED_TEMPERATURE, 1.0, area, description["capacity"], 0.002 * area, 0.06 * area)
    return Nameplate(*(np.array([value]) for value in values))


def compute_daily_metrics(days, nameplate, hour_results):
    """Return each metric per day, from the results of `House.run_hour`."""
    reward, day_count = RewardConfig(), days.prices.shape[1]
    power, temperatures = (
        np.reshape([result[name] for result in hour_results], (day_count, HOUR_COUNT, -1)).T
        for name in ("power", "temperatures")
    )
    violations = np.maximum(np.abs(temperatures - PREFERRED_TEMPERATURE) - COMFORT_HALF_WIDTH, 0)
    cost = (power[0] * days.prices).sum(axis=0)
    event_energy = (power[0] * days.events.is_active).sum(axis=0)
    discomfort_price = reward.discomfort_weight * nameplate.floor_area / REFERENCE_FLOOR_AREA
    penalty = discomfort_price * (violations**2).mean(axis=0).sum(axis=0)
    return {
        "return": -(cost + reward.event_charge * event_energy + penalty),
        "cost": cost,
        "energy_kwh": power[0].sum(axis=0),
        "event_kwh": event_energy,
        "discomfort_kelvin_hours": violations.mean(axis=0).sum(axis=0),
    }


def print_results(house_name, results):
    """Print a line of JSON per controller. `results` has daily metrics by name, and by each fixed action."""
    best_action = max(FIXED_ACTIONS, key=lambda action: results[action]["return"].mean())
    names = {name: name for name in results if name not in FIXED_ACTIONS} | {best_action: "thermostat"}
    for key, name in names.items():
        gains = results[key]["return"] - results[best_action]["return"]
        row = {metric: values.mean() for metric, values in results[key].items()}
        row |= {"gain": gains.mean(), "gain_standard_error": gains.std(ddof=1) / len(gains) ** 0.5}
        rounded = {metric: round(float(value), 3) for metric, value in row.items()}
        print(json.dumps({"house": house_name, "controller": name, **rounded}), flush=True)
