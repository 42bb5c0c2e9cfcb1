"""Variance-reduced corrective steps from the reference policy (SVRG, as in FedPG-BR)."""

import math
from collections.abc import Callable

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.metric import Metric

_MAX_NOISE_RATIO = 2.0
_MIN_SIGNAL_RATIO = 1.25
_SIMULATOR_ERROR = 0.1
"""The error of the simulator's term, as a fraction of a row's norm."""


def has_correctable_signal(mean_norm: float, sampling_error: float, row_norm: float) -> bool:
    """Return True if the mean row is significant, and its true part exceeds the simulator's error."""
    return mean_norm > max(
        _MIN_SIGNAL_RATIO * sampling_error, math.hypot(sampling_error, _SIMULATOR_ERROR * row_norm)
    )


def shrink_difference(estimates: FloatArray, shift: FloatArray) -> FloatArray:
    """Combine two independent estimates of the change of the gradient over a step along `shift`.

    The slope along `shift` is one number and so precise; it may only oppose the step. The remainder is mostly
    noise for a small step, and is scaled by the fraction of its squared norm on which the estimates agree.
    """
    slopes = estimates @ shift / max(float(shift @ shift), 1e-30)
    remainders = estimates - slopes[:, None] * shift
    remainder: FloatArray = remainders.mean(axis=0)
    agreement = float(remainders[0] @ remainders[1]) / max(float(remainder @ remainder), 1e-30)
    return min(float(slopes.mean()), 0) * shift + max(agreement, 0) * remainder


def take_corrective_steps(
    aggregate: FloatArray,
    metric: Metric,
    compute_gradients: Callable[[FloatArray], FloatArray],
    *,
    rate: float,
    max_increment_divergence: float,
    max_step_count: int,
) -> tuple[FloatArray, int]:
    """Return the real coefficients after a step along the whitened `aggregate` and the count of later steps.

    Each later step follows aggregate + simulator gradient(here) - simulator gradient(reference), and is no
    longer than the first. So a zero aggregate gives a zero step, whatever the simulator's own optimum.
    The steps end when the difference is twice as noisy as one gradient, as when episodes diverge chaotically.
    """
    max_norm = min((2 * max_increment_divergence) ** 0.5, rate * float(np.linalg.norm(aggregate)))

    def compute_increment(direction: FloatArray) -> FloatArray:
        norm = float(np.linalg.norm(direction))
        return metric.unwhiten_step(direction * (rate if rate * norm <= max_norm else max_norm / norm))

    values = compute_increment(aggregate)
    if max_step_count == 0:
        return values, 0
    reference_gradients = metric.whiten_gradients(compute_gradients(np.zeros_like(values)))
    for step_count in range(max_step_count):
        estimates = metric.whiten_gradients(compute_gradients(values)) - reference_gradients
        if not _compute_noise(estimates) < _MAX_NOISE_RATIO * _compute_noise(reference_gradients):
            return values, step_count
        shift = metric.whiten_gradients(metric.fisher @ values)
        values += compute_increment(aggregate + shrink_difference(estimates, shift))
    return values, max_step_count


def _compute_noise(estimates: FloatArray) -> float:
    return float(np.linalg.norm(estimates[0] - estimates[1]))
