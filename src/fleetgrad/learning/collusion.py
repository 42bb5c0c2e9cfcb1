"""The collusion filter: refuses a large group of one round's gradients that lies far from the majority."""

import math

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.learning.concentration import FULL_WEIGHT_RATIO
from fleetgrad.learning.pursuit import estimate_majority, find_group_tests
from fleetgrad.learning.rows import ScaledRows

_MAX_COMPONENTS = 24
_ROWS_PER_COMPONENT = 16
_MIN_GROUP_FRACTION = 0.07
# In standard deviations of the majority. A Gaussian has 0.003% of its rows beyond 4 and 0.1% beyond 3.
_GROUP_DISTANCE = 4.0
_REFUSAL_DISTANCE = 3.0
_MIN_ALIGNMENT = 0.7
"""The cosine to a group's mean direction. Honest rows are mostly noise, and nearly orthogonal."""


def _compute_min_group_size(row_count: int) -> float:
    return _MIN_GROUP_FRACTION * row_count + math.sqrt(row_count) / 2


def find_long_aligned_rows(gradients: FloatArray, norms: FloatArray, adversary_bound: int) -> BoolArray:
    """Mark a group of overlong rows that point the same way, unless it is too large to be adversarial.

    Clipping would shrink such a group to a cluster near the center, where `find_colluders` cannot see it and
    where it narrows the majority's spread, so that honest tails are refused in its place.
    """
    is_long = np.isfinite(norms) & (norms > FULL_WEIGHT_RATIO * np.median(norms))
    is_aligned = np.zeros(len(norms), bool)
    min_group_size = _compute_min_group_size(len(norms))
    if is_long.sum() < min_group_size:
        return is_aligned
    units = ScaledRows.from_scales(gradients, np.divide(1, norms, out=np.zeros_like(norms), where=is_long))
    is_aligned[units.indexes] = units.project_rows(units.mean) > _MIN_ALIGNMENT * np.linalg.norm(units.mean)
    is_aligned &= min_group_size <= is_aligned.sum() <= adversary_bound
    return is_aligned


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
    min_group_size = _compute_min_group_size(len(rows))
    for scores in find_group_tests(rows, component_count, rng, power_iterations=2, refinements=0).scores:
        # A group that is already refused, such as identical rows, must not distort the next test's scale.
        center, scale = estimate_majority(scores[None, ~is_refused])
        distances = (scores - center) / scale * weights * ~is_refused
        if (distances > _GROUP_DISTANCE).sum() >= min_group_size:
            furthest = np.argsort(-distances)[: max_refused_count - is_refused.sum()]
            is_refused[furthest[distances[furthest] > _REFUSAL_DISTANCE]] = True
    return is_refused
