"""Validating and sorting any number of devices in bounded memory, through temporary files."""

import contextlib
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, islice, pairwise
from typing import Generic, TypeVar

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Device
from fleetgrad.errors import InputError
from fleetgrad.server.admin.changes.devices import (
    DeviceBatch,
    create_batch,
    find_repeated_values,
    index_devices,
    is_simulated_name,
)

Segment = TypeVar("Segment")

MAX_UNSORTED_DEVICE_COUNT = 100_000
"""Above this, devices are enrolled in agent ID order, so that each entry rewrites few pages of the archive's
index instead of all of them (journal/decisions/admin-writes.md). Below it, they keep their order."""
CACHED_DEVICE_COUNT = 4000
"""The objects of this many devices fit a core's cache. Each check of a batch reads them again."""
_ENCODER = msgspec.msgpack.Encoder()
_BUCKET_BITS = 9
_BUCKET_SHIFT = 63 - _BUCKET_BITS


class SegmentFile(Generic[Segment]):
    """An anonymous temporary file of segments, which are read back by bucket, in the order of writing."""

    def __init__(self, resources: contextlib.ExitStack, segment_type: type[Segment]) -> None:
        self._file = resources.enter_context(tempfile.SpooledTemporaryFile(1 << 20))  # noqa: SIM115
        self._decoder = msgspec.msgpack.Decoder(segment_type)
        self._extents = defaultdict[int, list[tuple[int, int]]](list)

    def write_segment(self, segment: Segment, bucket: int = 0) -> None:
        try:
            extent = self._file.seek(0, 2), self._file.write(msgspec.msgpack.encode(segment))
        except OSError as error:
            raise InputError(f"cannot write to TMPDIR={tempfile.gettempdir()}: {error}") from error
        self._extents[bucket].append(extent)

    def list_buckets(self) -> list[int]:
        return sorted(self._extents)

    def iterate_segments(self, bucket: int = 0) -> Iterator[Segment]:
        for offset, size in self._extents.get(bucket, ()):
            self._file.seek(offset)
            yield self._decoder.decode(self._file.read(size))


def _split_into_buckets(values: IntArray) -> Iterator[tuple[int, IntArray]]:
    """Yield each bucket of the uniform 63-bit `values`, and the indexes of its values."""
    order = values.argsort()
    bounds = (values[order] >> _BUCKET_SHIFT).searchsorted(range((1 << _BUCKET_BITS) + 1)).tolist()
    return ((bucket, order[start:end]) for bucket, (start, end) in enumerate(pairwise(bounds)) if end > start)


def _decode_devices(devices: list[Device] | list[msgspec.Raw]) -> list[Device]:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(devices), type=list[Device])


class DeviceSpool:
    """Holds at most twice `MAX_UNSORTED_DEVICE_COUNT` devices, or one bucket of 512, in memory.

    A name or key that is listed twice is in one bucket, so a complete iteration has checked every rule of
    `index_devices`, and has dropped exact repetitions.
    """

    def __init__(self, resources: contextlib.ExitStack) -> None:
        self._device_file = SegmentFile(resources, tuple[bytes, list[bytes]])
        self._key_file = SegmentFile(resources, bytes)
        self._unsorted_batches: list[DeviceBatch] = []
        self._buffered_devices: list[bytes] = []
        self._buffered_pairs: list[IntArray] = []
        """The key hashes and agent IDs of `_buffered_devices`."""
        self._added_count = 0
        self._has_unique_keys = False
        self.device_count = 0
        """Of the last complete iteration."""
        self.devices_by_kind: dict[bool, Device] = {}
        """One device for each value of `is_simulated_name`."""

    def add_devices(self, devices: Iterable[Device]) -> None:
        iterator = iter(devices)
        while chunk := list(islice(iterator, CACHED_DEVICE_COUNT)):
            self.add_batch(create_batch(chunk))

    def add_batch(self, batch: DeviceBatch) -> None:
        self._unsorted_batches.append(batch)
        self._added_count += len(batch.devices)
        self._has_unique_keys = False
        self.devices_by_kind |= {is_simulated_name(d.name): d for d in batch.list_kind_examples()}
        while self._added_count > MAX_UNSORTED_DEVICE_COUNT and self._unsorted_batches:
            devices, agent_ids, key_hashes = self._unsorted_batches.pop()
            self._buffered_devices += map(_ENCODER.encode, devices)
            self._buffered_pairs.append(np.column_stack([key_hashes, agent_ids]))
        if len(self._buffered_devices) >= MAX_UNSORTED_DEVICE_COUNT:
            self._write_buffer()

    def _write_buffer(self) -> None:
        pairs, get_device = np.concatenate(self._buffered_pairs), self._buffered_devices.__getitem__
        for bucket, indexes in _split_into_buckets(pairs[:, 1]):
            segment = pairs[indexes, 1].tobytes(), list(map(get_device, indexes.tolist()))
            self._device_file.write_segment(segment, bucket)
        for bucket, indexes in _split_into_buckets(pairs[:, 0]):
            self._key_file.write_segment(pairs[indexes].tobytes(), bucket)
        self._buffered_devices, self._buffered_pairs = [], []

    def _read_bucket(self, bucket: int) -> tuple[IntArray, list[msgspec.Raw]]:
        id_parts, device_parts = zip(*self._device_file.iterate_segments(bucket), strict=True)
        agent_ids, devices = np.frombuffer(b"".join(id_parts), np.int64), list(chain(*device_parts))
        order = agent_ids.argsort()
        return agent_ids[order], list(map(msgspec.Raw, map(devices.__getitem__, order.tolist())))

    def _check_keys_are_unique(self) -> None:
        for bucket in self._key_file.list_buckets():
            pairs = np.frombuffer(b"".join(self._key_file.iterate_segments(bucket)), np.int64).reshape(-1, 2)
            pairs = np.unique(pairs[np.isin(pairs[:, 0], find_repeated_values(pairs[:, 0]))], axis=0)
            for key_hash in find_repeated_values(pairs[:, 0]):
                holders = []
                for agent_id in pairs[pairs[:, 0] == key_hash, 1].tolist():
                    agent_ids, devices = self._read_bucket(agent_id >> _BUCKET_SHIFT)
                    holders += _decode_devices([devices[agent_ids.searchsorted(agent_id)]])
                    index_devices(holders)
        self._has_unique_keys = True

    def _read_chunks(self) -> Iterator[list[Device] | list[msgspec.Raw]]:
        if batches := self._unsorted_batches:
            devices = list(chain.from_iterable(batch.devices for batch in batches))
            yield create_batch(devices).devices if len(batches) > 1 else devices
        if self._buffered_devices:
            self._write_buffer()
        if not self._has_unique_keys:
            self._check_keys_are_unique()
        for agent_ids, encoded in map(self._read_bucket, self._device_file.list_buckets()):
            has_repetition = len(find_repeated_values(agent_ids))
            yield list(index_devices(_decode_devices(encoded)).values()) if has_repetition else encoded

    def iterate_chunks(self) -> Iterator[list[Device] | list[msgspec.Raw]]:
        """Yield all devices. Those from the file stay in MessagePack, which saves most of a pass's time."""
        device_count = 0
        for devices in self._read_chunks():
            device_count += len(devices)
            yield devices
        self.device_count = device_count

    def __iter__(self) -> Iterator[Device]:
        return chain.from_iterable(map(_decode_devices, self.iterate_chunks()))
