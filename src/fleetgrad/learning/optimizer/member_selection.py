"""The fleet's rows choose which simulator members the next step keeps, as in a particle filter."""

import numpy as np
from scipy.special import softmax

from fleetgrad.arrays import FloatArray, IntArray

RETAINED_SHARE = 0.5
"""The other members are drawn anew in every step, so no vote can remove a part of the ranges."""
_VOTE_SHARPNESS = 2.0


def count_retained_members(member_count: int) -> int:
    return int(RETAINED_SHARE * member_count)


def select_members(unit_rows: FloatArray, member_rows: FloatArray) -> IntArray:
    """Return the indexes of the members that `unit_rows` resemble most, beyond what other members do.

    Each row divides one vote among the members, by a softmax of its standardized cosines with them.
    """
    cosines = np.vstack([member_rows, unit_rows]) @ member_rows.T
    np.fill_diagonal(cosines, 0)
    votes = softmax(_VOTE_SHARPNESS * cosines / (cosines.std(axis=1, keepdims=True) + 1e-9), axis=1)
    member_votes, fleet_votes = np.split(votes, [len(member_rows)])
    contrasts = fleet_votes.mean(axis=0) - member_votes.mean(axis=0)
    return np.argsort(-contrasts, kind="stable")[: count_retained_members(len(member_rows))]
