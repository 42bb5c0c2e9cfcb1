import dataclasses
import os

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator import commit
from fleetgrad.coordinator.entries import RESTORE_REASON, ChainError, OperatorPause, Rollback, Step
from fleetgrad.coordinator.manifest import decode_manifest, encode_manifest
from fleetgrad.coordinator.pauses import create_automatic_pause, get_pause_reason
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.state import create_entry
from fleetgrad.coordinator.validation import MAX_ENTRY_BYTES, validate_entry
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.virtual import commit_local_round
from tests.coordinator.harness import SLOTS, Coordinator, ThresholdLearner


class ModifiedLearner(ThresholdLearner):
    def __init__(self, **changes):
        self.changes = changes

    def compute_step(self, context, batch):
        self.last_context = context
        return dataclasses.replace(super().compute_step(context, batch), **self.changes)


@pytest.fixture
def coordinator():
    """At version 5, with one pending submission of each agent."""
    coordinator = Coordinator()
    coordinator.commit_versions(5)
    for client in coordinator.clients:
        client.submit(client.create_submission())
    return coordinator


def commit_round(coordinator, learner):
    return commit_local_round(coordinator.archive, learner, SLOTS, coordinator.list_candidates(), 0.0)


def list_rollbacks(archive):
    return [e.body for e in archive.iterate_entries(1, archive.head_index) if isinstance(e.body, Rollback)]


def replace_record(body, **changes):
    *records, last_record = decode_manifest(body.manifest)
    return replace(body, manifest=encode_manifest([*records, last_record._replace(**changes)]))


@pytest.mark.parametrize(
    ("corrupt_body", "expected_message"),
    [
        (lambda body: replace(body, round_index=body.round_index + 1), "not the open round"),
        (lambda body: replace(body, row_count="five"), "corrupt"),
        (lambda body: replace(body, pause_reason="reason"), "either a step or a pause_reason"),
        (lambda body: replace(body, step=None, pause_reason="reason"), "cannot decide"),
        (lambda body: replace(body, manifest=b"x"), "manifest .* is corrupt"),
        (lambda body: replace(body, step=replace(body.step, version=5)), "does not follow"),
        (lambda body: replace(body, step=replace(body.step, version=7)), "may not create"),
        (lambda body: replace(body, step=replace(body.step, update=b"x")), "update .* is corrupt"),
        (lambda body: replace(body, step=replace(body.step, policy_digest=bytes(16))), "policy_digest"),
        (lambda body: replace_record(body, sequence=1), "second time"),
        (lambda body: replace_record(body, agent_index=1, sequence=1), "second time"),
        (lambda body: replace_record(body, code=OutcomeCode.PENDING), "cannot decide"),
        (lambda body: replace_record(body, base_version=1), "base_version is not 2 to 5"),
        (lambda body: replace_record(body, base_version=6), "base_version is not 2 to 5"),
    ],
)
def test_invalid_round_is_refused(coordinator, corrupt_body, expected_message):
    archive = coordinator.archive
    body = compute_round(archive, coordinator.learner, coordinator.list_candidates()).body
    validate_entry(archive, create_entry(archive.state, body, 0.0))
    with pytest.raises(ChainError, match=expected_message):
        validate_entry(archive, create_entry(archive.state, corrupt_body(body), 0.0))


@pytest.mark.parametrize("source_version", [3, 99])
def test_rollback_that_names_the_wrong_source_is_refused(coordinator, source_version):
    body = replace(create_rollback(coordinator.archive, 2, ""), source_version=source_version)
    with pytest.raises(ChainError, match=f"source_version={source_version}"):
        validate_entry(coordinator.archive, create_entry(coordinator.state, body, 0.0))


@pytest.mark.parametrize(
    "changes",
    [
        {"optimizer_state": os.urandom(MAX_ENTRY_BYTES)},
        {"optimizer_state": "text"},
        {"rollback_version": 99, "pause_reason": "return_fell"},
    ],
)
def test_step_that_makes_an_invalid_entry_pauses_the_round(coordinator, changes):
    body = commit_round(coordinator, ModifiedLearner(**changes))
    assert body.pause_reason.startswith("step_failed: invalid entry")
    assert (coordinator.state.version, coordinator.state.round_index) == (5, 6)


@pytest.mark.parametrize("append_count_before_failover", [0, 1, 2, 3])
def test_automatic_rollback_commits_once_and_pauses_its_round(coordinator, append_count_before_failover):
    archive = coordinator.archive
    learner = ModifiedLearner(rollback_version=2, pause_reason="return_fell: 3", optimizer_state=b"cooldown")
    machine = commit.commit_round(archive, learner, SLOTS)
    next(machine)
    machine.send(coordinator.list_candidates())
    for _ in range(append_count_before_failover):
        archive.append_entries([machine.send(commit.ClockReading(0.0, 30.0)).data])
        commit.resume_commit(machine, commit.AppendOutcome.COMMITTED)
    if archive.state.round_index == 5:
        commit_round(coordinator, learner)
    state = archive.state
    assert [body.reason for body in list_rollbacks(archive)] == ["automatic: return_fell: 3"]
    assert (state.version, state.round_index, state.optimizer_state) == (6, 6, b"cooldown")
    assert state.policy_digest == archive.get_coefficients(2).digest
    assert state.pause_reason == "automatic_rollback: until round 25, after return_fell: 3"
    assert learner.last_context.round_index == 5


def count_paused_rounds(coordinator, max_count):
    for count in range(max_count):
        for gateway in coordinator.gateways:
            gateway.follow_log(coordinator.now)
        coordinator.now += coordinator.state.config.round_seconds
        for client in coordinator.clients:
            client.submit(client.create_submission())
        if commit_round(coordinator, coordinator.learner).step:
            return count
    return max_count


@pytest.mark.parametrize(("requires_operator", "expected_count"), [(False, 19), (True, 50)])
def test_pause_after_an_automatic_rollback_lasts_as_asked(coordinator, requires_operator, expected_count):
    learner = ModifiedLearner(rollback_version=2, pause_reason="fell", requires_operator=requires_operator)
    assert commit_round(coordinator, learner).step is None
    assert count_paused_rounds(coordinator, 50) == expected_count
    assert ("`fleetgrad training resume`" in get_pause_reason(coordinator.state)) == requires_operator


@pytest.mark.parametrize("requires_operator", [False, True])
def test_operator_ends_the_pause_after_an_automatic_rollback(coordinator, requires_operator):
    learner = ModifiedLearner(rollback_version=2, pause_reason="fell", requires_operator=requires_operator)
    commit_round(coordinator, learner)
    coordinator.commit(OperatorPause(""))
    assert get_pause_reason(coordinator.state) == ""
    assert count_paused_rounds(coordinator, 1) == 0


def test_operator_pause_outlasts_the_automatic_one(coordinator):
    commit_round(coordinator, ModifiedLearner(rollback_version=2, pause_reason="fell"))
    coordinator.commit(OperatorPause("audit"))
    assert count_paused_rounds(coordinator, 30) == 30
    assert get_pause_reason(coordinator.state) == "operator: audit"


@pytest.mark.parametrize("reasons", [["audit"], [""], ["audit", ""]])
def test_operator_pause_or_resume_does_not_cancel_a_planned_rollback(coordinator, reasons):
    archive = coordinator.archive
    learner = ModifiedLearner(rollback_version=2, pause_reason="fell")
    result = compute_round(archive, learner, coordinator.list_candidates()).step_result
    coordinator.commit(create_automatic_pause(archive, result))
    for reason in reasons:
        coordinator.commit(OperatorPause(reason))
    assert count_paused_rounds(coordinator, 30) == (30 if reasons[-1] else 1)
    assert [(body.source_version, body.step.version) for body in list_rollbacks(archive)] == [(2, 6)]


def test_restore_does_not_cancel_a_planned_rollback(coordinator):
    archive = coordinator.archive
    learner = ModifiedLearner(rollback_version=2, pause_reason="fell", optimizer_state=b"earlier versions")
    result = compute_round(archive, learner, coordinator.list_candidates()).step_result
    coordinator.commit(create_automatic_pause(archive, result))
    coordinator.now += 1000.0
    step = Step(int(coordinator.now * 1000), b"", coordinator.state.policy_digest)
    coordinator.commit(Rollback(coordinator.state.version, step, RESTORE_REASON))  # as release 0.6.0 restores
    assert count_paused_rounds(coordinator, 3) == 3
    assert [body.source_version for body in list_rollbacks(archive)] == [5, 2]
    assert coordinator.state.optimizer_state == b""
