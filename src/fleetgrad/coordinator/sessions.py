"""What a gateway remembers about each agent, as rows of an array: keys, a replay window and a rate limit.

Invariant: the replay window and the rate limit decide a batch as they would decide its requests one by one,
in a number of array operations that does not depend on how often an agent repeats.

None of this is needed for safety. At-most-once application rests on the committed manifests alone.
"""

import sys
from collections.abc import Callable, Mapping
from itertools import compress, repeat
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.coordinator.batches import KEY, Rows
from fleetgrad.coordinator.committed import AgentRecord, CommittedState
from fleetgrad.coordinator.entries import Device
from fleetgrad.native.datagrams import HOST
from fleetgrad.protocol.envelope import (
    EnvelopeError,
    SessionKeys,
    compute_agent_id,
    derive_public_key,
    hash_device_names,
)

MAX_SESSIONS = 1_000_000
"""A session takes about 350 bytes."""
_NO_AGENT_ID = -1
_EVICTED_SHARE = 1 / 16
REPLAY_WINDOW_SIZE = 64
"""The bits of `counter_bitmap`. NumPy shifts by more to zero."""
BURST_TOKENS = 64.0
TOKENS_PER_ROUND = 8.0
"""One token buys one reply datagram. An honest agent uses about two per window."""

SESSION = np.dtype(
    [
        ("agent_id", "i8"),
        ("agent_index", "i8"),
        ("public_key", KEY),
        ("request_key", KEY),
        ("reply_key", KEY),
        ("is_revoked", "?"),
        ("last_use", "i8"),
        ("tokens", "f8"),
        ("refill_time", "f8"),
        ("next_refusal_time", "f8"),  # until then, replayed and rate-limited requests are dropped in silence
        ("virtual_time", "f8"),  # the caller's: when the agent's share of the worker has paid for its answers
        ("highest_counter", "i8"),
        ("counter_bitmap", "u8"),
        ("cookie", "<u8"),  # `Responder` maintains the last cookie and its inputs
        ("cookie_period", "i8"),
        ("cookie_host", HOST),
        ("permission_number", "i8"),  # `Permissions` maintains it and the next two
        ("is_in_rollout", "?"),
        ("is_canary", "?"),
        ("history_number", "i8"),  # `StopTokens` maintains it and the next two; 0 if they are unknown
        ("stop_index", "i8"),
        ("stop_version", "u8"),
    ],
    align=True,
)
_INITIAL_VALUES = BURST_TOKENS, -np.inf, -np.inf, -np.inf, 0, 0, 0, -1, b"", 0, False, False, 0, 0, 0
"""Of the fields from `tokens` on."""


class Limits(NamedTuple):
    """For each request."""

    is_fresh: BoolArray
    """Its counter is new, and within the replay window."""
    has_token: BoolArray
    highest_counters: IntArray


class SessionTable:
    """A session's index is valid until sessions are added. Index 0 stands for an agent without one."""

    def __init__(self, committed: CommittedState, server_private_key: bytes) -> None:
        self._committed = committed
        self._private_key = server_private_key
        self._public_key = derive_public_key(server_private_key)
        self.rows: Rows = np.zeros(4, SESSION)
        """A new array replaces it when sessions are added."""
        self._indexes: dict[int, int] = {}
        self._free_indexes: list[int] = []
        self._labels = [""]
        self._use_count = 0
        self.get_keys: Callable[[AgentRecord], SessionKeys] = self._derive_keys
        """The caller may replace it with a table of the same keys."""

    def _derive_keys(self, record: AgentRecord) -> SessionKeys:
        return SessionKeys.derive_for_server(self._public_key, self._private_key, record.public_key)

    def __contains__(self, agent_id: int) -> bool:
        return agent_id in self._indexes

    def get_labels_json(self, index: int) -> str:
        return self._labels[index]

    def find_indexes(self, agent_ids: IntArray) -> IntArray:
        return np.fromiter(map(self._indexes.get, agent_ids.tolist(), repeat(0)), np.int64, len(agent_ids))

    def load_indexes(self, agent_ids: IntArray, earlier_indexes: IntArray) -> IntArray:
        """Return `find_indexes`, after adding the session of each enrolled agent that has none.

        `earlier_indexes` may be outdated or 0. Where they are right, they save a lookup.
        """
        indexes = earlier_indexes.copy()
        if len(rows := ((self.rows["agent_id"][indexes] != agent_ids) | (indexes == 0)).nonzero()[0]):
            indexes[rows] = self.find_indexes(agent_ids[rows])
        self._use_count += 1
        self.rows["last_use"][indexes] = self._use_count
        if np.count_nonzero(indexes) == len(indexes):
            return indexes
        records = {i: self._committed.find_agent(i) for i in set(agent_ids[indexes == 0].tolist())}
        self.add_sessions({agent_id: record for agent_id, record in records.items() if record})
        return self.find_indexes(agent_ids)

    def add_sessions(self, records: Mapping[int, AgentRecord]) -> None:
        """Take `records`, by agent ID, that were just read. One with an unusable key gets no session."""
        for agent_id, record in records.items():
            if agent_id in self._indexes:
                continue
            try:
                keys = self.get_keys(record)
            except EnvelopeError:
                continue
            index = self._indexes[agent_id] = self._allocate_index()
            self._labels[index] = sys.intern(record.labels_json)  # most devices share theirs with many others
            identity = agent_id, record.agent_index, record.public_key, keys.request_key, keys.reply_key
            self.rows[index] = *identity, record.is_revoked, self._use_count, *_INITIAL_VALUES

    def _allocate_index(self) -> int:
        if not self._free_indexes and len(self._labels) <= MAX_SESSIONS:
            if len(self._labels) == len(self.rows):
                rows, self.rows = self.rows, np.zeros(min(2 * len(self.rows), MAX_SESSIONS + 1), SESSION)
                self.rows.view(np.uint8)[: rows.nbytes] = rows.view(np.uint8)
            self._labels.append("")
            return len(self._labels) - 1
        if not self._free_indexes:  # evict the least recently used sessions
            count = int(len(self._indexes) * _EVICTED_SHARE)
            indexes = 1 + self.rows["last_use"][1 : len(self._labels)].argpartition(count)[: count + 1]
            self._remove_sessions(indexes)
        return self._free_indexes.pop()

    def _remove_sessions(self, indexes: IntArray) -> None:
        self._free_indexes += map(self._indexes.pop, self.rows["agent_id"][indexes].tolist())
        self.rows["agent_id"][indexes] = _NO_AGENT_ID

    def select_known_devices(self, devices: list[Device]) -> list[Device]:
        """Return those of `devices` that have a session, which few of a large enrolment do."""
        agent_ids = hash_device_names([device.name for device in devices]).tolist()
        return list(compress(devices, map(self._indexes.__contains__, agent_ids)))

    def update_session(self, device: Device) -> int | None:
        """Apply an enrolment, and return the agent index if the device had a session.

        Only a new key ends the session, since the replay window belongs to the key.
        """
        agent_id = compute_agent_id(device.name)
        if (index := self._indexes.get(agent_id)) is None:
            return None
        if self.rows["public_key"][index].tobytes() == device.public_key:
            self._labels[index] = sys.intern(msgspec.json.encode(device.labels).decode())
            self.rows["permission_number"][index] = self.rows["history_number"][index] = 0
        else:
            self._remove_sessions(np.array([index]))
        return int(self.rows["agent_index"][index])

    def revoke_sessions(self, agent_indexes: list[int]) -> None:
        rows = self.rows[: len(self._labels)]
        indexes = np.flatnonzero(np.isin(rows["agent_index"], agent_indexes))
        rows["is_revoked"][indexes], rows["history_number"][indexes] = True, 0

    def apply_limits(
        self, indexes: IntArray, counters: IntArray, times: FloatArray, round_seconds: float
    ) -> Limits:
        """Record the requests' counters, and take a token for each fresh one."""
        order = indexes.argsort(kind="stable")
        indexes, inverse = indexes[order], order.argsort()
        sessions = self.rows.take(indexes)
        is_fresh, highest_counters = self._record_counters(
            indexes, sessions, counters[order].astype(np.int64)
        )
        has_token = self._take_tokens(indexes, sessions, is_fresh, times[order], round_seconds)
        return Limits(is_fresh[inverse], has_token[inverse], highest_counters[inverse])

    # In the next two methods, `indexes` ascends. Where it repeats, NumPy assigns the last request's value.

    def _record_counters(
        self, indexes: IntArray, sessions: Rows, counters: IntArray
    ) -> tuple[BoolArray, IntArray]:
        previous_counters, bitmaps = sessions["highest_counter"], sessions["counter_bitmap"]
        keys = indexes << 32 | counters
        highest_counters = np.maximum(np.maximum.accumulate(keys) & 0xFFFFFFFF, previous_counters)
        was_seen = bitmaps >> (previous_counters - counters).view(np.uint64) & 1
        is_fresh = (highest_counters - counters < REPLAY_WINDOW_SIZE) & (was_seen == 0)
        order = keys.argsort(kind="stable")
        sorted_keys = keys[order]
        is_fresh[order[1:][sorted_keys[1:] == sorted_keys[:-1]]] = False
        counter_column, bitmap_column = self.rows["highest_counter"], self.rows["counter_bitmap"]
        counter_column[indexes] = highest_counters
        last_counters = counter_column[indexes]
        bitmap_column[indexes] = bitmaps << (last_counters - previous_counters).view(np.uint64)
        np.bitwise_or.at(bitmap_column, indexes, 1 << (last_counters - counters).view(np.uint64))
        return is_fresh, highest_counters

    def _take_tokens(
        self, indexes: IntArray, sessions: Rows, is_fresh: BoolArray, times: FloatArray, round_seconds: float
    ) -> BoolArray:
        refill_times = np.maximum(times, sessions["refill_time"])
        refills = (refill_times - sessions["refill_time"]) * (TOKENS_PER_ROUND / round_seconds)
        tokens = np.minimum(sessions["tokens"] + refills, BURST_TOKENS)
        totals = is_fresh.cumsum()
        fresh_counts = totals - (totals - is_fresh)[indexes.searchsorted(indexes)]
        self.rows["tokens"][indexes] = tokens - np.minimum(fresh_counts, np.maximum(np.floor(tokens), 0))
        self.rows["refill_time"][indexes] = refill_times
        return np.asarray(is_fresh & (fresh_counts <= tokens))

    def charge_tokens(self, indexes: IntArray, token_counts: IntArray) -> None:
        np.subtract.at(self.rows["tokens"], indexes, token_counts.astype(float))

    def claim_refusals(self, indexes: IntArray, times: FloatArray, round_seconds: float) -> BoolArray:
        """Return which of these requests get a refusal: one of each agent per round."""
        due_rows = (times >= self.rows["next_refusal_time"][indexes]).nonzero()[0]
        claimed = due_rows[np.unique(indexes[due_rows], return_index=True)[1]]
        self.rows["next_refusal_time"][indexes[claimed]] = times[claimed] + round_seconds
        is_claimed = np.zeros(len(indexes), bool)
        is_claimed[claimed] = True
        return is_claimed
