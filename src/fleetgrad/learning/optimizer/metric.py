"""The Fisher metric of the active block, in which distance means change in behaviour."""

from itertools import pairwise, starmap

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import strmm
from scipy.linalg.lapack import strtri

from fleetgrad.arrays import FloatArray, IntArray, map_in_threads

_MIN_RIDGE = 1e-12
_PANEL_WIDTH = 192
_TILE_ROW_COUNT, _TILE_PADDING = 176, 8
"""OpenBLAS's AVX2 kernel sums the first and last 8 rows in another order, so a tile has zeros there."""
_MIN_RIDGE_TRACE = 4.0
"""The trace of the part of the ridge that does not depend on the Fisher matrix."""
_MAX_NOISE_RATIO = 2.0
"""Bounds the whitened variance of the encoding noise, relative to that of the gradient."""
_NULL_SPACE_ITERATION_COUNT = 8
"""A direction keeps half of its length at an eigenvalue of 0.09 times the ridge. 3 and 10 gained as much."""


class Metric:
    """A damped matrix F + ridge I = L L^T. A gradient g whitens to L^-1 g, and a step s to L^T s.

    The ridge is `damping` plus `noise`, the variance that encoding adds to each coefficient of a gradient.
    Both are fractions of the mean eigenvalue of F.
    """

    def __init__(self, fisher: FloatArray, damping: float, noise: float = 0.0) -> None:
        self.fisher = fisher
        mean_eigenvalue = max(float(fisher.diagonal().mean()), _MIN_RIDGE)
        damped = np.array(fisher.T, np.float32, order="F")
        self.ridge: float = (damping + noise) * mean_eigenvalue
        damped[np.diag_indices_from(damped)] += self.ridge
        self.factor: FloatArray = cholesky(damped, lower=True, overwrite_a=True, check_finite=False)
        self._inverse_factor: FloatArray = strtri(self.factor, lower=True)[0]
        self._couplings = self.factor / self.factor.diagonal()
        inverse_trace = float(np.vecdot(self._inverse_factor.T, self._inverse_factor.T).sum(dtype=np.float64))
        self.expected_norm: float = max(len(fisher) - damping * mean_eigenvalue * inverse_trace, 1e-6) ** 0.5
        """The root mean square norm of whitened, encoded gradients whose second moment is F."""
        self.effective_rank: float = max(len(fisher) - self.ridge * inverse_trace, 1)
        """About the count of eigenvalues of F above the ridge."""

    def whiten_gradients(self, gradients: FloatArray) -> FloatArray:
        """Whiten a vector, or each row of a matrix."""
        if gradients.ndim == 1:
            return self._inverse_factor @ gradients.astype(np.float32)
        rows: FloatArray = strmm(1.0, self._inverse_factor, gradients.T, lower=True).T
        return rows

    def whiten_rows(self, gradients: FloatArray) -> FloatArray:
        """Whiten a matrix of any height in threads, which SciPy's `strmm` would block by holding the GIL.

        Every product has the same shape, and the rows lie along the SIMD lanes. So a row's rounding depends
        neither on the other rows nor on its index.
        """
        rows, width = np.empty(gradients.shape, np.float32), gradients.shape[1]
        panels = list(starmap(slice, pairwise([*range(0, width, _PANEL_WIDTH), width])))  # skip most zeros

        def whiten_tile(first_row: int) -> None:
            chunk = gradients[first_row : first_row + _TILE_ROW_COUNT]
            tile = np.zeros((_TILE_ROW_COUNT + 2 * _TILE_PADDING, width), np.float32)
            used_rows = slice(_TILE_PADDING, _TILE_PADDING + len(chunk))
            tile[used_rows], columns = chunk, np.empty(tile.shape[::-1], np.float32)

            def whiten_panel(panel: slice) -> None:
                np.matmul(
                    self._inverse_factor[panel, : panel.stop], tile[:, : panel.stop].T, out=columns[panel]
                )

            if len(rows) <= _TILE_ROW_COUNT:  # the only tile, as of late rows, gets all threads
                map_in_threads(whiten_panel, reversed(panels))
            else:
                list(map(whiten_panel, panels))
            rows[first_row : first_row + len(chunk)] = columns[:, used_rows].T

        map_in_threads(whiten_tile, range(0, len(rows), _TILE_ROW_COUNT))
        return rows

    def unwhiten_step(self, step: FloatArray) -> FloatArray:
        """Return the real coefficients of a whitened step, or of each row of a matrix of steps."""
        return step.astype(np.float32) @ self._inverse_factor

    def remove_null_space(self, rows: FloatArray) -> FloatArray:
        """Return the whitened `rows` without the directions in which F is far below the ridge.

        A step along those changes no action to first order, but rotates the network's features. The gradients
        of the previous version then point along them, so the steps would oscillate and grow the weights.
        """
        null_parts = rows
        for _ in range(_NULL_SPACE_ITERATION_COUNT):
            null_parts = np.float32(self.ridge) * self.whiten_gradients(self.unwhiten_step(null_parts))
        return np.asarray(rows - null_parts)

    def round_step(self, values: FloatArray, rng: np.random.Generator) -> IntArray:
        """Return integers whose expectation is `values`, and whose error is short in this metric.

        Each coefficient compensates for the errors of those rounded before it (Babai's nearest plane).
        """
        couplings = self._couplings
        dithered, errors = values + rng.random(len(values)), np.zeros(len(values), np.float32)
        for index in reversed(range(len(values))):
            errors[index] = (dithered[index] - couplings[index:, index] @ errors[index:]) // 1 - values[index]
        rounded: IntArray = np.rint(values + errors).astype(np.int32)
        return rounded


def create_metric(fisher: FloatArray, damping: float, noise: float) -> Metric:
    """Raise `damping` if `fisher` is small or has a low rank.

    A small one, as of discrete actions, asks for changes of the coefficients that are far from linear. In the
    null space of one of low rank, a step is only encoding noise.
    """
    damping += _MIN_RIDGE_TRACE / max(float(fisher.trace()), 1e-9)
    metric = Metric(fisher, damping, noise)
    min_damping = noise * len(fisher) / (_MAX_NOISE_RATIO * metric.effective_rank)
    return metric if min_damping <= damping else Metric(fisher, min_damping, noise)
