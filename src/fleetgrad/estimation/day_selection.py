"""Importance sampling of training days.

A cold day with an event costs tens of times as much as a mild one. Under uniform sampling, the normalization
of each gradient would scale down the few that contain such a day, and the policy would neglect those days.
"""

from collections.abc import Callable

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, SETPOINT_RANGE, ControlProblem
from fleetgrad.estimation.hashing import derive_member_keys, draw_uniform

_CANDIDATE_COUNT = 8
_UNIFORM_SHARE = 0.2


def select_costly_days(
    create_problem: Callable[[IntArray, IntArray], ControlProblem],
    member_indexes: IntArray,
    episode_seeds: IntArray,
) -> tuple[ControlProblem, FloatArray]:
    """Return one of several candidate days per row, and the factor that keeps its mean reward unbiased.

    Most of a candidate's probability is proportional to its cost under a thermostat.
    """
    seeds = _CANDIDATE_COUNT * np.asarray(episode_seeds, np.int64)[:, None] + np.arange(_CANDIDATE_COUNT)
    candidates = create_problem(np.repeat(member_indexes, _CANDIDATE_COUNT), seeds.ravel())
    actions = np.full(candidates.days.prices.shape, COMFORT_HALF_WIDTH / SETPOINT_RANGE)
    costs = np.abs(candidates.compute_schedule_returns(actions)).reshape(seeds.shape) + 1e-12
    weights = _UNIFORM_SHARE + (1 - _UNIFORM_SHARE) * costs / costs.mean(axis=1, keepdims=True)
    fractions = np.abs(draw_uniform(derive_member_keys(1, "fleet", episode_seeds), 1).T)
    choices = (weights.cumsum(axis=1)[:, :-1] < _CANDIDATE_COUNT * fractions).sum(axis=1)
    selected = np.arange(len(seeds)), choices
    return create_problem(member_indexes, seeds[selected]), 1 / weights[selected]
