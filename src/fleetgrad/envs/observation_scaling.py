"""Choosing the offsets and scales that bring a Gymnasium environment's observations to order one."""

from collections.abc import Callable

import numpy as np
from gymnasium import spaces

from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.errors import InputError

Sampler = Callable[[int | None], FloatArray]
"""Returns raw observations, one per row, of this many steps of seeded episodes, or of all their steps."""

_LARGEST_TRUSTED_BOUND = 1e6  # a larger bound, such as 1e8, often stands for "unbounded"
_LARGEST_UNSCALED_VALUE = 100  # a larger input saturates the policy's first layer
_MIN_USED_RANGE_FRACTION = 0.1
_NARROWING_STEP_COUNT = 200
_MIN_NARROWING, _MAX_NARROWING = 4, 16
_MIN_NARROWED_SCALE = 0.5
"""Bounds that are already this small are kept, since a trained policy often reaches them."""


def choose_scaling(
    config: EnvironmentConfig, space: spaces.Box, sample_observations: Sampler | None
) -> tuple[FloatArray, FloatArray]:
    """Return (offsets, scales). A very large bound counts only if sampled values are of its order."""
    for name in ("observation_offset", "observation_scale"):
        if (count := len(getattr(config, name))) not in (0, space.low.size):
            raise InputError(f"{name} has {count} values; {config.name!r} has {space.low.size} observations")
    low, high = (
        space.low.astype(np.float64) / 2,
        space.high.astype(np.float64) / 2,
    )  # halves cannot overflow
    is_bounded = (np.maximum(-low, high) < _LARGEST_TRUSTED_BOUND / 2) & (low < high)
    if sample_observations and not (config.observation_scale or is_bounded.all()):
        samples = sample_observations(None)
        magnitudes = np.abs(samples - np.array(config.observation_offset or 0.0)).max(axis=0)
        is_large = ~is_bounded & (magnitudes > _LARGEST_UNSCALED_VALUE)
        is_bounded |= is_large & (np.ptp(samples, axis=0) / 2 > _MIN_USED_RANGE_FRACTION * (high - low))
        for index in np.flatnonzero(is_large & ~is_bounded):
            raise InputError(
                f"environment {config.name!r}: observation {index} reaches {magnitudes[index]:.4g}, and "
                f"its bounds [{space.low[index]:g}, {space.high[index]:g}] do not give its scale; set "
                "observation_offset and observation_scale so that each value is of order one"
            )
    low, high = np.where(is_bounded, low, -0.5), np.where(is_bounded, high, 0.5)
    offsets, scales = np.array(config.observation_offset or low + high), high - low
    if sample_observations and is_bounded.any() and not config.observation_scale:
        scales = np.where(is_bounded, _narrow_scales(sample_observations, offsets, scales), scales)
    return offsets, np.array(config.observation_scale or scales)


def _narrow_scales(sample_observations: Sampler, offsets: FloatArray, scales: FloatArray) -> FloatArray:
    """Correct loose bounds, which would make an input too small for the policy to learn from.

    Every process must find the same result, so the factor is a power of two, and is 1 for an
    environment that its seeds do not reproduce.
    """
    samples = sample_observations(_NARROWING_STEP_COUNT)
    if not np.array_equal(samples, sample_observations(_NARROWING_STEP_COUNT)):
        return scales
    magnitudes = np.sqrt(np.mean(np.square((samples - offsets) / scales), axis=0))
    is_loose = (magnitudes < 1 / _MIN_NARROWING) & (np.ptp(samples, axis=0) > 0)
    factors = 2 ** np.rint(np.log2(np.maximum(magnitudes, 1 / _MAX_NARROWING)))
    return np.where(is_loose, np.clip(_MIN_NARROWED_SCALE, factors * scales, scales), scales)
