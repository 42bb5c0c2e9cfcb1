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

from fleetgrad.agent.addresses import shorten_unconfirmed_list
from fleetgrad.agent.channel import (
    UDP_IPV4_OVERHEAD,
    Channel,
    Overhead,
    SentRequest,
    Transmission,
    is_refused_poll,
)
from fleetgrad.agent.fetcher import Fetcher
from fleetgrad.agent.identity import Identity, ReplicaAddress
from fleetgrad.agent.key_follower import KeyFollower
from fleetgrad.agent.lease import Lease, reports_unbounded_rollback
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.meter import HOUR_SECONDS
from fleetgrad.agent.observation_scaling import ObservationScaling
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.persistence import Persistence
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.poller import Poller
from fleetgrad.agent.sender import Sender
from fleetgrad.agent.stable_sync import StableFetch, StableSync
from fleetgrad.agent.store import StateStore
from fleetgrad.agent.submitter import GradientRequest, Submitter
from fleetgrad.agent.unsaved_allowance import UnsavedAllowance
from fleetgrad.agent.update_chain import UpdateChain
from fleetgrad.errors import InputError
from fleetgrad.protocol.certificates import CERTIFICATE_MESSAGE_SIZE, CERTIFICATE_TYPE, read_certificate_data
from fleetgrad.protocol.messages import (
    AnyReply,
    DeviceActivity,
    DeviceFault,
    OutcomeCode,
    PollReply,
    Refusal,
    RefusalReason,
    Reply,
    Schedule,
    Submission,
    are_sections_refused,
)

__all__ = ["DEFAULT_BYTE_BUDGET", "Agent", "GradientRequest"]

DEFAULT_BYTE_BUDGET = 300_000
_MIN_BYTE_BUDGET = 5000
_MIN_OVER_BUDGET_SAVE_SECONDS, _MAX_OVER_BUDGET_SAVE_SECONDS = 5.0, 300.0
_MAX_PREPAID_POLL_COUNT, _MAX_PREPAID_SHARE = 3, 0.01
_MAX_CERTIFICATE_SHARE = 0.1
_PREPAID_UPTIME_SECONDS = 600.0
"""A restart counts prepaid polls as sent, so a process that has just started prepays none."""
_RENEWAL_DELAY_SECONDS = 0.001
"""Only a fetch that is sent strictly after a stop renews the lease."""


class Agent:
    def __init__(
        self,
        identity: Identity,
        now: float,
        *,
        store: StateStore | None = None,
        boot_store: StateStore | None = None,
        boot_time: float | None = None,
        listener: AgentListener | None = None,
        byte_budget: int = DEFAULT_BYTE_BUDGET,
        overhead: Overhead = UDP_IPV4_OVERHEAD,
        compute_seconds: float = 1.0,
        rng: random.Random | None = None,
        lease_seconds: float = math.inf,
        get_unix_time: Callable[[], float] = time.time,
        has_pending_outcomes: Callable[[], bool] = lambda: False,
        follows_addresses: bool = False,
    ) -> None:
        """`byte_budget` is for any hour; `compute_seconds` passes from a gradient request to `submit`.

        `lease_seconds` limits the lease that a reply states.
        `boot_store` keeps the lease across restarts. It must be empty whenever the clock of `now` restarts.
        `boot_time` is when it was last emptied. If `store` fails, the time since then allows some traffic.
        `get_unix_time` only ages the byte meter by the time for which the agent did not run.
        `has_pending_outcomes` is true while an asynchronous `listener` has not completed a `record_outcome`.
        With `follows_addresses`, a `replica_index` refers to `replicas`, and not to `identity.replicas`.
        """
        self._rng = rng = rng or random.Random()
        self.identity = identity
        """As provisioned. See `key_generation`."""
        self.refusal_reason: RefusalReason | None = None
        """Why the last request was refused, or None if it was served."""
        self._listener = listener or AgentListener()
        self._has_pending_outcomes = has_pending_outcomes
        self._follows_addresses = follows_addresses
        self._store, self._boot_store, self._get_unix_time = store, boot_store, get_unix_time
        self._compute_seconds, self._max_lease_seconds = compute_seconds, lease_seconds
        self._byte_budget, self._reported_bytes = byte_budget, 0
        self._start_time, self._save_time = now, -math.inf
        self._expiry_time = -math.inf
        """Follows the lease once a change is saved, so that no restart undoes a stop that was visible."""
        self._announced_permission = False
        certificate_bytes = 2 * (CERTIFICATE_MESSAGE_SIZE + overhead.per_datagram) + overhead.per_exchange
        min_seconds = HOUR_SECONDS * certificate_bytes / (_MAX_CERTIFICATE_SHARE * max(byte_budget, 1))
        stores = [each for each in (store, boot_store) if each is not None]
        self._keys = KeyFollower(identity, stores, min_seconds, rng, now)
        channel = Channel(self._keys.identity, overhead, rng)
        boot_time = now if boot_time is None else boot_time
        self._allowance = UnsavedAllowance(
            channel.meter, byte_budget, channel.get_max_fetch_bytes(1), boot_store, boot_time
        )
        self._create_components(channel)
        if byte_budget < (min_byte_budget := max(_MIN_BYTE_BUDGET, self._sender.min_byte_budget)):
            raise InputError(f"byte_budget={byte_budget} is below the minimum of {min_byte_budget}")
        affordable_count = int(_MAX_PREPAID_SHARE * byte_budget / channel.max_poll_bytes)
        self._max_prepaid_poll_count = min(affordable_count, _MAX_PREPAID_POLL_COUNT)
        if self._persistence is not None:
            self._persistence.restore_state(now)
        if not follows_addresses:
            channel.set_address_list(b"")
        self._sync.set_permission(False)
        self._listener.record_start(identity.name, now)

    def _create_components(self, channel: Channel) -> None:
        """Create everything that a reply can change, so that a new server key can discard all of it."""
        identity, byte_budget, allowance = self._keys.identity, self._byte_budget, self._allowance
        self._channel = channel
        self._planner = planner = SlotPlanner(channel.link, self._compute_seconds, self._rng)
        scaling = ObservationScaling(identity.observation_offset, identity.observation_scale)
        self._sync = sync = PolicySync(identity.spec, identity.server_public_key, scaling)
        self._outbox = outbox = Outbox()
        self._lease = lease = Lease(self._max_lease_seconds)
        self._poller = poller = Poller(channel, lease, sync, byte_budget, self._rng)
        self._sender = sender = Sender(
            self._keys, channel, sync, outbox, poller, self._listener, byte_budget, allowance
        )
        chain = UpdateChain(sync)
        self._fetcher = Fetcher(sync, chain, planner, channel, sender)
        self._stable = stable = StableSync(sync, planner, channel.link, sender)
        sender.get_held_version = lambda: stable.state.held_version
        poller.select_policy = stable.select_policy
        self._submitter = Submitter(outbox, sync, planner, channel.link, sender)
        self._gradient_request: GradientRequest | None = None
        self._persistence = None
        if self._store is not None:
            self._persistence = Persistence(
                self._store,
                self._boot_store,
                identity,
                channel,
                outbox,
                sync,
                stable,
                chain,
                lease,
                allowance,
                self._get_unix_time,
            )

    def _follow_new_key(self, now: float) -> None:
        """Start again as a new device. Only the byte meter stays, and what cannot mislead: see the calls."""
        if self._persistence is not None:
            self._persistence.delete_lease()
        self._expiry_time = -math.inf
        self._keys.save_certificate()
        channel, sender, verified, stable = self._channel, self._sender, self._sync.verified, self._stable
        channel.abandon_requests()
        self._create_components(Channel(self._keys.identity, channel.overhead, self._rng, channel.meter))
        self._channel.set_address_list(shorten_unconfirmed_list(channel.addresses.address_list))
        self._sync.keep_base(verified)
        self._stable.earlier_base = stable.state.held or stable.earlier_base
        self._sender.fault, self._sender.activity, self.refusal_reason = sender.fault, sender.activity, None
        if self._persistence is not None:
            self._persistence.delete_lease()  # if the deletion above failed, this one stays pending
        self._save_session(now)
        self._commit_policy_state(now)

    @property
    def key_generation(self) -> int:
        """Of the newest server key that the root has signed, or else of the provisioned one."""
        return self._keys.identity.key_generation

    @property
    def policy(self) -> Policy | None:
        """The policy to act on as of the last `poll` or `receive`, or None if there is no valid one."""
        return self._stable.select_policy()

    def get_policy(self, now: float) -> Policy | None:
        """Return `policy` with its permission at `now`, even if a poll is overdue. Any thread may call it."""
        policy = self._stable.select_policy()
        return (
            replace(policy, may_act=False)
            if policy and policy.may_act and now >= self._expiry_time
            else policy
        )

    @property
    def replicas(self) -> tuple[ReplicaAddress, ...]:
        """It can change in `receive`, after the cluster has added or removed a replica."""
        return self._channel.addresses.list_certificate_replicas()

    def set_overhead(self, overhead: Overhead) -> None:
        """New `replicas` may need another IP version."""
        self._channel.set_overhead(overhead)

    @property
    def unresolved_count(self) -> int:
        return len(self._outbox.items)

    @property
    def next_poll_time(self) -> float:
        """It may be in the past."""
        send_time = min(
            self._fetcher.next_send_time, self._submitter.next_send_time, self._stable.next_send_time
        )
        send_time = max(send_time, self._channel.link.resume_time)
        send_time = min(send_time, self._submitter.next_repeat_time, self._poller.next_send_time)
        send_time = min(send_time, self._keys.next_send_time, self._poller.next_retired_poll_time)
        lease_time = self._expiry_time if self._sync.may_act else math.inf
        if self._persistence is not None:
            lease_time = min(lease_time, self._persistence.retry_time, self._next_save_time)
        return min(send_time, lease_time, self._submitter.next_gradient_time, self._channel.next_timeout_time)

    @property
    def _next_save_time(self) -> float:
        if self._persistence is None or not self._sender.is_over_budget:
            return math.inf
        # Without a wall clock the meter ages only through saves, so short sessions would keep it full.
        interval_seconds = max((self._save_time - self._start_time) / 2, _MIN_OVER_BUDGET_SAVE_SECONDS)
        return self._save_time + min(interval_seconds, _MAX_OVER_BUDGET_SAVE_SECONDS)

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
        """Tell the cluster, with every later fetch and poll, what chose this device's last action."""
        self._sender.activity = activity

    def poll(self, now: float, is_online: bool = True) -> list[Transmission]:
        """Do what is due. The state is saved before the transmissions are returned.

        After a restart, a lease in `boot_store` resumes with the first call. Without `is_online`,
        requests stay due, so that the agent resumes at once and not after the backoff of an outage.
        """
        if self._sync.may_act and now >= self._expiry_time:
            self._apply_lease(now)  # the listener learns of an expiry before any other work
        if self._outbox.unreported_submissions and not self._has_pending_outcomes():
            self._outbox.unreported_submissions.clear()
            self._save_session(now)
        # The first save shows whether the store works, which determines the first fetch's budget.
        if now >= self._next_save_time or self._save_time == -math.inf:
            self._save_session(now)
        if not is_online:
            self._apply_lease(now)
            return []
        if self._poller.is_overdue(now) and not self._sender.is_blocked:
            self._listener.record_resumption(self.identity.name, now)
        self._channel.expire_requests(now)
        self._planner.skip_missed_slots(now)
        if request := self._submitter.request_due_gradient(now):
            self._gradient_request = request
        if now >= self._channel.link.resume_time:
            self._submitter.send_due_submissions(now)
            self._fetcher.send_due_requests(now)
            self._stable.send_due_request(now)
        self._submitter.repeat_due_submission(now)
        if now >= self._keys.next_send_time:
            self._sender.send_certificate_request(now)
        if now >= self._poller.next_retired_poll_time:
            self._sender.send_retired_poll(now)
        needs_save = bool(self._sender.transmissions)
        if now >= self._poller.next_send_time:
            if self._sender.send_poll(now):
                self._channel.prepaid_poll_count -= 1
                needs_save |= self._channel.prepaid_poll_count < 0
            elif self._poller.has_lease(now) and self._poller.is_stop_deadline_missed(now):
                self._end_lease()
        transmissions, self._sender.transmissions = self._sender.transmissions, []
        if needs_save or now >= self._next_save_time:
            self._save_session(now)
        self._apply_lease(now)
        self._report_traffic(now)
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
        has_old_key = request.policy.server_public_key not in (b"", self._sync.server_public_key)
        if has_old_key or self._planner.schedule is None:  # only a new server key discards the schedule
            return Submission(
                0, request.policy.version, gradients
            )  # its base may be forged, so it is not sent
        return self._submitter.add_gradient(request, gradients)

    def receive(self, datagram: bytes, now: float) -> None:
        """Take any datagram. All but a new certificate or a reply to a request in flight is only metered."""
        received = self._channel.open_reply(datagram, now)
        if received is None:
            if datagram.startswith(CERTIFICATE_TYPE) and self._keys.accept_certificate(
                read_certificate_data(datagram)
            ):
                self._follow_new_key(now)
            return
        sent, reply = received
        self._keys.record_reply()
        if sent.is_for_retired_address:
            self._reinstate_addresses(sent, now)
        self._record_permission(sent, reply, now)
        # With this delay, the fetch that follows a rollback carries the acknowledgement.
        self._poller.record_reply(sent, reply, now + _RENEWAL_DELAY_SECONDS)
        try:
            if isinstance(reply, PollReply):
                self._listener.record_poll_reply(self.identity.name, sent.request, reply, now)
            else:
                self._listener.record_reply(self.identity.name, sent.request, reply, now)
        finally:
            self._handle_reply(sent, reply, now)
        self._report_traffic(now)
        if self._follows_addresses and not isinstance(reply, Refusal):
            self._update_addresses(sent, reply, now)

    def _reinstate_addresses(self, sent: SentRequest, now: float) -> None:
        """A retired address has answered. Use all provisioned ones again, until the cluster lists others."""
        channel = self._channel
        channel.set_address_list(channel.addresses.encode_active_entries())
        channel.link.record_success(sent.replica_index % channel.link.replica_count, now)
        self._save_session(now)

    def _update_addresses(self, sent: SentRequest, reply: Reply | PollReply, now: float) -> None:
        addresses = self._channel.addresses
        if isinstance(reply, PollReply) and reply.address_list:
            self._channel.set_address_list(reply.address_list)
            self._save_session(now)
        addresses.record_summary(reply.address_summary)
        if addresses.missing_size and not (
            sent.request.requests_addresses or self._channel.awaits_addresses(now)
        ):
            self._poller.request_poll(now)

    def handle_undelivered(self, datagram: bytes, now: float) -> None:
        """Take a request that the network could not deliver, and retry it without waiting for its timeout."""
        if sent := self._channel.expire_undelivered(datagram, now):
            self._retry_request(sent, now)

    def _record_permission(self, sent: SentRequest, reply: AnyReply, now: float) -> None:
        """Save and apply a stop or a rollback. A renewal takes effect only in `_apply_lease`."""
        if not isinstance(reply, Refusal):
            self._stable.record_reply(sent, reply)
        is_stop = self._lease.record_reply(sent.request, reply, sent.sent_time, now)
        is_new_rollback = (
            not isinstance(reply, Refusal)
            and reply.is_rolled_back
            and self._sync.record_rollback(sent.request, reply.part if isinstance(reply, Reply) else None)
        )
        if not (is_stop or is_new_rollback):
            return
        if self._persistence is not None:
            self._persistence.delete_lease()
        self._expiry_time = -math.inf
        if self._sync.may_act:
            self._sync.set_permission(False)
        self._stable.record_permission(False)
        self._save_lease(now)

    def _end_lease(self) -> None:
        """No stop could reach the device. The next reply can renew the lease."""
        self._lease.expiry_time = -math.inf
        if self._persistence is not None:
            self._persistence.delete_lease()

    def _save_lease(self, now: float) -> None:
        if self._persistence is not None:
            self._persistence.save_lease(now)
            self._sender.is_blocked = self._persistence.may_restart_undo_stop

    def _handle_poll_reply(self, reply: PollReply, now: float) -> None:
        self.refusal_reason = None
        if reply.is_rolled_back:
            self._fetcher.request_refetch(now + _RENEWAL_DELAY_SECONDS)
        self._commit_policy_state(now)

    def _handle_reply(self, sent: SentRequest, reply: AnyReply, now: float) -> None:
        if isinstance(reply, PollReply):
            self._handle_poll_reply(reply, now)
            return
        if sent.is_hedge and sent.request.fetch is not None:
            self._follow_hedge(sent, reply, now)
        if isinstance(reply, Refusal):
            self._apply_lease(now)
            if sent.is_hedge and not is_refused_poll(sent.request, reply):
                return
            if not are_sections_refused(sent.request, reply):
                self.refusal_reason = reply.reason
            self._retry_request(sent, now)
            return
        self.refusal_reason = None
        self._record_schedule(sent, reply.schedule, now)
        if sent.request.recovers_sequence:
            self._outbox.recover_sequence(reply.highest_sequence)
        self._update_policy(sent, reply, now)
        self._handle_outcomes(sent, reply, now)
        if self._lease.is_revoked and reply.part is None and not reply.outcomes:
            # After a rollback, a revoked device gets this reply instead of a refusal.
            self.refusal_reason = RefusalReason.REVOKED
            self._channel.link.suspend_until(now + HOUR_SECONDS)

    def _record_schedule(self, sent: SentRequest, schedule: Schedule, now: float) -> None:
        self._planner.set_schedule(schedule, sent.sent_time, now)
        if self._channel.meter.aged_meter is not None and self._sender.is_over_budget:
            self._fetcher.schedule_refetch(now)
        if self._persistence is not None:
            self._persistence.record_schedule(schedule, now - sent.sent_time, now)
        self._submitter.resume_deferred_slot()

    def _apply_lease(self, now: float) -> None:
        expiry_time = -math.inf if self._sync.awaits_valid_policy else self._lease.expiry_time
        self._stable.record_permission(now < expiry_time)
        self._save_lease(now)
        self._expiry_time = expiry_time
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
        if isinstance(sent.request.fetch, StableFetch):
            self._stable.handle_refusal(sent, now)
        elif sent.request.fetch is not None:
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
        previous_version, stable_policy = self._sync.installed.version if self._sync.installed else -1, None
        self._sync.record_settings(reply)
        if isinstance(sent.request.fetch, StableFetch):
            stable_policy = reply.part and sent.base and self._stable.add_part(reply.part, sent.base, now)
        elif sent.request.fetch is not None:
            self._fetcher.handle_reply(sent, reply, now)
        if reply.part is not None and self._sync.needs_settings:
            self._fetcher.schedule_refetch(now)
        if reports_unbounded_rollback(sent.request, reply):
            self._fetcher.schedule_refetch(now + _RENEWAL_DELAY_SECONDS)
        self._commit_policy_state(now)
        if (policy := self._sync.installed) is not None and policy.version > previous_version:
            self._listener.record_policy(self.identity.name, policy, now)
        if stable_policy:
            self._listener.record_stable_policy(self.identity.name, stable_policy, now)

    def _commit_policy_state(self, now: float) -> None:
        """Apply and save `min_valid_version` before a new lease."""
        self._sync.uninstall_invalid_policy()
        if self._persistence is not None:
            self._persistence.save_policies()
        self._apply_lease(now)

    def _report_traffic(self, now: float) -> None:
        if byte_count := self._channel.meter.process_bytes - self._reported_bytes:
            self._reported_bytes += byte_count
            self._listener.record_traffic(self.identity.name, byte_count, self._byte_budget, now)

    def _save_session(self, now: float) -> None:
        self._keys.save_certificate()
        if self._persistence is not None:
            may_prepay = now >= self._start_time + _PREPAID_UPTIME_SECONDS
            self._channel.prepaid_poll_count = self._max_prepaid_poll_count * may_prepay
            self._persistence.save_session(now)
            self._save_time = now
