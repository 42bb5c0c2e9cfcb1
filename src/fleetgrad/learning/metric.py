"""The Fisher metric of the active block, in which distance means change in behaviour."""

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import strmm
from scipy.linalg.lapack import strtri

from fleetgrad.arrays import FloatArray

_MIN_RIDGE = 1e-12


class Metric:
    """A damped Fisher matrix F + ridge I = L L^T. A gradient g whitens to L^-1 g, and a step s to L^T s."""

    def __init__(self, fisher: FloatArray, damping: float) -> None:
        self.fisher = fisher
        ridge = max(damping * float(fisher.diagonal().mean()), _MIN_RIDGE)
        damped = np.array(fisher.T, np.float32, order="F")
        damped[np.diag_indices_from(damped)] += ridge
        factor = cholesky(damped, lower=True, overwrite_a=True, check_finite=False)
        self._inverse_factor: FloatArray = strtri(factor, lower=True, overwrite_c=True)[0]
        trace = len(fisher) - ridge * float(np.square(self._inverse_factor).sum(dtype=np.float64))
        self.expected_norm = max(trace, 0) ** 0.5
        """The root mean square norm of whitened gradients whose second moment is F."""

    def whiten_gradients(self, gradients: FloatArray) -> FloatArray:
        """Whiten a vector, or each row of a matrix."""
        if gradients.ndim == 1:
            return self._inverse_factor @ gradients.astype(np.float32)
        rows: FloatArray = strmm(1.0, self._inverse_factor, gradients.T, lower=True).T
        return rows

    def unwhiten_step(self, step: FloatArray) -> FloatArray:
        """Return the real coefficients of a whitened step."""
        return step.astype(np.float32) @ self._inverse_factor

    def whiten_step(self, values: FloatArray) -> FloatArray:
        """Return the whitened gradient of the divergence at real coefficients `values`."""
        return self.whiten_gradients(self.fisher @ values.astype(np.float32))


def update_fleet_covariance(previous: FloatArray | None, gradients: FloatArray) -> FloatArray:
    """Blend the covariance of clipped `gradients` into `previous`, over about eight rows per coefficient.

    Normalized advantages make this covariance an estimate of the Fisher matrix on the fleet's own states.
    """
    row_count, block_size = gradients.shape
    centered = gradients[:: 1 + row_count // (8 * block_size)] - gradients.mean(axis=0)
    covariance = centered.T @ centered / np.float32(len(centered))
    if previous is None:
        return covariance
    weight = min(max(row_count / (8 * block_size), 0.05), 1)
    return (1 - weight) * previous + weight * covariance
