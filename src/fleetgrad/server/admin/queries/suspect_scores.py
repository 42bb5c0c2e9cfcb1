"""Scoring devices by the mean of their row statistics.

Honest buildings differ, so a device's mean of `n` rows has covariance `between + within / n`. Both terms
are fitted to the bulk of the fleet. The bulk may be hostile, and an attack's victims are far from it too. So
a distance from the bulk makes a suspect only if the device also fits the learner's simulator worse than the
bulk does. An honest minority opposes the simulator's mean too, so opposition must come with evidence that
an attack cannot impose on a device. Other devices are ranked by the distance that the simulator does not
explain. journal/decisions/suspects.md has the measurements.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import eigh

from fleetgrad.arrays import BoolArray, FloatArray, IntArray, map_in_threads
from fleetgrad.coordinator.row_statistics import (
    DEVIATIONS_PER_MEDIAN_DEVIATION,
    FLEET_STATISTIC_COUNT,
    SIMULATOR_AGREEMENT_INDEX,
    STATISTIC_NAMES,
)
from fleetgrad.server.devices.columns import iterate_chunks

SUSPECT_SCORE = 4.0

_MAX_UNCONFIRMED_SCORE = 3.9
_MIN_BETWEEN_VARIANCE = 0.02
_INITIAL_BETWEEN_VARIANCE = 0.1
_BULK_FRACTION = 0.75
_ITERATION_COUNT = 4
_LAG_ITERATION_COUNT = 2
_PRIOR_ROW_COUNT = 20
"""Shrinks the offset of a lag that few rows have towards zero."""
_MAX_FITTED_ROW_COUNT = 100_000
_MAX_FITTED_DEVICE_COUNT = 200_000
"""The bulk of a larger fleet is fitted to a sample. Every device is compared with it."""
_SIMULATOR_WEIGHT = 3.0
"""The distance that one deviation in a simulator statistic confirms or explains."""
_MISFIT_WEIGHTS = (0.6, 0.4)
"""Of agreement and overlap. A rare honest building has few similar members, and so a slightly low overlap."""
_MAX_CHANCE_SUPPORT = 1.0
"""In deviations. A simulator statistic that exceeds the bulk's by more is evidence for the device."""
_REFERENCE_QUANTILE = 0.85
"""If more devices than this oppose the simulator, it is wrong, and opposition is measured from theirs."""
_SIMILARITY_WEIGHT = SUSPECT_SCORE / 3
"""Membership in a coalition needs three deviations in similarity, and four in agreement."""
_COALITION_DEVIATION = 2.0
_MAX_CHANCE_COALITION_FRACTION = 0.04
"""About 2% of an honest fleet exceed `_COALITION_DEVIATION` in both agreement and overlap."""
_VICTIM_DEVIATION = -1.5


class DeviceScores(NamedTuple):
    """One row per device that has statistics."""

    agent_indexes: IntArray
    scores: FloatArray
    deviations: FloatArray
    """The signed evidence in each statistic. Like the scores, it is in standard deviations."""


class _Comparison(NamedTuple):
    """Of each device with the bulk."""

    agent_indexes: IntArray
    distances: FloatArray
    """The distance over all statistics, as the normal deviation that is equally improbable."""
    deviations: FloatArray
    """The signed distance in each statistic, in standard deviations."""
    bulk_indexes: IntArray
    """The devices to which the model is fitted."""


def _sum_by_group(groups: IntArray, values: FloatArray, group_count: int) -> FloatArray:
    """The result is column-major, in which operations on few columns are several times faster."""
    sums = np.array(map_in_threads(lambda column: np.bincount(groups, column, group_count), values.T), float)
    return sums.T


def _number_devices(agent_indexes: IntArray) -> tuple[IntArray, IntArray]:
    """Return what `np.unique` does with `return_inverse`, without a sort."""
    numbers = np.zeros(agent_indexes.max(initial=0) + 1, np.int32)
    numbers[agent_indexes] = 1
    devices = np.flatnonzero(numbers.astype(bool))
    numbers[devices] = np.arange(len(devices))
    return devices, numbers[agent_indexes].astype(np.intp)


def _compare_devices(agent_indexes: IntArray, statistics: FloatArray, excluded: IntArray) -> _Comparison:
    """The bulk is the closest three quarters, so that a fifth of adversaries cannot widen it."""
    devices, groups = _number_devices(agent_indexes)
    if len(devices) == 0:
        return _Comparison(devices, np.empty(0), statistics, devices)
    all_counts, width = np.bincount(groups)[:, None], statistics.shape[1]
    all_means = _sum_by_group(groups, statistics, len(devices)) / all_counts
    repeated_rows = np.flatnonzero((all_counts[:, 0] > 1).take(groups))
    row_major_means = np.ascontiguousarray(all_means, np.float32)
    residuals = statistics.take(repeated_rows, 0) - row_major_means.take(groups.take(repeated_rows), 0)
    # The added terms give the statistics' own unit variance while no device has a second row.
    within = (residuals.T @ residuals + np.eye(width)) / (len(groups) - len(devices) + 1)
    sample = slice(None, None, 1 + len(devices) // _MAX_FITTED_DEVICE_COUNT)
    means, counts = np.asfortranarray(all_means[sample]), all_counts[sample]
    is_included = ~np.isin(devices[sample], excluded)
    is_included |= not is_included.any()
    deviations = (means - np.median(means[is_included], axis=0)) / np.sqrt(
        _INITIAL_BETWEEN_VARIANCE + 1 / counts
    )
    for _ in range(_ITERATION_COUNT):
        distances = np.abs(deviations).max(axis=1)
        is_bulk = is_included & (distances <= np.quantile(distances[is_included], _BULK_FRACTION))
        weights = counts[:, 0] * is_bulk
        offsets = means - (center := weights @ means / weights.sum())
        between = ((offsets.T * weights) @ offsets - within * is_bulk.sum()) / weights.sum()
        between_variances = np.maximum(between.diagonal(), _MIN_BETWEEN_VARIANCE)
        deviations = offsets / np.sqrt(between_variances[:, None] + within.diagonal()[:, None] / counts.T).T
    ratios, axes = eigh(between, within)
    deviations, squares = np.empty_like(all_means), np.empty(len(devices))
    for rows in iterate_chunks(0, len(devices)):
        offsets, inverse_counts = (all_means[rows] - center).T, 1 / all_counts[rows].T
        variances = between_variances[:, None] + within.diagonal()[:, None] * inverse_counts
        deviations[rows] = (offsets / np.sqrt(variances)).T
        variances = np.maximum(ratios, _MIN_BETWEEN_VARIANCE)[:, None] + inverse_counts
        squares[rows] = ((axes.T @ offsets) ** 2 / variances).sum(axis=0)
    # The bulk understates the spread, so the median device sets the scale of a chi-squared variable. Its cube
    # root is close to normal (Wilson and Hilferty).
    root_variance = 2 / (9 * width)
    roots = np.cbrt(squares / width) / (1 - root_variance)
    scores = (
        (roots / max(np.median(roots[sample][is_included]), 1) - 1) * (1 - root_variance) / root_variance**0.5
    )
    return _Comparison(devices, scores, deviations, devices[sample][is_bulk])


def _fit_lag_offsets(
    agent_indexes: IntArray, lag_bins: IntArray, statistics: FloatArray, excluded: IntArray
) -> FloatArray:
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
        result = _compare_devices(agent_indexes, statistics - offsets[lag_bins], excluded)
        is_bulk = np.isin(agent_indexes, result.bulk_indexes)
        sums = _sum_by_group(lag_bins[is_bulk], statistics[is_bulk], bin_count)
        offsets[:] = sums / (np.bincount(lag_bins, is_bulk, bin_count)[:, None] + _PRIOR_ROW_COUNT)
    return offsets


def _score_negation(agent_indexes: IntArray, agreements: FloatArray) -> FloatArray:
    """Return how far each device's mean of `agreements` is below its own negation. This needs no bulk.

    The spread is that of the absolute means, which no share of negated devices changes. Unless the fleet has
    separate groups on both sides of zero, the limit at their median keeps every score below about 2.3.
    """
    groups = _number_devices(agent_indexes)[1]
    sums, counts = np.bincount(groups, agreements), np.bincount(groups)
    means = sums / counts
    within = (np.square(agreements, dtype=float).sum() - sums @ means + 1) / (counts.sum() - len(counts) + 1)
    means -= min(np.quantile(means, _REFERENCE_QUANTILE), 0)
    magnitude = np.median(np.abs(means))
    std = DEVIATIONS_PER_MEDIAN_DEVIATION * np.median(np.abs(np.abs(means) - magnitude))
    stds = np.maximum(std, np.sqrt(_MIN_BETWEEN_VARIANCE + within / counts))
    return np.asarray(2 * np.minimum(-means, magnitude) / stds)


def _weigh_own_evidence(deviations: FloatArray) -> tuple[FloatArray, BoolArray]:
    """Return (scores of an unusual norm or of membership in a coalition, is_possible_victim).

    If a coalition pushes the fleet's mean its way, its victims are among the devices that oppose that mean.
    """
    columns = dict(zip(STATISTIC_NAMES, deviations.T, strict=True))
    is_pushing = np.minimum(columns["agreement"], columns["overlap"]) > _COALITION_DEVIATION
    has_coalition = is_pushing.mean() > _MAX_CHANCE_COALITION_FRACTION
    collusions = np.minimum(_SIMILARITY_WEIGHT * columns["similarity"], np.abs(columns["agreement"]))
    scores = np.maximum(np.abs(columns["norm"]), has_coalition * collusions)
    return scores, has_coalition & (columns["agreement"] < _VICTIM_DEVIATION)


def score_devices(
    agent_indexes: IntArray, lags: IntArray, statistics: FloatArray, excluded: IntArray
) -> DeviceScores:
    """Score every device, but leave the agent indexes in `excluded` out of the bulk.

    A late gradient agrees less with its round, so each row is compared with those of a similar lag.
    If `statistics` has no columns for a simulator, the score is the distance from the bulk.
    """
    lag_bins = np.sqrt(lags).astype(np.int64)
    offsets = _fit_lag_offsets(agent_indexes, lag_bins, statistics, excluded)
    devices, distances, deviations, _ = _compare_devices(
        agent_indexes, statistics - offsets.take(lag_bins, 0), excluded
    )
    if len(devices) == 0 or statistics.shape[1] <= FLEET_STATISTIC_COUNT:
        return DeviceScores(devices, distances, deviations)
    fits = deviations[:, FLEET_STATISTIC_COUNT:]
    supports = np.maximum(fits.max(axis=1) - _MAX_CHANCE_SUPPORT, 0)
    oppositions, dissimilarities = _SIMULATOR_WEIGHT * (-(fits * _MISFIT_WEIGHTS).T - supports)
    own_scores, is_possible_victim = _weigh_own_evidence(deviations)
    oppositions = np.minimum(oppositions, np.where(is_possible_victim, 0, own_scores))
    scores = np.minimum(distances, np.maximum(oppositions, dissimilarities))
    negations = _score_negation(agent_indexes, statistics[:, SIMULATOR_AGREEMENT_INDEX])
    is_negated = negations > np.maximum(scores, 0)
    scores[is_negated] = negations[is_negated]
    deviations[is_negated, SIMULATOR_AGREEMENT_INDEX] = -negations[is_negated]
    distances = np.where(is_possible_victim, np.minimum(distances, own_scores), distances)
    unexplained = np.maximum(scores, distances - _SIMULATOR_WEIGHT * supports)
    unconfirmed = _MAX_UNCONFIRMED_SCORE * np.tanh(unexplained / _MAX_UNCONFIRMED_SCORE)
    return DeviceScores(devices, np.where(scores >= SUSPECT_SCORE, scores, unconfirmed), deviations)
