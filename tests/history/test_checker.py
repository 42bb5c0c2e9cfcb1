"""Each promise's check fails on a minimal history that breaks it, and passes on the nearest valid one."""

import pytest

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    OperatorPause,
    Promotion,
    Ramp,
    Reconfiguration,
    Revocation,
    Rollback,
    Rollout,
    StablePolicy,
    Step,
)
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.history.checker import check_events
from fleetgrad.simulation.history.events import (
    AgentResumed,
    PermissionChanged,
    PolicyInstalled,
    PollReplyReceived,
    RefusalReceived,
    ReplyReceived,
    RequestSent,
    StablePolicyInstalled,
    TrafficRecorded,
)
from fleetgrad.simulation.history.files import ClientHistory
from fleetgrad.simulation.history.findings import Promise
from tests.history.records import (
    APPLIED,
    MAX_VERSION_LAG,
    OTHER_DIGEST,
    PENDING,
    STALE,
    create_fetch,
    create_log,
    create_record,
    create_round,
    create_submission,
    get_policy_digest,
    list_violations,
)


def create_answer(time, may_act, agent="a"):
    return [
        RequestSent(time, agent, 1, 0, None, None, ()),
        ReplyReceived(time + 1, agent, 1, MAX_VERSION_LAG, (), None, may_act),
    ]


def create_poll(time, may_act=True, is_rolled_back=False, lease_seconds=96 * 3600, agent="a"):
    return [
        RequestSent(time, agent, 1, 0, None, None, ()),
        PollReplyReceived(time + 1, agent, 1, may_act, is_rolled_back, lease_seconds),
    ]


def create_ramp(step_index, seconds):
    """Every entry of `create_log` has the same time."""
    return Rollout(
        b"", 1.0, ramps=(Ramp({}, 1.0, False, seconds, b"id", step_index, 20),), is_ramp_step=step_index > 0
    )


PERMITTED = [*create_answer(0, True), PermissionChanged(1, "a", True)]
STOPPED = PERMITTED + create_answer(100, False)
LEASE_SECONDS = 96 * 3600
POLLING = [AgentResumed(0, "a"), *PERMITTED]
CLIENT_CASES = {
    "poll in time": (POLLING + create_poll(300), []),
    "late poll": (POLLING + create_poll(400), ["stop_timely"]),
    "late poll after an absence": ([*POLLING, AgentResumed(400, "a"), *create_poll(400)], []),
    "firmware without polls": (PERMITTED + create_answer(3600, True), []),
    "ignored rollback in a poll": (
        PERMITTED + create_poll(10, is_rolled_back=True) + create_poll(100),
        ["permission_leased"],
    ),
    "ignored stop of a replica without a quorum": (
        [*PERMITTED, RefusalReceived(5, "a", 1, 1, True), *create_poll(100)],
        ["permission_leased"],
    ),
    "end of a shortened lease": (
        [*PERMITTED, *create_poll(9, lease_seconds=3600), PermissionChanged(3610, "a", False)],
        [],
    ),
    "action after a shortened lease": (
        [*PERMITTED, *create_poll(9, lease_seconds=3600), PermissionChanged(3700, "a", False)],
        ["permission_leased"],
    ),
    "installation below a served version": (
        [*create_fetch(0, 1, 5), PolicyInstalled(2, "a", 4, "")],
        ["monotonic_versions"],
    ),
    "installation before a newer reply": ([PolicyInstalled(0, "a", 4, ""), *create_fetch(0, 0, 5)], []),
    "prompt stop": ([*STOPPED, PermissionChanged(102, "a", False)], []),
    "late stop": ([*STOPPED, PermissionChanged(200, "a", False)], ["permission_leased"]),
    "stop that is obeyed only when repeated": (
        [*STOPPED, ReplyReceived(200, "a", 1, 2, (), None, False), PermissionChanged(200, "a", False)],
        ["permission_leased"],
    ),
    "prompt expiry": ([*PERMITTED, PermissionChanged(LEASE_SECONDS + 1, "a", False)], []),
    "late expiry": ([*PERMITTED, PermissionChanged(LEASE_SECONDS + 60, "a", False)], ["permission_leased"]),
    "start after the expiry": ([*PERMITTED, PermissionChanged(2 * LEASE_SECONDS, "a", False, True)], []),
    "read after a newer read": (create_fetch(0, 1, 5) + create_fetch(2, 3, 4, agent="b"), ["latest_version"]),
    "read concurrent with a newer read": (create_fetch(0, 2, 5) + create_fetch(1, 3, 4, agent="b"), []),
    "read after a newer acknowledgement": (
        create_submission(0, APPLIED, 2) + create_fetch(1, 2, 1, agent="b"),
        ["latest_version"],
    ),
    "download of a named version": (create_fetch(0, 1, 5) + create_fetch(2, 3, 4, seen=5, target=4), []),
    "old version instead of the named one": (
        create_fetch(0, 1, 5) + create_fetch(2, 3, 3, target=4),
        ["latest_version"],
    ),
    "version below the highest seen": (create_fetch(0, 1, 4, seen=5), ["monotonic_versions"]),
    "installation of an older version": (
        [*create_fetch(0, 1, 5), PolicyInstalled(2, "a", 7, ""), PolicyInstalled(3, "a", 6, "")],
        ["monotonic_versions"],
    ),
    "two digests": (create_fetch(0, 1, 5) + create_fetch(2, 3, 5, digest=b"x"), ["version_immutable"]),
    "repeated acknowledgement": (create_submission(0, APPLIED, 1) + create_submission(1, APPLIED, 1), []),
    "acknowledgement in two versions": (
        create_submission(0, APPLIED, 1) + create_submission(1, APPLIED, 2),
        ["at_most_once", "outcome_final"],
    ),
    "acknowledgement of two payloads": (
        create_submission(0, APPLIED, 1) + create_submission(1, APPLIED, 1, digest=OTHER_DIGEST),
        ["at_most_once"],
    ),
    "refusal then acknowledgement": (
        create_submission(0, STALE) + create_submission(1, APPLIED, 1),
        ["outcome_final"],
    ),
    "malformed then acknowledgement": (
        create_submission(0, OutcomeCode.MALFORMED) + create_submission(1, APPLIED, 1),
        ["outcome_final"],
    ),
    "malformed then conflict": (
        create_submission(0, OutcomeCode.MALFORMED) + create_submission(1, OutcomeCode.CONFLICT),
        ["outcome_final"],
    ),
    "malformed then unknown": (
        create_submission(0, OutcomeCode.MALFORMED) + create_submission(1, OutcomeCode.UNKNOWN),
        ["outcome_final"],
    ),
    "pending after a refusal": (
        create_submission(0, STALE) + create_submission(1, PENDING),
        ["outcome_final"],
    ),
    "pending reply that is overtaken": (
        create_submission(0, PENDING, duration=9) + create_submission(1, STALE),
        [],
    ),
    "lag at the limit": (create_submission(0, APPLIED, MAX_VERSION_LAG + 1), []),
    "lag above the limit": (create_submission(0, APPLIED, MAX_VERSION_LAG + 2), ["version_lag"]),
    "base version in the future": (create_submission(0, APPLIED, 1, base_version=1), ["version_lag"]),
}


@pytest.mark.parametrize(("events", "expected"), CLIENT_CASES.values(), ids=CLIENT_CASES)
def test_client_history_violates_exactly_the_expected_promises(events, expected):
    assert list_violations(events) == expected


FIRST_ROUND = create_round(0, 1, create_record())
UNDECIDED = create_submission(0, PENDING)
PROMOTION = Promotion(StablePolicy(1, 0, 0.0, b""), Step(1, b"", get_policy_digest(1)))


def create_promoted_poll(stable_version):
    return [
        RequestSent(0, "a", 1, 1, None, None, ()),
        PollReplyReceived(1, "a", 1, True, False, 3600, stable_version),
    ]


LOG_CASES = {
    "stable version": (create_promoted_poll(1), [PROMOTION], []),
    "canary outside its share": (create_promoted_poll(0), [PROMOTION], ["stable_policy"]),
    "promotion that a reply omits": (create_promoted_poll(-1), [PROMOTION], ["stable_policy"]),
    "other stable weights": (
        [*create_promoted_poll(1), StablePolicyInstalled(2, "a", 1, "00")],
        [PROMOTION],
        ["version_immutable"],
    ),
    "full budget in two hours": (
        [*PERMITTED, *(TrafficRecorded(t, "a", 300, 300) for t in (1, 3602))],
        [],
        [],
    ),
    "full budget before and after a restart": (
        [
            *PERMITTED,
            TrafficRecorded(1, "a", 300, 300),
            PermissionChanged(9, "a", False, True),
            TrafficRecorded(3500, "a", 1, 300),
        ],
        [],
        ["traffic_bounded"],
    ),
    "renewal by a replica that missed a stop": (
        create_poll(0, False, agent="b") + create_poll(5),
        [Rollout(b"", 0.0)],
        ["permission_committed"],
    ),
    "renewal by a replica that missed a rollback": (
        create_poll(0, is_rolled_back=True, agent="b") + create_poll(5),
        [Rollback(0, Step(1, b"", b""))],
        ["permission_committed"],
    ),
    "outdated stop without a quorum": ([*create_poll(0), RefusalReceived(5, "a", 1, 1, True)], [], []),
    "configured lease": (
        create_poll(0, lease_seconds=720_000),
        [Reconfiguration(CoordinatorConfig(lease_hours=200))],
        [],
    ),
    "lease above the setting": (create_poll(0, lease_seconds=720_000), [], ["lease_duration"]),
    "ramp in time": (create_poll(0), [create_ramp(0, 20), create_ramp(1, 20)], []),
    "early ramp step": (create_poll(0), [create_ramp(0, 600), create_ramp(1, 600)], ["ramp_gradual"]),
    "skipped ramp step": (create_poll(0), [create_ramp(0, 1), create_ramp(2, 1)], ["ramp_gradual"]),
    "immediate stop during a ramp": (create_poll(0), [create_ramp(0, 600), Rollout(b"", 0.0)], []),
    "stop that the log lost": (create_answer(0, False), [], ["permission_committed"]),
    "permission after another agent's stop": (
        create_answer(0, False) + create_answer(2, True, "b"),
        [Rollout(b"key", 0.0)],
        ["permission_committed"],
    ),
    "permission concurrent with another agent's stop": (
        create_answer(0, False) + create_answer(0.5, True, "b"),
        [Rollout(b"key", 0.0)],
        [],
    ),
    "valid": (create_submission(0, APPLIED, 1) + create_fetch(1, 2, 1), [FIRST_ROUND], []),
    "lost version": (create_fetch(0, 1, 2), [FIRST_ROUND], ["version_durable"]),
    "rewritten version": (create_fetch(0, 1, 1, digest=b"x"), [FIRST_ROUND], ["version_immutable"]),
    "repeated version": (UNDECIDED, [FIRST_ROUND, create_round(1, 1, create_record(2))], ["total_order"]),
    "acknowledgement without a record": (create_submission(0, APPLIED, 1), [], ["outcome_committed"]),
    "acknowledgement of another payload": (
        create_submission(0, APPLIED, 1, digest=OTHER_DIGEST),
        [FIRST_ROUND],
        ["outcome_committed"],
    ),
    "conflict": (create_submission(0, OutcomeCode.CONFLICT, digest=OTHER_DIGEST), [FIRST_ROUND], []),
    "refusal without a record": (create_submission(0, STALE), [], ["outcome_committed"]),
    "refusal of an applied payload": (create_submission(0, STALE), [FIRST_ROUND], ["outcome_final"]),
    "key in two versions": (UNDECIDED, [FIRST_ROUND, create_round(1, 2, create_record())], ["at_most_once"]),
    "other base version": (
        create_submission(0, PENDING, base_version=1),
        [FIRST_ROUND],
        ["manifest_authentic"],
    ),
    "revoked agent": (UNDECIDED, [Revocation([1]), FIRST_ROUND], ["manifest_authentic"]),
    "gradient from before a rollback": (
        UNDECIDED,
        [Rollback(0, Step(1, b"", b"")), create_round(0, 2, create_record())],
        ["version_lag"],
    ),
    "lag above a lowered limit": (
        UNDECIDED,
        [
            FIRST_ROUND,
            Reconfiguration(CoordinatorConfig(max_version_lag=0, min_accepted_count=1)),
            create_round(1, 2, create_record(2)),
        ],
        ["version_lag"],
    ),
    "two rows in a window": (
        UNDECIDED,
        [create_round(0, 1, create_record(), next_window_rounds=0), create_round(1, 2, create_record(2))],
        ["one_row_per_window"],
    ),
    "version without gradients": (UNDECIDED, [create_round(0, 1)], ["pause_rule"]),
    "version that adversaries could fill": (
        UNDECIDED,
        [create_round(0, 1, create_record(), adversary_bound=1)],
        ["pause_rule"],
    ),
    "version with only 1.5 times the adversary bound": (
        UNDECIDED,
        [
            Enrolment([Device("c", b"")]),
            create_round(0, 1, *(create_record(agent_index=n) for n in (1, 2, 3)), adversary_bound=2),
        ],
        ["pause_rule"],
    ),
    "version during a pause": (UNDECIDED, [OperatorPause("maintenance"), FIRST_ROUND], ["pause_rule"]),
    "gradient applied by no version": (UNDECIDED, [create_round(0, 0, create_record())], ["pause_rule"]),
}


@pytest.mark.parametrize(("events", "bodies", "expected"), LOG_CASES.values(), ids=LOG_CASES)
def test_history_and_log_violate_exactly_the_expected_promises(events, bodies, expected):
    assert list_violations(events, create_log(*bodies)) == expected


def test_logs_may_lag_but_not_diverge():
    log = create_log(FIRST_ROUND)
    assert list_violations(create_fetch(0, 1, 1), log[:2], log) == []
    assert list_violations(UNDECIDED, log, create_log(create_round(0, 0))) == ["total_order"]


def test_log_with_a_replaced_entry_breaks_the_chain():
    log = create_log(create_round(0, 0), create_round(1, 0))
    log[2] = create_log(FIRST_ROUND)[2]
    assert list_violations(UNDECIDED, log) == ["total_order"]


@pytest.mark.parametrize(
    ("second_host", "send_time", "expected_count"), [("one", 1.05, 1), ("two", 1.05, 0), ("two", 1.15, 1)]
)
def test_clock_skew_is_allowed_only_between_hosts(second_host, send_time, expected_count):
    histories = [
        ClientHistory("first", "one", create_fetch(0, 1, 5)),
        ClientHistory("second", second_host, create_fetch(send_time, 2, 4, agent="b")),
    ]
    assert check_events(histories, max_clock_skew_seconds=0.1).violation_count == expected_count


def test_every_promise_has_a_violating_case():
    cases = [*CLIENT_CASES.values(), *LOG_CASES.values()]
    assert {promise for *_, expected in cases for promise in expected} == set(Promise)


def test_first_event_of_a_file_is_a_start():
    second = ClientHistory("second", "host", [PermissionChanged(2 * LEASE_SECONDS, "a", False)])
    assert check_events([ClientHistory("first", "host", PERMITTED), second]).violation_count == 0
