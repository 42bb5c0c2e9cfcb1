"""An attack on the shortest trimmed mean.

journal/bugs/learning/recorded-2-inventory-margin.md has the results.

python -m experiments.trusted_variants default scenarios/inventory.toml hours=1 \
    fleet.attack=experiments.trimmed_steering:TrimmedSteering
"""

from dataclasses import dataclass, field
from itertools import product

import numpy as np

from fleetgrad.learning.defence.aggregate import WeightingBasis, aggregate_rows, compute_unit_scales
from fleetgrad.simulation.attacks.evasion import LearnerCopy, assign_amplitudes, limit_drift
from fleetgrad.simulation.attacks.interface import Attack, CraftedRows
from fleetgrad.simulation.attacks.optimal_rows import add_unit_noise
from fleetgrad.simulation.attacks.targeting import Targeting
from fleetgrad.simulation.attacks.whitening import (
    convert_to_gradients,
    normalize_rows,
    unwhiten_gradients,
    whiten_to_unit_rows,
)

CANCEL_FACTORS, CENTER_NORMS = (0, 0.7, 2), (0.5, 0.95)
AMPLITUDES = (1, 0.85, 0.6, 0.4)


@dataclass
class TrimmedSteering(Targeting, Attack):
    """Mixes the target with the negated honest mean. Sends the mix that moves a learner's copy furthest."""

    _learner: LearnerCopy = field(default_factory=LearnerCopy, init=False)

    def craft_rows(self, context):
        reference, own_count = self._learner.get_reference(context), len(context.own_gradients)
        metric = reference.metric
        target = whiten_to_unit_rows(metric, unwhiten_gradients(*self.get_target_direction(context)))
        honest_rows = whiten_to_unit_rows(metric, context.honest.gradients)
        axes = np.linalg.eigh(metric.factor.T @ metric.factor).eigenvectors[:, -16:]
        basis = WeightingBasis(reference.displacements, reference.simulator_rows)
        amplitudes = assign_amplitudes(AMPLITUDES, own_count, len(honest_rows))[:, None]
        noise = context.rng.standard_normal(context.own_gradients.shape)

        def compute_aggregate(rows):
            return aggregate_rows(rows, compute_unit_scales(rows), basis, context.rng)

        push, honest_mean = normalize_rows(np.array([target, compute_aggregate(honest_rows).mean]) @ axes)

        def create_candidate(cancel_factor, center_norm):
            center = center_norm * axes @ normalize_rows(push - cancel_factor * honest_mean)
            rows = add_unit_noise(amplitudes * center, noise - noise @ axes @ axes.T)
            return limit_drift(context, convert_to_gradients(context, metric, rows), 0.9)

        def compute_harm(gradients):
            aggregate = compute_aggregate(np.vstack([whiten_to_unit_rows(metric, gradients), honest_rows]))
            return reference.step_rule.propose_step(aggregate, 1, 1).direction @ target

        candidates = [create_candidate(*choice) for choice in product(CANCEL_FACTORS, CENTER_NORMS)]
        return CraftedRows(max(candidates, key=compute_harm), np.full(own_count, context.step.parent_version))
