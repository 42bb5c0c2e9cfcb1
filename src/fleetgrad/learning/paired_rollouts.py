"""The change of the policy gradient over a step, according to the learner's own simulator."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.learning.advantages import compute_advantages
from fleetgrad.learning.estimator import compute_weighted_score
from fleetgrad.learning.trajectories import Trajectories, run_episodes
from fleetgrad.policy.basis import BlockBasis

_PAIRS_PER_MEMBER = 8
_STEP_COUNT = 6144


class PairedRollouts:
    """Simulator episodes under the reference policy, which can be repeated under nearby policies.

    A repeat has the same members, episode seeds and exploration noise, so the noise of a difference of
    gradients shrinks with the step. Each episode also has a twin with other noise, which is its baseline.
    """

    def __init__(
        self,
        basis: BlockBasis,
        task: Task,
        config: LearningConfig,
        parameters: FloatArray,
        block_index: int,
        episode_length: float,
        rng: np.random.Generator,
    ) -> None:
        self._basis, self._task, self._config = basis, task, config
        self._parameters, self._block_index = parameters, block_index
        member_count = 2 * max(1, round(_STEP_COUNT / (4 * _PAIRS_PER_MEMBER * episode_length)))
        self._member_indexes = rng.integers(2**31, size=member_count).repeat(2 * _PAIRS_PER_MEMBER)
        self._episode_seeds = np.tile(rng.integers(2**31, size=(member_count, _PAIRS_PER_MEMBER)), 2).ravel()
        self._noise_seed = int(rng.integers(2**63))

    def compute_gradients(self, values: FloatArray) -> FloatArray:
        """Return two independent estimates of a member's gradient after a step of `values`."""
        parameters = self._parameters + self._basis.expand(values, self._block_index)
        batch = self._task.start_episodes("simulator", self._member_indexes, self._episode_seeds)
        rng = np.random.default_rng(self._noise_seed)
        episodes = run_episodes(self._basis.spec, parameters, batch, self._task.horizon, rng)
        middle = len(self._member_indexes) // 2
        halves = (episodes.select_episodes(slice(middle)), episodes.select_episodes(slice(middle, None)))
        return np.stack([self._compute_mean_gradient(parameters, half) for half in halves])

    def _compute_mean_gradient(self, parameters: FloatArray, episodes: Trajectories) -> FloatArray:
        """Normalize each member's advantages as a controller does, then subtract each episode's twin."""
        size = 2 * _PAIRS_PER_MEMBER
        members = [episodes.select_episodes(slice(i, i + size)) for i in range(0, len(episodes.active), size)]
        advantages = np.array([compute_advantages(member, self._config.discount) for member in members])
        twins = advantages.reshape(len(members), 2, -1)
        weights = (twins - twins[:, ::-1]).reshape(episodes.active.shape)
        # A controller's gradient grows with the square root of its episode count.
        weights *= (self._config.episodes_per_gradient / size) ** 0.5 / len(members)
        gradient = compute_weighted_score(self._basis.spec, parameters, episodes, weights)
        return self._basis.project(gradient, self._block_index)
