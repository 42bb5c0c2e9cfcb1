"""The collusion filter: refuses a large group of one round's gradients that lies far from the majority."""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.learning.pursuit import find_group_tests
from fleetgrad.learning.rows import ScaledRows

MAX_COMPONENTS = 24
ROWS_PER_COMPONENT = 16
GROUP_DISTANCE = 4.0
REFUSAL_DISTANCE = 3.0
MIN_GROUP_FRACTION = 0.07


def find_colluders(
    rows: ScaledRows, adversary_bound: int, weights: FloatArray | float, rng: np.random.Generator
) -> BoolArray:
    """Mark at most `adversary_bound` rows. A row's distance counts in proportion to its weight, at most one.

    Isolated outliers stay: they are the buildings that a policy hurts.
    """
    is_refused = np.zeros(len(rows), bool)
    component_count = min(MAX_COMPONENTS, len(rows) // ROWS_PER_COMPONENT, rows.source.shape[1])
    if component_count == 0:
        return is_refused
    tests = find_group_tests(rows, component_count, rng, power_iterations=2, refinements=0)
    min_group_size = MIN_GROUP_FRACTION * len(rows) + len(rows) ** 0.5 / 2
    scores = tests.scores * weights
    group_scores = scores[(scores > GROUP_DISTANCE).sum(axis=1) >= min_group_size]
    distances = group_scores.max(axis=0, initial=0)
    is_refused[np.argsort(-distances)[:adversary_bound]] = True
    return is_refused & (distances > REFUSAL_DISTANCE)
