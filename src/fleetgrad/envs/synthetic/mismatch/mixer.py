"""Mixing valves with two inputs. The simulator lacks the reversed valves, or the noise in the prices."""

from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.base import Rows
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.errors import InputError
from fleetgrad.estimation.hashing import draw_uniform

_DISTURBANCE_STREAM, _PRICE_STREAM = 3, 4
_ERROR_WEIGHTS = np.array([1, 0.6])
_MAX_PRICE = 10


class MixerEpisodes(EffectEpisodes):
    """The two actions move a flow and a temperature towards their targets. The policy observes the group."""

    horizon = 16

    def __init__(self, rows: Rows) -> None:
        self._gains = 1 + 0.3 * draw_uniform(rows.member_keys, 2)
        if rows.parameters:
            self._gains = np.array([rows.parameters["flow_gain"], rows.parameters["heat_gain"]])
        draws = draw_uniform(rows.episode_keys, 4)
        self._state, self._targets, self._is_second_group = (
            draws[:2],
            0.7 * draws[2:],
            rows.group_indexes == 1,
        )
        self._disturbances = self._draw_series(rows, _DISTURBANCE_STREAM)

    def _draw_series(self, rows: Rows, stream: int) -> FloatArray:
        """Return values in [-1, 1] with shape (steps, 2, rows)."""
        return draw_uniform(rows.episode_keys, 2 * self.horizon, stream).reshape(self.horizon, 2, -1)

    def list_features(self) -> list[FloatArray | float]:
        return [*self._state, *self._targets, 2.0 * self._is_second_group]

    def _move_valves(self, actions: FloatArray, gains: FloatArray) -> FloatArray:
        inflows = 0.3 * gains * actions.T + 0.05 * self._disturbances[self.step_index]
        self._state = np.clip(0.8 * self._state + inflows, -3, 3)
        costs: FloatArray = _ERROR_WEIGHTS @ np.abs(self._state - self._targets)
        costs += 0.05 * np.square(actions).sum(axis=1)
        return -costs


class ReversedMixerEpisodes(MixerEpisodes):
    def apply_actions(self, actions: FloatArray) -> FloatArray:
        flow_signs = np.where(self._is_second_group & self.has_effect, -1, 1)
        return self._move_valves(actions, np.array([flow_signs * self._gains[0], self._gains[1]]))


class VolatileMixerEpisodes(MixerEpisodes):
    def __init__(self, rows: Rows) -> None:
        super().__init__(rows)
        self._prices = _MAX_PRICE * self._draw_series(rows, _PRICE_STREAM)

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        payments: FloatArray = (self._prices[self.step_index] * actions.T).sum(axis=0)
        return self._move_valves(actions, self._gains) - self.has_effect * payments


class _MixerTask(MissingEffectTask):
    covering_ranges: ClassVar = {"flow_gain": (0.7, 1.3), "heat_gain": (0.7, 1.3)}
    observation_names = ("flow", "temperature", "flow_target", "temperature_target", "group")
    action_size = 2
    action_kind = "continuous"


class ReversedMixerTask(_MixerTask):
    """The flow input of `reversed_share` of the valves acts in reverse."""

    episodes_type = ReversedMixerEpisodes
    group_names = ("direct_acting", "reverse_acting")

    def __init__(self, is_oracle: bool = False, reversed_share: float = 0.7) -> None:
        if not 0 <= reversed_share <= 1:
            raise InputError(f"reversed_share={reversed_share} is not within 0 to 1")
        super().__init__(is_oracle)
        self.fleet_shares = self.simulator_shares = (1 - reversed_share, reversed_share)


class VolatileMixerTask(_MixerTask):
    """Each action has an unobserved price with a mean of zero, so the simulator has the right optimum."""

    episodes_type = VolatileMixerEpisodes
    group_names = ("common", "rare")
    fleet_shares = simulator_shares = (0.85, 0.15)
