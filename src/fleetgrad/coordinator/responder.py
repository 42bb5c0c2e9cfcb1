"""What may be sent to the source of a request: cookies, the amplification limit, refusals and sealing."""

import hashlib
from collections import Counter
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.config.replica import Membership
from fleetgrad.coordinator.batches import Batch, Rows
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.membership import encode_device_addresses
from fleetgrad.native.datagrams import PackedReplies, Run, seal_replies
from fleetgrad.protocol.codec import encode_reply
from fleetgrad.protocol.envelope import REPLY_OVERHEAD
from fleetgrad.protocol.messages import (
    COOKIE_SIZE,
    EMPTY_COOKIE,
    MAX_DATAGRAM_SIZE,
    Refusal,
    RefusalReason,
)

_COOKIE_LIFETIME_ROUNDS = 2880
_MAX_PACING_SECONDS = 30.0
MAX_REPLY_SIZE = MAX_DATAGRAM_SIZE - REPLY_OVERHEAD


class Responder:
    def __init__(self, committed: CommittedState, cookie_secret: bytes, counters: Counter[str]) -> None:
        self._committed = committed
        self._counters = counters
        self._membership: Membership | None = None
        self._addresses = b"", b""
        self._cookie_hasher = hashlib.blake2b(
            key=cookie_secret, person=b"fleetgrad-cookie", digest_size=COOKIE_SIZE
        )
        self.transmit_replies: Callable[[PackedReplies, Rows], None] = lambda replies, routes: None
        """Gets the replies to a batch, and its routes. It skips the empty ones."""

    @property
    def pacing_seconds(self) -> float:
        """The "round" of rate limits and retry times. Rounds of hours must not slow a catch-up."""
        return min(self._committed.state.config.round_seconds, _MAX_PACING_SECONDS)

    def get_addresses(self) -> tuple[bytes, bytes]:
        """Return the address list and its summary. Both are empty until the membership first changes."""
        if (membership := self._committed.state.membership) is not self._membership:
            self._addresses = encode_device_addresses(membership) if membership else (b"", b"")
            self._membership = membership
        return self._addresses

    def _create_cookies(self, rows: Rows, indexes: IntArray, period: int) -> IntArray:
        """A cookie is the token whose echo proves that the agent receives what is sent to its host."""
        digests = []
        agent_indexes, hosts = rows["agent_index"][indexes].tolist(), rows["host"][indexes].tolist()
        for agent_index, host in zip(agent_indexes, hosts, strict=True):
            hasher = self._cookie_hasher.copy()
            hasher.update(b"%d %d %s" % (agent_index, period, host))
            digests.append(hasher.digest())
        return np.frombuffer(b"".join(digests), "<u8")

    def _get_period(self) -> int:
        return self._committed.state.round_index // _COOKIE_LIFETIME_ROUNDS

    def set_cookies(self, rows: Rows, sessions: Rows) -> None:
        """Give `rows` their current cookies. Sessions keep them, since a device's address rarely changes."""
        period, indexes = self._get_period(), rows["session_index"]
        rows["cookie"] = sessions["cookie"][indexes]
        is_new = (sessions["cookie_period"][indexes] != period) | (
            sessions["cookie_host"][indexes] != rows["host"]
        )
        if len(new_rows := is_new.nonzero()[0]):
            indexes = indexes[new_rows]
            rows["cookie"][new_rows] = sessions["cookie"][indexes] = self._create_cookies(
                rows, new_rows, period
            )
            sessions["cookie_period"][indexes], sessions["cookie_host"][indexes] = (
                period,
                rows["host"][new_rows],
            )

    def validate_addresses(self, rows: Rows) -> None:
        """Accept the cookies of the current period and of the previous one."""
        cookies, is_validated = rows["header"]["cookie"], rows["is_address_validated"]
        is_validated |= cookies == rows["cookie"]
        if len(indexes := ((cookies != 0) & ~is_validated).nonzero()[0]):
            is_validated[indexes] = cookies[indexes] == self._create_cookies(
                rows, indexes, self._get_period() - 1
            )

    def refuse_requests(
        self,
        batch: Batch[Any],
        reason: RefusalReason,
        stop_tokens: Rows | None = None,
        values: IntArray | None = None,
    ) -> None:
        """By default, `values` has the milliseconds before a retry."""
        if values is None:
            values = _get_retry_milliseconds(reason, batch.rows["agent_index"], self.pacing_seconds)
        tokens = [b""] * len(batch) if stop_tokens is None else stop_tokens.tolist()
        arguments = zip(values.tolist(), tokens, get_max_reply_sizes(batch.rows).tolist(), strict=True)
        runs = [_encode_refusal(reason, *item) for item in arguments]
        if None in runs:
            is_undersized = np.array([run is None for run in runs])
            self.drop_requests(batch.select_rows(is_undersized), "dropped_undersized")
            batch = batch.select_rows(~is_undersized)
        self.count_requests(f"refused_{reason.name.lower()}", len(batch))
        self.send_runs(batch, list(filter(None, runs)), np.arange(len(batch)))

    def count_requests(self, counter_name: str, count: int) -> None:
        if count:
            self._counters[counter_name] += count

    def send_runs(self, batch: Batch[Any], runs: Sequence[Run], indexes: IntArray) -> PackedReplies:
        """Each run is for the row at its index. Sealing replaces its empty cookie."""
        rows = batch.rows
        replies = seal_replies(runs, indexes, rows["reply_key"], rows["envelope"]["nonce"], rows["cookie"])
        self.send_replies(batch, replies)
        return replies

    def send_replies(self, batch: Batch[Any], replies: PackedReplies) -> None:
        """A row without a datagram is left as it is."""
        self._counters["bytes_sent"] += len(replies.data)
        if routed_count := np.count_nonzero(batch.rows["has_route"]):
            self.transmit_replies(replies, batch.rows["route"])
        if routed_count < len(batch):
            for send, datagrams in zip(batch.senders.tolist(), replies.list_datagrams(), strict=True):
                if send and datagrams:
                    send(datagrams)

    def drop_requests(self, batch: Batch[Any], counter_name: str) -> None:
        self.count_requests(counter_name, len(batch))
        for send in filter(None, batch.senders.tolist()):
            send([])


def get_max_reply_sizes(rows: Rows) -> IntArray:
    """Return each plaintext's limit. An address that may be forged never gets more bytes than it sent."""
    return np.where(rows["is_address_validated"], MAX_REPLY_SIZE, rows["size"] - REPLY_OVERHEAD)


@lru_cache(4096)
def _encode_refusal(reason: RefusalReason, value: int, stop_token: bytes, max_size: int) -> Run | None:
    if len(plaintext := encode_reply(Refusal(reason, EMPTY_COOKIE, value, stop_token))) <= max_size:
        return Run(plaintext)
    return _encode_refusal(reason, value, b"", max_size) if stop_token else None


def _get_retry_milliseconds(reason: RefusalReason, agent_indexes: IntArray, round_seconds: float) -> IntArray:
    match reason:
        case RefusalReason.ADDRESS_UNVALIDATED:
            max_rounds = 0.0
        case RefusalReason.NO_QUORUM | RefusalReason.CATCHING_UP:
            max_rounds = 0.1  # another replica can probably answer in time for the slot
        case _:
            max_rounds = 2.0
    # Spread the agents over the interval, so that a refused burst does not return as a burst.
    spreads = 0.5 + agent_indexes % 509 / 1018
    return np.asarray(np.rint(max_rounds * spreads * round_seconds * 1000), np.int64)
