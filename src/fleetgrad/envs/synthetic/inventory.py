"""Restocking a shop. Actions, stock and demand are integers, so the task has no derivatives."""

import math
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import FixedLengthEpisodes, Rows, SyntheticTask
from fleetgrad.estimation.hashing import draw_uniform

_UNITS_PER_CRATE = 4
_MAX_STOCK = 40
_DELIVERY_COST = 0.3
# By group. The costs are per unit and day.
_MEAN_DEMANDS = np.array([2.0, 6.0, 4.0])
_HOLDING_COSTS = np.array([0.03, 0.03, 0.15])
_SHORTAGE_COSTS = np.array([0.4, 0.4, 0.6])
_WEEKLY_AMPLITUDE = 0.6


class InventoryEpisodes(FixedLengthEpisodes):
    """Three weeks. The action is the count of crates that arrive on the next day.

    Without ranges, the learner's simulator has no weekly cycle, and a fifth less demand than is observed.
    """

    horizon = 21

    def __init__(self, rows: Rows) -> None:
        self._mean_demand = _MEAN_DEMANDS[rows.group_indexes] * 1.4 ** draw_uniform(rows.member_keys, 1)[0]
        self._holding_cost = _HOLDING_COSTS[rows.group_indexes]
        self._shortage_cost = _SHORTAGE_COSTS[rows.group_indexes]
        draws = draw_uniform(rows.episode_keys, self.horizon + 1)
        angles = math.tau / 7 * (np.arange(self.horizon)[:, None] + rows.parameters.get("weekday_offset", 0))
        cycle = 1 + rows.parameters.get("weekly_amplitude", _WEEKLY_AMPLITUDE) * np.sin(angles)
        level = 0.8 if rows.is_distorted else cycle * rows.parameters.get("demand_ratio", 1)
        factors = level * (1 + 0.8 * draws[1:])
        self._demands = np.rint(self._mean_demand * factors)
        self._stock = np.rint(self._mean_demand * (2 + draws[0]))

    def list_features(self) -> list[FloatArray | float]:
        angle = self.step_index * math.tau / 7
        return [
            self._stock / 8 - 1,
            self._mean_demand / 2 - 2,
            15 * self._holding_cost - 1,
            math.sin(angle),
            math.cos(angle),
            2 * self.step_index / self.horizon - 1,
        ]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        balance = self._stock - self._demands[self.step_index]
        remaining, shortage = np.maximum(balance, 0), np.maximum(-balance, 0)
        self._stock = np.minimum(remaining + _UNITS_PER_CRATE * actions, _MAX_STOCK)
        costs: FloatArray = self._holding_cost * remaining + self._shortage_cost * shortage
        return -costs - _DELIVERY_COST * (actions > 0)


class InventoryTask(SyntheticTask):
    episodes_type = InventoryEpisodes
    group_names = ("low_demand", "high_demand", "perishable")
    fleet_shares = simulator_shares = (0.5, 0.35, 0.15)
    covering_ranges: ClassVar = {
        "demand_ratio": (0.7, 1.4),
        "weekly_amplitude": (0, 0.9),
        "weekday_offset": (0, 7),
    }
    simulator_limits: ClassVar = {"weekly_amplitude": (0, 1), "weekday_offset": (-7, 14)}
    observation_names = ("stock", "mean_demand", "holding_cost", "weekday_sine", "weekday_cosine", "day")
    action_size = 4
    action_kind = "discrete"
