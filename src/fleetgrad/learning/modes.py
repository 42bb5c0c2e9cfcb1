"""The parts of a step that depend on whether the learner's simulator covers the fleet."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.ranges import is_fleet_covered
from fleetgrad.envs.task import Task
from fleetgrad.learning.defence.aggregate import Aggregate
from fleetgrad.learning.defence.concentration import compute_norm_bound
from fleetgrad.learning.optimizer.corrective import Proposal
from fleetgrad.learning.optimizer.member_selection import get_new_rows, select_members
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.learning.optimizer.trusted_step import TrustedStep
from fleetgrad.policy.coefficients import Coefficients

_CHECK_BATCH_COUNT = 2


class MemberBudget(NamedTuple):
    """The members of one step run about `step_count` environment steps in all."""

    step_count: int
    min_member_count: int
    max_member_count: int


class CheckPlan(NamedTuple):
    """The rows and the episodes of the returns that `check_version` compares."""

    policies: list[Coefficients]
    seeds: list[int]


class FleetStep:
    """Follows the fleet's direction alone."""

    direction = own_projection = 0.0
    """The simulator's part of the step."""
    max_coefficient_lag = 0.1
    """No step is taken at this root mean square change of the coefficients since the agents' version.

    The features have then rotated, and the metric amplifies the part of a gradient that no longer fits them.
    """

    def propose_step(
        self,
        aggregate: Aggregate,
        fleet_step_size: float,
        step_size: float,
        correction: float = 0.0,
        majority_gain: float = 0.0,
    ) -> Proposal:
        direction = aggregate.direction
        return Proposal(direction, fleet_step_size, float(aggregate.mean @ direction), direction)


class UntrustedMode:
    """The simulator may be wrong, so it can only shorten the fleet's step."""

    member_budget = MemberBudget(3072, 2, 32)
    decay_ratio = 1
    moves_policy = False

    def compute_norm_bound(self, second_moment: float, member_norms: FloatArray, probability: float) -> float:
        return compute_norm_bound(second_moment, member_norms[:0], probability)

    def plan_check(self, plan: CheckPlan, rng: np.random.Generator) -> CheckPlan:
        """Add the opposite move from the trusted version, which measures the simulator's own slope."""
        parent, _, trusted = plan.policies
        return CheckPlan(
            [*plan.policies, trusted.add_deltas(trusted.compute_deltas_from(parent))], plan.seeds
        )

    def create_step_rule(self, member_rows: FloatArray, metric: Metric) -> FleetStep:
        return FleetStep()

    def get_new_rows(self, member_rows: FloatArray) -> FloatArray:
        return member_rows

    def select_members(self, unit_rows: FloatArray, member_rows: FloatArray, weights: FloatArray) -> IntArray:
        return np.arange(0)


class TrustedMode:
    """The simulator is declared to cover the fleet, so it moves the policy unless a majority dissents."""

    member_budget = MemberBudget(24_576, 8, 256)
    moves_policy = True
    decay_ratio = 2
    """A trusted step has half the gain of the fleet's own, so late steps then have the same length."""

    def compute_norm_bound(self, second_moment: float, member_norms: FloatArray, probability: float) -> float:
        return compute_norm_bound(second_moment, member_norms, probability)

    def plan_check(self, plan: CheckPlan, rng: np.random.Generator) -> CheckPlan:
        """Only new episodes give a valid confidence bound."""
        return CheckPlan(plan.policies, rng.integers(2**63, size=_CHECK_BATCH_COUNT).tolist())

    def create_step_rule(self, member_rows: FloatArray, metric: Metric) -> TrustedStep:
        return TrustedStep(member_rows, metric)

    def get_new_rows(self, member_rows: FloatArray) -> FloatArray:
        return get_new_rows(member_rows)

    def select_members(self, unit_rows: FloatArray, member_rows: FloatArray, weights: FloatArray) -> IntArray:
        return select_members(unit_rows, member_rows, weights)


def choose_mode(config: LearningConfig, task: Task) -> TrustedMode | UntrustedMode:
    is_trusted = is_fleet_covered(task) and config.corrective_steps and config.algorithm == "default"
    return TrustedMode() if is_trusted else UntrustedMode()
