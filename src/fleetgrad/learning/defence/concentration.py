"""The concentration filter, which is the only rule that refuses a gradient."""

import numpy as np

from fleetgrad.arrays import FloatArray

RULE_NAME = "norm_bound"
_MIN_NORM_COUNT = 8
_MAX_UNIMODAL_PROBABILITY = 1 / 6


def compute_norm_bound(second_moment: float, member_norms: FloatArray, probability: float) -> float:
    """Return a norm that an honest gradient exceeds with at most `probability`.

    Markov's inequality needs only `second_moment`, a bound on the mean squared norm. If the simulator covers
    the fleet, `member_norms` are those of its members, and the one-sided Vysochanskij-Petunin inequality for
    unimodal distributions gives a tighter bound. No gradient of the round can change either.
    """
    bound, norms = (second_moment / probability) ** 0.5, member_norms[member_norms > 0]
    if len(norms) >= _MIN_NORM_COUNT:
        deviation_count = np.sqrt(4 / (9 * min(probability, _MAX_UNIMODAL_PROBABILITY)) - 1)
        bound = min(bound, norms.mean() + deviation_count * norms.std(ddof=1))
    return float(bound)
