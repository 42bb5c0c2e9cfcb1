"""The pessimistic aggregate: the least-norm mean over all weightings that drop some rows."""

import numpy as np
from scipy.optimize import nnls

from fleetgrad.arrays import FloatArray


def compute_pessimistic_mean(rows: FloatArray, drop_count: int) -> FloatArray:
    """Fully corrective Frank-Wolfe over the means of len(rows) - drop_count rows."""
    point: FloatArray = rows.mean(axis=0)
    keep_count = len(rows) - drop_count
    vertices = [point]
    for _ in range(20 if drop_count > 0 else 0):
        vertices.append(rows[np.argsort(rows @ point)[:keep_count]].mean(axis=0))
        matrix = np.vstack([np.array(vertices).T, np.ones(len(vertices))])
        weights = nnls(matrix, np.eye(1, len(matrix), len(matrix) - 1)[0])[0]
        point = (weights / weights.sum() @ np.array(vertices)).astype(np.float32)
    return point
