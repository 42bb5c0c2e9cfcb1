"""From a device's observations to the policy's inputs, which are (observation - offset) / scale."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError


def convert_observation(
    observation: FloatArray, offsets: tuple[float, ...], scales: tuple[float, ...], is_scaled: bool | None
) -> FloatArray:
    """Return the policy's input. `is_scaled` is that of `Actor`: no value shows whether it was scaled."""
    if is_scaled or (is_scaled is None and not scales):
        return observation
    if not scales:
        raise InputError(
            "is_scaled=False needs AgentRuntime, and a provisioning file that has observation_scale; "
            "enrol the device again, or scale the observations in the firmware and pass is_scaled=True"
        )
    with np.errstate(all="ignore"):
        scaled: FloatArray = (np.asarray(observation, np.float64) - offsets) / scales
    return scaled
