"""The plaintexts that serve a batch, given the permissions in its rows.

The replies of a fleet differ in few fields, apart from their cookies, slots, outcomes and parts. So each
column of arguments is decided on arrays, and each distinct combination is encoded once, as a **frame**.
"""

from collections.abc import Iterable
from dataclasses import replace
from functools import lru_cache
from itertools import repeat
from typing import Any

import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.coordinator.batches import Rows, create_object_array
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.responder import Responder
from fleetgrad.coordinator.scheduler import Scheduler, Timing
from fleetgrad.native.datagrams import Run
from fleetgrad.protocol.codec import encode_agent_fields, encode_part_header, encode_reply, encode_reply_frame
from fleetgrad.protocol.messages import (
    CANARY,
    EMPTY_COOKIE,
    Outcome,
    OutcomeCode,
    PollReply,
    Reply,
    Schedule,
    UpdatePart,
)

_CACHED_REPLY_COUNT = 256
_EMPTY_PART = UpdatePart(0, 0, b"", 0, 0, b"")
_EMPTY_OUTCOME = Outcome(0, OutcomeCode.UNKNOWN)
_PART_HEADER_SIZE = len(encode_part_header(0, 0, b"", 0, 0))
MIN_PART_REPLY_SIZE = len(
    encode_reply(Reply(EMPTY_COOKIE, Schedule(0, 0, 0, 0, 0, 0, (0,)), part=_EMPTY_PART))
)
_PERMISSION_COLUMNS = "is_address_validated", "is_rolled_back", "may_act", "is_canary"

Lookup = tuple[tuple[Outcome, ...], int, Run | None]
"""(outcomes, highest_sequence, parts): what a reply needs from the archive."""
_Frame = tuple[bytes, int, bytes]
"""(head, slot_count, tail). The slots that fit and the outcomes lie between the head and the tail."""


def _encode_fitting_frame(reply: Reply, max_size: int, has_sections: bool) -> _Frame | None:
    """For a client that reads sections, omit the address summary and then the last slots if need be."""
    excess_size, slot_rounds = len(encode_reply(reply)) - max_size, reply.schedule.slot_rounds
    if excess_size > 0 and reply.address_summary:
        return _encode_fitting_frame(replace(reply, address_summary=b""), max_size, has_sections)
    if reply.is_address_validated and reply.stop_token and excess_size >= len(slot_rounds):
        # The next poll gets the token.
        return _encode_fitting_frame(replace(reply, stop_token=b""), max_size, has_sections)
    if excess_size > 0:
        if not (has_sections and excess_size < len(slot_rounds)):
            return None
        reply = replace(reply, schedule=replace(reply.schedule, slot_rounds=slot_rounds[:-excess_size]))
    head, tail = encode_reply_frame(reply)
    return head, len(reply.schedule.slot_rounds), tail


def _create_run(
    frame: _Frame | None,
    round_index: int,
    slot_rounds: tuple[int, ...],
    outcomes: tuple[Outcome, ...],
    parts: Run | None,
) -> Run | None:
    if frame is None:
        return None
    head, slot_count, tail = frame
    prefix = head + encode_agent_fields(round_index, slot_rounds[:slot_count], outcomes) + tail
    if parts is None:
        return Run(prefix)
    return Run(prefix + parts.prefix, parts.data, parts.start, parts.end, parts.part_size)


class ReplyEncoder:
    """A result of None means that the request's address may not get the reply."""

    def __init__(self, committed: CommittedState, responder: Responder, scheduler: Scheduler) -> None:
        self._committed = committed
        self._responder = responder
        self._scheduler = scheduler
        # The first argument of each only keeps its cache current.
        self._get_poll_reply = lru_cache(_CACHED_REPLY_COUNT)(self._encode_poll_reply)
        self._get_frame = lru_cache(_CACHED_REPLY_COUNT)(self._encode_frame)

    def _get_stable_version(self, is_canary: bool) -> int | None:
        if (policy := self._committed.state.stable_policy) is None:
            return None
        return CANARY if is_canary else policy.version

    def _list_arguments(self, rows: Rows, *columns: Rows) -> list[Iterable[Any]]:
        columns = *(rows[name] for name in _PERMISSION_COLUMNS), *columns
        return [repeat(self._committed.state.head_index), *(column.tolist() for column in columns)]

    def encode_poll_replies(self, rows: Rows, stop_tokens: Rows, max_sizes: IntArray) -> Rows:
        arguments = self._list_arguments(rows, stop_tokens, max_sizes, rows["body"]["requests_addresses"])
        return create_object_array(map(self._get_poll_reply, *arguments), len(rows))

    def _encode_poll_reply(
        self,
        head_index: int,
        is_address_validated: bool,
        is_rolled_back: bool,
        may_act: bool,
        is_canary: bool,
        stop_token: bytes,
        max_size: int,
        requests_addresses: bool,
    ) -> Run | None:
        reply = PollReply(EMPTY_COOKIE, is_address_validated, is_rolled_back, may_act, stop_token)
        reply.lease_seconds = self._committed.state.config.lease_seconds
        if may_act and not is_rolled_back:
            reply.stable_version = self._get_stable_version(is_canary)
        address_list, reply.address_summary = self._responder.get_addresses()
        reply.address_list = address_list if requests_addresses else b""
        if len(plaintext := encode_reply(reply)) > max_size:
            plaintext = encode_reply(replace(reply, address_summary=b"", address_list=b""))
        return Run(plaintext) if len(plaintext) <= max_size else None

    def _has_other_settings(self, bodies: Rows) -> BoolArray:
        if (settings := self._committed.state.device_settings) is None:
            return np.zeros(len(bodies), bool)
        digest = int.from_bytes(settings.digest, "little")
        return np.asarray((bodies["settings_digest"] != digest) | ~bodies["has_settings_digest"])

    def needs_settings(self, bodies: Rows) -> BoolArray:
        """A device without a digest trains with the settings that it was provisioned with."""
        is_compared = (bodies["settings_digest"] != 0) | self._committed.state.requires_device_settings
        return np.asarray(is_compared & self._has_other_settings(bodies))

    def encode_replies(
        self,
        rows: Rows,
        stop_tokens: Rows,
        max_sizes: IntArray,
        timings: list[Timing],
        lookups: list[Lookup],
    ) -> Rows:
        """Return a run for each row."""
        bodies, (outcomes, highest_sequences, parts) = rows["body"], zip(*lookups, strict=True)
        # A device's first fetch has no status section, but its first gradient needs the settings too.
        takes_settings = bodies["has_settings_digest"] | (bodies["has_report_section"] & self._accepts_status)
        takes_settings &= bodies["asks_for_lease"] & ~rows["is_revoked"]
        part_sizes = [_PART_HEADER_SIZE + min(p.end - p.start, p.part_size) if p else 0 for p in parts]
        arguments = self._list_arguments(
            rows,
            stop_tokens,
            max_sizes - part_sizes,
            bodies["has_sections"],
            bodies["asks_for_lease"],
            takes_settings & self._has_other_settings(bodies),
            ~takes_settings & self.needs_settings(bodies),
            np.array(part_sizes, bool),
        )
        round_indexes, milliseconds, slots = zip(*timings, strict=True)
        counts = map(len, slots), map(len, outcomes)
        frames = map(self._get_frame, *arguments, round_indexes, milliseconds, *counts, highest_sequences)
        return create_object_array(map(_create_run, frames, round_indexes, slots, outcomes, parts), len(rows))

    @property
    def _accepts_status(self) -> bool:
        return self._committed.state.job_index > 0  # the log holds the job only after every upgrade

    def _encode_frame(
        self,
        head_index: int,
        is_address_validated: bool,
        is_rolled_back: bool,
        may_act: bool,
        is_canary: bool,
        stop_token: bytes,
        max_size: int,
        has_sections: bool,
        has_fetch: bool,
        has_settings: bool,
        needs_settings: bool,
        has_part: bool,
        round_index: int,
        remaining_milliseconds: int,
        slot_count: int,
        outcome_count: int,
        highest_sequence: int,
    ) -> _Frame | None:
        """`max_size` excludes the part."""
        timing = round_index, remaining_milliseconds, (round_index,) * slot_count
        state, schedule = self._committed.state, self._scheduler.create_schedule(timing)
        reply = Reply(
            EMPTY_COOKIE,
            schedule,
            is_address_validated,
            highest_sequence,
            (_EMPTY_OUTCOME,) * outcome_count,
            _EMPTY_PART if has_part else None,
            is_rolled_back,
            self._accepts_status,
            needs_settings,
            state.device_settings if has_settings else None,
            may_act,
            stop_token,
        )
        if has_sections:
            _, reply.address_summary = self._responder.get_addresses()
        if has_sections and has_fetch:
            reply.stable_version = self._get_stable_version(is_canary)
            if may_act:
                reply.lease_seconds = state.config.lease_seconds
        return _encode_fitting_frame(reply, max_size + _PART_HEADER_SIZE * has_part, has_sections)
