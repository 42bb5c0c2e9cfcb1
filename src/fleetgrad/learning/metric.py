"""The Fisher metric of the active block, in which distance means change in behaviour."""

import math
from itertools import pairwise

import numpy as np
from scipy.linalg import cholesky, solve_triangular
from scipy.linalg.blas import strmm
from scipy.linalg.lapack import strtri

from fleetgrad.arrays import MAX_SERIAL_ROW_COUNT, FloatArray, process_row_chunks

_MIN_RIDGE = 1e-12
_PANEL_WIDTH = 192
_ROWS_PER_COEFFICIENT = 8
_MIN_COVARIANCE_WEIGHT = 0.02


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
        factor = cholesky(damped, lower=True, overwrite_a=True, check_finite=False)
        self._inverse_factor: FloatArray = strtri(factor, lower=True, overwrite_c=True)[0]
        inverse_trace = float(np.vecdot(self._inverse_factor.T, self._inverse_factor.T).sum(dtype=np.float64))
        self.expected_norm: float = max(len(fisher) - damping * mean_eigenvalue * inverse_trace, 1e-6) ** 0.5
        """The root mean square norm of whitened, encoded gradients whose second moment is F."""
        self.effective_rank: float = max(len(fisher) - self.ridge * inverse_trace, 1)
        """About the count of eigenvalues of F above the ridge."""
        self._noise_gain = noise * inverse_trace / len(fisher)

    def predict_spread(self, gradient_norm: float) -> float:
        """Return an encoded gradient's whitened distance from its mean. Encoding noise grows with norm."""
        return math.sqrt(self.effective_rank + self._noise_gain * gradient_norm**2)

    def whiten_gradients(self, gradients: FloatArray) -> FloatArray:
        """Whiten a vector, or each row of a matrix."""
        if gradients.ndim == 1:
            return self._inverse_factor @ gradients.astype(np.float32)
        if len(gradients) > MAX_SERIAL_ROW_COUNT:
            return self._whiten_in_threads(gradients)
        rows: FloatArray = strmm(1.0, self._inverse_factor, gradients.T, lower=True).T
        return rows

    def _whiten_in_threads(self, gradients: FloatArray) -> FloatArray:
        """SciPy's `strmm` holds the GIL. NumPy's product releases it, and panels skip most of the zeros."""
        rows, width = np.empty(gradients.shape, np.float32), gradients.shape[1]

        def whiten_chunk(chunk: slice) -> None:
            for start, end in pairwise([*range(0, width, _PANEL_WIDTH), width]):
                panel = self._inverse_factor[start:end, :end]
                np.matmul(gradients[chunk, :end], panel.T, out=rows[chunk, start:end])

        process_row_chunks(whiten_chunk, len(rows))
        return rows

    def whiten_step(self, values: FloatArray) -> FloatArray:
        step: FloatArray = solve_triangular(
            self._inverse_factor, values.astype(np.float32), trans="T", lower=True, check_finite=False
        )
        return step

    def unwhiten_step(self, step: FloatArray) -> FloatArray:
        """Return the real coefficients of a whitened step, or of each row of a matrix of steps."""
        return step.astype(np.float32) @ self._inverse_factor


def update_covariance(previous: FloatArray | None, rows: FloatArray) -> FloatArray:
    """Blend the covariance of `rows` into `previous`, a running mean over about eight rows per column."""
    target_count = _ROWS_PER_COEFFICIENT * rows.shape[1]
    centered = rows[:: 1 + len(rows) // target_count] - rows.mean(axis=0)
    covariance: FloatArray = centered.T @ centered
    weight = 1 if previous is None else min(max(len(rows) / target_count, _MIN_COVARIANCE_WEIGHT), 1)
    covariance *= weight / len(centered)
    if previous is not None:
        covariance += (1 - weight) * previous
    return covariance
