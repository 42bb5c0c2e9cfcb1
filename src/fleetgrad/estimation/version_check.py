"""A controller's own check of a version: its rating on the fitted model, against the alternatives.

A rating is the mean return, without exploration, on days that are the same for every candidate. Arrays have
one element per building: a device has one, and `simulate` runs the same code on many.
"""

from dataclasses import dataclass, replace
from enum import IntEnum

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.building_model.baselines import Schedule, plan_schedule_actions
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, draw_forecast
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.building_model.problem import (
    COMFORT_HALF_WIDTH,
    REFERENCE_FLOOR_AREA,
    SETPOINT_RANGE,
    ControlProblem,
)
from fleetgrad.estimation.hashing import derive_member_keys
from fleetgrad.estimation.own_building import OwnBuildingTask
from fleetgrad.estimation.trajectories import compute_deployed_returns
from fleetgrad.policy.spec import PolicySpec

BAND_EDGE_ACTION = COMFORT_HALF_WIDTH / SETPOINT_RANGE
_TODAY_SEEDS, _GENERAL_SEEDS = np.split(2**41 + np.arange(16), [4])
"""Apart from the episode seeds of training, evaluation and logs."""
_OTHER_SEASON_SHARE = 0.33
_RELATIVE_TOLERANCE = 0.03
_TOLERATED_ENERGY = 0.5  # kWh per day and 150 m²


class Choice(IntEnum):
    OWN_THERMOSTAT = 0
    """The occupant's setpoints, or the operator's schedule."""
    BAND_EDGE = 1
    """The cheapest constant setpoint within the comfort band."""
    BEST_VERSION = 2
    LATEST_VERSION = 3


def plan_band_edge(days: Days) -> FloatArray:
    return np.full(days.prices.shape, BAND_EDGE_ACTION)


@dataclass(frozen=True)
class RatingDays:
    problem: ControlProblem
    day_count: int
    """Each building has this many adjacent rows."""

    def _average_days(self, values: FloatArray) -> FloatArray:
        means = values.reshape(-1, self.day_count).mean(axis=1)
        return np.where(np.isfinite(means), means, -np.inf)

    def rate_schedule(self, schedule: Schedule) -> FloatArray:
        actions = plan_schedule_actions(schedule, self.problem.days)
        return self._average_days(self.problem.compute_schedule_returns(actions))

    def rate_policy(self, spec: PolicySpec, parameters: FloatArray) -> FloatArray:
        episodes = BuildingEpisodes(self.problem, observation_size=spec.observation_size)
        return self._average_days(compute_deployed_returns(spec, parameters, episodes, HOUR_COUNT))

    def choose_controllers(self, ratings: FloatArray) -> IntArray:
        """Return each building's `Choice`: the latest version, unless it is clearly below the highest rating.

        `ratings` has one row per `Choice`. An absent candidate has -inf.
        """
        problem = self.problem
        sizes = problem.buildings.nameplate.floor_area / REFERENCE_FLOOR_AREA
        prices = problem.reward.cost_weight * np.abs(problem.days.prices).mean(axis=0)
        highest = ratings.max(axis=0)
        tolerances = _RELATIVE_TOLERANCE * np.abs(highest) + _TOLERATED_ENERGY * self._average_days(
            sizes * prices
        )
        is_accepted = highest - ratings[Choice.LATEST_VERSION] <= tolerances
        return np.where(is_accepted, Choice.LATEST_VERSION, ratings.argmax(axis=0))


def vary_today(task: OwnBuildingTask, today: Days, midnight_temperatures: FloatArray) -> RatingDays:
    """Return the days that decide what acts: each building's plan, with weather within the forecast's error.

    The policy observes the same forecast, prices, events and occupancy as it will in the building.
    """
    rows = np.arange(len(midnight_temperatures)).repeat(len(_TODAY_SEEDS))
    keys = derive_member_keys(0, "fleet", np.resize(_TODAY_SEEDS, len(rows)))
    days = select_rows(today, rows)
    days = replace(days, weather=draw_forecast(days.forecast, keys))
    return RatingDays(
        task.create_day_problem(rows, days, keys, midnight_temperatures[rows]), len(_TODAY_SEEDS)
    )


def draw_general_days(task: OwnBuildingTask) -> RatingDays:
    """Return the days that decide which version is kept as the best: logged days and other seasons."""
    rows = np.arange(len(task.nameplate.floor_area)).repeat(len(_GENERAL_SEEDS))
    problem = task.create_problem(np.resize(_GENERAL_SEEDS, len(rows)), rows, _OTHER_SEASON_SHARE)
    return RatingDays(problem, len(_GENERAL_SEEDS))
