"""The corrective step on a simulator that covers the fleet. No agent can predict its draws."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.aggregate import Aggregate
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.learning.defence.influence import FleetGain, compute_fleet_scale
from fleetgrad.learning.optimizer.corrective import Proposal
from fleetgrad.learning.optimizer.member_selection import get_new_rows
from fleetgrad.learning.optimizer.metric import Metric

SIMULATOR_GAIN = 0.5
_SIMULATOR_RIDGE = 0.3
"""With the fleet's smaller ridge, a harmed minority of members could not outweigh a fifth of the rows."""
MIN_RELIANCE_MEMBER_COUNT = 128
"""A task with long episodes has fewer members, and so too few candidates for the votes."""
_MIN_NEW_MEMBER_WEIGHT = 0.3
"""At a `vote_reliance` of one, relative to the members' mean weight."""


class StepBalance(NamedTuple):
    """How the fleet's influence is divided between its direct part and its votes for members."""

    vote_reliance: float = 0.0
    """From 0 to 1. It raises the weight and the rank bonus of the retained members."""
    fleet_factor: float = 1.0
    member_factor: float = 1.0


_BALANCES_BY_MEAN_GAIN = {
    0.6: StepBalance(),
    0.8: StepBalance(1.0, 0.2, 7 / 6),
    1.2: StepBalance(1.0, 0.1, 1.5),
}
"""Tuned in journal/recorded-25-shifted-ranges-limit.md. Below 0.6, a shift to the votes raised the lowest
retained gain by 0.02, but lowered the honest gain (journal/recorded-2-inventory-margin.md)."""


def interpolate_balance(mean_gain: float, member_count: int) -> StepBalance:
    """Shift the fleet's influence to the votes as the members' `mean_gain` rises.

    The fleet's full direct part overshoots if a few eigenvectors hold most of the Fisher matrix's trace.
    """
    if member_count < MIN_RELIANCE_MEMBER_COUNT:
        return StepBalance()
    gains, columns = list(_BALANCES_BY_MEAN_GAIN), zip(*_BALANCES_BY_MEAN_GAIN.values(), strict=True)
    return StepBalance._make(float(np.interp(mean_gain, gains, column)) for column in columns)


class TrustedStep:
    """Follows the members' mean row, shrunk along the directions in which they disagree."""

    max_coefficient_lag = float("inf")
    """The members' gradients have no lag, and correct the error of the agents' gradients."""

    def __init__(self, member_rows: FloatArray, metric: Metric) -> None:
        mean, new_rows = member_rows.mean(axis=0), get_new_rows(member_rows)
        self._covariance, self._fleet_gain = Covariance(member_rows - mean), FleetGain(metric)
        self.direction = self._convert_to_direction(mean)
        mean_gain = self._fleet_gain.compute_mean_gain(new_rows)
        self._balance = interpolate_balance(mean_gain, len(member_rows))
        self.vote_reliance = self._balance.vote_reliance
        self._fleet_scale = self._balance.fleet_factor * compute_fleet_scale(mean_gain)
        transferred_weight = self.vote_reliance * (1 - _MIN_NEW_MEMBER_WEIGHT)
        self._vote_offset = transferred_weight * self._convert_to_direction(mean - new_rows.mean(axis=0))
        """Added to `direction`, this transfers weight from the new members to the retained ones."""

    def _convert_to_direction(self, row: FloatArray) -> FloatArray:
        return SIMULATOR_GAIN * self._covariance.shrink_vector(row, _SIMULATOR_RIDGE)

    def propose_step(self, aggregate: Aggregate, fleet_step_size: float, step_size: float) -> Proposal:
        direction, member_factor = self.direction, 1.0
        if fleet_step_size:  # with fleet_weight=0, there are no votes
            member_factor = self._balance.member_factor
            direction = member_factor * (direction + self._vote_offset)
        ratio = self._fleet_scale * fleet_step_size / step_size
        direction = direction + ratio * self._fleet_gain.bound_direction(aggregate.direction)
        # The members' covariance stands in for that of the fleet.
        sensitivity = ratio * self._covariance.shrink_vector(self._fleet_gain.scale_vector(direction))
        sensitivity += member_factor * self._convert_to_direction(direction)
        return Proposal(direction, step_size, float(direction @ direction), sensitivity)
