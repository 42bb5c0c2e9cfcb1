"""Finds a group of rows that a gap separates from the rest, and lowers its weight."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.order_statistics import compute_quantile

_USUAL_FRACTION = 0.2
_SEARCH_COUNT = 3
"""The search for one fraction finds groups of 0.7 to 1.4 times that size. Each has half the previous one."""
_MAX_SMALL_ROUND_ROW_COUNT = 64
"""Only a small round scales its searches to the adversary bound. In a larger one, they would miss a fifth."""
_MIN_GAP = 0.18
"""Plus one over the square root of the row count. A perfectly separated group has a gap of one."""
_GAP_EXPONENT = 12
_UNOPPOSED_SHARE = 0.015
"""Adversaries can claim this share too, and with it outvote any smaller group that the simulator lacks."""
_MAX_OPPOSITION = 0.06
_NEAREST_MEMBER_COUNT = 3
_MIN_EXPLAINED_SCORE_RATIO = 0.27
_ITERATIONS = 8


class Coalition(NamedTuple):
    """The rows whose deviation from the mean has a product with `test` above `threshold`."""

    test: FloatArray
    threshold: float
    scores: FloatArray
    """Those products for the rows that `test` was fitted to, each without its own part of `test`."""
    gap_ratio: float

    def compute_weight(self, fraction: float, simulator_fraction: float, support: float) -> float:
        """Return the weight of each member, of a group that has `fraction` of the rows.

        Honest agents that the policy harms also form such a group. So it keeps the share of the simulator's
        members that resemble it, `simulator_fraction`. In case the simulator lacks them, it keeps a further
        share that falls to zero as the other rows oppose it. `support` is their mean along the group's mean.
        """
        share = simulator_fraction + _UNOPPOSED_SHARE * min(max(1 + support / _MAX_OPPOSITION, 0), 1)
        return min(self.gap_ratio**-_GAP_EXPONENT + share / fraction, 1)


def is_group_explained(group_scores: FloatArray, simulator_scores: FloatArray) -> bool:
    """Return True if the simulator's nearest members reach a good part of the group's mean score.

    Honest buildings of one kind share their weather, and so form a group that a few members resemble.
    """
    if len(group_scores) == 0 or len(simulator_scores) == 0:
        return False
    nearest_scores = np.sort(simulator_scores)[-_NEAREST_MEMBER_COUNT:]
    return bool(nearest_scores.mean() > _MIN_EXPLAINED_SCORE_RATIO * group_scores.mean())


def find_coalitions(covariance: Covariance, start_scores: FloatArray, max_fraction: float) -> list[Coalition]:
    """Return for each of several sizes the group with the widest gap, if it exceeds the minimum.

    From each start, the top rows are labelled as the group, and a ridge regression of the labels gives the
    next scores. A row's score is its leave-one-out prediction: with fewer rows than columns, the fitted
    values would separate any set of rows.
    """
    predictor, starts = covariance.get_predictor(), np.hstack([covariance.get_row_axes(), start_scores])
    largest_fraction = min(max_fraction, 0.5) / 1.4 if len(starts) <= _MAX_SMALL_ROUND_ROW_COUNT else 0
    coalitions = []
    for fraction in max(largest_fraction, _USUAL_FRACTION) / 2 ** np.arange(_SEARCH_COUNT):
        scores, boundary = np.hstack([starts, -starts]), int((1 - fraction) * len(starts))
        for _ in range(_ITERATIONS):
            labels = (scores >= np.partition(scores, boundary, axis=0)[boundary]) - np.float32(fraction)
            scores = predictor @ labels
        edges = np.array([compute_quantile(scores, 1 - factor * fraction) for factor in (1.4, 0.7)])
        best = (edges[1] - edges[0]).argmax()
        lower, upper = edges[:, best].tolist()
        gap_ratio = (upper - lower) / (_MIN_GAP + len(starts) ** -0.5)
        if gap_ratio > 1:
            test = covariance.regress_labels(labels[:, best])
            coalitions.append(Coalition(test, (lower + upper) / 2, scores[:, best], gap_ratio))
    return coalitions
