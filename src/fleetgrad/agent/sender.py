"""Completing requests, and sharing the byte budget between them."""

import math
import re

from fleetgrad import __version__
from fleetgrad.agent.channel import Channel, Transmission
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.meter import HOUR_SECONDS
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.policy_sync import Policy, PolicySync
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
_SUBMISSION_SHARE = 1.0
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
_MIN_CREDITED_UPTIME_SECONDS = 180.0
"""Its share of the default budget lets a process that cannot save fetch at once."""
_MAX_CREDITED_RETRY_COUNT = 3
_MIN_PART_COUNT = 2
"""An update across a block rotation has two parts, and on a slow link a second round trip makes it stale."""


class Sender:
    def __init__(
        self,
        identity: Identity,
        channel: Channel,
        sync: PolicySync,
        outbox: Outbox,
        listener: AgentListener,
        byte_budget: int,
        now: float,
    ) -> None:
        self.transmissions: list[Transmission] = []
        self.is_over_budget = False
        """Whether the last request, other than a hedge, was held back."""
        self.has_unsaved_meter = False
        """True while no save has succeeded, so that the byte counts of earlier processes may be lost too."""
        self.fault = DeviceFault.NONE
        self.activity = DeviceActivity.UNKNOWN
        self._identity = identity
        self._channel = channel
        self._sync = sync
        self._outbox = outbox
        self._listener = listener
        self._byte_budget = byte_budget
        self._start_time = now
        self._submission_bytes = 0
        """Of the requests without a fetch since the last reply to one, and of their replies."""

    @property
    def pads_fetches(self) -> bool:
        return self._channel.pads_fetches

    @property
    def min_byte_budget(self) -> int:
        return math.ceil(self._channel.get_max_fetch_bytes(1) / _FETCH_SHARE)

    def _compute_budget(self, now: float, has_credit: bool = True) -> float:
        """With `has_unsaved_meter`, a process gets only its uptime's share of the hour's budget."""
        if not self.has_unsaved_meter or (uptime_seconds := now - self._start_time) >= HOUR_SECONDS:
            return self._byte_budget
        meter = self._channel.meter
        restored_bytes = meter.get_committed_bytes(now) - meter.reserved_bytes - meter.process_bytes
        if not has_credit:
            return restored_bytes / _FETCH_SHARE + uptime_seconds / HOUR_SECONDS * self._byte_budget
        share = max(uptime_seconds, _MIN_CREDITED_UPTIME_SECONDS) / HOUR_SECONDS
        process_budget = max(share * self._byte_budget, self.min_byte_budget)
        # A lost request keeps its reservation, which must not prevent a fetch from the next replica.
        retry_count = min(self._channel.count_overdue_requests(), _MAX_CREDITED_RETRY_COUNT)
        process_budget += retry_count * self.min_byte_budget
        return min(restored_bytes / _FETCH_SHARE + process_budget, self._byte_budget)

    def count_affordable_padded_fetches(self, now: float) -> int:
        spare_bytes = _PACING_SHARE * self._compute_budget(now) - self._channel.meter.get_committed_bytes(now)
        return int(spare_bytes / self._channel.padded_exchange_bytes)

    def choose_part_count(self, now: float) -> int:
        """Return how many parts one fetch may ask for."""
        if self._channel.pads_fetches:
            return 1
        byte_budget = self._compute_budget(now)
        spare_bytes = byte_budget - self._channel.meter.get_committed_bytes(now)
        if spare_bytes < (1 - _FETCH_SHARE) * byte_budget + self._channel.get_max_fetch_bytes(2):
            return 1
        spare_part_count = spare_bytes / self._channel.max_part_bytes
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
    ) -> bool:
        request.highest_version_seen = self._sync.highest_version_seen
        request.settings_digest, request.fault = self._sync.settings_digest, self.fault
        if request.fetch is not None:
            is_off = self.activity == DeviceActivity.UNKNOWN and not self._sync.may_act
            request.report = DeviceReport(DeviceActivity.OFF if is_off else self.activity, RELEASE)
        request.recovers_sequence = self._outbox.needs_recovery
        byte_limit, submission_bytes = budget_share * self._compute_budget(now), 0
        if request.fetch is None:
            submission_bytes = self._channel.max_submission_exchange_bytes
            if self._displaces_fetch(submission_bytes):
                byte_limit = 0
        # An unsaved counter can be refused as `REPLAYED`, and the fetch must then fit a second time.
        self._channel.prefers_cookie = (
            self.has_unsaved_meter and self.count_affordable_padded_fetches(now) < 2
        )
        transmission = self._channel.seal_request(request, base, byte_limit, is_hedge, now)
        if transmission is None and self.has_unsaved_meter:
            # Restored reservations may block the credit, which each restart renews, but no more than that.
            byte_limit = min(byte_limit, budget_share * self._compute_budget(now, has_credit=False))
            withheld_bytes = budget_share * self._byte_budget - byte_limit
            transmission = self._channel.seal_request(
                request, base, byte_limit, is_hedge, now, withheld_bytes
            )
        if not is_hedge:
            self.is_over_budget = transmission is None
        if transmission is not None:
            self._submission_bytes += submission_bytes
            self.transmissions.append(transmission)
            self._listener.record_request(self._identity.name, request, now)
        return transmission is not None
