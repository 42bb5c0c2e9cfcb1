"""Tasks whose simulator lacks an effect. `is_oracle=True` adds it."""

import numpy as np

from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.estimation.hashing import draw_uniform


class VanEpisodes(EffectEpisodes):
    """Action 1 charges one unit. In the cheap second half, a real van loses its connection in most steps."""

    horizon = 12

    def __init__(self, rows):
        self._missing_units = np.rint(4 + 1.4 * draw_uniform(rows.member_keys, 1)[0])
        self._is_connected = draw_uniform(rows.episode_keys, self.horizon) > 0.7

    def list_features(self):
        return [self._missing_units / 3 - 1, self.step_index / 6 - 1]

    def apply_actions(self, actions):
        is_cheap = self.step_index >= 6
        is_connected = self._is_connected[self.step_index] | (not (self.has_effect and is_cheap))
        units = (np.ravel(actions) == 1) * is_connected * (self._missing_units > 0)
        self._missing_units = self._missing_units - units
        penalties = self._missing_units * (self.step_index == self.horizon - 1)
        return -(0.1 if is_cheap else 0.4) * units - penalties


class VanTask(MissingEffectTask):
    episodes_type = VanEpisodes
    group_names = ("van",)
    fleet_shares = simulator_shares = (1.0,)
    observation_names = ("missing_units", "hour")
    action_size = 2
    action_kind = "discrete"


class KilnEpisodes(EffectEpisodes):
    """More heat dries more timber. Above a temperature that depends on the kiln, real timber cracks."""

    horizon = 10

    def __init__(self, rows):
        self._max_temperatures = 0.25 + 0.1 * draw_uniform(rows.member_keys, 1)[0]
        self._moistures = draw_uniform(rows.episode_keys, self.horizon)
        self._temperatures = np.zeros_like(self._max_temperatures)

    def list_features(self):
        return [self._temperatures, self._moistures[min(self.step_index, self.horizon - 1)]]

    def apply_actions(self, actions):
        moistures = self._moistures[self.step_index]
        self._temperatures = 0.5 * self._temperatures + 0.5 * actions[:, 0].clip(-1, 1)
        excesses = (self._temperatures - self._max_temperatures - 0.3 * moistures).clip(0, 0.4)
        return (1 + 0.5 * moistures) * self._temperatures - 4 * self.has_effect * excesses


class KilnTask(MissingEffectTask):
    episodes_type = KilnEpisodes
    group_names = ("kiln",)
    fleet_shares = simulator_shares = (1.0,)
    observation_names = ("temperature", "moisture")
    action_size = 1
    action_kind = "continuous"


class PumpEpisodes(EffectEpisodes):
    """The simulator is right about the first pump, and has the wrong sign for the second."""

    horizon = 12

    def __init__(self, rows):
        self._gains = 1 + 0.2 * draw_uniform(rows.member_keys, 1)[0]
        self._draws = draw_uniform(rows.episode_keys, 2 * self.horizon)

    def list_features(self):
        return [self._draws[min(self.step_index, self.horizon - 1)], self.step_index / 6 - 1]

    def apply_actions(self, actions):
        first, second = actions[:, :2].clip(-1, 1).T
        load, noise = self._draws[self.step_index], self._draws[self.horizon + self.step_index]
        rewards = self._gains * (0.6 * load * first - 0.4 * first**2)
        return rewards + (0.3 - 0.55 * self.has_effect) * second - 0.15 * second**2 + 5 * noise


class PumpTask(MissingEffectTask):
    episodes_type = PumpEpisodes
    group_names = ("pump",)
    fleet_shares = simulator_shares = (1.0,)
    observation_names = ("load", "hour")
    action_size = 2
    action_kind = "continuous"
