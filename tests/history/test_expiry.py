"""The checker accepts the answers for an expired sequence number, but only once it can have expired."""

import pytest

from fleetgrad.coordinator.entries import FormatUpgrade
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.history.events import RecordedSubmission, ReplyReceived, RequestSent
from tests.history.records import (
    DIGEST,
    EXPIRY_CODE_CASES,
    MAX_VERSION_LAG,
    create_fetch,
    create_log,
    create_record,
    create_round,
    list_violations,
)

APPLIED, STALE, CONFLICT = OutcomeCode.APPLIED, OutcomeCode.STALE, OutcomeCode.CONFLICT
PENDING, UNKNOWN = OutcomeCode.PENDING, OutcomeCode.UNKNOWN
COMMITTED, FINAL = "outcome_committed", "outcome_final"
LAST_VERSION = 5


def create_aged_log(paused_round_count, *bodies):
    """Versions 1 and 2 apply the numbers 1 and 5 of agent a. The rest precede the paused rounds."""
    records = [create_record(1), create_record(5)]
    records += [create_record(index, agent_index=2, base_version=index + 1) for index in (1, 2, 3)]
    rounds = [create_round(index, index + 1, record) for index, record in enumerate(records)]
    return create_log(
        *bodies, *rounds, *(create_round(len(rounds) + i, 0) for i in range(paused_round_count))
    )


def create_answers(sequence, base_version, codes):
    """Return one exchange for each of `codes`, from time 10 on."""
    events = []
    for time, code in enumerate(codes, 10):
        submission = RecordedSubmission(sequence, DIGEST.hex(), base_version)
        subjects = (None, ((sequence, DIGEST.hex()),)) if code == UNKNOWN else (submission, ())
        outcome = sequence, code, int(code == APPLIED)
        events.append(RequestSent(time, "a", 1, 0, None, *subjects))
        events.append(ReplyReceived(time + 0.5, "a", 1, MAX_VERSION_LAG, (outcome,), None))
    return events


EXPIRED_CASES = {
    "unused number in a gap": (509, 3, LAST_VERSION, [CONFLICT, UNKNOWN], [COMMITTED, FINAL]),
    "stale submission in a gap": (509, 3, 0, [CONFLICT, STALE], [COMMITTED, FINAL]),
    "retry of a pruned decision": (1020, 1, 0, [APPLIED, STALE], [FINAL]),
    "query of a pruned decision": (1020, 1, 0, [APPLIED, UNKNOWN], [FINAL]),
}


@pytest.mark.parametrize("name", EXPIRED_CASES)
def test_expiry_is_accepted_only_from_its_first_possible_round(name):
    round_count, sequence, base_version, codes, expected = EXPIRED_CASES[name]
    events, log = create_answers(sequence, base_version, codes), create_aged_log(round_count)
    assert list_violations(events, log) == []
    assert list_violations(events, create_aged_log(round_count - 1)) == expected
    # This reply shows that the log was still young after those answers.
    assert list_violations(events + create_fetch(20, 21, LAST_VERSION - 1), log) == expected


@pytest.mark.parametrize(
    ("sequence", "base_version", "codes", "expected"),
    [
        pytest.param(6, LAST_VERSION, [CONFLICT], [COMMITTED], id="number above every decided one"),
        pytest.param(0, 0, [STALE], [COMMITTED], id="number below every decided one"),
        pytest.param(3, LAST_VERSION, [STALE], [COMMITTED], id="base version that is not stale"),
        pytest.param(3, LAST_VERSION, [OutcomeCode.EXPIRED], [COMMITTED], id="expired with a recent base"),
        pytest.param(6, 0, [OutcomeCode.EXPIRED], [COMMITTED], id="expired above every decided number"),
        pytest.param(1, 0, [CONFLICT], [FINAL], id="conflict for the applied bytes"),
        pytest.param(3, LAST_VERSION, [CONFLICT, PENDING], [FINAL], id="pending after the refusal"),
        pytest.param(1, 0, [OutcomeCode.REVOKED], [FINAL], id="revoked without a revocation"),
        pytest.param(3, 0, [APPLIED], [COMMITTED], id="acknowledgement without a decision"),
    ],
)
def test_age_excuses_no_other_answer(sequence, base_version, codes, expected):
    assert list_violations(create_answers(sequence, base_version, codes), create_aged_log(1100)) == expected


@pytest.mark.parametrize(*EXPIRY_CODE_CASES)
def test_code_of_an_expired_submission_follows_its_request(log_format, accepts_expired, code, expected):
    events = create_answers(3, 0, [code])
    events[0].accepts_expired = accepts_expired
    assert list_violations(events, create_aged_log(1100, FormatUpgrade(log_format))) == expected


@pytest.mark.parametrize(
    ("gap_size", "number_count", "expected"), [(4096, 2, []), (4097, 64, [COMMITTED]), (4097, 65, [])]
)
def test_large_gap_expires_only_beyond_the_limit_of_ranges(gap_size, number_count, expected):
    records = [create_record(1 + index * (gap_size + 1), STALE) for index in range(number_count)]
    log = create_log(create_round(0, 0, *records), *(create_round(index, 0) for index in range(1, 520)))
    assert list_violations(create_answers(3, 0, [CONFLICT]), log) == expected
