"""The one case in which the simulator's own gradient is followed: most agents have never seen a reward."""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.rows import compute_row_norms

_DIVERGENCE = 0.3
_ZERO_NORM_RATIO = 1e-3


def find_zero_gradients(gradients: FloatArray, metric: Metric) -> BoolArray:
    """Mark the gradients of agents that saw no reward. The encoding's dither makes them only nearly zero."""
    is_zero: BoolArray = compute_row_norms(gradients) <= _ZERO_NORM_RATIO * metric.fisher.trace() ** 0.5
    return is_zero


def compute_exploration_step(reference: Reference) -> FloatArray:
    """Return a step towards the simulator's rare successes, or zeros if it has none.

    So a fleet whose reward sensors have failed keeps its policy, unless the simulator's rewards are sparse.
    """
    metric = reference.metric
    no_change = np.zeros(len(metric.fisher), np.float32)
    if not reference.rollouts.has_rare_successes():
        return no_change
    estimates = reference.rollouts.compute_gradients(no_change)
    direction = metric.whiten_gradients(estimates.mean(axis=0))
    norm = max(float(np.linalg.norm(direction)), 1e-30)
    return metric.unwhiten_step(direction * ((2 * _DIVERGENCE) ** 0.5 / norm))
