"""From a device's observations to the policy's inputs, which are (observation - offset) / scale."""

from collections import deque

import numpy as np

from fleetgrad.agent.input_check import WINDOW_STEP_COUNT
from fleetgrad.agent.loggers import get_logger
from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError

_MAX_SCALED_MAGNITUDE, _MAX_TYPICAL_MAGNITUDE = 5.0, 3.0
_MAX_UNSCALED_SHARE = 0.25

logger = get_logger(__name__)


class ObservationScaler:
    """`is_scaled` is that of `Actor`."""

    def __init__(self, is_scaled: bool | None) -> None:
        self._is_scaled = is_scaled
        self._looks_unscaled: deque[bool] = deque(maxlen=WINDOW_STEP_COUNT)
        self._is_refusing = False

    def convert_observation(
        self, observation: FloatArray, offsets: tuple[float, ...], scales: tuple[float, ...]
    ) -> FloatArray:
        """Return the policy's input, or NaN while `is_scaled` is None and the observations seem unscaled."""
        if self._is_scaled is False and not scales:
            raise InputError(
                "is_scaled=False needs AgentRuntime, and a provisioning file that has observation_scale; "
                "enrol the device again, or scale the observations in the firmware"
            )
        if self._is_scaled or not scales:
            return observation
        with np.errstate(all="ignore"):
            scaled: FloatArray = (np.asarray(observation, np.float64) - offsets) / scales
        if self._is_scaled is False:
            return scaled
        self._looks_unscaled.append(
            np.abs(observation).max() > _MAX_SCALED_MAGNITUDE
            and np.abs(scaled).max() <= _MAX_TYPICAL_MAGNITUDE
        )
        was_refusing, self._is_refusing = (
            self._is_refusing,
            bool(np.mean(self._looks_unscaled) > _MAX_UNSCALED_SHARE),
        )
        if self._is_refusing and not was_refusing:
            logger.error(
                "the observations seem unscaled, so no policy acts: pass is_scaled=False to Actor, which "
                "applies observation_offset and observation_scale, or is_scaled=True if the firmware does"
            )
        return np.full(len(scaled), np.nan, np.float32) if self._is_refusing else observation
