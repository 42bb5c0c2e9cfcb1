"""Advantage estimates from one controller's own episodes. Imports only NumPy."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.trajectories import Trajectories


def compute_discounted_sums(values: FloatArray, discount: float) -> FloatArray:
    """Return the sum over later steps h >= t of discount^(h - t) * values[:, h]."""
    sums = values.astype(np.float64)
    shift = 1
    while shift < sums.shape[1]:
        sums[:, :-shift] += discount**shift * sums[:, shift:]
        shift *= 2
    return sums


def compute_advantages(trajectories: Trajectories, discount: float) -> FloatArray:
    """Return one weight per (episode, step), zero in the padding, with a sum of squares of one.

    The normalization makes an honest gradient's covariance about the Fisher matrix, whatever the scale of
    the rewards and the number of steps. The weights are all zero if the episodes' returns do not differ.
    """
    active = trajectories.active
    returns = compute_discounted_sums(trajectories.rewards * active, discount)
    advantages = (returns - returns.sum(axis=0) / np.maximum(active.sum(axis=0), 1)) * active
    norm = np.linalg.norm(advantages)
    if not norm > 1e-9 * np.linalg.norm(returns):
        return np.zeros(active.shape, np.float32)
    weights: FloatArray = (advantages / norm).astype(np.float32)
    return weights
