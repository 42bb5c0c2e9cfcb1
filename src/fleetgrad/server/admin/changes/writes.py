"""Turning a write request into the entry that follows an archive's head."""

import contextlib
import os
import time
from collections.abc import Collection, Sequence
from itertools import compress
from typing import Any

import msgspec
import numpy as np

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.safety import check_job_safety
from fleetgrad.coordinator.entries import (
    COMMIT_ID_SIZE,
    LOG_FORMAT,
    ChainError,
    Device,
    Enrolment,
    Entry,
    EntryBody,
    FormatUpgrade,
    Genesis,
    JobPart,
    JobUpdate,
    MembershipChange,
    Operator,
    OperatorChange,
    OperatorPause,
    Promotion,
    Quarantine,
    Ramp,
    RampStep,
    Reconfiguration,
    Resumption,
    Revocation,
    Rollback,
    Rollout,
    RolloutCommand,
    encode_entry,
)
from fleetgrad.coordinator.job import find_job_part, read_job
from fleetgrad.coordinator.job_update import create_job_update
from fleetgrad.coordinator.operators import add_operator, read_operators, revoke_operator
from fleetgrad.coordinator.pauses import AUTOMATIC_PAUSE_PREFIX
from fleetgrad.coordinator.promotion import create_promotion, create_resumption
from fleetgrad.coordinator.ramps import create_rollout_entry
from fleetgrad.coordinator.rollback import plan_rollback
from fleetgrad.coordinator.validation import validate_entry
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.access import Access, Caller, check_operator_certificate, find_required_access
from fleetgrad.server.admin.changes.concurrent_entries import read_concurrent_entries
from fleetgrad.server.admin.changes.conflicts import check_conflicts
from fleetgrad.server.admin.changes.devices import (
    DeviceBatch,
    check_concurrent_enrolments,
    create_batch,
    create_collision_error,
    create_mixed_fleet_error,
    decode_coordinate,
    is_simulated_name,
)
from fleetgrad.server.admin.changes.enrolment_chain import (
    EnrolmentSummary,
    PreparedEnrolment,
    summarize_enrolment,
)
from fleetgrad.server.admin.changes.key_history import KeyHistory
from fleetgrad.server.admin.changes.label_spellings import check_label_spellings
from fleetgrad.server.admin.queries.device_queries import get_devices
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.entry_store import GENESIS_INDEX

_PRELIMINARY_BODIES = {(api.UpdateJob, Resumption), (api.RollBackPolicy, JobPart)}


class WritePlan(msgspec.Struct, frozen=True):
    result: documents.WriteResult
    entry: bytes | None = None
    """To be appended at `result.head_index`. None if the write is committed or changes nothing."""
    body: EntryBody | None = None
    is_preliminary: bool = False
    """True if `entry` must precede the request's own, which is planned once `entry` is committed."""
    enrolment: PreparedEnrolment | None = None
    """Lets `EnrolmentChain` move the entry to a later index."""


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
    archive: Archive, history: KeyHistory, new_keys: DeviceBatch, reuses_keys: bool
) -> None:
    """A key identifies one device, so that revoking the device or replacing the key invalidates it."""
    if not (holders := history.find_holders(new_keys.key_hashes)):
        return
    records = archive.agents.find_agents("agent_id", list({agent_id for _, agent_id in holders}))
    changes = dict(zip(new_keys.agent_ids.tolist(), new_keys.devices, strict=True))
    for index, agent_id in holders:
        if agent_id not in records:
            raise api.UnavailableError(f"agent_id={agent_id} was enrolled after the request's snapshot")
        device, holder = new_keys.devices[index], records[agent_id]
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
) -> tuple[Enrolment, EnrolmentSummary]:
    batch = create_batch(request.devices)
    is_enrolled = archive.agents.find_agent_indexes(batch.agent_ids) > 0
    has_new_key, has_new_labels = ~is_enrolled, ~is_enrolled
    enrolled_ids = batch.agent_ids[is_enrolled].tolist()
    records = archive.agents.find_agents("agent_id", enrolled_ids)
    for index, agent_id in zip(np.flatnonzero(is_enrolled).tolist(), enrolled_ids, strict=True):
        device, record = batch.devices[index], records[agent_id]
        if record.name != device.name:
            raise create_collision_error(device.name, record.name)
        has_new_key[index] = device.public_key != record.public_key
        has_new_labels[index] = device.labels != msgspec.json.decode(record.labels_json)
    is_changed = has_new_key | has_new_labels
    changes = batch.select_devices(np.flatnonzero(is_changed))
    check_label_spellings(archive.state.rollout, compress(batch.devices, has_new_labels))
    if concurrent_entries:
        devices_by_name = {device.name: device for device in changes.devices}
        check_concurrent_enrolments(concurrent_entries, devices_by_name, changed_names=devices_by_name)
    if has_new_key.any():
        new_keys = batch.select_devices(np.flatnonzero(has_new_key))
        history.read_new_entries(archive)
        if archive.state.config.time_scale == 1 and not request.allows_mixed_fleet:
            _check_fleet_stays_unmixed(archive, new_keys.list_kind_examples(), history)
        _check_keys_are_unused(archive, history, new_keys, request.reuses_keys)
    body = Enrolment(changes.devices, tuple(batch.agent_ids[~is_changed].tolist()))
    return body, summarize_enrolment(request.write_id.commit_id, batch.agent_ids, changes)


def _may_share_keys(archive: Archive) -> bool:
    """Releases before 0.5.0 allowed that. Their genesis entries have no `job_inputs`."""
    genesis = archive.entries.read_entry(GENESIS_INDEX).body
    return isinstance(genesis, Genesis) and not genesis.job_inputs


def create_revocation(archive: Archive, names: list[str], reason: str) -> Revocation | None:
    return _revoke_indexes(archive, [record.agent_index for record in get_devices(archive, names)], reason)


def _revoke_indexes(archive: Archive, agent_indexes: list[int], reason: str) -> Revocation | None:
    """Also revoke the devices that share a key with one of `agent_indexes`."""
    if _may_share_keys(archive):
        holder_indexes = archive.agents.scan_key_holders(agent_indexes)
        agent_indexes = list(archive.agents.find_agents("agent_index", agent_indexes + holder_indexes))
    return _omit_revoked_devices(archive, Revocation(sorted(agent_indexes), reason))


def _omit_revoked_devices(archive: Archive, body: Revocation) -> Revocation | None:
    revoked_indexes = archive.find_revoked(body.agent_indexes)
    agent_indexes = [index for index in body.agent_indexes if index not in revoked_indexes]
    return Revocation(agent_indexes, body.reason) if agent_indexes else None


def _create_reconfiguration(archive: Archive, settings: dict[str, Any]) -> Reconfiguration:
    config, job = archive.state.config, read_job(archive).config
    try:
        changed = msgspec.convert(msgspec.to_builtins(config) | settings, CoordinatorConfig, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"settings={settings}: {error}") from error
    if changed.time_scale != config.time_scale:
        raise InputError(f"time_scale={config.time_scale} is fixed when the cluster is created")
    check_job_safety(msgspec.structs.replace(job, coordinator=changed), committed=job)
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


def _create_operator_change(
    archive: Archive, request: api.AddOperator | api.RevokeOperator, caller: Caller
) -> OperatorChange | None:
    """Nobody can revoke their own certificate, so each revocation leaves an administrator."""
    if archive.state.log_format < 2:  # it rises a few seconds after the last replica's upgrade
        raise api.UnavailableError("operators need log_format=2; upgrade every replica first")
    operators, digest, now = read_operators(archive), caller.authority_digest, time.time()
    if isinstance(request, api.AddOperator):
        check_operator_certificate(request.name, request.certificate)
        expiry_time = now + request.valid_days * 86_400
        operator = Operator(request.name, request.role, request.certificate, digest, expiry_time)
        return add_operator(operators, operator, now)
    if request.name.casefold() == caller.name.casefold():
        raise InputError(f"name={request.name!r} is your own; another administrator must revoke it")
    return revoke_operator(operators, request.name, digest, request.reason)


def _create_body(
    archive: Archive,
    request: api.WriteRequest,
    caller: Caller | None,
) -> EntryBody | None:
    """A reversible write is recorded even if it changes nothing, so that a late attempt finds its ID."""
    match request:
        case api.EnrolDevices():
            return None  # it lists no device
        case api.RevokeIndexes():
            if (last_index := max(request.agent_indexes, default=0)) > archive.agents.find_last_index():
                raise InputError(f"agent_index={last_index} is not enrolled")
            return _revoke_indexes(archive, list(set(request.agent_indexes)), request.reason)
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
            return plan_rollback(archive, request.source_version, request.reason)
        case api.SetRollout(fraction=fraction, labels=labels, keeps_label_shares=keeps_label_shares):
            ramp = Ramp(
                labels, fraction, keeps_label_shares, request.ramp_seconds or 0.0, request.write_id.commit_id
            )
            command = RolloutCommand(ramp, request.reason)
            return create_rollout_entry(archive.state.rollout, command, archive.state.log_format)
        case api.PromotePolicy():
            return create_promotion(archive, request.source_version, request.canary_fraction, request.reason)
        case api.ResumeCandidate():
            return create_resumption(archive)
        case api.AdvanceRamp():
            step = RampStep(request.ramp_id, request.step_index)
            return create_rollout_entry(archive.state.rollout, step, archive.state.log_format)
        case api.AddJobPart():
            return JobPart(request.data)
        case api.UpdateJob():
            return create_resumption(archive) or _create_job_update(archive, request)
        case api.ConfigureTraining():
            return _create_reconfiguration(archive, request.settings)
        case api.ChangeRepository():
            current = archive.state.repository
            new_id = request.change.repository.repository_id
            if current and current.repository_id == new_id != request.parent_repository_id:
                return None
            if current and current.repository_id != request.parent_repository_id:
                raise InputError(f"the repository was changed concurrently, to url={current.url}; try again")
            if request.key_index != archive.state.key_index:
                raise InputError("the server key was replaced concurrently; try again with another URL")
            return request.change
        case api.CommitKeys():
            link = archive.state.repository
            recovery_public_key = link.recovery_public_key if link else b""
            if (request.parent_keys, request.recovery_public_key) != (
                archive.state.keys,
                recovery_public_key,
            ):
                raise api.UnavailableError("the keys were changed concurrently")
            return request.change
        case api.RecordFirmware():
            return request.record
        case api.CommitMembership(membership=membership):
            version = archive.state.membership.version if archive.state.membership else 0
            if membership.version != version + 1:
                raise api.UnavailableError(f"the membership was changed concurrently, to version={version}")
            return MembershipChange(membership)
        case api.AddOperator() | api.RevokeOperator():
            assert caller is not None
            return _create_operator_change(archive, request, caller)
        case api.UpgradeLogFormat():
            return FormatUpgrade(LOG_FORMAT) if archive.state.log_format < LOG_FORMAT else None


def _is_still_valid(archive: Archive, plan: WritePlan) -> bool:
    """Rounds change nothing that a body depends on, except the parent of a new version."""
    index = plan.enrolment.entry.index if plan.enrolment else plan.result.head_index
    return not isinstance(plan.body, Rollback | JobUpdate | Promotion | Resumption | JobPart) and not (
        archive.entries.admin_index.list_records(index - 1, archive.state)
    )


def plan_write(
    archive: Archive,
    request: api.WriteRequest,
    lost_plan: WritePlan | None = None,
    key_history: KeyHistory | None = None,
    caller: Caller | None = None,
) -> WritePlan:
    """`lost_plan` is the attempt whose index another entry took. Reusing it makes the retry fast.

    `caller` is None for a replica's own task. Any other is authorized again, as of the archive's head.
    """
    state, write_id = archive.state, request.write_id
    if state.fence_reason:
        raise api.create_fenced_error(state.fence_reason)
    key_history = key_history or KeyHistory()
    concurrent_entries = read_concurrent_entries(archive, request, key_history.chain)
    for entry in concurrent_entries:
        if entry.commit_id == write_id.commit_id:
            if isinstance(request, api.EnrolDevices) and not _describe_write(archive, entry).device_count:
                # Its author would otherwise be told that the devices are unchanged.
                check_concurrent_enrolments(concurrent_entries, {d.name: d for d in request.devices})
            return WritePlan(_describe_write(archive, entry))
    if caller:  # a request that only a replica can send to itself serves one of an administrator
        access, action = find_required_access(request, state)
        caller.check_access(read_operators(archive), min(access, Access.ADMINISTRATOR), action)
    if isinstance(request, api.AddJobPart) and (part := find_job_part(archive, request.data)):
        return WritePlan(_describe_write(archive, part))
    body: EntryBody | None = lost_plan.body if lost_plan else None
    summary = lost_plan.enrolment.summary if lost_plan and lost_plan.enrolment else None
    if isinstance(body, Revocation):  # no entry changes the index of a device
        body = _omit_revoked_devices(archive, body)
    elif isinstance(body, Quarantine):
        body = msgspec.structs.replace(body, previous_index=state.quarantine_index)
    elif lost_plan is None or not _is_still_valid(archive, lost_plan):
        if isinstance(request, api.EnrolDevices) and request.devices:
            body, summary = _create_enrolment(archive, request, concurrent_entries, key_history)
        else:
            body = _create_body(archive, request, caller)
    if body is None:
        return WritePlan(documents.WriteResult(state.head_index, state.version, 0, time.time()))
    check_conflicts(archive, request, body, concurrent_entries)
    operator_name = caller.name if caller else ""
    is_preliminary = (type(request), type(body)) in _PRELIMINARY_BODIES
    commit_id = os.urandom(COMMIT_ID_SIZE) if is_preliminary else write_id.commit_id
    entry = Entry(state.head_index + 1, state.head_hash, commit_id, time.time(), body, operator_name)
    if isinstance(request, api.CheckEnrolment):
        return WritePlan(_describe_write(archive, entry))
    encoded_body = msgspec.Raw(msgspec.msgpack.encode(body))
    data = encode_entry(msgspec.structs.replace(entry, body=encoded_body))
    try:
        validate_entry(archive, data)
    except ChainError as error:
        raise InputError(f"{type(request).__name__} would make an invalid entry: {error}") from error
    enrolment = summary and PreparedEnrolment(entry, encoded_body, summary)
    return WritePlan(_describe_write(archive, entry), data, body, is_preliminary, enrolment)
