"""Importance sampling of a calendar's days.

A cold day with an event costs tens of times as much as a mild one. Under uniform sampling, the per-agent
normalization would scale down the few gradients that contain one, and the policy would neglect those days.
"""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.building_model.days import CALENDAR_STREAM
from fleetgrad.estimation.hashing import Keys, draw_uniform

_UNIFORM_SHARE = 0.2


class DaySampler:
    def __init__(self, day_indexes: IntArray, costs: FloatArray) -> None:
        """Most of a day's probability is proportional to its element of `costs`."""
        weights = _UNIFORM_SHARE + (1 - _UNIFORM_SHARE) * costs / (costs.mean() or 1.0)
        self._day_indexes, self._reward_scales = day_indexes, weights.mean() / weights
        self._boundaries = 2 * np.cumsum(weights)[:-1] / weights.sum() - 1

    def draw_days(self, episode_keys: Keys) -> tuple[IntArray, FloatArray]:
        """Return a day per key, and the factor on its rewards that keeps the mean return unbiased."""
        choices = np.searchsorted(self._boundaries, draw_uniform(episode_keys, 1, CALENDAR_STREAM)[0])
        return self._day_indexes[choices], self._reward_scales[choices]
