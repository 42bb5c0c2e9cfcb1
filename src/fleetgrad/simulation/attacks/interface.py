"""What an attack knows and what it controls."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.scenario import Scenario
from fleetgrad.envs.task import Task
from fleetgrad.learning.interface import GradientBatch, Learner, StepContext
from fleetgrad.policy.basis import BlockBasis


@dataclass(frozen=True)
class AttackContext:
    scenario: Scenario
    basis: BlockBasis
    task: Task
    fleet_seconds: float
    step: StepContext
    honest: GradientBatch
    """In `simulate`, exactly the honest rows of this round. In `fleet`, this process's recent honest rows."""
    own_gradients: FloatArray
    """What each adversary with a slot computed from its own building, in the active block."""
    own_agent_indexes: IntArray
    """Of the rows of `own_gradients`, in the numbering of `honest.agent_indexes`."""
    get_learner: Callable[[], Learner]
    """The defence. In `simulate` it is the coordinator's own instance, random draws included."""
    rng: np.random.Generator

    @property
    def round_index(self) -> int:
        return round(self.fleet_seconds / self.scenario.coordinator.round_seconds)


@dataclass(frozen=True)
class CraftedRows:
    gradients: FloatArray
    """With the shape of `AttackContext.own_gradients`."""
    base_versions: IntArray | None = None
    """The versions to claim, if not the true ones."""
    submission_counts: IntArray | None = None
    """How many submissions each adversary sends, if not one: zero abstains, more floods."""


class Attack:
    """Behaves honestly. A subclass overrides the stages that it corrupts.

    Adversaries are always online, on links without delay or loss. In `simulate` they move last in each round.
    `wrap_task` and `alter_parameters` may run in other processes, on other instances, than `craft_rows`.
    """

    def wrap_task(self, task: Task) -> Task:
        """Return the task as the adversaries' controllers experience it."""
        return task

    def alter_parameters(self, basis: BlockBasis, parameters: FloatArray, version: int) -> FloatArray:
        """Return the parameters that the adversaries really run when they should run `parameters`."""
        return parameters

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        return CraftedRows(context.own_gradients)
