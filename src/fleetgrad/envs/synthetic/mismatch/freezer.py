"""A freezer with a two-stage compressor. The simulator lacks the cost of changing the stage."""

import math
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import Rows
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask, draw_parameters
from fleetgrad.estimation.hashing import draw_uniform

_RANGES = {"heat_gain": (0.15, 0.25), "cooling_rate": (0.2, 0.3), "disturbance": (0.02, 0.06)}
_SWITCHING_COST = 0.35
_PRICE_PERIOD_STEPS = 12
_DISTURBANCE_STREAM = 3


class FreezerEpisodes(EffectEpisodes):
    """The groups behave alike, but the policy can tell them apart."""

    horizon = 24

    def __init__(self, rows: Rows) -> None:
        self._parameters = rows.parameters or draw_parameters(rows, _RANGES)
        draws = draw_uniform(rows.episode_keys, 2)
        self._temperature, self._phase, self._stage = 0.5 * draws[0], 3 * draws[1], 0 * draws[0]
        self._disturbances = draw_uniform(rows.episode_keys, self.horizon, _DISTURBANCE_STREAM)
        self._is_upright = rows.group_indexes == 1

    def _get_price_angles(self) -> FloatArray:
        angles: FloatArray = self._phase + self.step_index * math.tau / _PRICE_PERIOD_STEPS
        return angles

    def list_features(self) -> list[FloatArray | float]:
        angles = self._get_price_angles()
        return [self._temperature, np.sin(angles), np.cos(angles), self._stage - 1, 2.0 * self._is_upright]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        costs: FloatArray = 0.3 * actions * (1 + 0.8 * np.sin(self._get_price_angles()))
        costs += self.has_effect * _SWITCHING_COST * np.abs(actions - self._stage)
        parameters, self._stage = self._parameters, actions
        change = (
            parameters["heat_gain"] * (1 - 0.2 * self._temperature) - parameters["cooling_rate"] * actions
        )
        change += parameters["disturbance"] * self._disturbances[self.step_index]
        self._temperature = np.clip(self._temperature + change, -3, 3)
        costs += 2 * np.maximum(self._temperature - 0.5, 0) + 0.5 * np.maximum(-1.5 - self._temperature, 0)
        return -costs


class FreezerTask(MissingEffectTask):
    episodes_type = FreezerEpisodes
    group_names = ("chest", "upright")
    fleet_shares = simulator_shares = (0.85, 0.15)
    covering_ranges: ClassVar = _RANGES
    observation_names = ("temperature", "price_sine", "price_cosine", "stage", "is_upright")
    action_size = 3
    action_kind = "discrete"
