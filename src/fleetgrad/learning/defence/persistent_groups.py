"""Finds a minority of devices whose rows deviate together in round after round.

One round cannot tell such a group from the clusters that honest episodes form, but an honest device changes
its cluster, and a coalition that moves the policy must persist. Each device has two **loadings**, which
follow a power iteration over the rounds: a regression on the other rows' loadings scores its row.

Invariant: a group loses weight only as far as the other rows oppose it, and no weight exceeds one. A group
that the policy can serve separately, or that exceeds the adversary bound, keeps its weight.
"""

from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.learning.defence.device_history import DeviceAverages

_MIN_ROW_COUNT = 8
_DISPLACEMENT_START_WEIGHT, _AXIS_START_WEIGHT = 0.3, 0.05
"""To hold a harmful policy, a coalition must support its displacement. So the first loading starts there."""
_MAX_LABELS = (1, np.inf)
"""A label is a signed square, which favours a minority. Without a limit, rare honest rows can dominate it."""
_ITERATION_COUNT = 3
_MAX_SCORE = 4
_MIN_GROUP_SHARE, _MAX_GROUP_SHARE, _EXEMPT_GROUP_SHARE = 0.05, 0.33, 0.4
"""The adversary bound of a small round is close to half of its rows."""
_EXPLAINED_VARIANCE_RANGE = (0.55, 0.65)
"""The upper third of a normal distribution explains 0.60 of its variance, and the upper fifth 0.49."""
_OPPOSITION_SCALE = 0.1
"""In standard deviations of the other rows. A group's weight falls by a factor of e with each."""
_MIN_WEIGHT = 0.01
_EXTRA_SUPPORT_RANGE = (0.1, 0.2)
"""In cosines with the simulator's direction. Honest groups had up to 0.14, and coalitions 0.21 or more."""


def update_loadings(
    rows: FloatArray,
    scales: FloatArray,
    sample: IntArray,
    covariance: Covariance,
    displacement: FloatArray,
    devices: DeviceAverages,
) -> FloatArray:
    """Return `devices.loadings` after the unit rows `scales[i] * rows[i]`. `covariance` is of `sample`.

    A sampled row's score is its leave-one-out prediction, so a device's own loading cannot confirm itself.
    """
    if len(sample) < _MIN_ROW_COUNT:
        return devices.loadings
    predictor, counts = covariance.get_predictor(), devices.row_counts[sample]
    drifts = (rows @ displacement * scales)[sample]
    starts = (
        _DISPLACEMENT_START_WEIGHT * _standardize_scores(drifts, drifts) / (counts + 1),
        _AXIS_START_WEIGHT * len(sample) ** 0.5 * covariance.get_row_axes()[:, -2],
    )
    values = np.zeros_like(devices.loadings)

    def remove_first_loading(scores: FloatArray, sampled_scores: FloatArray, first: FloatArray) -> FloatArray:
        return np.asarray(scores - first * (values[sample, 0] @ sampled_scores) / len(sample))

    for column, (start, max_label) in enumerate(zip(starts, _MAX_LABELS, strict=True)):
        totals = devices.loadings[sample, column] * counts
        estimates = totals / (counts + 1) + start
        for _ in range(_ITERATION_COUNT):
            labels = (estimates * np.abs(estimates)).clip(-max_label, max_label).astype(np.float32)
            labels -= labels.mean()
            predictions = predictor @ labels
            residuals = remove_first_loading(predictions, predictions, values[sample, 0])
            estimates = (totals + _standardize_scores(residuals, residuals)) / (counts + 2)
        scores: FloatArray = rows @ covariance.regress_labels(labels) * scales
        scores -= scores[sample].mean()
        scores[sample] = predictions
        scores = remove_first_loading(scores, predictions, values[:, 0])
        values[:, column] = _standardize_scores(scores, residuals) * (scales > 0)
    return devices.add_values(devices.loadings, values)


def _standardize_scores(scores: FloatArray, sampled_scores: FloatArray) -> FloatArray:
    standardized = (scores - sampled_scores.mean()) / (sampled_scores.std() + 1e-12)
    return np.asarray(standardized.clip(-_MAX_SCORE, _MAX_SCORE))


def estimate_memberships(loadings: FloatArray, adversary_bound: int) -> FloatArray:
    """Return each device's probability of being in a separate upper group within `adversary_bound`."""
    count, sizes = len(loadings), np.arange(1, len(loadings))
    max_size = min(adversary_bound, _MAX_GROUP_SHARE * count)
    descending, variance = np.sort(loadings)[::-1], loadings.var() + 1e-12
    explained = np.cumsum(descending - loadings.mean())[:-1] ** 2 / (sizes * (count - sizes))
    explained[(sizes > max_size) | (sizes < _MIN_GROUP_SHARE * count)] = 0
    size = int(explained.argmax()) + 1
    upper, lower = descending[:size].mean(), descending[size:].mean()
    offsets = loadings - (upper + lower) / 2
    log_odds = (upper - lower) * offsets / max(variance - explained.max(), 1e-9) + np.log(
        size / (count - size)
    )
    separation = np.interp(explained.max() / variance, _EXPLAINED_VARIANCE_RANGE, (0, 1))
    exempt_size = min(adversary_bound + 1, _EXEMPT_GROUP_SHARE * count)
    size_factor = np.interp(np.sum(offsets > 0), (max_size, exempt_size), (1, 0))
    return np.asarray(expit(log_odds) * separation * size_factor)


class GroupWeights(NamedTuple):
    """Each field has one weight in (0, 1] per row."""

    unopposed: FloatArray
    """Low in a group that the other rows oppose."""
    independent: FloatArray
    """Low only if that group also supports the simulator's step more than they do.

    The tail weights miss such a group, because the members resemble it. Honest groups are opposed too.
    """


def compute_group_weights(
    rows: FloatArray, scales: FloatArray, devices: DeviceAverages, adversary_bound: int
) -> GroupWeights:
    """Return the weights of the unit rows `scales[i] * rows[i]`. The averages include this round."""
    weights, indexes = GroupWeights(*np.ones((2, len(rows)), np.float32)), np.flatnonzero(scales)
    if len(indexes) < _MIN_ROW_COUNT:
        return weights
    loadings = devices.loadings * (1 - 1 / (devices.row_counts[:, None] + 2))  # a first row is the noisiest
    dissents = devices.dissents[:, 1]
    for column, sign in product(loadings[indexes].T, (1, -1)):
        memberships = np.zeros(len(rows), np.float32)
        memberships[indexes] = estimate_memberships(sign * column, adversary_bound)
        other_indexes = indexes[memberships[indexes] < memberships.max() / 2]
        if memberships.sum() < 1 or len(other_indexes) == 0:
            continue
        projections = (rows @ (memberships * scales @ rows) * scales)[other_indexes]
        opposition = max(-np.median(projections), 0) / (projections.std() + 1e-9)
        losses = (1 - _MIN_WEIGHT) * (1 - np.exp(-opposition / _OPPOSITION_SCALE)) * memberships
        extra_support = dissents[other_indexes].mean() - np.average(dissents, weights=memberships)
        np.minimum(weights.unopposed, 1 - losses, out=weights.unopposed)
        losses *= np.interp(extra_support, _EXTRA_SUPPORT_RANGE, (0, 1))
        np.minimum(weights.independent, 1 - losses, out=weights.independent)
    return weights
