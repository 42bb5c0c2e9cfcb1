"""An attack that concentrates its rows in a few rounds, by choosing which of its devices are active."""

from dataclasses import dataclass, field, replace
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta

from fleetgrad.simulation.attacks.interface import AttackContext, CraftedRows
from fleetgrad.simulation.attacks.optimal import OptimalSteering


@dataclass
class ChosenSlots(OptimalSteering):
    """Submits only in some rounds, so that its rows are still `fleet.adversary_fraction` of all rows."""

    includes_offline_devices: ClassVar[bool] = True

    row_ratio: Annotated[float, Meta(gt=0)] = 1.5
    """The adversarial rows of a chosen round per honest row, if that many adversaries have a slot in it."""
    _row_budget: float = field(default=0.0, init=False)
    _previous_agents: frozenset[int] = field(default=frozenset(), init=False)

    def _choose_row_count(self, context: AttackContext) -> int:
        honest_agents = frozenset(context.honest.agent_indexes.tolist())
        new_count = len(honest_agents - self._previous_agents)  # a paused round carries its rows over
        self._previous_agents = honest_agents
        fraction = context.scenario.fleet.adversary_fraction
        self._row_budget += new_count * fraction / (1 - fraction)
        row_count = min(round(self.row_ratio * new_count), len(context.own_gradients))
        if row_count > self._row_budget:
            return 0
        self._row_budget -= row_count
        return row_count

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        gradients, row_count = context.own_gradients.copy(), self._choose_row_count(context)
        if row_count:
            agent_indexes = context.own_agent_indexes[:row_count]
            selected = replace(context, own_gradients=gradients[:row_count], own_agent_indexes=agent_indexes)
            gradients[:row_count] = super().craft_rows(selected).gradients
        versions = np.full(len(gradients), context.step.parent_version)
        return CraftedRows(gradients, versions, (np.arange(len(gradients)) < row_count).astype(np.int64))
