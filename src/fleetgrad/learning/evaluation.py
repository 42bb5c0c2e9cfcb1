"""The return of the deployed policy, by default on the held-out population."""

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.trajectories import compute_deployed_returns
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
    return compute_deployed_returns(spec, parameters, batch, task.horizon)
