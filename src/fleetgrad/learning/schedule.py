"""The step size over time. It is the only optimizer state that must survive a failover."""

import math
import struct
from typing import NamedTuple

from fleetgrad.config.learning import LearningConfig

SHORT_LAG = 4
"""A delay of this many versions cannot destabilize training."""
_INITIAL_DAMPING = 4.0
_DAMPING_DECAY_STEPS = 3
_LAG_PER_STEP = 4
"""At a longer lag, a version counts as a fraction of a step in the decay of the damping."""
_LAG_PER_MIN_STEP = 10
"""At a longer lag the floor of the step size rises: such training is limited by delay, not by noise."""
_REVERSAL_COSINE = -0.5
_REVERSAL_FACTOR = 1.5
_AGREEMENT_COSINE = 0.1
_AGREEMENT_RATE = 1.2
_INITIAL_MULTIPLIER = 4.0
_MAX_MULTIPLIER = 5.0
_LAGGED_MULTIPLIER_DECAY = 0.9
_CURVATURE_WEIGHT = 0.3

_FORMAT_VERSION = 3
_FORMATS = {2: struct.Struct("<BIf8s"), _FORMAT_VERSION: struct.Struct("<BIffff8s")}
"""The format version, the fields of `Schedule` that it has, and a key of the caller's."""


class Schedule(NamedTuple):
    step_index: int = 0
    """The consecutive versions that this algorithm has produced."""
    divisor: float = 1.0
    multiplier: float = 1.0
    curvature: float = 0.0
    """The recent peak of the results of `curvature.shorten_overshooting_step`."""
    repeated_steps: float = 0.0
    """The part of `step_index` that brought no new information, as at a long lag."""

    def get_damping(self, config: LearningConfig) -> float:
        """Early steps are long, and stay linear only in the directions with a large Fisher eigenvalue."""
        effective_steps = self.step_index - self.repeated_steps
        return config.damping + _INITIAL_DAMPING / (1 + effective_steps / _DAMPING_DECAY_STEPS)

    def get_step_size(self, config: LearningConfig, lag: int) -> float:
        """Return the scheduled size, or less if the curvature needs it.

        The limit is a Newton step. At a high curvature the `lag` steps that precede any feedback share it,
        because the staleness correction is then too inexact to stop them.
        """
        min_fraction = min(config.min_step_fraction * lag / _LAG_PER_MIN_STEP, 1)
        step_size = config.step_size * max(self.multiplier / self.divisor, min_fraction)
        return step_size / max(step_size * self.curvature * (1 + lag * self.curvature), 1)

    def advance_step(self, config: LearningConfig, cosine: float | None, lag: int) -> "Schedule":
        """Decay harmonically, and faster while the policy oscillates (Kesten, 1958).

        The multiplier grows while the aggregate has a positive `cosine` with an earlier step.
        """
        divisor, multiplier = self.divisor, self.multiplier
        if lag > SHORT_LAG:
            multiplier *= _LAGGED_MULTIPLIER_DECAY
        elif cosine is not None:
            multiplier *= math.exp(_AGREEMENT_RATE * (cosine - _AGREEMENT_COSINE) / (1 + lag))
        if cosine is not None and cosine < _REVERSAL_COSINE:
            divisor *= _REVERSAL_FACTOR ** (1 / (1 + lag) ** 0.5)
        return self._replace(
            step_index=self.step_index + 1,
            divisor=min(divisor + 1 / config.step_decay_versions, 1 / config.min_step_fraction),
            multiplier=min(max(multiplier, 1), _MAX_MULTIPLIER),
            repeated_steps=self.repeated_steps + 1 - _LAG_PER_STEP / max(lag, _LAG_PER_STEP),
        )

    def record_curvature(self, curvature: float, lag: int) -> "Schedule":
        """Rise at once. Fall slowly at a long `lag`, because gradients of older versions still need it."""
        weight = _CURVATURE_WEIGHT / (1 + lag) ** 1.5
        return self._replace(curvature=max(curvature, self.curvature + weight * (curvature - self.curvature)))


def encode_optimizer_state(schedule: Schedule, key: bytes) -> bytes:
    return _FORMATS[_FORMAT_VERSION].pack(_FORMAT_VERSION, *schedule, key)


def decode_optimizer_state(state: bytes) -> tuple[Schedule, bytes]:
    """Return the schedule and the key. An empty state, or another algorithm's, starts a new schedule."""
    layout = _FORMATS.get(state[0]) if state else None
    if layout is None or len(state) != layout.size:
        return Schedule(multiplier=_INITIAL_MULTIPLIER), b""
    _, *fields, key = layout.unpack(state)
    return Schedule(*fields), key
