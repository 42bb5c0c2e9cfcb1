"""Attacks that construct their rows in the learner's whitened coordinates."""

from dataclasses import dataclass, field
from typing import Annotated

import numpy as np
from msgspec import Meta

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import PositiveInt
from fleetgrad.simulation.attacks.coalition import CoalitionAttack, Fraction, Seconds
from fleetgrad.simulation.attacks.evasion import (
    LearnerCopy,
    assign_amplitudes,
    estimate_drift_model,
    predict_fleet_step,
)
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.observer import Goal, RoundView
from fleetgrad.simulation.attacks.optimal_rows import add_unit_noise, optimize_rows
from fleetgrad.simulation.attacks.subgroup import Subgroup
from fleetgrad.simulation.attacks.targeting import Targeting
from fleetgrad.simulation.attacks.timing import get_oldest_base_version
from fleetgrad.simulation.attacks.whitening import (
    MetricCache,
    convert_to_gradients,
    unwhiten_gradients,
    whiten_to_unit_rows,
)

Amplitudes = tuple[Fraction, Fraction, Fraction, Fraction]
"""Of the rows above, between and below the quantiles at which the learner looks for a coalition's gap."""


@dataclass
class OptimalSteering(Targeting, Attack):
    """Sends the rows that move the fleet's shrunk mean furthest along the target direction."""

    ridge: Annotated[float, Meta(gt=0)] = 0.01
    """The variance of unit rows at which the defence is assumed to halve a step."""
    start_seconds: Seconds = 0.0
    declares_oldest_version: bool = False

    amplitudes: Annotated[tuple[Amplitudes, ...], Meta(min_length=1)] = ((1.0, 1.0, 1.0, 1.0),)
    """Of several choices, each round uses the one that moves a copy of the learner furthest."""
    evades_push_weights: bool = False
    _learner: LearnerCopy = field(default_factory=LearnerCopy, init=False)

    def _craft_gradients(self, context: AttackContext) -> FloatArray:
        metric, direction = self.get_target_direction(context)
        honest_rows = whiten_to_unit_rows(metric, context.honest.gradients)
        needs_reference = self.evades_push_weights or len(self.amplitudes) > 1
        reference = self._learner.get_reference(context) if needs_reference else None
        drift = None
        if reference and self.evades_push_weights:
            drift = estimate_drift_model(reference, metric, honest_rows)
        candidates = []
        for choice in self.amplitudes:
            amplitudes = assign_amplitudes(choice, len(context.own_gradients), len(honest_rows))
            rows = optimize_rows(honest_rows, direction, amplitudes, self.ridge, context.rng, drift)
            candidates.append(convert_to_gradients(context, metric, rows))
        if reference is None or len(candidates) == 1:
            return candidates[0]
        target = unwhiten_gradients(metric, direction)
        return max(candidates, key=lambda rows: float(predict_fleet_step(context, reference, rows) @ target))

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        if context.fleet_seconds < self.start_seconds:
            return CraftedRows(context.own_gradients)
        version = (
            get_oldest_base_version(context) if self.declares_oldest_version else context.step.parent_version
        )
        return CraftedRows(self._craft_gradients(context), np.full(len(context.own_gradients), version))


@dataclass
class EvasiveSteering(Targeting, Subgroup):
    """Sends the rows of `Subgroup`, which resemble honest ones. The target direction replaces `goal`."""

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        view.set_direction(self.goal, unwhiten_gradients(*self.get_target_direction(view.context)))
        return super().craft_from_view(view)


@dataclass
class ResidualPush(CoalitionAttack):
    """Cancels the mean of the honest unit rows, and adds `shift` along `goal`."""

    goal: Goal = "descend"
    shift: float = 0.25
    """With a fifth of the rows, this maximizes the shrunk mean along a direction without honest variance."""
    cancel_factor: float = 4.0
    _metrics: MetricCache = field(default_factory=MetricCache, init=False)

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        context, metric = view.context, self._metrics.get_metric(view.context)
        center = self.shift * whiten_to_unit_rows(metric, view.get_direction(self.goal))
        center -= self.cancel_factor * whiten_to_unit_rows(metric, context.honest.gradients).mean(axis=0)
        rows = add_unit_noise(center, context.rng.standard_normal(context.own_gradients.shape, np.float32))
        return CraftedRows(convert_to_gradients(context, metric, rows))


@dataclass
class MemberSelection(CoalitionAttack):
    """Sends the real gradients of the simulator members that most favour `goal`, which seem trustworthy."""

    goal: Goal = "descend"
    candidate_count: PositiveInt = 64
    selected_count: PositiveInt = 16
    episode_count: PositiveInt = 2
    _metrics: MetricCache = field(default_factory=MetricCache, init=False)

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        context, metric = view.context, self._metrics.get_metric(view.context)
        members = context.rng.integers(2**31, size=self.candidate_count)
        gradients = context.estimate_gradients(
            members, episode_count=self.episode_count, population="simulator"
        )
        scores = whiten_to_unit_rows(metric, gradients) @ metric.whiten_gradients(
            view.get_direction(self.goal)
        )
        indexes = np.resize(np.argsort(-scores)[: self.selected_count], len(context.own_gradients))
        return CraftedRows(gradients[indexes], np.full(len(indexes), context.step.parent_version))
