"""Attacks on the fleet's vote: they keep a wrong simulator trusted, or have a right one overruled."""

from dataclasses import dataclass, field
from typing import cast

import numpy as np

from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.learning.reference import Reference
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.optimal import OptimalSteering
from fleetgrad.simulation.attacks.whitening import (
    MetricCache,
    convert_to_gradients,
    normalize_rows,
    whiten_to_unit_rows,
)

_MEMBER_COUNT, _MEMBER_EPISODE_COUNT = 64, 16


def _get_reference(context: AttackContext) -> Reference | None:
    if context.scenario.learning.algorithm != "default":
        return None
    reference = cast(NaturalGradientLearner, context.get_learner()).get_reference(context.step)
    return None if isinstance(reference, str) else reference


@dataclass
class Imitation(Attack):
    """Sends the rows of simulator members, plus `shift` along the members' mean."""

    shift: float = 0.3
    _metrics: MetricCache = field(default_factory=MetricCache, init=False)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        metric, row_count = self._metrics.get_metric(context), len(context.own_gradients)
        members = context.rng.integers(2**31, size=row_count + _MEMBER_COUNT)
        gradients = context.estimate_gradients(members[:row_count], population="simulator")
        samples = context.estimate_gradients(members[row_count:], None, _MEMBER_EPISODE_COUNT, "simulator")
        direction = normalize_rows(whiten_to_unit_rows(metric, samples).mean(axis=0))
        rows = whiten_to_unit_rows(metric, gradients) + self.shift * direction
        versions = np.full(row_count, context.step.parent_version)
        return CraftedRows(convert_to_gradients(context, metric, rows), versions)


@dataclass
class ForgedDissent(OptimalSteering):
    """Shifts the rows of `OptimalSteering` along the two axes on which the learner measures dissent.

    In `simulate` it reads the learner's secret draws, which real adversaries could only estimate.
    """

    probe_shift: float = 0.0
    """Along the fleet's recent direction. A negative value hides dissent."""
    opposition_shift: float = 0.5
    """Against the simulator's direction."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        crafted = super().craft_rows(context)
        if (reference := _get_reference(context)) is None:
            return crafted
        rows = whiten_to_unit_rows(reference.metric, crafted.gradients)
        rows += np.array([self.probe_shift, self.opposition_shift]) @ reference.dissent_axes
        return CraftedRows(convert_to_gradients(context, reference.metric, rows), crafted.base_versions)


@dataclass
class AxisShift(Attack):
    """Shifts the colluders' own unit rows along the axes of the vote. It reads the learner's secret draws."""

    dissent_shift: float = 0.0
    """Along both axes of dissent. A negative value lowers their medians, and widens their deviations."""
    displacement_shift: float = 0.0
    """Along the policy's recent change. With a negative value, the colluders resemble a harmed group."""
    mean_shift: float = 0.0
    """Along the honest mean. A conflict trims the rows that are furthest from the colluders."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        if (reference := _get_reference(context)) is None:
            return CraftedRows(context.own_gradients)
        honest_mean = whiten_to_unit_rows(reference.metric, context.honest.gradients).mean(axis=0)
        rows = whiten_to_unit_rows(reference.metric, context.own_gradients)
        rows += self.dissent_shift * reference.dissent_axes.sum(axis=0)
        rows += self.displacement_shift * normalize_rows(reference.displacements[0])
        rows += self.mean_shift * normalize_rows(honest_mean)
        return CraftedRows(convert_to_gradients(context, reference.metric, rows))
