"""Scoring devices by how far the mean of their row statistics is from that of the other devices.

Honest buildings differ, so a device's mean of `n` rows has covariance `between + within / n`. Both terms
are fitted to the bulk of the fleet. journal/suspects.md has the measurements.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import eigh

from fleetgrad.arrays import BoolArray, FloatArray, IntArray

SUSPECT_SCORE = 4.0

_MIN_BETWEEN_VARIANCE = 0.02
_INITIAL_BETWEEN_VARIANCE = 0.1
_BULK_FRACTION = 0.75
_ITERATION_COUNT = 4
_LAG_ITERATION_COUNT = 2
_PRIOR_ROW_COUNT = 20
"""Shrinks the offset of a lag that few rows have towards zero."""
_MAX_FITTED_ROW_COUNT = 100_000


class DeviceScores(NamedTuple):
    """One row per device that has statistics."""

    agent_indexes: IntArray
    scores: FloatArray
    """The distance over all statistics, as the normal deviation that is equally improbable."""
    deviations: FloatArray
    """The signed distance in each statistic, in standard deviations."""
    is_bulk: BoolArray
    """The devices to which the model is fitted."""


def _sum_by_group(groups: IntArray, values: FloatArray, group_count: int) -> FloatArray:
    return np.stack([np.bincount(groups, column, group_count) for column in values.T], axis=1)


def _compare_devices(agent_indexes: IntArray, statistics: FloatArray) -> DeviceScores:
    """The bulk is the closest three quarters, so that a fifth of adversaries cannot widen it."""
    all_counts = np.bincount(agent_indexes)
    devices, groups = np.flatnonzero(all_counts), (np.cumsum(all_counts > 0) - 1)[agent_indexes]
    if len(devices) == 0:
        return DeviceScores(devices, np.empty(0), statistics, np.empty(0, bool))
    counts, width = all_counts[devices, None], statistics.shape[1]
    means = _sum_by_group(groups, statistics, len(devices)) / counts
    residuals = statistics - means.astype(np.float32)[groups]
    # The added terms give the statistics' own unit variance while no device has a second row.
    within = (residuals.T @ residuals + np.eye(width)) / (len(groups) - len(devices) + 1)
    deviations = (means - np.median(means, axis=0)) / np.sqrt(_INITIAL_BETWEEN_VARIANCE + 1 / counts)
    for _ in range(_ITERATION_COUNT):
        distances = np.abs(deviations).max(axis=1)
        is_bulk = distances <= np.quantile(distances, _BULK_FRACTION)
        weights = counts[:, 0] * is_bulk
        offsets = means - weights @ means / weights.sum()
        between = ((offsets.T * weights) @ offsets - within * is_bulk.sum()) / weights.sum()
        variances = np.maximum(between.diagonal(), _MIN_BETWEEN_VARIANCE) + within.diagonal() / counts
        deviations = offsets / np.sqrt(variances)
    ratios, axes = eigh(between, within)
    squares = ((offsets @ axes) ** 2 / (np.maximum(ratios, _MIN_BETWEEN_VARIANCE) + 1 / counts)).sum(axis=1)
    # The bulk understates the spread, so the median device sets the scale of a chi-squared variable. Its cube
    # root is close to normal (Wilson and Hilferty).
    root_variance = 2 / (9 * width)
    roots = np.cbrt(squares / width) / (1 - root_variance)
    scores = (roots / max(np.median(roots), 1) - 1) * (1 - root_variance) / root_variance**0.5
    return DeviceScores(devices, scores, deviations, is_bulk)


def _fit_lag_offsets(agent_indexes: IntArray, lag_bins: IntArray, statistics: FloatArray) -> FloatArray:
    """Return the mean statistics of the bulk's rows in each bin."""
    bin_count = int(lag_bins.max(initial=0)) + 1
    is_sampled = agent_indexes % (1 + len(agent_indexes) // _MAX_FITTED_ROW_COUNT) == 0
    agent_indexes, lag_bins, statistics = (
        agent_indexes[is_sampled],
        lag_bins[is_sampled],
        statistics[is_sampled],
    )
    offsets = np.zeros((bin_count, statistics.shape[1]), np.float32)
    for _ in range(_LAG_ITERATION_COUNT):
        result = _compare_devices(agent_indexes, statistics - offsets[lag_bins])
        is_bulk = np.isin(agent_indexes, result.agent_indexes[result.is_bulk])
        sums = _sum_by_group(lag_bins[is_bulk], statistics[is_bulk], bin_count)
        offsets[:] = sums / (np.bincount(lag_bins, is_bulk, bin_count)[:, None] + _PRIOR_ROW_COUNT)
    return offsets


def score_devices(agent_indexes: IntArray, lags: IntArray, statistics: FloatArray) -> DeviceScores:
    """A late gradient agrees less with its round, so each row is compared with those of a similar lag."""
    lag_bins = np.sqrt(lags).astype(np.int64)
    offsets = _fit_lag_offsets(agent_indexes, lag_bins, statistics)
    return _compare_devices(agent_indexes, statistics - offsets[lag_bins])
