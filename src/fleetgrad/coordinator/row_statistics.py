"""How each row of a round compares with the other rows and with the learner's simulator.

journal/decisions/suspects.md compares other statistics.
"""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, process_row_chunks
from fleetgrad.order_statistics import compute_median, compute_quantile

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
_MAX_SIMULATOR_ROW_COUNT = 256
_MIN_DEVIATION = 1e-3
_MAX_ZERO_NORM_RATIO = 1e-6
"""Relative to the round's upper quartile. The encoding's dither makes a zero gradient only nearly zero."""


def _normalize_rows(rows: FloatArray) -> FloatArray:
    values = rows.astype(np.float64)
    return np.asarray(values / np.linalg.norm(values, axis=1, keepdims=True).clip(min=1e-30), np.float32)


class RowComparison:
    """Compares rows with a sample of `rows`, and with `simulator_rows`.

    A row has its log norm, and the mean, maximum, skewness and log mean square of its cosines with a sample
    of the other rows. The skewness gives most weight to its peers: the nearly parallel or opposite rows.

    `simulator_agreement` is the sum of its cosines with `simulator_rows`, divided by their norm, and
    `simulator_overlap` is their log mean square. Neither depends on the other rows, which may be hostile.
    """

    def __init__(self, rows: FloatArray, simulator_rows: FloatArray | None) -> None:
        reference_count = min(len(rows), _MAX_REFERENCE_ROW_COUNT)
        self._rows, self._reference_indexes = rows, np.arange(reference_count) * len(rows) // reference_count
        references = _normalize_rows(rows[self._reference_indexes])
        members = _normalize_rows(
            rows[:0] if simulator_rows is None else simulator_rows[:_MAX_SIMULATOR_ROW_COUNT]
        )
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
                square_sums = np.vecdot(member_cosines, member_cosines)
                columns.append(member_cosines.sum(axis=1) / np.sqrt(square_sums))
                columns.append(np.log(square_sums / member_count + 1e-9))
        return np.stack(columns, axis=1)


def standardize_statistics(raw_statistics: FloatArray) -> FloatArray:
    """Return shape (statistics, rows), in robust standard deviations from the round's median.

    A zero row, as from a home whose equipment is off in this season, is no evidence: its statistics are zero.
    """
    values = np.nan_to_num(np.ascontiguousarray(raw_statistics.T), posinf=0, neginf=0)
    log_norms = values[STATISTIC_NAMES.index("norm")]
    is_nonzero = log_norms > compute_quantile(log_norms, 0.75) + np.log(_MAX_ZERO_NORM_RATIO)
    is_centred = np.arange(len(values)) != SIMULATOR_AGREEMENT_INDEX
    values[is_centred] -= compute_median(values[is_centred][:, is_nonzero].T)[:, None]
    median_deviations = compute_median(np.abs(values[:, is_nonzero]).T)[:, None]
    deviations = np.maximum(DEVIATIONS_PER_MEDIAN_DEVIATION * median_deviations, _MIN_DEVIATION)
    statistics: FloatArray = values * is_nonzero / deviations
    return statistics
