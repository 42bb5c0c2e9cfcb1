"""Combines the fleet's aggregate with the trusted step."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.aggregate import Aggregate
from fleetgrad.learning.defence.influence import bound_fleet_direction
from fleetgrad.learning.optimizer.trusted_step import MEAN_GAIN
from fleetgrad.learning.reference import Reference


class Proposal(NamedTuple):
    """A whitened step of `step_size * direction`, which the corrective steps may shorten."""

    direction: FloatArray
    step_size: float
    slope: float
    """How strongly the gradients favour `direction`."""
    sensitivity: FloatArray
    """A change of the mean row changes `slope` by its product with this."""


def propose_step(
    reference: Reference, aggregate: Aggregate, fleet_step_size: float, trusted_step_size: float
) -> Proposal:
    direction, trusted, member_rows = aggregate.direction, reference.trusted_step, reference.simulator_rows
    if trusted is None:
        return Proposal(direction, fleet_step_size, float(aggregate.mean @ direction), direction)
    fleet_gain = fleet_step_size / trusted_step_size
    direction = trusted.direction + fleet_gain * bound_fleet_direction(direction, member_rows)
    response = MEAN_GAIN * direction + fleet_gain * bound_fleet_direction(direction, member_rows, np.inf)
    slope = float(direction @ direction)
    return Proposal(direction, trusted_step_size, slope, trusted.covariance.shrink_vector(response))
