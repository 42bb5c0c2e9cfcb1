"""What held-out buildings realize when each controller checks the versions on its own fitted model."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.estimation.building_model.baselines import Schedule, plan_schedule_actions
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.version_check import (
    CHECK_SEEDS,
    Choice,
    choose_controller,
    rate_policy,
    rate_schedule,
)
from fleetgrad.policy.spec import PolicySpec


class RatedVersion(NamedTuple):
    returns: FloatArray
    """Of every evaluation episode, in the true buildings."""
    ratings: FloatArray
    """The result of `DeviceChecks.rate_version`."""
    follows_rollback: bool


class Realization(NamedTuple):
    mean_return: float
    standard_error: float
    latest_version_share: float


class DeviceChecks:
    """Runs the check in as many of the evaluation's buildings as cost one more evaluation."""

    def __init__(self, task: BuildingTask, spec: PolicySpec, schedule: Schedule, episode_count: int) -> None:
        self._task, self._spec, self._schedule = task, spec, schedule
        self._indexes = np.arange(episode_count)
        self._sample_size = -(-episode_count // len(CHECK_SEEDS))

    @cached_property
    def _problem(self) -> ControlProblem:
        members = np.arange(self._sample_size).repeat(len(CHECK_SEEDS))
        own_task, building_indexes = self._task.create_controllers("evaluation").create_own_task(members)
        return own_task.create_problem(np.tile(CHECK_SEEDS, self._sample_size), building_indexes)

    def rate_version(self, parameters: FloatArray) -> FloatArray:
        return rate_policy(self._problem, self._spec, parameters)

    def compute_realizations(self, versions: Sequence[RatedVersion]) -> list[Realization]:
        """Return the outcome at each of the successive `versions`, which are all that the controllers see.

        The return is the schedule's over all episodes, plus the sample's mean gain over the schedule.
        """
        problem = self._task.create_problem("evaluation", self._indexes, self._indexes)
        schedule_returns = problem.compute_schedule_returns(
            plan_schedule_actions(self._schedule, problem.days)
        )
        schedule_ratings = rate_schedule(self._problem, self._schedule)
        all_returns = np.array([schedule_returns, *(version.returns for version in versions)])
        sample = np.arange(self._sample_size)
        best_ratings, best_rows = np.full(len(sample), -np.inf), np.zeros_like(sample)
        realizations = []
        for row, version in enumerate(versions, 1):
            if version.follows_rollback:
                best_ratings[:] = -np.inf
            choices = np.array(list(map(choose_controller, schedule_ratings, best_ratings, version.ratings)))
            rows, is_latest = np.choose(choices, [0, best_rows, row]), choices == Choice.LATEST_VERSION
            returns = schedule_returns.mean() + all_returns[rows, sample] - schedule_returns[sample]
            standard_error = float(returns.std()) / len(sample) ** 0.5
            realizations.append(Realization(float(returns.mean()), standard_error, float(is_latest.mean())))
            is_best = is_latest & (version.ratings > best_ratings)
            best_ratings[is_best], best_rows[is_best] = version.ratings[is_best], row
        return realizations
