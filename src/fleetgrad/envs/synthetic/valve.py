"""Holding a temperature with a mixing valve. Without ranges, the learner's simulator lacks a minority."""

from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import FixedLengthEpisodes, Rows, SyntheticTask
from fleetgrad.estimation.hashing import draw_uniform

# By group.
_VALVE_GAINS = np.array([0.6, 0.3, -0.5])
_RETENTIONS = np.array([0.8, 0.95, 0.85])
_ACTION_COST = 0.1


class ValveEpisodes(FixedLengthEpisodes):
    """The action opens the valve. A measured load and unmeasured noise disturb the temperature.

    A reverse-acting valve needs the opposite action, and its controller observes that it has one.
    """

    horizon = 16

    def __init__(self, rows: Rows) -> None:
        gain = _VALVE_GAINS[rows.group_indexes] * 1.3 ** draw_uniform(rows.member_keys, 1)[0]
        self._gain = rows.parameters.get("gain", gain)
        self._retention = rows.parameters.get("retention", _RETENTIONS[rows.group_indexes])
        draws = draw_uniform(rows.episode_keys, self.horizon + 2)
        self._error, self._load, self._noise = 1.5 * draws[0], draws[1], 0.4 * draws[2:]

    def list_features(self) -> list[FloatArray | float]:
        return [self._error, self._load, 10 * (self._retention - 0.85), 2.0 * (self._gain < 0)]

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        disturbance = 0.2 * self._load + self._noise[self.step_index]
        self._error = self._retention * self._error + self._gain * actions[:, 0] + disturbance
        costs: FloatArray = np.abs(self._error) + _ACTION_COST * actions[:, 0] ** 2
        return -costs


class ValveTask(SyntheticTask):
    episodes_type = ValveEpisodes
    group_names = ("fast", "slow", "reverse_acting")
    observation_names = ("temperature_error", "load", "retention", "is_reverse_acting")
    action_size = 1
    action_kind = "continuous"
    covering_ranges: ClassVar = {"gain": (-1, 1), "retention": (0.7, 1)}
    simulator_limits: ClassVar = {"retention": (0, 1)}

    def __init__(
        self,
        minority_share: float = 0.1,
        simulator_minority_share: float = 0.0,
        declares_ranges: bool = False,
    ) -> None:
        if not (0 <= minority_share <= 1 and 0 <= simulator_minority_share <= 1):
            raise ValueError(f"{minority_share=} and {simulator_minority_share=} must be in [0, 1]")
        self.fleet_shares, self.simulator_shares = (
            (0.6 * (1 - share), 0.4 * (1 - share), share)
            for share in (minority_share, simulator_minority_share)
        )
        super().__init__(declares_ranges)
