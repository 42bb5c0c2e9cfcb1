"""When to poll for the permission, and at which replica. A poll also acknowledges the last stop.

Invariant: an online agent starts a pass within `interval_seconds` of sending its last served request. A pass
tries one replica after another until one serves it, whatever the backoff of fetches and submissions.
An agent whose byte budget forbids that ends its lease.
While no replica answers, further polls visit the provisioned addresses that the cluster has retired, because
it may have been restored there. See journal/decisions/permission-poll.md.
"""

import math
import random
from collections.abc import Callable

from fleetgrad.agent.channel import PERMANENT_REASONS, Channel, SentRequest
from fleetgrad.agent.lease import Lease
from fleetgrad.agent.meter import HOUR_SECONDS
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.protocol.messages import AnyReply, Refusal, RefusalReason, Request, are_sections_refused

_STOP_SECONDS = 300.0
"""A stop must reach 95% of the devices within this time, and 99% within this plus their round trip."""
_MAX_INTERVAL_SECONDS = 200.0
"""It leaves 100 s for the retries."""
_MIN_INTERVAL_SECONDS = 100.0
"""On a link so slow that the next poll is the only retry."""
_MIN_PASS_LENGTH = 3
_MAX_JITTER = 0.1
_MAX_LATENESS_SECONDS = 30.0
_MAX_BUDGET_SHARE = 0.25


class Poller:
    def __init__(
        self, channel: Channel, lease: Lease, sync: PolicySync, byte_budget: int, rng: random.Random
    ) -> None:
        self.stop_token = b""
        self.select_policy: Callable[[], Policy | None] = lambda: None
        """Returns the policy that a lease permits, which may be a stable one."""
        self._meter = channel.meter
        self._addresses = channel.addresses
        self._lease = lease
        self._sync = sync
        self._link = link = channel.link
        self._interval_factor = 1 - rng.uniform(0, _MAX_JITTER)
        self._affordable_seconds = (
            HOUR_SECONDS * channel.poll_exchange_bytes / (_MAX_BUDGET_SHARE * max(byte_budget, 1))
        )
        self._replica_index = link.replica_index
        """Of the last poll, or of a later request that was served."""
        self._last_replica_index = -1
        """Of the last request of any kind."""
        self._pass_time = self._attempt_time = self._resume_time = -math.inf
        self._request_time = -math.inf
        """Of this process's last request of any kind."""
        self._attempt_count = 0
        """The unanswered requests of the pass."""
        self._urgent_time = math.inf
        """From when a pass must start, regardless of the interval."""
        self._is_token_pending = False
        self._extra_poll_time = math.inf
        self._retired_poll_time = math.inf
        """Infinite unless a request is unanswered."""
        self._retired_poll_count = self._replica_index

    @property
    def interval_seconds(self) -> float:
        round_trip_seconds = self._link.round_trip_seconds or 0.0
        seconds = max(_MAX_INTERVAL_SECONDS - round_trip_seconds, _MIN_INTERVAL_SECONDS)
        if (
            self._link.is_very_slow
        ):  # no reply arrives within `_STOP_SECONDS`, so only the later limit applies
            seconds = min((_STOP_SECONDS + round_trip_seconds / 2) / _MIN_PASS_LENGTH, _STOP_SECONDS)
        return max(seconds * self._interval_factor, self._affordable_seconds)

    @property
    def next_send_time(self) -> float:
        """A device that cannot act until a download ends leaves a small budget to that download."""
        lacks_policy = self._sync.awaits_valid_policy or not (self._sync.installed or self.select_policy())
        is_budget_small = self._affordable_seconds > _MIN_INTERVAL_SECONDS / 2
        yields_budget = lacks_policy and is_budget_small and self._meter.aged_meter is None
        if (self._lease.is_revoked or yields_budget) and not self._is_token_pending:
            return math.inf
        send_time = self._pass_time + self.interval_seconds
        if 0 < self._attempt_count < max(self._link.replica_count, _MIN_PASS_LENGTH):
            send_time = min(send_time, self._attempt_time + self._link.timeout_seconds)
        return max(min(send_time, self._urgent_time, self._extra_poll_time), self._resume_time)

    @property
    def next_retired_poll_time(self) -> float:
        if self._lease.is_revoked or not self._addresses.list_retired_indexes():
            return math.inf
        return self._retired_poll_time

    def take_retired_index(self, now: float) -> int:
        """Return the address for the poll that is due. Each gets one per interval, if the budget allows."""
        indexes = self._addresses.list_retired_indexes()
        self._retired_poll_time = now + max(self.interval_seconds / len(indexes), self._affordable_seconds)
        self._retired_poll_count += 1
        return indexes[self._retired_poll_count % len(indexes)]

    def is_overdue(self, now: float) -> bool:
        """Return True at the start, and if the agent was offline or suspended when a poll was due."""
        return now > self.next_send_time + _MAX_LATENESS_SECONDS

    def has_lease(self, now: float) -> bool:
        return now < self._lease.expiry_time

    def is_stop_deadline_missed(self, now: float) -> bool:
        """Return True if the agent has sent nothing for so long that it could have missed a stop."""
        return now > self._request_time + self.interval_seconds + _STOP_SECONDS - _MAX_INTERVAL_SECONDS

    def choose_replica_index(self) -> int:
        is_failed = self._attempt_count and self._urgent_time == math.inf
        index = (
            self._replica_index % self._link.replica_count
        )  # It may be from before a change of the addresses.
        return self._link.get_next_replica_index(index) if is_failed else index

    def request_poll(self, time: float) -> None:
        self._extra_poll_time = time

    def postpone_poll(self, time: float) -> None:
        self._resume_time = time

    def record_request(self, request: Request, replica_index: int, now: float) -> None:
        """The reply to any request can be a stop, so a fetch or a submission may replace a poll."""
        if replica_index >= self._link.replica_count:
            return
        self._request_time = now
        if self._retired_poll_time == math.inf:
            self._retired_poll_time = now + self._link.replica_count * self._link.timeout_seconds
        is_poll = request.fetch is None and request.submission is None
        is_urgent = now >= self._urgent_time and request.report is not None
        # On a slow link a reply comes too late to postpone the next poll, so its request does.
        is_substitute = (
            self._link.timeout_seconds >= self.interval_seconds and replica_index != self._last_replica_index
        )
        if is_urgent or is_substitute or (is_poll and now >= self._pass_time + self.interval_seconds):
            self._pass_time, self._attempt_count = now, 0
        elif self._pass_time == -math.inf:
            self._pass_time = now
        if is_urgent:
            self._urgent_time = math.inf
        if is_poll or is_urgent or is_substitute:
            self._attempt_time, self._attempt_count = now, self._attempt_count + 1
        if is_poll:
            self._replica_index, self._extra_poll_time = replica_index, math.inf
        self._last_replica_index = replica_index
        self._is_token_pending &= request.has_sections  # release 0.7.0 accepts no token

    def record_reply(self, sent: SentRequest, reply: AnyReply, min_send_time: float) -> None:
        """Call it only after the stop in `reply` has been applied."""
        request, reason = sent.request, reply.reason if isinstance(reply, Refusal) else None
        self._retired_poll_time = math.inf
        if reason in (None, RefusalReason.REVOKED):
            self._resume_time = -math.inf
            self._is_token_pending &= request.stop_token != self.stop_token
            if sent.sent_time >= self._pass_time and not self._is_token_pending:
                self._pass_time, self._attempt_count = sent.sent_time, 0
                self._replica_index = sent.replica_index
        elif isinstance(reply, Refusal) and are_sections_refused(request, reply):
            if request.is_poll:
                self._urgent_time = min_send_time
        elif reason in PERMANENT_REASONS:
            self._resume_time = min_send_time + HOUR_SECONDS
        is_new_token = reply.stop_token != self.stop_token or not self._is_token_pending
        if reply.stop_token not in (b"", request.stop_token) and is_new_token:
            self.stop_token, self._is_token_pending = reply.stop_token, True
            self._urgent_time, self._replica_index = min_send_time, sent.replica_index
