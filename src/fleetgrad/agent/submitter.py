"""Asking for a gradient in time for each slot, and sending it until its outcome is known."""

import math
from dataclasses import dataclass

from fleetgrad.agent.channel import SentRequest
from fleetgrad.agent.link import Link
from fleetgrad.agent.outbox import Outbox, OutboxItem
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS, Sender
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import (
    MAX_BLOCKS_PER_SUBMISSION,
    MAX_GRADIENT_BYTES_PER_SUBMISSION,
    Outcome,
    OutcomeCode,
    Schedule,
    Submission,
    get_active_block,
)

_MAX_RETRANSMISSION_SECONDS = 1800.0


@dataclass(frozen=True)
class GradientRequest:
    policy: Policy
    block_indexes: tuple[int, ...]
    """The blocks that can be active in the gradient's slot."""
    slot_round: int
    min_base_version: int = 0
    """A gradient of an earlier policy may be submitted too, from this version on."""


def select_blocks(spec: PolicySpec, schedule: Schedule, base_version: int, lag: int) -> tuple[int, ...]:
    """Return the blocks to submit for a slot `lag` rounds after `base_version` was the head."""
    rotation, max_lag = schedule.rotation_versions, schedule.max_version_lag
    first = base_version // rotation  # still active if every round pauses
    last = (base_version + min(lag + 1, max_lag)) // rotation  # an overdue round can add one more version
    after_missed_slot = (base_version + min(lag + schedule.window_rounds, max_lag)) // rotation
    last = max(last, min(after_missed_slot, first + 1))
    max_count = min(MAX_GRADIENT_BYTES_PER_SUBMISSION // get_encoded_size(spec), MAX_BLOCKS_PER_SUBMISSION)
    rotations = [first, *range(last, first, -1)][:max_count]
    return tuple(sorted({index % spec.block_count for index in rotations}))


class Submitter:
    def __init__(
        self, outbox: Outbox, sync: PolicySync, planner: SlotPlanner, link: Link, sender: Sender
    ) -> None:
        self._outbox = outbox
        self._sync = sync
        self._planner = planner
        self._link = link
        self._sender = sender
        self._deferred_round: int | None = None
        """The slot that is due, but waits for a reply that makes a gradient possible."""
        self._first_sequence_after_skip = 0

    @property
    def next_gradient_time(self) -> float:
        deadline = self._planner.next_submission
        return deadline.last_time if deadline.slot_round == self._deferred_round else deadline.due_time

    @property
    def next_send_time(self) -> float:
        if self._link.has_outage:
            return math.inf
        return min([item.send_time for item in self._outbox.items.values()], default=math.inf)

    def request_due_gradient(self, now: float) -> GradientRequest | None:
        deadline = self._planner.next_submission
        if now < deadline.due_time:
            return None
        request = self._create_gradient_request(deadline.slot_round)
        if request is None and now < deadline.last_time:
            self._deferred_round = deadline.slot_round
        else:
            self._planner.complete_submission(now)
        return request

    def resume_deferred_slot(self) -> None:
        self._deferred_round = None

    def add_gradient(self, request: GradientRequest, gradients: dict[int, bytes]) -> Submission:
        # On a slow link the query leaves before the submission's own reply arrives.
        query_time = self._planner.estimate_query_time(request.slot_round)
        return self._outbox.add_submission(request.policy.version, gradients, request.slot_round, query_time)

    def send_due_submissions(self, now: float) -> None:
        if self._link.has_outage:
            return
        for item in self._outbox.items.values():
            if item.send_time > now:
                continue
            if not self._sender.send_submission(item.submission, now):
                item.send_time = now + BUDGET_RETRY_SECONDS
                continue
            if self._is_last_attempt_for_slot(item, now):
                self._sender.hedge_submission(item.submission, now)
            # The link's backoff does not cover a path that loses only large datagrams.
            backoff_factor = 2 ** min(max(item.unanswered_count - 1, 0), 12)
            timeout_seconds = min(backoff_factor * self._link.timeout_seconds, _MAX_RETRANSMISSION_SECONDS)
            item.send_time, item.last_sent_time = now + timeout_seconds, now
            item.unanswered_count += 1

    def handle_refusal(self, sent: SentRequest, now: float) -> None:
        assert sent.request.submission is not None
        item = self._outbox.items.get(sent.request.submission.sequence)
        if item is not None and item.last_sent_time == sent.sent_time:
            item.send_time, item.unanswered_count = min(item.send_time, now), 0

    def handle_interim_outcome(
        self, item: OutboxItem, outcome: Outcome, sent: SentRequest, now: float
    ) -> None:
        if sent.sent_time < item.last_sent_time and outcome.code == OutcomeCode.UNKNOWN:
            return  # it was sent again after this query
        if outcome.code == OutcomeCode.UNKNOWN:
            item.query_time = math.inf
            if item.send_time == math.inf or item.unanswered_count <= 1:
                item.send_time = now
            return
        item.unanswered_count = 0
        if outcome.code == OutcomeCode.OVERLOADED:
            item.send_time, item.query_time = now + self._planner.window_seconds, math.inf
            return
        is_query = sent.request.submission is None
        item.send_time, item.is_paused = math.inf, is_query and outcome.code == OutcomeCode.PAUSED
        if item.is_paused:
            item.query_time = now  # the round that ends the pause may decide it before its next slot
        elif is_query or outcome.value != item.target_round or item.query_time == math.inf:
            item.query_time = self._planner.estimate_query_time(outcome.value)
        is_late = item.target_round is not None and outcome.value > item.target_round
        if is_late and self._is_usable(item.submission, outcome):
            self._skip_slot(outcome, now)
        item.target_round = None

    def _is_last_attempt_for_slot(self, item: OutboxItem, now: float) -> bool:
        """Return True for a first transmission whose retransmission would miss the slot.

        A round cannot spare those that a dead replica would lose (journal/hedged-submissions.md).
        """
        if item.target_round is None or item.last_sent_time > -math.inf:
            return False
        retry_arrival_time = now + self._link.timeout_seconds + (self._link.round_trip_seconds or 0.0) / 2
        return retry_arrival_time > self._planner.estimate_close_time(item.target_round)

    def _create_gradient_request(self, slot_round: int) -> GradientRequest | None:
        schedule, policy, head_round = self._planner.schedule, self._sync.installed, self._sync.head_round
        if schedule is None or policy is None or head_round is None:
            return None
        lag = max(slot_round - head_round, 0)  # a round adds at most one version
        if lag > schedule.max_version_lag or self._link.has_outage or not self._outbox.has_capacity:
            return None
        block_indexes = select_blocks(self._sync.spec, schedule, policy.version, lag)
        min_base_version = max(policy.version + lag - schedule.max_version_lag, 0)
        return GradientRequest(policy, block_indexes, slot_round, min_base_version)

    def _is_usable(self, submission: Submission, outcome: Outcome) -> bool:
        """Return False if `submission` will probably be stale in its slot, which is then free for another."""
        schedule, policy, head_round = self._planner.schedule, self._sync.installed, self._sync.head_round
        if schedule is None or policy is None or head_round is None or outcome.code == OutcomeCode.PAUSED:
            return True
        version = policy.version + outcome.value - head_round
        block_index = get_active_block(version, schedule.rotation_versions, self._sync.spec.block_count)
        is_within_lag = version - submission.base_version <= schedule.max_version_lag
        return is_within_lag and block_index in submission.gradients

    def _skip_slot(self, late_outcome: Outcome, now: float) -> None:
        """A late submission takes the next one's slot. Skip one, or every later one would wait a window."""
        if late_outcome.sequence >= self._first_sequence_after_skip:
            self._first_sequence_after_skip = self._outbox.next_sequence
            is_newest = late_outcome.sequence == self._outbox.next_sequence - 1
            if not is_newest or self._planner.next_submission.slot_round <= late_outcome.value:
                self._planner.complete_submission(now)
