"""What an attack knows and what it controls."""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import ClassVar

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.scenario import Scenario
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import EpisodeSource, Population
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.learning.interface import GradientBatch, Learner, StepContext
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.simulation.links import DelaySampler, sample_no_delay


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

    @cached_property
    def parameters(self) -> FloatArray:
        """Of the parent version."""
        return self.basis.reconstruct(self.step.history.get_coefficients(self.step.parent_version))

    def estimate_gradients(
        self,
        member_indexes: IntArray,
        task: EpisodeSource | None = None,
        episode_count: int | None = None,
        population: Population = "fleet",
    ) -> FloatArray:
        """Return each member's gradient at the parent version, as an honest controller computes it."""
        config = self.scenario.learning
        gradients = estimate_block_gradients(
            self.basis,
            self.parameters,
            task or self.task,
            member_indexes,
            [[self.step.block_index]] * len(member_indexes),
            self.rng,
            episode_count=episode_count or config.episodes_per_gradient,
            discount=config.discount,
            population=population,
        )
        return np.concatenate(gradients)


@dataclass(frozen=True)
class CraftedRows:
    gradients: FloatArray
    """With the shape of `AttackContext.own_gradients`."""
    base_versions: IntArray | None = None
    """The versions to claim, if not the true ones."""
    submission_counts: IntArray | None = None
    """How many submissions each adversary sends, if not one: zero abstains, more floods."""
    send_delays: FloatArray | None = None
    """The seconds for which each adversary holds its submission back. A late one waits for its next slot."""


class Attack:
    """Behaves honestly. A subclass overrides the stages that it corrupts.

    In `simulate`, adversaries move last in each round. The other methods may run in other processes, on other
    instances, than `craft_rows`. An adversary's agent index is its member index plus one.
    """

    includes_offline_devices: ClassVar[bool] = False
    """If True, the adversaries are `fleet.adversary_fraction` of `enrolled_count`, not of `online_count`."""

    def create_link(self, member_index: int, rng: random.Random) -> DelaySampler:
        """As in `LinkModel`. By default nothing is late or lost."""
        return sample_no_delay

    def iterate_sessions(self, member_index: int, rng: random.Random) -> Iterator[tuple[float, float]]:
        """As in `AvailabilityModel`. By default the adversary is always online."""
        yield 0.0, math.inf

    def record_outcome(self, agent_index: int, outcome: str) -> None:
        """Learn the outcome of one submission, such as "applied", "filtered" or "stale"."""

    def wrap_task(self, task: Task) -> Task:
        """Return the task as the adversaries' controllers experience it."""
        return task

    def alter_parameters(self, basis: BlockBasis, parameters: FloatArray, version: int) -> FloatArray:
        """Return the parameters that the adversaries really run when they should run `parameters`."""
        return parameters

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        return CraftedRows(context.own_gradients)
