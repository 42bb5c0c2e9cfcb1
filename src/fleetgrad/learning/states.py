"""States from the learner's own simulator, on which it measures Fisher matrices and divergences."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.task import Task
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import backpropagate, compute_outputs, split_layers

_ESTIMATE_STATE_COUNT = 256


class ReferenceStates:
    """About `state_count` simulator states under the reference policy, from independent episodes."""

    def __init__(
        self,
        basis: BlockBasis,
        task: Task,
        parameters: FloatArray,
        state_count: int,
        expected_episode_length: float,
        rng: np.random.Generator,
    ) -> None:
        self._basis = basis
        self._head = create_head(basis.spec)
        member_indexes = rng.integers(2**31, size=max(8, round(state_count / expected_episode_length)))
        episodes = collect_trajectories(
            basis.spec, parameters, task, member_indexes, rng, episode_count=1, population="simulator"
        )
        self.mean_episode_length = float(episodes.active.sum(axis=1).mean())
        steps = tuple(rng.permutation(np.argwhere(episodes.active))[:state_count].T)
        self._activations = [values[steps] for values in (episodes.observations, *episodes.activations)]
        self.outputs = self._activations[-1]
        output_factors = self._head.draw_fisher_factors(self.outputs, rng) / len(self.outputs) ** 0.5
        self._deltas = backpropagate(split_layers(basis.spec, parameters), self._activations, output_factors)
        self._factors: dict[int, FloatArray] = {}

    def get_fisher_factors(self, block_index: int) -> FloatArray:
        """Return one row per state. factors(a)^T factors(b) estimates the Fisher matrix of two blocks."""
        if block_index not in self._factors:
            factors = self._basis.project_samples(self._activations, self._deltas, block_index)
            self._factors[block_index] = factors
        return self._factors[block_index]

    def compute_fisher(self, row_block_index: int, column_block_index: int) -> FloatArray:
        return self.get_fisher_factors(row_block_index).T @ self.get_fisher_factors(column_block_index)

    def compute_outputs(self, parameters: FloatArray) -> FloatArray:
        """Return another policy's outputs on these states."""
        return compute_outputs(self._basis.spec, parameters, self._activations[0])

    def estimate_divergence(self, parameters: FloatArray) -> float:
        """Return another policy's divergence on a random subset of the states: enough to choose a weight."""
        subset = slice(_ESTIMATE_STATE_COUNT)
        outputs = compute_outputs(self._basis.spec, parameters, self._activations[0][subset])
        return self.compute_divergence(outputs, self.outputs[subset])

    def compute_divergence(self, base_outputs: FloatArray, outputs: FloatArray) -> float:
        return abs(float(self._head.compute_divergences(base_outputs, outputs).mean()))  # may round below 0
