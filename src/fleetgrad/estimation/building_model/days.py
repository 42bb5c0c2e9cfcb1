"""One day of weather, prices, events and occupancy per row. Hourly arrays have shape (24, rows)."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.estimation.building_model.population import BuildingParameters, Buildings, Nameplate
from fleetgrad.estimation.hashing import Keys, draw_uniform

HOUR_COUNT = 24
HOURS = np.arange(HOUR_COUNT, dtype=np.float64)[:, None]
_SUMMER_MIDNIGHT_OFFSET, _ALL_YEAR_MIDNIGHT_OFFSET = 1.2, 1.8  # K from the preferred temperature
_TYPICAL_GAIN, _TYPICAL_APERTURE = 0.004, 0.025  # kW and m², per m² of floor

# Streams of `draw_uniform`. Stream 0 of a member key is the building.
TARIFF_STREAM, WEATHER_STREAM, EVENT_STREAM, OCCUPANCY_STREAM, FORECAST_STREAM, STATE_STREAM = range(1, 7)
CALENDAR_STREAM, LOG_STREAM, SEASON_STREAM = 7, 8, 9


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
    is_heating: BoolArray | None = None
    """The result of `select_heating_days`, with shape (rows,)."""

    @property
    def load_signs(self) -> FloatArray | float:
        """1 on a cooling day and -1 on a heating day, which mirrors actions and observed temperatures."""
        return 1.0 if self.is_heating is None else np.where(self.is_heating, -1.0, 1.0)


def select_heating_days(nameplate: Nameplate, forecast: Weather) -> BoolArray | None:
    """Mark the days whose mode is heating. None without heating."""
    return None if nameplate.heating_capacity is None else select_cold_days(nameplate, forecast)


def select_cold_days(nameplate: Nameplate, forecast: Weather) -> BoolArray:
    """Mark the days whose heat loss exceeds typical internal and solar gains."""
    difference = nameplate.preferred_temperature - forecast.temperature.mean(axis=0)
    gains = nameplate.floor_area * (_TYPICAL_GAIN + _TYPICAL_APERTURE * forecast.irradiance.mean(axis=0))
    is_heating: BoolArray = nameplate.estimated_heat_loss * difference > gains
    return is_heating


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


def draw_events(weather: Weather, episode_keys: Keys, diversity: float, has_heating: bool = False) -> Events:
    """Draw at most one event of 2 to 4 hours, announced 3 to 12 hours ahead, more often on hot days.

    With `has_heating`, cold days also have more events, and theirs are in the morning.
    """
    draws = draw_uniform(episode_keys, 4, EVENT_STREAM) * diversity
    severity, start_hour = weather.temperature.max(axis=0) - 33.0, np.rint(16 + 2.5 * draws[0])
    if has_heating:
        cold_severity = -2.0 - weather.temperature.min(axis=0)
        start_hour = np.where(cold_severity > severity, np.rint(6 + 1.5 * draws[0]), start_hour)
        severity = np.maximum(severity, cold_severity)
    probability = np.clip(0.4 + 0.06 * severity, 0.1, 0.9)
    hour_count = (3 + 1.5 * draws[1]) * ((draws[2] + 1) / 2 < probability)
    return Events(_select_hours(start_hour, hour_count), start_hour - np.rint(7.5 + 5 * draws[3]))


def _draw_seasonal_weather(temperature: FloatArray, draws: FloatArray) -> Weather:
    """Return a day with the shape of `temperature`, a mean from -10 to 30 °C, and that season's sun."""
    levels, swings, trends, clearness, day_lengths = draws
    mean = 10 + 20 * levels
    cycle = (temperature - temperature.mean(axis=0)) * (0.9 + 0.3 * swings + 0.3 * clearness)
    season = np.clip((mean - 12) / 16 + 0.4 * day_lengths, -1, 1)  # -1 in winter and 1 in summer
    elevation = np.cos(np.pi * np.clip((HOURS - 12) / (12 + 2.5 * season), -0.5, 0.5))
    return Weather(
        mean + cycle + 4 * trends * np.abs(trends) * (HOURS / 12 - 1),
        elevation**1.3 * (0.78 + 0.2 * season) * (0.65 + 0.35 * clearness),
    )


def draw_other_seasons(nameplate: Nameplate, days: Days, episode_keys: Keys, share: float) -> Days:
    """Give a `share` of the rows the weather and events of a random season.

    Cold days can have an event in the evening as well as in the morning.
    """
    draws = draw_uniform(episode_keys, 7, SEASON_STREAM)
    is_replaced = draws[0] < 2 * share - 1
    seasonal = _draw_seasonal_weather(days.weather.temperature, draws[1:6])
    weather = Weather(*(np.where(is_replaced, *pair) for pair in zip(seasonal, days.weather, strict=True)))
    forecast = draw_forecast(weather, episode_keys)
    first, second = (
        draw_events(weather, keys, diversity=1.0, has_heating=True) for keys in (episode_keys, ~episode_keys)
    )
    is_evening_event = np.roll(second.is_active & (HOURS < 12), 12, axis=0) & (draws[6] > 0)
    synthetic = first._replace(is_active=first.is_active | is_evening_event)
    events = Events(*(np.where(is_replaced, *pair) for pair in zip(synthetic, days.events, strict=True)))
    is_heating = select_heating_days(nameplate, forecast)
    return replace(days, weather=weather, forecast=forecast, events=events, is_heating=is_heating)


def draw_occupancy(buildings: Buildings, episode_keys: Keys, diversity: float) -> BoolArray:
    """Shift each building's usual vacancy by up to an hour."""
    shift = draw_uniform(episode_keys, 1, OCCUPANCY_STREAM)[0] * diversity
    return ~_select_hours(buildings.vacancy_start_hour + shift, buildings.vacancy_hours)


def draw_initial_state(
    buildings: BuildingParameters,
    days: Days,
    episode_keys: Keys,
    diversity: float,
    measured_temperatures: FloatArray | None = None,
) -> FloatArray:
    """Draw the (interior, envelope) temperatures at midnight, with shape (2, rows).

    The interior is near `measured_temperatures` where those are not NaN, and otherwise near a typical value.
    """
    draws = draw_uniform(episode_keys, 2, STATE_STREAM) * diversity
    offset = (
        _SUMMER_MIDNIGHT_OFFSET if days.is_heating is None else _ALL_YEAR_MIDNIGHT_OFFSET * days.load_signs
    )
    typical = buildings.nameplate.preferred_temperature + offset
    if measured_temperatures is not None:
        typical = np.where(np.isnan(measured_temperatures), typical, measured_temperatures)
    interior = typical + draws[0]
    envelope = interior + 0.3 + 0.5 * draws[1]
    if days.is_heating is not None:  # in the steady state of a cold night, the envelope is several K colder
        share = buildings.coupling_resistance / (
            buildings.coupling_resistance + buildings.envelope_resistance
        )
        envelope += share * (days.weather.temperature[0] - interior)
    return np.array([interior, envelope])
