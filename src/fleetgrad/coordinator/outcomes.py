"""What a gateway says about a device's submissions, and which of them it holds."""

import dataclasses
import heapq
from typing import NamedTuple

import numpy as np

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.manifest import EXPIRED_DECISION
from fleetgrad.coordinator.pending import MAX_UNSAMPLED_AGENTS, PendingSubmissions
from fleetgrad.coordinator.scheduler import Scheduler
from fleetgrad.coordinator.sequences import find_recovery_sequence
from fleetgrad.policy.quantizer import is_valid_encoding
from fleetgrad.protocol.messages import MAX_SEQUENCE, Outcome, OutcomeCode, Request, Submission


class Sender(NamedTuple):
    agent_index: int
    is_revoked: bool
    public_key: bytes
    needs_settings: bool
    """Its gradients were computed with outdated settings."""
    digest: bytes
    """Of the request's submission, if it has one."""


class Outcomes:
    def __init__(self, committed: CommittedState, pending: PendingSubmissions, scheduler: Scheduler) -> None:
        self._committed = committed
        self._pending = pending
        self._scheduler = scheduler

    def has_cached_outcomes(self, agent_index: int, request: Request) -> bool:
        """Return False if the answer may have to read the device's history."""
        if request.recovers_sequence:
            highest_sequence, _ = next(self._committed.iterate_used_ranges(agent_index), (0, 0))
            if highest_sequence > MAX_SEQUENCE // 2:  # otherwise the search reads no other number
                return False
        for item in (*request.queries, request.submission):
            if item and not self._committed.is_cached_lookup(agent_index, item.sequence):
                return False
        return True

    def list_outcomes(self, sender: Sender, request: Request) -> tuple[Outcome, ...]:
        """Return those of the queries, and then that of the submission, which this accepts."""
        outcomes = [self._find_outcome(sender, query.sequence, query.digest) for query in request.queries]
        if request.submission is not None:
            outcome = self._accept_submission(sender, request.submission)
            if outcome.code is OutcomeCode.EXPIRED and not request.accepts_expired:
                outcome = Outcome(outcome.sequence, OutcomeCode.STALE)
            outcomes.append(outcome)
        return tuple(outcomes)

    def find_highest_sequence(self, agent_index: int) -> int:
        held_ranges = [(number, number) for number in self._pending.list_sequences(agent_index)]
        used_ranges = self._committed.iterate_used_ranges(agent_index)
        return find_recovery_sequence(heapq.merge(held_ranges, used_ranges, reverse=True))

    def _has_capacity(self, agent_index: int) -> bool:
        """Agents that submit without a sampled slot must not displace those that have one."""
        is_below_limit = self._pending.agent_count < MAX_UNSAMPLED_AGENTS
        return is_below_limit or bool(self._scheduler.expects_submissions(np.array([agent_index]))[0])

    def _accept_submission(self, sender: Sender, submission: Submission) -> Outcome:
        digest = sender.digest
        if outcome := self._find_terminal_outcome(
            sender, submission.sequence, digest, submission.base_version
        ):
            return outcome
        spec = self._committed.state.spec
        for block_index, gradient in submission.gradients.items():
            if block_index >= spec.block_count or not is_valid_encoding(spec, gradient):
                # A round records the refusal, so that a query, which has no payload, gets it too.
                submission = dataclasses.replace(submission, gradients={})
        # A round refuses empty gradients, also if the settings or the quarantine change before its slot.
        is_quarantined = sender.agent_index in self._committed.list_quarantined()
        if sender.needs_settings or is_quarantined:
            submission = dataclasses.replace(submission, gradients=dict.fromkeys(submission.gradients, b""))
        if self._has_capacity(sender.agent_index):
            self._pending.add(sender.agent_index, submission, digest, sender.public_key, is_quarantined)
        outcome = self._find_pending_outcome(sender, submission.sequence, digest)
        return outcome or Outcome(submission.sequence, OutcomeCode.OVERLOADED)

    def _find_outcome(self, sender: Sender, sequence: int, digest: bytes) -> Outcome:
        return (
            self._find_terminal_outcome(sender, sequence, digest)
            or self._find_pending_outcome(sender, sequence, digest)
            or Outcome(sequence, OutcomeCode.UNKNOWN)
        )

    def _find_terminal_outcome(
        self, sender: Sender, sequence: int, digest: bytes, base_version: int | None = None
    ) -> Outcome | None:
        """`base_version` is None for a query."""
        decision = self._committed.find_decision(sender.agent_index, sequence)
        if decision is EXPIRED_DECISION:
            self._pending.remove(sender.agent_index, sequence)
            if base_version is not None:
                # The decision of a submission that is not stale is retained, so these bytes were not applied.
                is_stale = base_version < self._committed.state.min_base_version
                return Outcome(sequence, OutcomeCode.EXPIRED if is_stale else OutcomeCode.CONFLICT)
            decision = None
        if decision is None:
            return Outcome(sequence, OutcomeCode.REVOKED) if sender.is_revoked else None
        if decision.digest != digest:
            return Outcome(sequence, OutcomeCode.CONFLICT)
        return Outcome(sequence, decision.code, decision.version)

    def _find_pending_outcome(self, sender: Sender, sequence: int, digest: bytes) -> Outcome | None:
        state, agent_index = self._committed.state, sender.agent_index
        position = self._pending.find_position(agent_index, sequence, digest, state.min_base_version)
        if position is None:
            return None
        # `PAUSED` stops the agent's submissions. After a rollback, only new ones can end the pause.
        code = OutcomeCode.PAUSED if state.pause_reason and not position.is_stale else OutcomeCode.PENDING
        return Outcome(sequence, code, self._scheduler.find_decision_round(agent_index, position.slot_index))
