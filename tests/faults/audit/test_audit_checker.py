"""The audit's checker accepts the histories of the fault model, and names each seeded violation."""

import copy
import json
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Round, decode_entry, encode_entry
from fleetgrad.coordinator.manifest import decode_manifest, encode_manifest
from fleetgrad.coordinator.rollout import create_rollout, may_device_act
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import OutcomeCode
from tests.faults.audit.checker import Audit, audit_history
from tests.faults.audit.permissions import audit_permissions, compute_rollout_rank
from tests.faults.model.replicas import SERVER_PRIVATE_KEY
from tests.faults.model.schedule import _Schedule


def record_history(seed):
    schedule = _Schedule(seed, has_icmp_errors=False)
    schedule.run_faulty_rounds(10)
    schedule.run_recovery()
    events = json.loads(msgspec.json.encode(schedule._listener.events))
    return events, schedule._replicas[0].archive.read_entries(1, len(schedule._log))


@pytest.fixture(scope="module")
def recording():
    return record_history(0)


@pytest.mark.parametrize("seed", range(20))
def test_model_history_has_no_violation(seed):
    events, log = record_history(seed)
    report = audit_history(SERVER_PRIVATE_KEY, events, [log, log, log[:1]])
    assert report["examples"] == {}
    assert report["counts"]["acknowledged"] > 0


def test_version_on_a_minority_and_diverged_replica_are_found(recording):
    events, log = recording
    assert (
        "version_durable"
        in audit_history(SERVER_PRIVATE_KEY, events, [log, log[:2], log[:2]])["violation_counts"]
    )
    assert list(
        audit_history(SERVER_PRIVATE_KEY, events, [log, log, [*log[:2], log[3]]])["violation_counts"]
    ) == ["total_order"]


@pytest.mark.parametrize(
    "promise",
    ["version_immutable", "monotonic_versions", "latest_version", "outcome_committed", "outcome_final"],
)
def test_seeded_reply_is_found(recording, promise):
    events, log = copy.deepcopy(recording)
    time = events[-1][1] + 1
    policies = sorted((event[3:], event[2]) for event in events if event[0] == "policy")
    (oldest_policy, _), (newest_policy, name) = policies[0], policies[-1]
    part, queries, outcomes = None, [], []
    match promise:
        case "version_immutable":
            part = [newest_policy[0], oldest_policy[1]]
        case "monotonic_versions":
            part = oldest_policy
        case "latest_version":
            part, name = oldest_policy, "new-agent"
        case "outcome_committed":
            queries, outcomes = [[10**6, "00"]], [[10**6, OutcomeCode.APPLIED, 1]]
        case "outcome_final":
            queries = [[10**6, "00"]] * 2
            outcomes = [[10**6, OutcomeCode.STALE, 0], [10**6, OutcomeCode.FILTERED, 0]]
    events += [["request", time, name, 0, 0, 0, None, queries], ["reply", time, name, 0, 0, outcomes, part]]
    assert promise in audit_history(SERVER_PRIVATE_KEY, events, [log])["violation_counts"]


@pytest.mark.parametrize(
    ("promise", "change_records"),
    [
        ("at_most_once", lambda records: records + records[:1]),
        ("version_lag", lambda records: [record._replace(base_version=0) for record in records]),
        ("manifest_authentic", lambda records: [record._replace(digest=bytes(8)) for record in records]),
        (
            "one_row_per_window",
            lambda records: [*records, records[0]._replace(sequence=10**6, code=OutcomeCode.FILTERED)],
        ),
        ("pause_rule", lambda records: records[:1]),
    ],
)
def test_seeded_manifest_is_found(recording, promise, change_records):
    events, log = recording
    entry = next(e for e in map(decode_entry, reversed(log)) if isinstance(e.body, Round) and e.step)
    body = replace(entry.body, manifest=encode_manifest(change_records(decode_manifest(entry.body.manifest))))
    changed_log = [*log[: entry.index], encode_entry(replace(entry, body=body)), *log[entry.index + 1 :]]
    assert promise in audit_history(SERVER_PRIVATE_KEY, events, [changed_log])["violation_counts"]


def test_gateway_that_ignores_slots_is_found(monkeypatch):
    monkeypatch.setattr(SlotAssigner, "has_slots", lambda _, agent_indexes, span: agent_indexes >= 0)
    events, log = record_history(5)  # its windows have two rounds
    report = audit_history(SERVER_PRIVATE_KEY, events, [log])
    assert list(report["violation_counts"]) == ["one_row_per_window"]


@pytest.mark.parametrize(
    ("second_resume_round", "digest", "resume_plan", "expected"),
    [
        (None, b"a", None, []),
        (20, b"a", None, ["lasting_pause"]),
        (None, b"a", [0, b"", "", None], ["lasting_pause"]),
        (None, b"b", None, ["rollback_restores"]),
    ],
)
def test_seeded_second_rollback_is_found(second_resume_round, digest, resume_plan, expected):
    audit, first_plan = Audit(SERVER_PRIVATE_KEY), [0, b"", "", 0]
    for kind, *fields in [
        ["pause", "automatic", first_plan],
        ["rollback", 0, [1, b"", b"a"]],
        ["pause", "", first_plan],
        ["pause", "automatic", [0, b"", "", second_resume_round]],
        ["rollback", 0, [2, b"", digest]],
        ["pause", "", resume_plan],
    ]:
        audit.replay_entry(kind, fields)
    assert list(audit.violations) == expected


def create_fetch_events(time, may_act):
    return [["request", time, "device-1", time], ["reply", time + 1, "device-1", time, 0, [], None, may_act]]


@pytest.mark.parametrize(
    ("command", "exit_code", "later_events", "expected"),
    [
        ("rollout set 1", 0, create_fetch_events(29, True), []),
        ("rollout set 1", 0, create_fetch_events(32, True), ["permission_leased"]),
        ("rollout set 1", 0, create_fetch_events(10, False), ["permission_committed"]),
        ("rollout set 0", 0, create_fetch_events(10, True), ["permission_committed"]),
        ("rollout set 0", 1, create_fetch_events(10, True), []),
        ("agents revoke device-1", 0, create_fetch_events(10, True), ["permission_committed"]),
        (
            "rollout set 0",
            0,
            [*create_fetch_events(10, False), ["permission", 12, "device-1", True]],
            ["permission_leased"],
        ),
    ],
)
def test_seeded_permission_is_found(command, exit_code, later_events, expected):
    events = [*create_fetch_events(0, True), ["permission", 1, "device-1", True], *later_events]
    report = audit_permissions(events, [[5, 6, command.split(), exit_code]], b"")
    assert list(report["violation_counts"]) == expected


def test_permission_checker_reads_every_reply_and_poll_of_a_recorded_history():
    events, _ = record_history(0)
    kind_counts = Counter(kind for kind, *_ in events)
    report = audit_permissions(events, [], b"")
    assert kind_counts["poll"] and not report["violation_counts"]
    assert report["checked_counts"]["permission_committed"] == kind_counts["reply"] + kind_counts["poll"]
    assert report["checked_counts"]["permission_leased"]


def test_rollout_rank_selects_the_devices_that_act():
    rollout = create_rollout(0.5)
    for name in map(str, range(50)):
        may_act = may_device_act(rollout, compute_agent_id(name), {})
        assert (compute_rollout_rank(rollout.key, name) < 0.5) == may_act
