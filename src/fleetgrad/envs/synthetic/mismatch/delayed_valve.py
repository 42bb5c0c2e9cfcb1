"""The valve task. The real valve acts one step late, and is twice as strong as the simulated one."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask
from fleetgrad.envs.synthetic.valve import ValveEpisodes, ValveTask


class DelayedValveEpisodes(EffectEpisodes, ValveEpisodes):
    _previous_action: FloatArray | float = 0.0

    def apply_actions(self, actions: FloatArray) -> FloatArray:
        flow = 2 * self._previous_action if self.has_effect else actions[:, 0]
        disturbance = 0.2 * self._load + self._noise[self.step_index]
        self._error = self._retention * self._error + self._gain * flow + disturbance
        self._previous_action = actions[:, 0]
        costs: FloatArray = np.abs(self._error) + 0.1 * actions[:, 0] ** 2
        return -costs


class DelayedValveTask(MissingEffectTask, ValveTask):
    episodes_type = DelayedValveEpisodes
