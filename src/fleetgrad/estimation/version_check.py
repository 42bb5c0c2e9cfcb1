"""A controller's own check of a version: its rating on the fitted model, against the alternatives.

A rating is the mean return, without exploration, on days that are the same for every candidate.
"""

from enum import IntEnum

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.baselines import Schedule, plan_schedule_actions
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.trajectories import compute_deployed_returns
from fleetgrad.policy.spec import PolicySpec

CHECK_SEEDS = 2**41 + np.arange(16)
"""The episode seeds of a building's rows, apart from those of training, evaluation and logs."""
_TOLERANCE = 0.01
"""A version is clearly worse if it loses more than this share of the schedule's rating."""


class Choice(IntEnum):
    SCHEDULE = 0
    BEST_VERSION = 1
    LATEST_VERSION = 2


def _average_days(returns: FloatArray) -> FloatArray:
    ratings: FloatArray = returns.reshape(-1, len(CHECK_SEEDS)).mean(axis=1)
    return ratings


def rate_schedule(problem: ControlProblem, schedule: Schedule) -> FloatArray:
    """Return one rating per building."""
    return _average_days(problem.compute_schedule_returns(plan_schedule_actions(schedule, problem.days)))


def rate_policy(problem: ControlProblem, spec: PolicySpec, parameters: FloatArray) -> FloatArray:
    """Return one rating per building."""
    return _average_days(compute_deployed_returns(spec, parameters, BuildingEpisodes(problem), HOUR_COUNT))


def choose_controller(schedule_rating: float, best_rating: float, latest_rating: float) -> Choice:
    """Prefer the latest version unless it is clearly worse. Without a best version, its rating is -inf."""
    if latest_rating >= max(schedule_rating, best_rating) - _TOLERANCE * abs(schedule_rating):
        return Choice.LATEST_VERSION
    return Choice.BEST_VERSION if best_rating > schedule_rating else Choice.SCHEDULE
