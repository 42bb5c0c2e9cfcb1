"""Episodes under the exploring policy. Runs on controllers, so it imports only NumPy."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.task import EpisodeBatch, Population, Task
from fleetgrad.policy.heads import SampleArray, create_head
from fleetgrad.policy.network import compute_activations, split_layers
from fleetgrad.policy.spec import PolicySpec


@dataclass(frozen=True)
class Trajectories:
    """Episodes padded to one length. Every array starts with the axes (episodes, steps)."""

    observations: FloatArray
    samples: SampleArray
    """The first result of `sample_actions`: continuous actions before clipping, or action indexes."""
    rewards: FloatArray
    active: BoolArray
    """False in the padding after the end of an episode."""
    activations: tuple[FloatArray, ...] = ()
    """The output of each layer under the sampling parameters. If empty, it is computed when needed."""

    def select_episodes(self, episodes: slice) -> "Trajectories":
        return Trajectories(
            self.observations[episodes],
            self.samples[episodes],
            self.rewards[episodes],
            self.active[episodes],
            tuple(values[episodes] for values in self.activations),
        )

    def select_active_steps(self, values: SampleArray) -> SampleArray:
        """Merge the (episodes, steps) axes of `values` and drop the padding."""
        return values.reshape(-1, *values.shape[2:]) if self.active.all() else values[self.active]


def collect_trajectories(
    spec: PolicySpec,
    parameters: FloatArray,
    task: Task,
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


def run_episodes(
    spec: PolicySpec, parameters: FloatArray, batch: EpisodeBatch, horizon: int, rng: np.random.Generator
) -> Trajectories:
    """Run `batch` to its end. The noise of a (row, step) depends only on `rng`, not on `parameters`."""
    head = create_head(spec)
    layers = split_layers(spec, parameters)
    observations = batch.get_observations()
    shape = (len(observations), horizon)
    sizes = (spec.observation_size, *spec.hidden_sizes, spec.action_size)
    activations = [np.zeros((*shape, size), np.float32) for size in sizes]
    is_discrete = spec.action_kind == "discrete"
    samples: SampleArray = np.zeros(shape, np.int64) if is_discrete else np.zeros_like(activations[-1])
    rewards = np.zeros(shape, np.float32)
    active = np.zeros(shape, bool)
    rows: slice | IntArray = slice(None)
    for step in range(horizon):
        step_activations = compute_activations(layers, observations[rows])
        for history, values in zip(activations, step_activations, strict=True):
            history[rows, step] = values
        samples[:, step] = head.draw_samples(activations[-1][:, step], rng)
        active[rows, step] = True
        rewards[:, step], finished = batch.step(head.convert_to_actions(samples[:, step]))
        if finished.all():
            break
        if finished.any():
            rows = np.flatnonzero(~finished)
        observations = batch.get_observations()
    steps = np.s_[:, : step + 1]
    return Trajectories(
        activations[0][steps],
        samples[steps],
        rewards[steps],
        active[steps],
        tuple(values[steps] for values in activations[1:]),
    )
