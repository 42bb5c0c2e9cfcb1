"""Shortens a step that the simulator shows to pass the fleet's optimum."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.trust_region import Step, TrustRegion

_MIN_DIVERGENCE = 0.002
"""A shorter step is not measured: it can lose little, and the measurement costs three simulator passes."""
_MAX_CURVATURE = 2.0
"""Normalized advantages allow about 1.4 for a quadratic reward. A larger value is local to a cliff."""
_MAX_TRIALS = 3


def shorten_overshooting_step(
    reference: Reference, region: TrustRegion, metric: Metric, aggregate: FloatArray, step: Step
) -> tuple[Step, float]:
    """Return a step whose predicted gain is not negative, and the curvature along it: 0 if not measured.

    The prediction takes its slope from the fleet's whitened `aggregate` and only its second derivative from
    the simulator, which can therefore shorten a step but not turn it. The curvature is the fall of the mean
    normalized advantage per unit of distance in the Fisher metric.
    """
    curvature = 0.0
    for _ in range(_MAX_TRIALS):
        if step.divergence < _MIN_DIVERGENCE:
            break
        concavity = reference.rollouts.measure_concavity(step.values)
        slope = float(aggregate @ metric.whiten_step(step.values)) / reference.gradient_scale
        curvature = min(concavity / (2 * step.divergence), _MAX_CURVATURE)
        if concavity <= max(2 * slope, 0):
            break
        step = region.limit_step(step.values * float(np.clip(slope / concavity, 0.25, 0.5)))
    return step, curvature
