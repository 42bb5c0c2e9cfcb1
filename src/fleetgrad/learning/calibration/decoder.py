"""Kernel ridge regression from a member's unit row to functions of its parameters."""

import numpy as np

from fleetgrad.arrays import FloatArray

_RIDGES = np.array([3.0, 0.3], np.float32)


def compute_kernels(rows: FloatArray, member_rows: FloatArray) -> FloatArray:
    """Return one plus the cosine, and one plus its square, with shape (2, rows, members).

    The first shows how a device would change the policy. The second ignores that sign, and shows the states
    that the device visits. The constant gives each regression an intercept.
    """
    cosines = rows @ member_rows.T
    return 1 + np.array([cosines, cosines**2])


class Decoder:
    """One regression per kernel and target. `targets` has the shape (members, targets)."""

    def __init__(self, member_rows: FloatArray, targets: FloatArray) -> None:
        kernels = compute_kernels(member_rows, member_rows)
        inverses = np.linalg.inv(kernels + _RIDGES[:, None, None] * np.eye(len(member_rows)))
        self._member_rows, self._weights = member_rows, inverses @ targets
        self.member_values: FloatArray = targets - self._weights / inverses.diagonal(0, 1, 2)[..., None]
        """Each member as decoded without its own row, like a device: shape (kernels, members, targets)."""

    def decode_rows(self, unit_rows: FloatArray) -> FloatArray:
        return compute_kernels(unit_rows, self._member_rows) @ self._weights
