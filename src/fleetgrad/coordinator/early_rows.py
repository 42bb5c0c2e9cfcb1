"""The per-row work of a large round, done before the close for the submissions that have arrived."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, process_row_chunks
from fleetgrad.coordinator.classification import SubmissionClassifier
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.row_statistics import RowComparison
from fleetgrad.learning.concurrency import start_stage
from fleetgrad.learning.interface import RowSpace
from fleetgrad.policy.quantizer import decode_gradients
from fleetgrad.policy.spec import PolicySpec


class RowValues(NamedTuple):
    gradients: FloatArray
    whitened_rows: FloatArray
    raw_statistics: FloatArray


class EarlyRows:
    """A step does not depend on which rows were early. The diagnosis samples its references from them."""

    def __init__(
        self,
        spec: PolicySpec,
        space: RowSpace,
        head_index: int,
        rows: Sequence[Candidate],
        classifier: SubmissionClassifier,
    ) -> None:
        self.classifier = classifier
        self._spec, self._space, self._head_index = spec, space, head_index
        self._indexes = {row: index for index, row in enumerate(rows)}
        gradients, whitened_rows = self._decode_rows(rows)
        self._comparison = RowComparison(whitened_rows, space.simulator_rows)
        self._values = RowValues(gradients, whitened_rows, self._comparison.measure_own_rows())

    def merge_rows(self, head_index: int, rows: Sequence[Candidate]) -> RowValues | None:
        """Return the values of the round's final `rows`, or None if the log has grown or most are late."""
        indexes = np.array([self._indexes.get(row, -1) for row in rows])
        late_indexes = np.flatnonzero(indexes < 0)
        if head_index != self._head_index or 2 * len(late_indexes) > len(rows):
            return None
        copies = [start_stage(partial(_take_rows, matrix, indexes), len(rows)) for matrix in self._values]
        gradients, whitened_rows = self._decode_rows([rows[index] for index in late_indexes.tolist()])
        late_values = RowValues(gradients, whitened_rows, self._comparison.measure_other_rows(whitened_rows))
        values = RowValues._make(get_copy() for get_copy in copies)
        for matrix, late_matrix in zip(values, late_values, strict=True):
            matrix[late_indexes] = late_matrix
        return values

    def _decode_rows(self, rows: Sequence[Candidate]) -> tuple[FloatArray, FloatArray]:
        gradients = decode_gradients(self._spec, [row.gradient for row in rows])
        return gradients, self._space.whiten_rows(gradients)


def _take_rows(matrix: FloatArray, indexes: IntArray) -> FloatArray:
    result = np.empty((len(indexes), matrix.shape[1]), matrix.dtype)
    process_row_chunks(lambda chunk: matrix.take(indexes[chunk], 0, result[chunk], "clip"), len(indexes))
    return result
