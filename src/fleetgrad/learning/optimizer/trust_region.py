"""Rounds a step to the lattice, and shortens it until its measured divergences are within their bounds."""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.reference import Reference

_MAX_TRIALS = 6
_MAX_COEFFICIENT_CHANGE = 0.15
"""The root mean square of one step. A longer one rotates the network's features, whatever its divergence."""
MAX_UNCONFIRMED_DIVERGENCE = 0.01
"""Longer steps of a wrong simulator outrun the vote, and the majority's are mostly sampling noise."""


def limit_step(
    config: LearningConfig,
    reference: Reference,
    base_parameters: FloatArray,
    values: FloatArray,
    confirmed_share: float,
    rng: np.random.Generator,
) -> tuple[IntArray, float]:
    """Return `values` times a scale in [0, 1] in lattice units, and the divergence of the rounded policy.

    That policy is within `max_step_divergence` of the reference. It is within `max_drift_divergence` of
    `base_parameters`, or no further from them than the reference is. A non-finite divergence fails both.
    A step above MAX_UNCONFIRMED_DIVERGENCE is scaled to about that, but by no less than `confirmed_share`.
    """
    lattice_step, states = reference.basis.spec.lattice_step, reference.states
    base_outputs = reference.get_base_outputs(base_parameters)
    max_drift = max(config.max_drift_divergence, states.compute_divergence(base_outputs, states.outputs))
    coefficient_lag = float(np.linalg.norm(reference.parameters - base_parameters)) / len(values) ** 0.5
    lag_fraction = min(coefficient_lag / reference.step_rule.max_coefficient_lag, 1)
    max_change = _MAX_COEFFICIENT_CHANGE * (1 - lag_fraction)
    scale = min(max_change / max(float(np.sqrt(np.mean(values**2))), 1e-30), 1)
    for _ in range(_MAX_TRIALS):
        delta = reference.metric.round_step(scale * values / lattice_step, rng)
        outputs = states.compute_outputs(reference.add_step(delta * lattice_step))
        divergence = states.compute_divergence(states.outputs, outputs)
        drift = states.compute_divergence(base_outputs, outputs)
        if confirmed_share < 1 and MAX_UNCONFIRMED_DIVERGENCE < divergence < np.inf:
            scale *= max(confirmed_share, (MAX_UNCONFIRMED_DIVERGENCE / divergence) ** 0.5)
            confirmed_share = 1
            continue
        if divergence <= config.max_step_divergence and drift <= max_drift:
            return delta, divergence
        scale /= 2
    return np.zeros(len(values), np.int32), 0.0
