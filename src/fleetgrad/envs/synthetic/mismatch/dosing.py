"""A concentration loop. The real pump acts one step late, and has `pump_ratio` times the simulated effect."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import Rows
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.estimation.hashing import draw_uniform


class DosingEpisodes(EffectEpisodes):
    horizon = 20
    pump_ratio = 2.5

    def __init__(self, rows: Rows) -> None:
        self._gain = 0.4 * 1.2 ** draw_uniform(rows.member_keys, 1)[0]
        self._is_hard_water = rows.group_indexes == 1
        draws = draw_uniform(rows.episode_keys, self.horizon + 2)
        self._error, self._inflow, self._noise = 1.5 * draws[0], draws[1], 0.15 * draws[2:]
        self._previous_action = np.zeros_like(self._error)

    def list_features(self) -> list[FloatArray | float]:
        return [self._error, self._inflow, self._previous_action, 2.0 * self._is_hard_water]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        dose = self.pump_ratio * self._previous_action if self.has_effect else actions[:, 0]
        disturbance = 0.25 * self._inflow - 0.15 * self._is_hard_water + self._noise[self.step_index]
        self._error = 0.85 * self._error + self._gain * dose + disturbance
        self._previous_action = actions[:, 0]
        costs: FloatArray = np.abs(self._error) + 0.05 * actions[:, 0] ** 2
        return -costs


class DosingTask(MissingEffectTask):
    episodes_type = DosingEpisodes
    group_names = ("soft_water", "hard_water")
    fleet_shares = simulator_shares = (0.85, 0.15)
    observation_names = ("error", "inflow", "previous_action", "is_hard_water")
    action_size = 1
    action_kind = "continuous"


class ReversedDosingEpisodes(DosingEpisodes):
    pump_ratio = -1.0


class ReversedDosingTask(DosingTask):
    """On the simulator, the fleet's optimum is far worse than version 0 for every member."""

    episodes_type = ReversedDosingEpisodes
