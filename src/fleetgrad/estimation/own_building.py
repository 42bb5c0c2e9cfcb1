"""A controller's own task: its fitted model on variations of the days in its log.

A device has one building. `simulate` and `fleet` run the same code on many buildings at once.
"""

from dataclasses import dataclass, replace
from typing import ClassVar, NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.estimation.building_model import days
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.fitting import FittedModels, select_rows
from fleetgrad.estimation.building_model.home_problem import create_control_problem
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import ControlProblem, RewardWeights
from fleetgrad.estimation.day_selection import select_costly_days
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.hashing import Keys, derive_keys, derive_member_keys, draw_uniform

LOG_DAY_COUNT = 28
_SYNTHETIC_EVENT_DAY_COUNT = 14
"""A short log may have no event yet, so synthetic events have the weight of this many logged days."""
_OTHER_SEASON_SHARE = 0.6
"""Of the training days, with heating. The log has one season, and the fleet would forget the others."""


class Reward(NamedTuple):
    """The fields of `config.environment.RewardConfig`. The defaults are for a cluster that sends none."""

    cost_weight: float = 1.0
    event_charge: float = 0.75
    discomfort_weight: float = 0.15
    peak_charge: float = 0.0
    discomfort_limit: float | None = None


@dataclass(frozen=True)
class OwnBuildingTask:
    has_derivatives: ClassVar[bool] = True
    horizon: ClassVar[int] = days.HOUR_COUNT

    nameplate: Nameplate
    models: FittedModels
    logged_days: days.Days
    """Every building has the same number of days, in adjacent rows."""
    midnight_temperatures: FloatArray
    """Indoors, at the start of each logged day. NaN if unknown."""
    reward: RewardWeights
    observation_size: int | None = None

    def create_problem(
        self, episode_seeds: IntArray, building_indexes: IntArray | int = 0, other_season_share: float = 0.0
    ) -> ControlProblem:
        """Draw a logged day per seed. Vary its weather by a forecast error, its events and its start."""
        rows = np.broadcast_to(building_indexes, len(episode_seeds))
        keys = derive_member_keys(0, "fleet", episode_seeds)
        day_count = len(self.midnight_temperatures) // len(self.nameplate.floor_area)
        day_fractions, event_fractions = (draw_uniform(keys, 2, days.CALENDAR_STREAM) + 1) / 2
        day_indexes = rows * day_count + (day_fractions * day_count).astype(np.int64)
        logged = select_rows(self.logged_days, day_indexes)
        weather = days.draw_forecast(logged.weather, derive_keys(keys, episode_seeds))
        is_logged = event_fractions * (day_count + _SYNTHETIC_EVENT_DAY_COUNT) < day_count
        synthetic = days.draw_events(weather, keys, diversity=1.0, has_heating=logged.is_heating is not None)
        events = days.Events(
            np.where(is_logged, logged.events.is_active, synthetic.is_active),
            np.where(is_logged, logged.events.announcement_hour, synthetic.announcement_hour),
        )
        conditions = replace(
            logged, weather=weather, forecast=days.draw_forecast(weather, keys), events=events
        )
        temperatures = self.midnight_temperatures[day_indexes]
        if other_season_share and logged.is_heating is not None:
            conditions = days.draw_other_seasons(
                select_rows(self.nameplate, rows), conditions, keys, other_season_share
            )
            temperatures = np.where(conditions.is_heating == logged.is_heating, temperatures, np.nan)
        return self.create_day_problem(rows, conditions, keys, temperatures)

    def create_day_problem(
        self, building_indexes: IntArray, conditions: days.Days, keys: Keys, midnight_temperatures: FloatArray
    ) -> ControlProblem:
        nameplate = select_rows(self.nameplate, building_indexes)
        buildings = select_rows(self.models, building_indexes).create_parameters(nameplate)
        state = days.draw_initial_state(buildings, conditions, keys, 1.0, midnight_temperatures)
        return create_control_problem(buildings, conditions, state, self.reward)

    def estimate_season_peaks(self, is_heating: BoolArray | None) -> FloatArray:
        """Return each building's highest `estimate_thermostat_peaks` on the logged days of that mode."""
        building_count, logged = len(self.nameplate.floor_area), self.logged_days
        rows = np.arange(building_count).repeat(len(self.midnight_temperatures) // building_count)
        keys = derive_member_keys(0, "fleet", 0 * rows)
        peaks = self.create_day_problem(
            rows, logged, keys, self.midnight_temperatures
        ).estimate_thermostat_peaks()
        peaks = peaks * (logged.is_heating == select_rows(is_heating, rows))
        season_peaks: FloatArray = peaks.reshape(building_count, -1).max(axis=1)
        return season_peaks

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> BuildingEpisodes:
        def create_training_problem(building_indexes: IntArray, seeds: IntArray) -> ControlProblem:
            return self.create_problem(seeds, building_indexes, _OTHER_SEASON_SHARE)

        problem, reward_scales = select_costly_days(create_training_problem, member_indexes, episode_seeds)
        return BuildingEpisodes(problem, reward_scales, self.observation_size)
