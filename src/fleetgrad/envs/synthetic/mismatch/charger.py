"""Charging a vehicle before its unobserved departure. Rows reveal little of the efficiency."""

import math
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import FixedLengthEpisodes, Rows, SyntheticTask
from fleetgrad.envs.synthetic.mismatch.base import draw_parameters
from fleetgrad.estimation.hashing import draw_uniform

_FLEET_RANGES = {"departure_hour": (12.0, 15.0), "efficiency": (0.8, 0.95)}


class ChargerEpisodes(FixedLengthEpisodes):
    """The price falls from hour to hour. Energy that is missing at the departure has a high cost."""

    horizon = 16

    def __init__(self, rows: Rows) -> None:
        parameters = rows.parameters or draw_parameters(rows, _FLEET_RANGES)
        day = draw_uniform(rows.episode_keys, 2)
        self._demand, self._departure_hour = 1 + 0.4 * day[0], parameters["departure_hour"] + day[1]
        self._efficiency, self._energy = parameters["efficiency"], np.zeros_like(self._demand)
        self._is_van = rows.group_indexes == 1

    def list_features(self) -> list[FloatArray | float]:
        angle = self.step_index * math.tau / self.horizon
        missing_energy = self._demand - self._energy
        return [
            missing_energy,
            2 * self._energy - 1,
            angle / math.pi - 1,
            math.sin(angle),
            2.0 * self._is_van,
        ]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        power, connected_fraction = (
            0.15 * (actions[:, 0] + 1),
            (self._departure_hour - self.step_index).clip(0, 1),
        )
        self._energy = self._energy + connected_fraction * power * self._efficiency
        costs: FloatArray = connected_fraction * ((1.6 - self.step_index / 10) * power + 0.5 * power**2)
        if self.step_index == self.horizon - 1:
            costs = costs + 4 * np.maximum(self._demand - self._energy, 0)
        return -costs


class ChargerTask(SyntheticTask):
    """Its ranges are exactly those of the fleet, unless `environment.simulator.ranges` replaces them."""

    episodes_type = ChargerEpisodes
    group_names = ("car", "van")
    covering_ranges: ClassVar = _FLEET_RANGES
    observation_names = ("missing_energy", "energy", "hour", "hour_sine", "is_van")
    action_size = 1
    action_kind = "continuous"

    def __init__(self) -> None:
        super().__init__(declares_ranges=True)
        self.fleet_shares = self.simulator_shares = (0.85, 0.15)
