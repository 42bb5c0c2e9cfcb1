"""A chiller that fills an ice store. The simulator lacks its loss of capacity in the cheap, sunny hours."""

from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import Rows
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.estimation.hashing import draw_uniform

_RATED_CAPACITY_KW = 10.0
_HOURLY_PRICES = (0.30, 0.30, 0.30, 0.18, 0.18, 0.06, 0.06, 0.06, 0.06, 0.06)
_PEAK_PRICE = 0.55
_FIRST_SUNNY_STEP = 5


class IceStoreEpisodes(EffectEpisodes):
    """One step is one hour. What the store lacks at the end is bought at the peak price."""

    horizon = len(_HOURLY_PRICES)

    def __init__(self, rows: Rows) -> None:
        draws = draw_uniform(rows.member_keys, 2)
        mean_demand_kwh = rows.parameters.get("mean_demand_kwh", 34 + 6 * draws[0])
        self._derating = 0.725 + 0.075 * draws[1]
        self._missing_kwh = mean_demand_kwh * (1 + 0.2 * draw_uniform(rows.episode_keys, 1)[0])

    def list_features(self) -> list[FloatArray | float]:
        return [self._missing_kwh / 30 - 1, self.step_index / 5 - 1]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        is_derated = self.has_effect and self.step_index >= _FIRST_SUNNY_STEP
        capacity_kw = _RATED_CAPACITY_KW * (1 - self._derating * is_derated)
        requested_kw = _RATED_CAPACITY_KW * (actions[:, 0] + 1) / 2
        stored_kwh = np.clip(requested_kw, 0, np.minimum(capacity_kw, self._missing_kwh))
        self._missing_kwh = self._missing_kwh - stored_kwh
        is_last_step = self.step_index == self.horizon - 1
        costs: FloatArray = (
            _HOURLY_PRICES[self.step_index] * stored_kwh + _PEAK_PRICE * self._missing_kwh * is_last_step
        )
        return -costs


class IceStoreTask(MissingEffectTask):
    episodes_type = IceStoreEpisodes
    group_names = ("chiller",)
    fleet_shares = simulator_shares = (1.0,)
    covering_ranges: ClassVar = {"mean_demand_kwh": (28, 40)}
    observation_names = ("missing_energy", "hour")
    action_size = 1
    action_kind = "continuous"
