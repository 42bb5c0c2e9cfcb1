"""Scoring devices by how far the mean of their row statistics is from that of the other devices.

Honest buildings differ, so a device's mean of `n` rows has the variance `between + within / n`. Both terms
are fitted to the bulk of the fleet. journal/suspects.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray

SUSPECT_SCORE = 4.0

_MIN_BETWEEN_VARIANCE = 0.02
_INITIAL_BETWEEN_VARIANCE = 0.1
_BULK_FRACTION = 0.75
_MAX_BULK_SCORE = 3.0
_ITERATION_COUNT = 4
_LAG_ITERATION_COUNT = 2
_PRIOR_ROW_COUNT = 20
"""Shrinks the offset of a lag that few rows have towards zero."""
_MAX_FITTED_DEVICE_COUNT = 20_000
_MAX_FITTED_ROW_COUNT = 100_000


class DeviceMoments(NamedTuple):
    """One row per device that has statistics, and one column per statistic."""

    counts: FloatArray
    """Has one column."""
    means: FloatArray
    squared_deviations: FloatArray
    """Summed over the device's rows."""


def _compute_moments(agent_indexes: IntArray, statistics: FloatArray) -> tuple[IntArray, DeviceMoments]:
    """Group the rows of `statistics` by device. Return the devices' indexes and their moments."""
    all_counts = np.bincount(agent_indexes)
    devices = np.flatnonzero(all_counts)
    counts = all_counts[devices, None].astype(np.float64)
    sums, square_sums = (
        np.stack([np.bincount(agent_indexes, column)[devices] for column in values.T], axis=1)
        for values in (statistics, statistics**2)
    )
    return devices, DeviceMoments(counts, sums / counts, square_sums - sums**2 / counts)


def _standardize_means(moments: DeviceMoments, bulk: DeviceMoments) -> FloatArray:
    total_count = bulk.counts.sum()
    center = (bulk.counts * bulk.means).sum(axis=0) / total_count
    # The added terms give the statistics' own unit variance while no device has a second row.
    within = (bulk.squared_deviations.sum(axis=0) + 1) / (total_count - len(bulk.counts) + 1)
    between = (bulk.counts * (bulk.means - center) ** 2 - within).sum(axis=0) / total_count
    variances = np.maximum(between, _MIN_BETWEEN_VARIANCE) + within / moments.counts
    deviations: FloatArray = (moments.means - center) / np.sqrt(variances)
    return deviations


def _compare_with_bulk(moments: DeviceMoments) -> FloatArray:
    """Return each device's signed distance from the bulk, in standard deviations of each statistic.

    The bulk starts as the closest three quarters, so that a fifth of adversaries cannot widen it. It then
    takes in every device that the fit explains.
    """
    if len(moments.counts) == 0:
        return moments.means
    stride = 1 + len(moments.counts) // _MAX_FITTED_DEVICE_COUNT
    sample = DeviceMoments(*(values[::stride] for values in moments))
    deviations: FloatArray = sample.means - np.median(sample.means, axis=0)
    deviations /= np.sqrt(_INITIAL_BETWEEN_VARIANCE + 1 / sample.counts)
    for min_limit in [0.0] * _ITERATION_COUNT + [_MAX_BULK_SCORE] * _ITERATION_COUNT:
        scores = np.abs(deviations).max(axis=1)
        is_bulk = scores <= max(float(np.quantile(scores, _BULK_FRACTION)), min_limit)
        bulk = DeviceMoments(*(values[is_bulk] for values in sample))
        deviations = _standardize_means(sample, bulk)
    return _standardize_means(moments, bulk)


def _fit_lag_offsets(agent_indexes: IntArray, lag_bins: IntArray, statistics: FloatArray) -> FloatArray:
    """Return the mean statistics of the bulk's rows in each bin."""
    bin_count = lag_bins.max(initial=0) + 1
    is_sampled = agent_indexes % (1 + len(agent_indexes) // _MAX_FITTED_ROW_COUNT) == 0
    agent_indexes, lag_bins, statistics = (
        agent_indexes[is_sampled],
        lag_bins[is_sampled],
        statistics[is_sampled],
    )
    offsets = np.zeros((bin_count, statistics.shape[1]), np.float32)
    for _ in range(_LAG_ITERATION_COUNT):
        devices, moments = _compute_moments(agent_indexes, statistics - offsets[lag_bins])
        bulk_devices = devices[np.abs(_compare_with_bulk(moments)).max(axis=1) <= _MAX_BULK_SCORE]
        is_bulk = np.isin(agent_indexes, bulk_devices)
        sums = np.stack(
            [np.bincount(lag_bins, is_bulk * column, bin_count) for column in statistics.T], axis=1
        )
        offsets[:] = sums / (np.bincount(lag_bins, is_bulk, bin_count)[:, None] + _PRIOR_ROW_COUNT)
    return offsets


def compute_deviations(
    agent_indexes: IntArray, lags: IntArray, statistics: FloatArray
) -> tuple[IntArray, FloatArray]:
    """Return the distinct `agent_indexes`, and the distances of `_compare_with_bulk`.

    A late gradient agrees less with its round, so a row is compared with the bulk's rows of a similar lag.
    """
    lag_bins = np.sqrt(lags).astype(np.int64)
    offsets = _fit_lag_offsets(agent_indexes, lag_bins, statistics)
    devices, moments = _compute_moments(agent_indexes, statistics - offsets[lag_bins])
    return devices, _compare_with_bulk(moments)
