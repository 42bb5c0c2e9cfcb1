"""The one case in which the simulator's own gradient is followed: most agents have never seen a reward."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.concentration import compute_row_norms
from fleetgrad.learning.reference import Reference

_DIVERGENCE = 0.1
_ZERO_NORM_RATIO = 1e-3


def find_exploration_step(reference: Reference, gradients: FloatArray) -> FloatArray | None:
    """Return a step towards the simulator's rare successes, if most `gradients` are zero. Otherwise None.

    The few agents that did see a reward cannot be told from adversaries, so the aggregate is zero and would
    stay so. A minority cannot cause this case, and neither can a fleet whose reward sensors fail unless the
    simulator's rewards are sparse too.
    """
    metric = reference.metric
    if np.median(compute_row_norms(gradients)) > _ZERO_NORM_RATIO * metric.fisher.trace() ** 0.5:
        return None
    if not reference.rollouts.has_rare_successes():
        return None
    estimates = reference.rollouts.compute_gradients(np.zeros(gradients.shape[1], np.float32))
    direction = metric.whiten_gradients(estimates.mean(axis=0))
    norm = max(float(np.linalg.norm(direction)), 1e-30)
    return metric.unwhiten_step(direction * ((2 * _DIVERGENCE) ** 0.5 / norm))
