"""Completing requests, and sharing the byte budget between them."""

import math
import re
from collections.abc import Callable

from fleetgrad import __version__
from fleetgrad.agent.channel import Channel, Transmission
from fleetgrad.agent.key_follower import KeyFollower
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.meter import HOUR_SECONDS
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.poller import Poller
from fleetgrad.agent.unsaved_allowance import MIN_FETCH_COUNT, UnsavedAllowance
from fleetgrad.protocol.codec import QUERY_SIZE
from fleetgrad.protocol.messages import (
    MAX_GRADIENT_BYTES_PER_SUBMISSION,
    MAX_PARTS_PER_REQUEST,
    DeviceActivity,
    DeviceFault,
    DeviceReport,
    Fetch,
    Request,
    Submission,
)

BUDGET_RETRY_SECONDS = 60.0
RELEASE = tuple(map(int, re.findall(r"\d+", __version__)[:3]))

# How much of the budget each kind of request may fill.
_POLL_SHARE = 1.0
_SUBMISSION_SHARE = 0.97
_FETCH_SHARE = 0.95
_PACING_SHARE = 0.85
_REPEATED_FETCH_SHARE = 0.6
_HEDGE_PACING_SHARE = 0.15
_FETCH_COPY_PACING_SHARE = 0.1
_PACING_SECONDS = 900.0
_HOURLY_FETCH_SHARE = 0.3
"""Of the budget, which the submissions between two fetches leave unused, so that the second one fits."""
_RESERVABLE_SHARE = 0.2
"""Of the spare bytes, for the replies to one fetch: a lost request holds its reservation for 25 minutes."""
_PIPELINED_RESERVABLE_SHARE = 0.1
"""The same on a slow link, whose many fetches in flight would otherwise leave no budget for hedges."""
_MAX_OVERDUE_SHARE = 0.25
"""Of the budget, for the reservations of lost fetches: after a restart they count as used for 85 minutes."""
_UNCONFIRMED_SHARE = 0.3
"""After a process without a reply. The rest is for the polls that can confirm that the meter has aged."""
_UNPACED_SPARE_SHARE = 0.5
"""While this much is spare, `_is_poll_premature` delays no poll."""
_POLL_RETRY_SECONDS = 10.0
_UNSAVED_RETRY_SECONDS = 2.0
_MIN_PART_COUNT = 2
"""An update across a block rotation has two parts, and on a slow link a second round trip makes it stale."""


class Sender:
    def __init__(
        self,
        keys: KeyFollower,
        channel: Channel,
        sync: PolicySync,
        outbox: Outbox,
        poller: Poller,
        listener: AgentListener,
        byte_budget: int,
        allowance: UnsavedAllowance,
    ) -> None:
        self.transmissions: list[Transmission] = []
        self.is_over_budget = False
        """Whether the last request, other than a hedge, was held back."""
        self.is_blocked = False
        """True while a restart could undo a stop, which any request would acknowledge."""
        self.get_held_version: Callable[[], int] = lambda: 0
        self.fault = DeviceFault.NONE
        self.activity = DeviceActivity.UNKNOWN
        self._keys, self._identity = keys, keys.identity
        self._root_fingerprint = keys.identity.root.fingerprint if keys.identity.root else b""
        self._channel = channel
        self._sync = sync
        self._outbox = outbox
        self._poller = poller
        self._listener = listener
        self._byte_budget = byte_budget
        self._allowance = allowance
        self._request_time = -math.inf
        self._submission_bytes = 0
        """Of the requests without a fetch since the last reply to one, and of their replies."""

    @property
    def pads_fetches(self) -> bool:
        return self._channel.pads_fetches

    @property
    def fetch_retry_seconds(self) -> float:
        """After a fetch that the budget forbids. The allowance of an unsaved meter grows continuously."""
        is_waiting = self._allowance.is_active and not (self._sync.may_act and self._sync.installed)
        return _UNSAVED_RETRY_SECONDS if is_waiting else BUDGET_RETRY_SECONDS

    @property
    def min_byte_budget(self) -> int:
        return math.ceil(self._channel.get_max_fetch_bytes(1) / _FETCH_SHARE)

    def _get_spare_bytes(self, budget_share: float, now: float) -> float:
        """Return what a request may commit. While the meter is unsaved, the others leave room for a poll."""
        is_poll, meter = budget_share == _POLL_SHARE, self._channel.meter
        if meter.follows_unanswered_process and not is_poll:
            budget_share = min(budget_share, _UNCONFIRMED_SHARE)
        elif meter.follows_unanswered_process and self._is_poll_premature(now):
            return 0
        allowance_bytes = self._allowance.get_spare_bytes(now)
        if self._allowance.is_active and not is_poll:
            poll_seconds = min(max(self._poller.next_send_time - now, 0), self._poller.interval_seconds)
            refill_bytes = self._allowance.compute_refill_bytes(poll_seconds)
            allowance_bytes -= max(self._channel.max_poll_bytes - refill_bytes, 0)
        return min(budget_share * self._byte_budget - meter.get_committed_bytes(now), allowance_bytes)

    def _is_poll_premature(self, now: float) -> bool:
        """Return True if polls at this rate would use up the spare bytes before the meter releases any.

        Without a reply, only uptime ages the meter, so a full one would silence hundreds of short sessions.
        """
        meter = self._channel.meter
        spare_bytes = self._byte_budget - meter.get_committed_bytes(now)
        if self._poller.has_lease(now) or spare_bytes >= _UNPACED_SPARE_SHARE * self._byte_budget:
            return False
        request_time = max(self._request_time, meter.get_last_reservation_time() - MAX_ROUND_TRIP_SECONDS)
        affordable_bytes = spare_bytes * (now - request_time) / (HOUR_SECONDS + MAX_ROUND_TRIP_SECONDS)
        return affordable_bytes < self._channel.max_poll_bytes

    def count_affordable_padded_fetches(self, now: float) -> int:
        return int(self._get_spare_bytes(_PACING_SHARE, now) / self._channel.padded_exchange_bytes)

    def choose_part_count(self, now: float) -> int:
        """Return how many parts one fetch may ask for."""
        if self._channel.pads_fetches:
            return 1
        spare_bytes = self._get_spare_bytes(_FETCH_SHARE, now)
        fetch_count = MIN_FETCH_COUNT if self._allowance.is_active else 1
        if spare_bytes < fetch_count * self._channel.get_max_fetch_bytes(2):
            return 1
        spare_part_count = (
            spare_bytes + (1 - _FETCH_SHARE) * self._byte_budget
        ) / self._channel.max_part_bytes
        is_lossy = self._channel.sum_overdue_bytes(now) > _MAX_OVERDUE_SHARE * self._byte_budget
        if self._channel.link.has_outage or is_lossy:
            return _MIN_PART_COUNT  # the reservations of lost requests would add up
        is_pipelined = self._channel.link.is_slow and self._sync.download is None
        share = _PIPELINED_RESERVABLE_SHARE if is_pipelined else _RESERVABLE_SHARE
        return min(max(int(share * spare_part_count), _MIN_PART_COUNT), MAX_PARTS_PER_REQUEST)

    def is_over_pace(self, now: float, budget_share: float = _PACING_SHARE) -> bool:
        """True if the recent rate would exhaust `budget_share` of the budget before the end of an hour."""
        max_bytes = budget_share * self._byte_budget * _PACING_SECONDS / HOUR_SECONDS
        return self._channel.sum_routine_bytes(_PACING_SECONDS, now) > max_bytes

    def may_copy_fetch(self, now: float) -> bool:
        return not self.is_over_pace(now, _FETCH_COPY_PACING_SHARE)

    def record_fetch_reply(self) -> None:
        self._submission_bytes = 0

    def send_poll(self, now: float) -> bool:
        request = Request(self._identity.spec.fingerprint, 0, is_poll=True)
        if not (is_sent := self._send_request(request, None, _POLL_SHARE, now, is_hedge=True)):
            self._poller.postpone_poll(now + _POLL_RETRY_SECONDS)
        return is_sent

    def send_retired_poll(self, now: float) -> None:
        request, index = (
            Request(self._identity.spec.fingerprint, 0, is_poll=True),
            self._poller.take_retired_index(now),
        )
        self._send_request(request, None, _FETCH_SHARE, now, is_hedge=True, replica_index=index)

    def send_certificate_request(self, now: float) -> None:
        """It acknowledges nothing, so neither a block nor a refusal's delay applies."""
        if self._get_spare_bytes(_POLL_SHARE, now) < self._channel.certificate_exchange_bytes:
            self._keys.postpone_request(now + _POLL_RETRY_SECONDS)
            return
        datagram, number = self._keys.create_request(now)
        self._channel.record_certificate_request(now)
        self._request_time = now
        self.transmissions.append(
            Transmission(self._channel.addresses.choose_certificate_index(number), datagram)
        )

    def send_submission(self, submission: Submission, now: float) -> bool:
        """Return False if the budget does not allow it."""
        request = Request(self._identity.spec.fingerprint, 0, submission=submission)
        return self._send_request(request, None, _SUBMISSION_SHARE, now)

    def hedge_submission(self, submission: Submission, now: float) -> None:
        """Send `submission` to the next replica too, while the agent uses little of its budget."""
        if self._channel.link.has_other_replica and not self.is_over_pace(now, _HEDGE_PACING_SHARE):
            self.repeat_submission(submission, now)

    def repeat_submission(self, submission: Submission, now: float) -> None:
        """Send a copy of `submission` whose loss counts as no failure."""
        request = Request(self._identity.spec.fingerprint, 0, submission=submission)
        self._send_request(request, None, _PACING_SHARE, now, is_hedge=True)

    def send_fetch(self, fetch: Fetch, base: Policy | None, now: float) -> bool:
        """Send `fetch` with the queries that are due. Return False if the budget does not allow it.

        A submission that is waiting to be sent replaces most of the padding.
        """
        queries, timeout_seconds = self._outbox.list_due_queries(now), self._channel.link.timeout_seconds
        request = Request(self._identity.spec.fingerprint, 0, fetch=fetch, queries=queries)
        if item := self.pads_fetches and self._outbox.find_unsent_item():
            request.submission = item.submission
            spare_bytes = MAX_GRADIENT_BYTES_PER_SUBMISSION - sum(
                map(len, item.submission.gradients.values())
            )
            request.queries = queries[: 1 + spare_bytes // QUERY_SIZE]
        is_sent = self._send_request(request, base, _FETCH_SHARE, now)
        if is_sent:
            self._outbox.postpone_queries(request.queries, now + timeout_seconds)
            if item:
                item.record_transmission(timeout_seconds, now)
        return is_sent

    def hedge_fetch(self, fetch: Fetch, base: Policy | None, now: float) -> None:
        """Send `fetch` to the next replica too, if it is still unanswered."""
        if self._channel.link.has_other_replica and self._channel.find_awaited_fetch(fetch):
            self.repeat_fetch(fetch, base, now)

    def repeat_fetch(self, fetch: Fetch, base: Policy | None, now: float) -> bool:
        """Send a copy of `fetch` whose loss counts as no failure. Return False if the budget forbids it."""
        request = Request(self._identity.spec.fingerprint, 0, fetch=fetch)
        return self._send_request(request, base, _REPEATED_FETCH_SHARE, now, is_hedge=True)

    def _displaces_fetch(self, exchange_bytes: int) -> bool:
        """Return True if a further submission could delay the hourly fetch. The first one is allowed."""
        fetch_bytes = max(self._channel.get_max_fetch_bytes(1), _HOURLY_FETCH_SHARE * self._byte_budget)
        max_bytes = _FETCH_SHARE * self._byte_budget - fetch_bytes
        return self._submission_bytes > max(max_bytes - exchange_bytes, 0)

    def _send_request(
        self,
        request: Request,
        base: Policy | None,
        budget_share: float,
        now: float,
        is_hedge: bool = False,
        replica_index: int | None = None,
    ) -> bool:
        if self.is_blocked:
            return False
        request.stop_token = self._poller.stop_token
        request.highest_version_seen = self._sync.highest_version_seen
        request.settings_digest, request.fault = self._sync.settings_digest, self.fault
        is_poll = request.is_poll
        if request.fetch is not None or is_poll:
            is_off = not self._sync.may_act and (is_poll or self.activity == DeviceActivity.UNKNOWN)
            request.held_version = self.get_held_version()
            request.report = DeviceReport(DeviceActivity.OFF if is_off else self.activity, RELEASE)
        if request.fetch is not None:
            request.root_fingerprint = self._root_fingerprint
        request.recovers_sequence = self._outbox.needs_recovery and not is_poll
        spare_bytes, submission_bytes = self._get_spare_bytes(budget_share, now), 0
        if request.fetch is None and not is_poll:
            submission_bytes = self._channel.max_submission_exchange_bytes
            if self._displaces_fetch(submission_bytes):
                spare_bytes = 0
        # An unsaved counter can be refused as `REPLAYED`, and the fetch must then fit a second time.
        self._channel.prefers_cookie = (
            self._allowance.is_active and self.count_affordable_padded_fetches(now) < 2
        )
        # Only an ordinary reply has the round, which confirms the downtime.
        request.is_poll &= self._channel.meter.aged_meter is None
        if is_poll and replica_index is None:
            replica_index = self._poller.choose_replica_index()
        # The limit on restored reservations only shortens a later wait, so it must not delay a stop.
        is_exempt = budget_share == _POLL_SHARE and self._poller.has_lease(now)
        byte_limit = math.inf if is_exempt else budget_share * self._byte_budget
        transmission = self._channel.seal_request(
            request, base, spare_bytes, byte_limit, is_hedge, now, replica_index
        )
        if not is_hedge:
            self.is_over_budget = transmission is None
        if transmission is not None:
            self._submission_bytes += submission_bytes
            self._request_time = now
            self.transmissions.append(transmission)
            self._keys.record_request(self._channel.link, now)
            self._poller.record_request(request, transmission.replica_index, now)
            self._listener.record_request(self._identity.name, request, now)
        return transmission is not None
