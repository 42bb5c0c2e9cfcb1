"""Watering a field with discrete actions. The simulator lacks the evaporation of water applied by day."""

import math
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import Rows
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.estimation.hashing import draw_uniform

_STEPS_PER_DAY = 8
_TARGET_MOISTURES = np.array([0.5, 0.7, 0.3])
"""By group."""


class IrrigationEpisodes(EffectEpisodes):
    """Three days. Solar power makes pumping cheap by day, when the real sprinkler loses most of its water."""

    horizon = 3 * _STEPS_PER_DAY

    def __init__(self, rows: Rows) -> None:
        self._target = _TARGET_MOISTURES[rows.group_indexes]
        self._uptake = rows.parameters.get("uptake", 0.05 * 1.3 ** draw_uniform(rows.member_keys, 1)[0])
        draws = draw_uniform(rows.episode_keys, self.horizon + 2)
        self._moisture, self._heat = self._target + 0.2 * draws[0], draws[1]
        self._rain = 0.15 * (draws[2:] > 0.9)

    def list_features(self) -> list[FloatArray | float]:
        angle = self.step_index * math.tau / _STEPS_PER_DAY
        return [4 * self._moisture - 2, 5 * self._target - 2.5, self._heat, math.sin(angle), math.cos(angle)]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        daylight = (1 - math.cos(self.step_index * math.tau / _STEPS_PER_DAY)) / 2
        inflow = 0.1 * actions * (1 - 0.95 * daylight * self.has_effect) + self._rain[self.step_index]
        outflow = self._uptake * (1 + 0.3 * self._heat) * (0.5 + daylight)
        self._moisture = np.clip(self._moisture + inflow - outflow, 0, 1.2)
        costs: FloatArray = (0.25 - 0.15 * daylight) * actions + 2 * np.maximum(
            self._target - self._moisture, 0
        )
        return -costs


class IrrigationTask(MissingEffectTask):
    episodes_type = IrrigationEpisodes
    group_names = ("grain", "vegetables", "vines")
    fleet_shares = simulator_shares = (0.6, 0.28, 0.12)
    covering_ranges: ClassVar = {"uptake": (0.03, 0.08)}
    observation_names = ("moisture", "target", "heat", "hour_sine", "hour_cosine")
    action_size = 3
    action_kind = "discrete"
