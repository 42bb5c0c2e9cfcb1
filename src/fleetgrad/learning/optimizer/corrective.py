"""Variance-reduced corrective steps, as in SVRG and FedPG-BR, restricted to one direction."""

from collections.abc import Callable
from typing import NamedTuple

from fleetgrad.arrays import FloatArray

_CURVATURE_MARGIN = 2.0
"""The steps stop before the fleet's optimum even if the simulator has only half of the fleet's curvature."""


class Proposal(NamedTuple):
    """A whitened step of `step_size * direction`, which `take_corrective_steps` may shorten."""

    direction: FloatArray
    step_size: float
    slope: float
    """How strongly the gradients favour `direction`."""
    sensitivity: FloatArray
    """A change of the mean row changes `slope` by its product with this."""
    majority_sensitivity: FloatArray | None = None
    """The same for the mean encoded row, of which the majority's part of `direction` consists."""


def take_corrective_steps(
    slope: float, compute_slope_change: Callable[[float], float], increment: float, step_count: int
) -> float:
    """Return how far to move along a direction, in at most `step_count` steps of at most `increment`.

    `slope` is the fleet's gradient along the direction, at the policy that the agents used.
    `compute_slope_change` gives the simulator's gradient along it after a given distance, minus that at the
    agents' policy, on the same episodes. Their sum estimates the fleet's slope at the new point. This
    can therefore shorten a step, but neither start nor turn one.
    """
    distance = 0.0
    for _ in range(step_count if slope > 0 else 0):
        remaining_fraction = 1 + _CURVATURE_MARGIN * compute_slope_change(distance) / slope
        if remaining_fraction <= 0:
            break
        distance += increment * min(remaining_fraction, 1)
    return distance
