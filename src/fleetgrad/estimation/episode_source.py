"""The episodes that a gradient estimator runs, whether a simulated task or a controller supplies them."""

from typing import Any, Literal, NamedTuple, Protocol, TypeVar, cast

from fleetgrad.arrays import BoolArray, FloatArray, IntArray

Population = Literal["fleet", "simulator", "evaluation"]
"""Whose dynamics: the controllers', the learner's own mis-specified model, or the held-out set."""


class ObservationField(NamedTuple):
    """The policy sees (value - offset) / scale."""

    description: str
    offset: float
    scale: float


class EpisodeBatch(Protocol):
    """Episodes that advance in lockstep, one per row."""

    def get_observations(self) -> FloatArray:
        """Return the current float32 observations, of order one, with shape (rows, observation_size)."""

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        """Apply one action per row and return (rewards, finished), each with shape (rows,).

        Continuous actions have shape (rows, action_size) and lie in [-1, 1]. Discrete actions are indexes
        with shape (rows,). A finished row ignores its action and earns zero from then on.
        """


class DifferentiableEpisodes(EpisodeBatch, Protocol):
    """Optional for continuous actions: the episodes of a task that sets `has_derivatives = True`."""

    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        """Return an objective's gradient with respect to one step's actions, with shape (rows, action_size).

        After the episodes have ended, this is called once for each `step` call, last first. The arguments are
        the objective's gradients with respect to that step's rewards and the observations that followed it.
        The batch itself carries the gradient with respect to its state from call to call.
        """


def defines_derivatives(batch: EpisodeBatch) -> bool:
    """A wrapper must define the method itself: a forwarded one would ignore what the wrapper changes."""
    return hasattr(type(batch), "backpropagate_step")


class EpisodeSource(Protocol):
    """The part of a task that a gradient estimate needs."""

    @property
    def horizon(self) -> int:
        """The largest number of steps in an episode."""

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> EpisodeBatch:
        """Start one episode per row.

        A row depends only on (population, member index, episode seed) and its actions, not on the other
        rows. The member index fixes the dynamics; the episode seed fixes weather and initial state.
        """


Source = TypeVar("Source", bound=EpisodeSource)


def get_training_task(task: Source) -> Source:
    """Return the task's optional `training_task`, whose fleet population is the controllers' own models.

    A wrapper that forwards attributes is returned as it is, so wrap the result of this function.
    """
    return cast(Any, task).training_task if hasattr(type(task), "training_task") else task
