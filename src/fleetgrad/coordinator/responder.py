"""What may be sent to the source of a request: cookies, the amplification limit, refusals and sealing."""

import hashlib
import os
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.sessions import Session
from fleetgrad.protocol.codec import encode_reply
from fleetgrad.protocol.envelope import NONCE_SIZE, REPLY_OVERHEAD
from fleetgrad.protocol.messages import COOKIE_SIZE, Refusal, RefusalReason, Request

_COOKIE_LIFETIME_ROUNDS = 2880
_MAX_PACING_SECONDS = 30.0

Send = Callable[[list[bytes]], None]
"""Called exactly once per received datagram, with its replies. No replies means that it is dropped."""


@dataclass(slots=True)
class Exchange:
    """An authenticated request and the way back to its sender."""

    session: Session
    nonce: bytes
    send: Send
    request_size: int
    cookie: bytes
    is_address_validated: bool
    request: Request
    digest: bytes = b""
    """Of the submission, once it is computed."""


class Responder:
    def __init__(self, committed: CommittedState, server_private_key: bytes, counters: Counter[str]) -> None:
        self._committed = committed
        self._counters = counters
        self._cookie_hasher = hashlib.blake2b(
            key=server_private_key, person=b"fleetgrad-cookie", digest_size=COOKIE_SIZE
        )

    @property
    def pacing_seconds(self) -> float:
        """The "round" of rate limits and retry times. Rounds of hours must not slow a catch-up."""
        return min(self._committed.state.config.round_seconds, _MAX_PACING_SECONDS)

    def create_cookie(self, session: Session, host: str, age: int = 0) -> bytes:
        """Return the token whose echo proves that the agent receives what is sent to `host`."""
        period = self._committed.state.round_index // _COOKIE_LIFETIME_ROUNDS - age
        hasher = self._cookie_hasher.copy()
        hasher.update(f"{session.agent_index} {period} {host}".encode())
        return hasher.digest()

    def refuse_once_per_round(self, exchange: Exchange, reason: RefusalReason, now: float) -> None:
        if now < exchange.session.next_refusal_time:
            self.drop_request(exchange.send, f"dropped_{reason.name.lower()}")
            return
        exchange.session.next_refusal_time = now + self.pacing_seconds
        self.refuse_exchange(exchange, reason)

    def refuse_exchange(self, exchange: Exchange, reason: RefusalReason) -> None:
        value = _get_refusal_value(reason, exchange.session, self.pacing_seconds)
        plaintext = encode_reply(Refusal(reason, exchange.cookie, value))
        if may_send(exchange, plaintext):
            self.send_replies(exchange, [plaintext], f"refused_{reason.name.lower()}")
        else:
            self.drop_request(exchange.send, "dropped_undersized")

    def send_replies(self, exchange: Exchange, plaintexts: list[bytes], counter_name: str) -> None:
        keys = exchange.session.keys
        datagrams = [keys.seal_reply(exchange.nonce, os.urandom(NONCE_SIZE), text) for text in plaintexts]
        self._counters[counter_name] += 1
        self._counters["bytes_sent"] += sum(map(len, datagrams))
        exchange.send(datagrams)

    def drop_request(self, send: Send, counter_name: str) -> None:
        self._counters[counter_name] += 1
        send([])


def may_send(exchange: Exchange, plaintext: bytes) -> bool:
    """An address that may be forged never gets more bytes than came from it."""
    return exchange.is_address_validated or len(plaintext) + REPLY_OVERHEAD <= exchange.request_size


def _get_refusal_value(reason: RefusalReason, session: Session, round_seconds: float) -> int:
    match reason:
        case RefusalReason.REPLAYED:
            return session.highest_counter
        case RefusalReason.ADDRESS_UNVALIDATED:
            return 0
        case RefusalReason.NO_QUORUM | RefusalReason.CATCHING_UP:
            max_rounds = 0.1  # another replica can probably answer in time for the slot
        case _:
            max_rounds = 2.0
    # Spread the agents over the interval, so that a refused burst does not return as a burst.
    spread = 0.5 + session.agent_index % 509 / 1018
    return round(max_rounds * spread * round_seconds * 1000)
