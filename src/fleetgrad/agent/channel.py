"""Requests in flight: sealing, matching replies, cookies, timeouts and the byte budget."""

import math
import os
import random
from dataclasses import dataclass, field
from typing import NamedTuple

from fleetgrad.agent.identity import Identity
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS, Link
from fleetgrad.agent.meter import HOUR_SECONDS, ByteMeter
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import Document
from fleetgrad.protocol.codec import DecodeError, decode_reply, encode_request
from fleetgrad.protocol.envelope import (
    NONCE_SIZE,
    REQUEST_OVERHEAD,
    EnvelopeError,
    SessionKeys,
    compute_agent_id,
    read_own_nonce,
    read_request_nonce,
)
from fleetgrad.protocol.messages import (
    EMPTY_COOKIE,
    MAX_DATAGRAM_SIZE,
    Fetch,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    is_report_refused,
)

_MAX_REPLY_SIZE_WITHOUT_PART = 200
_REFUSAL_SIZE = 54
_ICMP_HEADER_SIZE = 8
_MAX_COPY_COUNT = 2
"""The budget holds if the network delivers each datagram at most this often, within one timeout."""
_MAX_RESTORED_SHARE = 0.85
_RESTORED_WINDOW_SECONDS = (HOUR_SECONDS - MAX_ROUND_TRIP_SECONDS) / 2
"""A restart counts reservations as used for 85 minutes. Those of this window may take only the share above,
so neither they nor that limit block requests for more than half as long."""
_MAX_COUNTER = 2**32 - 1
_MAX_RESTORED_COUNTER = _MAX_COUNTER // 2
"""Only a misused key takes the counter past this. With a new key it must start again, or it would run out."""
_REJECTED_COOKIE_COUNT_FOR_PADDING = 2
_ABSENCE_SECONDS = 1800.0
_REPORT_RETRY_SECONDS = 6 * HOUR_SECONDS
_PERMANENT_REASONS = (RefusalReason.INCOMPATIBLE, RefusalReason.MALFORMED, RefusalReason.REVOKED)


class Overhead(NamedTuple):
    """The bytes that a transport adds."""

    per_datagram: int
    per_exchange: int


UDP_IPV4_OVERHEAD = Overhead(per_datagram=28, per_exchange=0)
UDP_IPV6_OVERHEAD = Overhead(per_datagram=48, per_exchange=0)
HTTP_IPV4_OVERHEAD = Overhead(per_datagram=54, per_exchange=640)
"""One TCP connection per exchange, without retransmissions. See journal/transport.md."""
HTTP_IPV6_OVERHEAD = Overhead(per_datagram=74, per_exchange=840)


class Transmission(NamedTuple):
    replica_index: int
    datagram: bytes


@dataclass(slots=True)
class SentRequest:
    request: Request
    base: Policy | None
    """The policy that the request's fetch names as its base. None if `UpdateChain` finds the base."""
    replica_index: int
    sent_time: float
    timeout_time: float
    """Infinite for a hedge, and once it is answered or has timed out."""
    reserved_bytes: int
    is_hedge: bool
    """It repeats another request at the next replica, so its fate says nothing about the current one."""
    received_parts: set[int] = field(default_factory=set)


class Channel:
    def __init__(self, identity: Identity, overhead: Overhead, rng: random.Random) -> None:
        self.link = Link(len(identity.replicas), rng)
        self.meter = ByteMeter()
        self._burst_meter = ByteMeter()
        """The part of `meter` that a very slow link spent on downloads."""
        self.max_part_bytes = MAX_DATAGRAM_SIZE + overhead.per_datagram
        self._agent_id = compute_agent_id(identity.name)
        self._keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
        self._overhead = overhead
        self._replay_refusal_bytes = _MAX_COPY_COUNT * (_REFUSAL_SIZE + overhead.per_datagram)
        """What a duplicate of a request can cause."""
        self._sent: dict[bytes, SentRequest] = {}
        self._counter = 0
        self.prefers_cookie = False
        """Set by the sender if a round trip for a cookie is better than the bytes of optional padding."""
        self._cookie = EMPTY_COOKIE
        self._rejected_cookie_count = 0
        self._last_reply_time = self._report_resume_time = -math.inf
        # Requests that were in flight together fail together, and count as one event.
        self._counter_at_link_event = self._counter_at_cookie_event = 0

    @property
    def next_timeout_time(self) -> float:
        return min([sent.timeout_time for sent in self._sent.values()], default=math.inf)

    @property
    def pads_fetches(self) -> bool:
        """True if the address changes too often for cookies. A request as large as its reply needs none."""
        return self._rejected_cookie_count >= _REJECTED_COOKIE_COUNT_FOR_PADDING

    @property
    def padded_exchange_bytes(self) -> int:
        """What a padded fetch of one part commits of the budget."""
        return (1 + _MAX_COPY_COUNT) * self.max_part_bytes + self._replay_refusal_bytes

    @property
    def max_submission_exchange_bytes(self) -> int:
        return self.max_part_bytes + _MAX_REPLY_SIZE_WITHOUT_PART + sum(self._overhead)

    def get_max_fetch_bytes(self, part_count: int) -> int:
        """Return what any fetch of `part_count` parts can commit of the budget."""
        further_bytes = (part_count - 1) * _MAX_COPY_COUNT * self.max_part_bytes
        return self.padded_exchange_bytes + self._overhead.per_exchange + further_bytes

    def has_old_replica(self, now: float) -> bool:
        """Return True if a replica recently refused the report. Its release has no parity parts either."""
        return now < self._report_resume_time

    def sum_routine_bytes(self, seconds: float, now: float) -> int:
        """Return the bytes of the last `seconds`, except for bursts that will not recur."""
        burst_bytes = self._burst_meter.get_committed_bytes(now) and self._burst_meter.sum_recent_bytes(
            seconds, now
        )
        return self.meter.sum_recent_bytes(seconds, now) - burst_bytes

    def count_overdue_requests(self) -> int:
        """Return how many requests, other than hedges, got no reply in time and still hold a reservation."""
        unanswered = [sent for sent in self._sent.values() if not (sent.is_hedge or sent.received_parts)]
        return sum(sent.timeout_time == math.inf for sent in unanswered)

    def sum_overdue_bytes(self, now: float) -> int:
        """Return the bytes reserved for replies that are no longer awaited, and probably lost."""
        byte_counts = [sent.reserved_bytes for sent in self._sent.values() if sent.timeout_time == math.inf]
        # On a slow link, one restart leaves many reservations, and smaller fetches would cost round trips.
        return sum(byte_counts) + (0 if self.link.is_slow else self.meter.sum_restored_reservations(now))

    def seal_request(
        self,
        request: Request,
        base: Policy | None,
        byte_limit: float,
        is_hedge: bool,
        now: float,
        withheld_bytes: float = 0.0,
    ) -> Transmission | None:
        """Number and seal `request`, unless it and its replies could take the hour past `byte_limit`.

        `withheld_bytes`, which an unsaved meter took from `byte_limit`, count for `_MAX_RESTORED_SHARE`.
        """
        request.counter, request.cookie = (self._counter + 1) & _MAX_COUNTER, self._cookie
        if self.has_old_replica(now):
            request.report = None
        plaintext = encode_request(request)
        reserved_bytes = _MAX_REPLY_SIZE_WITHOUT_PART + self._overhead.per_datagram
        if request.fetch is not None:
            reserved_bytes = request.fetch.part_count * self.max_part_bytes
            if self.needs_padding(now):
                plaintext = plaintext.ljust(MAX_DATAGRAM_SIZE - REQUEST_OVERHEAD, b"\0")
        reserved_bytes = _MAX_COPY_COUNT * reserved_bytes + self._replay_refusal_bytes
        error_bytes = get_icmp_error_size(plaintext, self._overhead) + REQUEST_OVERHEAD
        reserved_bytes = max(reserved_bytes, _MAX_COPY_COUNT * error_bytes)
        sent_bytes = len(plaintext) + REQUEST_OVERHEAD + sum(self._overhead)
        if not _fits_budget(self.meter, sent_bytes, reserved_bytes, byte_limit, withheld_bytes, now):
            # Only a fetch may rely on the wall clock. Its reply confirms or refutes the downtime.
            if request.fetch is None or is_hedge or not (aged_meter := self.meter.aged_meter):
                return None
            aged_meter.reserved_bytes = self.meter.reserved_bytes
            if not _fits_budget(aged_meter, sent_bytes, reserved_bytes, byte_limit, withheld_bytes, now):
                return None
        self._counter = request.counter
        self.meter.record_bytes(sent_bytes, now)
        self._record_burst(request, sent_bytes, now)
        self.meter.reserved_bytes += reserved_bytes
        nonce, link = os.urandom(NONCE_SIZE), self.link
        replica_index = link.get_next_replica_index() if is_hedge else link.replica_index
        timeout_time = math.inf if is_hedge else now + link.timeout_seconds
        self._sent[nonce] = SentRequest(
            request, base, replica_index, now, timeout_time, reserved_bytes, is_hedge
        )
        return Transmission(replica_index, self._keys.seal_request(self._agent_id, nonce, plaintext))

    def open_reply(self, datagram: bytes, now: float) -> tuple[SentRequest, Reply | Refusal] | None:
        """Return an authentic reply with its request, or None for anything else, duplicates included."""
        received_bytes = len(datagram) + self._overhead.per_datagram
        self.meter.record_bytes(received_bytes, now)
        nonce = read_request_nonce(datagram)
        sent = self._sent.get(nonce)
        if sent is None:
            return None
        self._record_burst(sent.request, received_bytes, now)
        try:
            reply = decode_reply(self._keys.open_reply(datagram))
        except (EnvelopeError, DecodeError):
            return None
        if isinstance(reply, Refusal) and reply.reason == RefusalReason.REPLAYED:
            if reply.value <= self._counter:
                return None  # the network may have duplicated the request: its real reply is still to come
            self._counter = reply.value
        part = reply.part if isinstance(reply, Reply) else None
        if part is not None and part.part_index in sent.received_parts:
            return None
        if not sent.received_parts:
            if now > self._last_reply_time + _ABSENCE_SECONDS and self.link.is_slow and not self.pads_fetches:
                self._rejected_cookie_count = 0  # a new address for each session is not a frequent change
            sent.timeout_time, self._last_reply_time = math.inf, now
            if not sent.is_hedge:
                self._update_link(sent, reply, now)
            self._update_cookie(sent, reply)
        self._release_bytes(sent, min(_MAX_COPY_COUNT * received_bytes, sent.reserved_bytes))
        duplicate_bytes = (_MAX_COPY_COUNT - 1) * received_bytes
        if part is not None:
            sent.received_parts.add(part.part_index)
        if len(sent.received_parts) >= len(list_sent_parts(sent.request, reply)):
            self._release_bytes(self._sent.pop(nonce), sent.reserved_bytes)
            duplicate_bytes += self._replay_refusal_bytes
        release_time = min(now + self.link.timeout_seconds, sent.sent_time + MAX_ROUND_TRIP_SECONDS)
        self.meter.reserve_until(duplicate_bytes, release_time)
        return sent, reply

    def expire_undelivered(self, datagram: bytes, now: float) -> SentRequest | None:
        """End the timeout of the request that `datagram` starts. Return it if it was still awaited.

        The report is not authenticated, so the request keeps its reservation and may still be answered.
        """
        sent = self._sent.get(read_own_nonce(datagram))
        if sent is None:
            return None
        self.meter.record_bytes(get_icmp_error_size(datagram, self._overhead), now)
        if sent.timeout_time == math.inf:
            return None
        sent.timeout_time = math.inf
        self._record_failure(sent, now, is_undelivered=True)
        return sent

    def find_awaited_fetch(self, fetch: Fetch) -> SentRequest | None:
        awaited = (sent for sent in self._sent.values() if sent.timeout_time < math.inf)
        return next((sent for sent in awaited if sent.request.fetch is fetch), None)

    def expire_hedged_fetch(self, hedge: SentRequest, now: float) -> SentRequest | None:
        """End the timeout of the fetch that the answered `hedge` repeats. Return it if it was awaited."""
        sent = hedge.request.fetch and self.find_awaited_fetch(hedge.request.fetch)
        if not sent:
            return None
        self._record_timeout(sent, now)
        self.link.record_round_trip(now - hedge.sent_time)
        self.link.record_success(hedge.replica_index, now)
        return sent

    def expire_requests(self, now: float) -> None:
        for nonce, sent in list(self._sent.items()):
            if now - _ABSENCE_SECONDS < sent.timeout_time <= now:  # otherwise the agent was not running
                self._record_timeout(sent, now)
            if sent.sent_time + MAX_ROUND_TRIP_SECONDS <= now:
                self._release_bytes(self._sent.pop(nonce), sent.reserved_bytes)

    def needs_padding(self, now: float) -> bool:
        """Return True if a fetch is unlikely to have a valid cookie, and a part is worth the padding."""
        if self.prefers_cookie:
            return self.pads_fetches
        if self._cookie == EMPTY_COOKIE:
            return self.link.first_failure_time == math.inf  # on most links, the first fetch is only late
        return self.pads_fetches or (self.link.is_slow and now > self._last_reply_time + _ABSENCE_SECONDS)

    def _record_burst(self, request: Request, byte_count: int, now: float) -> None:
        if request.fetch is not None and request.fetch.first_part and self.link.is_very_slow:
            self._burst_meter.record_bytes(byte_count, now)

    def _update_link(self, sent: SentRequest, reply: Reply | Refusal, now: float) -> None:
        self.link.record_round_trip(now - sent.sent_time)
        if isinstance(reply, Reply):
            self._counter_at_link_event = max(self._counter_at_link_event, sent.request.counter)
            self.link.record_success(sent.replica_index, now)
        elif (reply.reason, reply.value) == (RefusalReason.REPLAYED, _MAX_COUNTER):
            self.link.suspend_until(now + HOUR_SECONDS)  # only a new key helps
        elif reply.reason in (RefusalReason.ADDRESS_UNVALIDATED, RefusalReason.REPLAYED):
            self.link.record_success(sent.replica_index, now)
        elif is_report_refused(sent.request, reply):
            self._report_resume_time = now + _REPORT_RETRY_SECONDS
            self.link.record_success(sent.replica_index, now)
        else:
            self._record_failure(sent, now)
            self.link.suspend_until(
                now + (HOUR_SECONDS if reply.reason in _PERMANENT_REASONS else reply.value / 1000)
            )

    def _record_timeout(self, sent: SentRequest, now: float) -> None:
        sent.timeout_time = math.inf
        self._record_failure(sent, now)

    def _record_failure(self, sent: SentRequest, now: float, is_undelivered: bool = False) -> None:
        is_current_replica = sent.replica_index == self.link.replica_index
        if is_current_replica and sent.request.counter > self._counter_at_link_event:
            self._counter_at_link_event = self._counter
            self.link.record_failure(now, is_undelivered)

    def _update_cookie(self, sent: SentRequest, reply: Reply | Refusal) -> None:
        if sent.request.counter <= self._counter_at_cookie_event:
            return
        self._cookie = reply.cookie
        if isinstance(reply, Reply) and reply.is_address_validated:
            self._rejected_cookie_count, self._counter_at_cookie_event = 0, sent.request.counter
        elif isinstance(reply, Reply) or reply.reason == RefusalReason.ADDRESS_UNVALIDATED:
            self._rejected_cookie_count += 1
            self._counter_at_cookie_event = self._counter

    def _release_bytes(self, sent: SentRequest, byte_count: int) -> None:
        sent.reserved_bytes -= byte_count
        self.meter.reserved_bytes -= byte_count

    def to_document(self, now: float) -> Document:
        return {
            "counter": self._counter,
            "cookie": self._cookie.hex(),
            "round_trip_seconds": self.link.round_trip_seconds,
            "meter": self.meter.to_document(now),
        }

    def restore(self, document: Document, now: float, downtime_seconds: float = 0.0) -> None:
        self._counter = document["counter"] if document["counter"] <= _MAX_RESTORED_COUNTER else 0
        self._cookie = bytes.fromhex(document["cookie"])
        if document["round_trip_seconds"] is not None:
            self.link.record_round_trip(document["round_trip_seconds"])
        self.meter.restore(document["meter"], now, now + MAX_ROUND_TRIP_SECONDS, downtime_seconds)


def _fits_budget(
    meter: ByteMeter,
    sent_bytes: int,
    reserved_bytes: int,
    byte_limit: float,
    withheld_bytes: float,
    now: float,
) -> bool:
    if meter.get_committed_bytes(now) + sent_bytes + reserved_bytes > byte_limit:
        return False
    restored_bytes = meter.sum_restored_reservations(now - _RESTORED_WINDOW_SECONDS)
    total_reserved_bytes = restored_bytes + meter.reserved_bytes + reserved_bytes
    return not restored_bytes or total_reserved_bytes <= _MAX_RESTORED_SHARE * (byte_limit + withheld_bytes)


def get_icmp_error_size(datagram: bytes, overhead: Overhead) -> int:
    return len(datagram) + 2 * overhead.per_datagram + _ICMP_HEADER_SIZE


def list_sent_parts(request: Request, reply: Reply | Refusal) -> range:
    """Return the indexes of the parts that the gateway sent for `request`, given any one of its replies."""
    fetch = request.fetch
    if isinstance(reply, Refusal) or reply.part is None or fetch is None:
        return range(0)
    first_part = fetch.first_part if reply.part.target_version == fetch.target_version else 0
    max_part_count = fetch.part_count if reply.is_address_validated else 1
    return range(first_part, min(first_part + max_part_count, reply.part.part_count))
