"""One controller's side of the protocol. The caller supplies sockets, gradients and a monotonic clock.

for each datagram that arrives:  agent.receive(datagram, now)
for each ICMP error, optionally: agent.handle_undelivered(request, now)
then, and at `next_poll_time`:   send every transmission of agent.poll(now)
if agent.take_gradient_request() gives a request: compute the gradient, agent.submit(...), and poll again
"""

import math
import random
import time
from collections.abc import Callable
from dataclasses import replace

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD, Channel, Overhead, SentRequest, Transmission
from fleetgrad.agent.fetcher import Fetcher
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.lease import Lease, reports_unbounded_rollback
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.meter import HOUR_SECONDS
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.persistence import MAX_UNSAVED_SECONDS, Persistence
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.sender import Sender
from fleetgrad.agent.store import StateStore
from fleetgrad.agent.submitter import GradientRequest, Submitter
from fleetgrad.agent.update_chain import UpdateChain
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import (
    LEASE_SECONDS,
    DeviceActivity,
    DeviceFault,
    OutcomeCode,
    Refusal,
    RefusalReason,
    Reply,
    Submission,
    is_report_refused,
)

__all__ = ["DEFAULT_BYTE_BUDGET", "Agent", "GradientRequest"]

DEFAULT_BYTE_BUDGET = 300_000
_MIN_BYTE_BUDGET = 5000
_MIN_OVER_BUDGET_SAVE_SECONDS, _MAX_OVER_BUDGET_SAVE_SECONDS = 5.0, 300.0
_RENEWAL_DELAY_SECONDS = 0.001
"""Only a fetch that is sent strictly after a stop renews the lease."""


class Agent:
    def __init__(
        self,
        identity: Identity,
        now: float,
        *,
        store: StateStore | None = None,
        listener: AgentListener | None = None,
        byte_budget: int = DEFAULT_BYTE_BUDGET,
        overhead: Overhead = UDP_IPV4_OVERHEAD,
        compute_seconds: float = 1.0,
        rng: random.Random | None = None,
        lease_seconds: float = LEASE_SECONDS,
        get_unix_time: Callable[[], float] = time.time,
        has_pending_outcomes: Callable[[], bool] = lambda: False,
    ) -> None:
        """`byte_budget` is for any hour; `compute_seconds` passes from a gradient request to `submit`.

        `get_unix_time` only shortens a saved lease by the time for which the agent did not run.
        `has_pending_outcomes` is true while an asynchronous `listener` has not completed a `record_outcome`.
        """
        rng = rng or random.Random()
        self.identity = identity
        self.refusal_reason: RefusalReason | None = None
        """Why the last request was refused, or None if it was served."""
        self._listener = listener or AgentListener()
        self._has_pending_outcomes = has_pending_outcomes
        self._channel = channel = Channel(identity, overhead, rng)
        self._planner = planner = SlotPlanner(channel.link, compute_seconds, rng)
        self._sync = sync = PolicySync(identity.spec, identity.server_public_key)
        self._outbox = outbox = Outbox()
        self._sender = sender = Sender(identity, channel, sync, outbox, self._listener, byte_budget, now)
        if byte_budget < (min_byte_budget := max(_MIN_BYTE_BUDGET, sender.min_byte_budget)):
            raise InputError(f"byte_budget={byte_budget} is below the minimum of {min_byte_budget}")
        chain = UpdateChain(sync)
        self._fetcher = Fetcher(sync, chain, planner, channel, sender)
        self._submitter = Submitter(outbox, sync, planner, channel.link, sender)
        self._gradient_request: GradientRequest | None = None
        self._start_time, self._save_time = now, -math.inf
        self._lease = lease = Lease(lease_seconds)
        self._persistence = None
        if store is not None:
            self._persistence = Persistence(
                store, identity, channel, outbox, sync, chain, lease, get_unix_time
            )
            self._persistence.restore_state(now)
        self._expiry_time = -math.inf
        """Follows the lease once a change is saved, so that no restart undoes a stop that was visible."""
        sync.set_permission(False)
        self._announced_permission = False
        self._listener.record_start(identity.name, now)

    @property
    def policy(self) -> Policy | None:
        """The installed policy as of the last `poll` or `receive`, or None if there is no valid one."""
        return self._sync.installed

    def get_policy(self, now: float) -> Policy | None:
        """Return `policy` with its permission at `now`, even if a poll is overdue. Any thread may call it."""
        policy = self._sync.installed
        return (
            replace(policy, may_act=False)
            if policy and policy.may_act and now >= self._expiry_time
            else policy
        )

    @property
    def unresolved_count(self) -> int:
        return len(self._outbox.items)

    @property
    def next_poll_time(self) -> float:
        """It may be in the past."""
        send_time = min(self._fetcher.next_send_time, self._submitter.next_send_time)
        send_time = max(send_time, self._channel.link.resume_time)
        send_time = min(send_time, self._submitter.next_repeat_time)
        lease_time = self._expiry_time if self._sync.may_act else math.inf
        if self._persistence is not None:
            lease_time = min(lease_time, self._persistence.retry_time, self._next_save_time)
        return min(send_time, lease_time, self._submitter.next_gradient_time, self._channel.next_timeout_time)

    @property
    def _next_save_time(self) -> float:
        if self._persistence is None:
            return math.inf
        if not self._sender.is_over_budget:
            return self._persistence.next_save_time
        # Without a wall clock the meter ages only through saves, so short sessions would keep it full.
        interval_seconds = max((self._save_time - self._start_time) / 2, _MIN_OVER_BUDGET_SAVE_SECONDS)
        save_time = self._save_time + min(interval_seconds, _MAX_OVER_BUDGET_SAVE_SECONDS)
        return min(save_time, self._persistence.next_save_time)

    def get_metered_bytes(self, now: float) -> int:
        """Return the traffic of the last hour, with the transport's overhead."""
        return self._channel.meter.sum_recent_bytes(HOUR_SECONDS, now)

    def record_extra_bytes(self, byte_count: int, now: float) -> None:
        """Charge the budget with traffic that the agent cannot see, such as TCP's retransmissions."""
        self._channel.meter.record_bytes(byte_count, now)

    def report_fault(self, fault: DeviceFault) -> None:
        """Tell the cluster, with every later request, why this device withholds its gradients."""
        self._sender.fault = fault

    def report_activity(self, activity: DeviceActivity) -> None:
        """Tell the cluster, with every later fetch, what chose this device's last action."""
        self._sender.activity = activity

    def poll(self, now: float, is_online: bool = True) -> list[Transmission]:
        """Do what is due. The state is saved before the transmissions are returned.

        After a restart, a saved permission to act resumes with the first call. Without `is_online`,
        requests stay due, so that the agent resumes at once and not after the backoff of an outage.
        """
        if self._sync.may_act and now >= self._expiry_time:
            self._apply_lease(now)  # the listener learns of an expiry before any other work
        if self._outbox.unreported_submissions and not self._has_pending_outcomes():
            self._outbox.unreported_submissions.clear()
            self._save_session(now)
        if self._persistence is not None:
            # The first save shows whether the store works, which determines the first fetch's budget.
            if now >= self._next_save_time or self._save_time == -math.inf:
                self._save_session(now)
            self._sender.has_unsaved_meter = self._persistence.has_only_failed_saves
        if not is_online:
            if now >= self._save_time + MAX_UNSAVED_SECONDS / 2:
                self._save_session(now)
            self._apply_lease(now)
            return []
        self._channel.expire_requests(now)
        self._planner.skip_missed_slots(now)
        if request := self._submitter.request_due_gradient(now):
            self._gradient_request = request
        if now >= self._channel.link.resume_time:
            self._submitter.send_due_submissions(now)
            self._fetcher.send_due_requests(now)
        self._submitter.repeat_due_submission(now)
        transmissions, self._sender.transmissions = self._sender.transmissions, []
        if transmissions or now >= self._next_save_time:
            self._save_session(now)
        self._apply_lease(now)
        return transmissions

    def save_state(self, now: float) -> None:
        """Call it before an exit. It saves the byte meter's age, and a stop that the store has refused."""
        self._save_session(now)
        self.poll(now, is_online=False)

    def take_gradient_request(self) -> GradientRequest | None:
        request, self._gradient_request = self._gradient_request, None
        return request

    def submit(self, request: GradientRequest, gradients: dict[int, bytes]) -> Submission:
        """Queue the encoded gradient of each block. It is saved before `poll` first sends it."""
        return self._submitter.add_gradient(request, gradients)

    def receive(self, datagram: bytes, now: float) -> None:
        """Take any datagram. What is not an authentic reply to a request in flight is only metered."""
        received = self._channel.open_reply(datagram, now)
        if received is None:
            return
        sent, reply = received
        self._record_permission(sent, reply, now)
        try:
            self._listener.record_reply(self.identity.name, sent.request, reply, now)
        finally:
            self._handle_reply(sent, reply, now)

    def handle_undelivered(self, datagram: bytes, now: float) -> None:
        """Take a request that the network could not deliver, and retry it without waiting for its timeout."""
        if sent := self._channel.expire_undelivered(datagram, now):
            self._retry_request(sent, now)

    def _record_permission(self, sent: SentRequest, reply: Reply | Refusal, now: float) -> None:
        """Save and apply a stop or a rollback. A renewal takes effect only in `_apply_lease`."""
        is_stop = self._lease.record_reply(sent.request, reply, sent.sent_time, now)
        is_new_rollback = (
            isinstance(reply, Reply)
            and reply.is_rolled_back
            and self._sync.record_rollback(sent.request, reply.part)
        )
        if not (is_stop or is_new_rollback):
            return
        if self._persistence is not None:
            if is_new_rollback:
                self._persistence.mark_policy_outdated()
            self._persistence.save_lease(now)
        self._expiry_time = -math.inf
        if self._sync.may_act:
            self._sync.set_permission(False)

    def _handle_reply(self, sent: SentRequest, reply: Reply | Refusal, now: float) -> None:
        if sent.is_hedge and sent.request.fetch is not None:
            self._follow_hedge(sent, reply, now)
        if isinstance(reply, Refusal):
            self._apply_lease(now)
            if sent.is_hedge:
                return
            if not is_report_refused(sent.request, reply):
                self.refusal_reason = reply.reason
            self._retry_request(sent, now)
            return
        self.refusal_reason = None
        self._planner.set_schedule(reply.schedule, sent.sent_time, now)
        if self._persistence is not None:
            self._persistence.record_schedule(reply.schedule, now - sent.sent_time, now)
        self._submitter.resume_deferred_slot()
        if sent.request.recovers_sequence:
            self._outbox.recover_sequence(reply.highest_sequence)
        self._update_policy(sent, reply, now)
        self._handle_outcomes(sent, reply, now)
        if sent.request.fetch is not None and reply.part is None and not reply.outcomes:
            # Only a revoked device gets this reply, which it gets instead of a refusal after a rollback.
            self.refusal_reason = RefusalReason.REVOKED
            self._channel.link.suspend_until(now + HOUR_SECONDS)

    def _apply_lease(self, now: float) -> None:
        if self._persistence is not None:
            self._persistence.save_lease(now)
        self._expiry_time = -math.inf if self._sync.awaits_valid_policy else self._lease.expiry_time
        if (may_act := now < self._expiry_time) != self._sync.may_act:
            self._sync.set_permission(may_act)
        if may_act != self._announced_permission:
            self._announced_permission = may_act
            self._listener.record_permission(self.identity.name, may_act, now)

    def _follow_hedge(self, hedge: SentRequest, reply: Reply | Refusal, now: float) -> None:
        """Move to the replica of a hedged fetch, if it answers first and can serve."""
        needs_cookie = isinstance(reply, Refusal) and reply.reason == RefusalReason.ADDRESS_UNVALIDATED
        if needs_cookie or isinstance(reply, Reply):
            original = self._channel.expire_hedged_fetch(hedge, now)
            if original and needs_cookie:
                self._retry_request(original, now)

    def _retry_request(self, sent: SentRequest, now: float) -> None:
        if sent.request.fetch is not None:
            self._fetcher.handle_refusal(sent, now)
        if sent.request.submission is not None:
            self._submitter.handle_refusal(sent, now)

    def _handle_outcomes(self, sent: SentRequest, reply: Reply, now: float) -> None:
        unresolved_count = self.unresolved_count
        for outcome in reply.outcomes:
            item = self._outbox.items.get(outcome.sequence)
            if item is not None and outcome.code.is_terminal:
                self._listener.record_outcome(self.identity.name, item.submission, outcome, now)
                if self._has_pending_outcomes():
                    self._outbox.unreported_submissions.append(item.submission)
                del self._outbox.items[outcome.sequence]
                self._outbox.needs_recovery |= outcome.code == OutcomeCode.CONFLICT
            elif item is not None:
                self._submitter.handle_interim_outcome(item, outcome, sent, now)
        if self.unresolved_count < unresolved_count:
            self._save_session(now)

    def _update_policy(self, sent: SentRequest, reply: Reply, now: float) -> None:
        previous_version = self.policy.version if self.policy else -1
        self._sync.record_settings(reply)
        if sent.request.fetch is not None:
            self._fetcher.handle_reply(sent, reply, now)
        if reply.part is not None and self._sync.needs_settings:
            self._fetcher.schedule_refetch(now)
        if reports_unbounded_rollback(sent.request, reply):
            self._fetcher.schedule_refetch(now + _RENEWAL_DELAY_SECONDS)
        self._sync.uninstall_invalid_policy()
        if self._persistence is not None:
            self._persistence.save_policies(now)
        self._apply_lease(now)
        if self.policy is not None and self.policy.version > previous_version:
            self._listener.record_policy(self.identity.name, self.policy, now)

    def _save_session(self, now: float) -> None:
        if self._persistence is not None:
            self._persistence.save_session(now)
            self._save_time = now
