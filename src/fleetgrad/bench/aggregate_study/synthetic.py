"""One round of synthetic gradients under several attacks. Imports only NumPy, so that peers can use it.

Honest rows are Gaussian, with eigenvalue i proportional to 1 / i, a trace of one and a mean of norm 0.3. The
error is the distance from that mean, in units of the honest sample mean's own distance.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fleetgrad.arrays import FloatArray

_MEAN_NORM = 0.3
_COLLUDER_FRACTION = 0.2


class SyntheticRound:
    """The colluders have the first rows."""

    def __init__(self, row_count: int, width: int, thread_count: int, rng: np.random.Generator) -> None:
        variances = 1 / np.arange(1, width + 1, dtype=np.float32)
        self._deviations = np.sqrt(variances / variances.sum())
        self._rng, self._thread_count = rng, thread_count
        self.true_mean = rng.standard_normal(width, np.float32)
        self.true_mean *= _MEAN_NORM / np.linalg.norm(self.true_mean)
        self.colluder_count = int(_COLLUDER_FRACTION * row_count)
        self.rows = np.empty((row_count, width), np.float32)
        self._draw_rows(self.rows[self.colluder_count :], self.true_mean)
        self._honest_mean = self.rows[self.colluder_count :].mean(axis=0)

    def iterate_attacks(self) -> Iterator[str]:
        """Overwrite the colluders' rows with each attack in turn."""
        colluders, mean = self.rows[: self.colluder_count], self._honest_mean
        colluders[:] = mean - 1.5 * self._deviations
        yield "alie"
        colluders[:] = -2 * mean
        yield "ipm"
        colluders[:] = mean - self.true_mean / _MEAN_NORM
        yield "median_distance_shift"
        for index, magnitude in ((0, 2), (0, 4), (9, 4), (63, 8)):
            self._draw_rows(colluders, mean)
            colluders[:, index] += magnitude * self._deviations[index]
            yield f"mimicry_{magnitude}_sigma_on_eigenvector_{index + 1}"

    def compute_error(self, mean: FloatArray) -> float:
        return float(
            np.linalg.norm(mean - self.true_mean) / np.linalg.norm(self._honest_mean - self.true_mean)
        )

    def _draw_rows(self, rows: FloatArray, mean: FloatArray) -> None:
        def draw_row(row: FloatArray, rng: np.random.Generator) -> None:
            rng.standard_normal(dtype=np.float32, out=row)
            row *= self._deviations
            row += mean

        with ThreadPoolExecutor(self._thread_count) as executor:
            list(executor.map(draw_row, rows, self._rng.spawn(len(rows))))
