"""From a device's observations to the policy's inputs, which are (observation - offset) / scale.

Invariant: if the provisioned scaling changes any value, the policy acts only after the firmware has stated
whether it applies that scaling. No value shows it. See journal/decisions/explicit-observation-scaling.md.
"""

from typing import NamedTuple

import numpy as np

from fleetgrad.agent.loggers import get_logger
from fleetgrad.arrays import FloatArray

logger = get_logger(__name__)


class ObservationScaling(NamedTuple):
    """Both are empty if the provisioning file lacks them."""

    offsets: tuple[float, ...] = ()
    scales: tuple[float, ...] = ()


UNKNOWN_SCALING = ObservationScaling()


class ObservationConverter:
    """Logs a problem once. `is_scaled` is that of `Actor`."""

    def __init__(self, is_scaled: bool | None) -> None:
        self._is_scaled = is_scaled
        self._has_logged = False

    def convert_observation(self, observation: FloatArray, scaling: ObservationScaling) -> FloatArray:
        """Return the policy's input, which is all NaN if it cannot be determined."""
        offsets, scales = scaling
        if self._is_scaled or (set(scales) == {1} and not any(offsets)):
            return observation
        if self._is_scaled is None and not scales:
            if not self._has_logged:
                logger.warning(
                    "the provisioning file has no observation_scale, so the observations count as scaled; "
                    "pass is_scaled=True to Actor if they are, and otherwise enrol the device again"
                )
            self._has_logged = True
            return observation
        if self._is_scaled is None or not scales:
            if not self._has_logged:
                logger.error(
                    "Actor returns no action, because is_scaled=%s and the provisioning file has %s "
                    "observation_scale; pass is_scaled=True if the firmware scales the observations, and "
                    "otherwise is_scaled=False with a file that has observation_scale",
                    self._is_scaled,
                    "an" if scales else "no",
                )
            self._has_logged = True
            return np.full(np.shape(observation), np.nan)
        with np.errstate(all="ignore"):
            scaled: FloatArray = (np.asarray(observation, np.float64) - offsets) / scales
        return scaled
