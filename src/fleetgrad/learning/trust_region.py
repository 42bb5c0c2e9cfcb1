"""Rounds a step to the lattice, and shortens it until its measured divergences are within their bounds."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.reference import Reference
from fleetgrad.policy.basis import BlockBasis

_MAX_TRIALS = 8
_MAX_COEFFICIENT_CHANGE = 0.15
"""The root mean square of one step. A longer one rotates the network's features, whatever its divergence."""


class Step(NamedTuple):
    values: FloatArray
    """The real coefficients before rounding."""
    delta: IntArray
    """In lattice units, like `rounding_error`."""
    rounding_error: FloatArray
    divergence: float
    """Of the rounded policy, which is the one that agents receive, from the reference policy."""


@dataclass(frozen=True)
class TrustRegion:
    config: LearningConfig
    basis: BlockBasis
    reference: Reference
    base_lag: int
    rounding_error: FloatArray | float
    """That of the parent's step. It is added before rounding."""

    def limit_step(self, values: FloatArray) -> Step:
        """Return `values` times a scale in [0, 1].

        The policy stays within `max_step_divergence` of the reference, and within `max_drift_divergence`
        of the version `base_lag` before it or no further from that than the reference is. A non-finite
        divergence fails both.
        """
        config, reference, states = self.config, self.reference, self.reference.states
        base_outputs = reference.get_base_outputs(self.base_lag)
        max_drift = max(config.max_drift_divergence, states.compute_divergence(base_outputs, states.outputs))
        scale = _MAX_COEFFICIENT_CHANGE / max(float(np.sqrt(np.mean(values**2))), _MAX_COEFFICIENT_CHANGE)
        for _ in range(_MAX_TRIALS):
            step = self._round_step(scale * values)
            change = self.basis.expand(
                step.delta * self.basis.spec.lattice_step, reference.context.block_index
            )
            outputs = states.compute_outputs(reference.parameters + change)
            divergence = states.compute_divergence(states.outputs, outputs)
            is_near_parent = divergence <= config.max_step_divergence
            if is_near_parent and states.compute_divergence(base_outputs, outputs) <= max_drift:
                return step._replace(divergence=divergence)
            scale *= 0.7 if is_near_parent or divergence < 4 * config.max_step_divergence else 0.4
        return self._round_step(np.zeros_like(values))

    def _round_step(self, values: FloatArray) -> Step:
        target = values / self.basis.spec.lattice_step + self.rounding_error
        delta = np.rint(target)
        return Step(values, delta.astype(np.int32), target - delta, 0.0)
