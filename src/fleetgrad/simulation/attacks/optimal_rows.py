"""The rows that move a round's shrunk mean furthest along a direction.

The shrunk mean of whitened unit rows with mean m and covariance S is (I + S / ridge)^-1 m.
"""

import math
from collections.abc import Callable
from itertools import product

import numpy as np
import scipy
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray
from fleetgrad.simulation.attacks.whitening import normalize_rows

_MAX_ITERATIONS = 20
_INITIAL_CANCEL_FACTORS = (0, 1, 2, 3, 5)
_INITIAL_SHIFTS = (0.1, 0.2, 0.3, 0.5)


def create_shrinkage(rows: FloatArray, ridge: float) -> Callable[[FloatArray], FloatArray]:
    """Return the map (I + rows^T rows / ridge)^-1, by the Woodbury identity."""
    factor = cho_factor(rows @ rows.T + ridge * np.eye(len(rows), dtype=rows.dtype), check_finite=False)
    return lambda vector: vector - cho_solve(factor, rows @ vector, check_finite=False) @ rows


class _Objective:
    """The shrunk mean along `direction`, as a function of the colluders' mean row."""

    def __init__(self, honest_rows: FloatArray, direction: FloatArray, row_count: int, ridge: float) -> None:
        total_count = len(honest_rows) + row_count
        ridge = max(ridge, 2 / total_count)
        self._share = row_count / total_count
        self._variance_factor = self._share * (1 - self._share) / ridge
        self.honest_mean: FloatArray = honest_rows.mean(axis=0, dtype=np.float64)
        self._shrink_vector = create_shrinkage(honest_rows - self.honest_mean, total_count * ridge)
        self._shrunk_direction = self._shrink_vector(direction)
        self._shrunk_honest_mean = self._shrink_vector(self.honest_mean)

    def shrink_direction_and_mean(self, center: FloatArray) -> FloatArray:
        """The colluders add a term of rank one to the covariance, so Sherman and Morrison's formula holds."""
        offset = center - self.honest_mean
        shrunk_offset = self._shrink_vector(offset)
        vectors = np.array([self._shrunk_direction, self._shrunk_honest_mean + self._share * shrunk_offset])
        coefficients = vectors @ offset / (1 / self._variance_factor + offset @ shrunk_offset)
        return np.asarray(vectors - np.outer(coefficients, shrunk_offset))

    def compute_loss(self, point: FloatArray) -> tuple[float, FloatArray]:
        """Return the negated objective at `_map_to_ball(point)`, and its gradient with respect to `point`."""
        center = _map_to_ball(point)
        offset = center - self.honest_mean
        direction, mean = self.shrink_direction_and_mean(center)
        gradient = self._share * direction
        gradient -= self._variance_factor * ((offset @ mean) * direction + (offset @ direction) * mean)
        tangent = np.append(gradient, 0) - (gradient @ center) * normalize_rows(point)
        return -float(direction @ (self.honest_mean + self._share * offset)), -tangent / np.linalg.norm(point)


def _map_to_ball(point: FloatArray) -> FloatArray:
    """Parameterize the unit ball without a constraint, as the projection of a sphere."""
    return normalize_rows(point)[:-1]


def _compute_noise_norm(center: FloatArray) -> float:
    return math.sqrt(max(1 - float(center @ center), 0))


def add_unit_noise(center: FloatArray, noise: FloatArray) -> FloatArray:
    """Return `center` plus each row of `noise`, centered and scaled so that the sum's norm is about one."""
    return center + _compute_noise_norm(center) * normalize_rows(noise - noise.mean(axis=0))


def optimize_rows(
    honest_rows: FloatArray, direction: FloatArray, row_count: int, ridge: float, rng: np.random.Generator
) -> FloatArray:
    """Return `row_count` unit rows at a local maximum of the shrunk mean's product with `direction`.

    Their noise is orthogonal to the shrunk direction, so it does not change that product.
    """
    objective = _Objective(honest_rows, direction, row_count, ridge)
    centers = [
        (1 - cancel_factor) * objective.honest_mean + shift * direction
        for cancel_factor, shift in product(_INITIAL_CANCEL_FACTORS, _INITIAL_SHIFTS)
    ]
    # The gradient has no radial component on the ball's surface, so every initial point is inside it.
    points = [np.append(center, max(_compute_noise_norm(center), 0.1)) for center in centers]
    initial_point = min(points, key=lambda point: objective.compute_loss(point)[0])
    result = scipy.optimize.minimize(  # loaded at first use, which shortens the start of every worker
        objective.compute_loss,
        initial_point,
        jac=True,
        method="L-BFGS-B",
        options={"maxiter": _MAX_ITERATIONS},
    )
    center = _map_to_ball(result.x)
    axes = np.linalg.qr(np.column_stack([center, objective.shrink_direction_and_mean(center)[0]])).Q
    noise = rng.standard_normal((row_count, len(center)))
    return add_unit_noise(center, noise - noise @ axes @ axes.T).astype(np.float32)
