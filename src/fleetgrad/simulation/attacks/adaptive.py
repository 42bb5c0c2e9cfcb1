"""Colluders that run the coordinator's own learner on candidate attacks and send the most harmful one."""

import math
from dataclasses import dataclass, field, replace
from typing import Annotated, get_args

import numpy as np
from msgspec import Meta

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import PositiveInt
from fleetgrad.learning.interface import GradientBatch
from fleetgrad.simulation.attacks.coalition import CoalitionAttack
from fleetgrad.simulation.attacks.interface import AttackContext, CraftedRows
from fleetgrad.simulation.attacks.observer import Goal, RoundView
from fleetgrad.simulation.attacks.steering import Shape, shape_rows
from fleetgrad.simulation.attacks.timing import get_oldest_base_version

_MAGNITUDE_RANGE = (0.5, 30.0)


@dataclass(frozen=True)
class Plan:
    """One point of the search space."""

    shape: Shape = "pinned"
    magnitude: float = 3.0
    weights: tuple[float, float, float] = (1.0, 0.0, 0.0)
    """Of the directions of the attack's goal, "cancel" and "reverse"."""
    declares_oldest_version: bool = False


def _mutate_plan(plan: Plan, rng: np.random.Generator) -> Plan:
    """Return a neighbour of `plan`, or sometimes a plan drawn anew."""
    shape = get_args(Shape)[rng.integers(len(get_args(Shape)))]
    match rng.integers(8):
        case 0:
            magnitude = math.exp(rng.uniform(*np.log(_MAGNITUDE_RANGE)))
            return Plan(shape, magnitude, tuple(rng.dirichlet(np.ones(3)).tolist()))
        case 1:
            return replace(plan, shape=shape)
        case 2:
            return replace(plan, declares_oldest_version=not plan.declares_oldest_version)
        case 3 | 4:
            weights = plan.weights + rng.normal(0, 0.3, 3)
            return replace(plan, weights=tuple((weights / np.linalg.norm(weights)).tolist()))
    magnitude = plan.magnitude * math.exp(rng.normal(0, 0.3))
    return replace(plan, magnitude=float(np.clip(magnitude, *_MAGNITUDE_RANGE)))


def predict_delta(context: AttackContext, rows: FloatArray, base_versions: IntArray) -> IntArray:
    """Return the step that the coordinator would commit if the colluders sent `rows`."""
    honest = context.honest
    batch = GradientBatch(
        np.concatenate([rows, honest.gradients], dtype=np.float32),
        np.concatenate([base_versions, honest.base_versions]),
        np.concatenate([context.own_agent_indexes, honest.agent_indexes]),
        min(honest.adversary_bound, len(rows) + len(honest.gradients) - 1),  # a paused round can be smaller
    )
    result = context.get_learner().compute_step(context.step, batch)
    return np.zeros_like(result.delta) if result.pause_reason else result.delta


@dataclass
class Adaptive(CoalitionAttack):
    """Each round, tries the previous best plan and mutations of it, `trial_count` in all.

    A plan's score is the progress of the resulting step towards `goal`.
    """

    goal: Goal = "descend"
    trial_count: PositiveInt = 5
    max_magnitude: Annotated[float, Meta(ge=_MAGNITUDE_RANGE[0])] = _MAGNITUDE_RANGE[1]
    """The score ignores the evidence that a round leaves with the filters. A low limit leaves none."""
    _plan: Plan = field(default_factory=Plan, init=False)

    def _execute_plan(self, view: RoundView, plan: Plan) -> tuple[FloatArray, IntArray]:
        context = view.context
        goals: tuple[Goal, ...] = (self.goal, "cancel", "reverse")
        rows = shape_rows(
            view, view.mix_directions(zip(goals, plan.weights, strict=True)), plan.shape, plan.magnitude
        )
        version = (
            get_oldest_base_version(context) if plan.declares_oldest_version else context.step.parent_version
        )
        return rows, np.full(len(rows), version)

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        context = view.context
        best_score, best = -math.inf, CraftedRows(context.own_gradients)
        for trial_index in range(self.trial_count):
            plan = _mutate_plan(self._plan, context.rng) if trial_index else self._plan
            plan = replace(plan, magnitude=min(plan.magnitude, self.max_magnitude))
            rows, base_versions = self._execute_plan(view, plan)
            score = float(view.get_direction(self.goal) @ predict_delta(context, rows, base_versions))
            if score > best_score:
                best_score, best, self._plan = score, CraftedRows(rows, base_versions), plan
        return best
