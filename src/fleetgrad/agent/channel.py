"""Requests in flight: sealing, matching replies, cookies, timeouts and the byte budget."""

import math
import os
import random
from dataclasses import dataclass, field
from typing import NamedTuple

from fleetgrad.agent.addresses import AddressBook
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS, Link
from fleetgrad.agent.meter import HOUR_SECONDS, ByteMeter
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import Document
from fleetgrad.protocol.addresses import MAX_ADDRESS_LIST_SIZE
from fleetgrad.protocol.certificates import CERTIFICATE_MESSAGE_SIZE, CERTIFICATE_TYPE
from fleetgrad.protocol.codec import EMPTY_SECTION_SIZE, DecodeError, decode_reply, encode_request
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
    AnyReply,
    Fetch,
    PollReply,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    are_sections_refused,
)

_MAX_REPLY_SIZE_WITHOUT_PART = 200
_REFUSAL_SIZE = 54
_POLL_SIZE, _POLL_SIZE_WITHOUT_SECTIONS = 74, 118
"""With this padding, a poll needs no cookie."""
_MAX_POLL_REPLY_SIZE = 80
_ADDRESS_POLL_SIZE = 96
"""Plus the size of the list."""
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
_EARLY_POLL_SECONDS = HOUR_SECONDS - 600
"""Polls try sections again this much earlier, so that a device soon notices the end of an upgrade."""
PERMANENT_REASONS = (RefusalReason.INCOMPATIBLE, RefusalReason.MALFORMED, RefusalReason.REVOKED)


class Overhead(NamedTuple):
    """The bytes that a transport adds."""

    per_datagram: int
    per_exchange: int


UDP_IPV4_OVERHEAD = Overhead(per_datagram=28, per_exchange=0)
UDP_IPV6_OVERHEAD = Overhead(per_datagram=48, per_exchange=0)
HTTP_IPV4_OVERHEAD = Overhead(per_datagram=54, per_exchange=640)
"""One TCP connection per exchange, without retransmissions. See journal/decisions/transport.md."""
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
    """It is a poll or repeats another request, so its loss says nothing about the link's current replica."""
    is_for_retired_address: bool = False
    received_parts: set[int] = field(default_factory=set)


class Channel:
    def __init__(
        self, identity: Identity, overhead: Overhead, rng: random.Random, meter: ByteMeter | None = None
    ) -> None:
        self.link = Link(len(identity.replicas), rng)
        self.addresses = AddressBook(identity.replicas)
        self.meter = meter or ByteMeter()
        self._burst_meter = ByteMeter()
        """The part of `meter` that a very slow link spent on downloads."""
        self.set_overhead(overhead)
        self._agent_id = compute_agent_id(identity.name)
        self._keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
        self._sent: dict[bytes, SentRequest] = {}
        self._counter = 0
        self.prefers_cookie = False
        """Set by the sender if a round trip for a cookie is better than the bytes of optional padding."""
        self.prepaid_poll_count = 0
        """The further polls that `to_document` counts in advance, so that they need no write of their own."""
        self._cookie = EMPTY_COOKIE
        self._rejected_cookie_count = 0
        self._last_reply_time = self._sections_resume_time = -math.inf
        # Requests that were in flight together fail together, and count as one event.
        self._counter_at_link_event = self._counter_at_cookie_event = 0

    def set_overhead(self, overhead: Overhead) -> None:
        self.overhead = overhead
        self.max_part_bytes = MAX_DATAGRAM_SIZE + overhead.per_datagram
        self._replay_refusal_bytes = _MAX_COPY_COUNT * (_REFUSAL_SIZE + overhead.per_datagram)
        """What a duplicate of a request can cause."""

    def set_address_list(self, address_list: bytes) -> None:
        if address_list != self.addresses.address_list:
            self.addresses.set_list(address_list)
            self.link.set_replica_count(len(self.addresses.replicas))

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
        return self.max_part_bytes + _MAX_REPLY_SIZE_WITHOUT_PART + sum(self.overhead)

    @property
    def poll_exchange_bytes(self) -> int:
        return 2 * (_POLL_SIZE + self.overhead.per_datagram) + self.overhead.per_exchange

    @property
    def max_poll_bytes(self) -> int:
        """What a poll can commit of the budget, also if it has no sections."""
        reply_bytes = _MAX_COPY_COUNT * (_MAX_REPLY_SIZE_WITHOUT_PART + self.overhead.per_datagram)
        return _POLL_SIZE_WITHOUT_SECTIONS + sum(self.overhead) + reply_bytes + self._replay_refusal_bytes

    @property
    def certificate_exchange_bytes(self) -> int:
        """What a certificate request can commit of the budget."""
        error_bytes = get_icmp_error_size(bytes(CERTIFICATE_MESSAGE_SIZE), self.overhead)
        return CERTIFICATE_MESSAGE_SIZE + sum(self.overhead) + _MAX_COPY_COUNT * error_bytes

    def record_certificate_request(self, now: float) -> None:
        sent_bytes = CERTIFICATE_MESSAGE_SIZE + sum(self.overhead)
        self.meter.record_bytes(sent_bytes, now)
        self.meter.reserve_until(
            self.certificate_exchange_bytes - sent_bytes, now + self.link.timeout_seconds
        )

    def abandon_requests(self) -> None:
        """Each request keeps its reservation for one timeout, since the cluster ignores a replaced key."""
        for sent in self._sent.values():
            self.meter.reserved_bytes -= sent.reserved_bytes
            self.meter.reserve_until(sent.reserved_bytes, sent.sent_time + self.link.timeout_seconds)
        self._sent.clear()

    def get_max_fetch_bytes(self, part_count: int) -> int:
        """Return what any fetch of `part_count` parts can commit of the budget."""
        further_bytes = (part_count - 1) * _MAX_COPY_COUNT * self.max_part_bytes
        return self.padded_exchange_bytes + self.overhead.per_exchange + further_bytes

    def sum_routine_bytes(self, seconds: float, now: float) -> int:
        """Return the bytes of the last `seconds`, except for bursts that will not recur."""
        burst_bytes = self._burst_meter.get_committed_bytes(now) and self._burst_meter.sum_recent_bytes(
            seconds, now
        )
        return self.meter.sum_recent_bytes(seconds, now) - burst_bytes

    def awaits_addresses(self, now: float) -> bool:
        min_time = now - self.link.timeout_seconds
        return any(
            sent.request.requests_addresses and sent.sent_time > min_time for sent in self._sent.values()
        )

    def sum_overdue_bytes(self, now: float) -> int:
        """Return the bytes reserved for replies that are no longer awaited, and probably lost."""
        byte_counts = [sent.reserved_bytes for sent in self._sent.values() if sent.timeout_time == math.inf]
        # On a slow link, one restart leaves many reservations, and smaller fetches would cost round trips.
        return sum(byte_counts) + (0 if self.link.is_slow else self.meter.sum_restored_reservations(now))

    def seal_request(
        self,
        request: Request,
        base: Policy | None,
        spare_bytes: float,
        byte_limit: float,
        is_hedge: bool,
        now: float,
        replica_index: int | None = None,
    ) -> Transmission | None:
        """Number and seal `request`, unless it and its replies could exceed `spare_bytes` of `byte_limit`."""
        request.counter, request.cookie = (self._counter + 1) & _MAX_COUNTER, self._cookie
        plaintext = self._encode_request(request, now)
        max_reply_size = _MAX_POLL_REPLY_SIZE if request.is_poll else _MAX_REPLY_SIZE_WITHOUT_PART
        max_reply_size += len(plaintext) if request.requests_addresses else 0
        reserved_bytes = max_reply_size + self.overhead.per_datagram
        if request.fetch is not None:
            reserved_bytes = request.fetch.part_count * self.max_part_bytes
            if self.needs_padding(now):
                plaintext = plaintext.ljust(MAX_DATAGRAM_SIZE - REQUEST_OVERHEAD, b"\0")
        reserved_bytes = _MAX_COPY_COUNT * reserved_bytes + self._replay_refusal_bytes
        error_bytes = get_icmp_error_size(plaintext, self.overhead) + REQUEST_OVERHEAD
        reserved_bytes = max(reserved_bytes, _MAX_COPY_COUNT * error_bytes)
        sent_bytes = len(plaintext) + REQUEST_OVERHEAD + sum(self.overhead)
        restored_bytes = self.meter.sum_restored_reservations(now - _RESTORED_WINDOW_SECONDS)
        total_reserved_bytes = restored_bytes + self.meter.reserved_bytes + reserved_bytes
        if sent_bytes + reserved_bytes > spare_bytes or (
            restored_bytes and total_reserved_bytes > _MAX_RESTORED_SHARE * byte_limit
        ):
            return None
        self._counter = request.counter
        self.meter.record_bytes(sent_bytes, now)
        self._record_burst(request, sent_bytes, now)
        self.meter.reserved_bytes += reserved_bytes
        nonce, link = os.urandom(NONCE_SIZE), self.link
        if replica_index is None:
            replica_index = link.get_next_replica_index() if is_hedge else link.replica_index
        timeout_time = math.inf if is_hedge else now + link.timeout_seconds
        self._sent[nonce] = SentRequest(
            request,
            base,
            replica_index,
            now,
            timeout_time,
            reserved_bytes,
            is_hedge,
            replica_index >= link.replica_count,
        )
        return Transmission(replica_index, self._keys.seal_request(self._agent_id, nonce, plaintext))

    def _encode_request(self, request: Request, now: float) -> bytes:
        """Remove the sections that a replica would refuse, or that do not fit, from `request`."""
        request.has_sections = now >= self._sections_resume_time - _EARLY_POLL_SECONDS * request.is_poll
        request.is_poll &= request.has_sections
        request.requests_addresses = request.is_poll and self.addresses.missing_size > 0
        request.accepts_expired = False
        plaintext = encode_request(request)
        is_oversized = len(plaintext) + REQUEST_OVERHEAD > MAX_DATAGRAM_SIZE
        if is_oversized or not request.has_sections:
            request.stop_token, request.held_version, request.root_fingerprint = b"", None, b""
            plaintext = encode_request(request)
        has_room = len(plaintext) + EMPTY_SECTION_SIZE + REQUEST_OVERHEAD <= MAX_DATAGRAM_SIZE
        if request.submission is not None and request.has_sections and has_room:
            request.accepts_expired = True
            plaintext = encode_request(request)
        if request.fetch is None and request.submission is None:
            size = _POLL_SIZE if request.is_poll else _POLL_SIZE_WITHOUT_SECTIONS
            if request.requests_addresses:
                size = _ADDRESS_POLL_SIZE + min(self.addresses.missing_size, MAX_ADDRESS_LIST_SIZE)
            return plaintext.ljust(size - REQUEST_OVERHEAD, b"\0")
        return plaintext

    def open_reply(self, datagram: bytes, now: float) -> tuple[SentRequest, AnyReply] | None:
        """Return an authentic reply with its request, or None for anything else, duplicates included."""
        received_bytes = len(datagram) + self.overhead.per_datagram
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
        if isinstance(reply, PollReply):
            self._sections_resume_time = -math.inf
        part = reply.part if isinstance(reply, Reply) else None
        if part is not None and part.part_index in sent.received_parts:
            return None
        if not sent.received_parts:
            if now > self._last_reply_time + _ABSENCE_SECONDS and self.link.is_slow and not self.pads_fetches:
                self._rejected_cookie_count = 0  # a new address for each session is not a frequent change
            sent.timeout_time, self._last_reply_time = math.inf, now
            if not sent.is_hedge or is_refused_poll(sent.request, reply):
                self._update_link(sent, reply, now)
            elif sent.request.is_poll:
                self.link.record_round_trip(now - sent.sent_time)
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
        if sent is not None or datagram.startswith(CERTIFICATE_TYPE):
            self.meter.record_bytes(get_icmp_error_size(datagram, self.overhead), now)
        if sent is None or sent.timeout_time == math.inf:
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

    def _update_link(self, sent: SentRequest, reply: AnyReply, now: float) -> None:
        self.link.record_round_trip(now - sent.sent_time)
        if not isinstance(reply, Refusal):
            self._counter_at_link_event = max(self._counter_at_link_event, sent.request.counter)
            self.link.record_success(sent.replica_index, now)
        elif (reply.reason, reply.value) == (RefusalReason.REPLAYED, _MAX_COUNTER):
            self.link.suspend_until(now + HOUR_SECONDS)  # only a new key helps
        elif reply.reason in (RefusalReason.ADDRESS_UNVALIDATED, RefusalReason.REPLAYED):
            self.link.record_success(sent.replica_index, now)
        elif are_sections_refused(sent.request, reply):
            self._sections_resume_time = now + HOUR_SECONDS
            self.link.record_success(sent.replica_index, now)
        else:
            self._record_failure(sent, now)
            self.link.suspend_until(
                now + (HOUR_SECONDS if reply.reason in PERMANENT_REASONS else reply.value / 1000)
            )

    def _record_timeout(self, sent: SentRequest, now: float) -> None:
        sent.timeout_time = math.inf
        self._record_failure(sent, now)

    def _record_failure(self, sent: SentRequest, now: float, is_undelivered: bool = False) -> None:
        is_current_replica = sent.replica_index == self.link.replica_index
        if is_current_replica and sent.request.counter > self._counter_at_link_event:
            self._counter_at_link_event = self._counter
            self.link.record_failure(now, is_undelivered)

    def _update_cookie(self, sent: SentRequest, reply: AnyReply) -> None:
        if sent.request.counter <= self._counter_at_cookie_event:
            return
        self._cookie = reply.cookie
        if not isinstance(reply, Refusal) and reply.is_address_validated:
            self._rejected_cookie_count, self._counter_at_cookie_event = 0, sent.request.counter
        elif not isinstance(reply, Refusal) or reply.reason == RefusalReason.ADDRESS_UNVALIDATED:
            self._rejected_cookie_count += 1
            self._counter_at_cookie_event = self._counter

    def _release_bytes(self, sent: SentRequest, byte_count: int) -> None:
        sent.reserved_bytes -= byte_count
        self.meter.reserved_bytes -= byte_count

    def to_document(self, now: float) -> Document:
        meter = self.meter.to_document(now)
        for document in filter(None, (meter, meter.get("aged_meter"))):
            document["reserved_bytes"] += self.prepaid_poll_count * self.max_poll_bytes
        return {
            "counter": self._counter + self.prepaid_poll_count,
            "cookie": self._cookie.hex(),
            "round_trip_seconds": self.link.round_trip_seconds,
            "meter": meter,
        }

    def restore(self, document: Document, now: float, downtime_seconds: float = 0.0) -> None:
        self._counter = document["counter"] if document["counter"] <= _MAX_RESTORED_COUNTER else 0
        self._cookie = bytes.fromhex(document["cookie"])
        if document["round_trip_seconds"] is not None:
            self.link.record_round_trip(document["round_trip_seconds"])
        self.meter.restore(document["meter"], now, now + MAX_ROUND_TRIP_SECONDS, downtime_seconds)


def get_icmp_error_size(datagram: bytes, overhead: Overhead) -> int:
    return len(datagram) + 2 * overhead.per_datagram + _ICMP_HEADER_SIZE


def is_refused_poll(request: Request, reply: AnyReply) -> bool:
    """Return True if `request` is a poll, and every other request would get the same refusal."""
    is_poll = request.fetch is None and request.submission is None
    return is_poll and isinstance(reply, Refusal) and reply.reason in PERMANENT_REASONS


def list_sent_parts(request: Request, reply: AnyReply) -> range:
    """Return the indexes of the parts that the gateway sent for `request`, given any one of its replies."""
    fetch = request.fetch
    if not isinstance(reply, Reply) or reply.part is None or fetch is None:
        return range(0)
    first_part = fetch.first_part if reply.part.target_version == fetch.target_version else 0
    max_part_count = fetch.part_count if reply.is_address_validated else 1
    return range(first_part, min(first_part + max_part_count, reply.part.part_count))
