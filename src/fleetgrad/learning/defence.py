"""The filters of one round. They read the gradients only through products, so they run at any width."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.collusion import find_colluders
from fleetgrad.learning.concentration import compute_clipping_scales, compute_row_norms
from fleetgrad.learning.rows import ScaledRows


def filter_gradients(
    gradients: FloatArray,
    adversary_bound: int,
    config: LearningConfig,
    rng: np.random.Generator,
    expected_norm: float = 0.0,
    weights: FloatArray | None = None,
) -> ScaledRows:
    """Return the clipped rows of finite, whitened float32 `gradients` that pass both filters."""
    scales = compute_clipping_scales(
        compute_row_norms(gradients), adversary_bound, expected_norm, config.false_rejection_probability
    )
    rows = ScaledRows.from_scales(gradients, scales)
    if not config.collusion_filter:
        return rows
    row_weights = np.ones(len(rows)) if weights is None else weights[rows.indexes]
    return rows.reweight_rows(~find_colluders(rows, adversary_bound, row_weights, rng))
