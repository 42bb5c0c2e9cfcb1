"""How each row of a round compares with the other rows and with the learner's simulator.

journal/suspects.md compares other statistics.
"""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, process_row_chunks

STATISTIC_NAMES = (
    "norm",
    "agreement",
    "similarity",
    "peer_agreement",
    "overlap",
    "simulator_agreement",
    "simulator_overlap",
)
FLEET_STATISTIC_COUNT = SIMULATOR_AGREEMENT_INDEX = STATISTIC_NAMES.index("simulator_agreement")

DEVIATIONS_PER_MEDIAN_DEVIATION = 1.4826
"""Of a normal distribution."""
_MAX_REFERENCE_ROW_COUNT = 128
_MIN_DEVIATION = 1e-3


def _normalize_rows(rows: FloatArray) -> FloatArray:
    values = rows.astype(np.float64)
    return np.asarray(values / np.linalg.norm(values, axis=1, keepdims=True).clip(min=1e-30), np.float32)


class RowComparison:
    """Compares rows with a sample of `rows`, and with `simulator_rows`.

    A row has its log norm, and the mean, maximum, skewness and log mean square of its cosines with a sample
    of the other rows. The skewness gives most weight to its peers: the nearly parallel or opposite rows.

    `simulator_agreement` weights those cosines by each sampled row's agreement with the simulator. Negating
    any of the other rows does not change it, and it is measured from zero, so no majority decides its sign.
    `simulator_overlap` is the log mean square of the cosines with `simulator_rows`.
    """

    def __init__(self, rows: FloatArray, simulator_rows: FloatArray | None) -> None:
        reference_count = min(len(rows), _MAX_REFERENCE_ROW_COUNT)
        self._rows, self._reference_indexes = rows, np.arange(reference_count) * len(rows) // reference_count
        references = _normalize_rows(rows[self._reference_indexes])
        members = _normalize_rows(
            rows[:0] if simulator_rows is None else simulator_rows[:_MAX_REFERENCE_ROW_COUNT]
        )
        self._weights = _normalize_rows(references @ members.T).sum(axis=1)
        self._directions = np.vstack([references, members]).T

    def measure_own_rows(self) -> FloatArray:
        """Return the raw statistics of the constructor's `rows`, with shape (rows, statistics)."""
        return self._measure_rows(self._rows, np.arange(len(self._rows)))

    def measure_other_rows(self, rows: FloatArray) -> FloatArray:
        return self._measure_rows(rows, np.full(len(rows), -1))

    def _measure_rows(self, rows: FloatArray, row_indexes: IntArray) -> FloatArray:
        return np.vstack(
            process_row_chunks(lambda chunk: self._measure_chunk(rows[chunk], row_indexes[chunk]), len(rows))
        )

    def _measure_chunk(self, rows: FloatArray, row_indexes: IntArray) -> FloatArray:
        with np.errstate(all="ignore"):  # A row may be zero, or overflow.
            norms = np.sqrt(np.vecdot(rows, rows))
            all_cosines = rows @ self._directions / norms[:, None]
            all_cosines[~np.isfinite(all_cosines)] = 0
            cosines, member_cosines = np.hsplit(all_cosines, [len(self._reference_indexes)])
            cosines[row_indexes[:, None] == self._reference_indexes] = 0
            squares = cosines * cosines
            columns = [
                np.log(norms.clip(1e-30, 1e30)),
                cosines.mean(axis=1),
                cosines.max(axis=1),
                np.vecdot(squares, cosines) / squares.sum(axis=1) ** 1.5,
                np.log(squares.mean(axis=1) + 1e-9),
            ]
            if member_count := member_cosines.shape[1]:
                columns.append(cosines @ self._weights / np.sqrt(squares @ self._weights**2))
                columns.append(np.log(np.vecdot(member_cosines, member_cosines) / member_count + 1e-9))
        return np.stack(columns, axis=1)


def standardize_statistics(raw_statistics: FloatArray) -> FloatArray:
    """Return shape (statistics, rows), in robust standard deviations from the round's median."""
    values = np.nan_to_num(np.ascontiguousarray(raw_statistics.T), posinf=0, neginf=0)
    is_centred = np.arange(len(values)) != SIMULATOR_AGREEMENT_INDEX
    values[is_centred] -= np.median(values[is_centred], axis=1, keepdims=True)
    deviations = DEVIATIONS_PER_MEDIAN_DEVIATION * np.median(np.abs(values), axis=1, keepdims=True)
    statistics: FloatArray = values / np.maximum(deviations, _MIN_DEVIATION)
    return statistics
