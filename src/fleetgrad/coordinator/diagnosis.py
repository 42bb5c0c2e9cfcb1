"""What a round records for operators: each refusal's rule and score, and a few statistics of each row.

It is computed after the step, and no step reads it. journal/suspects.md compares other statistics.
"""

import math
import zlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, process_row_chunks
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.state import State
from fleetgrad.learning.interface import StepResult
from fleetgrad.protocol.messages import OutcomeCode

STATISTIC_NAMES = ("norm", "agreement", "similarity", "peer_agreement", "overlap")
DEVIATIONS_PER_MEDIAN_DEVIATION = 1.4826
"""Of a normal distribution."""

_MAX_REFERENCE_ROW_COUNT = 128
_MIN_DEVIATION = 1e-3
_MAX_STATISTIC = 2.5
"""In deviations. Honest rows have heavy tails, and one of them must not make its device a suspect."""
_STATISTIC_STEP = 0.5
_ABSENT = -128
_RULES_BY_CODE = {
    OutcomeCode.FILTERED: "quarantine",
    OutcomeCode.MALFORMED: "encoding",
    OutcomeCode.SUPERSEDED: "not_sampled",
}


class RowRefusal(NamedTuple):
    rule: str
    score: float | None = None
    """The measured value divided by the rule's bound. None for a rule that measures nothing."""


class Diagnosis(msgspec.Struct, frozen=True, array_like=True):
    """Each array has one element per record of the round's manifest, in the same order."""

    rules: list[str]
    rule_indexes: bytes
    """uint8. The first rule is empty, and stands for an applied submission."""
    scores: bytes
    """float16, or NaN."""
    statistics: bytes
    """One int8 array for each of `STATISTIC_NAMES`."""

    def get_refusal(self, record_index: int) -> RowRefusal | None:
        rule = self.rules[self.rule_indexes[record_index]]
        score = float(np.frombuffer(self.scores, "<f2")[record_index])
        return RowRefusal(rule, None if math.isnan(score) else round(score, 3)) if rule else None

    def decode_statistics(self) -> FloatArray:
        """Return shape (records, statistics), with NaN for a submission that the learner did not see."""
        codes = np.frombuffer(self.statistics, np.int8).reshape(len(STATISTIC_NAMES), -1).T
        return np.where(codes == _ABSENT, np.float32("nan"), codes * np.float32(_STATISTIC_STEP))


def compute_row_statistics(rows: FloatArray) -> FloatArray:
    """Return the `STATISTIC_NAMES` of each row, in robust standard deviations from the round's median.

    They are its log norm, and the mean, maximum, skewness and log mean square of its cosines with a sample
    of the other rows. The skewness gives most weight to its peers: the nearly parallel or opposite rows.
    """
    reference_count = min(len(rows), _MAX_REFERENCE_ROW_COUNT)
    reference_indexes = np.arange(reference_count) * len(rows) // reference_count
    references = rows[reference_indexes].astype(np.float64)
    directions = (references.T / np.linalg.norm(references, axis=1).clip(min=1e-30)).astype(np.float32)
    row_indexes = np.arange(len(rows))

    def compute_chunk(chunk: slice) -> FloatArray:
        with np.errstate(all="ignore"):  # A row may be zero, or overflow.
            norms = np.sqrt(np.vecdot(rows[chunk], rows[chunk]))
            cosines = rows[chunk] @ directions / norms[:, None]
            cosines[~np.isfinite(cosines) | (row_indexes[chunk, None] == reference_indexes)] = 0
            squares = cosines * cosines
            skewness = np.vecdot(squares, cosines) / squares.sum(axis=1) ** 1.5
        columns = [
            np.log(norms.clip(1e-30, 1e30)),
            cosines.mean(axis=1),
            cosines.max(axis=1),
            skewness,
            np.log(squares.mean(axis=1) + 1e-9),
        ]
        return np.stack(columns)

    values = np.nan_to_num(np.hstack(process_row_chunks(compute_chunk, len(rows))), posinf=0, neginf=0)
    values -= np.median(values, axis=1, keepdims=True)
    deviations = DEVIATIONS_PER_MEDIAN_DEVIATION * np.median(np.abs(values), axis=1, keepdims=True)
    statistics: FloatArray = (values / np.maximum(deviations, _MIN_DEVIATION)).T
    return statistics


def _explain_refusal(state: State, candidate: Candidate, code: OutcomeCode) -> RowRefusal:
    """Explain a submission that did not reach the learner."""
    if code != OutcomeCode.STALE:
        return RowRefusal(_RULES_BY_CODE[code])
    score = (state.version - candidate.base_version) / max(state.config.max_version_lag, 1)
    if candidate.base_version >= state.min_base_version:
        return RowRefusal("inactive_block", score)
    is_too_old = state.version - candidate.base_version > state.config.max_version_lag
    return RowRefusal("version_lag" if is_too_old else "invalidated_version", score)


def encode_diagnosis(
    state: State,
    decisions: Sequence[tuple[Candidate, OutcomeCode]],
    rows: Sequence[Candidate],
    result: StepResult | None,
) -> bytes:
    """`result` is the learner's answer to `rows`, with its `rows` set, or None if they stay undecided."""
    if not decisions:
        return b""
    keys = _create_keys(candidate for candidate, _ in decisions)
    order = keys.argsort()
    statistics = np.full((len(decisions), len(STATISTIC_NAMES)), _ABSENT, np.int8)
    row_scores = np.full(len(decisions), np.nan)
    if result is not None and result.rows is not None:
        record_indexes = keys[order].searchsorted(_create_keys(rows))
        values = compute_row_statistics(result.rows).clip(-_MAX_STATISTIC, _MAX_STATISTIC)
        statistics[record_indexes] = np.rint(values / _STATISTIC_STEP)
        row_scores[record_indexes] = np.nan if result.scores is None else result.scores
    rules = {"": 0}
    rule_indexes, scores = np.zeros(len(decisions), np.uint8), np.full(len(decisions), np.nan)
    codes = np.frombuffer(bytes([code for _, code in decisions]), np.uint8)
    for index in np.flatnonzero(codes[order] != OutcomeCode.APPLIED).tolist():
        candidate, code = decisions[order[index]]
        if result is None or statistics[index, 0] == _ABSENT:
            refusal = _explain_refusal(state, candidate, code)
        else:
            refusal = RowRefusal(
                result.rule if code == OutcomeCode.FILTERED else "paused_round", row_scores[index]
            )
        rule_indexes[index], scores[index] = rules.setdefault(refusal.rule, len(rules)), refusal.score
    encoded_scores = scores.clip(0, float(np.finfo(np.float16).max)).astype("<f2").tobytes()
    diagnosis = Diagnosis(list(rules), rule_indexes.tobytes(), encoded_scores, statistics.T.tobytes())
    return zlib.compress(msgspec.msgpack.encode(diagnosis), zlib.Z_BEST_SPEED)


def _create_keys(candidates: Iterable[Candidate]) -> IntArray:
    return np.array([candidate.agent_index << 32 | candidate.sequence for candidate in candidates], np.int64)


def decode_diagnosis(data: bytes) -> Diagnosis | None:
    """Return None for a round without decisions, or one that a release before 0.5.0 closed."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=Diagnosis) if data else None
