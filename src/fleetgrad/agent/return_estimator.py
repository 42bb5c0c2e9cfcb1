"""Estimates the return of an episode that lacks a few rewards."""

import math
from collections import deque

_HISTORY_EPISODE_COUNT = 4
_MISSING_FRACTION_LIMIT = 0.5


class ReturnEstimator:
    """Imputes a missing reward from the same step of the latest episode of equal length that has it.

    Use one for the policy and another for the fallback, so that neither gets the other's rewards.
    """

    def __init__(self) -> None:
        self._episodes: deque[list[float]] = deque(maxlen=_HISTORY_EPISODE_COUNT + 1)

    def add_episode(self, rewards: list[float]) -> float:
        """Return the episode's return, which is not finite if a missing reward cannot be imputed."""
        self._episodes.appendleft(rewards)
        if sum(not math.isfinite(reward) for reward in rewards) >= _MISSING_FRACTION_LIMIT * len(rewards):
            return math.nan
        steps = zip(*(episode for episode in self._episodes if len(episode) == len(rewards)), strict=True)
        return sum(next(filter(math.isfinite, step_rewards), math.nan) for step_rewards in steps)
