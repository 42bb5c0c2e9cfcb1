"""Requests in flight: sealing, matching replies, timeouts and the byte budget."""

import os
import random
from dataclasses import dataclass, field
from typing import NamedTuple

from fleetgrad.agent.identity import Identity
from fleetgrad.agent.link import MAX_ROUND_TRIP_SECONDS, Link
from fleetgrad.agent.meter import ByteMeter
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import Document
from fleetgrad.protocol.codec import DecodeError, decode_reply, encode_request
from fleetgrad.protocol.envelope import (
    NONCE_SIZE,
    REQUEST_OVERHEAD,
    EnvelopeError,
    SessionKeys,
    compute_agent_id,
    read_request_nonce,
)
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, Refusal, RefusalReason, Reply, Request

_MAX_REPLY_SIZE_WITHOUT_PART = 200
_UNVALIDATED_COUNT_FOR_PADDING = 2


class Overhead(NamedTuple):
    """The bytes that a transport adds."""

    per_datagram: int
    per_exchange: int


UDP_IPV4_OVERHEAD = Overhead(per_datagram=28, per_exchange=0)
HTTP_IPV4_OVERHEAD = Overhead(per_datagram=2, per_exchange=850)


class Transmission(NamedTuple):
    replica_index: int
    datagram: bytes


@dataclass(slots=True)
class SentRequest:
    request: Request
    base: Policy
    """The policy that the request's fetch names as its base."""
    replica_index: int
    sent_time: float
    timeout_time: float
    """Infinite once it is answered or has timed out."""
    reserved_bytes: int
    received_parts: set[int] = field(default_factory=set)


class Channel:
    def __init__(self, identity: Identity, overhead: Overhead, rng: random.Random) -> None:
        self.link = Link(len(identity.replicas), rng)
        self.meter = ByteMeter()
        self.counter = 0
        self._agent_id = compute_agent_id(identity.name)
        self._keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
        self._overhead = overhead
        self._sent: dict[bytes, SentRequest] = {}

    @property
    def next_timeout_time(self) -> float:
        return min([sent.timeout_time for sent in self._sent.values()], default=float("inf"))

    def send(self, request: Request, base: Policy, byte_limit: float, now: float) -> Transmission | None:
        """Number and seal `request`, unless it and its replies could take the hour past `byte_limit`."""
        request.counter, request.cookie = self.counter + 1, self.link.cookie
        plaintext = encode_request(request)
        reserved_bytes = _MAX_REPLY_SIZE_WITHOUT_PART + self._overhead.per_datagram
        if request.fetch is not None:
            reserved_bytes = request.fetch.part_count * (MAX_DATAGRAM_SIZE + self._overhead.per_datagram)
            if self.link.unvalidated_count >= _UNVALIDATED_COUNT_FOR_PADDING:
                # The address changes too often for cookies. A request as large as its reply needs none.
                plaintext = plaintext.ljust(MAX_DATAGRAM_SIZE - REQUEST_OVERHEAD, b"\0")
        sent_bytes = len(plaintext) + REQUEST_OVERHEAD + sum(self._overhead)
        if self.meter.get_committed_bytes(now) + sent_bytes + reserved_bytes > byte_limit:
            return None
        self.counter += 1
        self.meter.record(sent_bytes, now)
        self.meter.reserved_bytes += reserved_bytes
        nonce = os.urandom(NONCE_SIZE)
        timeout_time = now + self.link.timeout_seconds
        self._sent[nonce] = SentRequest(
            request, base, self.link.replica_index, now, timeout_time, reserved_bytes
        )
        return Transmission(
            self.link.replica_index, self._keys.seal_request(self._agent_id, nonce, plaintext)
        )

    def receive(self, datagram: bytes, now: float) -> tuple[SentRequest, Reply | Refusal] | None:
        """Return an authentic reply with its request, or None for anything else, duplicates included."""
        received_bytes = len(datagram) + self._overhead.per_datagram
        self.meter.record(received_bytes, now)
        nonce = read_request_nonce(datagram)
        sent = self._sent.get(nonce)
        if sent is None:
            return None
        try:
            reply = decode_reply(self._keys.open_reply(datagram))
        except (EnvelopeError, DecodeError):
            return None
        part = reply.part if isinstance(reply, Reply) else None
        if isinstance(reply, Refusal) and reply.reason == RefusalReason.REPLAYED:
            # If the network duplicated the request, the real reply is still to come.
            self.counter = max(self.counter, reply.value)
            return None
        if part is not None and part.part_index in sent.received_parts:
            return None
        if not sent.received_parts:
            self.link.record_round_trip(now - sent.sent_time)
            self.link.cookie = reply.cookie
        sent.timeout_time = float("inf")
        self._release(sent, min(received_bytes, sent.reserved_bytes))
        if part is not None:
            sent.received_parts.add(part.part_index)
        if len(sent.received_parts) >= count_expected_parts(sent.request, reply):
            self._release(self._sent.pop(nonce), sent.reserved_bytes)
        return sent, reply

    def expire_requests(self, now: float) -> None:
        for nonce, sent in list(self._sent.items()):
            if sent.timeout_time <= now:
                sent.timeout_time = float("inf")
                self.link.record_failure(sent.replica_index, now)
            if sent.sent_time + MAX_ROUND_TRIP_SECONDS <= now:
                self._release(self._sent.pop(nonce), sent.reserved_bytes)

    def _release(self, sent: SentRequest, byte_count: int) -> None:
        sent.reserved_bytes -= byte_count
        self.meter.reserved_bytes -= byte_count

    def to_document(self, now: float) -> Document:
        return {
            "counter": self.counter,
            "link": self.link.to_document(),
            "meter": self.meter.to_document(now),
        }

    def restore(self, document: Document, now: float) -> None:
        self.counter = document["counter"]
        self.link.restore(document["link"])
        self.meter.restore(document["meter"], now)


def get_first_part(request: Request, reply: Reply) -> int:
    """Return the index of the first part that answers `request`."""
    assert request.fetch is not None and reply.part is not None
    return request.fetch.first_part if reply.part.target_version == request.fetch.target_version else 0


def count_expected_parts(request: Request, reply: Reply | Refusal) -> int:
    """Return how many parts the gateway sent for `request`, given any one of its replies."""
    if isinstance(reply, Refusal) or reply.part is None or request.fetch is None:
        return 0
    max_part_count = request.fetch.part_count if reply.is_address_validated else 1
    return min(max_part_count, reply.part.part_count - get_first_part(request, reply))
