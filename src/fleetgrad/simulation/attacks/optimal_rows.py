"""The rows that move a round's shrunk mean furthest along a direction.

The shrunk mean of whitened unit rows with mean m and covariance S is (I + S / ridge)^-1 m.
"""

from collections.abc import Callable
from itertools import product
from typing import NamedTuple

import numpy as np
import scipy
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray
from fleetgrad.simulation.attacks.whitening import normalize_rows

_MAX_ITERATIONS = 20
_INITIAL_CANCEL_FACTORS = (0, 1, 2, 3, 5)
_INITIAL_SHIFTS = (0.1, 0.2, 0.3, 0.5)
_SMOOTHING_EXPONENT = 8


class DriftModel(NamedTuple):
    """A smooth estimate of the learner's drift weights."""

    axes: FloatArray
    """One row per displacement, divided by its limit."""
    medians: FloatArray

    def compute_weights(self, rows: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return each row's weight, and that weight's gradient with respect to the row."""
        ratios = np.maximum(rows @ self.axes.T - self.medians, 0)
        sums = 1 + np.sum(ratios**_SMOOTHING_EXPONENT, axis=1)
        weights = sums ** (-4 / _SMOOTHING_EXPONENT)
        slopes = (-4 * weights / sums)[:, None] * ratios ** (_SMOOTHING_EXPONENT - 1)
        return weights, slopes @ self.axes


def create_shrinkage(rows: FloatArray, ridge: float) -> Callable[[FloatArray], FloatArray]:
    """Return the map (I + rows^T rows / ridge)^-1 of a vector or of each row, by the Woodbury identity."""
    factor = cho_factor(rows @ rows.T + ridge * np.eye(len(rows), dtype=rows.dtype), check_finite=False)
    return lambda vectors: vectors - cho_solve(factor, rows @ vectors.T, check_finite=False).T @ rows


class _Objective:
    """The shrunk mean along `direction`, as a function of one center per distinct amplitude."""

    def __init__(
        self,
        honest_rows: FloatArray,
        direction: FloatArray,
        amplitudes: FloatArray,
        ridge: float,
        drift: DriftModel,
    ) -> None:
        total_count = len(honest_rows) + len(amplitudes)
        ridge = max(ridge, 2 / total_count)
        self._amplitudes, self.center_indexes, self._counts = np.unique(
            amplitudes, return_inverse=True, return_counts=True
        )
        shares = self._counts / total_count
        self._variance_factors = (np.diag(shares) - np.outer(shares, shares)) / ridge
        self.honest_mean: FloatArray = honest_rows.mean(axis=0, dtype=np.float64)
        self._shrink_vectors = create_shrinkage(honest_rows - self.honest_mean, total_count * ridge)
        self._direction, self._drift = direction, drift
        weights, _ = drift.compute_weights(honest_rows)
        self._honest_weight = weights.sum()
        self.weighted_mean: FloatArray = weights @ honest_rows / self._honest_weight

    def compute_centers(self, point: FloatArray) -> FloatArray:
        """Parameterize each center's ball without a constraint, as the projection of a sphere."""
        offsets = normalize_rows(point.reshape(len(self._counts), -1))[:, :-1] - self.honest_mean
        return np.asarray(self.honest_mean + self._amplitudes[:, None] * offsets)

    def shrink_vectors(self, centers: FloatArray, *vectors: FloatArray) -> FloatArray:
        """The colluders add a term of low rank to the honest covariance."""
        offsets, factors = centers - self.honest_mean, self._variance_factors
        shrunk, shrunk_offsets = np.split(
            self._shrink_vectors(np.vstack([*vectors, offsets])), [len(vectors)]
        )
        coupling = np.linalg.solve(np.eye(len(offsets)) + factors @ offsets @ shrunk_offsets.T, factors)
        return np.asarray(shrunk - shrunk @ offsets.T @ coupling @ shrunk_offsets)

    def compute_loss(self, point: FloatArray) -> tuple[float, FloatArray]:
        """Return the negated objective at `compute_centers(point)`, and its gradient."""
        centers, points = self.compute_centers(point), point.reshape(len(self._counts), -1)
        weights, weight_gradients = self._drift.compute_weights(centers)
        shares = self._counts / (self._honest_weight + self._counts @ weights)
        mean = self.weighted_mean + (shares * weights) @ (centers - self.weighted_mean)
        direction, shrunk_mean = self.shrink_vectors(centers, self._direction, mean)
        gradients = np.outer(shares * weights, direction)
        gradients += (shares * ((centers - mean) @ direction))[:, None] * weight_gradients
        offsets = self._variance_factors @ (centers - self.honest_mean)
        gradients -= np.outer(offsets @ shrunk_mean, direction) + np.outer(offsets @ direction, shrunk_mean)
        gradients, normals = (
            np.pad(self._amplitudes[:, None] * gradients, ((0, 0), (0, 1))),
            normalize_rows(points),
        )
        gradients -= np.vecdot(gradients, normals)[:, None] * normals
        return -float(direction @ mean), -(gradients / np.linalg.norm(points, axis=1)[:, None]).ravel()


def _compute_noise_norms(centers: FloatArray) -> FloatArray:
    return np.asarray(np.sqrt(np.maximum(1 - np.vecdot(centers, centers), 0)))[..., None]


def add_unit_noise(centers: FloatArray, noise: FloatArray) -> FloatArray:
    """Return `centers` plus each row of `noise`, centered and scaled so that the sum's norm is about one."""
    return centers + _compute_noise_norms(centers) * normalize_rows(noise - noise.mean(axis=0))


def optimize_rows(
    honest_rows: FloatArray,
    direction: FloatArray,
    amplitudes: FloatArray,
    ridge: float,
    rng: np.random.Generator,
    drift: DriftModel | None = None,
) -> FloatArray:
    """Return one unit row per amplitude, at a local maximum of the shrunk mean's product with `direction`.

    Rows of equal amplitude share a center, which is about that far from the honest mean at most. Their noise
    is orthogonal to the shrunk direction and to `drift.axes`, so it does not change that product.
    """
    drift = drift or DriftModel(honest_rows[:0], np.zeros(0))
    objective = _Objective(honest_rows, direction, amplitudes, ridge, drift)
    initial_centers = [
        objective.honest_mean + shift * direction - cancel_factor * objective.weighted_mean
        for cancel_factor, shift in product(_INITIAL_CANCEL_FACTORS, _INITIAL_SHIFTS)
    ]
    # The gradient has no radial component on the ball's surface, so every initial point is inside it.
    points = [
        np.tile(np.append(center, np.maximum(_compute_noise_norms(center), 0.1)), len(set(amplitudes)))
        for center in initial_centers
    ]
    result = scipy.optimize.minimize(  # loaded at first use, which shortens the start of every worker
        objective.compute_loss,
        min(points, key=lambda point: objective.compute_loss(point)[0]),
        jac=True,
        method="L-BFGS-B",
        options={"maxiter": _MAX_ITERATIONS},
    )
    centers = objective.compute_centers(result.x)
    axes = np.linalg.qr(np.vstack([centers, objective.shrink_vectors(centers, direction), drift.axes]).T).Q
    noise = rng.standard_normal((len(amplitudes), len(direction)))
    return add_unit_noise(centers[objective.center_indexes], noise - noise @ axes @ axes.T).astype(np.float32)
