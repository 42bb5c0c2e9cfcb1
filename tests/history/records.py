"""Minimal histories and logs for the tests of the checker."""

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    GENESIS_PARENT_HASH,
    Device,
    Enrolment,
    Entry,
    Genesis,
    Round,
    Step,
    encode_entry,
    hash_entry,
)
from fleetgrad.coordinator.manifest import ManifestRecord, encode_manifest
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.history.checker import check_events
from fleetgrad.simulation.history.events import (
    RecordedPart,
    RecordedSubmission,
    ReplyReceived,
    RequestSent,
)
from fleetgrad.simulation.history.files import ClientHistory, ReplicaLog

MAX_VERSION_LAG = 2
DIGEST, OTHER_DIGEST = b"a" * 8, b"b" * 8
APPLIED, STALE, PENDING = OutcomeCode.APPLIED, OutcomeCode.STALE, OutcomeCode.PENDING
WITHHELD_LEASE_CASES = (
    ("log_format", "canary_fraction", "lacks_support", "may_act", "expected"),
    [
        (3, 0.0, True, False, []),
        (3, 0.0, True, True, ["permission_committed"]),
        (2, 0.0, True, False, []),
        (2, 0.0, True, True, []),
        (3, 0.0, False, False, ["permission_committed"]),
        (3, 0.0, False, True, []),
        (3, 0.0, None, False, []),
        (3, 0.0, None, True, []),
        (3, 1.0, True, False, ["permission_committed"]),
        (3, 1.0, None, False, ["permission_committed"]),
        (3, 1.0, True, True, []),
    ],
)
"""The reply to a poll during a promotion, for both checkers."""
EXPIRY_CODE_CASES = (
    ("log_format", "accepts_expired", "code", "expected"),
    [
        (3, True, OutcomeCode.EXPIRED, []),
        (3, True, STALE, ["outcome_committed"]),
        (3, False, OutcomeCode.EXPIRED, ["outcome_committed"]),
        (3, False, STALE, []),
        (3, None, OutcomeCode.EXPIRED, []),
        (3, None, STALE, []),
        (2, True, OutcomeCode.EXPIRED, []),
        (2, True, STALE, []),
        (2, False, OutcomeCode.EXPIRED, ["outcome_committed"]),
    ],
)
"""The outcome of a stale submission with an expired number, for both checkers."""


def get_policy_digest(version):
    return bytes([version]) * 16


def create_fetch(send_time, reply_time, version, *, agent="a", seen=0, target=0, digest=None):
    part = RecordedPart(version, (digest or get_policy_digest(version)).hex())
    return [
        RequestSent(send_time, agent, 1, seen, target, None, ()),
        ReplyReceived(reply_time, agent, 1, MAX_VERSION_LAG, (), part),
    ]


def create_submission(time, code, version=0, *, base_version=0, digest=DIGEST, duration=0.5):
    return [
        RequestSent(time, "a", 1, 0, None, RecordedSubmission(1, digest.hex(), base_version), ()),
        ReplyReceived(time + duration, "a", 1, MAX_VERSION_LAG, ((1, code, version),), None),
    ]


def create_record(sequence=1, code=APPLIED, *, agent_index=1, base_version=0, digest=DIGEST):
    return ManifestRecord(agent_index, sequence, base_version, digest, code)


def create_round(round_index, version, *records, adversary_bound=0, next_window_rounds=1):
    step = Step(version, b"", get_policy_digest(version)) if version else None
    manifest = encode_manifest(records)
    return Round(round_index, step, manifest, "", True, 0, adversary_bound, 0, next_window_rounds, 30.0, {})


def create_log(*bodies):
    config = CoordinatorConfig(max_version_lag=MAX_VERSION_LAG, min_accepted_count=1)
    genesis = Genesis(b"{}", PolicySpec(1, 1, "continuous", (2,), 0, 2, 0.01, 4), config)
    entries, parent_hash = [], GENESIS_PARENT_HASH
    for index, body in enumerate(
        [genesis, Enrolment([Device("a", b""), Device("b", b"")]), *bodies], start=1
    ):
        entries.append(encode_entry(Entry(index, parent_hash, b"", 0.0, body)))
        parent_hash = hash_entry(entries[-1])
    return entries


def list_violations(events, *logs):
    replica_logs = [ReplicaLog(f"replica-{index}", entries) for index, entries in enumerate(logs)]
    return check_events([ClientHistory("test", "host", events)], replica_logs).list_violated_promises()
