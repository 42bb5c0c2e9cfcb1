"""An attack that points the filters at the honest agents who resist it."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from fleetgrad.config.learning import PositiveInt
from fleetgrad.simulation.attacks.interface import CraftedRows
from fleetgrad.simulation.attacks.observer import RoundView
from fleetgrad.simulation.attacks.steering import Steering, shape_rows


@dataclass
class Misdirection(Steering):
    """One in every `period` rows points away from `goal`, and is too long to enter the aggregate.

    A filter that learns from such rows suspects their direction, which is that of the honest buildings that
    the steering harms. Excluding those removes the restoring gradient, so they deviate further.
    """

    period: PositiveInt = 4
    counter_magnitude: float = 8.0
    """Of those rows, before they are multiplied by `counter_scale`."""
    counter_scale: float = 20.0
    takes_turns: bool = False
    """Every colluder sends them in turn, which also cancels its history. Otherwise a fixed group does."""
    _submission_counts: Counter[int] = field(default_factory=Counter, init=False)

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        agent_indexes = view.context.own_agent_indexes.tolist()
        if self.takes_turns:
            self._submission_counts.update(agent_indexes)
        is_counter = np.array([(i + self._submission_counts[i]) % self.period == 0 for i in agent_indexes])
        counter_rows = shape_rows(view, view.get_direction(self.goal), "pinned", -self.counter_magnitude)
        rows = super().craft_from_view(view).gradients
        return CraftedRows(np.where(is_counter[:, None], self.counter_scale * counter_rows, rows))
