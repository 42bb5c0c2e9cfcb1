"""Refusing a write that would undo an entry which its author has not seen.

A request can arrive at any time after it was sent, even after its command was interrupted. A lower share,
pause, revocation or quarantine undoes nothing, and is never refused.
"""

from collections.abc import Sequence
from itertools import islice
from typing import get_args

from fleetgrad.coordinator.entries import (
    Enrolment,
    Entry,
    EntryBody,
    Genesis,
    JobPart,
    OperatorChange,
    OperatorPause,
    Promotion,
    Quarantine,
    Reconfiguration,
    Rollback,
    Rollout,
    RolloutCommand,
    RolloutEntry,
)
from fleetgrad.coordinator.rollout import find_share, raises_share
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.barriers import find_subject
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id
from fleetgrad.server.admin.queries.log_queries import describe_entry
from fleetgrad.storage.archive import Archive

_LabelChanges = list[tuple[dict[str, str], dict[str, str]]]
"""The distinct pairs of old and new labels among an entry's devices that are already enrolled."""


def is_stop(request: api.WriteRequest) -> bool:
    match request:
        case api.SetRollout(fraction=0) | api.SetQuarantine(is_release=False) | api.RevokeDevices():
            return True
        case api.RevokeIndexes() | api.RevokeOperator():
            return True
        case _:
            return isinstance(request, api.SetPause) and bool(request.reason)


def _is_lower_share(archive: Archive, request: api.SetRollout) -> bool:
    """Return whether `request` raises no share, neither now nor in the rollout that its author saw.

    An entry that is not a whole rollout would take too long to replay, so only the current one counts then.
    """
    if not request.fraction:
        return True
    rollouts = [archive.state.rollout]
    body_types, max_index = (Genesis, *get_args(RolloutEntry)), request.write_id.after_index
    for entry in islice(archive.entries.iterate_admin_entries(*body_types, max_index=max_index), 1):
        if isinstance(body := entry.body, Genesis | Rollout):
            rollouts.append(body.rollout if isinstance(body, Genesis) else body)
    return not any(
        raises_share(rollout, request.fraction, request.labels, request.keeps_label_shares)
        for rollout in rollouts
    )


def _list_label_changes(archive: Archive, enrolment: Enrolment) -> _LabelChanges:
    """A new device costs only a lookup in the index."""
    agent_ids = compute_agent_ids([device.name for device in enrolment.devices])
    indexes = archive.agents.find_agent_indexes(agent_ids).nonzero()[0]
    labels = {int(agent_ids[index]): enrolment.devices[index].labels for index in indexes.tolist()}
    pairs = ((record.labels, labels[i]) for i, record in find_devices_by_id(archive, labels).items())
    return list({(tuple(old.items()), tuple(new.items())): (old, new) for old, new in pairs}.values())


def _is_stopped_device_relabelled(label_changes: _LabelChanges, rollout: Rollout | None) -> bool:
    """Return whether new labels give a positive share to an enrolled device whose share is 0."""
    return any(
        find_share(rollout, new).fraction and not find_share(rollout, old).fraction
        for old, new in label_changes
    )


def _is_undone(
    archive: Archive,
    request: api.WriteRequest,
    body: EntryBody,
    unseen_body: EntryBody,
    label_changes: _LabelChanges,
) -> bool:
    if isinstance(request, api.AdvanceRamp) or (
        isinstance(unseen_body, RolloutEntry) and unseen_body.is_ramp_step
    ):
        return False
    match body, unseen_body:
        case Rollout() | RolloutCommand(), Rollout() | RolloutCommand():
            return not (isinstance(request, api.SetRollout) and _is_lower_share(archive, request))
        case OperatorChange(name), OperatorChange(unseen_name):
            return name.casefold() == unseen_name.casefold() and isinstance(request, api.AddOperator)
        case Promotion(), Promotion() | Rollback():
            return True
        case Rollback(source_version), Promotion(policy):
            return source_version < policy.source_version
        case Enrolment(), Rollout() as rollout:
            return _is_stopped_device_relabelled(label_changes, rollout)
        case Enrolment(), RolloutCommand():
            return _is_stopped_device_relabelled(label_changes, archive.state.rollout)
        case OperatorPause(reason=""), OperatorPause(reason=reason):
            return bool(reason)
        case Quarantine(released_indexes, is_release=True), Quarantine(agent_indexes, is_release=False):
            return not set(released_indexes).isdisjoint(agent_indexes)
        case Reconfiguration(assigned_names=names), Reconfiguration(assigned_names=unseen_names):
            return not set(names).isdisjoint(unseen_names or names)
        case _:
            return isinstance(body, Rollback) and isinstance(unseen_body, Rollback)


def check_conflicts(
    archive: Archive, request: api.WriteRequest, body: EntryBody, concurrent_entries: Sequence[Entry]
) -> None:
    """Raises InputError if `body`, the result of `request`, would undo one of `concurrent_entries`."""
    subject = find_subject(body)
    label_changes = (
        _list_label_changes(archive, body) if isinstance(body, Enrolment) and concurrent_entries else []
    )
    for entry in concurrent_entries:
        are_barriers = isinstance(body, JobPart) and isinstance(entry.body, JobPart)
        if subject and subject is find_subject(entry.body) and not are_barriers:
            raise InputError(
                f"this command would undo a concurrent command on the {subject.name.lower()}, at "
                f"index={entry.index}; read `fleetgrad training audit` before you repeat it"
            )
        if _is_undone(archive, request, body, entry.body, label_changes):
            description = describe_entry(archive, entry)
            raise InputError(
                f"this command would undo the concurrent {description.action} entry at index={entry.index} "
                f"({description.details}); read `fleetgrad training audit` before you repeat it"
            )
