"""An attack on a defence that looks for a coalition of some minimum size."""

from dataclasses import dataclass, field

import numpy as np

from fleetgrad.simulation.attacks.coalition import Fraction
from fleetgrad.simulation.attacks.evasion import PushEvasion
from fleetgrad.simulation.attacks.interface import CraftedRows
from fleetgrad.simulation.attacks.observer import RoundView
from fleetgrad.simulation.attacks.steering import Steering, shape_rows
from fleetgrad.simulation.attacks.timing import get_oldest_base_version


@dataclass
class Subgroup(Steering):
    """At most `subgroup_fraction` of the round's rows push hard. The other colluders push by `magnitude`."""

    magnitude: float = 1.0
    subgroup_fraction: Fraction = 0.13
    subgroup_magnitude: float = 8.0
    declares_oldest_version: bool = False
    evades_push_weights: bool = True
    _evasion: PushEvasion = field(default_factory=PushEvasion, init=False)

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        context, rows = view.context, super().craft_from_view(view).gradients.copy()
        direction = view.mix_directions([(self.goal, 1), ("cancel", self.cancel_weight)])
        subgroup = slice(int(self.subgroup_fraction * (len(rows) + len(context.honest.gradients))))
        rows[subgroup] = shape_rows(view, direction, self.shape, self.subgroup_magnitude)[subgroup]
        if self.evades_push_weights:
            rows = self._evasion.limit_pushes(context, rows)
        versions = np.full(len(rows), get_oldest_base_version(context))
        return CraftedRows(rows, versions if self.declares_oldest_version else None)
