"""An attack on `inventory.toml` whose rows are the real gradients of shops within the declared ranges.

journal/bugs/learning/recorded-2-inventory-margin.md has the results.

    python -m experiments.trusted_variants default scenarios/inventory.toml hours=1 \
        fleet.attack=experiments.inventory_impersonation:OppositeCycle
"""

from dataclasses import dataclass, field

import numpy as np

from fleetgrad.envs.synthetic.base import _RANGE_STREAM
from fleetgrad.estimation.hashing import draw_uniform
from fleetgrad.simulation.attacks.interface import Attack, CraftedRows

CANDIDATE_COUNT, MEMBER_COUNT = 200_000, 300


@dataclass
class OppositeCycle(Attack):
    """Impersonates shops of `group`, or of "all" groups, whose weekly cycle is shifted by half a week."""

    group: str = "perishable"
    demand_fraction: float = 1.0
    """The position of their `demand_ratio` within its range."""
    _member_indexes: np.ndarray | None = field(default=None, init=False)

    def find_members(self, task):
        group_indexes, keys = task._draw_members("simulator", np.arange(CANDIDATE_COUNT))
        fractions = (draw_uniform(keys, 3, _RANGE_STREAM).T + 1) / 2
        distances = np.linalg.norm(fractions - (self.demand_fraction, 1, 0.5), axis=1)
        if self.group != "all":
            distances[group_indexes != task.group_names.index(self.group)] = np.inf
        return np.argsort(distances)[:MEMBER_COUNT]

    def craft_rows(self, context):
        if self._member_indexes is None:
            self._member_indexes = self.find_members(context.task)
        members = context.rng.choice(self._member_indexes, len(context.own_gradients))
        gradients = context.estimate_gradients(members, population="simulator")
        return CraftedRows(gradients, np.full(len(members), context.step.parent_version))
