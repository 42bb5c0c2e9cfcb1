"""The audit's checker names each seeded violation of a promise about operators, permissions and expiry."""

import inspect
import json
import math
import typing
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
import typer
from msgspec.structs import replace
from typer.testing import CliRunner

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator import entries, keys
from fleetgrad.coordinator.entries import Role, Rollout, Step
from fleetgrad.coordinator.ramps import advance_ramp, apply_command
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.coordinator.slots import Window, create_window_table
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LEASE_SECONDS, OutcomeCode, RefusalReason
from fleetgrad.simulation.history import events as history
from tests.faults.audit import checker
from tests.faults.audit.checker import audit_history
from tests.faults.audit.log import NEUTRAL_KINDS, Log
from tests.history.records import (
    DIGEST,
    EXPIRY_CODE_CASES,
    OTHER_DIGEST,
    WITHHELD_LEASE_CASES,
    create_record,
    create_round,
    get_policy_digest,
)

FIRST_KEY, SECOND_KEY, DEVICE = b"1" * 32, b"2" * 32, "device-1"
CONFIG = CoordinatorConfig(max_version_lag=2, min_accepted_count=1)
STOP, START = Rollout(b"key", 0.0), Rollout(b"key", 1.0)
APPLIED, STALE, CONFLICT = OutcomeCode.APPLIED, OutcomeCode.STALE, OutcomeCode.CONFLICT


class Record:
    """A log, a history and commands in the product's own formats. Agents 1 and 2 are enrolled at time 0."""

    def __init__(self):
        self.entries, self.events, self.commands, self.server_key = [], [], [], FIRST_KEY
        self.keys, self.round_count = keys.create_first_keys(FIRST_KEY, b""), 0
        spec = PolicySpec(1, 1, "continuous", (2,), 0, 2, 0.01, 4)
        self.add_entry(0, entries.Genesis(b"{}", spec, CONFIG, 1, rollout=START, keys=self.keys))
        self.add_entry(0, entries.Enrolment([entries.Device(name, b"") for name in (DEVICE, "hostile-1")]))

    def add_entry(self, time, body, operator=""):
        parent_hash = entries.hash_entry(self.entries[-1]) if self.entries else entries.GENESIS_PARENT_HASH
        entry = entries.Entry(len(self.entries) + 1, parent_hash, b"", float(time), body, operator)
        self.entries.append(entries.encode_entry(entry))

    def add_round(self, time, version=0, *records):
        body = create_round(self.round_count, version, *records)
        self.add_entry(time, replace(body, pause_reason="" if version else "too_few_agents"))
        self.round_count += 1

    def add_command(self, time, command, body=None, exit_code=0, operator="administrator", **fields):
        """It lasts one second, and commits `body`."""
        if body is not None:
            self.add_entry(time + 0.5, body, operator)
        self.commands.append(
            {"start_time": time, "end_time": time + 1, "arguments": command.split(), "exit_code": exit_code}
            | {"operator": operator, "repository_index": len(self.entries), **fields}
        )

    def add_poll(self, time, may_act, is_rolled_back=False, lease=LEASE_SECONDS, stable=None, name=DEVICE):
        self.events.append(history.RequestSent(time, name, 1, 0, None, None, ()))
        self.events.append(
            history.PollReplyReceived(time + 1, name, 1, may_act, is_rolled_back, lease, stable)
        )

    def start_acting(self, name=DEVICE, lease=LEASE_SECONDS):
        self.add_poll(0, True, lease=lease, name=name)
        self.events.append(history.PermissionChanged(1, name, True))

    def add_outcome(self, time, sequence, code, base_version, digest=DIGEST):
        """Without `base_version`, the request is a query."""
        submission = history.RecordedSubmission(sequence, digest.hex(), base_version)
        subjects = (None, ((sequence, digest.hex()),)) if base_version is None else (submission, ())
        self.events.append(history.RequestSent(time, DEVICE, 1, 0, None, *subjects))
        outcomes = ((sequence, code, int(code == APPLIED)),)
        self.events.append(history.ReplyReceived(time + 0.5, DEVICE, 1, 2, outcomes, None, True, False))

    def add_versions(self, *sequences):
        """Version N applies the Nth number, and is committed at time N."""
        for version, sequence in enumerate(sequences, 1):
            self.add_outcome(version - 1, sequence, OutcomeCode.PENDING, version - 1)
            self.add_round(version, version, create_record(sequence, base_version=version - 1))

    def add_operator(self, time, role, is_revoked=False):
        command = "operators revoke ann" if is_revoked else f"operators add ann --role {role}"
        operator = entries.Operator("ann", role, b"", b"", is_revoked=is_revoked)
        self.add_command(time, command, entries.OperatorChange("ann", (operator,)))

    def replace_key(self, time, generation=1):
        secrets = replace(keys._generate_secrets(), earlier_private_keys=(FIRST_KEY,))
        new_keys = replace(
            self.keys,
            current=keys.describe_key(generation, SECOND_KEY),
            wrapped_secrets=keys._wrap_secrets(secrets, SECOND_KEY),
        )
        self.add_command(time, "keys replace", entries.KeyChange(entries.KeyAction.REPLACEMENT, new_keys))
        self.server_key = SECOND_KEY
        return secrets

    def list_violations(self):
        events = json.loads(msgspec.json.encode(self.events))
        return sorted(
            audit_history(self.server_key, events, [self.entries], self.commands)["violation_counts"]
        )


@pytest.fixture
def record():
    return Record()


@pytest.mark.parametrize(
    ("command", "body", "exit_code", "poll_time", "may_act", "expected"),
    [
        ("rollout set 1", START, 0, 29, True, []),
        ("rollout set 1", START, 0, 32, True, ["permission_leased"]),
        ("rollout set 1", START, 0, 10, False, ["permission_committed"]),
        ("rollout set 0", STOP, 0, 10, False, []),
        ("rollout set 0", STOP, 0, 10, True, ["permission_committed"]),
        ("rollout set 0", STOP, 0, 2, False, ["permission_committed"]),
        ("rollout set 0", STOP, 0, 5, True, []),
        ("rollout set 0", None, 0, 10, True, ["change_committed"]),
        ("rollout set 0", None, 3, 10, True, ["change_committed"]),
        ("rollout set 0", None, 1, 10, True, []),
        ("rollout set 0", STOP, 1, 10, False, []),
        ("rollout set 0", START, 0, 10, True, ["change_committed", "change_requested"]),
        ("agents revoke device-1", entries.Revocation([1]), 0, 10, False, []),
        ("agents revoke device-1", entries.Revocation([1]), 0, 10, True, ["permission_committed"]),
        ("agents revoke device-1", None, 0, 10, True, ["change_committed"]),
    ],
)
def test_reply_after_a_command(record, command, body, exit_code, poll_time, may_act, expected):
    record.start_acting()
    record.add_command(5, command, body, exit_code)
    record.add_poll(poll_time, may_act)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    "stop",
    [
        history.PollReplyReceived(11, DEVICE, 1, False, False, 0),
        history.RefusalReceived(11, DEVICE, 1, RefusalReason.NO_QUORUM, is_stop=True),
    ],
)
@pytest.mark.parametrize(
    "event", [history.PermissionChanged(12, DEVICE, True), history.RequestSent(12, DEVICE, 2, 0, 0, None, ())]
)
def test_acting_after_a_stop_is_found(record, stop, event):
    record.start_acting()
    record.add_command(5, "rollout set 0", STOP)
    record.events += [history.RequestSent(10, DEVICE, 1, 0, None, None, ()), stop]
    assert record.list_violations() == []
    record.events.append(event)
    assert record.list_violations() == ["permission_leased"]


def test_stated_lease_limits_acting(record):
    record.start_acting("agent", lease=100)
    record.add_poll(99, True, lease=100, name="agent")
    assert record.list_violations() == []
    record.add_poll(201, True, name="agent")
    assert record.list_violations() == ["permission_leased"]


@pytest.mark.parametrize(("lease", "expected"), [(3600, []), (3601, ["lease_duration"])])
def test_lease_after_a_reconfiguration(record, lease, expected):
    body = entries.Reconfiguration(replace(CONFIG, lease_hours=1.0), ("lease_hours",))
    record.add_command(5, "training configure lease_hours=1", body)
    record.add_poll(10, True, lease=lease)
    assert record.list_violations() == expected


@pytest.mark.parametrize(("is_rolled_back", "expected"), [(True, []), (False, ["permission_committed"])])
def test_reply_after_a_rollback(record, is_rolled_back, expected):
    record.add_versions(1, 2)
    record.add_command(5, "training rollback 1", entries.Rollback(1, Step(3, b"", get_policy_digest(1))))
    record.add_poll(10, True, is_rolled_back)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("canary_fraction", "stated_version", "promoted_version", "resumed_version", "expected"),
    [
        (0.0, 3, 1, 2, []),
        (1.0, 0, 1, 2, []),
        (0.0, 0, 1, 2, ["stable_policy"]),
        (0.0, history.NO_PROMOTION, 1, 2, ["stable_policy"]),
        (1.0, 3, 1, 2, ["stable_policy"]),
        (0.0, 3, 9, 2, ["change_committed", "change_requested", "promotion_restores"]),
        (0.0, 3, 1, 1, ["promotion_restores"]),
        (0.0, 3, 1, None, ["promotion_restores"]),
    ],
)
def test_promotion(record, canary_fraction, stated_version, promoted_version, resumed_version, expected):
    record.add_versions(1, 2)
    policy = entries.StablePolicy(3, 1, canary_fraction, b"canary")
    body = entries.Promotion(policy, Step(3, b"", get_policy_digest(promoted_version)))
    record.add_command(5, "rollout promote 1", body)
    if resumed_version:
        record.add_entry(6, entries.Resumption(2, Step(4, b"", get_policy_digest(resumed_version))))
    record.add_outcome(6, 3, OutcomeCode.PENDING, 3)
    record.add_round(7, 5, create_record(3, base_version=3))
    record.add_poll(10, True, stable=stated_version)
    assert record.list_violations() == expected


@pytest.mark.parametrize(*WITHHELD_LEASE_CASES)
def test_lease_in_the_stable_group(record, log_format, canary_fraction, lacks_support, may_act, expected):
    record.add_versions(1)
    record.add_entry(2, entries.FormatUpgrade(log_format))
    policy = entries.StablePolicy(2, 1, canary_fraction, b"canary")
    record.add_command(5, "rollout promote 1", entries.Promotion(policy, Step(2, b"", get_policy_digest(1))))
    record.add_poll(10, may_act)
    record.events[-2].lacks_stable_support = lacks_support
    assert record.list_violations() == expected


@pytest.mark.parametrize(("may_act", "expected"), [(False, []), (True, ["permission_committed"])])
def test_stop_that_is_only_a_command(record, may_act, expected):
    record.add_command(5, "rollout set 0", entries.RolloutCommand(entries.Ramp({}, 0.0, False, 0, b"id"), ""))
    record.add_poll(10, may_act)
    assert record.list_violations() == expected


@pytest.mark.parametrize(("digest_version", "expected"), [(1, []), (2, ["rollback_restores"])])
def test_large_rollback(record, digest_version, expected):
    record.add_versions(1, 2)
    record.add_entry(5, entries.LargeRollback(1, Step(3, b"", get_policy_digest(digest_version)), "", True))
    record.add_poll(10, True, is_rolled_back=True)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("base_version", "expected"), [(1, []), (2, ["one_row_per_window"])], ids=["during", "after"]
)
def test_refusals_after_a_release_are_no_rows(record, base_version, expected):
    record.add_versions(1)
    record.add_entry(2, entries.Quarantine([1], is_release=False, previous_index=0))
    record.add_entry(3, entries.Quarantine([1], is_release=True, previous_index=4))
    record.add_outcome(3, 2, OutcomeCode.PENDING, 1)
    record.add_round(4, 2, create_record(2, base_version=1))
    for sequence in (3, 4):
        record.add_outcome(sequence + 2, sequence, OutcomeCode.PENDING, base_version)
    record.add_round(
        8, 0, *(create_record(n, OutcomeCode.FILTERED, base_version=base_version) for n in (3, 4))
    )
    assert record.list_violations() == expected


def test_every_entry_type_is_modelled_or_listed_as_neutral():
    kinds = {body.__struct_config__.tag for body in typing.get_args(entries.EntryBody)}
    source = inspect.getsource(Log.replay_entry)
    assert {kind for kind in kinds if f'"{kind}"' not in source} <= NEUTRAL_KINDS
    with pytest.raises(ValueError, match="does not model an entry with kind='new'"):
        Log(FIRST_KEY).replay_entry("new", [])


def test_label_shares_without_their_command_are_refused_and_not_skipped(record):
    record.add_entry(5, Rollout(b"key", 1.0, (entries.LabelShare({"site": "north"}, 0.0),)))
    with pytest.raises(ValueError, match="does not model label_shares"):
        record.list_violations()


@pytest.mark.parametrize(
    ("options", "expected_exit_code"),
    [("", 2), ("--no-commands", 0), ("--commands-path empty", 1), ("--commands-path all", 0)],
)
def test_audit_passes_only_with_commands_or_an_explicit_option(
    record, tmp_path, monkeypatch, options, expected_exit_code
):
    record.add_command(5, "rollout set 0", STOP)
    record.add_poll(10, False)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(checker, "REQUIRED_PROMISES", ("permission_committed",))
    monkeypatch.setattr(checker, "gc", Mock())
    monkeypatch.setattr(checker, "read_entries", lambda path: record.entries)
    monkeypatch.setattr(checker, "EventFiles", lambda path: json.loads(msgspec.json.encode(record.events)))
    (tmp_path / "server.key").write_bytes(FIRST_KEY)
    (tmp_path / "replica-0.sqlite").touch()
    (tmp_path / "empty").touch()
    (tmp_path / "all").write_text(json.dumps(record.commands[0]))
    (application := typer.Typer()).command()(checker.print_report)
    arguments = [".", "--history-directory", ".", *options.split()]
    assert CliRunner().invoke(application, arguments).exit_code == expected_exit_code


@pytest.mark.parametrize("whole_entry_period", [1, 3, math.inf], ids=["whole", "mixed", "changes"])
@pytest.mark.parametrize(
    ("step_seconds", "skipped_index", "reply_step_offset", "expected"),
    [
        (10, None, 0, []),
        (9, None, 0, ["ramp_gradual"]),
        (10, 7, 0, ["ramp_gradual"]),
        (10, None, 3, ["permission_committed"]),
    ],
)
def test_ramp(record, step_seconds, skipped_index, reply_step_offset, expected, whole_entry_period):
    command = entries.Ramp({}, 0.0, False, 200.0, b"ramp")
    rollouts = [apply_command(START, command, "")]
    for step_index in range(1, 21):
        rollouts.append(advance_ramp(rollouts[-1], b"ramp", step_index))
    changes = [entries.RolloutCommand(command, ""), *(entries.RampStep(b"ramp", i) for i in range(1, 21))]
    bodies = [change if (i + 1) % whole_entry_period else rollouts[i] for i, change in enumerate(changes)]
    record.add_command(5, "rollout set 0 --ramp-seconds 200", bodies[0])
    for step_index in sorted(set(range(1, 21)) - {skipped_index}):
        record.add_entry(time := 5.5 + step_index * step_seconds, bodies[step_index])
        for name in map(str, range(30)):
            rollout = rollouts[min(step_index + reply_step_offset, 20)]
            record.add_poll(time + 1, may_device_act(rollout, compute_agent_id(name), {}), name=name)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("exit_code", "repository_index", "expected"), [(0, 3, []), (3, 2, []), (0, 2, ["change_confirmed"])]
)
def test_confirmation(record, exit_code, repository_index, expected):
    record.add_command(5, "rollout set 0", STOP, exit_code, repository_index=repository_index)
    assert record.list_violations() == expected


def test_repeated_write_is_found(record):
    record.add_command(5, "rollout set 0", STOP)
    record.add_entry(5.8, STOP, "administrator")
    assert record.list_violations() == ["change_requested"]


def test_late_write_that_undoes_a_stop_is_found(record):
    record.add_command(5, "rollout set 1", exit_code=1)
    record.add_command(10, "rollout set 0", STOP)
    record.add_entry(20, START, "administrator")
    assert record.list_violations() == ["change_requested"]


@pytest.mark.parametrize(
    ("role", "is_revoked", "command", "body", "exit_code", "expected"),
    [
        (Role.OPERATOR, False, "rollout set 0", STOP, 0, []),
        (Role.VIEWER, False, "training coverage", None, 0, []),
        (Role.VIEWER, False, "rollout set 0", None, 1, []),
        (Role.VIEWER, False, "rollout set 0", STOP, 0, ["role_enforced"]),
        (Role.VIEWER, False, "rollout set 0", STOP, 1, ["role_enforced"]),
        (Role.OPERATOR, False, "agents revoke device-1", entries.Revocation([1]), 0, ["role_enforced"]),
        (Role.OPERATOR, True, "rollout set 0", STOP, 0, ["role_enforced"]),
        (Role.OPERATOR, True, "training coverage", None, 0, ["role_enforced"]),
    ],
)
def test_role(record, role, is_revoked, command, body, exit_code, expected):
    record.add_operator(1, role)
    if is_revoked:
        record.add_operator(3, role, is_revoked=True)
    record.add_command(5, command, body, exit_code, "ann")
    assert record.list_violations() == expected


@pytest.mark.parametrize(("count", "expected"), [(1, []), (0, ["stop_counted"])])
def test_count_of_unstopped_devices(record, count, expected):
    record.start_acting()
    record.add_command(5, "rollout set 0", STOP)
    record.add_command(10, "rollout show", output={"unstopped_count": count})
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("generation", "served_names", "expected"),
    [
        (1, [DEVICE], []),
        (0, [DEVICE], ["key_generation"]),
        (1, [DEVICE, "hostile-1"], ["old_key_ignored"]),
        (1, [], ["new_key_followed"]),
    ],
)
def test_key_replacement(record, generation, served_names, expected):
    record.replace_key(5, generation)
    for name in (DEVICE, "hostile-1"):
        record.add_poll(10, True, name=name)
        if name not in served_names:
            record.events.pop()
    assert record.list_violations() == expected


def test_slots_follow_the_secret_of_a_replacement_from_the_window_after_the_next(record):
    first_secrets = keys._create_wrapper(FIRST_KEY).decrypt(record.keys.wrapped_secrets)
    secrets = msgspec.msgpack.decode(first_secrets, type=keys.ClusterSecrets)
    [(_, second_secret)] = record.replace_key(5).slot_secrets
    secrets = replace(secrets, slot_secrets=(*secrets.slot_secrets, (2, second_secret)))
    log = Log(SECOND_KEY)
    log.replay_archives([record.entries])
    for _ in range(3):
        log.slots.add_window(100)
    windows = [Window(index, window.start, len(window)) for index, window in enumerate(log.slots.windows)]
    expected = secrets.create_slot_assigner().draw_slot_rounds(np.arange(20), create_window_table(windows))
    assert [[log.slots.compute_slot(a, w) for w in range(4)] for a in range(20)] == expected.tolist()


@pytest.mark.parametrize(("seconds", "expected"), [(3600, []), (3400, ["traffic_bounded"])])
def test_byte_budget(record, seconds, expected):
    record.events += [history.TrafficRecorded(time, "agent", 600, 1000) for time in (0, seconds)]
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("seconds", "was_offline", "expected"), [(300, False, []), (400, True, []), (400, False, ["stop_timely"])]
)
def test_interval_between_requests(record, seconds, was_offline, expected):
    record.start_acting("agent")
    record.events += [history.AgentResumed(seconds, "agent")] * was_offline
    record.add_poll(seconds, True, name="agent")
    assert record.list_violations() == expected


COMMITTED, FINAL = "outcome_committed", "outcome_final"


def create_aged_record(round_count, sequences=(1, 5, 6, 7, 8)):
    """Versions 1 to 5 apply `sequences`, so base versions below 3 are stale. Paused rounds follow."""
    record = Record()
    record.add_versions(*sequences)
    record.add_outcome(6, sequences[0], APPLIED, 0)
    while record.round_count < round_count:
        record.add_round(10)
    return record


@pytest.mark.parametrize(
    ("first_round_count", "sequence", "code", "base_version", "expected"),
    [
        pytest.param(514, 3, CONFLICT, 5, [COMMITTED], id="new submission in a gap"),
        pytest.param(514, 3, STALE, 0, [COMMITTED], id="stale submission in a gap"),
        pytest.param(1025, 1, STALE, 0, [COMMITTED, FINAL], id="retry of a pruned decision"),
        pytest.param(1025, 1, OutcomeCode.UNKNOWN, None, [FINAL], id="query of a pruned decision"),
    ],
)
def test_expiry_is_accepted_only_from_its_first_round(
    first_round_count, sequence, code, base_version, expected
):
    for round_count, time, violations in [
        (first_round_count, 20, []),
        (first_round_count - 1, 20, expected),
        (first_round_count, 8, expected),
    ]:
        record = create_aged_record(round_count)
        record.add_outcome(time, sequence, code, base_version)
        assert record.list_violations() == violations


@pytest.mark.parametrize(
    ("sequence", "code", "base_version", "digest", "expected"),
    [
        pytest.param(4099, CONFLICT, 5, DIGEST, [COMMITTED], id="gap of 4097 numbers"),
        pytest.param(3, CONFLICT, 5, DIGEST, [], id="gap of 4096 numbers"),
        pytest.param(9000, CONFLICT, 5, DIGEST, [COMMITTED], id="number above every decided one"),
        pytest.param(3, STALE, 5, DIGEST, [COMMITTED], id="base version that is not stale"),
        pytest.param(3, APPLIED, 0, DIGEST, [COMMITTED], id="acknowledgement without a decision"),
        pytest.param(1, CONFLICT, 0, DIGEST, [COMMITTED, FINAL], id="conflict for the applied bytes"),
        pytest.param(1, STALE, 0, OTHER_DIGEST, [], id="other stale bytes"),
        pytest.param(1, OutcomeCode.PENDING, 0, DIGEST, [FINAL], id="pending again"),
        pytest.param(1, OutcomeCode.REVOKED, None, DIGEST, [COMMITTED, FINAL], id="no revocation"),
    ],
)
def test_age_excuses_no_other_answer(sequence, code, base_version, digest, expected):
    record = create_aged_record(1100, (1, 4098, 8196, 8197, 8198))
    record.add_outcome(20, sequence, code, base_version, digest)
    assert record.list_violations() == expected


@pytest.mark.parametrize(*EXPIRY_CODE_CASES)
def test_code_of_an_expired_submission_follows_its_request(log_format, accepts_expired, code, expected):
    record = create_aged_record(1100)
    record.add_entry(10, entries.FormatUpgrade(log_format))
    record.add_round(11)
    record.add_outcome(20, 3, code, 0)
    record.events[-2].accepts_expired = accepts_expired
    assert record.list_violations() == expected


@pytest.mark.parametrize(("round_count", "expected"), [(2049, []), (2050, ["at_most_once"])])
def test_decision_of_an_expired_number_is_found(round_count, expected):
    record = create_aged_record(round_count)
    record.add_outcome(20, 3, OutcomeCode.PENDING, 0)
    record.add_round(30, 0, create_record(3, STALE))
    assert record.list_violations() == expected
