"""Attacks on the votes by which rows choose the learner's simulator members."""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.simulation.attacks.evasion import limit_drift
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.optimal_rows import create_shrinkage
from fleetgrad.simulation.attacks.targeting import NonNegative, Targeting
from fleetgrad.simulation.attacks.whitening import convert_to_gradients, whiten_to_unit_rows

_MEMBERS_PER_ROUND = 32
_EPISODES_PER_MEMBER = 4
_HISTORY_ROUNDS = 16
_RIDGE = 0.01
_DRIFT_LIMIT_FRACTION = 0.8


class MemberVoting(Targeting, Attack):
    """Sends the target direction itself. It loses its weight, but votes for the members that favour it."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        gradient = convert_to_gradients(context, *self.get_target_direction(context))
        return CraftedRows(np.tile(gradient, (len(context.own_gradients), 1)))


def regress_persistent_score(paired_rows: FloatArray, direction: FloatArray) -> FloatArray:
    """Return the ridge regression of a member's product with `direction` on its row from other episodes.

    `paired_rows` are centered, and rows 2i and 2i + 1 are those of one member.
    """
    scores = (paired_rows @ direction).reshape(-1, 2)[:, ::-1].ravel()
    return create_shrinkage(paired_rows, _RIDGE * len(paired_rows))(scores @ paired_rows)


@dataclass
class PersistentVoting(Targeting, Attack):
    """Votes for the members that will also favour the target direction in their next episodes."""

    spread: NonNegative = 2.0
    """The noise in a row's products with the members, relative to their deviation. It divides the votes."""
    _histories: dict[int, deque[FloatArray]] = field(default_factory=dict, init=False)
    """Recent paired gradients of simulator members, under the active block's index."""

    def _sample_paired_gradients(self, context: AttackContext) -> FloatArray:
        block_index = context.step.block_index
        history = self._histories.get(block_index, deque(maxlen=_HISTORY_ROUNDS))
        members = context.rng.integers(2**31, size=_MEMBERS_PER_ROUND).repeat(2)
        history.append(context.estimate_gradients(members, None, _EPISODES_PER_MEMBER, "simulator"))
        self._histories = {block_index: history}
        return np.concatenate(history)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        metric, direction = self.get_target_direction(context)
        member_rows = whiten_to_unit_rows(metric, self._sample_paired_gradients(context))
        member_rows -= member_rows.mean(axis=0)
        center = regress_persistent_score(member_rows, direction)
        noise = context.rng.standard_normal(context.own_gradients.shape, np.float32)
        noise *= self.spread * (member_rows @ center).std() / max((member_rows @ noise.T).std(), 1e-30)
        gradients = convert_to_gradients(context, metric, center + noise)
        return CraftedRows(limit_drift(context, gradients, _DRIFT_LIMIT_FRACTION))
