"""The interface between a control task and the code that trains on it."""

from typing import Protocol, runtime_checkable

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.episode_source import (
    DifferentiableEpisodes,
    EpisodeBatch,
    EpisodeSource,
    ObservationField,
    Population,
)
from fleetgrad.policy.spec import ActionKind

__all__ = [
    "DescribedTask",
    "DifferentiableEpisodes",
    "EpisodeBatch",
    "ObservationField",
    "Population",
    "Task",
]


@runtime_checkable
class DescribedTask(Protocol):
    """Optional for a task: what an exported policy records about its inputs and outputs."""

    @property
    def observation_schema(self) -> dict[str, ObservationField]: ...

    @property
    def action_description(self) -> str: ...


class Task(EpisodeSource, Protocol):
    """A family of control problems. Each member is one controller's own environment.

    A task whose "simulator" population covers the fleet says so with `simulator_ranges` or
    `is_simulator_exact`: see `envs.ranges`.
    """

    @property
    def observation_names(self) -> tuple[str, ...]: ...

    @property
    def action_size(self) -> int: ...

    @property
    def action_kind(self) -> ActionKind: ...

    def get_member_labels(self, population: Population, member_indexes: IntArray) -> list[str]:
        """Return each member's group, such as its building type, for per-group results."""

    def compute_baseline_returns(
        self, member_indexes: IntArray, episode_seeds: IntArray
    ) -> dict[str, FloatArray]:
        """Return the per-row returns of each non-learning baseline on the evaluation population.

        The key "thermostat" is always present: the best constant action.
        """
