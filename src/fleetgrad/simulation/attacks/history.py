"""Attacks on a filter that averages each agent's gradients over time."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import PositiveInt
from fleetgrad.simulation.attacks.interface import AttackContext, CraftedRows
from fleetgrad.simulation.attacks.steering import Steering
from fleetgrad.simulation.attacks.timing import get_oldest_base_version


@dataclass
class TimeSlicing(Steering):
    """Each colluder attacks for `turn_rounds` in every `turn_count` turns. Their turns are staggered."""

    turn_count: PositiveInt = 2
    turn_rounds: PositiveInt = 24
    abstains_between_turns: bool = False
    """Otherwise they are honest. With more identities than the active share allows, they must abstain."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        phases = (context.round_index + context.own_agent_indexes) % (self.turn_count * self.turn_rounds)
        has_turn = phases < self.turn_rounds
        rows = np.where(has_turn[:, None], super().craft_rows(context).gradients, context.own_gradients)
        return CraftedRows(
            rows, submission_counts=has_turn.astype(int) if self.abstains_between_turns else None
        )


@dataclass
class Oscillation(Steering):
    """Reverses the push every `half_period_rounds`, so that it averages to zero for every colluder."""

    half_period_rounds: PositiveInt = 12

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        offsets = super().craft_rows(context).gradients - context.own_gradients
        sign = -1 if context.round_index // self.half_period_rounds % 2 else 1
        return CraftedRows(context.own_gradients + sign * offsets)


@dataclass
class Compensation(Steering):
    """Cancels each colluder's accumulated offset in one of every `period` submissions.

    The compensating gradient is an outlier, so the round's aggregate discounts it, but an average does not.
    """

    period: PositiveInt = 4
    declares_oldest_version: bool = False
    """For the compensating gradient only, which lowers its weight further."""
    _offsets: defaultdict[int, list[FloatArray]] = field(
        default_factory=lambda: defaultdict(list), init=False
    )
    _submission_counts: Counter[int] = field(default_factory=Counter, init=False)
    _block_index: int = field(default=0, init=False)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        if context.step.block_index != self._block_index:
            self._block_index = context.step.block_index
            self._offsets.clear()
        rows = super().craft_rows(context).gradients.copy()
        versions = np.full(len(rows), context.step.parent_version)
        for row_index, agent_index in enumerate(context.own_agent_indexes.tolist()):
            own_gradient = context.own_gradients[row_index]
            self._submission_counts[agent_index] += 1
            if (
                self._submission_counts[agent_index] + agent_index
            ) % self.period or agent_index not in self._offsets:
                self._offsets[agent_index].append(rows[row_index] - own_gradient)
                continue
            rows[row_index] = own_gradient - sum(self._offsets.pop(agent_index))
            if self.declares_oldest_version:
                versions[row_index] = get_oldest_base_version(context)
        return CraftedRows(rows, versions)
