"""The return of the deployed policy, by default on the held-out population."""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.task import Population, Task
from fleetgrad.policy.network import select_actions
from fleetgrad.policy.spec import PolicySpec


def evaluate_returns(
    spec: PolicySpec,
    parameters: FloatArray,
    task: Task,
    member_indexes: IntArray,
    episode_seeds: IntArray,
    population: Population = "evaluation",
) -> FloatArray:
    """Return each row's undiscounted return under the deterministic policy."""
    batch = task.start_episodes(population, member_indexes, episode_seeds)
    returns = np.zeros(len(member_indexes))
    for _ in range(task.horizon):
        rewards, finished = batch.step(select_actions(spec, parameters, batch.get_observations()))
        returns += rewards
        if finished.all():
            break
    return returns
