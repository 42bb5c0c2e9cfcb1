"""The fleet's rows choose which simulator members the next step keeps, as in a particle filter."""

import numpy as np
from scipy.special import softmax

from fleetgrad.arrays import FloatArray, IntArray, compute_row_norms
from fleetgrad.learning.defence.covariance import Covariance

RETAINED_SHARE = 0.5
"""The other members are drawn anew in every step, so no vote can remove a part of the ranges."""
MAX_RANK_BONUS = 2.0
"""In standard deviations of a round's scores, which mostly reflect the members' episodes of that round."""
_VOTE_SHARPNESS = 2.0
_MIN_VOTE_DEVIATION = 0.05
"""A vote sums to one. The median deviation is below this only if most rows are nearly equal."""


def _count_retained_members(member_count: int) -> int:
    return int(RETAINED_SHARE * member_count)


def get_new_rows(member_rows: FloatArray) -> FloatArray:
    """Return the rows of the members that no vote has chosen."""
    return member_rows[_count_retained_members(len(member_rows)) :]


def select_members(
    unit_rows: FloatArray, member_rows: FloatArray, weights: FloatArray | None = None
) -> IntArray:
    """Return the indexes of the members to retain, best first.

    `member_rows` begin with the previous selection, whose ranks stand in for the earlier rounds' votes.
    At most one member per row is retained, because a small round has too few votes for its rare groups.
    """
    scores = score_members(unit_rows, member_rows, weights)
    retained_count = min(_count_retained_members(len(member_rows)), len(unit_rows))
    scores[:retained_count] += scores.std() * np.linspace(MAX_RANK_BONUS, 0, retained_count)
    return np.argsort(-scores, kind="stable")[:retained_count]


def score_members(
    unit_rows: FloatArray, member_rows: FloatArray, weights: FloatArray | None = None
) -> FloatArray:
    """Return how much `unit_rows` resemble each member, beyond what the other members do.

    Each row divides one vote among the members, by a softmax of its standardized cosines with them. A group
    that votes alike adds variance along its own vote, so the mean vote is shrunk like the mean row.
    """
    cosines = np.vstack([member_rows, unit_rows]) @ member_rows.T
    np.fill_diagonal(cosines, 0)
    votes = softmax(_VOTE_SHARPNESS * cosines / (cosines.std(axis=1, keepdims=True) + 1e-9), axis=1)
    member_votes, fleet_votes = np.split(votes, [len(member_rows)])
    deviations = fleet_votes - fleet_votes.mean(axis=0)
    deviations /= max(float(np.median(compute_row_norms(deviations))), _MIN_VOTE_DEVIATION)
    contrasts = np.average(fleet_votes, axis=0, weights=weights) - member_votes.mean(axis=0)
    return Covariance(deviations).shrink_vector(contrasts)
