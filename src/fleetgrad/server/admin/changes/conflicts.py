"""Refusing a write that would undo an entry which its author has not seen.

A request can arrive at any time after it was sent, even after its command was interrupted. A stop, pause,
revocation or quarantine undoes nothing, and is never refused.
"""

from collections.abc import Iterable

from fleetgrad.coordinator.entries import (
    Enrolment,
    Entry,
    EntryBody,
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
from fleetgrad.coordinator.rollout import find_share
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin import api
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id
from fleetgrad.server.admin.queries.log_queries import describe_entry
from fleetgrad.storage.archive import Archive


def is_stop(request: api.WriteRequest) -> bool:
    match request:
        case api.SetRollout(fraction=0) | api.SetQuarantine(is_release=False) | api.RevokeDevices():
            return True
        case api.RevokeOperator():
            return True
        case _:
            return isinstance(request, api.SetPause) and bool(request.reason)


def _is_stopped_device_relabelled(archive: Archive, enrolment: Enrolment, rollout: Rollout | None) -> bool:
    """Return whether new labels give a positive share to an enrolled device whose share is 0."""
    agent_ids = (
        compute_agent_id(d.name) for d in enrolment.devices if find_share(rollout, d.labels).fraction
    )
    records = find_devices_by_id(archive, agent_ids).values()
    return any(not find_share(rollout, record.labels).fraction for record in records)


def _is_undone(archive: Archive, request: api.WriteRequest, body: EntryBody, unseen_body: EntryBody) -> bool:
    if isinstance(request, api.AdvanceRamp) or (
        isinstance(unseen_body, RolloutEntry) and unseen_body.is_ramp_step
    ):
        return False
    match body, unseen_body:
        case Rollout() | RolloutCommand(), Rollout() | RolloutCommand():
            return not is_stop(request)
        case OperatorChange(name), OperatorChange(unseen_name):
            return name == unseen_name and isinstance(request, api.AddOperator)
        case Promotion(), Promotion() | Rollback():
            return True
        case Enrolment() as enrolment, Rollout() as rollout:
            return _is_stopped_device_relabelled(archive, enrolment, rollout)
        case Enrolment() as enrolment, RolloutCommand():
            return _is_stopped_device_relabelled(archive, enrolment, archive.state.rollout)
        case OperatorPause(reason=""), OperatorPause(reason=reason):
            return bool(reason)
        case Quarantine(released_indexes, is_release=True), Quarantine(agent_indexes, is_release=False):
            return not set(released_indexes).isdisjoint(agent_indexes)
        case Reconfiguration(assigned_names=names), Reconfiguration(assigned_names=unseen_names):
            return not set(names).isdisjoint(unseen_names or names)
        case _:
            return isinstance(body, Rollback) and isinstance(unseen_body, Rollback)


def check_conflicts(
    archive: Archive, request: api.WriteRequest, body: EntryBody, concurrent_entries: Iterable[Entry]
) -> None:
    """Raises InputError if `body`, the result of `request`, would undo one of `concurrent_entries`."""
    for entry in concurrent_entries:
        if _is_undone(archive, request, body, entry.body):
            description = describe_entry(archive, entry)
            raise InputError(
                f"this command would undo the concurrent {description.action} entry at index={entry.index} "
                f"({description.details}); read `fleetgrad training audit` before you repeat it"
            )
