"""What held-out buildings realize when each controller checks the versions on its own fitted model."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.estimation.building_model.baselines import Schedule
from fleetgrad.estimation.building_model.days import HOURS
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.version_check import (
    ActionLimits,
    Choice,
    Proposal,
    RatingDays,
    TodayCheck,
    create_action_limits,
    draw_general_days,
    plan_band_edge,
)
from fleetgrad.policy.spec import PolicySpec

_EPISODES_PER_CHECKED_BUILDING = 16


class Candidate(NamedTuple):
    """A version or a thermostat. Each array's last axis is the checked building."""

    actions: FloatArray
    """In the true building, by hour."""
    day_ratings: FloatArray
    """Before and after the announcement of the day's events."""
    general_ratings: FloatArray


class RatedVersion(NamedTuple):
    returns: FloatArray
    """Of every evaluation episode, in the true buildings."""
    candidate: Candidate
    follows_rollback: bool


class Realization(NamedTuple):
    mean_return: float
    standard_error: float
    latest_version_share: float


class DeviceChecks:
    """Runs the controller's check in the first `building_count` buildings of the evaluation.

    Without a `schedule`, an occupant's own thermostat holds the preferred temperature.
    """

    def __init__(
        self,
        task: BuildingTask,
        spec: PolicySpec,
        schedule: Schedule | None,
        episode_count: int,
        building_count: int | None = None,
    ) -> None:
        self._task, self._spec = task, spec
        self._own_schedule: Schedule = schedule or (lambda days: 0 * days.prices)
        self._indexes = np.arange(episode_count)
        self._sample = self._indexes[: building_count or -(-episode_count // _EPISODES_PER_CHECKED_BUILDING)]

    @cached_property
    def _problem(self) -> ControlProblem:
        return self._task.create_problem("evaluation", self._sample, self._sample)

    @cached_property
    def _checks(self) -> tuple[list[TodayCheck], RatingDays]:
        """Today before and after the announcement of its events, and the general days."""
        own_task, _ = self._task.create_controllers("evaluation").create_own_task(self._sample)
        days, temperatures = self._problem.days, self._problem.initial_state[0]
        no_events = days.events._replace(is_active=np.zeros_like(days.events.is_active))
        plans = (replace(days, events=no_events), days)
        return [TodayCheck(own_task, plan, temperatures) for plan in plans], draw_general_days(own_task)

    @cached_property
    def _is_announced(self) -> BoolArray:
        events = self._problem.days.events
        is_announced: BoolArray = (events.announcement_hour <= HOURS) & events.is_active.any(axis=0)
        return is_announced

    def _rate_today(self, propose: Callable[[RatingDays], Proposal], is_own: bool = False) -> Candidate:
        def adapt_proposal(check: TodayCheck, limits: ActionLimits) -> Proposal:
            if is_own:
                return check.continue_proposal(propose(check.days), limits)
            return check.refine_proposals([propose(check.days)], limits)[0]

        (before, after), is_announced = self._checks[0], self._is_announced
        early = adapt_proposal(before, create_action_limits(np.full(is_announced.shape, np.nan)))
        late = adapt_proposal(after, create_action_limits(np.where(is_announced, np.nan, early.actions)))
        actions = np.where(is_announced, late.actions, early.actions)
        return Candidate(
            actions, np.array([early.ratings, late.ratings]), np.full(len(self._sample), -np.inf)
        )

    def rate_version(self, parameters: FloatArray) -> Candidate:
        actions, day_ratings, _ = self._rate_today(lambda days: days.run_policy(self._spec, parameters))
        return Candidate(actions, day_ratings, self._checks[1].run_policy(self._spec, parameters).ratings)

    def compute_realizations(self, versions: Sequence[RatedVersion]) -> list[Realization]:
        """Return the outcome at each of the successive `versions`, which are all that the controllers see.

        A controller that changes its choice at an announcement takes the new candidate's remaining actions.
        """
        own = self._rate_today(lambda days: days.run_schedule(self._own_schedule), is_own=True)
        edge = self._rate_today(lambda days: days.run_schedule(plan_band_edge))
        best = absent = edge._replace(day_ratings=np.full_like(edge.day_ratings, -np.inf))
        all_days = self._task.create_problem("evaluation", self._indexes, self._indexes)
        references = [all_days.compute_schedule_returns(plan_band_edge(all_days.days))]
        realizations = []
        for returns, latest, follows_rollback in versions:
            candidates = (own, edge, best := absent if follows_rollback else best, latest)
            early_choices, late_choices = (
                check.days.choose_controllers(
                    np.array([candidate.day_ratings[index] for candidate in candidates])
                )
                for index, check in enumerate(self._checks[0])
            )
            choices = np.where(self._is_announced, late_choices, early_choices)
            actions = np.choose(choices, [candidate.actions for candidate in candidates])
            references.append(returns)
            estimate = _estimate_mean(self._problem.compute_schedule_returns(actions), references)
            realizations.append(Realization(*estimate, float((choices == Choice.LATEST_VERSION).mean())))
            is_better = latest.general_ratings > best.general_ratings
            best = Candidate(*(np.where(is_better, *pair) for pair in zip(latest, best, strict=True)))
        return realizations


def _estimate_mean(sample_returns: FloatArray, references: Sequence[FloatArray]) -> tuple[float, float]:
    """Return the mean of all episodes and its standard error. The closest reference is a control variate.

    The first reference is harmless. One with a lower mean may do harm that the sample lacks, and is not used.
    """
    count = len(sample_returns)
    harmless = [returns for returns in references if returns.mean() >= references[0].mean()]
    reference = min(harmless, key=lambda returns: float((sample_returns - returns[:count]).std()))
    differences = sample_returns - reference[:count]
    return float(reference.mean() + differences.mean()), float(differences.std()) / count**0.5
