"""The audit's checker accepts the histories of the fault model, and names each violation seeded in them."""

import copy
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator import classification
from fleetgrad.coordinator.entries import OperatorPause, Round, decode_entry, encode_entry
from fleetgrad.coordinator.manifest import decode_manifest, encode_manifest
from fleetgrad.coordinator.rollout import create_rollout, may_device_act
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import OutcomeCode, RefusalReason
from tests.coordinator import harness
from tests.faults.audit.checker import audit_history
from tests.faults.audit.log import Log
from tests.faults.audit.permissions import compute_rollout_rank
from tests.faults.model.replicas import SERVER_PRIVATE_KEY, ModelReplica
from tests.faults.model.schedule import _Schedule


def record_history(seed, has_lease_faults=False):
    schedule = _Schedule(seed, has_icmp_errors=False, replica_type=ModelReplica)
    if has_lease_faults:
        schedule.schedule_lease_faults(10)
    schedule.run_faulty_rounds(10)
    schedule.run_recovery()
    events = json.loads(msgspec.json.encode(schedule._listener.events))
    return events, schedule._replicas[0].archive.read_entries(1, len(schedule._log))


@pytest.fixture(scope="module")
def recording():
    return record_history(0)


@pytest.mark.parametrize("has_lease_faults", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_model_history_has_no_violation(seed, has_lease_faults):
    events, log = record_history(seed, has_lease_faults)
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
    events.append(["request", time, name, 0, 0, 0, None, queries])
    events.append(["reply", time, name, 0, 0, outcomes, part, True, False, 60, None])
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


@pytest.mark.parametrize("ignores_sample", [False, True])
def test_row_in_an_unsampled_slot_is_found(monkeypatch, ignores_sample):
    """Every device submits in every round, also while an operator's pause keeps the slots open."""
    settings = {"target_round_size": 1, "max_adversary_fraction": 0, "max_window_rounds": 3}
    coordinator = harness.Coordinator(120, log_format=2, min_active_agents=120, **settings)
    for round_index in range(12):
        if ignores_sample and round_index:
            monkeypatch.setattr(classification, "has_sampled_slots", lambda _, __, indexes: indexes >= 0)
        if round_index in (6, 9):
            coordinator.commit(OperatorPause("maintenance" if round_index == 6 else ""))
        for client in coordinator.clients:
            client.submit(client.create_submission())
        assert coordinator.close_round().sampling_rate < 0.5
    log = coordinator.archive.read_entries(1, coordinator.state.head_index)
    report = audit_history(harness.SERVER_PRIVATE_KEY, [], [log], is_partial_history=True)
    assert report["version"] >= 6
    assert list(report["violation_counts"]) == ["one_row_per_window"] * ignores_sample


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
    audit, first_plan = Log(SERVER_PRIVATE_KEY), [0, b"", "", 0]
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


def test_checker_reads_every_reply_poll_and_traffic_event_of_a_recorded_history(recording):
    events, log = recording
    kind_counts = Counter(kind for kind, *_ in events)
    revocation_count = sum(event[0] == "refusal" and event[4] == RefusalReason.REVOKED for event in events)
    counts = audit_history(SERVER_PRIVATE_KEY, events, [log])["checked_counts"]
    assert kind_counts["poll"] and kind_counts["traffic"]
    assert counts["permission_committed"] == kind_counts["reply"] + kind_counts["poll"] + revocation_count
    assert counts["traffic_bounded"] == kind_counts["traffic"]
    assert all(counts[promise] for promise in ("permission_leased", "lease_duration", "stop_timely"))


def test_checker_imports_nothing_from_the_product():
    program = "import sys, tests.faults.audit.checker; sys.exit('fleetgrad' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[3], check=True)


def test_rollout_rank_selects_the_devices_that_act():
    rollout = create_rollout(0.5)
    for name in map(str, range(50)):
        may_act = may_device_act(rollout, compute_agent_id(name), {})
        assert (compute_rollout_rank(rollout.key, name) < 0.5) == may_act
