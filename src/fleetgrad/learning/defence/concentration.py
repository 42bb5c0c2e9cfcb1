"""The concentration filter, which is the only rule that refuses a gradient."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray

RULE_NAME = "norm_bound"
_MIN_NORM_COUNT = 8
_MAX_UNIMODAL_PROBABILITY = 1 / 6


def compute_norm_bound(second_moment: float, member_norms: FloatArray, probability: float) -> float:
    """Return a norm that an honest gradient exceeds with at most `probability`.

    Markov's inequality needs only `second_moment`, a bound on the mean squared norm. If the simulator covers
    the fleet, `member_norms` are those of its members, and the one-sided Vysochanskij-Petunin inequality for
    unimodal distributions gives a tighter bound. No gradient of the round changes either.
    """
    bound, norms = (second_moment / probability) ** 0.5, member_norms[member_norms > 0]
    if len(norms) >= _MIN_NORM_COUNT:
        deviation_count = np.sqrt(4 / (9 * min(probability, _MAX_UNIMODAL_PROBABILITY)) - 1)
        bound = min(bound, norms.mean() + deviation_count * norms.std(ddof=1))
    return float(bound)


class NormFilter(NamedTuple):
    """The simulator gives the distribution of the norms, and the fleet's median may raise its scale."""

    member_bound: float
    member_median: float
    signal_ratio: float
    """An agent with more episodes than a member has rows that are up to this many times as long."""
    max_honest_norm: float
    """By the Cauchy-Schwarz inequality, no weights of the steps give a longer gradient at typical scores."""

    def compute_bound(self, norms: FloatArray) -> float:
        """Return the bound for a round with `norms`. A minority cannot choose their median."""
        scaled_bound = self.member_bound * float(np.median(norms)) / max(self.member_median, 1e-30)
        return max(self.member_bound * max(self.signal_ratio, 1), min(scaled_bound, self.max_honest_norm))
