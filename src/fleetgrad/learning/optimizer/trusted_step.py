"""The corrective step on a simulator that covers the fleet. No agent can predict its draws."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.aggregate import Aggregate
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.learning.defence.influence import FleetGain
from fleetgrad.learning.optimizer.corrective import Proposal
from fleetgrad.learning.optimizer.member_selection import get_new_rows
from fleetgrad.learning.optimizer.metric import Metric

SIMULATOR_GAIN = 0.5
_SIMULATOR_RIDGE = 0.3
"""With the fleet's smaller ridge, a harmed minority of members could not outweigh a fifth of the rows."""


class TrustedStep:
    """Follows the members' mean row, shrunk along the directions in which they disagree."""

    max_coefficient_lag = float("inf")
    """The members' gradients have no lag, and correct the error of the agents' gradients."""

    def __init__(self, member_rows: FloatArray, metric: Metric) -> None:
        mean = member_rows.mean(axis=0)
        self._covariance, self._fleet_gain = Covariance(member_rows - mean), FleetGain(metric)
        self.direction = SIMULATOR_GAIN * self._covariance.shrink_vector(mean, _SIMULATOR_RIDGE)
        self.own_projection = (
            SIMULATOR_GAIN / len(member_rows) / (float(np.linalg.norm(self.direction)) + 1e-9)
        )
        """The most that a member's own part of `direction` adds to its row's component along it."""
        self._fleet_scale = self._fleet_gain.compute_fleet_scale(get_new_rows(member_rows))

    def propose_step(
        self,
        aggregate: Aggregate,
        fleet_step_size: float,
        step_size: float,
        correction: float = 0.0,
        majority_gain: float = 0.0,
    ) -> Proposal:
        """`correction` moves the weight from the simulator and the bounded fleet part to the majority."""
        ratio = self._fleet_scale * fleet_step_size / step_size
        direction = self.direction + ratio * self._fleet_gain.bound_direction(aggregate.direction)
        trusted_weight = (1 - correction) ** 2
        majority_weight = correction * majority_gain * fleet_step_size / step_size
        direction = trusted_weight * direction + majority_weight * aggregate.majority_direction
        # The members' covariance stands in for that of the fleet.
        fleet_part = trusted_weight * ratio * self._fleet_gain.scale_vector(direction)
        sensitivity = self._covariance.shrink_vector(fleet_part)
        sensitivity += (
            trusted_weight * SIMULATOR_GAIN * self._covariance.shrink_vector(direction, _SIMULATOR_RIDGE)
        )
        majority_part = self._covariance.shrink_vector(majority_weight * direction) if correction else None
        return Proposal(direction, step_size, float(direction @ direction), sensitivity, majority_part)
