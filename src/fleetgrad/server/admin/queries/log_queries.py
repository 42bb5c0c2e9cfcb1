"""Read-only queries about the log, its versions and its audit trail."""

import datetime
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import TypeVar, get_args

import msgspec

from fleetgrad.coordinator import entries
from fleetgrad.coordinator.diagnosis import decode_diagnosis
from fleetgrad.coordinator.entries import Entry, Rollback, Round, hash_entry
from fleetgrad.coordinator.job import read_job
from fleetgrad.coordinator.manifest import decode_manifest, decode_manifest_table
from fleetgrad.coordinator.ramps import list_effective_ramps
from fleetgrad.coordinator.rollout import format_labels, list_current_shares
from fleetgrad.errors import InputError
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin import api, documents
from fleetgrad.storage.archive import Archive

Item = TypeVar("Item")

_MAX_PAGE_BYTES = 4 << 20
_MAX_READ_BYTES, _MAX_READ_SECONDS = 32 << 20, 2.0
"""A page of summaries ends once it has read this much, or for this long."""
_ENTRIES_PER_READ = 16
_NAMES_PER_DESCRIPTION = 3
_UNAUDITED_TYPES = (entries.JobPart, entries.FormatUpgrade, entries.FirmwareRecord)


class _DeviceName(msgspec.Struct, array_like=True, gc=False):
    name: str


class _EnrolmentOutline(entries.Enrolment, frozen=True, tag="enrolment"):
    """Skipping the keys and labels makes the decoding, which holds the GIL, several times faster."""

    devices: list[_DeviceName]  # type: ignore[assignment]


class _EntryOutline(Entry, frozen=True):
    body: _EnrolmentOutline


_OUTLINE_DECODER = msgspec.msgpack.Decoder(_EntryOutline)


def _take_page(sized_items: Iterable[tuple[Item, int]], max_count: int) -> list[Item]:
    """`sized_items` pairs each item with the bytes that were read for it."""
    page, byte_count, deadline = [], 0, time.monotonic() + _MAX_READ_SECONDS
    for item, size in sized_items:
        page.append(item)
        byte_count += size
        if len(page) == max_count or byte_count >= _MAX_READ_BYTES or time.monotonic() > deadline:
            break
    return page


def format_time(unix_time: float) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_time, datetime.UTC):%Y-%m-%dT%H:%M:%SZ}"


def format_outcome(code: int) -> str:
    return OutcomeCode(code).name.lower()


def _read_names(archive: Archive, agent_indexes: list[int]) -> dict[int, str]:
    return {i: record.name for i, record in archive.agents.find_agents("agent_index", agent_indexes).items()}


def _get_version_entry(archive: Archive, version: int) -> Entry:
    entry = archive.entries.find_version_entry(version)
    if entry is None:
        raise InputError(f"version={version} does not exist; the latest is {archive.state.version}")
    return entry


def _get_policy(archive: Archive, version: int) -> documents.PolicyDocument:
    spec = archive.state.spec
    update = encode_update(archive.get_coefficients(version).blocks)
    return documents.PolicyDocument(version, spec.block_size, spec.block_count, update)


def _read_entry_page(archive: Archive, first_index: int, max_count: int) -> list[bytes]:
    """A page ends with a pruned partition, so it needs at most one download."""
    if first_index < archive.first_index:
        partition_index = archive.partitions.find_partition(lambda p: p.head_index >= first_index)
        end_index = archive.partitions.get_partition(partition_index).head_index + 1
        max_count = min(max_count, end_index - first_index)
    page: list[bytes] = []
    byte_count = 0
    while byte_count < _MAX_PAGE_BYTES and (count := min(max_count - len(page), _ENTRIES_PER_READ)):
        if not (batch := archive.read_entries(first_index + len(page), count)):
            break
        page += batch
        byte_count += sum(map(len, batch))
    return page


def _read_rollout_entries(archive: Archive, max_index: int) -> list[bytes]:
    kinds = (
        entries.Genesis,
        entries.Enrolment,
        entries.Revocation,
        entries.Promotion,
        entries.Rollback,
        *get_args(entries.RolloutEntry),
    )
    page, byte_count = [], 0
    for entry in archive.entries.iterate_admin_entries(*kinds, max_index=max_index):
        page.append(entries.encode_entry(entry))
        if (byte_count := byte_count + len(page[-1])) >= _MAX_PAGE_BYTES:
            break
    return page


def _summarize_version(archive: Archive, entry: Entry) -> documents.VersionSummary:
    body, step = entry.body, entry.step
    origin, counts = "genesis", Counter[int]()
    if isinstance(body, Round):
        origin = f"round {body.round_index}"
        counts.update(decode_manifest_table(body.manifest)["code"].tolist())
    elif isinstance(body, entries.Restore):
        origin = f"restore of {body.source_version}"
    elif isinstance(body, Rollback):
        origin = f"rollback to {body.source_version}"
    elif isinstance(body, entries.JobUpdate):
        origin = "job update"
    elif isinstance(body, entries.Promotion):
        origin = f"promotion of {body.policy.source_version}"
    elif isinstance(body, entries.Resumption):
        origin = "candidate after a promotion"
    return documents.VersionSummary(
        version=step.version if step else 0,
        time=format_time(entry.unix_time),
        origin=origin,
        applied_count=counts[OutcomeCode.APPLIED],
        filtered_count=counts[OutcomeCode.FILTERED],
        stale_count=counts[OutcomeCode.STALE],
        policy_digest=(step.policy_digest if step else archive.get_coefficients(0).digest).hex(),
    )


def _iterate_versions(archive: Archive, max_version: int) -> Iterator[tuple[documents.VersionSummary, int]]:
    while max_version >= 0:
        entry = archive.entries.find_latest_version_entry(max_version)
        summary = _summarize_version(archive, entry)
        yield summary, len(entries.encode_entry(entry))
        max_version = summary.version - 1


def _get_version(archive: Archive, version: int) -> documents.VersionDetails:
    entry = _get_version_entry(archive, version)
    [data] = archive.read_entries(entry.index, 1)
    body = entry.body if isinstance(entry.body, Round) else None
    records = decode_manifest(body.manifest) if body else []
    names = _read_names(archive, [record.agent_index for record in records])
    diagnosis = decode_diagnosis(body.diagnosis) if body else None
    refusals = [diagnosis.get_refusal(index) if diagnosis else None for index in range(len(records))]
    return documents.VersionDetails(
        **msgspec.structs.asdict(_summarize_version(archive, entry)),
        entry_index=entry.index,
        entry_hash=hash_entry(data).hex(),
        adversary_bound=body.adversary_bound if body else None,
        diagnostics=body.diagnostics if body else {},
        submissions=[
            documents.SubmissionRecord(
                names[r.agent_index],
                r.sequence,
                r.base_version,
                format_outcome(r.code),
                r.digest.hex(),
                *(refusal or ()),
            )
            for r, refusal in zip(records, refusals, strict=True)
        ],
    )


def _describe_devices(device_count: int, first_names: list[str]) -> str:
    remainder = f" and {device_count - len(first_names)} more" if device_count > len(first_names) else ""
    return ", ".join(first_names) + remainder


def is_audited(body: entries.EntryBody) -> bool:
    """A job's upload, and a replica's own migrations and records, are no operator's decision."""
    is_migration = isinstance(body, entries.JobUpdate) and body.is_migration and not body.changes
    is_migration |= isinstance(body, entries.RepositoryChange) and body.is_automatic
    return not (isinstance(body, _UNAUDITED_TYPES) or is_migration)


def _describe_agents(archive: Archive, agent_indexes: list[int]) -> str:
    names = _read_names(archive, agent_indexes[:_NAMES_PER_DESCRIPTION])
    return _describe_devices(len(agent_indexes), list(names.values()))


def _describe_key_change(change: entries.KeyChange) -> str:
    keys = change.keys
    return {
        entries.KeyAction.ROOT: f"root_public_key={keys.root_public_key.hex()}",
        entries.KeyAction.PROPOSAL: f"propose the server key of generation={keys.max_generation}",
        entries.KeyAction.REPLACEMENT: f"replace the server key by generation={keys.current.generation}",
        entries.KeyAction.METRICS_TOKEN: "replace the metrics token",
    }[change.action]


def describe_entry(archive: Archive, entry: Entry) -> documents.AdminEntry:
    match entry.body:
        case entries.Enrolment(devices=devices, unchanged_agent_ids=unchanged_ids):
            names = [device.name for device in devices[:_NAMES_PER_DESCRIPTION]]
            action, details = "enrol", [_describe_devices(len(devices), names)]
            details += [] if devices else [f"unchanged_count={len(unchanged_ids)}"]
        case entries.Revocation(agent_indexes=indexes, reason=reason):
            action, details = "revoke", [_describe_agents(archive, indexes), reason]
        case entries.Quarantine(agent_indexes=indexes, is_release=is_release, reason=reason):
            action = "release" if is_release else "quarantine"
            details = [_describe_agents(archive, indexes), reason]
        case entries.OperatorPause(reason=reason, rollback_plan=plan):
            action, details = "pause" if reason else "resume", [reason or ("automatic" if plan else "")]
        case entries.Restore(source_version=source_version, step=step, kind=kind):
            action, details = "restore", [f"version {source_version} as version {step.version}", kind]
        case entries.Rollback(source_version=source_version, step=step, reason=reason):
            action, details = "rollback", [f"version {source_version} as version {step.version}", reason]
        case entries.Promotion(policy=policy, reason=reason):
            versions = f"version {policy.source_version} as version {policy.version}"
            action, details = "promote", [versions, f"canary_fraction={policy.canary_fraction}", reason]
        case entries.Resumption(step=step):
            action, details = "continue", [f"the candidate as version {step.version}"]
        case entries.Reconfiguration(config=config, assigned_names=names, reason=reason):
            values = msgspec.to_builtins(config)
            assignments = [f"{name}={values.get(name)}" for name in names or values]
            action, details = "configure", [*assignments, reason]
        case entries.Rollout(fraction=fraction, reason=reason) as rollout:
            texts = [
                f"{format_labels(share.labels)}: {share.fraction}" for share in list_current_shares(rollout)
            ]
            texts += [
                f"ramp_seconds={ramp.seconds:g} at {ramp.progress:.0%}"
                for ramp in list_effective_ramps(rollout)
            ]
            action, details = (
                "ramp" if rollout.is_ramp_step else "rollout",
                [f"fraction={fraction}", *texts, reason],
            )
        case entries.RolloutCommand(command=command, reason=reason):
            share = f"{format_labels(command.labels)}: " if command.labels else "fraction="
            ramp_text = f"ramp_seconds={command.seconds:g}" if command.seconds else ""
            action, details = "rollout", [f"{share}{command.fraction}", ramp_text, reason]
        case entries.RampStep(step_index=step_index):
            action, details = "ramp", [f"step_index={step_index}"]
        case entries.JobUpdate(changes=changes, reason=reason):
            action, details = "update", [*changes, reason]
        case entries.RepositoryChange(repository=repository):
            action, details = "repository", [repository.url]
        case entries.MembershipChange(membership=membership):
            action, details = "membership", [f"{r.address.name}: {r.phase}" for r in membership.records]
        case entries.OperatorChange(name=name, operators=(*_, operator), reason=reason):
            action = "revoke-operator" if operator.is_revoked else "add-operator"
            details = [name, f"role={operator.role}", reason]
        case entries.KeyChange() as change:
            action, details = "keys", [_describe_key_change(change)]
        case entries.Fenced(reason=reason):
            action, details = "fence", [reason]
        case _:
            action, details = "create", [f"{archive.state.spec.parameter_count} parameters"]
    return documents.AdminEntry(
        entry.index,
        format_time(entry.unix_time),
        action,
        "; ".join(filter(None, details)),
        entry.operator or None,
    )


def _iterate_audit(archive: Archive, max_index: int) -> Iterator[tuple[documents.AdminEntry, int]]:
    for record in archive.entries.admin_index.iterate_records(archive.state):
        if record.entry_index > max_index or record.has_body_type(_UNAUDITED_TYPES):
            continue
        data = archive.entries.read_admin_entry(record)
        is_enrolment = record.has_body_type((entries.Enrolment,))
        entry = _OUTLINE_DECODER.decode(memoryview(data)[1:]) if is_enrolment else entries.decode_entry(data)
        if is_audited(entry.body):
            yield describe_entry(archive, entry), len(data)


def answer_log_query(archive: Archive, query: api.LogQuery) -> object:
    def resolve_version(version: int | None) -> int:
        return archive.state.version if version is None else version

    match query:
        case api.GetHeadIndex():
            return archive.head_index
        case api.GetLogFormat():
            return archive.state.log_format
        case api.GetFirstIndex():
            return archive.first_index
        case api.GetRepository():
            return archive.state.repository
        case api.GetJob():
            return read_job(archive).config, archive.state.spec
        case api.GetRollout():
            return archive.state.rollout or entries.Rollout(b"", 1.0)
        case api.ReadRolloutEntries():
            return _read_rollout_entries(archive, query.max_index)
        case api.GetPolicy():
            return _get_policy(archive, resolve_version(query.version))
        case api.ReadEntries():
            return _read_entry_page(archive, query.first_index, query.max_count)
        case api.ListVersions():
            return _take_page(_iterate_versions(archive, resolve_version(query.max_version)), query.max_count)
        case api.GetVersion():
            return _get_version(archive, resolve_version(query.version))
        case api.ListAdminEntries():
            max_index = archive.head_index if query.max_index is None else query.max_index
            return _take_page(_iterate_audit(archive, max_index), query.max_count)
