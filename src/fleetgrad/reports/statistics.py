"""Point estimates with 95% percentile-bootstrap confidence intervals."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import FloatArray

_RESAMPLE_COUNT = 1000
_MAX_BATCH_ELEMENTS = 2**21


@dataclass(frozen=True)
class Estimate:
    value: float
    low: float
    high: float


@dataclass(frozen=True)
class Comparison:
    """One metric for each controller, and its paired difference from the thermostat's."""

    episode_count: int
    estimates: dict[str, Estimate]
    differences: dict[str, Estimate]


def _summarize_resamples(values: FloatArray) -> Estimate:
    """`values[0]` is the statistic of the sample itself, and the rest are those of the resamples."""
    low, high = np.percentile(values[1:], [2.5, 97.5])
    return Estimate(float(values[0]), float(low), float(high))


def compare_controllers(samples: dict[str, FloatArray], percentile: float | None = None) -> Comparison:
    """Estimate the mean, or the given percentile, of each controller's per-episode values."""
    table = np.array(list(samples.values()))
    episode_count = table.shape[1]
    rng = np.random.default_rng(0)
    batch_size = max(_MAX_BATCH_ELEMENTS // table.size, 1)

    def compute_statistic(indexes: np.ndarray) -> FloatArray:
        values = table[:, indexes]
        result: FloatArray = (
            values.mean(axis=2) if percentile is None else np.percentile(values, percentile, 2)
        )
        return result

    batches = [compute_statistic(np.arange(episode_count)[None])]
    for start in range(0, _RESAMPLE_COUNT, batch_size):
        shape = (min(batch_size, _RESAMPLE_COUNT - start), episode_count)
        batches.append(compute_statistic(rng.integers(episode_count, size=shape)))
    return _create_comparison(episode_count, dict(zip(samples, np.concatenate(batches, axis=1), strict=True)))


def compare_mean_statistics(
    samples: dict[str, FloatArray], compute_statistics: Callable[[FloatArray], FloatArray]
) -> Comparison:
    """Estimate a function of the mean over the first axis. It takes one such mean per resample."""
    count = len(samples["thermostat"])
    draws = np.random.default_rng(0).multinomial(count, np.full(count, 1 / count), _RESAMPLE_COUNT)
    weights = (np.vstack([np.ones(count), draws]) / count).astype(np.float32)
    return _create_comparison(
        count,
        {name: compute_statistics(np.tensordot(weights, values, 1)) for name, values in samples.items()},
    )


def _create_comparison(episode_count: int, statistics: dict[str, FloatArray]) -> Comparison:
    return Comparison(
        episode_count,
        {name: _summarize_resamples(values) for name, values in statistics.items()},
        {
            name: _summarize_resamples(values - statistics["thermostat"])
            for name, values in statistics.items()
            if name != "thermostat"
        },
    )
