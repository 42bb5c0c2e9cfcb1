"""The step size over time. It is the only optimizer state that must survive a failover."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.reference import Reference

_REVERSAL_COSINE = -0.5
_REVERSAL_FACTOR = 1.5


class Schedule(NamedTuple):
    step_index: int = 0
    """The consecutive versions that this algorithm has produced."""
    divisor: float = 1.0

    def get_step_size(self, config: LearningConfig) -> float:
        return config.step_size / self.divisor

    def advance_step(
        self, config: LearningConfig, reference: Reference, metric: Metric, aggregate: FloatArray, lag: int
    ) -> "Schedule":
        """Decay harmonically, and faster while the policy oscillates (Kesten, 1958).

        With gradients that are `lag` versions old, an oscillation has a half period of 2 lag + 1 versions, so
        the whitened `aggregate` reverses the step of that age. Noise is nearly orthogonal to it.
        """
        divisor, half_period = self.divisor, 2 * lag + 1
        if half_period <= self.step_index:
            before, after = (reference.compute_displacement(age) for age in (half_period, half_period - 1))
            step = metric.whiten_gradients(before - after)
            if aggregate @ step < _REVERSAL_COSINE * np.linalg.norm(aggregate) * np.linalg.norm(step):
                divisor *= _REVERSAL_FACTOR ** (1 / (1 + lag) ** 0.5)
        divisor += 1 / config.step_decay_versions
        return Schedule(self.step_index + 1, min(divisor, 1 / config.min_step_fraction))
