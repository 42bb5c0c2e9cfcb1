"""Committing a spool of devices in several entries, after a replica has accepted all of them."""

import bisect
import contextlib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from itertools import chain, islice
from typing import Any, TypeVar, cast

import msgspec
from msgspec.structs import replace

from fleetgrad.config.replica import REPLICA_COUNTS
from fleetgrad.coordinator.entries import (
    COMMAND_ID_SIZE,
    Device,
    Enrolment,
    RolloutEntry,
    create_commit_id,
    decode_entry,
)
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.device_spool import MAX_UNSORTED_DEVICE_COUNT, DeviceSpool
from fleetgrad.server.admin.client.pipeline import map_concurrently
from fleetgrad.server.admin.client.transport import UnknownRequestError
from fleetgrad.server.admin.documents import WriteResult

Item = TypeVar("Item")
SendRequest = Callable[[api.Request, type[Any]], Any]

MIN_PIPELINED_DEVICE_COUNT = MAX_UNSORTED_DEVICE_COUNT
_COMMIT_DEPTH, _CHECKS_PER_SENDER = 12, 5
"""The requests in flight. Each needs a new connection, which takes up to ten round trips for a batch."""
_ITEMS_PER_MEASUREMENT = 256
_MIN_OWN_ENTRY_COUNT = 16
"""Fewer are cheap for a replica to read, and release 0.7.0 refuses `own_entry_indexes`."""


def _measure_items(items: list[Item]) -> Iterator[tuple[list[Item], int]]:
    """Yield slices of `items` with their sizes. Only a single item can exceed `api.MAX_WRITE_BYTES`."""
    if (byte_count := len(msgspec.msgpack.encode(items))) <= api.MAX_WRITE_BYTES or len(items) == 1:
        yield items, byte_count
    else:
        yield from _measure_items(items[: len(items) // 2])
        yield from _measure_items(items[len(items) // 2 :])


def split_into_requests(items: Iterable[Item]) -> Iterator[list[Item]]:
    batch: list[Item] = []
    byte_count, iterator = 0, iter(items)
    while chunk := list(islice(iterator, _ITEMS_PER_MEASUREMENT)):
        for part, part_bytes in _measure_items(chunk):
            if batch and byte_count + part_bytes > api.MAX_WRITE_BYTES:
                yield batch
                batch, byte_count = [], 0
            batch += part
            byte_count += part_bytes
    if batch:
        yield batch


def _iterate_batches(spool: DeviceSpool) -> Iterator[list[Device]]:
    """A request is only encoded, so its devices may be encoded already."""
    return cast(Iterator[list[Device]], split_into_requests(chain.from_iterable(spool.iterate_chunks())))


def check_enrolment(senders: Iterable[SendRequest], spool: DeviceSpool, template: api.EnrolDevices) -> None:
    """Each of `senders` checks as many batches as it can, but not the first: its refusal commits nothing."""

    def check_devices(send_request: SendRequest, devices: list[Device]) -> SendRequest:
        switches = template.allows_mixed_fleet, template.reuses_keys
        send_request(api.CheckEnrolment(template.write_id, devices, *switches), WriteResult)
        return send_request

    unused_senders = (sender for sender in senders for _ in range(_CHECKS_PER_SENDER))
    checks = set[Future[SendRequest]]()
    with ThreadPoolExecutor(_CHECKS_PER_SENDER * max(REPLICA_COUNTS)) as executor:
        for devices in islice(_iterate_batches(spool), 1, None):
            if (send_request := next(unused_senders, None)) is None:
                checks.remove(check := next(as_completed(checks)))
                send_request = check.result()
            checks.add(executor.submit(check_devices, send_request, devices))
    used_senders = [check.result() for check in checks]
    if used_senders and len(spool.devices_by_kind) > 1:
        check_devices(used_senders[0], list(spool.devices_by_kind.values()))


def _may_conflict(data: bytes) -> bool:
    body = decode_entry(data).body
    return isinstance(body, Enrolment) or (isinstance(body, RolloutEntry) and not body.is_ramp_step)


def _choose_commit_depth(send_request: SendRequest, device_count: int) -> int:
    """Concurrent batches commit in any order, and only replicas with log format 3 overlap their work."""
    with contextlib.suppress(UnknownRequestError):
        if device_count > MIN_PIPELINED_DEVICE_COUNT and send_request(api.GetLogFormat(), int) >= 3:
            return _COMMIT_DEPTH
    return 1


def commit_enrolment(
    send_request: SendRequest,
    iterate_entry_pages: Callable[[int, int], Iterator[list[bytes]]],
    spool: DeviceSpool,
    template: api.EnrolDevices,
) -> int:
    """Return how many devices were new or different. `template` has the read index and the switches.

    A replica compares each batch with every entry after the read index. That index therefore advances with
    the command's own entries, until another write that a later batch could undo comes between them.
    """
    depth, results = _choose_commit_depth(send_request, spool.device_count), list[WriteResult]()
    own_indexes, command_id = list[int](), template.write_id.commit_id[:COMMAND_ID_SIZE]

    def iterate_requests() -> Iterator[api.EnrolDevices]:
        read_index, has_conflict = template.write_id.after_index, False
        for number, devices in enumerate(_iterate_batches(spool)):
            # Each request in flight was sent after this entry was committed, so none of them precedes it.
            settled_number = number - 2 * depth + 1
            settled_index = results[settled_number].head_index if settled_number >= 0 else 0
            while own_indexes and own_indexes[0] <= settled_index and not has_conflict:
                entries = chain.from_iterable(iterate_entry_pages(read_index + 1, own_indexes[0] - 1))
                if not (has_conflict := any(map(_may_conflict, entries))):
                    read_index = own_indexes.pop(0)
            yield replace(
                template,
                write_id=api.WriteId(create_commit_id(command_id), read_index),
                devices=devices,
                own_entry_indexes=own_indexes[:] if len(own_indexes) >= _MIN_OWN_ENTRY_COUNT else [],
            )

    for result in map_concurrently(lambda r: send_request(r, WriteResult), iterate_requests(), depth):
        results.append(result)
        bisect.insort(own_indexes, result.head_index)
    return sum(result.device_count for result in results)
