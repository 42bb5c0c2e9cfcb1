"""One controller's side of the protocol. The caller supplies sockets, gradients and a monotonic clock.

for each datagram that arrives:  agent.receive(datagram, now)
then, and at `next_poll_time`:   send every transmission of agent.poll(now)
if agent.take_gradient_request() gives a request: compute the gradient, agent.submit(...), and poll again
"""

import math
import random
from dataclasses import dataclass

from fleetgrad.agent.channel import (
    UDP_IPV4_OVERHEAD,
    Channel,
    Overhead,
    SentRequest,
    Transmission,
    count_expected_parts,
    get_first_part,
)
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.meter import HOUR_SECONDS
from fleetgrad.agent.outbox import Outbox, OutboxItem
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.store import StateStore
from fleetgrad.protocol.messages import (
    MAX_PARTS_PER_REQUEST,
    Fetch,
    Outcome,
    OutcomeCode,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    Submission,
    get_active_block,
)

# Shares of the byte budget.
_HARD_LIMIT = 0.95  # the rest absorbs datagrams that the network duplicates
_CATCH_UP_LIMIT = 0.75
_PACING_LIMIT = 0.85
_PACING_SECONDS = 900.0

_BUDGET_RETRY_SECONDS = 60.0
_MAX_PROBE_INTERVAL_SECONDS = 300.0
_ROUTINE_PART_COUNT = 2
_PARTS_PER_ROUND = 6
_PERMANENT_REASONS = (RefusalReason.INCOMPATIBLE, RefusalReason.MALFORMED, RefusalReason.REVOKED)


@dataclass(frozen=True)
class GradientRequest:
    policy: Policy
    block_indexes: tuple[int, ...]
    """The active block, and the next one if the rotation may come before the gradient's slot."""
    slot_round: int


class Agent:
    def __init__(
        self,
        identity: Identity,
        now: float,
        *,
        store: StateStore | None = None,
        listener: AgentListener | None = None,
        byte_budget: int = 300_000,
        overhead: Overhead = UDP_IPV4_OVERHEAD,
        compute_seconds: float = 1.0,
        rng: random.Random | None = None,
    ) -> None:
        """`compute_seconds` is the time from a gradient request to `submit`."""
        rng = rng or random.Random()
        self.identity = identity
        self.refusal_reason: RefusalReason | None = None
        """Why the last request was refused, or None if it was served."""
        self._store = store
        self._listener = listener or AgentListener()
        self._byte_budget = byte_budget
        self._channel = Channel(identity, overhead, rng)
        self._link = self._channel.link
        self._planner = SlotPlanner(self._link, compute_seconds, rng)
        self._sync = PolicySync(identity.spec)
        self._outbox = Outbox()
        self._gradient_request: GradientRequest | None = None
        self._refetch_time = now
        """When to fetch outside the plan: at the start, and after a fetch that failed."""
        self._download_resume_time = -math.inf
        self._first_sequence_after_skip = 0
        self._counter_at_new_cookie = 0
        if store is not None:
            if session := store.read("session"):
                self._channel.restore(session["channel"], now)
                self._outbox.restore(session["outbox"])
            if policy := store.read("policy"):
                self._sync.restore(policy)

    @property
    def policy(self) -> Policy | None:
        """The installed policy, or None while the controller must use its fallback."""
        return self._sync.installed

    @property
    def unresolved_count(self) -> int:
        return len(self._outbox.items)

    @property
    def next_poll_time(self) -> float:
        planner, download = self._planner, self._sync.download
        send_time = min(
            self._refetch_time,
            planner.next_fetch.due_time,
            max(download.next_retry_time, self._download_resume_time) if download else math.inf,
            *[item.send_time for item in self._outbox.items.values()],
        )
        send_time = max(send_time, self._link.resume_time)
        return min(send_time, planner.next_submission.due_time, self._channel.next_timeout_time)

    def poll(self, now: float) -> list[Transmission]:
        """Do what is due. The state is saved before the transmissions are returned."""
        self._channel.expire_requests(now)
        planner = self._planner
        if now > min(planner.next_fetch.last_time, planner.next_submission.last_time):
            planner.update_appointments(now)
        if planner.next_submission.due_time <= now:
            self._gradient_request = self._create_gradient_request(planner.next_submission.slot_round)
            planner.complete_submission(now)
        if now < self._link.resume_time:
            return []
        attempts = [
            self._send_submission(item, now) for item in self._outbox.items.values() if item.send_time <= now
        ]
        attempts.append(self._send_fetch(now))
        attempts.append(self._continue_download(now))
        transmissions = list(filter(None, attempts))
        if transmissions:
            self._save_session(now)
        return transmissions

    def take_gradient_request(self) -> GradientRequest | None:
        request, self._gradient_request = self._gradient_request, None
        return request

    def submit(self, request: GradientRequest, gradients: dict[int, bytes]) -> Submission:
        """Queue the encoded gradient of each block. The next `poll` saves and sends it."""
        return self._outbox.add(request.policy.version, gradients, request.slot_round)

    def receive(self, datagram: bytes, now: float) -> None:
        """Take any datagram. What is not an authentic reply to a request in flight is only metered."""
        received = self._channel.receive(datagram, now)
        if received is None:
            return
        sent, reply = received
        self._listener.record_reply(self.identity.name, sent.request, reply, now)
        if isinstance(reply, Refusal):
            self._handle_refusal(sent, reply, now)
            return
        self.refusal_reason = None
        self._link.record_success(now)
        self._link.unvalidated_count = 0 if reply.is_address_validated else self._link.unvalidated_count + 1
        self._planner.set_schedule(reply.schedule, sent.sent_time, now)
        if sent.request.recovers_sequence:
            self._outbox.recover_sequence(reply.highest_sequence)
        for outcome in reply.outcomes:
            self._handle_outcome(outcome, sent, reply, now)
        if sent.request.fetch is not None:
            self._refetch_time = math.inf
            self._handle_part(sent, reply, now)
        if reply.outcomes:
            self._save_session(now)

    def _create_gradient_request(self, slot_round: int) -> GradientRequest | None:
        schedule, policy, head_round = self._planner.schedule, self.policy, self._sync.installed_head_round
        if schedule is None or policy is None or head_round is None or not self._outbox.has_capacity:
            return None
        lag = max(slot_round - head_round, 0)  # a round adds at most one version
        if lag > schedule.max_version_lag:
            return None
        late_lag = min(lag + 2 * schedule.window_rounds, schedule.max_version_lag)  # if it misses its slot
        block_indexes = {
            get_active_block(version, schedule.rotation_versions, self.identity.spec.block_count)
            for version in (policy.version, policy.version + late_lag)
        }
        return GradientRequest(policy, tuple(sorted(block_indexes)), slot_round)

    def _send(self, request: Request, base: Policy, budget_share: float, now: float) -> Transmission | None:
        request.highest_version_seen = self._sync.highest_version_seen
        request.recovers_sequence = self._outbox.needs_recovery
        transmission = self._channel.send(request, base, budget_share * self._byte_budget, now)
        if transmission is not None:
            self._listener.record_request(self.identity.name, request, now)
        return transmission

    def _send_submission(self, item: OutboxItem, now: float) -> Transmission | None:
        request = Request(self.identity.spec.fingerprint, 0, submission=item.submission)
        transmission = self._send(request, self._sync.verified, _HARD_LIMIT, now)
        item.send_time = now + (self._link.timeout_seconds if transmission else _BUDGET_RETRY_SECONDS)
        return transmission

    def _send_fetch(self, now: float) -> Transmission | None:
        planner, sync = self._planner, self._sync
        is_planned = planner.next_fetch.due_time <= now
        if not is_planned and now < self._refetch_time:
            return None
        if is_planned:
            planner.complete_fetch(now)
        self._refetch_time = math.inf
        if planner.schedule is not None:
            # Under a tight budget, skip some fetches throughout the hour rather than all at its end.
            pacing_bytes = _PACING_LIMIT * self._byte_budget * _PACING_SECONDS / HOUR_SECONDS
            is_over_pace = self._channel.meter.sum_bytes_since(now - _PACING_SECONDS) > pacing_bytes
            if is_over_pace or (sync.download is not None and sync.download.is_long):
                return None
        queries = self._outbox.list_due_queries(now)
        fetch = Fetch(sync.verified.version, part_count=self._choose_part_count(now))
        request = Request(self.identity.spec.fingerprint, 0, fetch=fetch, queries=queries)
        transmission = self._send(request, sync.verified, _HARD_LIMIT, now)
        timeout_seconds = self._link.timeout_seconds if transmission else _BUDGET_RETRY_SECONDS
        if planner.schedule is None or timeout_seconds < planner.window_seconds / 4:
            self._refetch_time = now + min(timeout_seconds, _MAX_PROBE_INTERVAL_SECONDS)
        if transmission is not None:
            for query in queries:
                self._outbox.items[query.sequence].query_time = now + timeout_seconds
        return transmission

    def _choose_part_count(self, now: float) -> int:
        """Allow a long reply only while the bytes that it reserves are plentiful."""
        spare_bytes = self._byte_budget - self._channel.meter.get_committed_bytes(now)
        return MAX_PARTS_PER_REQUEST if spare_bytes > 50_000 else _ROUTINE_PART_COUNT

    def _continue_download(self, now: float) -> Transmission | None:
        download = self._sync.download
        if download is None or now < self._download_resume_time:
            return None
        fetch = download.find_missing_range(now, self._choose_part_count(now))
        if fetch is None:
            return None
        request = Request(self.identity.spec.fingerprint, 0, fetch=fetch)
        transmission = self._send(request, download.base, _CATCH_UP_LIMIT, now)
        if transmission is None:
            self._download_resume_time = now + _BUDGET_RETRY_SECONDS
            return None
        download.expect_parts(fetch.first_part, fetch.part_count, now + self._link.timeout_seconds)
        # Requests leave at the gateway's rate limit, without waiting for replies.
        self._download_resume_time = now + self._planner.round_seconds * fetch.part_count / _PARTS_PER_ROUND
        return transmission

    def _handle_refusal(self, sent: SentRequest, refusal: Refusal, now: float) -> None:
        self.refusal_reason = refusal.reason
        if refusal.reason == RefusalReason.ADDRESS_UNVALIDATED:
            self._link.record_success(now)
            if sent.request.counter <= self._counter_at_new_cookie:
                return  # a request with the new cookie is already on its way
            self._counter_at_new_cookie = self._channel.counter
            self._link.unvalidated_count += 1
        else:
            wait_seconds = HOUR_SECONDS if refusal.reason in _PERMANENT_REASONS else refusal.value / 1000
            self._link.record_failure(sent.replica_index, now, wait_seconds)
        if sent.request.fetch is not None:
            self._refetch_time = now
        if (submission := sent.request.submission) and (item := self._outbox.items.get(submission.sequence)):
            item.send_time = min(item.send_time, now)

    def _handle_outcome(self, outcome: Outcome, sent: SentRequest, reply: Reply, now: float) -> None:
        item = self._outbox.items.get(outcome.sequence)
        if item is None:
            return
        if outcome.code.is_terminal:
            self._listener.record_outcome(self.identity.name, item.submission, outcome, now)
            del self._outbox.items[outcome.sequence]
            self._outbox.needs_recovery |= outcome.code == OutcomeCode.CONFLICT
        elif outcome.code == OutcomeCode.UNKNOWN:
            item.send_time, item.query_time = now, math.inf
        elif outcome.code == OutcomeCode.OVERLOADED:
            item.send_time = now + self._planner.window_seconds
        else:
            item.send_time = math.inf
            item.is_paused = outcome.code == OutcomeCode.PAUSED and sent.request.submission is None
            wait_rounds = 0 if item.is_paused else outcome.value - reply.schedule.round_index + 1
            item.query_time = sent.sent_time + wait_rounds * self._planner.round_seconds
            if item.target_round is not None and outcome.value > item.target_round:
                self._skip_slot(outcome, now)
            item.target_round = None

    def _skip_slot(self, late_outcome: Outcome, now: float) -> None:
        """A late submission takes the next one's slot. Skip one, or every later one would wait a window."""
        if late_outcome.sequence >= self._first_sequence_after_skip:
            self._first_sequence_after_skip = self._outbox.next_sequence
            is_newest = late_outcome.sequence == self._outbox.next_sequence - 1
            if not is_newest or self._planner.next_submission.slot_round <= late_outcome.value:
                self._planner.complete_submission(now)

    def _handle_part(self, sent: SentRequest, reply: Reply, now: float) -> None:
        sync, fetch = self._sync, sent.request.fetch
        if reply.part is None or fetch is None:
            return
        previous_policy, previous_download = sync.installed, sync.download
        previous_versions = (sync.verified.version, sync.highest_version_seen)
        sync.add_part(reply.part, fetch, sent.base, reply.schedule.round_index)
        if sync.download is not None and sync.download is not previous_download:
            retry_time = max(sent.sent_time + self._link.timeout_seconds, now + 1)
            first_part, part_count = (
                get_first_part(sent.request, reply),
                count_expected_parts(sent.request, reply),
            )
            sync.download.expect_parts(first_part, part_count, retry_time)
        is_new_policy = sync.installed is not None and (
            previous_policy is None or sync.installed.version > previous_policy.version
        )
        has_changed = previous_versions != (sync.verified.version, sync.highest_version_seen)
        if self._store is not None and (is_new_policy or has_changed or sync.download is not None):
            self._store.write("policy", sync.to_document())
        if is_new_policy:
            assert sync.installed is not None
            self._listener.record_policy(self.identity.name, sync.installed, now)

    def _save_session(self, now: float) -> None:
        if self._store is not None:
            session = {"channel": self._channel.to_document(now), "outbox": self._outbox.to_document()}
            self._store.write("session", session)
