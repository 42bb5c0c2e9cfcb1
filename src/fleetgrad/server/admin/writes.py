"""Turning a write request into the entry that follows an archive's head."""

import time
from collections.abc import Sequence

import msgspec

from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    Entry,
    EntryBody,
    Revocation,
    encode_entry,
    hash_entry,
)
from fleetgrad.coordinator.state import apply_entry
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.devices import create_collision_error, index_devices
from fleetgrad.storage.archive import Archive


class WritePlan(msgspec.Struct, frozen=True):
    result: api.WriteResult
    entry: bytes | None = None
    """To be appended at `result.head_index`. None if the write is committed or changes nothing."""


def _describe_write(archive: Archive, entry: Entry) -> api.WriteResult:
    version = entry.step.version if entry.step else archive.state.version
    match entry.body:
        case Enrolment(devices=devices):
            return api.WriteResult(entry.index, version, len(devices))
        case Revocation(agent_indexes=agent_indexes):
            return api.WriteResult(entry.index, version, len(agent_indexes))
        case _:
            return api.WriteResult(entry.index, version, 0)


def _create_enrolment(
    archive: Archive, devices: list[Device], concurrent_entries: Sequence[Entry]
) -> Enrolment | None:
    changes = index_devices(devices)
    rows = archive.connection.execute(
        "SELECT agent_id, name, public_key, labels_json "
        "FROM json_each(?) CROSS JOIN agents ON agent_id = value",
        (msgspec.json.encode(sorted(changes)).decode(),),
    )
    for agent_id, name, public_key, labels_json in rows:
        if name != changes[agent_id].name:
            raise create_collision_error(changes[agent_id].name, name)
        if changes[agent_id] == Device(name, public_key, msgspec.json.decode(labels_json)):
            del changes[agent_id]
    # An attempt that a paused replica executes late must not undo a newer key.
    names = {device.name for device in changes.values()}
    for entry in concurrent_entries:
        for device in entry.body.devices if isinstance(entry.body, Enrolment) else ():
            if device.name in names:
                raise InputError(f"name={device.name!r} was changed concurrently, at index={entry.index}")
    return Enrolment(list(changes.values())) if changes else None


def _create_body(
    archive: Archive, request: api.WriteRequest, concurrent_entries: Sequence[Entry]
) -> EntryBody | None:
    match request:
        case api.EnrolDevices():
            return _create_enrolment(archive, request.devices, concurrent_entries)
    raise NotImplementedError(type(request).__name__)


def plan_write(archive: Archive, request: api.WriteRequest) -> WritePlan:
    state, write_id = archive.state, request.write_id
    concurrent_entries = list(archive.iterate_entries(write_id.after_index + 1, state.head_index))
    for entry in concurrent_entries:
        if entry.commit_id == write_id.commit_id:
            return WritePlan(_describe_write(archive, entry))
    body = _create_body(archive, request, concurrent_entries)
    if body is None:
        return WritePlan(api.WriteResult(state.head_index, state.version, 0))
    entry = Entry(state.head_index + 1, state.head_hash, write_id.commit_id, time.time(), body)
    data = encode_entry(entry)
    apply_entry(state, entry, hash_entry(data))  # an entry that archives reject would stop the log
    return WritePlan(_describe_write(archive, entry), data)
