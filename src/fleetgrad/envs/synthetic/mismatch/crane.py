"""A Gymnasium environment: moving a crane's trolley to a target. The simulator lacks the load's swing."""

from typing import Any

import gymnasium
import numpy as np
from gymnasium import spaces

from fleetgrad.arrays import FloatArray

_STEP_SECONDS = 0.4


class CraneEnvironment(gymnasium.Env[FloatArray, FloatArray]):
    """The action accelerates the trolley. The cost is the load's distance from the target.

    The load swings only if `swing` is exactly 1, so no calibration of that option's range finds the effect.
    The simulator's two observations of the swing are always zero.
    """

    def __init__(self, swing: float = 1.0) -> None:
        self.observation_space = spaces.Box(-4, 4, (4,))
        self.action_space = spaces.Box(-1, 1, (1,))
        self._has_swing, self._state = swing == 1, (0.0, 0.0, 0.0, 0.0)

    def reset(
        self, *, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[FloatArray, dict[str, Any]]:
        super().reset(seed=seed)
        self._state = (self.np_random.uniform(-2, 2), self.np_random.uniform(-0.5, 0.5), 0.0, 0.0)
        return np.array(self._state, np.float32), {}

    def step(self, action: FloatArray) -> tuple[FloatArray, float, bool, bool, dict[str, Any]]:
        (position, speed, offset, offset_speed), acceleration = self._state, float(action[0])
        if self._has_swing:
            offset_speed -= _STEP_SECONDS * (2 * offset + 0.1 * offset_speed + 2 * acceleration)
            offset += _STEP_SECONDS * offset_speed
        speed += _STEP_SECONDS * (acceleration - 0.3 * speed + 0.5 * offset)
        position += _STEP_SECONDS * speed
        self._state = (position, speed, offset, offset_speed)
        cost = abs(position + offset) + 0.05 * acceleration**2
        return np.array(self._state, np.float32).clip(-4, 4), -cost, False, False, {}
