"""The model's schedules and the checker together find bugs that are patched into the real core."""

import math

import pytest
from msgspec.structs import replace

from fleetgrad.agent.lease import Lease
from fleetgrad.agent.persistence import Persistence
from fleetgrad.coordinator import commit, rounds
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.outcomes import Outcomes
from fleetgrad.coordinator.pending import PendingSubmissions
from fleetgrad.coordinator.permissions import Permissions
from fleetgrad.protocol.messages import Outcome, OutcomeCode
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.decision_store import _HighestSequences
from tests.faults.model.schedule import run_fault_schedule

MAX_SEED_COUNT = 40


def replace_pending_outcome(monkeypatch, create_outcome):
    find_pending_outcome = Outcomes._find_pending_outcome

    def find_outcome(gateway, *arguments):
        outcome = find_pending_outcome(gateway, *arguments)
        return outcome and create_outcome(outcome, gateway._committed.state)

    monkeypatch.setattr(Outcomes, "_find_pending_outcome", find_outcome)


def acknowledge_before_commit(monkeypatch):
    """Acknowledge a submission whose slot is the open round."""
    replace_pending_outcome(
        monkeypatch,
        lambda o, state: (
            Outcome(o.sequence, OutcomeCode.APPLIED, state.version + 1) if o.value == state.round_index else o
        ),
    )


def refuse_and_apply(monkeypatch):
    """Refuse a submission during a pause, but keep it pending."""
    replace_pending_outcome(
        monkeypatch,
        lambda o, _: Outcome(o.sequence, OutcomeCode.SUPERSEDED) if o.code == OutcomeCode.PAUSED else o,
    )


def read_without_confirmation(monkeypatch):
    """Answer from the local archive when there is no majority."""
    monkeypatch.setattr(
        Gateway, "refuse_exchanges", lambda gateway, batch, _: gateway.answer_exchanges(batch, 0.0)
    )


def apply_twice(monkeypatch):
    """Rely on the gateways to forget decided submissions, which a lagging one has not done."""
    monkeypatch.setattr(_HighestSequences, "may_be_used", lambda _, keys: keys < 0)
    monkeypatch.setattr(Archive, "find_decided_keys", lambda *_: set())


def check_lag_only_on_arrival(monkeypatch):
    """The gateway holds only fresh submissions, and the round trusts it."""
    accept_submission, select_candidates = Outcomes._accept_submission, rounds.select_candidates

    def accept_if_fresh(gateway, session, submission, *arguments):
        is_decided = gateway._committed.find_decision(session.agent_index, submission.sequence)
        if submission.base_version < gateway._committed.state.min_base_version and not is_decided:
            return Outcome(submission.sequence, OutcomeCode.STALE)
        return accept_submission(gateway, session, submission, *arguments)

    def select_at_any_lag(archive, *arguments):
        state = archive.state
        archive.state = replace(state, min_base_version=0)
        selection = select_candidates(archive, *arguments)
        archive.state = state
        return selection

    monkeypatch.setattr(Outcomes, "_accept_submission", accept_if_fresh)
    monkeypatch.setattr(rounds, "select_candidates", select_at_any_lag)


def ignore_revocation(monkeypatch):
    monkeypatch.setattr(Archive, "find_revoked", lambda *_: set())


def commit_without_enough_gradients(monkeypatch):
    monkeypatch.setattr(rounds, "compute_required_count", lambda *_: 0)


@pytest.mark.parametrize(
    ("seed_bug", "expected_promise"),
    [
        (acknowledge_before_commit, "outcome_committed"),
        (read_without_confirmation, "latest_version"),
        (apply_twice, "at_most_once"),
        (check_lag_only_on_arrival, "version_lag"),
        (refuse_and_apply, "outcome_final"),
        (ignore_revocation, "manifest_authentic"),
        (commit_without_enough_gradients, "pause_rule"),
    ],
)
def test_seeded_bug_is_found(monkeypatch, seed_bug, expected_promise):
    monkeypatch.setattr(commit, "validate_entry", lambda *_: None)
    seed_bug(monkeypatch)
    reports = (run_fault_schedule(seed).report for seed in range(MAX_SEED_COUNT))
    assert any(expected_promise in report.list_violated_promises() for report in reports)


def permit_revoked_device(monkeypatch):
    set_permissions = Permissions.set_permissions

    def add_permission(permissions, rows):
        set_permissions(permissions, rows)
        rows["may_act"] |= rows["is_revoked"] & ~rows["body"]["is_poll"]

    monkeypatch.setattr(Permissions, "set_permissions", add_permission)


def renew_from_delayed_reply(monkeypatch):
    record_reply = Lease.record_reply

    def forget_stop_time(lease, *arguments):
        lease._stop_time = -math.inf
        record_reply(lease, *arguments)

    monkeypatch.setattr(Lease, "record_reply", forget_stop_time)


def keep_saved_lease_at_stop(monkeypatch):
    monkeypatch.setattr(Persistence, "delete_lease", lambda _: None)


def ignore_expiry(monkeypatch):
    initialize_lease = Lease.__init__
    monkeypatch.setattr(Lease, "__init__", lambda lease, _: initialize_lease(lease, 1e9))


def renew_at_restart(monkeypatch):
    restore_state = Persistence.restore_state

    def restore_permission(persistence, now):
        restore_state(persistence, now)
        if persistence._sync.installed:
            persistence._lease.expiry_time = now + 60

    monkeypatch.setattr(Persistence, "restore_state", restore_permission)


@pytest.mark.parametrize(
    ("seed_bug", "expected_promise"),
    [
        (permit_revoked_device, "permission_committed"),
        (read_without_confirmation, "permission_committed"),
        (renew_from_delayed_reply, "permission_leased"),
        (keep_saved_lease_at_stop, "permission_leased"),
        (ignore_expiry, "permission_leased"),
        (renew_at_restart, "permission_leased"),
    ],
)
def test_seeded_permission_bug_is_found(monkeypatch, seed_bug, expected_promise):
    seed_bug(monkeypatch)
    reports = (run_fault_schedule(seed, 30, has_lease_faults=True).report for seed in range(MAX_SEED_COUNT))
    assert any(expected_promise in report.list_violated_promises() for report in reports)


def test_validation_keeps_the_entries_of_a_seeded_bug_out_of_the_log(monkeypatch):
    check_lag_only_on_arrival(monkeypatch)
    for seed in range(MAX_SEED_COUNT):
        assert "version_lag" not in run_fault_schedule(seed).report.list_violated_promises()


def test_seeded_stall_is_found(monkeypatch):
    """A gateway that never frees a decided submission's queue entry stops accepting the agent."""
    monkeypatch.setattr(PendingSubmissions, "remove", lambda *_: None)
    assert any(run_fault_schedule(seed, 20).unrecovered_agents for seed in range(MAX_SEED_COUNT))
