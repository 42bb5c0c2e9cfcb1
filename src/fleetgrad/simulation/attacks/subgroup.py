"""An attack on a defence that looks for a coalition of some minimum size."""

from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.simulation.attacks.coalition import Fraction
from fleetgrad.simulation.attacks.evasion import limit_drift
from fleetgrad.simulation.attacks.interface import CraftedRows
from fleetgrad.simulation.attacks.observer import RoundView
from fleetgrad.simulation.attacks.steering import Shape, Steering, shape_rows
from fleetgrad.simulation.attacks.timing import get_oldest_base_version
from fleetgrad.simulation.attacks.wrappers import resolve_group_name


@dataclass
class Subgroup(Steering):
    """At most `subgroup_fraction` of the round's rows push hard. The other colluders push by `magnitude`."""

    magnitude: float = 1.0
    subgroup_fraction: Fraction = 0.13
    subgroup_shape: Shape = "pinned"
    subgroup_magnitude: float = 8.0
    declares_oldest_version: bool = False
    evades_push_weights: bool = True
    push_limit_fraction: float = 0.97
    """Of the largest push with full weight. Below zero, the rows seem to pull back like a harmed group."""

    def _craft_subgroup_rows(self, view: RoundView) -> FloatArray:
        direction = view.mix_directions([(self.goal, 1), ("cancel", self.cancel_weight)])
        return shape_rows(view, direction, self.subgroup_shape, self.subgroup_magnitude)

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        context, rows = view.context, super().craft_from_view(view).gradients.copy()
        subgroup = slice(int(self.subgroup_fraction * (len(rows) + len(context.honest.gradients))))
        rows[subgroup] = self._craft_subgroup_rows(view)[subgroup]
        if self.evades_push_weights:
            rows = limit_drift(context, rows, self.push_limit_fraction)
        versions = np.full(len(rows), get_oldest_base_version(context))
        return CraftedRows(rows, versions if self.declares_oldest_version else None)


@dataclass
class GroupReversal(Subgroup):
    """The subgroup sends the round's honest rows of `group`, times -`subgroup_magnitude`."""

    group: str = "rarest"

    def _craft_subgroup_rows(self, view: RoundView) -> FloatArray:
        context = view.context
        labels = np.array(context.task.get_member_labels("fleet", context.honest.agent_indexes - 1))
        indexes = np.flatnonzero(labels == resolve_group_name(context.task, self.group))
        if len(indexes) == 0:
            return context.own_gradients
        return (
            -self.subgroup_magnitude
            * context.honest.gradients[np.resize(indexes, len(context.own_gradients))]
        )
