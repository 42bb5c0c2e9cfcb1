"""Changes crafted rows just enough that the default defence gives them a full drift weight."""

from typing import cast

import numpy as np

from fleetgrad.arrays import FloatArray, compute_row_norms
from fleetgrad.learning.defence.aggregate import compute_unit_scales
from fleetgrad.learning.defence.drift import compute_drift_limits
from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.simulation.attacks.interface import AttackContext

_ITERATIONS = 12


def limit_drift(context: AttackContext, gradients: FloatArray, limit_fraction: float) -> FloatArray:
    """Scale `gradients`, then project them below `limit_fraction` of each displacement's limit.

    In `simulate` this reads the learner's secret draws, which real adversaries could only estimate.
    """
    if context.scenario.learning.algorithm != "default":
        return gradients
    reference = cast(NaturalGradientLearner, context.get_learner()).get_reference(context.step)
    if isinstance(reference, str):
        return gradients
    metric = reference.metric
    axes = reference.displacements / (compute_row_norms(reference.displacements)[:, None] + 1e-20)
    probes = metric.unwhiten_step(axes)
    directions = probes @ metric.fisher + metric.ridge * probes
    rows = np.concatenate([gradients, context.honest.gradients], dtype=np.float32)
    rows *= compute_unit_scales(metric.whiten_gradients(rows))[:, None]
    own_rows = rows[: len(gradients)]
    for _ in range(_ITERATIONS):
        medians, margins = compute_drift_limits(rows @ probes.T, reference.simulator_rows @ axes.T)
        limits = medians + limit_fraction * margins
        for probe, direction, limit in zip(probes, directions, limits, strict=True):
            own_rows -= np.maximum(own_rows @ probe - limit, 0)[:, None] * direction
        own_rows *= compute_unit_scales(metric.whiten_gradients(own_rows))[:, None]
    return own_rows * metric.expected_norm
