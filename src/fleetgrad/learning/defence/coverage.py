"""Measures whether the fleet's rows resemble those of the simulator. It warns, and changes no step."""

import numpy as np

from fleetgrad.arrays import FloatArray


def compute_separability(unit_rows: FloatArray, member_rows: FloatArray) -> float:
    """Return how often a row outscores a member along the difference of the two means.

    This area under the ROC curve is 0.5 for equal distributions and 1 for disjoint ones. Each row is left
    out of its own mean.
    """
    if min(len(unit_rows), len(member_rows)) < 2:
        return 0.5
    row_scores, member_scores = _score_rows(unit_rows, member_rows), -_score_rows(member_rows, unit_rows)
    return float(np.mean(row_scores[:, None] > member_scores))


def _score_rows(rows: FloatArray, other_rows: FloatArray) -> FloatArray:
    own_products = (rows @ rows.sum(axis=0) - np.vecdot(rows, rows)) / (len(rows) - 1)
    scores: FloatArray = own_products - rows @ other_rows.mean(axis=0)
    return scores
