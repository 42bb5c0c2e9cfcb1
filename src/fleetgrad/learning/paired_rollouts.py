"""The change of the return and of its gradient over a step, according to the learner's own simulator."""

from functools import cached_property

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.estimation.advantages import compute_advantages, compute_return_residuals
from fleetgrad.estimation.estimator import compute_weighted_score
from fleetgrad.estimation.trajectories import Trajectories, run_episodes
from fleetgrad.policy.basis import BlockBasis

_PAIRS_PER_MEMBER = 8
_EPISODES_PER_MEMBER = 2 * _PAIRS_PER_MEMBER
_STEP_COUNT = 4608
_STANDARD_ERROR_COUNT = 2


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
        self._member_indexes = rng.integers(2**31, size=member_count).repeat(_EPISODES_PER_MEMBER)
        self._episode_seeds = np.tile(rng.integers(2**31, size=(member_count, _PAIRS_PER_MEMBER)), 2).ravel()
        self._noise_seed = int(rng.integers(2**63))

    def compute_gradients(self, values: FloatArray) -> FloatArray:
        """Return two independent estimates of a member's gradient after a step of `values`."""
        parameters = self._parameters + self._basis.expand(values, self._block_index)
        episodes = self._run_episodes(parameters)
        middle = len(self._member_indexes) // 2
        halves = (episodes.select_episodes(slice(middle)), episodes.select_episodes(slice(middle, None)))
        return np.stack([self._compute_mean_gradient(parameters, half) for half in halves])

    def measure_concavity(self, values: FloatArray) -> float:
        """Return a lower confidence bound, at least 0, on minus the second derivative along `values`.

        It is a second difference of the mean normalized advantage, so the simulator's own slope cancels.
        The inner point is near the start, so that a sudden loss anywhere after it counts.
        """
        returns, weights = self._reference_returns
        quarter, end = (
            self._run_episodes(self._parameters + self._basis.expand(step, self._block_index)).rewards.sum(
                axis=1
            )
            for step in (values / 4, values)
        )
        samples = 8 / 3 * weights * (4 * quarter - 3 * returns - end)
        bound = float(samples.mean() - _STANDARD_ERROR_COUNT * samples.std() / len(samples) ** 0.5)
        return bound if 0 < bound < np.inf else 0.0

    def has_rare_successes(self) -> bool:
        """Return True if most episodes have one and the same return, and the others are better."""
        returns = self._reference_returns[0]
        median = np.median(returns)
        return bool(np.mean(returns == median) > 0.5 and returns.mean() > median)

    @cached_property
    def _reference_returns(self) -> tuple[FloatArray, FloatArray]:
        """Each episode's return, and the factor that converts it to a mean normalized advantage."""
        episodes = self._run_episodes(self._parameters)
        weights = []
        for member in _split_members(episodes):
            residuals = compute_return_residuals(member, self._config.discount)
            scale = float(np.linalg.norm(residuals)) * float(member.active.sum()) ** 0.5
            weights.append(_EPISODES_PER_MEMBER / scale if scale else 0.0)
        return episodes.rewards.sum(axis=1), np.repeat(weights, _EPISODES_PER_MEMBER)

    def _run_episodes(self, parameters: FloatArray) -> Trajectories:
        batch = self._task.start_episodes("simulator", self._member_indexes, self._episode_seeds)
        rng = np.random.default_rng(self._noise_seed)
        return run_episodes(self._basis.spec, parameters, batch, self._task.horizon, rng)

    def _compute_mean_gradient(self, parameters: FloatArray, episodes: Trajectories) -> FloatArray:
        """Normalize each member's advantages as a controller does, then subtract each episode's twin."""
        members = _split_members(episodes)
        advantages = np.array([compute_advantages(member, self._config.discount) for member in members])
        twins = advantages.reshape(len(members), 2, -1)
        weights = (twins - twins[:, ::-1]).reshape(episodes.active.shape)
        # A controller's gradient grows with the square root of its episode count.
        weights *= (self._config.episodes_per_gradient / _EPISODES_PER_MEMBER) ** 0.5 / len(members)
        gradient = compute_weighted_score(self._basis.spec, parameters, episodes, weights)
        return self._basis.project(gradient, self._block_index)


def _split_members(episodes: Trajectories) -> list[Trajectories]:
    starts = range(0, len(episodes.active), _EPISODES_PER_MEMBER)
    return [episodes.select_episodes(slice(start, start + _EPISODES_PER_MEMBER)) for start in starts]
