"""A matrix of gradients whose rows are clipped or dropped without copying it."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, compute_rows

_SAMPLING_MARGIN = 1.5


def compute_row_norms(rows: FloatArray) -> FloatArray:
    """Return each row's norm, or infinity if its square overflows."""
    with np.errstate(over="ignore"):
        norms: FloatArray = np.sqrt(np.vecdot(rows, rows))
    return norms


@dataclass(frozen=True)
class ScaledRows:
    """The matrix whose row i is scales[i] * source[indexes[i]]. Each product is one pass over `source`."""

    source: FloatArray
    indexes: IntArray
    scales: FloatArray
    source_norms: FloatArray | None = None
    """The result of `compute_row_norms(source)`, if the caller has it. That saves a pass."""

    @classmethod
    def from_scales(
        cls, source: FloatArray, scales: FloatArray, source_norms: FloatArray | None = None
    ) -> "ScaledRows":
        """Keep the rows of `source` whose scale is positive."""
        indexes = np.flatnonzero(scales > 0)
        return cls(source, indexes, scales[indexes].astype(np.float32), source_norms)

    def __len__(self) -> int:
        return len(self.indexes)

    @cached_property
    def mean(self) -> FloatArray:
        """Zero if there is no row."""
        return self.combine_rows(np.ones(len(self)) / len(self))

    def copy_rows(self) -> FloatArray:
        return compute_rows(
            lambda chunk: self.source[self.indexes[chunk]] * self.scales[chunk, None],
            len(self),
            self.source.shape[1],
        )

    def project_rows(self, directions: FloatArray) -> FloatArray:
        """Return directions @ rows^T, for one direction or a matrix with one direction per row."""
        products = (self.source @ directions.astype(np.float32, copy=False).T).T
        return products[..., self.indexes] * self.scales

    def combine_rows(self, weights: FloatArray) -> FloatArray:
        """Return weights @ rows, for one vector of weights or a matrix with one such vector per row."""
        source_weights = np.zeros((*weights.shape[:-1], len(self.source)), np.float32)
        source_weights[..., self.indexes] = weights * self.scales
        return source_weights @ self.source

    @cached_property
    def squared_deviations(self) -> FloatArray:
        """The squared distance of each row from the mean."""
        norms = compute_row_norms(self.source) if self.source_norms is None else self.source_norms
        squared_norms = (norms[self.indexes] * self.scales) ** 2
        deviations: FloatArray = squared_norms - 2 * self.project_rows(self.mean) + self.mean @ self.mean
        return deviations

    @property
    def signal_norm(self) -> float:
        """The part of the mean's norm that sampling error cannot explain."""
        squared_error = float(self.squared_deviations.sum()) / len(self) ** 2
        return math.sqrt(max(float(self.mean @ self.mean) - _SAMPLING_MARGIN * squared_error, 0))
