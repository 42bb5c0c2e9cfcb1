"""Counter-based random numbers: a row's values depend on its own key alone, and need no stored state."""

import numpy as np
from numpy.typing import NDArray

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.episode_source import Population

Keys = NDArray[np.uint64]

_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
_POPULATION_CODES: dict[Population, int] = {"fleet": 1, "simulator": 2, "evaluation": 3}


def _mix_bits(values: Keys) -> Keys:
    """Apply the SplitMix64 output function (Steele, Lea and Flood, 2014)."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


def derive_keys(keys: Keys, counters: IntArray) -> Keys:
    """Return an independent key for each (key, counter) pair. The arguments broadcast."""
    return _mix_bits(_mix_bits(keys + _INCREMENT) ^ np.asarray(counters).astype(np.uint64))


def derive_member_keys(seed: int, population: Population, member_indexes: IntArray) -> Keys:
    population_key = derive_keys(np.array([seed], np.uint64), np.array([_POPULATION_CODES[population]]))
    return derive_keys(population_key, member_indexes)


def draw_uniform(keys: Keys, draw_count: int, stream: int = 0) -> FloatArray:
    """Return values in [-1, 1) with shape (draw_count, rows). Different streams are independent."""
    counters = np.arange(stream << 32, (stream << 32) + draw_count, dtype=np.uint64)[:, None]
    return _mix_bits(keys + counters * _INCREMENT).view(np.int64) * 2.0**-63
