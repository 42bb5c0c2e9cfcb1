"""SplitMix64, the portable generator behind the initial parameters and the signs of the basis."""

import numpy as np
from numpy.typing import NDArray


def generate_words(seed: int, count: int) -> NDArray[np.uint64]:
    """Return the first `count` outputs of SplitMix64 (Steele, Lea and Flood, 2014) from state `seed`."""
    words = np.arange(1, count + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(seed)
    words = (words ^ (words >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ (words >> 27)) * np.uint64(0x94D049BB133111EB)
    words ^= words >> 31
    return np.asarray(words, np.uint64)
