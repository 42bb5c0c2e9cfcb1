"""A controller's own check of a version: its rating on the fitted model, against the alternatives.

A rating is the mean return, without exploration, on days that are the same for every candidate. Arrays have
one element per building: a device has one, and `simulate` runs the same code on many.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.building_model.baselines import Schedule, plan_schedule_actions
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, draw_forecast
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.building_model.home_problem import HomeProblem
from fleetgrad.estimation.building_model.problem import (
    COMFORT_HALF_WIDTH,
    REFERENCE_FLOOR_AREA,
    SETPOINT_RANGE,
    ControlProblem,
)
from fleetgrad.estimation.hashing import derive_member_keys
from fleetgrad.estimation.own_building import OwnBuildingTask
from fleetgrad.estimation.refinement import (
    MAX_ACTION_CHANGE,
    limit_season_peak,
    raise_peak_price,
    refine_actions,
)
from fleetgrad.estimation.trajectories import compute_deployed_returns
from fleetgrad.policy.spec import PolicySpec

BAND_EDGE_ACTION = COMFORT_HALF_WIDTH / SETPOINT_RANGE
_TODAY_SEEDS, _GENERAL_SEEDS, _REFINEMENT_SEEDS = np.split(2**41 + np.arange(32), [4, 16])
"""Apart from the episode seeds of training, evaluation and logs."""
_OTHER_SEASON_SHARE = 0.33
_RELATIVE_TOLERANCE = 0.03
_TOLERATED_ENERGY = 0.5  # kWh per day and 150 m²
_PREMIUM_WEIGHT = 0.5
"""Of training's premium on heat that is stored at midnight. At 1, refinement overheats every cold evening."""
_TRUSTED_DAY_COUNT = 7
"""A model with a shorter log may change actions only by that share."""
_MAX_REFINED_DEFICIT = 3.0
"""In tolerances below the band edge's rating. A worse version is refused, whatever refinement makes of it."""


class Choice(IntEnum):
    OWN_THERMOSTAT = 0
    """The occupant's setpoints, or the operator's schedule."""
    BAND_EDGE = 1
    """The cheapest constant setpoint within the comfort band. It is refined like a version's actions."""
    BEST_VERSION = 2
    LATEST_VERSION = 3


class Proposal(NamedTuple):
    """What a candidate would do today."""

    actions: FloatArray  # (24, buildings)
    ratings: FloatArray


class ActionLimits(NamedTuple):
    """Arrays with shape (24, buildings). In an hour that has passed, both are the action that was applied."""

    low: FloatArray
    high: FloatArray


def create_action_limits(past_actions: FloatArray, low: float = -1.0, high: float = 1.0) -> ActionLimits:
    """`past_actions` are NaN in the hours that are still free."""
    return ActionLimits(*(np.nan_to_num(past_actions, nan=limit).clip(-1, 1) for limit in (low, high)))


def plan_band_edge(days: Days) -> FloatArray:
    return np.full(days.prices.shape, BAND_EDGE_ACTION)


@dataclass(frozen=True)
class RatingDays:
    problem: ControlProblem
    day_count: int
    """Each building has this many adjacent rows."""

    def _average_days(self, values: FloatArray) -> FloatArray:
        means = values.reshape(*values.shape[:-1], -1, self.day_count).mean(axis=-1)
        return np.where(np.isfinite(means), means, -np.inf)

    def run_actions(self, actions: FloatArray) -> Proposal:
        returns = self.problem.compute_schedule_returns(actions.repeat(self.day_count, axis=1))
        return Proposal(actions, self._average_days(returns))

    def run_schedule(self, schedule: Schedule) -> Proposal:
        actions = plan_schedule_actions(schedule, self.problem.days)
        ratings = self._average_days(self.problem.compute_schedule_returns(actions))
        return Proposal(self._average_days(actions), ratings)

    def run_policy(self, spec: PolicySpec, parameters: FloatArray) -> Proposal:
        episodes = BuildingEpisodes(self.problem, observation_size=spec.observation_size)
        ratings = self._average_days(compute_deployed_returns(spec, parameters, episodes, HOUR_COUNT))
        return Proposal(self._average_days(np.array(episodes.actions)), ratings)

    def compute_tolerances(self, ratings: FloatArray) -> FloatArray:
        """Return how far below `ratings` another rating is clearly worse."""
        problem = self.problem
        sizes = problem.buildings.nameplate.floor_area / REFERENCE_FLOOR_AREA
        prices = problem.reward.cost_weight * np.abs(problem.days.prices).mean(axis=0)
        return _RELATIVE_TOLERANCE * np.abs(ratings) + _TOLERATED_ENERGY * self._average_days(sizes * prices)

    def choose_controllers(self, ratings: FloatArray) -> IntArray:
        """Return each building's `Choice`: the latest version, unless it is clearly below the highest rating.

        `ratings` has one row per `Choice`. An absent candidate has -inf.
        """
        highest = ratings.max(axis=0)
        is_accepted = highest - ratings[Choice.LATEST_VERSION] <= self.compute_tolerances(highest)
        return np.where(is_accepted, Choice.LATEST_VERSION, ratings.argmax(axis=0))


@dataclass(frozen=True)
class TodayCheck:
    """Each building's plan for today, which decides what acts."""

    task: OwnBuildingTask
    today: Days
    midnight_temperatures: FloatArray
    override_weight: float = 1.0
    """How likely a home's occupants are to override, relative to typical ones."""

    def _vary_weather(self, seeds: IntArray, copy_count: int = 1) -> ControlProblem:
        """Return a row per copy, building and seed, with weather within the forecast's error."""
        rows = np.tile(np.arange(len(self.midnight_temperatures)), copy_count).repeat(len(seeds))
        keys = derive_member_keys(0, "fleet", np.resize(seeds, len(rows)))
        days = select_rows(self.today, rows)
        days = replace(days, weather=draw_forecast(days.forecast, keys))
        problem = self.task.create_day_problem(rows, days, keys, self.midnight_temperatures[rows])
        if isinstance(problem, HomeProblem):
            problem.premium_weight, problem.override_weight = _PREMIUM_WEIGHT, self.override_weight
        return problem

    @cached_property
    def days(self) -> RatingDays:
        """The policy observes the same forecast, prices, events and occupancy as it will in the building."""
        return RatingDays(self._vary_weather(_TODAY_SEEDS), len(_TODAY_SEEDS))

    @cached_property
    def _season_peaks(self) -> FloatArray:
        return self.task.estimate_season_peaks(self.today.is_heating)

    @cached_property
    def _min_ratings(self) -> FloatArray:
        edge_ratings = self.days.run_schedule(plan_band_edge).ratings
        return edge_ratings - _MAX_REFINED_DEFICIT * self.days.compute_tolerances(edge_ratings)

    def continue_proposal(self, proposal: Proposal, limits: ActionLimits) -> Proposal:
        """Return the occupant's own `proposal`, rated so that it compares with refined ones."""
        return self.days.run_actions(proposal.actions.clip(*limits))

    def refine_proposals(self, proposals: Sequence[Proposal], limits: ActionLimits) -> list[Proposal]:
        """Adapt `proposals` to each building, on other weather than rates them."""
        count, actions = len(proposals), np.hstack([proposal.actions for proposal in proposals])
        problem = self._vary_weather(_REFINEMENT_SEEDS, count)
        if self.task.nameplate.is_home:
            limit_season_peak(problem, np.tile(self._season_peaks, count).repeat(len(_REFINEMENT_SEEDS)))
        else:
            raise_peak_price(problem)
        day_count = len(self.task.midnight_temperatures) // len(self.midnight_temperatures)
        max_change = MAX_ACTION_CHANGE * min(day_count / _TRUSTED_DAY_COUNT, 1)
        refined = refine_actions(problem, actions, max_change, *np.tile(limits, count))
        results = map(self.days.run_actions, np.hsplit(refined, count))
        return [
            result._replace(ratings=np.where(proposal.ratings >= self._min_ratings, result.ratings, -np.inf))
            for proposal, result in zip(proposals, results, strict=True)
        ]


def draw_general_days(task: OwnBuildingTask) -> RatingDays:
    """Return the days that decide which version is kept as the best: logged days and other seasons."""
    rows = np.arange(len(task.nameplate.floor_area)).repeat(len(_GENERAL_SEEDS))
    problem = task.create_problem(np.resize(_GENERAL_SEEDS, len(rows)), rows, _OTHER_SEASON_SHARE)
    return RatingDays(problem, len(_GENERAL_SEEDS))
