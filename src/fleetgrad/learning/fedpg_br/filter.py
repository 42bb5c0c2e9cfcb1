"""The Byzantine filter of FedPG-BR (Fan et al., 2021, algorithm 1.1)."""

import math
from concurrent.futures import Executor

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray

_GRAM_COLUMN_COUNT = 2**14


def compute_squared_distances(rows: FloatArray, executor: Executor) -> FloatArray:
    """Return all pairwise squared distances, from one symmetric BLAS product per range of columns."""

    def compute_gram(start: int) -> FloatArray:
        columns = rows[:, start : start + _GRAM_COLUMN_COUNT]
        with np.errstate(over="ignore", invalid="ignore"):
            return columns @ columns.T

    gram = np.zeros((len(rows), len(rows)))
    with np.errstate(invalid="ignore"):
        for part in executor.map(compute_gram, range(0, rows.shape[1], _GRAM_COLUMN_COUNT)):
            gram += part
        squares = gram.diagonal()[:, None] + gram.diagonal() - 2 * gram
    return np.where(np.isfinite(squares), np.maximum(squares, 0), np.inf)


def select_within_radius(squared_distances: FloatArray, radius: float) -> BoolArray:
    """Accept the rows within `radius` of the mean of medians. A median has a majority within `radius`."""
    is_near = squared_distances <= radius**2
    medians = np.flatnonzero(2 * is_near.sum(axis=1) > len(is_near))
    if not len(medians):
        return np.zeros(len(is_near), bool)
    # The median with the least sum of squared distances to the medians is the one nearest their mean.
    accepted: BoolArray = is_near[medians[squared_distances[np.ix_(medians, medians)].sum(axis=1).argmin()]]
    return accepted


def filter_gradients(
    squared_distances: FloatArray,
    *,
    sigma: float,
    episode_count: int,
    failure_probability: float,
    max_adversary_fraction: float,
) -> tuple[BoolArray, int]:
    """Return the accepted rows and the number of the rule that chose them."""
    row_count = len(squared_distances)
    confidence = 2 * math.log(2 * row_count / failure_probability)
    accepted = select_within_radius(squared_distances, 2 * sigma * math.sqrt(confidence / episode_count))
    if accepted.sum() >= (1 - max_adversary_fraction) * row_count:
        return accepted, 1
    return select_within_radius(squared_distances, 2 * sigma), 2
