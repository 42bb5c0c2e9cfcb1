"""From datagrams to exchanges: authentication, the replay window, the rate limit and decoding.

Invariant: a request changes no state and costs no decoding until it is authenticated, and none but its
agent's replay window until it has a token.
"""

import struct
from collections.abc import Callable

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.coordinator.batches import (
    BODY,
    HEADER,
    Arrivals,
    Batch,
    Exchanges,
    Rows,
    create_object_array,
    has_valid_envelope,
    read_prefixes,
)
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.keys import answer_certificate_request
from fleetgrad.coordinator.responder import Responder
from fleetgrad.coordinator.sessions import Limits, SessionTable
from fleetgrad.coordinator.stops import infer_report
from fleetgrad.native.datagrams import open_requests, pack_replies
from fleetgrad.protocol.certificates import CERTIFICATE_TYPE, ROOT_FINGERPRINT_SIZE
from fleetgrad.protocol.codec import MESSAGE_VERSION, DecodeError, decode_request
from fleetgrad.protocol.messages import SUBMISSION_DIGEST_SIZE, RefusalReason, Request

_MIN_PLAINTEXT_SIZE = 5
"""The message version and the counter, which every message version has."""
_EMPTY_HEADER = bytes([MESSAGE_VERSION]).ljust(HEADER.itemsize, b"\0")
_BODY_LAYOUT = struct.Struct(f"<QQq{SUBMISSION_DIGEST_SIZE}sIIBB14?")
_MAX_CACHED_BODY_SIZE = 96
_MAX_CACHED_BODY_COUNT = 8192


class _Body(msgspec.Struct, gc=False):
    request: Request
    fields: bytes
    """A record of `BODY`."""


def _decode_body(data: bytes) -> _Body:
    try:
        request, is_malformed = decode_request(_EMPTY_HEADER + data), False
    except DecodeError:
        request, is_malformed = Request(b"", 0), True
    report, submission = infer_report(request), request.submission
    fields = _BODY_LAYOUT.pack(
        submission.base_version if submission else 0,
        request.held_version or 0,
        int.from_bytes(root, "little")
        if len(root := request.root_fingerprint) == ROOT_FINGERPRINT_SIZE
        else -1,
        submission.compute_digest() if submission else b"",
        int.from_bytes(report.release) if report else 0,
        int.from_bytes(request.settings_digest or b"", "little"),
        (report and report.activity) or 0,
        request.fault,
        is_malformed,
        request.is_poll,
        request.is_poll or request.fetch is not None,
        submission is not None or bool(request.queries),
        request.has_sections,
        bool(request.stop_token),
        report is not None,
        request.held_version is not None,
        request.requests_addresses,
        request.waits_for_outcome,
        request.recovers_sequence,
        request.settings_digest is not None,
        request.report is not None,
        request.fetch is not None and submission is None,  # a submission can displace the root's section
    )
    return _Body(request, fields)


class _BodyCache(dict[bytes, _Body]):
    def __missing__(self, data: bytes) -> _Body:
        body = _decode_body(data)
        if len(data) <= _MAX_CACHED_BODY_SIZE:
            if len(self) >= _MAX_CACHED_BODY_COUNT:
                self.clear()
            self[data] = body
        return body


class Intake:
    def __init__(self, committed: CommittedState, sessions: SessionTable, responder: Responder) -> None:
        self._committed = committed
        self._sessions = sessions
        self._responder = responder
        self._bodies = _BodyCache()
        self.defer_unauthenticated: Callable[[Arrivals, Rows], None] = lambda batch, _: self.drop_arrivals(
            batch
        )
        """Gets the requests that their sessions' keys do not open, and those sessions' public keys."""

    def drop_arrivals(self, batch: Arrivals) -> None:
        self._responder.drop_requests(batch, "dropped_unauthenticated")

    def _answer_certificate_requests(self, batch: Arrivals) -> None:
        """It drops every other datagram."""
        is_answered = batch.rows["envelope"]["version"] == CERTIFICATE_TYPE[0]
        requests = batch.select_rows(is_answered)
        replies = [
            answer_certificate_request(self._committed.state, data) for data in requests.payloads.tolist()
        ]
        self._responder.send_replies(requests, pack_replies(replies))
        is_answered[is_answered] = list(map(bool, replies))
        self._responder.count_requests("served_certificate", int(is_answered.sum()))
        self.drop_arrivals(batch.select_rows(~is_answered))

    def _open_arrivals(self, batch: Arrivals) -> Batch[bytes]:
        """Return the authentic requests, with their plaintexts as payloads."""
        if (valid := batch.select_rows(is_valid := has_valid_envelope(batch.rows))) is not batch:
            self._answer_certificate_requests(batch.select_rows(~is_valid))
            batch = valid
        agent_ids, indexes = batch.rows["envelope"]["agent_id"], batch.rows["session_index"]
        indexes[:] = self._sessions.load_indexes(agent_ids, indexes)
        if (enrolled := batch.select_rows(indexes != 0)) is not batch:
            self.drop_arrivals(batch.select_rows(indexes == 0))
            batch = enrolled
        indexes, sessions = batch.rows["session_index"], self._sessions.rows
        plaintexts = open_requests(batch.payloads.tolist(), sessions["request_key"][indexes])
        is_open = np.fromiter(map(len, plaintexts), np.int64, len(batch)) >= _MIN_PLAINTEXT_SIZE
        opened = Batch[bytes](batch.rows, create_object_array(plaintexts, len(batch)), batch.senders)
        opened.rows["header"] = read_prefixes(plaintexts, HEADER)
        if len(opened := opened.select_rows(is_open)) < len(batch):
            self.defer_unauthenticated(batch.select_rows(~is_open), sessions["public_key"][indexes[~is_open]])
        rows, indexes = opened.rows, opened.rows["session_index"]
        rows["agent_index"], rows["reply_key"] = (
            sessions["agent_index"][indexes],
            sessions["reply_key"][indexes],
        )
        self._responder.set_cookies(rows, sessions)
        return opened

    def _refuse_limited_requests(self, batch: Batch[bytes], limits: Limits) -> None:
        rows, is_limited = batch.rows, ~limits.has_token
        is_refused = is_limited.copy()
        is_refused[is_limited] = self._sessions.claim_refusals(
            rows["session_index"][is_limited],
            rows["arrival_time"][is_limited],
            self._responder.pacing_seconds,
        )
        for reason, has_reason in (
            (RefusalReason.REPLAYED, ~limits.is_fresh),
            (RefusalReason.OVERLOADED, is_limited & limits.is_fresh),
        ):
            if len(indexes := (has_reason & is_refused).nonzero()[0]):
                values = limits.highest_counters[indexes] if reason == RefusalReason.REPLAYED else None
                self._responder.refuse_requests(batch.take_rows(indexes), reason, values=values)
            dropped = batch.select_rows(has_reason & ~is_refused)
            self._responder.drop_requests(dropped, f"dropped_{reason.name.lower()}")

    def _refuse_invalid_requests(self, batch: Exchanges, is_invalid: BoolArray, capacity: int) -> Exchanges:
        """The first of the conditions that holds gives the reason."""
        rows = batch.rows
        conditions = (
            (rows["header"]["message_version"] != MESSAGE_VERSION, RefusalReason.INCOMPATIBLE),
            (np.cumsum(~is_invalid) - ~is_invalid >= capacity, RefusalReason.OVERLOADED),
            (rows["body"]["is_malformed"], RefusalReason.MALFORMED),
            (is_invalid, RefusalReason.INCOMPATIBLE),
        )
        is_admitted = np.ones(len(batch), bool)
        for condition, reason in conditions:
            if refused := batch.select_rows(is_admitted & condition):
                self._responder.refuse_requests(refused, reason)
            is_admitted &= ~condition
        return batch.select_rows(is_admitted)

    def admit_arrivals(self, arrivals: Arrivals, capacity: int) -> Exchanges:
        """Return up to `capacity` exchanges. Every other request is refused, dropped or deferred."""
        opened = self._open_arrivals(arrivals)
        rows = opened.rows
        limits = self._sessions.apply_limits(
            rows["session_index"],
            rows["header"]["counter"],
            rows["arrival_time"],
            self._responder.pacing_seconds,
        )
        if (allowed := opened.select_rows(limits.has_token)) is not opened:
            self._refuse_limited_requests(opened, limits)
        rows, offset = allowed.rows, HEADER.itemsize
        bodies = [self._bodies[plaintext[offset:]] for plaintext in allowed.payloads.tolist()]
        rows["body"] = np.frombuffer(b"".join([body.fields for body in bodies]), BODY)
        requests = [body.request for body in bodies]
        batch: Exchanges = Batch(rows, create_object_array(requests, len(rows)), allowed.senders)
        fingerprint = int.from_bytes(self._committed.state.spec.fingerprint, "little")
        is_invalid = (
            (rows["header"]["message_version"] != MESSAGE_VERSION)
            | (rows["header"]["fingerprint"] != fingerprint)
            | rows["body"]["is_malformed"]
        )
        if np.count_nonzero(is_invalid) or len(batch) > capacity:
            batch = self._refuse_invalid_requests(batch, is_invalid, capacity)
        self._responder.validate_addresses(batch.rows)
        return batch
