"""The learner's own simulator. Every result is a function of its arguments, so caching changes nothing."""

from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import get_training_task
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.estimation.trajectories import collect_trajectories, run_episodes
from fleetgrad.learning.calibration.members import create_calibrated_task, draw_member_indexes
from fleetgrad.learning.linearization import EpisodeReplay, Linearization, is_linearizable, linearize_episodes
from fleetgrad.learning.modes import choose_mode
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec

_STATE_COUNT = 2048
_MIN_STATE_EPISODE_COUNT = 8
_STEP_COUNT = 3072
"""Of the episodes behind one set of returns."""
_PERTURBATION_PERIOD = 4
"""One state in this many gets unit noise, so that the metric covers states which the simulator lacks."""
_MIN_EPISODE_COUNT, _MAX_EPISODE_COUNT = 32, 128
_EPISODES_PER_MEMBER = 4
_MEMBERS_PER_BATCH = 16
_CONTROL_BATCH_COUNT, _CONTROL_BUDGET_RATIO = 16, 2
"""The controls get this multiple of the members' budget of steps."""
_CACHED_VERSION_COUNT = 16


class MemberBatch(NamedTuple):
    member_indexes: IntArray
    seed: int
    """Fixes the episodes and the exploration noise."""
    calibration: bytes = b""
    episode_count: int = _EPISODES_PER_MEMBER


class SampledEpisodes(NamedTuple):
    returns: FloatArray
    """NaN where the simulator's return is not finite."""
    observations: FloatArray
    episode_indexes: IntArray
    """The episode of each observation."""


GradientCall = tuple[FloatArray, int, MemberBatch]
"""The arguments of `Simulator.estimate_gradients` and `Simulator.linearize_batch`."""
EpisodeCall = tuple[Coefficients, int, bytes]
"""The arguments of `Simulator.get_episodes`."""


class Simulator:
    def __init__(self, config: LearningConfig, basis: BlockBasis, task: Task) -> None:
        self._config, self.basis, self.task = config, basis, get_training_task(task)
        self.mode = choose_mode(config, task)
        step_count, min_count, max_count = self.mode.member_budget
        self.member_count = min(
            max(step_count // (_EPISODES_PER_MEMBER * task.horizon), min_count), max_count
        )
        control_budget = _CONTROL_BUDGET_RATIO * step_count // task.horizon
        self._control_batch_count = min(_CONTROL_BATCH_COUNT, self.member_count)
        self._control_episode_count: int = min(
            max(control_budget // self._control_batch_count, _EPISODES_PER_MEMBER),
            max(config.episodes_per_gradient, 1),  # 0 in a job that is not yet resolved
        )
        """An agent's count, as far as the budget allows. The controls run within the step's timeout."""
        self._control_count = min(
            max(control_budget // self._control_episode_count, self._control_batch_count), self.member_count
        )
        self.control_signal_ratio: float = (config.episodes_per_gradient / self._control_episode_count) ** 0.5
        self.signal_ratio: float = (config.episodes_per_gradient / _EPISODES_PER_MEMBER) ** 0.5
        """The mean of an agent's normalized gradient over that of a member here, which has other episodes."""
        self.is_linearizable = is_linearizable(basis.spec, task, _MEMBERS_PER_BATCH * _EPISODES_PER_MEMBER)
        self.get_parameters = lru_cache(_CACHED_VERSION_COUNT)(basis.reconstruct)
        episode_count = min(max(_STEP_COUNT // task.horizon, _MIN_EPISODE_COUNT), _MAX_EPISODE_COUNT)
        # A cached method would form a reference cycle, and keep the memory of every earlier job.
        self._get_episodes = lru_cache(_CACHED_VERSION_COUNT)(
            partial(_sample_episodes, basis.spec, self.task, self.get_parameters, episode_count)
        )

    def prefetch_results(
        self,
        gradient_calls: Sequence[GradientCall],
        episode_calls: Sequence[EpisodeCall] = (),
        linearization_calls: Sequence[GradientCall] = (),
    ) -> None:
        """Announce calls that may follow. A subclass can compute them in parallel."""

    def get_episodes(
        self, coefficients: Coefficients, seed: int, calibration: bytes = b""
    ) -> SampledEpisodes:
        return self._get_episodes(coefficients, seed, calibration)

    def clear_episodes(self) -> None:
        self._get_episodes.cache_clear()

    def sample_observations(
        self, parameters: FloatArray, calibration: bytes, rng: np.random.Generator
    ) -> FloatArray:
        """Return finite observations that the policy visits, in a random order."""
        batches: list[FloatArray] = []
        task = create_calibrated_task(self.task, calibration)
        state_count, episode_length = 0, float(self.task.horizon)
        while state_count < _STATE_COUNT // 2:
            member_count = max(int((_STATE_COUNT - state_count) / episode_length), _MIN_STATE_EPISODE_COUNT)
            members = rng.integers(2**31, size=member_count)
            episodes = collect_trajectories(
                self.basis.spec, parameters, task, members, rng, episode_count=1, population="simulator"
            )
            batches.append(episodes.observations[episodes.active])
            state_count += len(batches[-1])
            episode_length = len(batches[-1]) / member_count
        observations = np.concatenate(batches)
        finite_indexes = np.flatnonzero(np.isfinite(observations).all(axis=1))
        if 2 * len(finite_indexes) < state_count:
            raise FloatingPointError("most of the simulator's observations are not finite")
        observations = observations[rng.permutation(finite_indexes)[:_STATE_COUNT]]
        perturbed = observations[::_PERTURBATION_PERIOD]
        perturbed += rng.standard_normal(perturbed.shape, np.float32)
        return np.asarray(observations)

    def draw_batches(
        self, retained_members: tuple[int, ...], calibration: bytes, rng: np.random.Generator
    ) -> list[MemberBatch]:
        """Return independent batches of `member_count` members: `retained_members`, then new ones."""
        members = draw_member_indexes(self.member_count, calibration, rng)
        members[: len(retained_members)] = retained_members[: len(members)]
        batches = np.array_split(members, -(-len(members) // _MEMBERS_PER_BATCH))
        return [MemberBatch(batch, int(rng.integers(2**63)), calibration) for batch in batches]

    def draw_control_batches(
        self, retained_members: tuple[int, ...], calibration: bytes, rng: np.random.Generator
    ) -> list[MemberBatch]:
        """Like `draw_batches`, for members that run about as many episodes as an agent."""
        members = draw_member_indexes(self._control_count, calibration, rng)
        retained_members = retained_members[: len(members) // 2]
        members[: len(retained_members)] = retained_members
        return [
            MemberBatch(batch, int(rng.integers(2**63)), calibration, self._control_episode_count)
            for batch in np.array_split(members, self._control_batch_count)
        ]

    def estimate_gradients(self, parameters: FloatArray, block_index: int, batch: MemberBatch) -> FloatArray:
        """Return one row per member, zero if it is not finite."""
        blocks = estimate_block_gradients(
            self.basis,
            parameters,
            create_calibrated_task(self.task, batch.calibration),
            batch.member_indexes,
            [[block_index]] * len(batch.member_indexes),
            np.random.default_rng(batch.seed),
            episode_count=batch.episode_count,
            discount=self._config.discount,
            population="simulator",
        )
        rows = np.concatenate(blocks)
        rows[~np.isfinite(rows).all(axis=1)] = 0
        return rows

    def linearize_batch(
        self, parameters: FloatArray, block_index: int, batch: MemberBatch
    ) -> Linearization | None:
        members, rng = batch.member_indexes.repeat(_EPISODES_PER_MEMBER), np.random.default_rng(batch.seed)
        task = create_calibrated_task(self.task, batch.calibration)
        return linearize_episodes(self.basis, parameters, block_index, task, members, rng)

    def create_replay(self, calls: Sequence[GradientCall]) -> EpisodeReplay | None:
        """Return None unless there are `calls`, and each has a linearization."""
        parts = [part for call in calls if (part := self.linearize_batch(*call))]
        if not 0 < len(parts) == len(calls):
            return None
        task = create_calibrated_task(self.task, calls[0][2].calibration)
        return EpisodeReplay(task, parts, _EPISODES_PER_MEMBER, self.basis.spec.action_std)


def _sample_episodes(
    spec: PolicySpec,
    task: Task,
    get_parameters: Callable[[Coefficients], FloatArray],
    episode_count: int,
    coefficients: Coefficients,
    seed: int,
    calibration: bytes,
) -> SampledEpisodes:
    """Run a policy on the members, episodes and exploration noise that `seed` fixes.

    Without exploration, the return of a discrete policy can jump although its divergence is small.
    """
    rng = np.random.default_rng(seed)
    member_indexes, episode_seeds = rng.integers(2**31, size=(2, episode_count))
    batch = create_calibrated_task(task, calibration).start_episodes(
        "simulator", member_indexes, episode_seeds
    )
    episodes = run_episodes(spec, get_parameters(coefficients), batch, task.horizon, rng)
    returns = episodes.rewards.sum(axis=1, dtype=np.float64)
    return SampledEpisodes(
        np.where(np.isfinite(returns), returns, np.nan),
        episodes.observations[episodes.active],
        np.nonzero(episodes.active)[0],
    )
