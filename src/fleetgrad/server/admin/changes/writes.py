"""Turning a write request into the entry that follows an archive's head."""

import contextlib
import time
from collections.abc import Collection, Sequence
from typing import Any

import msgspec

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    ChainError,
    Device,
    Enrolment,
    Entry,
    EntryBody,
    JobPart,
    JobUpdate,
    OperatorPause,
    Quarantine,
    Reconfiguration,
    Revocation,
    Rollback,
    Rollout,
    Round,
    encode_entry,
)
from fleetgrad.coordinator.job import find_job_part
from fleetgrad.coordinator.job_update import create_job_update
from fleetgrad.coordinator.pauses import AUTOMATIC_PAUSE_PREFIX
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import change_rollout
from fleetgrad.coordinator.validation import validate_entry
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.changes.conflicts import check_conflicts
from fleetgrad.server.admin.changes.devices import (
    check_concurrent_enrolments,
    create_collision_error,
    create_mixed_fleet_error,
    decode_coordinate,
    index_devices,
    is_simulated_name,
)
from fleetgrad.server.admin.changes.key_history import KeyHistory
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id, get_devices
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import encode_json


class WritePlan(msgspec.Struct, frozen=True):
    result: documents.WriteResult
    entry: bytes | None = None
    """To be appended at `result.head_index`. None if the write is committed or changes nothing."""
    body: EntryBody | None = None


def _describe_write(archive: Archive, entry: Entry) -> documents.WriteResult:
    version = entry.step.version if entry.step else archive.entries.find_version_at(entry.index)
    match entry.body:
        case Enrolment(devices=devices) | Revocation(agent_indexes=devices):
            device_count = len(devices)
        case _:
            device_count = 0
    rollout = entry.body if isinstance(entry.body, Rollout) else None
    return documents.WriteResult(entry.index, version, device_count, entry.unix_time, rollout)


def _check_fleet_stays_unmixed(archive: Archive, devices: Collection[Device], history: KeyHistory) -> None:
    """Keep simulated agents out of production, which is a real-time cluster with a real device.

    Each simulated run enrols new keys. A fleet that is already mixed still accepts real devices.
    """

    def find_name(is_simulated: bool) -> str | None:
        if is_simulated not in history.device_kinds:
            return None
        rows = archive.connection.execute("SELECT name FROM agents WHERE NOT is_revoked")
        with contextlib.closing(rows):
            return next((name for (name,) in rows if is_simulated_name(name) == is_simulated), None)

    names = {is_simulated_name(device.name): device.name for device in devices}
    if True in names:
        other_name = names.get(False) or find_name(is_simulated=False)
    else:
        other_name = None if find_name(is_simulated=False) else find_name(is_simulated=True)
    if other_name is not None:
        raise create_mixed_fleet_error(other_name)


def _check_keys_are_unused(
    archive: Archive, holders: list[tuple[Device, int]], changes: dict[int, Device], reuses_keys: bool
) -> None:
    """A key identifies one device, so that revoking the device or replacing the key invalidates it."""
    records = archive.agents.find_agents("agent_id", list({agent_id for _, agent_id in holders}))
    for device, agent_id in holders:
        holder = records[agent_id]
        holder_key = changes.get(agent_id, holder).public_key
        if holder.is_revoked:
            problem = f"belongs to the revoked device {holder.name!r}; give the device a new key"
        elif holder.name != device.name and decode_coordinate(holder_key) == decode_coordinate(
            device.public_key
        ):
            problem = f"is also the key of {holder.name!r}"
        elif not reuses_keys:
            problem = f"is a replaced key of {holder.name!r}; pass --reuse-keys only if it has not leaked"
        else:
            continue
        raise InputError(f"the public_key of name={device.name!r} {problem}")


def _create_enrolment(
    archive: Archive, request: api.EnrolDevices, concurrent_entries: Sequence[Entry], history: KeyHistory
) -> Enrolment | None:
    changes = index_devices(request.devices)
    new_keys, unchanged_ids = dict(changes), []
    for agent_id, record in find_devices_by_id(archive, changes).items():
        device = changes[agent_id]
        if record.name != device.name:
            raise create_collision_error(device.name, record.name)
        if device.public_key.hex() == record.public_key:
            del new_keys[agent_id]
            if device.labels == record.labels:
                del changes[agent_id]
                unchanged_ids.append(agent_id)
    if not request.devices:
        return None
    devices_by_name = {device.name: device for device in changes.values()}
    check_concurrent_enrolments(concurrent_entries, devices_by_name, changed_names=devices_by_name)
    if new_keys:
        history.read_new_entries(archive)
        if archive.state.config.time_scale == 1 and not request.allows_mixed_fleet:
            _check_fleet_stays_unmixed(archive, new_keys.values(), history)
        holders = history.find_holders(list(new_keys.values()))
        _check_keys_are_unused(archive, holders, changes, request.reuses_keys)
    return Enrolment(list(changes.values()), tuple(unchanged_ids))


def create_revocation(archive: Archive, names: list[str], reason: str) -> Revocation | None:
    """Also revoke the devices that share a key with one of `names`, which releases before 0.5.0 allowed."""
    public_keys = [record.public_key.upper() for record in get_devices(archive, names)]
    rows = archive.connection.execute(
        "SELECT agent_index FROM agents WHERE hex(public_key) IN (SELECT value FROM json_each(?))",
        (encode_json(public_keys),),
    )
    records = archive.agents.find_agents("agent_index", [index for (index,) in rows])
    agent_indexes = [index for index, record in records.items() if not record.is_revoked]
    return Revocation(sorted(agent_indexes), reason) if agent_indexes else None


def _create_reconfiguration(config: CoordinatorConfig, settings: dict[str, Any]) -> Reconfiguration:
    try:
        changed = msgspec.convert(msgspec.structs.asdict(config) | settings, CoordinatorConfig, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"settings={settings}: {error}") from error
    if changed.time_scale != config.time_scale:
        raise InputError(f"time_scale={config.time_scale} is fixed when the cluster is created")
    return Reconfiguration(changed, tuple(settings))


def _create_job_update(archive: Archive, request: api.UpdateJob) -> JobUpdate:
    if request.parent_job_index != archive.state.job_index:
        raise InputError(f"the job was changed concurrently, at index={archive.state.job_index}; try again")
    return create_job_update(
        archive,
        request.job_json,
        request.part_indexes,
        request.last_part,
        request.reason,
        request.is_migration,
    )


def _create_body(
    archive: Archive, request: api.WriteRequest, concurrent_entries: Sequence[Entry], key_history: KeyHistory
) -> EntryBody | None:
    """A reversible write is recorded even if it changes nothing, so that a late attempt finds its ID."""
    match request:
        case api.EnrolDevices():
            return _create_enrolment(archive, request, concurrent_entries, key_history)
        case api.RevokeDevices():
            return create_revocation(archive, request.names, request.reason)
        case api.SetQuarantine():
            indexes = sorted(record.agent_index for record in get_devices(archive, request.names))
            return Quarantine(indexes, request.is_release, archive.state.quarantine_index, request.reason)
        case api.SetPause():
            if request.reason.startswith(AUTOMATIC_PAUSE_PREFIX):
                raise InputError(f"reason={request.reason!r} starts with a prefix that only the learner uses")
            return OperatorPause(request.reason)
        case api.RollBackPolicy():
            return create_rollback(archive, request.source_version, request.reason)
        case api.SetRollout(fraction=fraction, labels=labels, reason=reason):
            return change_rollout(archive.state.rollout, fraction, labels, request.keeps_label_shares, reason)
        case api.AddJobPart():
            return JobPart(request.data)
        case api.UpdateJob():
            return _create_job_update(archive, request)
        case api.ConfigureTraining():
            return _create_reconfiguration(archive.state.config, request.settings)


def _is_still_valid(plan: WritePlan, concurrent_entries: Sequence[Entry]) -> bool:
    """Rounds change nothing that a body depends on, except the parent of a new version."""
    return not isinstance(plan.body, Rollback | JobUpdate) and all(
        isinstance(entry.body, Round) for entry in concurrent_entries if entry.index >= plan.result.head_index
    )


def plan_write(
    archive: Archive,
    request: api.WriteRequest,
    lost_plan: WritePlan | None = None,
    key_history: KeyHistory | None = None,
) -> WritePlan:
    """`lost_plan` is the attempt whose index another entry took. Reusing it makes the retry fast."""
    state, write_id = archive.state, request.write_id
    concurrent_entries = list(archive.iterate_entries(write_id.after_index + 1, state.head_index))
    for entry in concurrent_entries:
        if entry.commit_id == write_id.commit_id:
            if isinstance(request, api.EnrolDevices) and not _describe_write(archive, entry).device_count:
                # Its author would otherwise be told that the devices are unchanged.
                check_concurrent_enrolments(concurrent_entries, {d.name: d for d in request.devices})
            return WritePlan(_describe_write(archive, entry))
    if isinstance(request, api.AddJobPart) and (part := find_job_part(archive, request.data)):
        return WritePlan(_describe_write(archive, part))
    if lost_plan is not None and _is_still_valid(lost_plan, concurrent_entries):
        body = lost_plan.body
    else:
        body = _create_body(archive, request, concurrent_entries, key_history or KeyHistory())
    if body is None:
        return WritePlan(documents.WriteResult(state.head_index, state.version, 0, time.time()))
    check_conflicts(archive, request, body, concurrent_entries)
    entry = Entry(state.head_index + 1, state.head_hash, write_id.commit_id, time.time(), body)
    data = encode_entry(entry)
    try:
        validate_entry(archive, data)
    except ChainError as error:
        raise InputError(f"{type(request).__name__} would make an invalid entry: {error}") from error
    is_dry_run = isinstance(request, api.CheckEnrolment)
    return WritePlan(_describe_write(archive, entry), None if is_dry_run else data, body)
