"""How each row of a round compares with the other rows and with the learner's simulator.

journal/suspects.md compares other statistics.
"""

import numpy as np

from fleetgrad.arrays import FloatArray, process_row_chunks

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


def compute_row_statistics(rows: FloatArray, simulator_rows: FloatArray | None) -> FloatArray:
    """Return shape (statistics, rows), in robust standard deviations from the round's median.

    A row has its log norm, and the mean, maximum, skewness and log mean square of its cosines with a sample
    of the other rows. The skewness gives most weight to its peers: the nearly parallel or opposite rows.

    `simulator_agreement` weights those cosines by each sampled row's agreement with the simulator. Negating
    any of the other rows does not change it, and it is measured from zero, so no majority decides its sign.
    `simulator_overlap` is the log mean square of the cosines with `simulator_rows`.
    """
    reference_count = min(len(rows), _MAX_REFERENCE_ROW_COUNT)
    reference_indexes = np.arange(reference_count) * len(rows) // reference_count
    references, row_indexes = _normalize_rows(rows[reference_indexes]), np.arange(len(rows))
    members = _normalize_rows(
        rows[:0] if simulator_rows is None else simulator_rows[:_MAX_REFERENCE_ROW_COUNT]
    )
    weights = _normalize_rows(references @ members.T).sum(axis=1)
    directions = np.vstack([references, members]).T

    def compute_chunk(chunk: slice) -> FloatArray:
        with np.errstate(all="ignore"):  # A row may be zero, or overflow.
            norms = np.sqrt(np.vecdot(rows[chunk], rows[chunk]))
            all_cosines = rows[chunk] @ directions / norms[:, None]
            all_cosines[~np.isfinite(all_cosines)] = 0
            cosines, member_cosines = np.hsplit(all_cosines, [reference_count])
            cosines[row_indexes[chunk, None] == reference_indexes] = 0
            squares = cosines * cosines
            columns = [
                np.log(norms.clip(1e-30, 1e30)),
                cosines.mean(axis=1),
                cosines.max(axis=1),
                np.vecdot(squares, cosines) / squares.sum(axis=1) ** 1.5,
                np.log(squares.mean(axis=1) + 1e-9),
            ]
            if len(members):
                columns.append(cosines @ weights / np.sqrt(squares @ weights**2))
                columns.append(np.log(np.vecdot(member_cosines, member_cosines) / len(members) + 1e-9))
        return np.stack(columns)

    values = np.nan_to_num(np.hstack(process_row_chunks(compute_chunk, len(rows))), posinf=0, neginf=0)
    is_centred = np.arange(len(values)) != SIMULATOR_AGREEMENT_INDEX
    values[is_centred] -= np.median(values[is_centred], axis=1, keepdims=True)
    deviations = DEVIATIONS_PER_MEDIAN_DEVIATION * np.median(np.abs(values), axis=1, keepdims=True)
    statistics: FloatArray = values / np.maximum(deviations, _MIN_DEVIATION)
    return statistics
