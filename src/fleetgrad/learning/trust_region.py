"""Shortens a step until its measured divergences are within their bounds."""

from collections.abc import Callable

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.states import ReferenceStates

_MAX_TRIALS = 8


def find_step_scale(
    states: ReferenceStates,
    create_parameters: Callable[[float], FloatArray],
    base_outputs: FloatArray,
    max_scale: float,
    config: LearningConfig,
) -> tuple[float, float]:
    """Return a scale up to `max_scale` and the divergence of `create_parameters(scale)` from the reference.

    The policy stays within `max_step_divergence` of the reference, and within `max_drift_divergence` of
    `base_outputs` or no further from them than the reference is. A non-finite divergence fails both.
    """
    max_drift = max(config.max_drift_divergence, states.compute_divergence(base_outputs, states.outputs))
    scale = max_scale
    for _ in range(_MAX_TRIALS):
        outputs = states.compute_outputs(create_parameters(scale))
        divergence = states.compute_divergence(states.outputs, outputs)
        is_near_parent = divergence <= config.max_step_divergence
        if is_near_parent and states.compute_divergence(base_outputs, outputs) <= max_drift:
            return scale, divergence
        scale *= 0.7 if is_near_parent or divergence < 4 * config.max_step_divergence else 0.4
    return 0.0, 0.0
