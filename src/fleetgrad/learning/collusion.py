"""The collusion filter: refuses a large group of one round's gradients that lies far from the majority."""

import math

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.learning.pursuit import SIGNAL_TOLERANCE, estimate_majority, find_group_tests
from fleetgrad.learning.rows import ScaledRows

_MAX_COMPONENTS = 24
_ROWS_PER_COMPONENT = 16
_MIN_GROUP_FRACTION = 0.07
# In standard deviations of the majority. A Gaussian has 0.003% of its rows beyond 4 and 0.1% beyond 3.
_GROUP_DISTANCE = 4.0
_REFUSAL_DISTANCE = 3.0


def find_colluders(
    rows: ScaledRows, adversary_bound: int, weights: FloatArray, rng: np.random.Generator
) -> BoolArray:
    """Mark at most `adversary_bound` rows. A row's distance counts in proportion to its weight, at most one.

    Isolated outliers stay: they are the buildings that a policy hurts.
    """
    is_refused = np.zeros(len(rows), bool)
    component_count = min(_MAX_COMPONENTS, len(rows) // _ROWS_PER_COMPONENT, rows.source.shape[1])
    if component_count == 0:
        return is_refused
    max_refused_count = min(adversary_bound, len(rows) // 2)
    min_group_size = _MIN_GROUP_FRACTION * len(rows) + math.sqrt(len(rows)) / 2
    tests = find_group_tests(rows, component_count, rng, power_iterations=2, refinements=0)
    tolerances = SIGNAL_TOLERANCE * rows.signal_norm * np.linalg.norm(tests.directions, axis=1)
    for scores, tolerance in zip(tests.scores, tolerances, strict=True):
        # A group that is already refused, such as identical rows, must not distort the next test's scale.
        center, scale = estimate_majority(scores[None, ~is_refused])
        distances = (scores - center) / np.maximum(scale, tolerance) * weights * ~is_refused
        if (distances > _GROUP_DISTANCE).sum() >= min_group_size:
            furthest = np.argsort(-distances)[: max_refused_count - is_refused.sum()]
            is_refused[furthest[distances[furthest] > _REFUSAL_DISTANCE]] = True
    return is_refused
