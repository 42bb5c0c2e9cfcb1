"""The filters of one round. They read the gradients only through products, so they run at any width."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.collusion import find_colluders, find_long_aligned_rows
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
    norms = compute_row_norms(gradients)
    scales = compute_clipping_scales(
        norms, adversary_bound, expected_norm, config.false_rejection_probability
    )
    if not config.collusion_filter:
        return ScaledRows.from_scales(gradients, scales)
    is_aligned = find_long_aligned_rows(gradients, norms, adversary_bound) & (scales > 0)
    rows = ScaledRows.from_scales(gradients, scales * ~is_aligned)
    row_weights = np.ones(len(rows)) if weights is None else weights[rows.indexes]
    remaining_bound = adversary_bound - int(is_aligned.sum())
    return rows.reweight_rows(~find_colluders(rows, remaining_bound, row_weights, rng))
