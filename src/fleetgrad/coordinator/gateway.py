"""The gateway's decisions: authenticate, limit, hold submissions and answer from committed state.

Every request is decided in a batch, and gets the answer that it would get alone. The caller owns sockets and
time. It repeats:

1. `admit_arrivals` for each batch of datagrams, or `receive_datagram` to collect one;
2. `take_unconfirmed`, and only then confirm the head of the log with a majority;
3. bring the archive up to that head, then `follow_log` and `answer_exchanges`; or else `refuse_exchanges`.

Step 2 is what makes a served version the latest committed one. Times are in fleet seconds.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from operator import attrgetter

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.coordinator.batches import (
    Arrival,
    Arrivals,
    Exchanges,
    Item,
    Rows,
    Send,
    create_arrivals,
    join_batches,
    join_items,
)
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Enrolment, Revocation, Rollback, Round
from fleetgrad.coordinator.intake import Intake
from fleetgrad.coordinator.keys import open_secrets
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.outcomes import Outcomes, Sender
from fleetgrad.coordinator.pending import Candidate, PendingSubmissions, create_invitation
from fleetgrad.coordinator.permissions import Permissions
from fleetgrad.coordinator.replies import MIN_PART_REPLY_SIZE, Lookup, ReplyEncoder
from fleetgrad.coordinator.responder import Responder, get_max_reply_sizes
from fleetgrad.coordinator.scheduler import Scheduler
from fleetgrad.coordinator.sessions import SessionTable
from fleetgrad.coordinator.slots import SlotSpan
from fleetgrad.coordinator.stops import StopTokens, create_contacts
from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.native.datagrams import Run
from fleetgrad.protocol.messages import Outcome, OutcomeCode, RefusalReason

MAX_UNCONFIRMED_REQUESTS = 20_000
_HELD_CODES = (OutcomeCode.PENDING, OutcomeCode.PAUSED)

LimitRows = Callable[[list[int]], Iterable[int]]
"""Gets the indexes of the rows that need lookups, and yields those for which there is time, in order."""


def _has_fetch(rows: Rows) -> BoolArray:
    """A revoked device gets no update."""
    return np.asarray(rows["body"]["asks_for_lease"] & ~(rows["body"]["is_poll"] | rows["is_revoked"]))


def _may_get_parts(rows: Rows, max_sizes: IntArray) -> BoolArray:
    """No update is built for an address that could not get even an empty part."""
    return _has_fetch(rows) & (max_sizes >= MIN_PART_REPLY_SIZE)


def _needs_cookie(rows: Rows, max_sizes: IntArray) -> BoolArray:
    return _has_fetch(rows) & (max_sizes < MIN_PART_REPLY_SIZE)


class Gateway:
    def __init__(self, committed: CommittedState, server_private_key: bytes, cluster_id: str = "") -> None:
        self._committed = committed
        self._applied_index = committed.state.head_index
        self._rollback_version = committed.find_rollback_version()
        self.sessions = SessionTable(committed, server_private_key)
        secrets = open_secrets(committed.state, server_private_key)
        self._slots = secrets.create_slot_assigner()
        self._stop_tokens = StopTokens(committed, self.sessions, secrets.stop_secret, cluster_id)
        self._permissions = Permissions(committed, self.sessions)
        self._updates = UpdateSource(committed)
        self._arrivals: list[Arrival] = []
        self._unconfirmed: list[Exchanges] = []
        self.unconfirmed_count = 0
        self._waiting: dict[tuple[int, int], tuple[int, Item]] = {}
        """By (agent_index, sequence): the round of the slot, and the exchange that waits for it."""
        self.scheduler = Scheduler(committed, self._slots)
        self.round_close_time = math.inf
        """When the open round is due to close. The caller keeps it current."""
        self.record_contacts: Callable[[Rows], None] | None = None
        """Gets rows of `stops.CONTACT` before their answers are sent, so that every lease has a record."""
        self.grants_leases = True
        """If False, every served reply is a stop."""
        self.pending = PendingSubmissions()
        self.counters: Counter[str] = Counter()
        """Totals for monitoring: bytes, served and dropped requests, and refusals by reason."""
        self.responder = Responder(committed, secrets.cookie_secret, self.counters)
        self.intake = Intake(committed, self.sessions, self.responder)
        self._outcomes = Outcomes(committed, self.pending, self.scheduler)
        self._encoder = ReplyEncoder(committed, self.responder, self.scheduler)

    def receive_datagram(
        self, datagram: bytes, host: str, send: Send, now: float, has_connection: bool = False
    ) -> None:
        """Collect a datagram, which `take_unconfirmed` admits."""
        self.counters["bytes_received"] += len(datagram)
        self._arrivals.append(Arrival(datagram, host, send, now, has_connection))

    def admit_arrivals(self, arrivals: Arrivals, sends_cookies: bool = False) -> None:
        """With `sends_cookies`, a fetch that no head could serve without a cookie is refused at once."""
        batch = self.intake.admit_arrivals(arrivals, MAX_UNCONFIRMED_REQUESTS - self.unconfirmed_count)
        if sends_cookies:
            batch = self._refuse_undersized_fetches(batch)
        if batch:
            self._unconfirmed.append(batch)
            self.unconfirmed_count += len(batch)

    def _refuse_undersized_fetches(self, batch: Exchanges) -> Exchanges:
        """Return the other exchanges."""
        rows = batch.rows
        rows["is_revoked"] = self.sessions.rows["is_revoked"][rows["session_index"]]
        is_undersized = _needs_cookie(rows, get_max_reply_sizes(rows)) & ~rows["body"]["asks_for_outcomes"]
        if undersized := batch.select_rows(is_undersized):
            self.responder.refuse_requests(undersized, RefusalReason.ADDRESS_UNVALIDATED)
        return batch.select_rows(~is_undersized)

    def take_unconfirmed(self) -> Exchanges:
        if self._arrivals:
            arrivals, self._arrivals = self._arrivals, []
            self.admit_arrivals(create_arrivals(arrivals))
        batches, self._unconfirmed, self.unconfirmed_count = self._unconfirmed, [], 0
        return join_batches(batches)

    @property
    def has_waiting_exchanges(self) -> bool:
        return bool(self._waiting)

    def take_waiting(self) -> Exchanges:
        """Return the exchanges that wait for an outcome, so that they can be refused without a majority."""
        waiting, self._waiting = self._waiting, {}
        return join_items([item for _, item in waiting.values()])

    def _set_permissions(self, batch: Exchanges) -> BoolArray:
        """Return which exchanges still have their device's key, which may have changed while they waited."""
        rows = batch.rows
        indexes = rows["session_index"] = self.sessions.load_indexes(
            rows["envelope"]["agent_id"], rows["session_index"]
        )
        self._permissions.set_permissions(rows)
        rows["is_rolled_back"] = rows["header"]["highest_version_seen"] < self._rollback_version
        rows["acknowledged_index"] = self._stop_tokens.read_acknowledged_indexes(batch)
        keys = self.sessions.rows["reply_key"][indexes]
        return np.asarray(keys.view("S32") == rows["reply_key"].view("S32"))

    def refuse_exchanges(self, batch: Exchanges, reason: RefusalReason) -> None:
        """A refusal needs no confirmed head to deliver a stop, because the archive's prefix is committed."""
        if batch:
            self._set_permissions(batch)
            self.responder.refuse_requests(batch, reason, self._stop_tokens.issue_tokens(batch.rows))

    def has_cached_answers(self, batch: Exchanges) -> BoolArray:
        """Return False for each answer that may have to rebuild old versions, or read a device's history."""
        rows, is_cached = batch.rows, np.ones(len(batch), bool)
        indexes = _may_get_parts(rows, get_max_reply_sizes(rows)).nonzero()[0]
        fetches = map(attrgetter("fetch"), batch.payloads[indexes].tolist())
        is_cached[indexes] = list(map(self._updates.is_cached_fetch, fetches))
        indexes = (rows["body"]["asks_for_outcomes"] | rows["body"]["recovers_sequence"]).nonzero()[0]
        arguments = rows["agent_index"][indexes].tolist(), batch.payloads[indexes].tolist()
        is_cached[indexes] &= np.fromiter(map(self._outcomes.has_cached_outcomes, *arguments), bool)
        return is_cached

    def follow_log(self, now: float) -> None:
        if self._committed.state.head_index != self._applied_index:
            self.answer_exchanges(self.apply_entries(), now)

    def apply_entries(self) -> Exchanges:
        """React to the entries since the last call. Return the waiting exchanges that are now due."""
        state = self._committed.state
        if state.head_index == self._applied_index:
            return join_items([])
        for entry in self._committed.iterate_entries(self._applied_index + 1, state.head_index):
            self._stop_tokens.apply_entry(entry)
            match entry.body:
                case Round(manifest=manifest):
                    table = decode_manifest_table(manifest)
                    self.pending.remove_keys(table["agent_index"], table["sequence"])
                case Rollback(step=step):
                    self._rollback_version = max(self._rollback_version, step.version)
                case Enrolment(devices=devices):
                    for device in self.sessions.select_known_devices(devices):
                        if agent_index := self.sessions.update_session(device):
                            self.pending.remove_other_keys(agent_index, device.public_key)
                case Revocation(agent_indexes=agent_indexes):
                    self.sessions.revoke_sessions(list(agent_indexes))
                    for agent_index in agent_indexes:
                        self.pending.remove_agent(agent_index)
        self._applied_index = state.head_index
        self.scheduler.remove_closed_invitations()
        due_keys = [key for key, (slot_round, _) in self._waiting.items() if slot_round < state.round_index]
        batch = join_items([self._waiting.pop(key)[1] for key in due_keys])
        batch.rows["body"]["waits_for_outcome"] = False
        return batch

    def list_candidates(self, span: SlotSpan, block_index: int, first_arrival: int = 0) -> list[Candidate]:
        """Return the invitations to `span`, and the submissions with a slot in it. Those stay pending."""
        invitations = map(create_invitation, self.scheduler.list_invited_agents(span))
        has_slots = partial(self._slots.has_slots, span=span)
        return [*self.pending.list_candidates(block_index, has_slots, first_arrival), *invitations]

    def answer_exchanges(
        self, batch: Exchanges, now: float | FloatArray, limit_rows: LimitRows = iter
    ) -> list[int]:
        """Return the indexes of the rows that `limit_rows` left out. Sending follows every decision."""
        if not batch:
            return []
        rows, state = batch.rows, self._committed.state
        bodies, has_current_key = rows["body"], self._set_permissions(batch)
        if not self.grants_leases:
            rows["may_act"] = False
        tokens = self._stop_tokens.issue_tokens(rows)
        is_ahead = np.maximum(rows["header"]["highest_version_seen"], bodies["base_version"]) > state.version
        is_open = has_current_key & ~is_ahead
        # A refusal has no flags, and a revoked device must also stop using a policy that was rolled back.
        is_revoked = is_open & rows["is_revoked"] & ~(bodies["asks_for_outcomes"] | rows["is_rolled_back"])
        is_open ^= is_revoked

        runs, max_sizes = np.empty(len(rows), object), get_max_reply_sizes(rows)
        if len(indexes := (is_open & bodies["is_poll"]).nonzero()[0]):
            arguments = rows.take(indexes), tokens[indexes], max_sizes[indexes]
            runs[indexes] = self._encoder.encode_poll_replies(*arguments)
        skipped_indexes, later_runs = list[int](), dict[int, Run]()
        if len(indexes := (is_open & ~bodies["is_poll"]).nonzero()[0]):
            lookups, waiting_indexes, skipped_indexes = self._look_up_rows(
                batch, indexes, max_sizes, limit_rows
            )
            is_open[waiting_indexes + skipped_indexes] = False
            if lookups:
                remaining_seconds = np.full(len(rows), self.round_close_time - now)
                later_runs = self._encode_runs(runs, lookups, rows, tokens, max_sizes, remaining_seconds)
        is_served = runs.astype(bool)

        if self.record_contacts:
            contacts = create_contacts(state, rows, (is_served | is_revoked) & bodies["has_report"])
            self.record_contacts(contacts.compress(is_open | is_revoked))
        self._send_runs(batch, runs, is_served, later_runs)
        if np.count_nonzero(is_served) < len(rows):
            self.responder.drop_requests(batch.select_rows(~has_current_key), "dropped_unauthenticated")
            for reason, is_refused in (
                (RefusalReason.CATCHING_UP, has_current_key & is_ahead),
                (RefusalReason.REVOKED, is_revoked),
                (RefusalReason.ADDRESS_UNVALIDATED, is_open & ~is_served),
            ):
                if refused := batch.select_rows(is_refused):
                    stop_tokens = tokens[is_refused] if reason == RefusalReason.REVOKED else None
                    self.responder.refuse_requests(refused, reason, stop_tokens)
        return skipped_indexes

    def _look_up_rows(
        self, batch: Exchanges, indexes: IntArray, max_sizes: IntArray, limit_rows: LimitRows
    ) -> tuple[dict[int, Lookup], list[int], list[int]]:
        """Return the lookups by index, the indexes that wait for an outcome, and those that were left out."""
        rows, index_list = batch.rows.take(indexes), indexes.tolist()
        may_get_parts = _may_get_parts(rows, max_sizes[indexes])
        columns = [batch.payloads[indexes], rows["agent_index"], rows["is_address_validated"], may_get_parts]
        columns.append(_needs_cookie(rows, max_sizes[indexes]))
        arguments = dict(zip(index_list, zip(*(c.tolist() for c in columns), strict=True), strict=True))
        senders = self._list_senders(rows, indexes)
        lookups, waiting_indexes = dict[int, Lookup](), list[int]()
        for index in limit_rows(index_list):
            request, agent_index, is_validated, has_parts, needs_cookie = arguments.pop(index)
            outcomes = self._outcomes.list_outcomes(senders[index], request) if index in senders else ()
            if request.waits_for_outcome and self._hold_exchange(batch, index, agent_index, outcomes[-1]):
                waiting_indexes.append(index)
            elif not needs_cookie:
                lookups[index] = (
                    outcomes,
                    self._outcomes.find_highest_sequence(agent_index) if request.recovers_sequence else 0,
                    self._updates.find_parts(request.fetch, request.fetch.part_count if is_validated else 1)
                    if has_parts
                    else None,
                )
        return lookups, waiting_indexes, list(arguments)

    def _list_senders(self, rows: Rows, indexes: IntArray) -> dict[int, Sender]:
        """Return the sender of each of `rows` that asks for outcomes, by its value of `indexes`."""
        if not len(selection := rows["body"]["asks_for_outcomes"].nonzero()[0]):
            return {}
        rows = rows.take(selection)
        self.scheduler.prepare_decision_rounds(rows["agent_index"].tolist())
        public_keys = self.sessions.rows["public_key"][rows["session_index"]]
        columns = (
            rows["agent_index"],
            rows["is_revoked"],
            public_keys,
            self._encoder.needs_settings(rows["body"]),
            rows["body"]["digest"],
        )
        return dict(
            zip(indexes[selection].tolist(), map(Sender, *(c.tolist() for c in columns)), strict=True)
        )

    def _hold_exchange(self, batch: Exchanges, index: int, agent_index: int, outcome: Outcome) -> bool:
        """Return whether the row at `index` now waits for the round that decides its submission."""
        key = (agent_index, outcome.sequence)
        if (
            not batch.rows["body"]["waits_for_outcome"][index]
            or outcome.code not in _HELD_CODES
            or key in self._waiting
        ):
            return False
        self._waiting[key] = (outcome.value, batch.get_item(index))
        return True

    def _encode_runs(
        self,
        runs: Rows,
        lookups: dict[int, Lookup],
        rows: Rows,
        tokens: Rows,
        max_sizes: IntArray,
        remaining_seconds: FloatArray,
    ) -> dict[int, Run]:
        """Fill in `runs`. Only a first reply has outcomes, so return the runs of the parts after one."""
        indexes = np.fromiter(lookups, np.int64, len(lookups))
        timings = self.scheduler.list_timings(
            rows["agent_index"][indexes], remaining_seconds[indexes], self.pending.has_agent
        )
        first_lookups, later_offsets, later_lookups = list(lookups.values()), list[int](), list[Lookup]()
        for offset, (outcomes, highest_sequence, parts) in enumerate(first_lookups):
            if outcomes and parts and (split := parts.split_first_reply()):
                first_lookups[offset] = outcomes, highest_sequence, split[0]
                later_offsets.append(offset)
                later_lookups.append(((), highest_sequence, split[1]))
        all_indexes = np.concatenate([indexes, indexes[later_offsets]])
        all_runs = self._encoder.encode_replies(
            rows.take(all_indexes),
            tokens[all_indexes],
            max_sizes[all_indexes],
            timings + [timings[offset] for offset in later_offsets],
            first_lookups + later_lookups,
        )
        runs[indexes] = all_runs[: len(indexes)]
        return dict(zip(all_indexes[len(indexes) :].tolist(), all_runs[len(indexes) :].tolist(), strict=True))

    def _send_runs(
        self, batch: Exchanges, runs: Rows, is_served: BoolArray, later_runs: dict[int, Run]
    ) -> None:
        if not len(indexes := is_served.nonzero()[0]):
            return
        poll_count = int(np.count_nonzero(is_served & batch.rows["body"]["is_poll"]))
        self.responder.count_requests("served_poll", poll_count)
        self.responder.count_requests("served", len(indexes) - poll_count)
        all_indexes = np.append(indexes, list(later_runs)) if later_runs else indexes
        replies = self.responder.send_runs(
            batch, [*runs[indexes].tolist(), *later_runs.values()], all_indexes
        )
        if len(replies.sizes) > len(indexes):  # each request has paid for one datagram
            token_counts = np.bincount(replies.request_indexes, minlength=len(batch)) - is_served
            self.sessions.charge_tokens(batch.rows["session_index"], token_counts)
