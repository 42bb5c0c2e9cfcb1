"""The days of the learner's simulator, which vary more than those of the calendar."""

from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import OutdatedProgramme
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.estimation.building_model.days import (
    HOUR_COUNT,
    HOURS,
    Events,
    Weather,
    draw_events,
    draw_prices,
)
from fleetgrad.estimation.hashing import Keys, draw_uniform

_MAX_TEMPERATURE_SHIFT = 6.0  # K
_MAX_TEMPERATURE_TREND = 4.0  # K from noon to midnight
_MAX_EVENT_SHIFT = 2.4  # hours
_MAX_TARIFF_SHIFT = 12  # hours
_VARIATION_STREAM, _TARIFF_STREAM, _EVENT_STREAM = 12, 30, 31


def apply_outdated_programme(calendar: Calendar, programme: OutdatedProgramme) -> Calendar:
    day_indexes, events = np.arange(calendar.day_count), calendar.events
    has_events = day_indexes == day_indexes.clip(*programme.event_days)
    return replace(
        calendar,
        prices=np.array(programme.prices)[:, None].repeat(calendar.day_count, axis=1),
        events=events and events._replace(is_active=events.is_active & has_events),
    )


def mix_other_tariffs(prices: FloatArray, probabilities: FloatArray, member_keys: Keys) -> FloatArray:
    """Give some members a random time-of-use plan. Most peaks are in the afternoon, and a few at any hour."""
    if probabilities.max(initial=0) == 0:
        return prices
    chances, delays = draw_uniform(member_keys, 2, _TARIFF_STREAM)
    hours = (HOURS - np.rint(_MAX_TARIFF_SHIFT * delays**5)).astype(np.intp) % HOUR_COUNT
    other_prices = np.take_along_axis(draw_prices(member_keys, 0.0, 1.0), hours, axis=0)
    return np.where(np.abs(chances) < probabilities, other_prices, prices)


def mix_other_events(
    events: Events, probabilities: FloatArray, weather: Weather, episode_keys: Keys, has_heating: bool
) -> Events:
    """Give some days the random events that their weather makes likely. A cold day has two."""
    if probabilities.max(initial=0) == 0:
        return events
    is_replaced = np.abs(draw_uniform(episode_keys, 1, _EVENT_STREAM)[0]) < probabilities
    other_events = draw_events(weather, episode_keys, 1.0, has_heating)
    is_evening_event = np.roll(other_events.is_active & (HOURS < 12), 12, axis=0)
    other_events = other_events._replace(is_active=other_events.is_active | is_evening_event)
    return Events(*(np.where(is_replaced, *pair) for pair in zip(other_events, events, strict=True)))


def vary_days(weather: Weather, events: Events, episode_keys: Keys) -> tuple[Weather, Events]:
    """Shift each day's temperature and events. Most shifts are small, and a few give record days."""
    draws = draw_uniform(episode_keys, 3, _VARIATION_STREAM)
    levels, trends, delays = draws * np.abs(draws)
    shifts = _MAX_TEMPERATURE_SHIFT * levels + _MAX_TEMPERATURE_TREND * trends * (HOURS / 12 - 1)
    offsets = np.rint(_MAX_EVENT_SHIFT * delays)
    hours = (HOURS - offsets).astype(np.intp) % HOUR_COUNT
    return (
        weather._replace(temperature=weather.temperature + shifts),
        Events(np.take_along_axis(events.is_active, hours, axis=0), events.announcement_hour + offsets),
    )
