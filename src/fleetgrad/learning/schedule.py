"""The step size over time. It is the only optimizer state that must survive a failover."""

import math
import struct
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.reference import Reference

_REVERSAL_COSINE = -0.5
_REVERSAL_FACTOR = 1.5
_AGREEMENT_COSINE = 0.1
_AGREEMENT_RATE = 1.2
_INITIAL_MULTIPLIER = 4.0
_MAX_MULTIPLIER = 5.0
_CURVATURE_WEIGHT = 0.3
_UNMEASURED_WEIGHT = 0.05
"""A step that is too short for a measurement counts as a curvature of zero, with this weight."""

_FORMAT_VERSION = 3
_FORMATS = {2: struct.Struct("<BIf8s"), _FORMAT_VERSION: struct.Struct("<BIfff8s")}
"""The format version, the fields of `Schedule` that it has, and a key of the caller's."""


class Schedule(NamedTuple):
    step_index: int = 0
    """The consecutive versions that this algorithm has produced."""
    divisor: float = 1.0
    multiplier: float = 1.0
    curvature: float = 0.0
    """The recent peak of the results of `curvature.shorten_overshooting_step`."""

    def get_step_size(self, config: LearningConfig, lag: int) -> float:
        """Return the scheduled size, or less if the curvature needs it.

        The limit is a Newton step. At a high curvature the `lag` steps that precede any feedback share it,
        because the staleness correction is then too inexact to stop them.
        """
        step_size = config.step_size * self.multiplier / self.divisor
        return step_size / max(step_size * self.curvature * (1 + lag * self.curvature), 1)

    def advance_step(self, config: LearningConfig, cosine: float | None, lag: int) -> "Schedule":
        """Decay harmonically, and faster while the policy oscillates (Kesten, 1958).

        The multiplier grows while `cosine`, from `compute_agreement`, shows that steps were too short.
        """
        divisor, multiplier = self.divisor, self.multiplier
        if cosine is not None:
            multiplier *= math.exp(_AGREEMENT_RATE * (cosine - _AGREEMENT_COSINE) / (1 + lag))
            if cosine < _REVERSAL_COSINE:
                divisor *= _REVERSAL_FACTOR ** (1 / (1 + lag) ** 0.5)
        return self._replace(
            step_index=self.step_index + 1,
            divisor=min(divisor + 1 / config.step_decay_versions, 1 / config.min_step_fraction),
            multiplier=min(max(multiplier, 1), _MAX_MULTIPLIER),
        )

    def record_curvature(self, measured: float | None, lag: int) -> "Schedule":
        """Rise at once. Fall slowly at a long `lag`, because gradients of older versions still need it."""
        weight = (_UNMEASURED_WEIGHT if measured is None else _CURVATURE_WEIGHT) / (1 + lag)
        curvature = measured or 0.0
        return self._replace(curvature=max(curvature, self.curvature + weight * (curvature - self.curvature)))


def compute_agreement(reference: Reference, metric: Metric, aggregate: FloatArray, lag: int) -> float | None:
    """Return the cosine of the whitened `aggregate` and an earlier step, or None if that step does not exist.

    With gradients that are `lag` versions old, an oscillation has a half period of 2 lag + 1 versions, so
    `aggregate` reverses the step of that age. Noise is nearly orthogonal to it.
    """
    half_period = 2 * lag + 1
    if half_period > reference.step_index:
        return None
    before, after = (reference.compute_displacement(age) for age in (half_period, half_period - 1))
    step = metric.whiten_gradients(before - after)
    return float(aggregate @ step) / max(float(np.linalg.norm(aggregate) * np.linalg.norm(step)), 1e-30)


def encode_optimizer_state(schedule: Schedule, key: bytes) -> bytes:
    return _FORMATS[_FORMAT_VERSION].pack(_FORMAT_VERSION, *schedule, key)


def decode_optimizer_state(state: bytes) -> tuple[Schedule, bytes]:
    """Return the schedule and the key. An empty state, or another algorithm's, starts a new schedule."""
    layout = _FORMATS.get(state[0]) if state else None
    if layout is None or len(state) != layout.size:
        return Schedule(multiplier=_INITIAL_MULTIPLIER), b""
    _, *fields, key = layout.unpack(state)
    return Schedule(*fields), key
