"""The pessimistic aggregate: the least-norm mean over all weightings that drop some rows."""

import numpy as np
from scipy.optimize import nnls

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.rows import ScaledRows

_MAX_ITERATIONS = 40
_TOLERANCE = 0.03


def compute_pessimistic_mean(rows: ScaledRows, drop_count: int) -> FloatArray:
    """Return a with <a, m> >= |a|^2 for the mean m of any len(rows) - drop_count or more rows.

    So |a| is a lower bound on the honest rows' mean along a. The longest such vector is the point of least
    norm in the convex hull of those means. Fully corrective Frank-Wolfe approaches it, and each iterate is
    scaled by its worst case, so the inequality holds however early the search stops.
    """
    keep_count = len(rows) - drop_count
    point = rows.mean
    if drop_count == 0:
        return point
    best: FloatArray = np.zeros_like(point)
    vertices = point[None]
    for _ in range(_MAX_ITERATIONS if keep_count > 0 else 0):
        squared_norm = float(point @ point)
        if squared_norm == 0:
            break
        products = rows.project_rows(point)
        worst_indexes = np.argpartition(products, keep_count - 1)[:keep_count]
        scale = max(float(products[worst_indexes].mean()) / squared_norm, 0)
        if scale**2 * squared_norm > best @ best:
            best = scale * point
        if scale > 1 - _TOLERANCE:
            break
        weights = np.bincount(worst_indexes, minlength=len(rows)) / keep_count
        vertices = np.vstack([vertices, rows.combine_rows(weights)])
        point = _find_least_norm_weights(vertices).astype(np.float32) @ vertices
    return best


def _find_least_norm_weights(vertices: FloatArray) -> FloatArray:
    """Return the convex weights w that minimize |w @ vertices| (Lawson and Hanson, chapter 23)."""
    gram = (vertices @ vertices.T).astype(np.float64)
    eigenvalues, eigenvectors = np.linalg.eigh(gram / gram.diagonal().max())
    root = np.sqrt(np.maximum(eigenvalues, 1e-9))[:, None] * eigenvectors.T
    system = np.vstack([root, np.ones(len(gram))])
    weights: FloatArray = nnls(system, np.eye(len(system))[-1], maxiter=100 * len(gram))[0]
    weights /= weights.sum()
    return weights
