"""Asking for a gradient in time for each slot, and sending it until its outcome is known."""

import math
from dataclasses import dataclass

from fleetgrad.agent.channel import SentRequest
from fleetgrad.agent.link import Link
from fleetgrad.agent.outbox import Outbox, OutboxItem
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS, Sender
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import (
    ROW_WAIT_ROUNDS,
    Outcome,
    OutcomeCode,
    Schedule,
    Submission,
    get_active_block,
)

_REPEAT_INTERVAL_ROUNDS = 0.25
_HEDGE_ARRIVAL_ROUNDS = 0.15
"""After the scheduled close, while a round that lacks rows still waits for them."""
_MAX_REPEATING_ROUND_TRIP_ROUNDS = 6
"""On a slower link, a failure is too old to say anything about the coordinator's present state."""
_PAUSED_LAG_FACTOR = 1.5
"""Of `max_version_lag`: how many rounds old a slow link's policy may be in its slot, if most rounds pause."""


@dataclass(frozen=True)
class GradientRequest:
    policy: Policy
    block_indexes: tuple[int, ...]
    """The blocks that can be active in the gradient's slot."""
    slot_round: int
    min_base_version: int = 0
    """A gradient of an earlier policy may be submitted too, from this version on."""


def select_blocks(
    spec: PolicySpec,
    schedule: Schedule,
    base_version: int,
    lag: int,
    is_paused: bool,
    early_rounds: int = 0,
    paused_rounds: int = 0,
) -> tuple[int, ...]:
    """Return the blocks, at most two, for a slot `lag` rounds after `base_version` was the head.

    Any of those rounds may pause, so the slot has a version from `base_version` to `base_version + lag`.
    Two blocks cover them all if `lag` is at most `rotation_versions`, and often a missed slot too.
    Otherwise they cover `paused_rounds` pauses, and at least a quarter of a rotation of them.
    With `is_paused`, they cover the earliest versions.
    A submission that arrives `early_rounds` before its slot may get an earlier one.
    """
    rotation_versions = schedule.rotation_versions
    min_lag = (
        0
        if is_paused or lag <= rotation_versions
        else lag - min(early_rounds + max(paused_rounds, rotation_versions // 4), rotation_versions)
    )
    max_lag = min(lag + 2 * schedule.window_rounds, schedule.max_version_lag, min_lag + rotation_versions)
    versions = (base_version + min_lag, base_version + max_lag)
    return tuple(sorted({get_active_block(v, rotation_versions, spec.block_count) for v in versions}))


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
        self._previous_head = (0, 0)
        """The version and the head round of the last gradient's policy."""
        self._is_paused = False
        """True if most rounds between the last two different heads paused."""
        self._paused_fraction = 0.0
        """Of recent rounds: a moving average with a time constant of `max_version_lag` rounds."""
        self._newest_sequence = 0
        self._repeat_time = self._repeat_end_time = self._hedge_time = math.inf

    @property
    def next_repeat_time(self) -> float:
        start_time = min(self._link.first_failure_time, self._hedge_time)
        return max(self._repeat_time, start_time, self._link.refusal_end_time)

    @property
    def next_gradient_time(self) -> float:
        deadline = self._planner.next_submission
        return deadline.last_time if deadline.slot_round == self._deferred_round else self._due_time

    @property
    def _due_time(self) -> float:
        """At once if no fetch will bring a newer policy for the slot, whose round may be waiting for rows."""
        planner, head_round = self._planner, self._sync.head_round
        deadline = planner.next_submission
        if head_round is None or planner.schedule is None:
            return deadline.due_time
        has_early_policy = deadline.slot_round - head_round <= planner.early_policy_lag
        has_final_policy = head_round == deadline.slot_round == planner.next_fetch.slot_round
        return -math.inf if has_early_policy or has_final_policy else deadline.due_time

    @property
    def next_send_time(self) -> float:
        if self._link.has_outage:
            return math.inf
        return min([item.send_time for item in self._outbox.items.values()], default=math.inf)

    def request_due_gradient(self, now: float) -> GradientRequest | None:
        deadline = self._planner.next_submission
        if now < self._due_time:
            return None
        request = self._create_gradient_request(deadline.slot_round, now)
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
        submission = self._outbox.add_submission(
            request.policy.version, gradients, request.slot_round, query_time
        )
        round_seconds, round_trip_seconds = self._planner.round_seconds, self._link.round_trip_seconds or 0.0
        self._newest_sequence = submission.sequence
        self._repeat_time = self._hedge_time = math.inf
        if self._sender.pads_fetches and self._link.is_very_slow:  # until it is due, a fetch may carry it
            self._outbox.items[submission.sequence].send_time = self._planner.estimate_send_time(
                request.slot_round
            )
        if round_trip_seconds < _MAX_REPEATING_ROUND_TRIP_ROUNDS * round_seconds:
            last_send_time = self._planner.estimate_close_time(request.slot_round) - round_trip_seconds / 2
            self._repeat_time = last_send_time - _REPEAT_INTERVAL_ROUNDS * round_seconds
            self._repeat_end_time = last_send_time + ROW_WAIT_ROUNDS * round_seconds
            if round_trip_seconds > round_seconds:
                self._hedge_time = last_send_time + _HEDGE_ARRIVAL_ROUNDS * round_seconds
        return submission

    def repeat_due_submission(self, now: float) -> None:
        """While requests fail, repeat the newest submission around its slot, regardless of the backoff.

        A coordinator that returns from an outage then has the rows for a round within seconds. If the round
        trip exceeds a round, no failure shows in time, so the hedge is delayed to serve as such a repeat.
        """
        if now < self.next_repeat_time:
            return
        item = self._outbox.items.get(self._newest_sequence)
        self._repeat_time = self._hedge_time = math.inf
        if item is not None and item.target_round is not None and now <= self._repeat_end_time:
            self._repeat_time = now + _REPEAT_INTERVAL_ROUNDS * self._planner.round_seconds
            if now < self._link.first_failure_time:
                self._sender.hedge_submission(item.submission, now)
            elif item.last_sent_time < now:
                self._sender.repeat_submission(item.submission, now)

    def send_due_submissions(self, now: float) -> None:
        if self._link.has_outage:
            return
        for item in self._outbox.items.values():
            if item.send_time > now:
                continue
            if not self._sender.send_submission(item.submission, now):
                item.send_time = now + BUDGET_RETRY_SECONDS
                continue
            if self._hedge_time == math.inf and self._is_last_attempt_for_slot(item, now):
                self._sender.hedge_submission(item.submission, now)
            item.record_transmission(self._link.timeout_seconds, now)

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
        is_query = sent.request.submission is not item.submission
        if is_paused := is_query and outcome.code == OutcomeCode.PAUSED:
            item.first_paused_time = min(item.first_paused_time, now)
        # On a slow link, stopping for a short pause would leave a round trip of slots unused, and so pause
        # further rounds. Only a pause that outlasts the round trip between two queries stops the agent.
        is_conclusive = sent.sent_time >= item.first_paused_time or not self._link.is_slow
        item.send_time, item.is_paused = math.inf, is_paused and is_conclusive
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

        A round cannot spare those that a dead replica would lose (journal/decisions/hedged-submissions.md).
        """
        if item.target_round is None or item.last_sent_time > -math.inf:
            return False
        retry_arrival_time = now + self._link.timeout_seconds + (self._link.round_trip_seconds or 0.0) / 2
        return retry_arrival_time > self._planner.estimate_close_time(item.target_round)

    def _get_max_lag_rounds(self, schedule: Schedule, policy: Policy) -> float:
        """A paused round adds no version. A sampled fleet relies on the limit to skip its placeholders."""
        do_most_rounds_pause = not policy.version or self._paused_fraction > 0.5
        is_extended = do_most_rounds_pause and self._link.is_very_slow and not self._planner.is_sampled
        return schedule.max_version_lag * (_PAUSED_LAG_FACTOR if is_extended else 1)

    def _create_gradient_request(self, slot_round: int, now: float) -> GradientRequest | None:
        schedule, policy, head_round = self._planner.schedule, self._sync.installed, self._sync.head_round
        if schedule is None or policy is None or head_round is None:
            return None
        lag = max(slot_round - head_round, 0)  # a round adds at most one version
        is_outage_new = now < self._link.first_failure_time + self._planner.round_seconds
        if self._link.has_outage and not is_outage_new:
            return None
        if lag > self._get_max_lag_rounds(schedule, policy) or not self._outbox.has_capacity:
            return None
        (previous_version, previous_round), self._previous_head = (
            self._previous_head,
            (policy.version, head_round),
        )
        version_count, round_count = policy.version - previous_version, head_round - previous_round
        if round_count > 0:
            self._is_paused = 2 * version_count < round_count
            weight = 1 - math.exp(-round_count / max(schedule.max_version_lag, 1))
            paused_fraction = min(max(1 - version_count / round_count, 0), 1)
            self._paused_fraction += weight * (paused_fraction - self._paused_fraction)
        paused_rounds = round(self._paused_fraction * schedule.max_version_lag)
        early_rounds = int(
            max(self._planner.estimate_send_time(slot_round) - now, 0) / self._planner.round_seconds
        )
        block_indexes = select_blocks(
            self._sync.spec,
            schedule,
            policy.version,
            lag,
            not policy.version or self._is_paused,
            early_rounds,
            paused_rounds,
        )
        min_base_version = max(policy.version + min(lag - schedule.max_version_lag, 0), 0)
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
