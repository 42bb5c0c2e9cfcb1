"""A water heater without a tank sensor. The simulator lacks the standing loss."""

import math

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import Rows
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.estimation.hashing import draw_uniform

_HOURLY_RETENTION = 0.78


class HeaterEpisodes(EffectEpisodes):
    horizon = 24

    def __init__(self, rows: Rows) -> None:
        hours = np.arange(self.horizon + 1)[:, None]
        member, day = draw_uniform(rows.member_keys, 2), draw_uniform(rows.episode_keys, 2)
        self._is_bakery = rows.group_indexes == 1
        peak = np.exp(-(((hours - np.where(self._is_bakery, 7, 19) - member[0]) / 2) ** 2))
        self._demands = 0.25 * (1 + 0.2 * member[1] + 0.2 * day[0]) * peak
        self._prices = np.where(hours[:, 0] < 7, 0.5, 1.0)
        self._heat, self._forecast = 0.15 + 0.1 * day[1], member[1] + day[0]

    def list_features(self) -> list[FloatArray | float]:
        angle = self.step_index * math.tau / self.horizon
        return [self._forecast, math.sin(angle), math.cos(angle), angle / math.pi - 1, 2.0 * self._is_bakery]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        power, demand = 0.15 * (actions[:, 0] + 1), self._demands[self.step_index]
        balance = (_HOURLY_RETENTION if self.has_effect else 1.0) * self._heat + power - demand
        self._heat = np.clip(balance, 0, 1.5)
        costs: FloatArray = (
            self._prices[self.step_index] * power + 0.5 * power**2 + 5 * np.maximum(-balance, 0)
        )
        return -costs


class HeaterTask(MissingEffectTask):
    episodes_type = HeaterEpisodes
    group_names = ("household", "bakery")
    fleet_shares = simulator_shares = (0.85, 0.15)
    observation_names = ("demand_forecast", "hour_sine", "hour_cosine", "hour", "is_bakery")
    action_size = 1
    action_kind = "continuous"
