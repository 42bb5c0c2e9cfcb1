"""A home battery and a car charger. A bad policy loses far more than a good one gains."""

import math
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import FixedLengthEpisodes, Rows, SyntheticTask
from fleetgrad.estimation.hashing import draw_uniform

# By group, in kW.
_SOLAR_PEAKS = np.array([0.0, 5.0, 1.0])
_CONNECTION_LIMITS = np.array([8.0, 8.0, 3.0])
_BATTERY_KW, _BATTERY_KWH, _CHARGER_KW = 3.0, 10.0, 2.0
_EXPORT_PRICE, _STORED_ENERGY_PRICE, _SHORTFALL_PRICE, _OVERLOAD_PRICE = 0.04, 0.15, 0.6, 0.5


class BatteryEpisodes(FixedLengthEpisodes):
    """One day. The two actions set the battery's power and the charger's. The car is due at midnight.

    Without ranges, the simulator has a third of the battery wear, no clouds and no connection limit.
    """

    horizon = 24

    def __init__(self, rows: Rows) -> None:
        hours = np.arange(self.horizon + 1)[:, None]
        member, day = draw_uniform(rows.member_keys, 3), draw_uniform(rows.episode_keys, 4)
        peak = np.exp(-(((hours - 18 - 2 * member[0]) / 2.5) ** 2))
        self._prices = 0.15 + (0.3 + 0.15 * day[0]) * peak
        clearness = 1.0 if rows.is_distorted else 0.6 + 0.4 * day[1]
        solar = _SOLAR_PEAKS[rows.group_indexes] * clearness * np.exp(-(((hours - 12) / 3) ** 2))
        noise = draw_uniform(rows.episode_keys, len(hours), stream=1)
        self._loads = (0.7 + 1.5 * peak) * 1.4 ** member[1] * (1 + 0.5 * noise) - solar
        self._stated_limit = _CONNECTION_LIMITS[rows.group_indexes]
        limit_ratio = rows.parameters.get("connection_limit_ratio", np.inf if rows.is_distorted else 1.0)
        self._limit = limit_ratio * self._stated_limit
        wear_price = (0.005 if rows.is_distorted else 0.015) * 1.5 ** member[2]
        self._wear_price = rows.parameters.get("wear_price", wear_price)
        self._charge, self._car_deficit = _BATTERY_KWH * (0.4 + 0.3 * day[2]), 10 + 6 * day[3]

    def list_features(self) -> list[FloatArray | float]:
        angle = self.step_index * math.tau / self.horizon
        return [
            4 * self._charge / _BATTERY_KWH - 2,
            self._car_deficit / 5 - 1,
            self._loads[self.step_index] / 1.5,
            (self._prices[self.step_index] - 0.2) / 0.1,
            (self._stated_limit - 7) / 2.5,
            math.sin(angle),
            math.cos(angle),
            angle / math.pi - 1,
        ]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        requested = _BATTERY_KW * actions[:, 0]
        battery = np.clip(requested, -self._charge, _BATTERY_KWH - self._charge)
        car = np.minimum(_CHARGER_KW * (actions[:, 1] + 1) / 2, self._car_deficit)
        self._charge, self._car_deficit = self._charge + battery, self._car_deficit - car
        grid = self._loads[self.step_index] + battery + car
        costs: FloatArray = np.where(grid > 0, self._prices[self.step_index], _EXPORT_PRICE) * grid
        costs += self._wear_price * requested**2 - _STORED_ENERGY_PRICE * battery
        costs += _OVERLOAD_PRICE * np.maximum(grid - self._limit, 0)
        if self.step_index == self.horizon - 1:
            costs += _SHORTFALL_PRICE * self._car_deficit
        return -costs


class BatteryTask(SyntheticTask):
    episodes_type = BatteryEpisodes
    group_names = ("no_solar", "solar", "weak_connection")
    fleet_shares = simulator_shares = (0.5, 0.35, 0.15)
    covering_ranges: ClassVar = {"wear_price": (0.003, 0.032), "connection_limit_ratio": (0.8, 2.0)}
    observation_names = (
        "battery_charge",
        "car_deficit",
        "net_load",
        "price",
        "connection_limit",
        "hour_sine",
        "hour_cosine",
        "hour",
    )
    action_size = 2
    action_kind = "continuous"
