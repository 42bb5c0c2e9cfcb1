"""Both filters and the aggregate. They read the gradients only through products, at any width."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.collusion import find_colluders
from fleetgrad.learning.concentration import compute_clipping_scales, compute_row_norms
from fleetgrad.learning.rows import ScaledRows


class Aggregate(NamedTuple):
    mean: FloatArray
    accepted: BoolArray


def aggregate_gradients(
    gradients: FloatArray,
    adversary_bound: int,
    config: LearningConfig,
    rng: np.random.Generator,
    *,
    expected_norm: float = 0.0,
    weights: FloatArray | float = 1.0,
) -> Aggregate:
    """Filter finite, whitened float32 `gradients`, and aggregate the rest after scaling them by `weights`."""
    scales = compute_clipping_scales(
        compute_row_norms(gradients), adversary_bound, expected_norm, config.false_rejection_probability
    )
    if config.collusion_filter:
        rows = ScaledRows.from_scales(gradients, scales)
        scales[rows.indexes[find_colluders(rows, adversary_bound, rng)]] = 0
    drop_count = adversary_bound if config.pessimistic_aggregate else 0
    mean = compute_pessimistic_mean(ScaledRows.from_scales(gradients, scales * weights), drop_count)
    return Aggregate(mean, scales > 0)
