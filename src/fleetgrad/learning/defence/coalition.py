"""Finds a fifth of the rows that a gap separates from the rest, and lowers its weight."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.covariance import Covariance

_COALITION_FRACTION = 0.2
_GAP_QUANTILES = (0.72, 0.86)
"""A coalition of 14% to 28% of the rows leaves a gap between these quantiles."""
_MIN_GAP = 0.22
"""Plus one over the square root of the row count. A perfectly separated coalition has a gap of one."""
_WEIGHT_EXPONENT = 12
_START_AXIS_COUNT = 16
_ITERATIONS = 8


def find_coalition(covariance: Covariance, start_scores: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the linear test with the widest gap, and its scores for the rows of `covariance`.

    From each start, the top rows are labelled as the coalition, and a ridge regression of the labels gives
    the next scores. A row's score is its leave-one-out prediction: with fewer rows than columns, the fitted
    values would separate any set of rows.
    """
    hat_matrix = covariance.compute_hat_matrix()
    leverages = hat_matrix.diagonal()
    predictor = (hat_matrix - np.diag(leverages)) / (1 - leverages)[:, None]
    scores = np.hstack([covariance.row_axes[:, -_START_AXIS_COUNT:], start_scores])
    scores = np.hstack([scores, -scores])
    boundary = int((1 - _COALITION_FRACTION) * len(scores))
    for _ in range(_ITERATIONS):
        labels = (scores >= np.partition(scores, boundary, axis=0)[boundary]) - np.float32(
            _COALITION_FRACTION
        )
        scores = predictor @ labels
    best = np.diff(np.quantile(scores, _GAP_QUANTILES, axis=0), axis=0).argmax()
    return covariance.regress_labels(labels[:, best]), scores[:, best]


def compute_coalition_weights(scores: FloatArray, simulator_scores: FloatArray) -> FloatArray:
    """Return a weight per row: one below the gap, and less above it if the gap is wide.

    The group keeps at least the share that the simulator's members have above the gap, so agents that the
    policy hurts are not taken for a coalition if it also hurts the simulator's.
    """
    lower, upper = np.quantile(scores, _GAP_QUANTILES)
    middle = (lower + upper) / 2
    weight = max((upper - lower) / (_MIN_GAP + len(scores) ** -0.5), 1) ** -_WEIGHT_EXPONENT
    weight += np.sum(simulator_scores > middle) / max(len(simulator_scores), 1) / _COALITION_FRACTION
    return np.where(scores > middle, min(weight, 1), 1).astype(np.float32)
