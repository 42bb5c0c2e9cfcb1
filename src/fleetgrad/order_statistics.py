"""Medians and quantiles along the first axis, with NumPy's results.

For a round's rows, a vectorized sort takes a fraction of the time of `np.median` and `np.quantile`.
"""

from typing import Any

import numpy as np

from fleetgrad.arrays import FloatArray


def compute_median(values: FloatArray) -> Any:
    if len(values) == 0:
        return np.median(values, axis=0)
    ordered, (index, is_odd) = np.sort(values, axis=0), divmod(len(values), 2)
    return _propagate_nan(ordered[index] if is_odd else (ordered[index - 1] + ordered[index]) / 2, ordered)


def compute_quantile(values: FloatArray, fraction: float) -> Any:
    ordered, position = np.sort(values, axis=0), (len(values) - 1) * fraction
    lower, upper = ordered[index := int(position)], ordered[min(index + 1, len(values) - 1)]
    weight, difference = position - index, upper - lower
    quantile = lower + difference * weight if weight < 0.5 else upper - difference * (1 - weight)
    return _propagate_nan(quantile, ordered)


def _propagate_nan(result: Any, ordered: FloatArray) -> Any:
    return np.where(np.isnan(ordered[-1]), ordered[-1], result)[()]
