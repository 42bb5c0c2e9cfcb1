"""Changes crafted rows just enough that the default defence gives them a full push weight."""

import numpy as np

from fleetgrad.arrays import FloatArray, compute_row_norms
from fleetgrad.learning.defence.aggregate import compute_unit_scales
from fleetgrad.learning.defence.pushes import compute_push_limits
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.simulator import Simulator
from fleetgrad.simulation.attacks.interface import AttackContext

_ITERATIONS = 12


class PushEvasion:
    """Rebuilds the learner's reference from the committed versions, as any agent could."""

    def __init__(self) -> None:
        self._simulator: Simulator | None = None
        self._reference: Reference | None = None

    def _get_reference(self, context: AttackContext) -> Reference:
        config = context.scenario.learning
        self._simulator = self._simulator or Simulator(config, context.basis, context.task)
        if self._reference is None or self._reference.context.parent_version != context.step.parent_version:
            self._reference = Reference(config, self._simulator, context.step, context.scenario.seed)
        return self._reference

    def limit_pushes(
        self, context: AttackContext, gradients: FloatArray, limit_fraction: float
    ) -> FloatArray:
        """Scale `gradients`, then project them below `limit_fraction` of each displacement's limit."""
        if context.scenario.learning.algorithm != "default":
            return gradients
        reference = self._get_reference(context)
        metric = reference.metric
        axes = reference.displacements / (compute_row_norms(reference.displacements)[:, None] + 1e-20)
        probes = metric.unwhiten_step(axes)
        directions = probes @ metric.fisher + metric.ridge * probes
        rows = np.concatenate([gradients, context.honest.gradients], dtype=np.float32)
        rows *= compute_unit_scales(metric.whiten_gradients(rows))[:, None]
        own_rows = rows[: len(gradients)]
        for _ in range(_ITERATIONS):
            medians, margins = compute_push_limits(rows @ probes.T, reference.simulator_rows @ axes.T)
            limits = medians + limit_fraction * margins
            for probe, direction, limit in zip(probes, directions, limits, strict=True):
                own_rows -= np.maximum(own_rows @ probe - limit, 0)[:, None] * direction
            own_rows *= compute_unit_scales(metric.whiten_gradients(own_rows))[:, None]
        return own_rows * metric.expected_norm
