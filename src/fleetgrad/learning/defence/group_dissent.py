"""Lets a group that is larger than any coalition overrule the simulator, although it is no majority.

Each row casts a vote of -1, 0 or 1, along axes that were fixed before the round. Noise, and honest devices
on both sides of a compromise, cancel. So arbitrary rows add at most their share to the mean vote.

Invariant: the evidence has a positive drift only while that mean exceeds the adversaries' share of the rows,
which proves that honest devices dissent. Full evidence sets the correction to one, which also alerts.
"""

import math
import struct
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.majority import decode_step, encode_step

_MIN_AGREEMENT = 0.25
"""A dissenting row has at least this cosine with the group's axis."""
_MIN_OPPOSITION = 0.04
"""And this cosine against the simulator's change. A group that the season sets apart is orthogonal to it."""
_HONEST_VOTE_SHARE = 0.06
"""Adversaries choose the axis, and can find one for which a few honest rows vote."""
_MIN_AXIS_SHARE = 0.135
_EVIDENCE_RATE = 1 / 15
"""Per vote beyond the limit. A higher rate lets the sampling noise of 40 rows give full evidence."""
_EVIDENCE_CHANGE_RANGE = (-0.4, 0.2)
"""In one round. A step that was too long makes a whole fleet dissent, but only for a few rounds."""
_AXIS_DECAY = 0.5
_ITERATION_COUNT = 3
_HEADER = struct.Struct("<fI")


class GroupDissent(NamedTuple):
    evidence: float = 0.0
    """From 0 to 1: the cumulative sum of the votes beyond the limit."""
    block_index: int = 0
    axis: FloatArray = np.zeros(0, np.float32)
    """The decaying sum of the dissenting rows, as a step in the coefficients of `block_index`."""

    @property
    def is_proved(self) -> bool:
        return self.evidence >= 1


def encode_group_dissent(state: GroupDissent) -> bytes:
    is_empty = not state.evidence and not len(state.axis)
    return b"" if is_empty else _HEADER.pack(state.evidence, state.block_index) + encode_step(state.axis)


def decode_group_dissent(data: bytes) -> GroupDissent:
    if not data:
        return GroupDissent()
    evidence, block_index = _HEADER.unpack_from(data)
    return GroupDissent(evidence, block_index, decode_step(data[_HEADER.size :]))


def compute_mean_vote(projections: FloatArray) -> float:
    """`projections` has each unit row's cosines with the group's axis and against the simulator's change."""
    limits = np.array([_MIN_AGREEMENT, _MIN_OPPOSITION])
    return float((projections > limits).all(axis=1).mean() - (projections < -limits).all(axis=1).mean())


def compute_vote_limit(row_count: int, adversary_share: float, adversary_bound: int) -> float:
    """Return a count of votes above the adversaries' mean count of rows, however few honest rows arrive.

    Adversaries who choose their slots exceed `adversary_share`. The bound then covers them, with an allowance
    for sampling noise that is larger than its square root.
    """
    mean_count = min(adversary_share * row_count, adversary_bound)
    return max(
        mean_count + _HONEST_VOTE_SHARE * (row_count - mean_count),
        adversary_bound - math.sqrt(adversary_bound),
    )


def update_evidence(
    evidence: float, projections: FloatArray, member_projections: FloatArray, limit: float
) -> float:
    """Add one round's votes. Those that the members also cast are no dissent: the simulator follows them."""
    row_count = len(projections)
    share = compute_mean_vote(projections) - max(compute_mean_vote(member_projections), 0)
    change = np.clip(_EVIDENCE_RATE * (share * row_count - limit), *_EVIDENCE_CHANGE_RANGE)
    return float(np.clip(evidence + change, 0, 1))


def find_group_axis(unit_rows: FloatArray, opposition: FloatArray, axis: FloatArray) -> FloatArray | None:
    """Return the successor of the whitened `axis`, or None if far too few rows could vote for it.

    Of the rows that lean towards `opposition`, each counts with its squared cosine with the others' sum.
    """
    oppositions = unit_rows @ opposition
    is_opposed = oppositions > _MIN_OPPOSITION
    weights = (is_opposed & (oppositions > np.median(oppositions))).astype(np.float32)
    for _ in range(_ITERATION_COUNT):
        total = weights @ unit_rows
        products = unit_rows @ total
        other_norms = np.sqrt(np.maximum(total @ total - weights * (2 * products - weights), 1e-9))
        cosines = (products - weights) / other_norms
        weights = is_opposed * (cosines / (2 * _MIN_AGREEMENT)).clip(0, 1) ** 2
    if np.mean(is_opposed & (cosines > _MIN_AGREEMENT)) < _MIN_AXIS_SHARE:
        return None
    return np.asarray(_AXIS_DECAY * axis + weights @ unit_rows / len(unit_rows))
