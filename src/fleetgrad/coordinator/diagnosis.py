"""What a round records for operators: each refusal's rule and score, and a few statistics of each row.

It is computed after the step, and no step reads it.
"""

import math
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.coordinator.pending import Candidate, pack_keys
from fleetgrad.coordinator.row_statistics import FLEET_STATISTIC_COUNT, RowComparison, standardize_statistics
from fleetgrad.coordinator.state import State
from fleetgrad.learning.interface import StepResult
from fleetgrad.protocol.messages import OutcomeCode

QUARANTINE_RULE = "quarantine"
INACTIVE_BLOCK_RULE = "inactive_block"

_MAX_STATISTIC = 2.5
"""In deviations. Honest rows have heavy tails, and one of them must not make its device a suspect."""
_STATISTIC_STEP = 0.5
_ABSENT = -128
_RULES_BY_CODE = {
    OutcomeCode.FILTERED: QUARANTINE_RULE,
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
    """One int8 array for each of the first `FLEET_STATISTIC_COUNT` of `STATISTIC_NAMES`."""
    simulator_statistics: bytes = b""
    """The others, if the learner had simulator rows. Release 0.5.0 ignores this field."""

    def get_refusal(self, record_index: int) -> RowRefusal | None:
        rule = self.rules[self.rule_indexes[record_index]]
        score = float(np.frombuffer(self.scores, "<f2")[record_index])
        return RowRefusal(rule, None if math.isnan(score) else round(score, 3)) if rule else None

    def decode_statistics(self) -> FloatArray:
        """Return shape (records, statistics), with NaN for a submission that the learner did not see."""
        codes = np.frombuffer(self.statistics + self.simulator_statistics, np.int8)
        codes = codes.reshape(-1, len(self.rule_indexes)).T
        return np.where(codes == _ABSENT, np.float32("nan"), codes * np.float32(_STATISTIC_STEP))


def _explain_refusal(state: State, candidate: Candidate, code: OutcomeCode) -> RowRefusal:
    """Explain a submission that did not reach the learner."""
    if code != OutcomeCode.STALE:
        return RowRefusal(_RULES_BY_CODE[code])
    score = (state.version - candidate.base_version) / max(state.config.max_version_lag, 1)
    if candidate.base_version >= state.min_base_version:
        rule = "outdated_settings" if candidate.has_outdated_settings else INACTIVE_BLOCK_RULE
        return RowRefusal(rule, score)
    is_too_old = state.version - candidate.base_version > state.config.max_version_lag
    return RowRefusal("version_lag" if is_too_old else "invalidated_version", score)


def encode_diagnosis(
    state: State,
    candidates: Sequence[Candidate],
    codes: Sequence[int],
    rows: Sequence[Candidate],
    result: StepResult | None,
    raw_statistics: FloatArray | None = None,
) -> bytes:
    """`result` is the learner's answer to `rows`, with its `rows` set, or None if they stay undecided."""
    if not candidates:
        return b""
    keys = pack_keys(candidates)
    order = keys.argsort()
    statistics = np.full((FLEET_STATISTIC_COUNT, len(candidates)), _ABSENT, np.int8)
    row_scores = np.full(len(candidates), np.nan)
    if result is not None and result.rows is not None:
        record_indexes = keys[order].searchsorted(pack_keys(rows))
        if raw_statistics is None:
            raw_statistics = RowComparison(result.rows, result.simulator_rows).measure_own_rows()
        values = standardize_statistics(raw_statistics).clip(-_MAX_STATISTIC, _MAX_STATISTIC)
        statistics = np.full((len(values), len(candidates)), _ABSENT, np.int8)
        statistics[:, record_indexes] = np.rint(values / _STATISTIC_STEP)
        row_scores[record_indexes] = np.nan if result.scores is None else result.scores
    rules = {"": 0}
    rule_indexes, scores = np.zeros(len(candidates), np.uint8), np.full(len(candidates), np.nan)
    for index in np.flatnonzero(np.array(codes)[order] != OutcomeCode.APPLIED).tolist():
        candidate, code = candidates[order[index]], OutcomeCode(codes[order[index]])
        if result is None or statistics[0, index] == _ABSENT:
            refusal = _explain_refusal(state, candidate, code)
        else:
            refusal = RowRefusal(
                result.rule if code == OutcomeCode.FILTERED else "paused_round", row_scores[index]
            )
        rule_indexes[index], scores[index] = rules.setdefault(refusal.rule, len(rules)), refusal.score
    encoded_scores = scores.clip(0, float(np.finfo(np.float16).max)).astype("<f2").tobytes()
    parts = (part.tobytes() for part in np.split(statistics, [FLEET_STATISTIC_COUNT]))
    diagnosis = Diagnosis(list(rules), rule_indexes.tobytes(), encoded_scores, *parts)
    return zlib.compress(msgspec.msgpack.encode(diagnosis), zlib.Z_BEST_SPEED)


def decode_diagnosis(data: bytes) -> Diagnosis | None:
    """Return None for a round without decisions, or one that a release before 0.5.0 closed."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=Diagnosis) if data else None
