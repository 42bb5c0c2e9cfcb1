"""Committing a spool of devices in several entries, after a replica has accepted all of them."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import chain, islice
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fleetgrad.coordinator.entries import (
    COMMAND_ID_SIZE,
    Device,
    Enrolment,
    RolloutEntry,
    create_commit_id,
    decode_entry,
)
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.device_spool import DeviceSpool
from fleetgrad.server.admin.documents import WriteResult

Item = TypeVar("Item")
SendRequest = Callable[[api.Request, type[WriteResult]], WriteResult]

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


def check_enrolment(senders: Iterable[SendRequest], spool: DeviceSpool, template: api.EnrolDevices) -> None:
    """Let each of `senders` check one batch at a time. The first needs none: its refusal commits nothing."""

    def check_devices(send_request: SendRequest, devices: list[Device]) -> SendRequest:
        switches = template.allows_mixed_fleet, template.reuses_keys
        send_request(api.CheckEnrolment(template.write_id, devices, *switches), WriteResult)
        return send_request

    checks, unused_senders = deque[Future[SendRequest]](), iter(senders)
    with ThreadPoolExecutor() as executor:
        for devices in islice(split_into_requests(spool), 1, None):
            send_request = next(unused_senders, None) or checks.popleft().result()
            checks.append(executor.submit(check_devices, send_request, devices))
    used_senders = [check.result() for check in checks]
    if used_senders and len(spool.devices_by_kind) > 1:
        check_devices(used_senders[0], list(spool.devices_by_kind.values()))


def _may_conflict(data: bytes) -> bool:
    body = decode_entry(data).body
    return isinstance(body, Enrolment) or (isinstance(body, RolloutEntry) and not body.is_ramp_step)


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
    changed_count, read_index = 0, template.write_id.after_index
    own_indexes: list[int] = []
    for devices in split_into_requests(spool):
        if len(own_indexes) == 1 and not any(
            map(_may_conflict, chain.from_iterable(iterate_entry_pages(read_index + 1, own_indexes[0] - 1)))
        ):
            read_index = own_indexes.pop()
        request = replace(
            template,
            write_id=api.WriteId(create_commit_id(template.write_id.commit_id[:COMMAND_ID_SIZE]), read_index),
            devices=devices,
            own_entry_indexes=own_indexes[:] if len(own_indexes) >= _MIN_OWN_ENTRY_COUNT else [],
        )
        result = send_request(request, WriteResult)
        changed_count += result.device_count
        own_indexes.append(result.head_index)
    return changed_count
