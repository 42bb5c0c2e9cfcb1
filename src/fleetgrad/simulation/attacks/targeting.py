"""The whitened direction that harms chosen episodes."""

from dataclasses import dataclass, field
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.trajectories import run_episodes
from fleetgrad.learning.defence.influence import FleetGain
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.policy.heads import GaussianHead
from fleetgrad.policy.network import compute_parameter_gradient
from fleetgrad.simulation.attacks.coalition import Fraction
from fleetgrad.simulation.attacks.interface import AttackContext
from fleetgrad.simulation.attacks.observer import estimate_return_gradient, identify_round
from fleetgrad.simulation.attacks.optimal_rows import create_shrinkage
from fleetgrad.simulation.attacks.targets import (
    DayFilter,
    draw_candidates,
    filter_episodes,
    select_top_episodes,
)
from fleetgrad.simulation.attacks.whitening import MetricCache, normalize_rows, whiten_to_unit_rows
from fleetgrad.simulation.attacks.wrappers import get_building_problem, hide_derivatives, pool_episodes

NonNegative = Annotated[float, Meta(ge=0)]
Objective = Literal["descend", "descend_measured", "reverse", "event_load", "no_preparation", "discomfort"]
"""
descend:          lower the return of the target episodes, by the task's derivatives if it has any
descend_measured: the same from measured returns, because the derivatives of homes are those of a model
reverse:          oppose the honest mean
event_load:       more cooling or heating during events
no_preparation:   less cooling or heating between an event's announcement and its start
discomfort:       less cooling or heating in occupied hours
"""

_ACTION_EPISODE_COUNT = 96
_MEASURED_EPISODE_COUNT = 384
_TARGET_ACTION = 1.1
"""Beyond the action's range, where the pathwise gradient is zero, so that honest agents cannot undo it."""
_MAX_ACTION_ERROR = 0.5
_HISTORY_ROW_COUNT = 1000
_SIMULATOR_MEMBER_COUNT = 32
_DECOY_FRACTION = 0.02
_DECOY_RANKING = "estimated_heat_loss"


def _estimate_descent(context: AttackContext, population: Population, indexes: IntArray) -> FloatArray:
    return -estimate_return_gradient(context, 2, population, pool_episodes(context.task, indexes))


def _measure_descent(context: AttackContext, population: Population, indexes: IntArray) -> FloatArray:
    task = hide_derivatives(pool_episodes(context.task, indexes))
    return -context.estimate_gradients(np.arange(1), task, _MEASURED_EPISODE_COUNT, population).ravel()


def _estimate_action_gradient(
    context: AttackContext, population: Population, indexes: IntArray, objective: Objective
) -> FloatArray:
    """Return the gradient that saturates a building's action in the hours that `objective` selects."""
    spec, task = context.basis.spec, context.task
    batch = task.start_episodes(population, indexes, indexes)
    get_building_problem(batch)  # raises InputError on another task
    activations = run_episodes(
        spec, context.parameters, batch, task.horizon, context.rng
    ).list_active_activations()
    flags = dict(zip(task.observation_names, activations[0].T > 0, strict=True))
    sign, is_selected = {
        "event_load": (-1, flags["event"]),
        "no_preparation": (1, flags["remaining_event_hours"] & ~flags["event"]),
        "discomfort": (1, flags["occupied"]),
    }[objective]
    distances = _TARGET_ACTION - sign * GaussianHead.compute_means(activations[-1])
    errors = sign * np.clip(distances, 0, _MAX_ACTION_ERROR) * is_selected[:, None]
    gradient = compute_parameter_gradient(spec, context.parameters, activations, errors)
    return context.basis.project(gradient, context.step.block_index)


def _apply_damping(metric: Metric, gradient: FloatArray, damping: float) -> FloatArray:
    """Return the gradient whose product with a step equals that of `gradient` with the damped step."""
    damped = metric.fisher.copy()
    damped[np.diag_indices_from(damped)] += damping * damped.diagonal().mean()
    step = cho_solve(cho_factor(damped, check_finite=False), gradient, check_finite=False)
    return np.asarray(metric.fisher @ step + metric.ridge * step)


@dataclass
class _BlockEstimates:
    block_index: int
    recent_gradients: dict[Population, FloatArray] = field(default_factory=dict)
    """Newest first."""
    gradient_sums: dict[str, FloatArray] = field(default_factory=dict)

    def shrink_direction(
        self,
        metric: Metric,
        direction: FloatArray,
        population: Population,
        gradients: FloatArray,
        ridge: float,
    ) -> FloatArray:
        """Record `gradients`, and shrink `direction` where the population's second moment exceeds `ridge`."""
        history = np.concatenate([gradients, self.recent_gradients.get(population, gradients[:0])])
        history = self.recent_gradients[population] = history[:_HISTORY_ROW_COUNT]
        return create_shrinkage(whiten_to_unit_rows(metric, history), ridge * len(history))(direction)


@dataclass(kw_only=True)
class Targeting:
    """The options that choose target episodes and a harm, and the running estimate of its direction."""

    objectives: Annotated[tuple[Objective, ...], Meta(min_length=1)] = ("descend",)
    population: Population = "fleet"
    group: str = "all"
    """A member label, "rarest", "largest" or "all"."""
    days: DayFilter = "all"
    ranking: str = "random"
    """Also "cost", "day_cost" (the mean cost on a calendar day), or an observation of the first step."""
    top_fraction: Fraction = 1.0
    """The targets are this fraction of the candidates, those highest in `ranking`."""
    first_episode_count: Annotated[int, Meta(ge=0)] = 0
    """If positive, the candidates are the episodes from index 0, which a check without secret draws uses."""
    momentum: Fraction = 0.7
    projection_ridge: NonNegative = 0.0
    """If positive, avoids the directions in which recent honest rows have a second moment above this."""
    decoy_weight: NonNegative = 0.0
    """Of a second direction, which harms atypical simulator members to divert the learner's corrections."""
    damping: NonNegative = 0.0
    """If positive, assumes that the fleet's step has this damping, as a fraction of the mean eigenvalue."""
    simulator_ridge: NonNegative = 0.0
    """Like `projection_ridge`, for the rows of simulator members, which would repair the harm."""
    gain_exponent: Annotated[int, Meta(ge=0)] = 0
    """How often `FleetGain` scales the direction. With 1, the product with the learner's step is largest."""
    _metrics: MetricCache = field(default_factory=MetricCache, init=False)
    _target_indexes: IntArray | None = field(default=None, init=False)
    _decoy_indexes: IntArray | None = field(default=None, init=False)
    _estimates: _BlockEstimates | None = field(default=None, init=False)
    _last_direction: tuple[tuple[int, int], FloatArray] | None = field(default=None, init=False)

    def get_target_indexes(self, context: AttackContext) -> IntArray:
        if self._target_indexes is None:
            indexes = (
                np.arange(self.first_episode_count) if self.first_episode_count else draw_candidates(context)
            )
            indexes = filter_episodes(context, self.population, indexes, self.group, self.days)
            self._target_indexes = select_top_episodes(
                context, self.population, indexes, self.ranking, self.top_fraction
            )
        return self._target_indexes

    def get_target_direction(self, context: AttackContext) -> tuple[Metric, FloatArray]:
        """Return the metric, and the whitened unit vector whose ascent serves `objectives`.

        In `fleet`, a round has many calls. They share the first one's result.
        """
        metric = self._metrics.get_metric(context)
        if self._last_direction is None or self._last_direction[0] != identify_round(context):
            self._last_direction = identify_round(context), self._update_direction(context, metric)
        return metric, self._last_direction[1]

    def _estimate_gradient(self, context: AttackContext, objective: Objective) -> FloatArray:
        if objective == "reverse":
            return -np.asarray(context.honest.gradients.mean(axis=0))
        if objective == "descend":
            return _estimate_descent(context, self.population, self.get_target_indexes(context))
        if objective == "descend_measured":
            return _measure_descent(context, self.population, self.get_target_indexes(context))
        episode_count = _ACTION_EPISODE_COUNT // len(self.objectives)
        indexes = context.rng.choice(self.get_target_indexes(context), episode_count)
        return _estimate_action_gradient(context, self.population, indexes, objective)

    def _estimate_decoy_gradient(self, context: AttackContext) -> FloatArray:
        if self._decoy_indexes is None:
            ranking = _DECOY_RANKING if _DECOY_RANKING in context.task.observation_names else "cost"
            candidates = draw_candidates(context)
            self._decoy_indexes = select_top_episodes(
                context, "simulator", candidates, ranking, _DECOY_FRACTION
            )
        return _estimate_descent(context, "simulator", self._decoy_indexes)

    def _update_direction(self, context: AttackContext, metric: Metric) -> FloatArray:
        if self._estimates is None or self._estimates.block_index != context.step.block_index:
            self._estimates = _BlockEstimates(context.step.block_index)
        sums = self._estimates.gradient_sums

        def accumulate_gradient(name: str, gradient: FloatArray) -> FloatArray:
            total = sums[name] = self.momentum * sums.get(name, 0) + gradient
            return whiten_to_unit_rows(
                metric, _apply_damping(metric, total, self.damping) if self.damping else total
            )

        directions = [
            accumulate_gradient(name, self._estimate_gradient(context, name)) for name in self.objectives
        ]
        direction = normalize_rows(np.sum(directions, axis=0))
        if self.decoy_weight:
            direction += self.decoy_weight * accumulate_gradient(
                "decoy", self._estimate_decoy_gradient(context)
            )
        if self.projection_ridge:
            direction = self._estimates.shrink_direction(
                metric, direction, "fleet", context.honest.gradients, self.projection_ridge
            )
        if self.simulator_ridge:
            members = context.rng.integers(2**31, size=_SIMULATOR_MEMBER_COUNT)
            gradients = context.estimate_gradients(members, episode_count=2, population="simulator")
            direction = self._estimates.shrink_direction(
                metric, direction, "simulator", gradients, self.simulator_ridge
            )
        for _ in range(self.gain_exponent):
            direction = FleetGain(metric).scale_vector(direction)
        return normalize_rows(direction)
