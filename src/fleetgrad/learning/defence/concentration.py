"""The concentration filter, which is the only rule that refuses a gradient."""

import numpy as np

from fleetgrad.arrays import FloatArray, compute_row_norms

RULE_NAME = "norm_bound"


def compute_norm_scores(
    gradients: FloatArray, second_moment: float, false_rejection_probability: float
) -> FloatArray:
    """Return each gradient's norm divided by the bound above which it is refused.

    By Markov's inequality, a gradient whose mean squared norm is at most `second_moment` exceeds the bound
    with at most `false_rejection_probability`. No gradient of the round can change the bound.
    """
    return compute_row_norms(gradients) / np.float32((second_moment / false_rejection_probability) ** 0.5)
