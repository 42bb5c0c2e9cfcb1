"""Turning a write request into the entry that follows an archive's head."""

import time
from collections.abc import Sequence
from typing import Any

import msgspec

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    Entry,
    EntryBody,
    OperatorPause,
    Reconfiguration,
    Revocation,
    Rollback,
    Round,
    encode_entry,
    hash_entry,
)
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.state import apply_entry
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.device_queries import find_devices_by_id, get_devices
from fleetgrad.server.admin.devices import create_collision_error, index_devices
from fleetgrad.storage.archive import Archive


class WritePlan(msgspec.Struct, frozen=True):
    result: documents.WriteResult
    entry: bytes | None = None
    """To be appended at `result.head_index`. None if the write is committed or changes nothing."""
    body: EntryBody | None = None


def _describe_write(archive: Archive, entry: Entry) -> documents.WriteResult:
    version = entry.step.version if entry.step else archive.state.version
    match entry.body:
        case Enrolment(devices=devices):
            return documents.WriteResult(entry.index, version, len(devices))
        case Revocation(agent_indexes=agent_indexes):
            return documents.WriteResult(entry.index, version, len(agent_indexes))
        case _:
            return documents.WriteResult(entry.index, version, 0)


def _create_enrolment(
    archive: Archive, devices: list[Device], concurrent_entries: Sequence[Entry]
) -> Enrolment | None:
    changes = index_devices(devices)
    for agent_id, record in find_devices_by_id(archive, changes).items():
        if record.name != changes[agent_id].name:
            raise create_collision_error(changes[agent_id].name, record.name)
        if changes[agent_id] == Device(record.name, bytes.fromhex(record.public_key), record.labels):
            del changes[agent_id]
    # An attempt that a paused replica executes late must not undo a newer key.
    names = {device.name for device in changes.values()}
    for entry in concurrent_entries:
        for device in entry.body.devices if isinstance(entry.body, Enrolment) else ():
            if device.name in names:
                raise InputError(f"name={device.name!r} was changed concurrently, at index={entry.index}")
    return Enrolment(list(changes.values())) if changes else None


def _create_revocation(archive: Archive, names: list[str], reason: str) -> Revocation | None:
    agent_indexes = {record.agent_index for record in get_devices(archive, names) if not record.is_revoked}
    return Revocation(sorted(agent_indexes), reason) if agent_indexes else None


def _create_reconfiguration(config: CoordinatorConfig, settings: dict[str, Any]) -> Reconfiguration:
    try:
        changed = msgspec.convert(msgspec.structs.asdict(config) | settings, CoordinatorConfig, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"settings={settings}: {error}") from error
    if changed.time_scale != config.time_scale:
        raise InputError(f"time_scale={config.time_scale} is fixed when the cluster is created")
    return Reconfiguration(changed)


def _create_body(
    archive: Archive, request: api.WriteRequest, concurrent_entries: Sequence[Entry]
) -> EntryBody | None:
    """A pause or a setting is recorded even if it changes nothing, so that a late attempt finds its ID."""
    match request:
        case api.EnrolDevices():
            return _create_enrolment(archive, request.devices, concurrent_entries)
        case api.RevokeDevices():
            return _create_revocation(archive, request.names, request.reason)
        case api.SetPause():
            return OperatorPause(request.reason)
        case api.RollBackPolicy():
            return create_rollback(archive, request.source_version, request.reason)
        case api.ConfigureTraining():
            return _create_reconfiguration(archive.state.config, request.settings)


def _is_still_valid(plan: WritePlan, concurrent_entries: Sequence[Entry]) -> bool:
    """Rounds change nothing that a body depends on, except the parent of a rollback."""
    return not isinstance(plan.body, Rollback) and all(
        isinstance(entry.body, Round) for entry in concurrent_entries if entry.index >= plan.result.head_index
    )


def plan_write(archive: Archive, request: api.WriteRequest, lost_plan: WritePlan | None = None) -> WritePlan:
    """`lost_plan` is the attempt whose index another entry took. Reusing it makes the retry fast."""
    state, write_id = archive.state, request.write_id
    concurrent_entries = list(archive.iterate_entries(write_id.after_index + 1, state.head_index))
    for entry in concurrent_entries:
        if entry.commit_id == write_id.commit_id:
            return WritePlan(_describe_write(archive, entry))
    if lost_plan is not None and _is_still_valid(lost_plan, concurrent_entries):
        body = lost_plan.body
    else:
        body = _create_body(archive, request, concurrent_entries)
    if body is None:
        return WritePlan(documents.WriteResult(state.head_index, state.version, 0))
    entry = Entry(state.head_index + 1, state.head_hash, write_id.commit_id, time.time(), body)
    data = encode_entry(entry)
    apply_entry(state, entry, hash_entry(data))  # an entry that archives reject would stop the log
    return WritePlan(_describe_write(archive, entry), data, body)
