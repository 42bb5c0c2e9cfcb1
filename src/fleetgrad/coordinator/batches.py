"""Requests as rows of an array, from their arrival to their answer.

A request's **header** has the fields that differ between devices, and is read on arrays. Its **body** is the
rest. Most polls and fetches of a fleet share a few bodies, so each is decoded once.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.native.datagrams import HOST, ROUTE
from fleetgrad.protocol.envelope import ENVELOPE_VERSION, KEY_SIZE, NONCE_SIZE, REQUEST_OVERHEAD
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, SUBMISSION_DIGEST_SIZE, Request

Rows = NDArray[Any]
Payload = TypeVar("Payload")

Send = Callable[[list[bytes]], None]
"""Called exactly once per received datagram, with its replies. No replies means that it is dropped."""

KEY = np.dtype(f"V{KEY_SIZE}")
ENVELOPE = np.dtype([("version", "u1"), ("agent_id", "<i8"), ("nonce", f"V{NONCE_SIZE}")])
HEADER = np.dtype(
    [
        ("message_version", "u1"),
        ("counter", "<u4"),
        ("fingerprint", "<u4"),
        ("cookie", "<u8"),
        ("highest_version_seen", "<u8"),
    ]
)
BODY = np.dtype(
    [
        *((name, "<u8") for name in ("base_version", "held_version")),
        ("root_fingerprint", "<i8"),  # or -1
        ("digest", f"V{SUBMISSION_DIGEST_SIZE}"),
        *((name, "<u4") for name in ("release", "settings_digest")),
        *((name, "u1") for name in ("activity", "fault")),
        *((name, "?") for name in ("is_malformed", "is_poll", "asks_for_lease", "asks_for_outcomes")),
        *((name, "?") for name in ("has_sections", "has_stop_token", "has_report", "has_held_version")),
        *((name, "?") for name in ("requests_addresses", "waits_for_outcome", "recovers_sequence")),
        *((name, "?") for name in ("has_settings_digest", "has_report_section", "states_root")),
    ]
)
"""What the decisions on arrays read of a body. `base_version` and `digest` are those of the submission."""
ROW = np.dtype(
    [
        ("arrival_time", "f8"),
        ("size", "i8"),
        ("session_index", "i8"),
        ("agent_index", "i8"),
        ("acknowledged_index", "i8"),
        ("cookie", "<u8"),  # the current one for `host`
        ("reply_key", KEY),
        ("body", BODY),
        ("route", ROUTE),
        ("envelope", ENVELOPE),
        ("header", HEADER),
        ("host", HOST),
        ("has_route", "?"),  # otherwise the replies go to the request's `Send`
        ("is_address_validated", "?"),
        *(
            (name, "?") for name in ("is_revoked", "may_act", "is_canary", "is_rolled_back")
        ),  # as last answered
    ],
    align=True,
)


def read_prefixes(items: Sequence[bytes], dtype: np.dtype[Any]) -> Rows:
    """Return the first bytes of each item as a record. A short item is padded with zeros."""
    return np.array(items, f"S{dtype.itemsize}").view(dtype)


def create_object_array(items: Iterable[Any], count: int) -> Rows:
    return np.fromiter(items, object, count)


class Item(NamedTuple):
    """One request of a batch, for a queue."""

    row: bytes
    payload: Any
    send: Send | None


class Batch(Generic[Payload]):
    __slots__ = ("payloads", "rows", "senders")

    def __init__(self, rows: Rows, payloads: Rows, senders: Rows) -> None:
        self.rows, self.payloads, self.senders = rows, payloads, senders

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, selection: slice) -> "Batch[Payload]":
        return Batch(self.rows[selection], self.payloads[selection], self.senders[selection])

    def __add__(self, other: "Batch[Payload]") -> "Batch[Payload]":
        return join_batches([self, other])

    def take_rows(self, indexes: IntArray) -> "Batch[Payload]":
        return Batch(self.rows.take(indexes), self.payloads[indexes], self.senders[indexes])

    def select_rows(self, is_selected: BoolArray) -> "Batch[Payload]":
        indexes = is_selected.nonzero()[0]
        return self if len(indexes) == len(self.rows) else self.take_rows(indexes)

    def get_item(self, index: int) -> Item:
        return Item(self.rows[index : index + 1].tobytes(), self.payloads[index], self.senders[index])


Arrivals = Batch[bytes]
"""The payloads are datagrams."""
Exchanges = Batch[Request]
"""Authenticated requests. The payloads are shared between rows, and their header fields are zero."""


def _join_rows(parts: Iterable[bytes]) -> Rows:
    """`np.concatenate` would compare the fields of each part, which takes longer than the copy."""
    return np.frombuffer(bytearray().join(parts), ROW)


def join_items(items: Sequence[Item]) -> Batch[Any]:
    rows, payloads, senders = zip(*items, strict=True) if items else ((), (), ())
    return Batch(_join_rows(rows), *(create_object_array(c, len(items)) for c in (payloads, senders)))


def join_batches(batches: Sequence[Batch[Payload]]) -> Batch[Payload]:
    if len(batches) <= 1:
        return batches[0] if batches else join_items([])
    rows = _join_rows(batch.rows.tobytes() for batch in batches)
    payloads = np.concatenate([batch.payloads for batch in batches])
    return Batch(rows, payloads, np.concatenate([batch.senders for batch in batches]))


def _create_arrivals(datagrams: Sequence[bytes], hosts: Any, times: Any, senders: Rows) -> Arrivals:
    rows = np.zeros(len(datagrams), ROW)
    rows["arrival_time"], rows["size"], rows["host"] = times, list(map(len, datagrams)), hosts
    rows["envelope"] = read_prefixes(datagrams, ENVELOPE)
    return Batch(rows, create_object_array(datagrams, len(rows)), senders)


def create_routed_arrivals(datagrams: Sequence[bytes], routes: Rows, hosts: Rows, now: float) -> Arrivals:
    arrivals = _create_arrivals(datagrams, hosts, now, np.empty(len(datagrams), object))
    arrivals.rows["route"], arrivals.rows["has_route"] = routes, True
    return arrivals


class Arrival(NamedTuple):
    """A datagram whose replies go to a callback."""

    datagram: bytes
    host: str
    send: Send
    time: float
    has_connection: bool
    """The transport validated the address."""


def create_arrivals(items: Sequence[Arrival]) -> Arrivals:
    datagrams, hosts, senders, times, has_connections = zip(*items, strict=True)
    arrivals = _create_arrivals(datagrams, hosts, times, create_object_array(senders, len(items)))
    arrivals.rows["is_address_validated"] = has_connections
    return arrivals


def has_valid_envelope(rows: Rows) -> BoolArray:
    sizes = rows["size"]
    return np.asarray(
        (rows["envelope"]["version"] == ENVELOPE_VERSION)
        & (rows["envelope"]["agent_id"] >= 0)
        & (sizes > REQUEST_OVERHEAD)
        & (sizes <= MAX_DATAGRAM_SIZE)
    )
