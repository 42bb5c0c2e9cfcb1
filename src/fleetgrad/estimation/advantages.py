"""Advantage estimates from one controller's own episodes. Imports only NumPy."""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.estimation.trajectories import Trajectories

_FOLD_COUNT = 4
_EPISODES_PER_SEED = 4
_RIDGE = 10.0
"""In steps: observations are of order one."""
_MAX_UNDISCOUNTED_STEPS = 100
_MIN_LOOKAHEAD_STEPS, _MAX_LOOKAHEAD_STEPS = 50, 100


def choose_discount(step_count: int) -> float:
    """Return 1 for short episodes. In long ones, rewards a quarter of an episode away are mostly noise."""
    if step_count <= _MAX_UNDISCOUNTED_STEPS:
        return 1.0
    return 1 - 1 / min(max(step_count / 4, _MIN_LOOKAHEAD_STEPS), _MAX_LOOKAHEAD_STEPS)


def compute_discounted_sums(values: FloatArray, discount: float) -> FloatArray:
    """Return the sum over later steps h >= t of discount^(h - t) * values[:, h]."""
    sums = values.astype(np.float64)
    shift = 1
    while shift < sums.shape[1]:
        sums[:, :-shift] += discount**shift * sums[:, shift:]
        shift *= 2
    return sums


def compute_return_residuals(trajectories: Trajectories, discount: float | None) -> FloatArray:
    """Return each step's return minus a baseline, with shape (episodes, steps) and zero in the padding.

    The baseline is the mean return at that step plus a ridge regression on the observation, scaled by two
    powers of the remaining time. It is fitted on other episodes only, so it adds no bias.
    A `discount` of None selects `choose_discount` of the longest episode.
    """
    active = trajectories.active
    episode_count, step_count, observation_size = trajectories.observations.shape
    if discount is None:
        discount = choose_discount(int(active.sum(axis=1).max()))
    returns = compute_discounted_sums(trajectories.rewards * active, discount)
    remaining = np.linspace(1, 0, step_count, endpoint=False)[:, None]
    # Columns: the features, the return, then 1. Episode e is in fold e % _FOLD_COUNT; the padding is zero.
    table = np.zeros((episode_count + -episode_count % _FOLD_COUNT, step_count, 2 * observation_size + 2))
    rows = table[:episode_count]
    np.multiply(trajectories.observations, remaining, out=rows[..., :observation_size])
    np.multiply(trajectories.observations, remaining**0.3, out=rows[..., observation_size:-2])
    rows[..., -2], rows[..., -1] = returns, 1
    rows[~active] = 0
    folds = table.reshape(-1, _FOLD_COUNT, *table.shape[1:]).swapaxes(0, 1)
    samples = folds.reshape(_FOLD_COUNT, -1, table.shape[2])
    # The statistics of all other folds are the total minus the fold's own.
    sums, moments = folds.sum(axis=1), samples.mT @ samples
    sums, moments = sums.sum(axis=0) - sums, moments.sum(axis=0) - moments
    means = sums / np.maximum(sums[..., -1:], 1)
    moments -= sums.mT @ means
    ridge = _RIDGE * np.eye(2 * observation_size)
    slopes = np.linalg.solve(moments[:, :-2, :-2] + ridge, moments[:, :-2, -2:-1])
    weights = np.concatenate([-slopes, np.ones((_FOLD_COUNT, 1, 1))], axis=1)
    residuals = (folds[..., :-1] @ weights[:, None]) - (means[..., :-1] @ weights)[:, None]
    residuals = residuals.swapaxes(0, 1).reshape(-1, step_count)[:episode_count]
    # Rounding error must not become a direction when all episodes have the same rewards.
    is_significant = np.abs(residuals) > 1e-9 * np.abs(returns).max()
    return np.where(active & is_significant, residuals, 0.0)


def assign_seed_indexes(episode_count: int) -> IntArray:
    """Return each episode's seed index. About four episodes share a seed.

    If there are several seeds, all episodes of one are in the same fold of `compute_return_residuals`.
    """
    if episode_count < 2 * _FOLD_COUNT:
        return np.zeros(episode_count, np.int64)
    seeds_per_fold = max(episode_count // (_FOLD_COUNT * _EPISODES_PER_SEED), 1)
    return np.arange(episode_count) % (_FOLD_COUNT * seeds_per_fold)


def subtract_seed_baseline(residuals: FloatArray, active: BoolArray) -> FloatArray:
    """Remove the part of each residual that the other episodes with the same seed predict.

    The slope of the prediction is near 1 if the seed decides the return, as weather does, and near 0 if
    episodes diverge after their start. It is fitted on the other seeds.
    """
    seed_indexes = assign_seed_indexes(len(residuals))
    has_seed = (seed_indexes == np.unique(seed_indexes)[:, None]).astype(np.float64)
    other_counts = (has_seed @ active)[seed_indexes] - 1
    baselines = ((has_seed @ residuals)[seed_indexes] - residuals) * active / np.maximum(other_counts, 1)
    products, squares = (has_seed @ (baselines * values).sum(axis=1) for values in (residuals, baselines))
    slopes = np.clip((products.sum() - products) / np.maximum(squares.sum() - squares, 1e-300), 0, 1)
    result: FloatArray = residuals - slopes[seed_indexes, None] * baselines
    return result


def compute_advantages(trajectories: Trajectories, discount: float | None) -> FloatArray:
    """Return `compute_return_residuals` with a sum of squares of one, unless they are all zero.

    The normalization makes an honest gradient's covariance about the Fisher matrix, whatever the scale of
    the rewards and the number of steps.
    """
    residuals = compute_return_residuals(trajectories, discount)
    return (residuals / (float(np.linalg.norm(residuals)) or 1.0)).astype(np.float32)
