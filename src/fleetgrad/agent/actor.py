"""Acting on a real building, one step at a time, and turning its episodes into gradients."""

import math
from typing import NamedTuple

import numpy as np

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.sources import Gradient, LatestGradient
from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.learning.estimator import compute_full_gradient
from fleetgrad.learning.trajectories import Trajectories
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import SampleArray
from fleetgrad.policy.network import sample_actions, select_actions


class _Step(NamedTuple):
    observation: FloatArray
    sample: SampleArray
    reward: float = math.nan


class Actor:
    """Call `select_action` and `record_reward` at each step, and `end_episode` after the last.

    A gradient needs `episode_count` episodes under one policy, so the actor explores under the policy that
    was installed when the first of them began. It uses the latest policy without exploration if
    `episode_count` is 0, and while a gradient of that policy waits for a slot, as on an offline controller.
    """

    def __init__(self, basis: BlockBasis, episode_count: int, discount: float) -> None:
        if episode_count < 0 or episode_count == 1:
            raise InputError(f"episode_count={episode_count} is neither 0 nor at least 2")
        self.source = LatestGradient()
        """The gradient source for `AgentRuntime`."""
        self._basis = basis
        self._episode_count = episode_count
        self._discount = discount
        self._rng = np.random.default_rng()
        self._policy: Policy | None = None
        self._parameters = basis.initial_parameters
        self._episodes: list[list[_Step]] = []
        self._steps: list[_Step] = []
        self._is_episode_start = True
        self._is_recording = False

    def select_action(self, policy: Policy | None, observation: FloatArray) -> SampleArray | None:
        """Return None if there is no policy or a value is not finite. The episode then gives no gradient."""
        spec = self._basis.spec
        if np.shape(observation) != (spec.observation_size,):
            raise InputError(
                f"observation has shape {np.shape(observation)}, expected ({spec.observation_size},)"
            )
        if self._is_episode_start:
            self._start_episode(policy)
        if policy is None:
            return None
        if not (self._is_recording or self._episodes):
            self._load_policy(policy)
        with np.errstate(all="ignore"):
            observations = np.array([observation], np.float32)
            if self._is_recording:
                samples, actions = sample_actions(spec, self._parameters, observations, self._rng)
                self._steps.append(_Step(observations[0], samples[0]))
            else:
                actions = select_actions(spec, self._parameters, observations)
        if np.isfinite(observations).all() and np.isfinite(actions).all():
            return np.asarray(actions[0])
        self._is_recording = False
        return None

    def record_reward(self, reward: float) -> None:
        """Give the reward of the last action. An episode with a missing reward gives no gradient."""
        if self._steps:
            self._steps[-1] = self._steps[-1]._replace(reward=reward)

    def end_episode(self) -> None:
        if self._is_recording and all(math.isfinite(step.reward) for step in self._steps):
            self._episodes.append(self._steps)
        self._steps, self._is_episode_start, self._is_recording = [], True, False
        if self._policy is not None and self._episodes and len(self._episodes) == self._episode_count:
            trajectories, self._episodes = _pad_episodes(self._episodes), []
            values = compute_full_gradient(
                self._basis.spec, self._parameters, trajectories, discount=self._discount
            )
            self.source.put_gradient(Gradient(self._policy, values))

    def _start_episode(self, policy: Policy | None) -> None:
        self._is_episode_start = False
        if policy is None or self._episode_count == 0:
            return
        if not self._episodes:
            self._load_policy(policy)
        self._is_recording = bool(self._episodes) or not self.source.has_gradient(policy.version)

    def _load_policy(self, policy: Policy) -> None:
        if self._policy is None or self._policy.version != policy.version:
            self._policy, self._parameters = policy, self._basis.reconstruct(policy.coefficients)


def _pad_episodes(episodes: list[list[_Step]]) -> Trajectories:
    lengths = np.array([len(steps) for steps in episodes])
    active = np.arange(lengths.max()) < lengths[:, None]
    arrays = []
    for column in zip(*[step for steps in episodes for step in steps], strict=True):
        values = np.array(column)
        arrays.append(np.zeros(active.shape + values.shape[1:], values.dtype))
        arrays[-1][active] = values
    observations, samples, rewards = arrays
    return Trajectories(observations, samples, rewards, active)
