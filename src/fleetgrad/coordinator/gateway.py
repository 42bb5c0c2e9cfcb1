"""The gateway's decisions: authenticate, limit, hold submissions and answer from committed state.

The caller owns sockets and time. It repeats:

1. `receive_datagram` for each arrival;
2. `take_unconfirmed`, and only then confirm the head of the log with a majority;
3. bring the archive up to that head, then `follow_log` and `answer_exchanges`; or else `refuse_exchanges`.

Step 2 is what makes a served version the latest committed one. Times are in fleet seconds.
"""

import dataclasses
import heapq
import hmac
import math
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import closing
from functools import lru_cache

import msgspec

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Enrolment, Revocation, Rollback, Round
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.pending import Candidate, PendingSubmissions
from fleetgrad.coordinator.population import read_forecast
from fleetgrad.coordinator.responder import Exchange, Responder, Send, may_send
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.coordinator.sequences import find_recovery_sequence
from fleetgrad.coordinator.sessions import Session, SessionCache
from fleetgrad.coordinator.slots import MAX_OVERDUE_ROUNDS, SlotAssigner, SlotSpan, Window, list_windows
from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.policy.quantizer import is_valid_encoding
from fleetgrad.protocol.codec import (
    MESSAGE_VERSION,
    DecodeError,
    decode_request,
    decode_request_prefix,
    encode_reply,
)
from fleetgrad.protocol.envelope import (
    EnvelopeError,
    read_agent_id,
)
from fleetgrad.protocol.messages import (
    MAX_DATAGRAM_SIZE,
    MAX_SEQUENCE,
    SCHEDULED_SLOT_COUNT,
    DeviceSettings,
    Outcome,
    OutcomeCode,
    RefusalReason,
    Reply,
    Request,
    Schedule,
    Submission,
)

__all__ = ["Arrival", "Exchange", "Gateway", "Send"]

Arrival = tuple[bytes, str, Send, bool]
"""(datagram, host, send, has_connection)."""

MAX_UNCONFIRMED_REQUESTS = 20_000
_HELD_CODES = (OutcomeCode.PENDING, OutcomeCode.PAUSED)
_UNDECODED_REQUEST = Request(b"", 0)


class Gateway:
    def __init__(self, committed: CommittedState, server_private_key: bytes) -> None:
        self._committed = committed
        self._applied_index = committed.state.head_index
        self._rollback_version = committed.find_rollback_version()
        self._sessions = SessionCache(committed, server_private_key)
        self._slots = SlotAssigner(server_private_key)
        self._updates = UpdateSource(committed)
        self._unconfirmed: list[Exchange] = []
        self._waiting: dict[tuple[int, int], tuple[int, Exchange]] = {}
        """By (agent_index, sequence): the round of the slot, and the exchange that waits for it."""
        self._get_windows = lru_cache(2)(self._list_windows)
        self.round_close_time = math.inf
        """When the open round is due to close. The caller keeps it current."""
        self.defer_unauthenticated: Callable[[Session, Arrival], bool] = lambda session, arrival: False
        """Gets a request that the session's key does not open. Returns whether the caller keeps it."""
        self.pending = PendingSubmissions()
        self.counters: Counter[str] = Counter()
        """Totals for monitoring: bytes, served and dropped requests, and refusals by reason."""
        self._responder = Responder(committed, server_private_key, self.counters)

    def has_session(self, agent_id: int) -> bool:
        """Return False if `receive_datagram` would have to look up the agent and derive its keys."""
        return agent_id in self._sessions

    def list_sessions(self) -> Iterable[Session]:
        return self._sessions.list_sessions()

    def receive_datagram(
        self, datagram: bytes, host: str, send: Send, now: float, has_connection: bool = False
    ) -> None:
        """Admit one datagram from `host`. `has_connection` says that the transport validated the address."""
        self.counters["bytes_received"] += len(datagram)
        session = plaintext = None
        try:
            if len(datagram) > MAX_DATAGRAM_SIZE:
                raise EnvelopeError(f"datagram of {len(datagram)} bytes exceeds {MAX_DATAGRAM_SIZE}")
            session = self._sessions.get_session(read_agent_id(datagram))
            nonce, plaintext = session.keys.open_request(datagram)
            message_version, counter = decode_request_prefix(plaintext)
        except (EnvelopeError, DecodeError):
            arrival = datagram, host, send, has_connection
            if not (session and plaintext is None and self.defer_unauthenticated(session, arrival)):
                self._responder.drop_request(send, "dropped_unauthenticated")
            return
        cookie = self._responder.create_cookie(session, host)
        exchange = Exchange(session, nonce, send, len(datagram), cookie, has_connection, _UNDECODED_REQUEST)
        if not session.accept_counter(counter):
            self._responder.refuse_once_per_round(exchange, RefusalReason.REPLAYED, now)
        elif not session.take_token(now, self._responder.pacing_seconds):
            self._responder.refuse_once_per_round(exchange, RefusalReason.OVERLOADED, now)
        elif reason := self._decode_request(exchange, message_version, plaintext):
            self._responder.refuse_exchange(exchange, reason)
        else:
            exchange.is_address_validated = (
                has_connection
                or hmac.compare_digest(exchange.request.cookie, cookie)
                or hmac.compare_digest(
                    exchange.request.cookie, self._responder.create_cookie(session, host, age=1)
                )
            )
            self._unconfirmed.append(exchange)

    def _decode_request(
        self, exchange: Exchange, message_version: int, plaintext: bytes
    ) -> RefusalReason | None:
        if message_version != MESSAGE_VERSION:
            return RefusalReason.INCOMPATIBLE
        if len(self._unconfirmed) >= MAX_UNCONFIRMED_REQUESTS:
            return RefusalReason.OVERLOADED
        try:
            exchange.request = decode_request(plaintext)
        except DecodeError:
            return RefusalReason.MALFORMED
        is_compatible = exchange.request.fingerprint == self._committed.state.spec.fingerprint
        return None if is_compatible else RefusalReason.INCOMPATIBLE

    def take_unconfirmed(self) -> list[Exchange]:
        batch, self._unconfirmed = self._unconfirmed, []
        return batch

    def take_waiting(self) -> list[Exchange]:
        """Return the exchanges that wait for an outcome, so that they can be refused without a majority."""
        waiting, self._waiting = self._waiting, {}
        return [exchange for _, exchange in waiting.values()]

    def refuse_exchanges(self, batch: list[Exchange], reason: RefusalReason) -> None:
        for exchange in batch:
            self._responder.refuse_exchange(exchange, reason)

    def has_cached_answer(self, exchange: Exchange) -> bool:
        """Return False if the answer may have to rebuild old versions, or read a device's history."""
        if exchange.request.recovers_sequence:
            with closing(self._committed.iterate_sequences(exchange.session.agent_index)) as sequences:
                if next(sequences, 0) > MAX_SEQUENCE // 2:  # otherwise the search reads no other number
                    return False
        fetch = exchange.request.fetch
        return fetch is None or self._updates.is_cached_fetch(fetch)

    def answer_exchanges(self, batch: list[Exchange], now: float) -> None:
        for exchange in batch:
            self._answer_exchange(exchange, now)

    def follow_log(self, now: float) -> None:
        self.answer_exchanges(self.apply_entries(), now)

    def apply_entries(self) -> list[Exchange]:
        """React to the entries since the last call. Return the waiting exchanges that are now due."""
        state = self._committed.state
        if state.head_index == self._applied_index:
            return []
        for entry in self._committed.iterate_entries(self._applied_index + 1, state.head_index):
            match entry.body:
                case Round(manifest=manifest):
                    for key in decode_manifest_table(manifest)[["agent_index", "sequence"]].tolist():
                        self.pending.remove(*key)
                case Rollback(step=step):
                    self._rollback_version = max(self._rollback_version, step.version)
                case Enrolment(devices=devices):
                    for device in devices:
                        if agent_index := self._sessions.update_session(device):
                            self.pending.remove_other_keys(agent_index, device.public_key)
                case Revocation(agent_indexes=agent_indexes):
                    self._sessions.revoke_sessions(set(agent_indexes))
                    for agent_index in agent_indexes:
                        self.pending.remove_agent(agent_index)
        self._applied_index = state.head_index
        due_keys = [key for key, (slot_round, _) in self._waiting.items() if slot_round < state.round_index]
        due_exchanges = [self._waiting.pop(key)[1] for key in due_keys]
        for exchange in due_exchanges:
            exchange.request.waits_for_outcome = False
        return due_exchanges

    def list_candidates(self, span: SlotSpan, block_index: int, first_arrival: int = 0) -> list[Candidate]:
        """Return the pending submissions of the agents that have a slot in `span`. They stay pending."""
        return self.pending.list_candidates(
            lambda index: self._slots.has_slot(index, span), block_index, first_arrival
        )

    def _answer_exchange(self, exchange: Exchange, now: float) -> None:
        # The device may have been given a new key, or revoked, while the request waited.
        session = self._sessions.get_session(exchange.session.agent_id)
        if session.keys.request_key != exchange.session.keys.request_key:
            self._responder.drop_request(exchange.send, "dropped_unauthenticated")
            return
        exchange.session = session
        request, state = exchange.request, self._committed.state
        submission = request.submission
        if max(request.highest_version_seen, submission.base_version if submission else 0) > state.version:
            self._responder.refuse_exchange(exchange, RefusalReason.CATCHING_UP)
            return
        # A refusal has no flags, and a revoked device must also stop using a policy that was rolled back.
        is_rolled_back = request.highest_version_seen < self._rollback_version
        if session.is_revoked and submission is None and not request.queries and not is_rolled_back:
            self._record_answer(exchange, False, now)
            self._responder.refuse_exchange(exchange, RefusalReason.REVOKED)
            return
        outcomes = [self._find_outcome(session, query.sequence, query.digest) for query in request.queries]
        if submission is not None:
            exchange.digest = exchange.digest or submission.compute_digest()
            outcome = self._accept_submission(
                session, submission, exchange.digest, self._needs_settings(request)
            )
            key = (session.agent_index, submission.sequence)
            if request.waits_for_outcome and outcome.code in _HELD_CODES and key not in self._waiting:
                self._waiting[key] = (outcome.value, exchange)
                return
            outcomes.append(outcome)
        if self._needs_cookie(exchange):
            self._responder.refuse_exchange(exchange, RefusalReason.ADDRESS_UNVALIDATED)
            return
        schedule = self._create_schedule(session, now)
        reply = Reply(exchange.cookie, schedule, exchange.is_address_validated, outcomes=tuple(outcomes))
        reply.is_rolled_back = is_rolled_back
        self._add_device_settings(exchange, reply)
        if request.recovers_sequence:
            held_sequences = self.pending.list_sequences(session.agent_index)
            with closing(self._committed.iterate_sequences(session.agent_index)) as decided_sequences:
                used_sequences = heapq.merge(held_sequences, decided_sequences, reverse=True)
                reply.highest_sequence = find_recovery_sequence(used_sequences)
        self._send_reply(exchange, reply, now)

    def _record_answer(self, exchange: Exchange, may_act: bool, now: float) -> None:
        """A report implies that the device was sent its permission, so a refused fetch must leave none."""
        session = exchange.session
        if exchange.request.fetch is not None:
            session.record_fetch(exchange.request, may_act, now, self._applied_index)
        if session.is_revoked:
            session.record_revocation(exchange.request.counter, now, self._applied_index)

    def _find_newer_settings(self, request: Request) -> DeviceSettings | None:
        settings = self._committed.state.device_settings
        return settings if settings and settings.digest != request.settings_digest else None

    def _needs_settings(self, request: Request) -> bool:
        """A device without a digest trains with the settings that it was provisioned with."""
        is_compared = self._committed.state.requires_device_settings or any(request.settings_digest or b"")
        return is_compared and bool(self._find_newer_settings(request))

    def _add_device_settings(self, exchange: Exchange, reply: Reply) -> None:
        """Tell the device whether it acts, and with which reward and exploration it trains."""
        request, session, state = exchange.request, exchange.session, self._committed.state
        labels = (
            msgspec.json.decode(session.labels_json) if state.rollout and state.rollout.label_shares else {}
        )
        reply.may_act = not session.is_revoked and may_device_act(state.rollout, session.agent_id, labels)
        reply.accepts_status = state.job_index > 0  # the log holds the job only after every upgrade
        # A device's first fetch has no status section, but its first gradient needs the settings too.
        takes_settings = request.settings_digest is not None or (request.report and reply.accepts_status)
        if request.fetch is not None and takes_settings and not session.is_revoked:
            reply.settings = self._find_newer_settings(request)
        else:
            reply.needs_settings = self._needs_settings(request)

    def _needs_cookie(self, exchange: Exchange) -> bool:
        """Return True if a cached part alone is too large for the address, so no reply needs to be built."""
        fetch = exchange.request.fetch
        if fetch is None or exchange.is_address_validated or exchange.session.is_revoked:
            return False
        return self._updates.is_cached_fetch(fetch) and not may_send(
            exchange, self._updates.list_parts(fetch)[0].data
        )

    def _send_reply(self, exchange: Exchange, reply: Reply, now: float) -> None:
        fetch = exchange.request.fetch
        plaintexts = []
        if (
            fetch is None
            or exchange.session.is_revoked
            # An update is not built for an address that could not get the reply even without a part.
            or not (exchange.is_address_validated or may_send(exchange, encode_reply(reply)))
        ):
            plaintexts.append(encode_reply(reply))
        else:
            for reply.part in self._updates.list_parts(fetch)[: None if exchange.is_address_validated else 1]:
                plaintexts.append(encode_reply(reply))
                reply.outcomes = ()
        if not may_send(exchange, plaintexts[0]):
            self._responder.refuse_exchange(exchange, RefusalReason.ADDRESS_UNVALIDATED)
            return
        self._record_answer(exchange, reply.may_act, now)
        exchange.session.charge_tokens(len(plaintexts) - 1)
        self._responder.send_replies(exchange, plaintexts, "served")

    def _list_windows(self, head_index: int, round_index: int) -> list[Window]:
        """Return the window of `round_index` and the next `SCHEDULED_SLOT_COUNT`, as of `head_index`."""
        planned_rounds, count = read_forecast(self._committed).window_rounds, SCHEDULED_SLOT_COUNT + 1
        windows = list_windows(self._committed.state.window, planned_rounds, count + MAX_OVERDUE_ROUNDS)
        return [window for window in windows if window.last_round >= round_index][:count]

    def _is_row_missing(self, agent_index: int) -> bool:
        span = self._committed.state.slot_span
        return not self.pending.list_sequences(agent_index) and self._slots.has_slot(agent_index, span)

    def _create_schedule(self, session: Session, now: float) -> Schedule:
        state = self._committed.state
        config = state.config
        # Later rounds keep their times while the open one is overdue, so agents get the next one due.
        remaining_seconds = min(self.round_close_time - now, config.round_seconds)
        overdue_rounds = min(max(math.ceil(-remaining_seconds / config.round_seconds), 0), MAX_OVERDUE_ROUNDS)
        remaining_seconds += overdue_rounds * config.round_seconds
        round_index = state.round_index + overdue_rounds
        windows = self._get_windows(state.head_index, round_index)
        slot_rounds = self._slots.list_slot_rounds(session.agent_index, windows, round_index)
        if overdue_rounds == 1 and slot_rounds[0] > round_index and self._is_row_missing(session.agent_index):
            # A submission that aims at the next round arrives while the open one still waits for rows.
            slot_rounds = [round_index, *slot_rounds[:-1]]
        return Schedule(
            round_index,
            round(config.round_seconds * 1000),
            round(max(remaining_seconds, 0) * 1000),
            windows[0].round_count,
            config.max_version_lag,
            config.rotation_versions,
            tuple(slot_rounds),
        )

    def _accept_submission(
        self, session: Session, submission: Submission, digest: bytes, needs_settings: bool
    ) -> Outcome:
        if outcome := self._find_terminal_outcome(session, submission.sequence, digest):
            return outcome
        spec = self._committed.state.spec
        for block_index, gradient in submission.gradients.items():
            if block_index >= spec.block_count or not is_valid_encoding(spec, gradient):
                # A round records the refusal, so that a query, which has no payload, gets it too.
                submission = dataclasses.replace(submission, gradients={})
        # A round refuses empty gradients, also if the settings or the quarantine change before its slot.
        is_quarantined = session.agent_index in self._committed.list_quarantined()
        if needs_settings or is_quarantined:
            submission = dataclasses.replace(submission, gradients=dict.fromkeys(submission.gradients, b""))
        self.pending.add(session.agent_index, submission, digest, session.public_key, is_quarantined)
        outcome = self._find_pending_outcome(session, submission.sequence, digest)
        return outcome or Outcome(submission.sequence, OutcomeCode.OVERLOADED)

    def _find_outcome(self, session: Session, sequence: int, digest: bytes) -> Outcome:
        return (
            self._find_terminal_outcome(session, sequence, digest)
            or self._find_pending_outcome(session, sequence, digest)
            or Outcome(sequence, OutcomeCode.UNKNOWN)
        )

    def _find_terminal_outcome(self, session: Session, sequence: int, digest: bytes) -> Outcome | None:
        decision = self._committed.find_decision(session.agent_index, sequence)
        if decision is None:
            return Outcome(sequence, OutcomeCode.REVOKED) if session.is_revoked else None
        if decision.digest != digest:
            return Outcome(sequence, OutcomeCode.CONFLICT)
        return Outcome(sequence, decision.code, decision.version)

    def _find_pending_outcome(self, session: Session, sequence: int, digest: bytes) -> Outcome | None:
        queue_index = self.pending.find_queue_index(session.agent_index, sequence, digest)
        if queue_index is None:
            return None
        state = self._committed.state
        windows = self._get_windows(state.head_index, state.round_index)[: queue_index + 2]
        slot_rounds = self._slots.list_slot_rounds(session.agent_index, windows, state.round_index)
        return Outcome(
            sequence, OutcomeCode.PAUSED if state.pause_reason else OutcomeCode.PENDING, slot_rounds[-1]
        )
