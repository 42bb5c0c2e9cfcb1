"""Estimates the return of an episode that lacks a few rewards."""

import math
import statistics
from collections import deque
from typing import NamedTuple

_HISTORY_EPISODE_COUNT, _CANDIDATE_COUNT = 8, 3
_MISSING_FRACTION_LIMIT = 0.5


class ReturnEstimate(NamedTuple):
    value: float
    is_partial: bool
    """True if only some of the rewards could be compared between the policy and the fallback."""


class _Episode(NamedTuple):
    rewards: list[float]
    is_policy: bool


class ReturnEstimator:
    """Imputes a missing reward from the same step of recent episodes of equal length.

    A reward that the policy's episodes lack comes from the fallback's, and the reverse. That hides their
    difference, so the estimate is partial if the gap persists. If both lack it, the episode's median
    replaces it, unless recent episodes had most of their return in one step that may be the missing one.
    """

    def __init__(self) -> None:
        self._episodes: deque[_Episode] = deque(maxlen=_HISTORY_EPISODE_COUNT)

    def add_episode(self, rewards: list[float], is_policy: bool) -> ReturnEstimate:
        """The value is NaN if at least half of `rewards` are missing, or if one cannot be imputed."""
        recent_episodes = list(self._episodes)
        history = [episode for episode in recent_episodes if len(episode.rewards) == len(rewards)]
        self._episodes.appendleft(_Episode(rewards, is_policy))
        measured_rewards = list(filter(math.isfinite, rewards))
        missing_indexes = [index for index, reward in enumerate(rewards) if not math.isfinite(reward)]
        if len(missing_indexes) >= _MISSING_FRACTION_LIMIT * len(rewards):
            return ReturnEstimate(math.nan, bool(measured_rewards))
        episode_return, is_partial = sum(measured_rewards), False
        if not missing_indexes:
            return ReturnEstimate(episode_return, is_partial)
        median_reward = statistics.median(measured_rewards)
        own_rows = [_shift_rewards(row, rewards) for row, flag in history if flag == is_policy]
        other_rows = [_shift_rewards(row, rewards) for row, flag in history if flag != is_policy]
        for index in missing_indexes:
            if (reward := _select_reward(own_rows, index)) is None:
                reward = _select_reward(other_rows, index)
                is_partial |= reward is not None and len(own_rows) >= _CANDIDATE_COUNT
            if reward is None and any(_may_be_peak(index, rewards, row) for row, _ in recent_episodes):
                return ReturnEstimate(math.nan, True)
            episode_return += median_reward if reward is None else reward
        return ReturnEstimate(episode_return, is_partial)


def _may_be_peak(index: int, rewards: list[float], earlier_rewards: list[float]) -> bool:
    """True if one of `earlier_rewards` outweighs the rest, and `index` is as far from the start or end."""
    magnitudes = [abs(reward) if math.isfinite(reward) else 0.0 for reward in earlier_rewards]
    peak_index = magnitudes.index(max(magnitudes))
    is_aligned = index - peak_index in (0, len(rewards) - len(earlier_rewards))
    return is_aligned and 2 * magnitudes[peak_index] > sum(magnitudes)


def _shift_rewards(earlier_rewards: list[float], rewards: list[float]) -> list[float]:
    """Add to `earlier_rewards` the median difference at the steps that both lists have."""
    differences = (reward - earlier for reward, earlier in zip(rewards, earlier_rewards, strict=True))
    offset = statistics.median(list(filter(math.isfinite, differences)) or [math.nan])
    return [reward + offset for reward in earlier_rewards]


def _select_reward(rows: list[list[float]], index: int) -> float | None:
    """Return the latest rewards' median by magnitude, or the smaller of two, which omits one outlier."""
    candidates = [row[index] for row in rows if math.isfinite(row[index])][:_CANDIDATE_COUNT]
    return sorted(candidates, key=abs)[(len(candidates) - 1) // 2] if candidates else None
