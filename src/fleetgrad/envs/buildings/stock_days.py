"""The days of the learner's simulator, which vary more than those of the calendar."""

import numpy as np

from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Events, Weather
from fleetgrad.estimation.hashing import Keys, draw_uniform

_MAX_TEMPERATURE_SHIFT = 6.0  # K
_MAX_TEMPERATURE_TREND = 4.0  # K from noon to midnight
_MAX_EVENT_SHIFT = 2.4  # hours
_VARIATION_STREAM = 12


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
