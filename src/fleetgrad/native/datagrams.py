"""Receiving, opening, sealing and sending batches of datagrams: the interface of `datagrams.c`.

Invariant: the library gets only buffers that this module has allocated or checked, so no argument and no
datagram can make it access other memory.
"""

import ctypes
import os
from collections.abc import Callable, Sequence
from itertools import chain, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from fleetgrad.arrays import IntArray
from fleetgrad.protocol.envelope import KEY_SIZE, NONCE_SIZE, REPLY_OVERHEAD
from fleetgrad.protocol.messages import COOKIE_SIZE, MAX_DATAGRAM_SIZE

LIBRARY_PATH = Path(__file__).with_name("libdatagrams.so")
ROUTE = np.dtype("V44")
"""The addresses of a request's two ends."""
HOST = np.dtype("S46")
"""The text of an IP address."""


def load_library(path: Path) -> ctypes.CDLL:
    library, integer, pointer = ctypes.CDLL(str(path)), ctypes.c_int64, ctypes.c_void_p
    for function, result_type, integer_count, pointer_count in (
        (library.receive_datagrams, integer, 2, 4),
        (library.open_requests, None, 1, 4),
        (library.seal_replies, integer, 1, 9),
        (library.send_datagrams, None, 2, 4),
    ):
        function.restype, function.argtypes = (
            result_type,
            [integer] * integer_count + [pointer] * pointer_count,
        )
    return library


_library = load_library(LIBRARY_PATH)
_get_pointer: Callable[[Any], object] = (ctypes.c_char * 0).from_buffer


def _pack_column(column: NDArray[Any], row_count: int, item_size: int) -> bytes:
    if len(data := column.tobytes()) != row_count * item_size:
        raise ValueError(f"a column has {len(data)} bytes, expected {row_count=} times {item_size=}")
    return data


def _measure_sizes(items: Sequence[bytes]) -> IntArray:
    return np.fromiter(map(len, items), np.int64, len(items))


def _split_items(data: bytes, end_offsets: IntArray) -> list[bytes]:
    return [data[start:end] for start, end in pairwise([0, *end_offsets.tolist()])]


class ReceiveBuffer:
    def __init__(self, max_count: int) -> None:
        self._data = np.empty(max_count * (MAX_DATAGRAM_SIZE + 1), np.uint8)
        self._columns = [np.empty(max_count, dtype) for dtype in (np.dtype(np.int64), ROUTE, HOST)]
        self._arguments = max_count, *map(_get_pointer, (self._data, *self._columns))

    def receive_datagrams(self, descriptor: int) -> tuple[list[bytes], NDArray[Any], NDArray[Any]]:
        """Return the waiting datagrams, their routes and their hosts. The next call overwrites the arrays.

        A datagram above `MAX_DATAGRAM_SIZE` is cut to one byte more.
        """
        if (count := _library.receive_datagrams(descriptor, *self._arguments)) < 0:
            raise OSError(-count, os.strerror(-count))
        sizes, routes, hosts = (column[:count] for column in self._columns)
        end_offsets = sizes.cumsum()
        data = self._data[: end_offsets[-1]].tobytes() if count else b""
        return _split_items(data, end_offsets), routes, hosts


def open_requests(datagrams: Sequence[bytes], keys: NDArray[Any]) -> list[bytes]:
    """Return the plaintexts. That of a datagram which its key does not authenticate is empty."""
    data, count = b"".join(datagrams), len(datagrams)
    offsets, output = _measure_sizes(datagrams), bytearray(len(data))
    _library.open_requests(
        count, data, _get_pointer(offsets), _pack_column(keys, count, KEY_SIZE), _get_pointer(output)
    )
    return _split_items(bytes(output), offsets)


class PackedReplies(NamedTuple):
    """Datagrams for a batch of requests. Only `pack_replies` and `seal_replies` create it."""

    data: NDArray[np.uint8]
    sizes: IntArray
    request_indexes: IntArray
    request_count: int

    def list_datagrams(self) -> list[list[bytes]]:
        """Return the datagrams for each request."""
        replies: list[list[bytes]] = [[] for _ in range(self.request_count)]
        datagrams = _split_items(self.data.tobytes(), self.sizes.cumsum())
        for index, datagram in zip(self.request_indexes.tolist(), datagrams, strict=True):
            replies[index].append(datagram)
        return replies

    def send_datagrams(self, descriptor: int, routes: NDArray[Any]) -> None:
        """`routes` has one for each request. A datagram that the kernel refuses is lost."""
        packed_routes = _pack_column(routes, self.request_count, ROUTE.itemsize)
        pointers = map(_get_pointer, (self.data, self.sizes, self.request_indexes))
        _library.send_datagrams(descriptor, len(self.sizes), *pointers, packed_routes)


def pack_replies(replies: Sequence[Sequence[bytes]]) -> PackedReplies:
    """`replies` has the datagrams for each request."""
    items = list(chain.from_iterable(replies))
    request_indexes = np.arange(len(replies), dtype=np.int64).repeat(list(map(len, replies)))
    data = np.frombuffer(bytearray().join(items), np.uint8)
    return PackedReplies(data, _measure_sizes(items), request_indexes, len(replies))


class Run(msgspec.Struct, frozen=True, gc=False):
    """Replies to one request. Each has `prefix`, and then the next `part_size` bytes of `data[start:end]`.

    If there are several, `prefix` ends with a 16-bit part index, which counts up.
    """

    prefix: bytes
    data: bytes = b""
    start: int = 0
    end: int = 0
    part_size: int = 1

    def split_first_reply(self) -> "tuple[Run, Run] | None":
        """Return None if there is no second reply."""
        if (middle := self.start + self.part_size) >= self.end:
            return None
        next_index = (int.from_bytes(self.prefix[-2:], "little") + 1).to_bytes(2, "little")
        return replace(self, end=middle), replace(self, prefix=self.prefix[:-2] + next_index, start=middle)


def _create_run_table(runs: Sequence[Run], request_indexes: IntArray, request_count: int) -> IntArray:
    """Return the rows of the library's `Run`."""
    table = np.zeros((6, len(runs)), np.int64)
    table[0], table[1], table[5] = request_indexes, [len(run.prefix) for run in runs], 1
    if indexes := [index for index, run in enumerate(runs) if run.end]:
        _, data, starts, ends, part_sizes = zip(*(astuple(runs[index]) for index in indexes), strict=True)
        start, end, part_size = np.array((starts, ends, part_sizes), np.int64)
        if np.count_nonzero((start < 0) | (start >= end) | (end > _measure_sizes(data)) | (part_size < 1)):
            raise ValueError(f"a run has invalid {starts=}, {ends=} or {part_sizes=}")
        table[2:, indexes] = start, end - start, part_size, (end - start - 1) // part_size + 1
    if np.count_nonzero(table[0].view(np.uint64) >= request_count):
        raise ValueError(f"{request_indexes=} must be below {request_count=}")
    return table


def seal_replies(
    runs: Sequence[Run],
    request_indexes: IntArray,
    keys: NDArray[Any],
    request_nonces: NDArray[Any],
    cookies: NDArray[Any],
) -> PackedReplies:
    """Seal each run for the request at its index, with random nonces and that request's cookie."""
    table = _create_run_table(runs, request_indexes, request_count := len(keys))
    prefix_sizes, data_sizes, reply_counts = table[1], table[3], table[5]
    datagram_indexes = table[0].repeat(reply_counts)
    sizes = np.empty(len(datagram_indexes), np.int64)
    output = np.empty(((prefix_sizes + REPLY_OVERHEAD) * reply_counts + data_sizes).sum(), np.uint8)
    pointers = (ctypes.c_char_p * len(runs))()
    for index in data_sizes.nonzero()[0].tolist():
        pointers[index] = runs[index].data
    sealed_count = _library.seal_replies(
        len(runs),
        table.T.tobytes(),
        b"".join([run.prefix for run in runs]),
        pointers,
        _pack_column(keys, request_count, KEY_SIZE),
        _pack_column(request_nonces, request_count, NONCE_SIZE),
        _pack_column(cookies, request_count, COOKIE_SIZE),
        os.urandom(len(sizes) * NONCE_SIZE),
        _get_pointer(output),
        _get_pointer(sizes),
    )
    if sealed_count < len(runs):
        raise ValueError(f"the run at index={sealed_count} has no cookie, or exceeds a datagram")
    return PackedReplies(output, sizes, datagram_indexes, request_count)
