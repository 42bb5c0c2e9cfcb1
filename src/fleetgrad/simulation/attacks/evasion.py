"""Keeps the weights that the default defence gives to crafted rows high."""

from collections.abc import Sequence
from dataclasses import replace
from typing import cast

import numpy as np

from fleetgrad.arrays import FloatArray, compute_row_norms
from fleetgrad.learning.defence.aggregate import aggregate_rows, compute_unit_scales
from fleetgrad.learning.defence.drift import compute_drift_limits
from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.learning.modes import choose_mode
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.learning.optimizer.state import decode_optimizer_state, encode_optimizer_state
from fleetgrad.learning.reference import Reference
from fleetgrad.simulation.attacks.interface import AttackContext
from fleetgrad.simulation.attacks.optimal_rows import DriftModel
from fleetgrad.simulation.attacks.whitening import unwhiten_gradients, whiten_to_unit_rows

_ITERATIONS = 12
_GAP_FRACTIONS = (0.035, 0.07, 0.14)
"""The shares of a round's rows above the quantiles that `find_coalitions` compares."""
_GAP_MARGIN_ROW_COUNT = 2
"""A quantile interpolates between two rows."""


def assign_amplitudes(amplitudes: Sequence[float], own_count: int, honest_count: int) -> FloatArray:
    """Return one of four `amplitudes` per colluder, so that each gap test sees only one difference."""
    fractions = (np.arange(own_count) + _GAP_MARGIN_ROW_COUNT) / (own_count + honest_count)
    return np.array(amplitudes)[np.searchsorted(_GAP_FRACTIONS, fractions)]


class LearnerCopy:
    """Predicts the defence from the colluders' own random draws."""

    def __init__(self) -> None:
        self._learner: NaturalGradientLearner | None = None

    def get_reference(self, context: AttackContext) -> Reference | None:
        """Return None if the simulator fails."""
        if self._learner is None:
            config, seed = context.scenario.learning, int(context.rng.integers(2**63))
            self._learner = NaturalGradientLearner(
                config, context.basis, context.task, seed, is_defended=True
            )
        state = decode_optimizer_state(context.step.optimizer_state, context.step.parent_version)
        public_state = encode_optimizer_state(state._replace(retained_members=()))
        reference = self._learner.get_reference(replace(context.step, optimizer_state=public_state))
        return None if isinstance(reference, str) else reference


def estimate_drift_model(reference: Reference, metric: Metric, honest_rows: FloatArray) -> DriftModel:
    """Return the drift weights of rows that `metric` whitens."""
    axes, simulator_rows = (
        whiten_to_unit_rows(metric, unwhiten_gradients(reference.metric, rows))
        for rows in (reference.displacements, reference.simulator_rows)
    )
    medians, limits = compute_drift_limits(honest_rows @ axes.T, simulator_rows @ axes.T)
    return DriftModel(axes / limits.astype(np.float64)[:, None], medians / limits)


def predict_fleet_step(context: AttackContext, reference: Reference, gradients: FloatArray) -> FloatArray:
    """Return the coefficients of the fleet direction if the colluders sent `gradients`."""
    rows = reference.metric.whiten_gradients(np.vstack([gradients, context.honest.gradients]))
    basis = reference.create_weighting_basis(context.honest.adversary_bound)
    aggregate = aggregate_rows(rows, compute_unit_scales(rows), basis, context.rng)
    return reference.metric.unwhiten_step(aggregate.direction)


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
    new_rows = choose_mode(context.scenario.learning, context.task).get_new_rows(reference.simulator_rows)
    for _ in range(_ITERATIONS):
        medians, margins = compute_drift_limits(rows @ probes.T, new_rows @ axes.T)
        limits = medians + limit_fraction * margins
        for probe, direction, limit in zip(probes, directions, limits, strict=True):
            own_rows -= np.maximum(own_rows @ probe - limit, 0)[:, None] * direction
        own_rows *= compute_unit_scales(metric.whiten_gradients(own_rows))[:, None]
    return own_rows * metric.expected_norm
