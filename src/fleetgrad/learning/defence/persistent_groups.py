"""Finds a minority of devices whose rows deviate together in round after round.

One round cannot tell such a group from the clusters that honest episodes form, but an honest device changes
its cluster, and a coalition that moves the policy must persist. Each device has two **loadings**, which
follow a power iteration over the rounds: a regression on the other rows' loadings scores its row.
That can take 30 rounds, so a device's average along the policy's displacement also defines a group.

Invariant: a group loses weight only as far as the round's other rows oppose it, and no weight exceeds one.
A group that the policy can serve separately, or that exceeds the adversary bound, keeps its weight.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import expit

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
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
_SUSPICION_RATE, _MIN_SUSPICION = 1 / 8, 0.5
"""A device is a suspect while it has lost most of its weight, on average over about eight rows."""
_FLEET_SUPPORT_RANGE = (0.1, 0.2)
"""In standard deviations of the other rows. Less support is sampling noise, and releases no suspect."""


def update_loadings(
    rows: FloatArray,
    scales: FloatArray,
    sample: IntArray,
    covariance: Covariance,
    drifts: FloatArray,
    devices: DeviceAverages,
) -> FloatArray:
    """Return `devices.loadings` after the unit rows `scales[i] * rows[i]`. `covariance` is of `sample`.

    `drifts` are their products with the policy's displacement.
    A sampled row's score is its leave-one-out prediction, so a device's own loading cannot confirm itself.
    """
    if len(sample) < _MIN_ROW_COUNT:
        return devices.loadings
    predictor, counts = covariance.get_predictor(), devices.row_counts[sample]
    starts = (
        _DISPLACEMENT_START_WEIGHT * _standardize_scores(drifts[sample], drifts[sample]) / (counts + 1),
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


def compute_defended_fraction(adversary_share: float) -> float:
    """Return a factor in [0, 1] for the majority's step: 0 if the adversaries could form an exempt group.

    Fast adversaries are in every round, so they have almost half of the rows when few slow agents arrive.
    """
    return float(np.interp(adversary_share, (_MAX_GROUP_SHARE, _EXEMPT_GROUP_SHARE), (1, 0)))


class GroupWeights(NamedTuple):
    """Each field has one value per row. The weights are in (0, 1]."""

    unopposed: FloatArray
    """Low in a group that the other rows oppose."""
    independent: FloatArray
    """Low only if that group also sides with the simulator, or did so when they began to oppose it.

    It then supports the simulator's step, or the policy's displacement, more than they do. The tail weights
    miss such a group, because the members resemble it. Honest groups are opposed too.
    """
    suspicions: FloatArray
    """The successors of `DeviceAverages.suspicions`."""


def compute_group_weights(
    rows: FloatArray, scales: FloatArray, devices: DeviceAverages, adversary_bound: int
) -> GroupWeights:
    """Return the weights of the unit rows `scales[i] * rows[i]`.

    The averages include this round, except for the suspicions. Those outlast the extra support, which shrinks
    with the honest gradient as the policy improves. The suspects stay a group until the other rows support
    them, whether or not `_find_groups` still separates them. Like any group, they lose weight if opposed.
    """
    opposed_losses, losses = np.zeros((2, len(rows)), np.float32)
    if np.count_nonzero(scales) < _MIN_ROW_COUNT:
        return GroupWeights(1 - opposed_losses, 1 - losses, devices.suspicions)
    groups = _find_groups(scales, devices, adversary_bound)
    supports = np.column_stack([-devices.dissents[:, 1], devices.drifts])
    for memberships, products in zip(groups, groups * scales @ rows @ rows.T * scales, strict=True):
        is_other = (memberships < memberships.max() / 2) & (scales > 0)
        if not is_other.any():
            continue
        group_losses = _compute_weight_loss(_standardize_median(products[is_other])) * memberships
        extra_supports = np.average(supports, axis=0, weights=memberships) - supports[is_other].mean(axis=0)
        np.maximum(opposed_losses, group_losses, out=opposed_losses)
        group_losses *= np.interp(extra_supports.max(), _EXTRA_SUPPORT_RANGE, (0, 1))
        np.maximum(losses, group_losses, out=losses)
    is_suspect = devices.suspicions > _MIN_SUSPICION
    is_suspect[np.argsort(-devices.suspicions, kind="stable")[adversary_bound:]] = False
    support = _measure_fleet_support(rows, scales, is_suspect)
    retention = np.interp(support, _FLEET_SUPPORT_RANGE, (1, 0))
    changes = np.where(is_suspect, np.maximum(opposed_losses, retention), losses) - devices.suspicions
    losses[is_suspect] = np.maximum(opposed_losses[is_suspect], _compute_weight_loss(support))
    return GroupWeights(1 - opposed_losses, 1 - losses, devices.suspicions + _SUSPICION_RATE * changes)


def _measure_fleet_support(rows: FloatArray, scales: FloatArray, is_suspect: BoolArray) -> float:
    """Return the other unit rows' support for the sum of the suspects' unit rows, in standard deviations."""
    is_other = ~is_suspect & (scales > 0)
    if not (is_suspect.any() and is_other.any()):
        return 0.0
    return _standardize_median((rows @ (scales[is_suspect] @ rows[is_suspect]) * scales)[is_other])


def _standardize_median(products: FloatArray) -> float:
    return float(np.median(products) / (products.std() + 1e-9))


def _compute_weight_loss(support: float) -> float:
    """Return the weight that a group loses if the other rows' median product with it is `support`."""
    return float((1 - _MIN_WEIGHT) * (1 - np.exp(min(support, 0) / _OPPOSITION_SCALE)))


def _find_groups(scales: FloatArray, devices: DeviceAverages, adversary_bound: int) -> FloatArray:
    """Return one row of memberships per group. A row with a scale of zero is in none."""
    averages = np.column_stack([devices.loadings, -devices.loadings, devices.drifts])
    averages *= 1 - 1 / (devices.row_counts[:, None] + 2)  # a first row is the noisiest
    groups = np.zeros(averages.shape[::-1], np.float32)
    groups[:, scales > 0] = [
        estimate_memberships(column, adversary_bound) for column in averages[scales > 0].T
    ]
    return np.asarray(groups[groups.sum(axis=1) >= 1])
