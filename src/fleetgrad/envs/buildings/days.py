"""One day of weather, prices, events and occupancy per row. Hourly arrays have shape (24, rows)."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.envs.buildings.population import Buildings
from fleetgrad.envs.hashing import Keys, draw_uniform

HOUR_COUNT = 24
HOURS = np.arange(HOUR_COUNT, dtype=np.float64)[:, None]
TYPICAL_MIDNIGHT_OFFSET = 1.2  # K above the preferred temperature

# Streams of `draw_uniform`. Stream 0 of a member key is the building.
TARIFF_STREAM, WEATHER_STREAM, EVENT_STREAM, OCCUPANCY_STREAM, FORECAST_STREAM, STATE_STREAM = range(1, 7)
CALENDAR_STREAM, LOG_STREAM = 7, 8


class Weather(NamedTuple):
    temperature: FloatArray  # °C
    irradiance: FloatArray  # kW/m², global horizontal


class Events(NamedTuple):
    is_active: BoolArray
    announcement_hour: FloatArray  # shape (rows,): the controller learns of the day's events at this hour


@dataclass(frozen=True)
class Days:
    weather: Weather
    forecast: Weather
    prices: FloatArray  # currency units per kWh
    events: Events
    is_occupied: BoolArray


def _select_hours(start_hour: FloatArray, hour_count: FloatArray) -> BoolArray:
    """Mark `hour_count` hours from `start_hour`, both rounded, continuing past midnight at hour 0."""
    offsets = HOURS - np.rint(start_hour)
    selected: BoolArray = offsets + HOUR_COUNT * (offsets < 0) < np.rint(hour_count)
    return selected


def draw_weather(episode_keys: Keys, mismatch: float, diversity: float) -> Weather:
    """Draw a summer day: a daily cycle plus a random walk. The mismatched model is cooler and flatter."""
    draws = draw_uniform(episode_keys, 5 + 2 * HOUR_COUNT, WEATHER_STREAM) * diversity
    clearness = 0.7 + 0.3 * draws[0]
    mean = 27.5 - mismatch + (2.5 + 0.5 * mismatch) * (draws[1] + draws[2])
    amplitude = 2.5 - mismatch + 4.0 * clearness + 1.5 * draws[3]
    cycle = np.cos((HOURS - 15 - draws[4]) * (2 * np.pi / HOUR_COUNT))
    temperature = mean + amplitude * cycle + 0.35 * np.cumsum(draws[5:-HOUR_COUNT], axis=0)
    clear_sky = 0.95 * np.maximum(np.sin((HOURS - 5.5) * (np.pi / 14)), 0) ** 1.3
    cloud_factor = clearness + 0.6 * (1 - clearness) * draws[-HOUR_COUNT:]
    return Weather(temperature, clear_sky * cloud_factor)


def draw_forecast(weather: Weather, episode_keys: Keys) -> Weather:
    """Add a bias for the day and hourly noise: 1 K and 19% root-mean-square error."""
    draws = draw_uniform(episode_keys, 2 + 2 * HOUR_COUNT, FORECAST_STREAM)
    return Weather(
        weather.temperature + 1.5 * draws[0] + 0.8 * draws[2:-HOUR_COUNT],
        weather.irradiance * (1 + 0.25 * draws[1] + 0.2 * draws[-HOUR_COUNT:]),
    )


def draw_prices(member_keys: Keys, mismatch: float, diversity: float) -> FloatArray:
    """Draw each member's time-of-use plan: 4 to 6 afternoon hours at 1.2 to 4 times the base price.

    A third of the plans also discount the night, and a third the late morning, when solar output is high.
    """
    draws = draw_uniform(member_keys, 5, TARIFF_STREAM) * diversity
    is_peak = _select_hours(15.5 - 0.5 * mismatch + (2 + 0.5 * mismatch) * draws[0], 5 + 1.5 * draws[1])
    peak_ratio = (2.2 - 0.2 * mismatch) * 1.82 ** draws[2]
    is_discounted = _select_hours(np.where(draws[4] < 0, 0.0, 8.0), 6.0 * (np.abs(draws[4]) > 1 / 3))
    ratios = np.where(is_peak, peak_ratio, np.where(is_discounted, 0.6, 1.0))
    prices: FloatArray = (0.15 + 0.03 * draws[3]) * ratios
    return prices


def draw_events(weather: Weather, episode_keys: Keys, diversity: float) -> Events:
    """Draw at most one event of 2 to 4 hours, announced 3 to 12 hours ahead, more often on hot days."""
    draws = draw_uniform(episode_keys, 4, EVENT_STREAM) * diversity
    probability = np.clip(0.4 + 0.06 * (weather.temperature.max(axis=0) - 33.0), 0.1, 0.9)
    start_hour = np.rint(16 + 2.5 * draws[0])
    hour_count = (3 + 1.5 * draws[1]) * ((draws[2] + 1) / 2 < probability)
    return Events(_select_hours(start_hour, hour_count), start_hour - np.rint(7.5 + 5 * draws[3]))


def draw_occupancy(buildings: Buildings, episode_keys: Keys, diversity: float) -> BoolArray:
    """Shift each building's usual vacancy by up to an hour."""
    shift = draw_uniform(episode_keys, 1, OCCUPANCY_STREAM)[0] * diversity
    return ~_select_hours(buildings.vacancy_start_hour + shift, buildings.vacancy_hours)


def draw_initial_state(typical_temperature: FloatArray, episode_keys: Keys, diversity: float) -> FloatArray:
    """Draw the (interior, envelope) temperatures at midnight, with shape (2, rows)."""
    draws = draw_uniform(episode_keys, 2, STATE_STREAM) * diversity
    interior = typical_temperature + draws[0]
    return np.array([interior, interior + 0.3 + 0.5 * draws[1]])
