"""The covariance-bound agnostic filter (Allouah et al., 2025), as a reference for the error."""

import numpy as np

from fleetgrad.arrays import FloatArray

_POWER_ITERATION_COUNT = 20


def compute_caf_mean(rows: FloatArray, adversary_count: int, rng: np.random.Generator) -> FloatArray:
    """Shrink the weights along the leading eigenvector, and return the mean with the lowest eigenvalue.

    Every pass needs only the rows' inner products, so the cost of a pass does not depend on their width.
    """
    gram = (rows @ rows.T).astype(np.float64)
    weights = np.ones(len(rows))
    candidates = []
    while weights.sum() > len(rows) - 2 * adversary_count:
        shares = weights / weights.sum()
        projections = rng.standard_normal(len(rows))
        for _ in range(_POWER_ITERATION_COUNT + 1):  # the first one only draws the starting direction
            # The next direction is the sum of the centered rows, with the coefficients shares * projections.
            coefficients = shares * (projections - shares @ projections)
            projections = gram @ coefficients
            projections /= np.sqrt(coefficients @ projections)
        squares = np.square(projections - shares @ projections)
        candidates.append((float(shares @ squares), shares))
        weights *= np.maximum(1 - squares / squares[weights > 0].max(), 0)
    best_shares = min(candidates, key=lambda candidate: candidate[0])[1]
    mean: FloatArray = best_shares.astype(np.float32) @ rows
    return mean
