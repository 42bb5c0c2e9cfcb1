"""Episodes under the exploring policy. Runs on controllers, so it imports only NumPy."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.estimation.episode_source import EpisodeBatch, EpisodeSource, Population
from fleetgrad.policy.heads import SampleArray, create_head
from fleetgrad.policy.network import compute_activations, select_actions, split_layers
from fleetgrad.policy.spec import PolicySpec

MemberParameters: TypeAlias = FloatArray | Sequence[FloatArray]
"""One parameter vector for all members, or one per member. Members have equal numbers of rows."""


@dataclass(frozen=True)
class Trajectories:
    """Episodes padded to one length. Every array starts with the axes (episodes, steps)."""

    observations: FloatArray
    samples: SampleArray
    """The result of `draw_samples`: continuous actions before clipping, or action indexes."""
    rewards: FloatArray
    active: BoolArray
    """False in the padding after the end of an episode."""
    activations: tuple[FloatArray, ...] = ()
    """The output of each layer under the sampling parameters, undefined in the padding.

    If empty, it is computed when needed.
    """

    def select_episodes(self, episodes: slice, steps: slice = slice(None)) -> "Trajectories":
        return Trajectories(
            self.observations[episodes, steps],
            self.samples[episodes, steps],
            self.rewards[episodes, steps],
            self.active[episodes, steps],
            tuple(values[episodes, steps] for values in self.activations),
        )

    def trim_padding(self) -> "Trajectories":
        """Drop the steps after the end of the longest episode."""
        return self.select_episodes(slice(None), slice(int(self.active.any(axis=0).sum())))

    def select_active_steps(self, values: SampleArray) -> SampleArray:
        """Merge the (episodes, steps) axes of `values` and drop the padding."""
        return values.reshape(-1, *values.shape[2:]) if self.active.all() else values[self.active]

    def list_active_activations(self) -> list[FloatArray]:
        """Return the input of every layer, followed by the network's output, with one row per active step."""
        return [self.select_active_steps(values) for values in (self.observations, *self.activations)]

    def split_members(self, member_count: int) -> Iterator["Trajectories"]:
        """Yield each member's run of episodes."""
        episode_count = len(self.active) // member_count
        for start in range(0, len(self.active), episode_count):
            yield self.select_episodes(slice(start, start + episode_count)).trim_padding()


class StepTerms(NamedTuple):
    """The gradient of one member's total return, as a weighted sum over terms and active steps."""

    weights: FloatArray
    """In reward units, with shape (terms, steps)."""
    deltas: list[list[FloatArray]]
    """The result of `backpropagate` for each term."""


def collect_trajectories(
    spec: PolicySpec,
    parameters: MemberParameters,
    task: EpisodeSource,
    member_indexes: IntArray | Sequence[int],
    rng: np.random.Generator,
    *,
    episode_count: int,
    population: Population = "fleet",
) -> Trajectories:
    """Run `episode_count` independent episodes per member. Member i has the i-th run of episodes."""
    row_members = np.repeat(np.asarray(member_indexes, np.int64), episode_count)
    batch = task.start_episodes(population, row_members, rng.integers(2**31, size=len(row_members)))
    return run_episodes(spec, parameters, batch, task.horizon, rng)


def list_member_parameters(parameters: MemberParameters, member_count: int) -> Sequence[FloatArray]:
    return [parameters] * member_count if isinstance(parameters, np.ndarray) else parameters


def group_rows(
    spec: PolicySpec, parameters: MemberParameters, row_count: int
) -> list[tuple[list[FloatArray], slice]]:
    """Return the layers and the rows of each run of members that share one parameter array."""
    member_parameters = list_member_parameters(parameters, 1)
    groups, start = [], 0
    for _, run in itertools.groupby(member_parameters, key=id):
        arrays = list(run)
        stop = start + len(arrays) * row_count // len(member_parameters)
        groups.append((split_layers(spec, arrays[0]), slice(start, stop)))
        start = stop
    return groups


def run_episodes(
    spec: PolicySpec,
    parameters: MemberParameters,
    batch: EpisodeBatch,
    horizon: int,
    rng: np.random.Generator,
) -> Trajectories:
    """Run `batch` to its end. The noise of a (row, step) depends only on `rng`, not on `parameters`."""
    head = create_head(spec)
    observations = batch.get_observations()
    groups = group_rows(spec, parameters, len(observations))
    shape = (len(observations), horizon)
    activations = [
        np.zeros((*shape, spec.observation_size), np.float32),
        *(np.empty((*shape, size), np.float32) for size in spec.hidden_sizes),
        np.zeros((*shape, spec.action_size), np.float32),
    ]
    is_discrete = spec.action_kind == "discrete"
    samples: SampleArray = np.zeros(shape, np.int64) if is_discrete else np.zeros_like(activations[-1])
    rewards = np.zeros(shape, np.float32)
    active = np.zeros(shape, bool)
    finished = np.zeros(len(observations), bool)
    for step in range(horizon):
        active[:, step] = ~finished
        is_any_finished = finished.any()
        for layers, span in groups:
            rows = span.start + np.flatnonzero(~finished[span]) if is_any_finished else span
            for history, values in zip(
                activations, compute_activations(layers, observations[rows]), strict=True
            ):
                history[rows, step] = values
        samples[:, step] = head.draw_samples(activations[-1][:, step], rng)
        rewards[:, step], finished = batch.step(head.convert_to_actions(samples[:, step]))
        if finished.all():
            break
        observations = batch.get_observations()
    return Trajectories(activations[0], samples, rewards, active, tuple(activations[1:])).trim_padding()


def compute_deployed_returns(
    spec: PolicySpec, parameters: FloatArray, batch: EpisodeBatch, horizon: int
) -> FloatArray:
    """Run `batch` to its end without exploration, and return each row's undiscounted return."""
    returns: FloatArray = np.zeros(1)
    for _ in range(horizon):
        rewards, finished = batch.step(select_actions(spec, parameters, batch.get_observations()))
        returns = returns + rewards
        if finished.all():
            break
    return returns
